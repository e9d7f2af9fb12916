#include "sql/ddl/sequence_recovery.h"

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/serialization.h"
#include "sql/execute/sequence_counters.h"

namespace interlock::sql {
namespace {

constexpr std::uint64_t skipped_share_divisor = 8;
constexpr std::uint64_t max_skipped_position_count = std::uint64_t{1} << 36;

std::uint64_t find_unused_position(const Sequence& sequence, SiteId site,
                                   const proto::CounterState& counter) {
  const auto find_position = [&](std::int64_t magnitude) {
    return sequence.find_position_after(site, counter,
                                        sequence.increment > 0 ? magnitude : -magnitude);
  };
  // A bigint sequence whose values are still small may fill an integer column.
  const std::uint64_t end =
      find_position(counter.position() < find_position(INT32_MAX / 2) ? INT32_MAX : INT64_MAX);
  const std::uint64_t remaining_count = end - std::min(end, counter.position());
  return counter.position() +
         std::min(remaining_count / skipped_share_divisor, max_skipped_position_count);
}

}  // namespace

Task<> skip_lost_values(JobTransaction& transaction, std::vector<Sequence> sequences, SiteId site,
                        SiteId other_site) {
  std::erase_if(sequences, [&](const Sequence& sequence) {
    return sequence.is_cycling || sequence.get_counter_site(site) != site;
  });
  if (sequences.empty()) co_return;
  SiteOperations reads;
  for (const Sequence& sequence : sequences) {
    proto::CounterCommand command;
    command.set_key(sequence.counter_key);
    reads.push_back({site, make_counter_operation(command)});
    reads.push_back({other_site, make_counter_operation(command)});
  }
  const OperationResults results =
      co_await transaction.run_operations(std::move(reads), Continuation::more_rounds);
  SiteOperations writes;
  for (std::size_t index = 0; index < sequences.size(); ++index) {
    proto::CounterState counter = decode_counter_state(results[2 * index]);
    const proto::CounterState other = decode_counter_state(results[2 * index + 1]);
    proto::CounterCommand command;
    command.set_key(sequences[index].counter_key);
    command.set_refill_token(transaction.get_environment().draw_random_bits() | 1);
    if (other.has_origin() &&
        serialize_message(other.origin()) != serialize_message(counter.origin())) {
      *command.mutable_origin() = *counter.mutable_origin() = other.origin();
      counter.set_position(0);
      writes.push_back({site, make_counter_operation(command)});
    }
    command.set_min_position(find_unused_position(sequences[index], site, counter));
    writes.push_back({site, make_counter_operation(command)});
  }
  co_await transaction.run_operations(std::move(writes), Continuation::more_rounds);
}

}  // namespace interlock::sql
