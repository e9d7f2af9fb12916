#include "sql/session/topology_functions.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/site_calls.h"
#include "kv/survival.h"
#include "kv/topology_change.h"
#include "proto/site_loss.pb.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/gateway_job_context.h"
#include "sql/session/node_list.h"
#include "sql/session/row_builder.h"
#include "sql/session/session.h"
#include "sql/session/session_job_context.h"
#include "sql/session/site_views.h"
#include "sql/topology/lost_site.h"
#include "sql/topology/site_change.h"
#include "sql/topology/topology_job.h"
#include "sql/topology/topology_step.h"

namespace interlock::sql {
namespace {

// No attempt starts later than this, so a call ends within the 30 s of any other transaction.
constexpr Duration step_retry_period = 12s;
constexpr Duration step_retry_interval = 200ms;
// The other sites hear a site for 2 s after its last message.
constexpr Duration site_silence_timeout = 6s;

// Throws Error if the rows or the running nodes rule out the first step.
using TopologyCheck = std::function<Task<>(const kv::Topology& next)>;
using TopologyTransition = std::function<kv::Topology(const kv::Topology&)>;

SiteCaller make_site_caller(Session& session) {
  return [&session](proto::SiteCall call) { return call_site(session, std::move(call)); };
}

Task<CurrentTopology> read_session_topology(Session& session, TopologyRead mode) {
  SessionJobContext context(session);
  co_return co_await read_topology(context, make_site_caller(session), mode);
}

// A recovering site answers this too.
Task<proto::Topology> read_session_known_topology(Session& session) {
  return read_known_topology(make_site_caller(session),
                             session.get_engine().transactions.get_home_site());
}

Task<> check_topology_privilege(Session& session, std::string_view function_name) {
  co_await session.get_authorization().refresh_privileges();
  session.get_authorization().check_superuser(fmt::format("function {}", function_name));
}

Task<> check_change_call(Session& session, std::string_view name, const Row& arguments) {
  co_await check_topology_privilege(session, name);
  // The change commits by itself, so ROLLBACK could not undo it.
  session.check_outside_block(fmt::format("{}()", name));
  if (session.get_settings().is_read_only()) {
    throw_error(error_code::read_only_sql_transaction,
                "cannot execute {}() in a read-only transaction", name);
  }
  if (std::ranges::any_of(arguments, &Value::is_null))
    throw_error(error_code::null_value_not_allowed, "no argument of {}() may be NULL", name);
}

// Commits the first step of a change, with retries.
class ChangeStart {
 public:
  ChangeStart(Session& session, const Value& expected_epoch, TopologyTransition transition,
              TopologyCheck check = {})
      : session_(session),
        context_(session),
        expected_epoch_(expected_epoch.get_integer()),
        transition_(std::move(transition)),
        check_(std::move(check)) {}

  // Returns the new epoch.
  Task<Value> commit_with_retries() {
    session_.get_changes().mark_irreversible();
    EngineEnvironment& environment = session_.get_engine().environment;
    const TimePoint deadline = environment.get_time() + step_retry_period;
    while (true) {
      try {
        co_await run_attempt();
        break;
      } catch (Error& error) {
        if (!is_transient_failure(error) || environment.get_time() > deadline) {
          if (may_have_committed_) throw make_unknown_outcome_error();
          if (is_transient_failure(error)) error.code = error_code::serialization_failure;
          throw;
        }
      }
      co_await context_.sleep_for(step_retry_interval);
    }
    environment.log_event(describe_topology_step(next_, next_.find_changing_site()));
    co_return Value(next_.epoch);
  }

 private:
  static Error make_unknown_outcome_error() {
    Error error(error_code::statement_completion_unknown,
                "it is unknown whether the topology has changed");
    error.hint = "Read the view interlock_topology, or repeat the call with the same epoch.";
    return error;
  }

  Task<> run_attempt() {
    const CurrentTopology current = co_await read_session_topology(session_, TopologyRead::locked);
    if (may_have_committed_ && current.topology == next_) co_return;
    if (std::cmp_not_equal(current.topology.epoch, expected_epoch_)) {
      throw_error(error_code::object_not_in_prerequisite_state,
                  "the topology has epoch {}, but the call expects {}", current.topology.epoch,
                  expected_epoch_);
    }
    next_ = transition_(current.topology);
    if (check_) co_await check_(next_);
    SiteOperation job_creation = co_await prepare_topology_job(
        context_, next_, std::string(session_.get_authorization().get_current_role_name()));
    // A schema change during that round trip would fail the step.
    const CurrentTopology latest = co_await read_session_topology(session_, TopologyRead::locked);
    if (latest.topology.epoch != current.topology.epoch)
      throw Error(error_code::stale_catalog, "the topology changed concurrently");
    SiteOperations operations = make_topology_step(context_, latest, next_);
    if (next_.find_changing_site() != 0) operations.push_back(std::move(job_creation));
    try {
      co_await context_.run_transaction(std::move(operations));
    } catch (const Error& error) {
      if (error.code == error_code::statement_completion_unknown) may_have_committed_ = true;
      throw;
    }
  }

  Session& session_;
  SessionJobContext context_;
  const std::int64_t expected_epoch_;
  const TopologyTransition transition_;
  const TopologyCheck check_;
  kv::Topology next_;
  bool may_have_committed_ = false;
};

template <typename Id>
Id get_id_argument(const Value& argument, std::string_view name, Id max_id) {
  if (argument.is_null())
    throw_error(error_code::null_value_not_allowed, "a {} number is NULL", name);
  const std::int64_t id = argument.get_integer();
  if (id < 1 || id > max_id) {
    throw_error(error_code::invalid_parameter_value, "{} {} is not between 1 and {}", name, id,
                max_id);
  }
  return static_cast<Id>(id);
}

Task<Value> start_node_change(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_change_nodes", arguments);
  const SiteId site = get_id_argument(arguments[1], "site", max_site_count);
  const std::vector<kv::NewNode> added_nodes = parse_node_list(arguments[2].get_string());
  NodeSet removed_nodes;
  for (const Value& node : arguments[3].get_array().elements)
    removed_nodes.insert(get_id_argument(node, "node", kv::max_node_id));
  ChangeStart start(session, arguments[0], [&](const kv::Topology& topology) {
    return kv::change_nodes(topology, site, added_nodes, removed_nodes);
  });
  co_return co_await start.commit_with_retries();
}

Task<Value> set_survival(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_set_survival", arguments);
  const kv::Survival survival = kv::parse_survival(arguments[1].get_string());
  ChangeStart start(session, arguments[0], [&](const kv::Topology& topology) {
    return kv::change_survival(topology, survival);
  });
  co_return co_await start.commit_with_retries();
}

Task<Value> move_site_home(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_move_site", arguments);
  const SiteId site = get_id_argument(arguments[1], "site", max_site_count);
  const kv::RegionId region = get_id_argument(arguments[2], "region", kv::max_region_id);
  ChangeStart start(session, arguments[0], [&](const kv::Topology& topology) {
    return kv::move_site(topology, site, region);
  });
  co_return co_await start.commit_with_retries();
}

Task<Value> start_site_addition(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_add_site", arguments);
  const std::vector<kv::NewNode> nodes = parse_node_list(arguments[1].get_string());
  ChangeStart start(session, arguments[0],
                    [&](const kv::Topology& topology) { return kv::add_site(topology, nodes); });
  co_return co_await start.commit_with_retries();
}

Task<> check_removal(Session& session, const kv::Topology& next) {
  SessionJobContext context(session);
  const Catalog catalog = co_await context.read_home_catalog();
  const std::unique_ptr<LeaderJobContext> background =
      create_gateway_job_context(session.get_engine(), session.get_environment());
  const auto begin_transaction = [&] { return background->begin_transaction(); };
  Task<> check = session.get_scheduler().wait_for_task(
      check_site_removal(begin_transaction, catalog, next), true);
  co_await check;
}

// A third argument is the site that gets the rows.
Task<Value> start_site_removal(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_remove_site", arguments);
  const SiteId site = get_id_argument(arguments[1], "site", max_site_count);
  std::optional<SiteId> target;
  if (arguments.size() > 2) target = get_id_argument(arguments[2], "site", max_site_count);
  ChangeStart start(
      session, arguments[0],
      [&](const kv::Topology& topology) { return kv::remove_site(topology, site, target); },
      [&](const kv::Topology& next) { return check_removal(session, next); });
  co_return co_await start.commit_with_retries();
}

Task<bool> is_site_answering(Session& session, SiteId site) {
  try {
    co_await read_member_status(make_site_caller(session), site);
  } catch (const Error& error) {
    if (is_transient_failure(error)) co_return false;
    throw;
  }
  co_return true;
}

Task<bool> is_site_heard(Session& session, SiteSet listeners, SiteId site) {
  proto::SiteCall call;
  call.set_name(std::string(kv::site_call::read_site_history));
  for (const SiteId listener : listeners) {
    call.set_site(listener);
    const proto::TextTable answer = co_await call_site(session, call);
    proto::SiteHistory history;
    if (std::string bytes;
        !absl::Base64Unescape(answer.rows(0).values(0), &bytes) || !parse_message(bytes, history))
      throw_error(error_code::protocol_violation, "the history of site {} is malformed", listener);
    if (SiteSet::from_mask(history.heard_sites()).contains(site)) co_return true;
  }
  co_return false;
}

// Neither a mistyped number nor one broken link may discard the rows of a running site. It needs
// every site of `next`, which is the first step of the removal.
Task<> check_site_down(Session& session, const kv::Topology& next, SiteId site) {
  EngineEnvironment& environment = session.get_engine().environment;
  const TimePoint deadline = environment.get_time() + site_silence_timeout;
  while (!co_await is_site_answering(session, site)) {
    if (!co_await is_site_heard(session, list_step_sites(next, next), site)) co_return;
    if (environment.get_time() > deadline) break;
    SessionJobContext context(session);
    co_await context.sleep_for(step_retry_interval);
  }
  Error error(error_code::object_in_use,
              fmt::format("site {} is running, so it is not removed by force", site));
  error.hint = "Remove it without --force, which keeps its rows.";
  throw std::move(error);
}

// The fence decides a catalog change that `site` has left in doubt, and lets a recovery end without
// that site. Either would block the first step of its removal.
Task<> fence_lost_site(Session& session, std::int64_t expected_epoch, SiteId site) {
  Task<proto::Topology> read = read_session_known_topology(session);
  const kv::Topology topology = kv::decode_topology(co_await read);
  if (std::cmp_not_equal(topology.epoch, expected_epoch)) co_return;
  const kv::Topology next = kv::abandon_site(topology, site);
  // The fence is permanent, so a site that is itself cut off must not set it.
  co_await check_site_down(session, next, site);
  Task<bool> resolution = resolve_orphaned_transactions(make_site_caller(session), topology, site);
  co_await resolution;
}

Task<Value> start_site_abandonment(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_abandon_site", arguments);
  const SiteId site = get_id_argument(arguments[1], "site", max_site_count);
  ChangeStart start(
      session, arguments[0],
      [&](const kv::Topology& topology) { return kv::abandon_site(topology, site); },
      [&](const kv::Topology& next) { return check_site_down(session, next, site); });
  std::string cause;
  try {
    co_return co_await start.commit_with_retries();
  } catch (const Error& error) {
    if (error.code != error_code::serialization_failure) throw;
    cause = error.message;
  }
  co_await fence_lost_site(session, arguments[0].get_integer(), site);
  throw_error(error_code::serialization_failure,
              "site {} is fenced, but not yet removed: {}; repeat the call", site, cause);
}

// Throws the error for which the cluster has reversed the last change. It may show a row's values.
Task<Value> check_last_change(Session& session, Row) {
  co_await check_topology_privilege(session, "interlock_check_topology_change");
  SessionJobContext context(session);
  SiteOperations read;
  read.push_back({context.get_home_site(), make_get_operation(make_topology_failure_key())});
  const OperationResults results = co_await context.run_transaction(std::move(read));
  for (const KeyValue& row : decode_scanned_rows(results.front())) {
    if (proto::Error error; parse_message(row.value, error)) throw kv::decode_error(error);
  }
  co_return Value(true);
}

Task<Value> cancel_topology_change(Session& session, Row arguments) {
  co_await check_change_call(session, "interlock_cancel_topology_change", arguments);
  ChangeStart start(session, arguments[0], kv::cancel_change);
  co_return co_await start.commit_with_retries();
}

Task<Value> get_encoded_topology(Session& session, Row) {
  co_await check_topology_privilege(session, "interlock_topology_row");
  Task<proto::Topology> read = read_session_known_topology(session);
  co_return Value(absl::Base64Escape(serialize_message(co_await read)));
}

Task<Value> get_topology_progress(Session& session, Row) {
  const CurrentTopology current = co_await read_session_topology(session, TopologyRead::unlocked);
  const SiteId changing_site = current.topology.find_changing_site();
  if (changing_site == 0) co_return Value();
  if (current.topology.get_site(changing_site).state != kv::SiteState::active) {
    SessionJobContext context(session);
    std::string status = co_await read_site_change_status(context, current.topology);
    co_return Value(status.empty() ? "its next step" : std::move(status));
  }
  std::vector<SiteId> sites = {changing_site};
  for (const SiteId site : current.topology.get_sites() - SiteSet{changing_site})
    sites.push_back(site);
  for (const SiteId site : sites) {
    try {
      MemberStatus status = co_await read_member_status(make_site_caller(session), site);
      if (!status.waiting_for.empty()) co_return Value(std::move(status.waiting_for));
    } catch (const Error& error) {
      if (!is_transient_failure(error)) throw;
      co_return Value(fmt::format("site {}, which does not answer", site));
    }
  }
  co_return Value(std::string("its next step"));
}

Task<std::vector<Row>> read_topology_view(Session& session, const VirtualTable&) {
  const CurrentTopology current = co_await read_session_topology(session, TopologyRead::unlocked);
  const kv::Topology& topology = current.topology;
  std::vector<Row> rows;
  for (const NodeAddress address :
       topology.list_nodes(kv::NodeState::joining, kv::NodeState::removed)) {
    const kv::Topology::Node& node = *topology.find_node(address);
    rows.push_back(make_row(topology.epoch, address.site,
                            kv::get_state_name(topology.get_site(address.site).state), address.node,
                            kv::get_state_name(node.state), node.endpoints.host, node.region));
  }
  co_return rows;
}

}  // namespace

std::span<const SessionFunctionDefinition> get_topology_functions() {
  using enum TypeId;
  static const std::vector<SessionFunctionDefinition> functions = {
      {{"interlock_abandon_site", {bigint, integer}, bigint}, start_site_abandonment},
      {{"interlock_add_site", {bigint, text}, bigint}, start_site_addition},
      {{"interlock_check_topology_change", {}, boolean}, check_last_change},
      {{"interlock_remove_site", {bigint, integer}, bigint}, start_site_removal},
      {{"interlock_remove_site", {bigint, integer, integer}, bigint}, start_site_removal},
      {{"interlock_cancel_topology_change", {bigint}, bigint}, cancel_topology_change},
      {{"interlock_change_nodes", {bigint, integer, text, integer_array}, bigint},
       start_node_change},
      {{"interlock_move_site", {bigint, integer, integer}, bigint}, move_site_home},
      {{"interlock_set_survival", {bigint, text}, bigint}, set_survival},
      {{"interlock_topology_progress", {}, text}, get_topology_progress},
      {{"interlock_topology_row", {}, text}, get_encoded_topology},
  };
  return functions;
}

std::vector<VirtualTableDefinition> define_topology_views() {
  using enum TypeId;
  // clang-format off
  return {{{"interlock_topology",
            {{"epoch", bigint}, {"site", integer}, {"site_state", text}, {"node", integer},
             {"node_state", text}, {"host", text}, {"region", integer}}},
           "pg_catalog", read_topology_view}};
  // clang-format on
}

}  // namespace interlock::sql
