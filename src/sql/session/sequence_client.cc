#include "sql/session/sequence_client.h"

#include "kv/error_conversion.h"
#include "sql/execute/sequence_counters.h"
#include "sql/session/engine.h"

namespace interlock::sql {
namespace {

// The transaction holds no table's row, so it can wait for a refill, a setval() or a schema change.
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

SequenceClient::Commands make_read_commands(const std::vector<SequenceClient::Counter>& counters) {
  SequenceClient::Commands commands;
  for (const SequenceClient::Counter& counter : counters) commands.push_back({counter, {}});
  return commands;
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
  Callback on_result = [this, &queue, queue_key](auto states) {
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
  };
  run_commands(begin_transaction(), std::move(commands), {.may_write = may_refill},
               std::move(on_result));
}

void SequenceClient::read_counters(const std::vector<Counter>& counters, Callback on_result) {
  run_commands(begin_transaction(), make_read_commands(counters), {}, std::move(on_result));
}

void SequenceClient::update_counters(std::vector<Counter> counters, CommandFactory make_commands,
                                     Callback on_result) {
  constexpr RoundOptions locking{.may_write = true, .is_commit = false};
  const std::uint64_t handle = begin_transaction();
  const Callback write_counters = [=, this, make_commands = std::move(make_commands)](auto states) {
    if (!states.has_value()) return on_result(std::move(states));
    run_commands(handle, make_commands(*states), {.may_write = true}, on_result);
  };
  const auto lock_counters = [=, this] {
    run_commands(handle, make_read_commands(counters), locking, write_counters);
  };
  if (counters.size() == 1) return lock_counters();
  // Concurrent updates would deadlock across sites, and block nextval() until their timeout. So
  // they first queue for the lock of one key that has no row.
  Counter mutex = counters.front();
  mutex.key.push_back('m');
  run_commands(handle, make_read_commands({mutex}), locking, [=](auto states) {
    states.has_value() ? lock_counters() : on_result(std::move(states));
  });
}

std::uint64_t SequenceClient::begin_transaction() {
  running_[++last_handle_] = transactions_.begin_transaction(0);
  return last_handle_;
}

void SequenceClient::run_commands(std::uint64_t handle, Commands commands, RoundOptions options,
                                  Callback on_result) {
  std::uint64_t token = 0;
  if (options.may_write) {
    environment_.fill_secure_random({reinterpret_cast<char*>(&token), sizeof(token)});
    token |= 1;
  }
  kv::Round round;
  round.commit = options.is_commit;
  round.lock_timeout_us = lock_timeout.count();
  for (auto& [counter, command] : commands) {
    command.set_key(counter.key);
    command.set_refill_token(token);
    command.set_counts_lost_positions(options.may_write &&
                                      transactions_.get_cluster_version() >= ClusterVersion::v5);
    proto::Operation operation = make_counter_operation(command);
    if (!counter.check.key().empty()) *operation.add_version_checks() = std::move(counter.check);
    round.add_operation(counter.site, std::move(operation));
  }
  running_.at(handle)->run_round(
      std::move(round),
      [this, handle, options, on_result = std::move(on_result)](Result<proto::RoundResult> result) {
        Result<std::vector<proto::CounterState>> states = decode_states(std::move(result));
        if (options.is_commit || !states.has_value()) running_.erase(handle);
        on_result(std::move(states));
      });
}

}  // namespace interlock::sql
