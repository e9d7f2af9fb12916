#include "node/monitor/status_json.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

#include "kv/session_survey.h"
#include "kv/site_calls.h"
#include "sql/session/placement_view.h"

namespace interlock::node {
namespace {

using Json = nlohmann::ordered_json;

std::string serialize_json(const Json& document) {
  return document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::int64_t to_unix_milliseconds(WallTime time) { return time.time_since_epoch() / 1ms; }

Json convert_optional(const std::optional<double>& value) { return value ? Json(*value) : Json(); }

// Transaction ids stay strings, because JavaScript's numbers have only 53 bits.
Json convert_value(const kv::ViewColumn& column, const std::string& text) {
  if (text.empty()) return {};
  if (column.type_name == "text" || column.type_name == "timestamptz" ||
      column.name.ends_with("_id"))
    return text;
  if (column.type_name == "boolean") return text == "t";
  const Json number = Json::parse(text, nullptr, false);
  return number.is_number() ? number : Json();
}

void append_rows(Json& rows, const kv::SystemView& view, const proto::TextTable& table) {
  for (const proto::TextRow& row : table.rows()) {
    Json object;
    for (int index = 0; index < row.values_size() && index < std::ssize(view.columns); ++index) {
      const kv::ViewColumn& column = view.columns[index];
      object[std::string(column.name)] = convert_value(column, row.values(index));
    }
    rows.push_back(std::move(object));
  }
}

Json convert_history(const SiteHistory& history, WallTime since) {
  Json samples = Json::array();
  for (const SiteSample& sample : history.get_samples()) {
    if (to_unix_milliseconds(sample.time) <= to_unix_milliseconds(since)) continue;
    if (sample.is_gap) {
      samples.push_back({{"time_ms", to_unix_milliseconds(sample.time)}});
      continue;
    }
    samples.push_back({{"time_ms", to_unix_milliseconds(sample.time)},
                       {"commit_rate", sample.commit_rate},
                       {"lock_timeout_rate", sample.lock_timeout_rate},
                       {"other_abort_rate", sample.other_abort_rate},
                       {"p50_ms", convert_optional(sample.p50_ms)},
                       {"p99_ms", convert_optional(sample.p99_ms)},
                       {"read_only_commit_rate", sample.read_only_commit_rate},
                       {"read_p50_ms", convert_optional(sample.read_p50_ms)},
                       {"read_p99_ms", convert_optional(sample.read_p99_ms)},
                       {"timeouts_ms", sample.timeouts_ms}});
  }
  return samples;
}

Json list_nodes(std::uint64_t node_mask) {
  Json nodes = Json::array();
  for (const NodeId node : NodeSet::from_mask(node_mask)) nodes.push_back(node);
  return nodes;
}

// Each node's clock gives the ages of its own sessions.
double get_age_ms(const proto::SessionRow& session, std::int64_t time_us) {
  return time_us == 0 ? 0 : to_milliseconds(Duration(session.current_time_us() - time_us));
}

Json convert_session(const proto::SessionRow& session) {
  const NodeAddress node = kv::get_process_node(session.process_id());
  return {{"pid", session.process_id()},
          {"site", node.site},
          {"node", node.node},
          {"user", session.user_name()},
          {"application_name", session.application_name()},
          {"client", fmt::format("{}:{}", session.client_host(), session.client_port())},
          {"state", kv::get_state_name(session.state())},
          {"query", session.query()},
          {"transaction_id",
           session.transaction_id() != 0 ? Json(std::to_string(session.transaction_id())) : Json()},
          {"age_ms", get_age_ms(session, session.transaction_time_us())},
          {"is_read_only", session.is_read_only()},
          {"retries", session.retry_count()},
          {"retry_age_ms", get_age_ms(session, session.first_attempt_time_us())},
          {"aborted_query", session.aborted_query()}};
}

// Thousands of sessions may be active. This keeps those that `view_rows` name, and those with the
// oldest transactions and retries.
Json convert_sessions(const proto::SessionReport& report, const Json& view_rows) {
  constexpr std::size_t oldest_count = 20;
  std::set<std::string> transaction_ids;
  for (const char* view : {"interlock_lock_waits", "interlock_recent_timeouts"}) {
    for (const Json& row : view_rows.at(view)) {
      for (const char* column : {"transaction_id", "holder_id"})
        transaction_ids.insert(row.value(column, ""));
    }
  }
  std::set<std::uint32_t> oldest_process_ids;
  for (const auto get_time :
       {&proto::SessionRow::transaction_time_us, &proto::SessionRow::first_attempt_time_us}) {
    std::vector<std::pair<double, std::uint32_t>> ages;
    for (const proto::SessionRow& session : report.sessions())
      ages.emplace_back(get_age_ms(session, (session.*get_time)()), session.process_id());
    std::ranges::sort(ages, std::greater());
    ages.resize(std::min(ages.size(), oldest_count));
    for (const auto& [age_ms, process_id] : ages) oldest_process_ids.insert(process_id);
  }
  Json sessions = Json::array();
  for (const proto::SessionRow& session : report.sessions()) {
    if (oldest_process_ids.contains(session.process_id()) ||
        transaction_ids.contains(std::to_string(session.transaction_id()))) {
      sessions.push_back(convert_session(session));
    }
  }
  return sessions;
}

Json convert_placement(const proto::SessionReport& report) {
  Json tables = Json::array();
  for (const sql::PlacementAdvice& advice : sql::list_placement_advice(report)) {
    tables.push_back(
        {{"table_name", advice.table_name},
         {"placement", advice.placement},
         {"round_trips", advice.round_trip_count},
         {"round_trip_causes", Json::parse(advice.causes)},
         {"recommendation", advice.recommendation.empty() ? Json() : Json(advice.recommendation)}});
  }
  return tables;
}

Json make_health(const NodeReport& report) {
  Json health = {{"site", report.address.site},
                 {"node", report.address.node},
                 {"role", report.get_role()},
                 {"is_serving", report.is_serving()}};
  if (const kv::Topology& topology = *report.replica.topology; topology.epoch != 0) {
    health["state"] = topology.describe_state(report.address);
    health["epoch"] = topology.epoch;
  }
  if (report.replica.topology->survival != kv::Survival::none || report.replica.status.is_protected)
    health["is_protected"] = report.replica.status.is_protected;
  if (!report.replica.status.problem.empty()) health["problem"] = report.replica.status.problem;
  if (!report.replica.status.recovery.empty()) health["recovery"] = report.replica.status.recovery;
  return health;
}

}  // namespace

ViewKey make_status_view_key(SiteId site, std::string_view view, std::uint32_t range_seconds) {
  const bool has_range = view == "interlock_hot_rows" || view == "interlock_abort_causes";
  return {site, view, has_range ? range_seconds : 0};
}

std::string format_health(const NodeReport& report) { return serialize_json(make_health(report)); }

std::string format_status(const NodeReport& report, const ViewCache& views,
                          const proto::SessionReport& sessions,
                          std::span<const SiteHistory> histories, WallTime since,
                          std::uint32_t range_seconds) {
  const raft::Status& raft = report.replica.status.raft;
  Json node = make_health(report);
  node.update(Json{{"term", raft.term},
                   {"leader_node", raft.leader},
                   {"start_time_ms", to_unix_milliseconds(report.start_time)},
                   {"is_isolated", report.replica.status.is_isolated},
                   {"silent_nodes", list_nodes(report.replica.status.silent_nodes)},
                   {"recovering_nodes", list_nodes(report.replica.status.recovering_nodes)},
                   {"commit_index", raft.commit_index},
                   {"applied_index", raft.applied_index},
                   {"sql_connections", report.sql.open_connections},
                   {"gateway_threads", report.sql.sql_thread_count}});

  Json view_rows;
  for (const kv::SystemView& view : kv::get_system_views()) {
    view_rows[std::string(view.name)] = Json::array();
  }
  Json sites;
  for (const SiteId site : report.replica.topology->get_sites()) {
    Json error;
    for (const kv::SystemView& view : kv::get_system_views()) {
      if (const auto table = views.get_view(make_status_view_key(site, view.name, range_seconds));
          table.has_value()) {
        append_rows(view_rows[std::string(view.name)], view, **table);
      } else if (view.name == sites_view) {  // A site of an older release lacks some others.
        error = table.error().message;
      }
    }
    sites.push_back({{"site", site},
                     {"state", kv::get_state_name(report.replica.topology->get_site(site).state)},
                     {"error", std::move(error)},
                     {"history", convert_history(histories[site - 1], since)}});
  }
  return serialize_json({{"time_ms", to_unix_milliseconds(net::read_wall_clock())},
                         {"node", std::move(node)},
                         {"sites", std::move(sites)},
                         {"sessions", convert_sessions(sessions, view_rows)},
                         {"placement", convert_placement(sessions)},
                         {"views", std::move(view_rows)}});
}

}  // namespace interlock::node
