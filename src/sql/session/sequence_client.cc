#include "sql/session/sequence_client.h"

#include "kv/error_conversion.h"
#include "sql/execute/sequence_counters.h"
#include "sql/session/engine.h"

namespace interlock::sql {
namespace {

// The transaction holds no row, so it can wait for a refill or a schema change.
constexpr Duration lock_timeout = 2s;

Result<std::vector<proto::CounterState>> decode_states(Result<proto::RoundResult> result) {
  std::vector<proto::CounterState> states;
  try {
    if (!result.has_value()) throw result.error();
    for (const proto::PartResult& part : result->parts()) {
      if (part.has_error()) throw kv::decode_error(part.error());
      states.push_back(decode_counter_state(part.results(0)));
    }
  } catch (const Error& cause) {
    if (cause.code != error_code::statement_completion_unknown) return cause;
    return Error(error_code::serialization_failure, "could not reach the counter of a sequence");
  }
  return states;
}

}  // namespace

void SequenceClient::take_positions(const Counter& counter, std::uint64_t count,
                                    Callback on_result) {
  const std::string queue_key = counter.key + counter.check.expected_value();
  const auto [entry, is_new] = queues_.try_emplace(queue_key, Queue{counter});
  entry->second.waiting.push_back({count, std::move(on_result)});
  if (is_new) serve_queue(queue_key, false);
}

void SequenceClient::serve_queue(const std::string& queue_key, bool may_refill) {
  Queue& queue = queues_.at(queue_key);
  for (Request& request : std::exchange(queue.waiting, {}))
    queue.running.push_back(std::move(request));
  Commands commands = {{queue.counter, {}}};
  std::uint64_t count = 0;
  for (const Request& request : queue.running) count += request.count;
  commands[0].second.set_take_count(count);
  run_commands(std::move(commands), may_refill, [this, &queue, queue_key](auto states) {
    if (states.has_value() && states->front().needs_refill()) return serve_queue(queue_key, true);
    const std::vector<Request> requests = std::exchange(queue.running, {});
    if (queue.waiting.empty()) {
      queues_.erase(queue_key);
    } else {
      serve_queue(queue_key, false);
    }
    for (const Request& request : requests) {
      request.on_result(states);
      if (states.has_value())
        states->front().set_position(states->front().position() + request.count);
    }
  });
}

void SequenceClient::run_commands(Commands commands, bool may_write, Callback on_result) {
  std::uint64_t token = 0;
  if (may_write) {
    environment_.fill_secure_random({reinterpret_cast<char*>(&token), sizeof(token)});
    token |= 1;
  }
  proto::Round round;
  round.set_commit(true);
  round.set_lock_timeout_us(lock_timeout.count());
  for (auto& [counter, command] : commands) {
    command.set_key(counter.key);
    command.set_refill_token(token);
    proto::Part& part = *round.add_parts();
    part.set_site(counter.site);
    proto::Operation& operation = *part.add_operations() = make_counter_operation(command);
    if (!counter.check.key().empty()) *operation.add_version_checks() = std::move(counter.check);
  }
  const std::uint64_t handle = ++last_handle_;
  kv::Transaction& transaction = *(running_[handle] = transactions_.begin_transaction(0));
  transaction.run_round(std::move(round), [this, handle, on_result = std::move(on_result)](
                                              Result<proto::RoundResult> result) {
    running_.erase(handle);
    on_result(decode_states(std::move(result)));
  });
}

}  // namespace interlock::sql
