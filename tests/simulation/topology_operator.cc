#include "simulation/topology_operator.h"

#include <absl/strings/str_replace.h>

#include <array>
#include <utility>

#include "base/error_codes.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::array<std::string_view, 6> movable_tables = {"lists", "counters",    "buckets",
                                                            "pools", "generations", "pages"};
constexpr std::size_t max_active_site_count = 4;
constexpr int max_retirement_attempt_count = 4;

}  // namespace

TopologyOperator::TopologyOperator(Context& context, const Scenario& scenario, Cluster& cluster,
                                   bool has_integrity_tables)
    : context_(context),
      scenario_(scenario),
      cluster_(cluster),
      has_integrity_tables_(has_integrity_tables),
      node_change_probability_(draw_choice(context.random, {0.0, 0.3, 0.3, 0.9})),
      cancel_probability_(draw_choice(context.random, {0.0, 0.1, 0.4})),
      client_(context, cluster, 1, "operator") {}

// A statement finds a row of these tables through its global key, or by asking every site.
void TopologyOperator::add_host_columns(std::vector<std::string>& setup_statements) {
  for (const std::string_view table : movable_tables) {
    const auto statement = std::ranges::find_if(setup_statements, [&](const std::string& text) {
      return text.starts_with(fmt::format("CREATE TABLE {} ", table));
    });
    if (statement == setup_statements.end()) continue;
    created_tables_.push_back(table);
    if (context_.random.draw_chance(0.4))
      absl::StrReplaceAll({{")) WITH", ", host)) WITH"}}, &*statement);
    absl::StrReplaceAll({{") WITH", ", host integer NOT NULL DEFAULT interlock_home_site()) WITH"},
                         {"'site'", "'host'"}},
                        &*statement);
    setup_statements.push_back(fmt::format("UPDATE {} SET host = site", table));
  }
}

Task<> TopologyOperator::change_topology(TimePoint end_time) {
  Random& random = context_.random;
  while (context_.get_time() < end_time) {
    const std::size_t site_count = cluster_.get_topology().get_active_sites().size();
    if (cluster_.get_topology().find_changing_site() != 0) {
      co_await supervise_change(end_time);
      continue;
    }
    if (random.draw_chance(0.2)) {
      co_await move_partitions();
    } else if (random.draw_chance(node_change_probability_)) {
      co_await change_nodes();
    } else if (site_count == 1 || (site_count < max_active_site_count && random.draw_chance(0.4))) {
      co_await add_site();
    } else {
      co_await retire_site();
    }
    co_await context_.sleep_for(context_.draw_duration(1ms, 300ms));
  }
}

Task<> TopologyOperator::add_site() {
  const auto node_count = draw_choice<std::size_t>(context_.random, {1, 1, 2, 3, 3});
  co_await call_function("interlock_add_site",
                         ", " + make_node_list(cluster_.get_topology().epoch + 1, node_count));
}

Task<> TopologyOperator::retire_site() {
  const SiteId site = draw_member(context_.random, cluster_.get_topology().get_active_sites());
  const std::uint64_t epoch = cluster_.get_topology().epoch;
  cluster_.set_avoided_site(site);
  for (int attempt = 0;
       attempt < max_retirement_attempt_count && cluster_.get_topology().epoch == epoch;
       ++attempt) {
    // The retirement must be refused if a statement is skipped, fails, or is followed by an insert.
    const std::vector<std::string> statements = make_emptying_statements(site);
    for (const std::string& statement : statements) {
      if (context_.random.draw_chance(0.02)) continue;
      const Response response = co_await client_.execute_query(statement);
      if (!is_site_refused(response) && response.error_code != error_code::foreign_key_violation)
        check_error(response, statement);
    }
    if (cluster_.get_topology().epoch != epoch) break;
    co_await call_function("interlock_remove_site", fmt::format(", {}", site));
  }
  cluster_.set_avoided_site(0);
}

std::vector<std::string> TopologyOperator::make_emptying_statements(SiteId site) {
  const SiteSet others = cluster_.get_topology().get_active_sites() - SiteSet{site};
  std::vector<std::string> statements;
  const auto add_move = [&](std::string_view table, std::string_view column) {
    statements.push_back(fmt::format("UPDATE {0} SET {1} = {2} WHERE {1} = {3}", table, column,
                                     draw_member(context_.random, others), site));
  };
  for (const std::string_view table : created_tables_) add_move(table, "host");
  add_move("tickets", "site");
  statements.push_back(fmt::format("DELETE FROM probes WHERE site = {}", site));
  if (has_integrity_tables_) {
    add_move("wagons", "site");
    statements.push_back(fmt::format("DELETE FROM parcels WHERE {} IN (site, owner_site)", site));
    statements.push_back(fmt::format("DELETE FROM owners WHERE site = {}", site));
  }
  return statements;
}

Task<> TopologyOperator::change_nodes() {
  Random& random = context_.random;
  const SiteId site = draw_member(random, cluster_.get_topology().get_active_sites());
  const kv::Topology::Site& entry = cluster_.get_topology().get_site(site);
  const NodeSet nodes = entry.get_connected_nodes();
  const auto target_count = draw_choice<std::size_t>(random, {1, 1, 2, 3, 3, 3, 5});
  // It resizes the site, replaces one node too, or replaces all.
  std::size_t kept_count = std::min(nodes.size(), target_count);
  if (nodes.size() == target_count || random.draw_chance(0.3))
    kept_count = random.draw_chance(0.6) ? 0 : kept_count - 1;
  const std::size_t added_count = target_count - kept_count;
  if (nodes.size() + added_count > kv::max_nodes_per_site ||
      entry.nodes.size() + added_count > kv::max_node_id) {
    co_return;
  }
  NodeSet removed_nodes = nodes;
  for (; kept_count > 0; --kept_count) removed_nodes.erase(draw_member(random, removed_nodes));
  co_await call_function("interlock_change_nodes",
                         fmt::format(", {}, {}, '{{{}}}'", site,
                                     make_node_list(cluster_.get_topology().epoch + 1, added_count),
                                     fmt::join(removed_nodes, ",")));
}

Task<> TopologyOperator::supervise_change(TimePoint end_time) {
  const std::uint64_t epoch = cluster_.get_topology().epoch;
  const TimePoint cancel_time = context_.random.draw_chance(cancel_probability_)
                                    ? context_.get_time() + context_.draw_duration(5ms, 3s)
                                    : TimePoint::max();
  while (cluster_.get_topology().epoch == epoch && context_.get_time() < end_time) {
    if (context_.get_time() < cancel_time) {
      co_await context_.sleep_for(10ms);
      continue;
    }
    const kv::Topology& topology = cluster_.get_topology();
    const kv::SiteState state = topology.get_site(topology.find_changing_site()).state;
    const bool is_canceled = co_await call_function("interlock_cancel_topology_change", "");
    if (is_canceled)
      ++context_.statistics[fmt::format("changes canceled: {}", kv::get_state_name(state))];
    co_return;
  }
  if (cluster_.get_topology().find_changing_site() == 0)
    co_await context_.sleep_for(context_.draw_duration(10ms, 3s));
}

Task<> TopologyOperator::move_partitions() {
  const SiteId host = cluster_.get_topology().get_active_sites().get_max();
  const SiteId partition = 1 + context_.random.draw_below(scenario_.get_site_count());
  for (const std::string_view table : created_tables_) {
    if (context_.random.draw_chance(0.5)) continue;
    const std::string statement =
        fmt::format("UPDATE {} SET host = {} WHERE site = {}", table, host, partition);
    const Response response = co_await client_.execute_query(statement);
    if (!is_site_refused(response)) check_error(response, statement);
  }
}

Task<bool> TopologyOperator::call_function(std::string_view function, std::string arguments) {
  const std::uint64_t epoch = cluster_.get_topology().epoch;
  const std::string query = fmt::format("SELECT {}({}{})", function, epoch, arguments);
  const Response response = co_await client_.execute_query(query);
  if (response.is_success()) {
    const std::string& new_epoch = response.results.at(0).rows.at(0).at(0);
    if (new_epoch != std::to_string(epoch + 1))
      throw Violation("wrong epoch: \"{}\" returned {}", query, new_epoch);
    if (context_.random.draw_chance(0.2)) {
      const Response repetition = co_await client_.execute_query(query);
      if (repetition.error_code != error_code::object_not_in_prerequisite_state &&
          !is_retryable_abort(repetition) && !is_unknown_outcome(repetition)) {
        throw Violation("wrong epoch: a repetition of \"{}\" received \"{} {}\"", query,
                        repetition.error_code, repetition.error_message);
      }
    }
    while (cluster_.get_topology().epoch == epoch) co_await context_.sleep_for(5ms);
  } else if (response.error_code == error_code::dependent_objects_still_exist ||
             response.error_code == error_code::object_in_use) {
    ++context_.statistics["retirements refused"];
  } else if (response.error_code != error_code::object_not_in_prerequisite_state) {
    check_error(response, query);
  }
  co_return response.is_success();
}

std::string make_node_list(std::uint64_t epoch, std::size_t node_count) {
  std::vector<std::string> nodes(node_count);
  for (int number = 1; std::string & node : nodes) {
    node = fmt::format(R"({{"host":"host{}-{}.invalid","sql_port":1,"peer_port":2,"http_port":3}})",
                       epoch, number++);
  }
  return fmt::format("'[{}]'", fmt::join(nodes, ","));
}

}  // namespace interlock::simulation
