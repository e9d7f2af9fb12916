#include "sql/ddl/sequence_recovery.h"

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <tuple>
#include <utility>

#include "base/serialization.h"
#include "sql/catalog/sequence_suspension.h"
#include "sql/execute/sequence_counters.h"

namespace interlock::sql {
namespace {

constexpr std::uint64_t skipped_share_divisor = 8;
constexpr std::uint64_t max_skipped_position_count = std::uint64_t{1} << 36;
// More values than a site is assumed to lose.
constexpr std::uint64_t min_skipped_position_count = std::uint64_t{1} << 22;

std::uint64_t compute_skipped_share(const Sequence& sequence, SiteId site,
                                    const proto::CounterState& counter) {
  const auto find_position = [&](std::int64_t magnitude) {
    return sequence.find_position_after(site, counter,
                                        sequence.increment > 0 ? magnitude : -magnitude);
  };
  // A bigint sequence whose values are still small may fill an integer column.
  const std::uint64_t end =
      find_position(counter.position() < find_position(INT32_MAX / 2) ? INT32_MAX : INT64_MAX);
  const std::uint64_t remaining_count = end - std::min(end, counter.position());
  return std::min(remaining_count / skipped_share_divisor, max_skipped_position_count);
}

std::uint64_t find_unused_position(const Sequence& sequence, SiteId site,
                                   const proto::CounterState& counter) {
  if (count_remaining_values(sequence, site, counter) < 2 * min_skipped_position_count)
    return suspended_position;
  return counter.position() +
         std::max(compute_skipped_share(sequence, site, counter), min_skipped_position_count);
}

proto::CounterCommand make_write_command(JobTransaction& transaction, const Sequence& sequence) {
  proto::CounterCommand command;
  command.set_key(sequence.counter_key);
  command.set_refill_token(transaction.get_environment().draw_random_bits() | 1);
  return command;
}

// Returns the origin of `counters` that is furthest in the sequence's direction, or null. The order
// is total, so that every site chooses the same one.
const proto::SequenceOrigin* find_furthest_origin(const Sequence& sequence,
                                                  std::span<const proto::CounterState> counters) {
  const auto get_rank = [&](const proto::SequenceOrigin& origin) {
    return std::tuple(sequence.increment > 0 ? origin.value() : ~origin.value(), origin.is_called(),
                      origin.first_site());
  };
  const proto::SequenceOrigin* furthest = nullptr;
  for (const proto::CounterState& counter : counters) {
    if (counter.has_origin() &&
        (furthest == nullptr || get_rank(counter.origin()) > get_rank(*furthest)))
      furthest = &counter.origin();
  }
  return furthest;
}

// Returns the last value that `counter`, which is that of `site`, has passed.
std::int64_t find_last_site_value(const Sequence& sequence, SiteId site,
                                  const proto::CounterState& counter) {
  std::vector<proto::CounterState> counters;
  for (const SiteId counter_site : sequence.get_counter_sites())
    counters.emplace_back(counter).set_position(counter_site == site ? counter.position() : 0);
  return sequence.find_last_value(counters).value();
}

// An import advances all counters past its ids, and `site` may have lost that. So this returns a
// position of `counter` that is well beyond the values of `witness`. It skips no share, because the
// witness may have skipped one itself.
std::uint64_t find_position_past_witness(const Sequence& sequence, SiteId site,
                                         proto::CounterState counter, SiteId witness,
                                         const proto::CounterState& witness_counter) {
  if (witness == site || witness_counter.position() == 0 ||
      witness_counter.position() >= suspended_position)
    return 0;
  counter.set_position(sequence.find_position_after(
      site, counter, find_last_site_value(sequence, witness, witness_counter)));
  if (count_remaining_values(sequence, site, counter) < 2 * min_skipped_position_count)
    return suspended_position;
  return counter.position() + min_skipped_position_count;
}

// Origins have no version, so `origin` may be the older one. The counter therefore stays past its
// last value.
void replace_origin(const Sequence& sequence, SiteId site, proto::CounterState& counter,
                    const proto::SequenceOrigin& origin) {
  const std::int64_t last_value = find_last_site_value(sequence, site, counter);
  *counter.mutable_origin() = origin;
  counter.set_position(sequence.find_position_after(site, counter, last_value));
}

// Returns the counter of each of `sequences` at each of `sites`, ordered by sequence.
Task<std::vector<proto::CounterState>> read_site_counters(JobTransaction& transaction,
                                                          const std::vector<Sequence>& sequences,
                                                          const std::vector<SiteId>& sites) {
  SiteOperations reads;
  for (const Sequence& sequence : sequences) {
    proto::CounterCommand command;
    command.set_key(sequence.counter_key);
    for (const SiteId site : sites) reads.push_back({site, make_counter_operation(command)});
  }
  const OperationResults results =
      co_await transaction.run_operations(std::move(reads), Continuation::more_rounds);
  std::vector<proto::CounterState> states;
  for (const proto::OperationResult& result : results)
    states.push_back(decode_counter_state(result));
  co_return states;
}

struct UpdatedCounter {
  proto::CounterState state;
  bool has_new_origin = false;
};

// Returns the counters at `site`, after repeating any setval() that only `witnesses` have. `states`
// is read_site_counters() of `site` and then `witnesses`.
Task<std::vector<UpdatedCounter>> update_origins(JobTransaction& transaction,
                                                 const std::vector<Sequence>& sequences,
                                                 SiteId site, const std::vector<SiteId>& witnesses,
                                                 const std::vector<proto::CounterState>& states) {
  std::vector<UpdatedCounter> counters;
  SiteOperations writes;
  for (std::size_t index = 0; index < sequences.size(); ++index) {
    const std::size_t offset = index * (witnesses.size() + 1);
    proto::CounterState& counter = counters.emplace_back(UpdatedCounter{states[offset]}).state;
    const proto::SequenceOrigin* origin = find_furthest_origin(
        sequences[index], std::span(states).subspan(offset + 1, witnesses.size()));
    if (origin == nullptr || serialize_message(*origin) == serialize_message(counter.origin()))
      continue;
    replace_origin(sequences[index], site, counter, *origin);
    counters.back().has_new_origin = true;
    proto::CounterCommand command = make_write_command(transaction, sequences[index]);
    *command.mutable_origin() = *origin;
    writes.push_back({site, make_counter_operation(command)});
  }
  if (!writes.empty())
    co_await transaction.run_operations(std::move(writes), Continuation::more_rounds);
  co_return counters;
}

}  // namespace

Task<std::vector<std::string>> skip_lost_values(JobTransaction& transaction,
                                                std::vector<Sequence> sequences, SiteId site,
                                                std::vector<SiteId> witnesses,
                                                SkippedCounters skipped) {
  std::erase_if(sequences,
                [&](const Sequence& sequence) { return sequence.get_counter_site(site) != site; });
  std::vector<std::string> suspended_names;
  if (sequences.empty()) co_return suspended_names;
  std::vector<SiteId> sites = witnesses;
  sites.insert(sites.begin(), site);
  Task<std::vector<proto::CounterState>> read = read_site_counters(transaction, sequences, sites);
  const std::vector<proto::CounterState> states = co_await read;
  Task<std::vector<UpdatedCounter>> update =
      update_origins(transaction, sequences, site, witnesses, states);
  const std::vector<UpdatedCounter> counters = co_await update;
  SiteOperations writes;
  for (std::size_t index = 0; index < sequences.size(); ++index) {
    if (skipped == SkippedCounters::with_new_origin && !counters[index].has_new_origin) continue;
    proto::CounterCommand command = make_write_command(transaction, sequences[index]);
    std::uint64_t position = find_unused_position(sequences[index], site, counters[index].state);
    for (std::size_t offset = 1; offset < sites.size(); ++offset) {
      position = std::max(position, find_position_past_witness(
                                        sequences[index], site, counters[index].state,
                                        sites[offset], states[index * sites.size() + offset]));
    }
    command.set_min_position(position);
    if (command.min_position() == suspended_position)
      suspended_names.push_back(sequences[index].name);
    writes.push_back({site, make_counter_operation(command)});
  }
  if (!writes.empty())
    co_await transaction.run_operations(std::move(writes), Continuation::more_rounds);
  co_return suspended_names;
}

Task<> skip_share_of_values(JobTransaction& transaction, const Sequence& sequence, SiteId site) {
  proto::CounterCommand command = make_write_command(transaction, sequence);
  Task<proto::OperationResult> read =
      transaction.run_operation(site, make_counter_operation(command));
  const proto::CounterState counter = decode_counter_state(co_await read);
  command.set_min_position(counter.position() + compute_skipped_share(sequence, site, counter));
  Task<proto::OperationResult> write =
      transaction.run_operation(site, make_counter_operation(command));
  co_await write;
}

}  // namespace interlock::sql
