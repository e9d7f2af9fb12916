#include "sql/session/sequence_functions.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/future.h"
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
  if (!session.get_transaction().get_catalog()) {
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

// Runs the command of `make_command` for each of the sequence's counters, by its index.
template <typename MakeCommand>
Task<CounterStates> run_at_all_counters(Session& session, const Sequence& sequence, bool may_write,
                                        const MakeCommand& make_command) {
  SequenceClient::Commands commands;
  for (const SiteId site : sequence.get_counter_sites()) {
    commands.emplace_back(make_counter(session, sequence, site),
                          make_command(site, commands.size()));
  }
  CounterRequest request;
  session.get_engine().sequence_client.run_commands(std::move(commands), may_write,
                                                    request.get_callback());
  co_return co_await request.wait_for_result(session, sequence);
}

Task<CounterStates> read_counters(Session& session, const Sequence& sequence) {
  const auto make_read = [](SiteId, std::size_t) { return proto::CounterCommand(); };
  co_return co_await run_at_all_counters(session, sequence, false, make_read);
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
  session.get_sequence_history().record_value(sequence.id, values.back(), true);
  co_return values;
}

// Returns the result of `use` for the sequence that `find` returns from the session's catalog. If
// that catalog is out of date it reloads it, so an ALTER SEQUENCE aborts no open transaction.
template <typename T, typename Find, typename Use>
Task<T> use_sequence(Session& session, Find find, Use use) {
  for (bool is_current = false;; is_current = true) {
    try {
      const SequenceSet::Pointer found = find(*session.get_catalog());
      std::optional<Sequence> resolved;
      if (found->site_count == 0)
        resolved = resolve_site_count(*found, session.get_engine().transactions.get_site_count());
      const Sequence& sequence = resolved ? *resolved : *found;
      co_return co_await use(sequence);
    } catch (const Error& error) {
      if (is_current || (error.code != error_code::stale_catalog && !error.code.starts_with("42")))
        throw;
    }
    co_await session.refresh_catalog(InDoubtChange::ignore);
  }
}

// As use_sequence(), for a function whose first argument names the sequence. Returns NULL if any
// argument is. The role needs one of `privileges`.
template <Task<Value> (*use)(Session&, const Sequence&, const Row&), Privileges privileges>
Task<Value> call_with_sequence(Session& session, Row arguments) {
  if (std::ranges::any_of(arguments, &Value::is_null)) co_return Value();
  const auto find = [&](const Catalog& catalog) {
    const std::string name = catalog.resolve_text(NameKind::relation, arguments[0].get_string());
    if (auto sequence = catalog.get_sequences().find_by_name(name)) {
      const RolePrivileges role = session.get_authorization().get_privileges();
      const SequenceCheck check = session.get_routine_scope().sequence_check;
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
  co_return co_await call;
}

void check_writable(Session& session, const char* function) {
  session.check_writable({.command = function, .effect = StatementEffect::write});
}

Task<Value> take_next_value(Session& session, const Sequence& sequence, const Row&) {
  check_writable(session, "nextval()");
  const std::vector<std::int64_t> values = co_await take_values(session, sequence, 1);
  co_return Value(values[0]);
}

Task<Value> get_current_value(Session& session, const Sequence& sequence, const Row&) {
  if (const auto value = session.get_sequence_history().find_value(sequence.id))
    co_return Value(*value);
  throw_error(error_code::object_not_in_prerequisite_state,
              "currval of sequence \"{}\" is not yet defined in this session", sequence.name);
}

Task<Value> get_last_session_value(Session& session, Row) {
  const SequenceHistory& history = session.get_sequence_history();
  const auto sequence =
      session.get_catalog()->get_sequences().find_by_id(history.get_last_sequence_id());
  if (!sequence) {
    throw Error(error_code::object_not_in_prerequisite_state,
                "lastval is not yet defined in this session");
  }
  session.get_authorization().get_privileges().check_privilege(
      {identify_object(*sequence), can_read});
  co_return Value(history.find_value(sequence->id).value());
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
  const auto make_command = [&](SiteId, std::size_t) {
    proto::CounterCommand command;
    *command.mutable_origin() = sequence.make_origin(value, is_called, get_home_site(session));
    return command;
  };
  co_await run_at_all_counters(session, sequence, true, make_command);
  session.get_changes().mark_irreversible();
  if (is_called) session.get_sequence_history().record_value(sequence.id, value, false);
  co_return Value(value);
}

// Unlike setval() it never moves a counter back, so it is safe beside nextval().
Task<Value> advance_counters(Session& session, const Sequence& sequence, const Row& arguments) {
  check_writable(session, "interlock_advance_sequence()");
  const CounterStates states = co_await read_counters(session, sequence);
  const auto make_command = [&](SiteId site, std::size_t index) {
    proto::CounterCommand command;
    command.set_min_position(
        sequence.find_position_after(site, states[index], arguments[1].get_integer()));
    return command;
  };
  co_await run_at_all_counters(session, sequence, true, make_command);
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
  co_await session.refresh_catalog(InDoubtChange::ignore);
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
      {{"setval", {text, bigint}, bigint}, call_with_sequence<set_value, privilege::update>},
      {{"setval", {text, bigint, boolean}, bigint},
       call_with_sequence<set_value, privilege::update>},
  };
  return functions;
}

}  // namespace interlock::sql
