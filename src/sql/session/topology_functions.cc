#include "sql/session/topology_functions.h"

#include <fmt/ranges.h>

#include <functional>
#include <optional>
#include <set>
#include <utility>

#include "base/serialization.h"
#include "kv/endpoint_validation.h"
#include "kv/topology_change.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/ddl/topology_job.h"
#include "sql/ddl/topology_step.h"
#include "sql/session/node_list.h"
#include "sql/session/row_builder.h"
#include "sql/session/service_job_context.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

// No attempt starts later than this, so a call ends within the 30 s of any other transaction.
constexpr Duration retry_period = 12s;

using Transition = std::function<kv::Topology(const kv::Topology&)>;

// A cancellation or statement_timeout takes effect between two attempts.
class SessionJobContext final : public ServiceJobContext {
 public:
  explicit SessionJobContext(Session& session)
      : ServiceJobContext(
            session.get_engine().transactions, session.get_engine().timers,
            [&session] { return session.get_engine().environment.get_time(); },
            session.get_environment()),
        scheduler_(session.get_scheduler()) {}

  Task<> sleep_for(Duration duration) override { return scheduler_.sleep_for(duration); }

 private:
  Scheduler& scheduler_;
};

Task<> check_change_call(Session& session, std::string_view name, const Row& arguments) {
  co_await session.refresh_catalog(InDoubtChange::ignore);
  session.get_authorization().check_superuser(fmt::format("function {}", name));
  // The change commits by itself, so ROLLBACK could not undo it.
  session.check_outside_block(fmt::format("{}()", name));
  if (session.get_settings().is_read_only()) {
    throw_error(error_code::read_only_sql_transaction,
                "cannot execute {}() in a read-only transaction", name);
  }
  if (std::ranges::any_of(arguments, &Value::is_null))
    throw_error(error_code::null_value_not_allowed, "no argument of {}() may be NULL", name);
  if (session.get_engine().transactions.get_cluster_version() < ClusterVersion::v3) {
    throw Error(error_code::feature_not_supported,
                "the topology cannot change before every node is upgraded");
  }
}

// The topology row lacks the endpoints of the founding nodes, which the cluster file has.
void validate_all_endpoints(kv::Topology topology, const kv::Topology& file_topology) {
  for (const SiteId site : topology.get_connected_sites()) {
    for (const NodeId node : topology.get_site(site).get_connected_nodes()) {
      kv::NodeEndpoints& endpoints = topology.get_site(site).nodes[node - 1].endpoints;
      const kv::Topology::Node* file_node = file_topology.find_node({site, node});
      if (file_node != nullptr && endpoints == kv::NodeEndpoints())
        endpoints = file_node->endpoints;
    }
  }
  kv::validate_endpoints(topology);
}

Error make_unknown_outcome_error() {
  Error error(error_code::statement_completion_unknown,
              "it is unknown whether the topology has changed");
  error.hint = "Read the view interlock_topology, or repeat the call with the same expected_epoch.";
  return error;
}

// Commits the first step of a change, with retries.
class ChangeStart {
 public:
  ChangeStart(Session& session, const Value& expected_epoch, Transition transition)
      : session_(session),
        context_(session),
        expected_epoch_(expected_epoch.get_integer()),
        transition_(std::move(transition)) {}

  // Returns the new epoch.
  Task<Value> commit_with_retries() {
    EngineEnvironment& environment = session_.get_engine().environment;
    const TimePoint deadline = environment.get_time() + retry_period;
    for (std::uint32_t failure_count = 0;;) {
      Duration backoff{};
      try {
        co_await run_attempt();
        break;
      } catch (Error& error) {
        if (error.code != error_code::stale_catalog) backoff = get_step_backoff(++failure_count);
        if (!is_transient_failure(error) || environment.get_time() + backoff > deadline) {
          if (may_have_committed_) throw make_unknown_outcome_error();
          if (is_transient_failure(error)) error.code = error_code::serialization_failure;
          throw;
        }
      }
      co_await context_.sleep_for(backoff);
    }
    report_start();
    co_return Value(next_.epoch);
  }

 private:
  Task<> run_attempt() {
    Catalog catalog = co_await context_.read_home_catalog();
    if (may_have_committed_ && catalog.get_topology() == next_) co_return;
    check_epoch(catalog);
    next_ = transition_(catalog.get_topology());
    site_ = std::max(catalog.get_topology().find_changing_site(), next_.find_changing_site());
    validate_all_endpoints(next_, context_.get_initial_topology());
    co_await probe_sites(context_, get_step_sites(catalog.get_topology(), next_));
    co_await find_temporary_objects();
    // A schema change during those round trips would fail the step.
    catalog = co_await context_.read_home_catalog();
    check_epoch(catalog);
    try {
      co_await commit_topology(context_, catalog, next_);
    } catch (const Error& error) {
      if (error.code == error_code::statement_completion_unknown) may_have_committed_ = true;
      throw;
    }
  }

  void check_epoch(const Catalog& catalog) const {
    if (std::cmp_equal(catalog.get_topology().epoch, expected_epoch_)) return;
    throw_error(error_code::object_not_in_prerequisite_state,
                "the topology has epoch {}, but expected_epoch is {}", catalog.get_topology().epoch,
                expected_epoch_);
  }

  // Temporary objects end with their sessions, so they do not prevent a retirement.
  Task<> find_temporary_objects() {
    const std::vector<std::vector<KeyValue>> site_rows = co_await context_.scan_each_site(
        next_.get_sites(kv::SiteState::draining, kv::SiteState::draining), get_cleanup_range());
    temporary_owners_.clear();
    for (const std::vector<KeyValue>& rows : site_rows) {
      for (const KeyValue& row : rows) temporary_owners_.insert(get_cleanup_process_id(row.key));
    }
  }

  void report_start() {
    session_.get_engine().environment.log_event(describe_step(next_, site_));
    if (temporary_owners_.empty()) return;
    session_.send_notice(
        NoticeLevel::warning,
        Error(error_code::warning, fmt::format("the temporary tables and sequences at site {} end "
                                               "with it; their sessions have the process ids {}",
                                               site_, fmt::join(temporary_owners_, ", "))));
  }

  Session& session_;
  SessionJobContext context_;
  const std::int64_t expected_epoch_;
  const Transition transition_;
  kv::Topology next_;
  SiteId site_ = 0;  // The one whose change starts or is canceled.
  std::set<std::uint32_t> temporary_owners_;
  bool may_have_committed_ = false;
};

template <typename Id>
Id get_id_argument(const Value& argument, std::string_view name, Id max_id) {
  if (argument.is_null())
    throw_error(error_code::null_value_not_allowed, "a {} number is NULL", name);
  const std::int64_t id = argument.get_integer();
  if (id < 1 || id > max_id)
    throw_error(error_code::invalid_parameter_value, "{} {} is not between 1 and {}", name, id,
                max_id);
  return static_cast<Id>(id);
}

Task<Value> add_site(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_add_site", arguments);
  const std::vector<kv::NodeEndpoints> nodes = parse_node_list(arguments[1].get_string());
  ChangeStart start(session, arguments[0],
                    [&](const kv::Topology& topology) { return kv::add_site(topology, nodes); });
  co_return co_await start.commit_with_retries();
}

Task<Value> remove_site(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_remove_site", arguments);
  const SiteId site = get_id_argument(arguments[1], "site", max_site_count);
  ChangeStart start(session, arguments[0],
                    [&](const kv::Topology& topology) { return kv::remove_site(topology, site); });
  co_return co_await start.commit_with_retries();
}

Task<Value> abandon_site(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_abandon_site", arguments);
  const SiteId site = get_id_argument(arguments[1], "site", max_site_count);
  ChangeStart start(session, arguments[0],
                    [&](const kv::Topology& topology) { return kv::abandon_site(topology, site); });
  co_return co_await start.commit_with_retries();
}

Task<Value> change_nodes(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_change_nodes", arguments);
  const SiteId site = get_id_argument(arguments[1], "site", max_site_count);
  const std::vector<kv::NodeEndpoints> added_nodes = parse_node_list(arguments[2].get_string());
  NodeSet removed_nodes;
  for (const Value& node : arguments[3].get_array().elements)
    removed_nodes.insert(get_id_argument(node, "node", kv::max_node_id));
  ChangeStart start(session, arguments[0], [&](const kv::Topology& topology) {
    return kv::change_nodes(topology, site, added_nodes, removed_nodes);
  });
  co_return co_await start.commit_with_retries();
}

Task<Value> cancel_change(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_cancel_topology_change", arguments);
  ChangeStart start(session, arguments[0], kv::cancel_change);
  co_return co_await start.commit_with_retries();
}

// The result lacks a step that is in doubt, so that the topology can be read during an outage.
Task<kv::Topology> read_topology(Session& session) {
  co_await session.refresh_catalog_once();
  co_return session.get_catalog()->get_topology();
}

Task<Value> get_topology_row(Session& session, Row) {
  const kv::Topology topology = co_await read_topology(session);
  if (!session.get_authorization().get_privileges().get_role().can_replicate)
    session.get_authorization().check_superuser("function interlock_topology_row");
  co_return Value(serialize_message(kv::encode_topology(topology)));
}

Task<Value> get_progress(Session& session, Row) {
  const kv::Topology topology = co_await read_topology(session);
  // The text may contain a key.
  session.get_authorization().check_superuser("function interlock_topology_progress");
  if (topology.find_changing_site() == 0) co_return Value();
  SessionJobContext context(session);
  std::string status = co_await read_topology_status(context, topology);
  co_return Value(std::move(status));
}

Task<std::vector<Row>> read_topology_view(Session& session, const VirtualTable&) {
  const kv::Topology topology = co_await read_topology(session);
  std::vector<Row> rows;
  for (const SiteId id : SiteSet::from_count(topology.sites.size())) {
    const kv::Topology::Site& site = topology.get_site(id);
    for (const NodeId node : NodeSet::from_count(site.nodes.size())) {
      const kv::Topology::Node* file_node =
          session.get_engine().transactions.get_initial_topology().find_node({id, node});
      const bool has_file_host = file_node != nullptr && !file_node->endpoints.host.empty();
      const std::string& host = (has_file_host ? *file_node : site.nodes[node - 1]).endpoints.host;
      const kv::NodeState state =
          topology.is_removed({id, node}) ? kv::NodeState::removed : site.nodes[node - 1].state;
      rows.push_back(make_row(topology.epoch, id, kv::get_state_name(site.state), node,
                              kv::get_state_name(state), make_field_if(!host.empty(), host)));
    }
  }
  co_return rows;
}

}  // namespace

std::span<const SessionFunctionDefinition> get_topology_functions() {
  using enum TypeId;
  static const std::vector<SessionFunctionDefinition> functions = {
      {{"interlock_abandon_site", {bigint, integer}, bigint}, abandon_site},
      {{"interlock_add_site", {bigint, text}, bigint}, add_site},
      {{"interlock_cancel_topology_change", {bigint}, bigint}, cancel_change},
      {{"interlock_change_nodes", {bigint, integer, text, integer_array}, bigint}, change_nodes},
      {{"interlock_remove_site", {bigint, integer}, bigint}, remove_site},
      {{"interlock_topology_progress", {}, text}, get_progress},
      {{"interlock_topology_row", {}, bytea}, get_topology_row},
  };
  return functions;
}

std::vector<VirtualTableDefinition> define_topology_views() {
  using enum TypeId;
  // clang-format off
  return {{{"interlock_topology",
            {{"epoch", bigint}, {"site", integer}, {"site_state", text}, {"node", integer},
             {"node_state", text}, {"host", text}}},
           "pg_catalog", read_topology_view}};
  // clang-format on
}

}  // namespace interlock::sql
