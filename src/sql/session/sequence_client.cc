#include "sql/session/sequence_client.h"

#include "kv/error_conversion.h"
#include "sql/execute/sequence_counters.h"
#include "sql/session/engine.h"

namespace interlock::sql {
namespace {

// The transaction holds no row, so it can wait for a refill or a schema change.
constexpr Duration lock_timeout = 2s;

Result<SequenceClient::Reply> decode_reply(Result<proto::RoundResult> result,
                                           Term unconfirmed_term) {
  SequenceClient::Reply reply{.unconfirmed_term = unconfirmed_term};
  try {
    if (!result.has_value()) throw result.error();
    for (const proto::PartResult& part : result->parts()) {
      if (part.has_error()) throw kv::decode_error(part.error());
      reply.states.push_back(decode_counter_state(part.results(0)));
    }
  } catch (const Error& cause) {
    if (cause.code != error_code::statement_completion_unknown) return cause;
    return Error(error_code::serialization_failure, "could not reach the counter of a sequence");
  }
  return reply;
}

}  // namespace

void SequenceClient::take_positions(const Counter& counter, std::uint64_t count,
                                    Confirmation confirmation, Callback on_result) {
  if (counter.site != transactions_.get_home_site()) confirmation = Confirmation::immediate;
  const std::string queue_key =
      static_cast<char>(confirmation) + counter.key + counter.check.expected_value();
  const auto [entry, is_new] = queues_.try_emplace(queue_key, Queue{counter, confirmation});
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
  auto on_reply = [this, &queue, queue_key](Result<Reply> reply) {
    proto::CounterState* state = reply.has_value() ? &reply->states.front() : nullptr;
    if (state != nullptr && state->needs_refill()) return serve_queue(queue_key, true);
    const std::vector<Request> requests = std::exchange(queue.running, {});
    if (queue.waiting.empty()) {
      queues_.erase(queue_key);
    } else {
      serve_queue(queue_key, false);
    }
    for (const Request& request : requests) {
      request.on_result(reply);
      if (state != nullptr) state->set_position(state->position() + request.count);
    }
  };
  run_commands(std::move(commands), may_refill, queue.confirmation, std::move(on_reply));
}

void SequenceClient::run_commands(Commands commands, bool may_write, Confirmation confirmation,
                                  Callback on_result) {
  std::uint64_t token = 0;
  if (may_write) {
    environment_.fill_secure_random({reinterpret_cast<char*>(&token), sizeof(token)});
    token |= 1;
  }
  proto::Round round;
  round.set_commit(true);
  round.set_skips_confirmation(confirmation == Confirmation::deferred);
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
  transaction.run_round(
      std::move(round), [this, handle, confirmation,
                         on_result = std::move(on_result)](Result<proto::RoundResult> result) {
        const Term term = get_home_term(running_.extract(handle).mapped()->get_id());
        on_result(decode_reply(std::move(result),
                               confirmation == Confirmation::deferred ? term : Term{}));
      });
}

}  // namespace interlock::sql
