#include "sql/session/sequence_functions.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/future.h"
#include "sql/catalog/sequence_move.h"
#include "sql/catalog/sequence_suspension.h"
#include "sql/parse/nodes.h"
#include "sql/parse/quoting.h"
#include "sql/parse/relation_name.h"
#include "sql/session/role_tables.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

using CounterStates = std::vector<proto::CounterState>;

// A transaction's answer is due 5 s after its deadline.
constexpr Duration counter_timeout = 3s;
constexpr Privileges can_read = privilege::select | privilege::usage;
constexpr Privileges can_advance = privilege::update | privilege::usage;

SiteId get_home_site(Session& session) { return session.get_engine().transactions.get_home_site(); }

SequenceClient::Counter make_counter(Session& session, const Sequence& sequence, SiteId site) {
  SequenceClient::Counter counter{site, sequence.counter_key};
  // The check would wait for the session's own schema change, which also excludes any other.
  if (!session.get_transaction_catalog().get_changed() && !is_temporary_id(sequence.id)) {
    counter.check.set_key(sequence.defining_key);
    counter.check.set_expected_value(sequence.defining_row);
  }
  return counter;
}

// One request to the SequenceClient, which a cancel or the timeout abandons.
class CounterRequest {
 public:
  SequenceClient::Callback get_callback() const {
    return [result = result_, resolve = event_.get_resolver()](Result<CounterStates> states) {
      result->emplace(std::move(states));
      resolve(true);
    };
  }

  Task<CounterStates> wait_for_result(Session& session, const Sequence& sequence) {
    const auto timer = session.get_engine().start_timer(
        counter_timeout, [resolve = event_.get_resolver()] { resolve(true); });
    co_await session.get_scheduler().wait_for_event(event_);
    if (!result_->has_value()) {
      throw_error(error_code::serialization_failure,
                  "the counter of sequence \"{}\" did not answer within {} ms", sequence.name,
                  to_milliseconds(counter_timeout));
    }
    Result<CounterStates>& states = **result_;
    if (!states.has_value()) throw states.error();
    co_return std::move(*states);
  }

 private:
  Future<bool> event_;
  std::shared_ptr<std::optional<Result<CounterStates>>> result_ =
      std::make_shared<std::optional<Result<CounterStates>>>();
};

std::vector<SequenceClient::Counter> list_counters(Session& session, const Sequence& sequence) {
  std::vector<SequenceClient::Counter> counters;
  for (const SiteId site : sequence.get_counter_sites())
    counters.push_back(make_counter(session, sequence, site));
  return counters;
}

Task<CounterStates> read_counters(Session& session, const Sequence& sequence) {
  CounterRequest request;
  session.get_engine().sequence_client.read_counters(list_counters(session, sequence),
                                                     request.get_callback());
  co_return co_await request.wait_for_result(session, sequence);
}

// A site without a counter stores a copy of the one that it uses, from which a forced recovery of
// that counter's site can continue.
SequenceClient::Commands make_plan_commands(const Sequence& sequence, const CounterPlan& plan,
                                            SiteSet sites) {
  SequenceClient::Commands commands;
  for (const SiteId site : sites) {
    const SequenceClient::Counter counter{site, sequence.counter_key};
    *commands.emplace_back(counter, proto::CounterCommand()).second.mutable_origin() = plan.origin;
    const std::uint64_t position =
        plan.positions[(sequence.get_counter_site_set() &
                        SiteSet::from_count(sequence.get_counter_site(site)))
                           .size() -
                       1];
    if (position != 0)
      commands.emplace_back(counter, proto::CounterCommand()).second.set_min_position(position);
  }
  return commands;
}

// Stores the plan that `make_plan` returns for the locked counters, and returns it.
Task<CounterPlan> move_counters(Session& session, const Sequence& sequence,
                                std::function<CounterPlan(const SequenceMovePlanner&)> make_plan) {
  const auto plan = std::make_shared<CounterPlan>();
  const auto make_commands =
      [sequence, make_plan, weak_plan = std::weak_ptr(plan),
       sites = is_temporary_id(sequence.id)
                   ? sequence.get_counter_site_set()
                   : session.get_transaction_catalog().get_site_map().get_catalog_sites(),
       &service = session.get_engine().transactions](
          const CounterStates& states) -> SequenceClient::Commands {
    const std::shared_ptr<CounterPlan> awaited_plan = weak_plan.lock();
    if (!awaited_plan) return {};
    *awaited_plan = make_plan({sequence, states, service.get_home_site(),
                               service.get_cluster_version() >= ClusterVersion::v5});
    return make_plan_commands(sequence, *awaited_plan, sites);
  };
  CounterRequest request;
  session.get_engine().sequence_client.update_counters(list_counters(session, sequence),
                                                       make_commands, request.get_callback());
  co_await request.wait_for_result(session, sequence);
  co_return *plan;
}

Task<CounterPlan> advance_past(Session& session, const Sequence& sequence, std::int64_t value) {
  return move_counters(session, sequence,
                       [value](const auto& planner) { return planner.plan_advance(value); });
}

SequenceHistory::Usage& get_usage(Session& session, const Sequence& sequence) {
  SequenceHistory::Usage& usage = session.get_sequence_history().get_usage(sequence.id);
  if (usage.counter_key == sequence.counter_key) return usage;
  // Another session's ALTER SEQUENCE may come between the two calls of a reservation.
  if (session.get_transaction_catalog().get_changed()) usage = {};
  if (usage.spare_range && !usage.spare_range->is_drawn) usage.spare_range.reset();
  usage.counter_key = sequence.counter_key;
  return usage;
}

// Returns `value` to a caller that may compute the argument of setval() from it.
Value deliver_value(Session& session, const Sequence& sequence, std::int64_t value) {
  SequenceHistory::Usage& usage = get_usage(session, sequence);
  usage.receiving_transaction = session.get_transaction().get_number();
  usage.may_start_range = session.get_sequence_history().is_call_standalone;
  usage.lock_acquisition_count =
      session.get_transaction().get_advisory_locks().get_acquisition_count();
  return Value(value);
}

Task<std::vector<std::int64_t>> take_values(Session& session, const Sequence& sequence,
                                            std::size_t count) {
  if (count == 0) co_return {};
  const SiteId site = sequence.get_counter_site(get_home_site(session));
  CounterRequest request;
  session.get_engine().sequence_client.take_positions(make_counter(session, sequence, site), count,
                                                      request.get_callback());
  const CounterStates states = co_await request.wait_for_result(session, sequence);
  std::vector<std::int64_t> values(count);
  for (std::size_t index = 0; index < count; ++index) {
    values[index] = sequence.get_value(site, states[0], states[0].position() + index);
  }
  SequenceHistory::Usage& usage = get_usage(session, sequence);
  usage.drawing_transaction = session.get_transaction().get_number();
  usage.move_count = states[0].origin().move_count();
  usage.may_start_range = false;
  if (auto& range = usage.spare_range; range && !range->is_drawn && count == 1 &&
                                       states[0].has_origin() &&
                                       range->move_count == usage.move_count) {
    range->is_drawn = true;
    values[0] = range->first;
  } else {
    range.reset();
  }
  session.get_sequence_history().record_value(sequence.id, values.back(), true);
  co_return values;
}

// Returns the result of `use` for the sequence that `find` returns from the session's catalog. If
// that catalog is out of date it reloads it, so an ALTER SEQUENCE aborts no open transaction.
template <typename T, typename Find, typename Use>
Task<T> use_sequence(Session& session, Find find, Use use) {
  for (bool is_current = false;; is_current = true) {
    try {
      const SequenceSet::Pointer found = find(*session.get_unrecorded_catalog());
      std::optional<Sequence> resolved;
      if (found->site_count == 0)
        resolved =
            resolve_site_count(*found, session.get_engine().transactions.get_founding_site_count());
      const Sequence& sequence = resolved ? *resolved : *found;
      co_return co_await use(sequence);
    } catch (const Error& error) {
      if (is_current || (error.code != error_code::stale_catalog && !error.code.starts_with("42")))
        throw;
    }
    co_await session.get_transaction_catalog().refresh(/*checks_privileges=*/false);
  }
}

// As use_sequence(), for a function whose first argument names the sequence. Returns NULL if any
// argument is. The role needs one of `privileges`.
template <Task<Value> (*use)(Session&, const Sequence&, const Row&), Privileges privileges>
Task<Value> call_with_sequence(Session& session, Row arguments) {
  if (std::ranges::any_of(arguments, &Value::is_null)) co_return Value();
  const SequenceCheck check = session.get_routine_scope().sequence_check;
  const bool checks_privileges = check != SequenceCheck::none &&
                                 session.get_authorization().get_current_role() != bootstrap_role;
  co_await session.get_transaction_catalog().prepare_effect(arguments[0].get_string(),
                                                            checks_privileges);
  const auto find = [&](const Catalog& catalog) {
    const std::string name = catalog.resolve_text(NameKind::relation, arguments[0].get_string());
    if (auto sequence = catalog.get_sequences().find_by_name(name)) {
      const RolePrivileges role = session.get_authorization().get_privileges();
      if (check == SequenceCheck::schema_and_sequence) role.check_schema_usage(name);
      if (check != SequenceCheck::none)
        role.check_privilege({identify_object(*sequence), privileges});
      return sequence;
    }
    if (catalog.find_table(name))
      throw_error(error_code::wrong_object_type, "\"{}\" is not a sequence", name);
    throw_error(error_code::undefined_table, "relation \"{}\" does not exist", name);
  };
  Task<Value> call = use_sequence<Value>(
      session, find, [&](const Sequence& sequence) { return use(session, sequence, arguments); });
  TransactionCatalog& catalog = session.get_transaction_catalog();
  try {
    Value result = co_await call;
    catalog.record_relation(arguments[0].get_string());
    co_return result;
  } catch (const Error& error) {
    if (may_depend_on_catalog(error)) catalog.record_relation(arguments[0].get_string());
    throw;
  }
}

void check_writable(Session& session, const char* function) {
  session.check_writable({.command = function, .effect = StatementEffect::write});
}

Task<Value> take_next_value(Session& session, const Sequence& sequence, const Row&) {
  check_writable(session, "nextval()");
  const std::vector<std::int64_t> values = co_await take_values(session, sequence, 1);
  co_return deliver_value(session, sequence, values[0]);
}

Task<Value> get_current_value(Session& session, const Sequence& sequence, const Row&) {
  if (const auto value = session.get_sequence_history().find_value(sequence.id))
    co_return deliver_value(session, sequence, *value);
  throw_error(error_code::object_not_in_prerequisite_state,
              "currval of sequence \"{}\" is not yet defined in this session", sequence.name);
}

Task<Value> get_last_session_value(Session& session, Row) {
  const SequenceHistory& history = session.get_sequence_history();
  const auto sequence =
      session.get_unrecorded_catalog()->get_sequences().find_by_id(history.get_last_sequence_id());
  if (!sequence) {
    throw Error(error_code::object_not_in_prerequisite_state,
                "lastval is not yet defined in this session");
  }
  session.get_authorization().get_privileges().check_privilege(
      {identify_object(*sequence), can_read});
  co_return deliver_value(session, *sequence, history.find_value(sequence->id).value());
}

// A refusal of setval() that a repetition of its statement may avoid.
struct ReservationConflict : Error {
  explicit ReservationConflict(Error error) : Error(std::move(error)) {}
};

Error make_conflict_error(std::string_view code, const Sequence& sequence,
                          const SequenceMove& move) {
  Error error(code, fmt::format("setval: sequence \"{}\" may have handed out values between this "
                                "session's {} and {} to other sessions",
                                sequence.name, move.received_value.value(), move.value));
  error.hint = "Call nextval() and setval() again, in one transaction.";
  if (!move.is_relative) error.hint += " If you will not use those values, repeat only setval().";
  return error;
}

// True if the relative `move` goes forward, and no further than the spare range that it starts in.
bool is_within_spare_range(const Sequence& sequence, const SequenceHistory::Usage& usage,
                           const SequenceMove& move) {
  const auto& range = usage.spare_range;
  if (!move.is_relative || !range || !range->is_drawn || range->first != move.received_value)
    return false;
  const __int128 last = __int128{move.value} - (move.is_called ? 0 : sequence.increment);
  return last >= std::min(range->first, range->last) && last <= std::max(range->first, range->last);
}

Task<> apply_move(Session& session, const Sequence& sequence, SequenceMove move) {
  const SequenceHistory::Usage usage = get_usage(session, sequence);
  if (is_within_spare_range(sequence, usage, move)) {
    // All sites are past the range already, but other sessions may have earlier spare ranges.
    co_await advance_past(session, sequence, usage.spare_range->first);
    co_return;
  }
  const bool can_retry = usage.drawing_transaction == session.get_transaction().get_number();
  // The statement was repeated without the nextval() that came before it.
  if (move.is_relative && usage.spare_range && !usage.spare_range->is_drawn && can_retry)
    throw make_conflict_error(error_code::serialization_failure, sequence, move);
  Task<CounterPlan> moving = move_counters(
      session, sequence, [move](const auto& planner) { return planner.plan_setval(move); });
  const CounterPlan plan = co_await moving;
  if (!plan.has_conflict) co_return;
  get_usage(session, sequence).may_start_range = false;
  if (plan.spare_range) {
    get_usage(session, sequence).spare_range = {plan.spare_range->first, plan.spare_range->last,
                                                plan.origin.move_count()};
  }
  if (!plan.spare_range || !can_retry)
    throw make_conflict_error(error_code::object_not_in_prerequisite_state, sequence, move);
  throw ReservationConflict(make_conflict_error(error_code::serialization_failure, sequence, move));
}

// Later calls of setval() are not relative to the values that the session has received so far.
void finish_move(Session& session, const Sequence& sequence) {
  SequenceHistory::Usage& usage = get_usage(session, sequence);
  usage.receiving_transaction.reset();
  usage.spare_range.reset();
}

Task<Value> set_value(Session& session, const Sequence& sequence, const Row& arguments) {
  check_writable(session, "setval()");
  const std::int64_t value = arguments[1].get_integer();
  const bool is_called = arguments.size() == 2 || arguments[2].is_true();
  if (value < sequence.min_value || value > sequence.max_value) {
    throw_error(error_code::numeric_value_out_of_range,
                "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                sequence.name, sequence.min_value, sequence.max_value);
  }
  SequenceMove move{.value = value, .is_called = is_called};
  const SequenceHistory::Usage usage = get_usage(session, sequence);
  move.move_count = usage.move_count;
  if (usage.receiving_transaction)
    move.received_value = session.get_sequence_history().find_value(sequence.id);
  // Other sessions may have taken later values before this one received the first of a spare range.
  move.is_relative = move.received_value &&
                     (usage.receiving_transaction == session.get_transaction().get_number() ||
                      session.get_transaction().get_advisory_locks().holds_exclusive_lock_among(
                          usage.lock_acquisition_count) ||
                      (usage.spare_range && usage.spare_range->is_drawn));
  move.may_end_range = move.received_value && usage.may_start_range &&
                       session.get_sequence_history().is_call_standalone;
  co_await apply_move(session, sequence, move);
  finish_move(session, sequence);
  session.get_changes().mark_irreversible();
  if (is_called) session.get_sequence_history().record_value(sequence.id, value, false);
  co_return Value(value);
}

// The session repeats a statement that fails with stale_catalog if it can, and reports 40001 if
// not.
Task<Value> call_setval(Session& session, Row arguments) {
  Task<Value> call =
      call_with_sequence<set_value, privilege::update>(session, std::move(arguments));
  try {
    co_return co_await call;
  } catch (ReservationConflict& conflict) {
    conflict.code = error_code::stale_catalog;
    throw;
  }
}

Task<Value> advance_counters(Session& session, const Sequence& sequence, const Row& arguments) {
  check_writable(session, "interlock_advance_sequence()");
  co_await advance_past(session, sequence, arguments[1].get_integer());
  finish_move(session, sequence);
  co_return arguments[1];
}

Task<Value> read_last_value(Session& session, const Sequence& sequence, const Row&) {
  const CounterStates states = co_await read_counters(session, sequence);
  const proto::SequenceOrigin last = sequence.find_last_value(states);
  co_return last.is_called() ? Value(last.value()) : Value();
}

// Returns {last_value, is_called}, for a sequence that is read as a table.
Task<Value> read_state(Session& session, const Sequence& sequence, const Row&) {
  const CounterStates states = co_await read_counters(session, sequence);
  // A dump would have the sequence's end, after which a restored cycle repeats the lost values.
  if (sequence.is_cycling && has_suspended_counter(states)) {
    Error error(error_code::object_not_in_prerequisite_state,
                fmt::format("cannot read the state of the CYCLE sequence \"{}\", which may have "
                            "lost its position in a forced recovery",
                            sequence.name));
    error.hint = "Call setval() with a value beyond all that the sequence has handed out.";
    throw error;
  }
  const proto::SequenceOrigin last = sequence.find_last_value(states);
  Row state(2, Value(last.value()));
  state.back() = Value(last.is_called());
  co_return make_array(std::move(state));
}

Task<Value> find_serial_sequence(Session& session, Row arguments) {
  if (std::ranges::any_of(arguments, &Value::is_null)) co_return Value();
  co_await session.get_transaction_catalog().refresh(/*checks_privileges=*/false);
  const std::string name =
      session.get_catalog()->resolve_text(NameKind::relation, arguments[0].get_string());
  const std::shared_ptr<const Table> table = session.get_catalog()->find_table(name);
  if (table == nullptr)
    throw_error(error_code::undefined_table, "relation \"{}\" does not exist", name);
  const std::optional<std::uint32_t> column = table->find_column(arguments[1].get_string());
  if (!column)
    throw_error(error_code::undefined_column, "column \"{}\" of relation \"{}\" does not exist",
                arguments[1].get_string(), name);
  for (const auto& [id, sequence] : session.get_catalog()->get_sequences().get_all()) {
    if (sequence->owner_table_id == table->id && sequence->owner_column == *column)
      co_return Value(session.get_catalog()->format_qualified_name(sequence->name));
  }
  co_return Value();
}

}  // namespace

Task<std::vector<std::int64_t>> allocate_identity_values(Session& session, const Table& table,
                                                         std::uint32_t column, std::size_t count) {
  const auto find = [id = get_sequence_id(table, column)](const Catalog& catalog) {
    if (auto sequence = catalog.get_sequences().find_by_id(id)) return sequence;
    throw Error(error_code::stale_catalog, "the column's sequence was dropped");
  };
  return use_sequence<std::vector<std::int64_t>>(session, find,
                                                 [&session, count](const Sequence& sequence) {
                                                   return take_values(session, sequence, count);
                                                 });
}

std::span<const SessionFunctionDefinition> get_sequence_functions() {
  using enum TypeId;
  constexpr auto at_once = PendingStatement::TaskOrder::before_next_round;
  static const std::vector<SessionFunctionDefinition> functions = {
      {{"currval", {text}, bigint},
       call_with_sequence<get_current_value, can_read>,
       false,
       at_once},
      {{"interlock_advance_sequence", {text, bigint}, bigint},
       call_with_sequence<advance_counters, privilege::update>},
      {{"interlock_sequence_state", {text}, bigint_array},
       call_with_sequence<read_state, privilege::select>},
      {{"lastval", {}, bigint}, get_last_session_value, false, at_once},
      {{"nextval", {text}, bigint},
       call_with_sequence<take_next_value, can_advance>,
       false,
       at_once},
      {{"pg_get_serial_sequence", {text, text}, text}, find_serial_sequence, false, at_once},
      {{"pg_sequence_last_value", {text}, bigint}, call_with_sequence<read_last_value, can_read>},
      {{"setval", {text, bigint}, bigint}, call_setval},
      {{"setval", {text, bigint, boolean}, bigint}, call_setval},
  };
  return functions;
}

}  // namespace interlock::sql
