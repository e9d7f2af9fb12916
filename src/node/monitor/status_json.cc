#include "node/monitor/status_json.h"

#include <nlohmann/json.hpp>

#include "kv/site_calls.h"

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
  if (column.type_name == "text" || column.name.ends_with("_id")) return text;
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

Json make_health(const NodeReport& report) {
  Json health = {{"site", report.address.site},
                 {"node", report.address.node},
                 {"role", report.get_role()},
                 {"is_serving", report.is_serving()}};
  if (!report.replica.status.problem.empty()) health["problem"] = report.replica.status.problem;
  return health;
}

}  // namespace

ViewKey make_status_view_key(SiteId site, std::string_view view, std::uint32_t range_seconds) {
  const bool has_range = view == "interlock_hot_rows" || view == "interlock_abort_causes";
  return {site, view, has_range ? range_seconds : 0};
}

std::string format_health(const NodeReport& report) { return serialize_json(make_health(report)); }

std::string format_status(const NodeReport& report, const ViewCache& views,
                          std::span<const SiteHistory> histories, WallTime since,
                          std::uint32_t range_seconds) {
  const raft::Status& raft = report.replica.status.raft;
  Json node = make_health(report);
  node.update(Json{{"term", raft.term},
                   {"leader_node", raft.leader},
                   {"commit_index", raft.commit_index},
                   {"applied_index", raft.applied_index},
                   {"sql_connections", report.sql.open_connections},
                   {"gateway_threads", report.sql.sql_thread_count}});

  Json view_rows;
  for (const kv::SystemView& view : kv::get_system_views()) {
    view_rows[std::string(view.name)] = Json::array();
  }
  Json sites;
  for (SiteId site = 1; site <= histories.size(); ++site) {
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
                     {"error", std::move(error)},
                     {"history", convert_history(histories[site - 1], since)}});
  }
  return serialize_json({{"time_ms", to_unix_milliseconds(net::read_wall_clock())},
                         {"node", std::move(node)},
                         {"sites", std::move(sites)},
                         {"views", std::move(view_rows)}});
}

}  // namespace interlock::node
