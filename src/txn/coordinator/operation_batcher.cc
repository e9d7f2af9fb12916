#include "txn/coordinator/operation_batcher.h"

#include <cstddef>
#include <utility>

#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/text_table.h"

namespace interlock::txn {
namespace {

// Bounds a step of the replica thread, because each operation may decode a large row.
constexpr std::size_t max_batched_operation_count = 64;

Result<proto::PartResult> decode_batch_result(const Result<std::string>& encoded,
                                              std::size_t operation_count) {
  if (!encoded.has_value()) return encoded.error();
  proto::PartResult result;
  const bool is_parsed = parse_message(*encoded, result);
  if (result.has_error()) return kv::decode_error(result.error());
  if (is_parsed && std::cmp_equal(result.results_size(), operation_count)) return result;
  return Error(error_code::protocol_violation, "a batched call has other than one operation");
}

}  // namespace

void OperationBatcher::add_call(const proto::SiteCall& call, Callback on_result) {
  if (call.arguments_size() != 4) {
    return on_result(Error(error_code::invalid_parameter_value,
                           fmt::format("{} takes 4 arguments", call.name())));
  }
  Request request{call.arguments(1), call.arguments(3), std::move(on_result),
                  !call.arguments(2).empty()};
  const auto [entry, is_new_queue] = queues_.try_emplace(call.arguments(0));
  if (is_new_queue) ready_names_.push_back(entry->first);
  Queue& queue = entry->second;
  RequestList& requests = queue.get_list(request.is_urgent);
  // An earlier call must not run after this one. A resent call keeps its position.
  const auto [earlier, is_new_sender] = queue.by_sender.try_emplace(request.sender);
  if (!is_new_sender && earlier->second->is_urgent == request.is_urgent) {
    *earlier->second = std::move(request);
    return;
  }
  if (!is_new_sender) queue.get_list(!request.is_urgent).erase(earlier->second);
  earlier->second = requests.insert(requests.end(), std::move(request));
}

OperationBatcher::Batch OperationBatcher::take_batch() {
  Batch batch{std::move(ready_names_.front())};
  ready_names_.pop_front();
  Queue& queue = queues_.at(batch.queue_name);
  for (RequestList* requests : {&queue.urgent, &queue.ordinary}) {
    for (; !requests->empty() && queue.running.size() < max_batched_operation_count;
         requests->pop_front()) {
      batch.part += requests->front().part;
      queue.running.push_back(std::move(requests->front().on_result));
      queue.by_sender.erase(requests->front().sender);
    }
  }
  return batch;
}

void OperationBatcher::finish_batch(const std::string& queue_name,
                                    const Result<std::string>& result) {
  Queue& queue = queues_.at(queue_name);
  const std::vector<Callback> callbacks = std::exchange(queue.running, {});
  if (queue.by_sender.empty()) {
    queues_.erase(queue_name);
  } else {
    ready_names_.push_back(queue_name);
  }
  const Result<proto::PartResult> decoded = decode_batch_result(result, callbacks.size());
  for (int index = 0; const Callback& on_result : callbacks) {
    if (!decoded.has_value()) {
      on_result(decoded.error());
      continue;
    }
    proto::TextTable table;
    kv::add_text_row(table, serialize_message(decoded->results(index++)));
    on_result(std::move(table));
  }
}

}  // namespace interlock::txn
