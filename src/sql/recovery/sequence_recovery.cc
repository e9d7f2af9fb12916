#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "kv/forced_recovery.h"
#include "sql/catalog/recovery_keys.h"
#include "sql/catalog/sequence_suspension.h"
#include "sql/execute/raw_operations.h"
#include "sql/execute/sequence_counters.h"
#include "sql/recovery/phases.h"
#include "sql/recovery/sequence_records.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_step_sequence_count = 100;
constexpr std::uint64_t skipped_share_divisor = 8;
constexpr std::uint64_t max_skipped_position_count = std::uint64_t{1} << 36;
// More values than a site is assumed to lose.
constexpr std::uint64_t min_skipped_position_count = std::uint64_t{1} << 22;

std::string make_skip_prefix(const Sequence& sequence) {
  return make_recovery_key(RecoveryRowKind::sequence_skip) + sequence.counter_key;
}

// True if each position has the same value in both.
bool have_same_origin(const proto::CounterState& left, const proto::CounterState& right) {
  const auto get_layout = [](const proto::SequenceOrigin& origin) {
    return std::tuple(origin.value(), origin.is_called(), origin.first_site(), origin.block_size());
  };
  return get_layout(left.origin()) == get_layout(right.origin());
}

Task<> read_sequence_records(RecoveryStep& step, std::vector<SequenceRecords>& page) {
  const std::vector<SiteId> sites = step.list_sites();
  SiteOperations reads;
  for (const SequenceRecords& records : page) {
    proto::CounterCommand command;
    command.set_key(records.sequence.counter_key);
    for (const SiteId site : sites) {
      reads.push_back({site, make_counter_operation(command)});
      reads.push_back({site, records.make_skip_scan()});
    }
  }
  const OperationResults results = co_await step.run_operations(std::move(reads));
  auto result = results.begin();
  for (SequenceRecords& records : page) {
    for (const SiteId site : sites) {
      proto::CounterState counter = decode_counter_state(*result++);
      records.add_site(site, std::move(counter), *result++);
    }
  }
}

// Returns the last setval() of the source sites, or null. They differ only if all sites have lost
// entries. Origins have no version, so the furthest one counts.
const proto::SequenceOrigin* find_source_origin(const SequenceRecords& records,
                                                const proto::RecoveryProgress& progress) {
  const auto get_rank = [&](const proto::SequenceOrigin& origin) {
    return std::tuple(records.sequence.increment > 0 ? origin.value() : ~origin.value(),
                      origin.is_called(), origin.move_count(), origin.first_site());
  };
  const proto::SequenceOrigin* furthest = nullptr;
  for (const SiteId site : records.sites_with_origin) {
    const proto::SequenceOrigin& origin = records.counters.at(site).origin();
    if (std::ranges::count(progress.source_sites(), site.get_value()) != 0 &&
        (furthest == nullptr || get_rank(origin) > get_rank(*furthest)))
      furthest = &origin;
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

// Returns the first position of `counter` that is past the counters of all other sites, which an
// import has advanced together with it.
std::uint64_t find_position_past_other_sites(const SequenceRecords& records, SiteId site,
                                             const proto::CounterState& counter) {
  const Sequence& sequence = records.sequence;
  const SiteId counter_site = sequence.get_counter_site(site);
  std::uint64_t position = 0;
  for (const auto& [other_site, other] : records.counters) {
    if (other_site == site || !have_same_origin(other, counter) || other.position() == 0 ||
        other.position() >= suspended_position)
      continue;
    const SiteId other_counter_site = sequence.get_counter_site(other_site);
    position =
        std::max(position, other_counter_site == counter_site
                               ? other.position()
                               : sequence.find_position_after(
                                     counter_site, counter,
                                     find_last_site_value(sequence, other_counter_site, other)));
  }
  return position;
}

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

// Returns `skipped_count` positions past that of `counter`, but at least the minimum.
std::uint64_t skip_positions(const Sequence& sequence, SiteId site,
                             const proto::CounterState& counter, std::uint64_t skipped_count) {
  if (count_remaining_values(sequence, site, counter) < 2 * min_skipped_position_count)
    return suspended_position;
  return counter.position() + std::max(skipped_count, min_skipped_position_count);
}

void report_counter(RecoveryStep& step, const Sequence& sequence, SiteId site,
                    const proto::CounterState& counter) {
  if (counter.position() < suspended_position) {
    return step.add_report_entry(
        {.kind = ReportKind::sequence_skipped,
         .site = site,
         .object_name = sequence.name,
         .detail = fmt::format(R"(the sequence "{}" continues at site {} with next_value={})",
                               sequence.name, site,
                               sequence.get_value(site, counter, counter.position()))});
  }
  step.add_report_entry(
      {.kind = ReportKind::sequence_suspended,
       .site = site,
       .object_name = sequence.name,
       .detail = fmt::format(R"(the sequence "{}" has too few values to skip those that site {} )"
                             "may have lost. It hands out none there until setval()",
                             sequence.name, site)});
}

// Returns the row that records the skip, if there is one.
std::optional<KeyValue> recover_counter(RecoveryStep& step, const SequenceRecords& records,
                                        SiteId site) {
  const Sequence& sequence = records.sequence;
  const SiteId counter_site = sequence.get_counter_site(site);
  const auto make_write_command = [&] {
    proto::CounterCommand command;
    command.set_key(sequence.counter_key);
    command.set_refill_token(step.get_context().get_environment().draw_random_bits() | 1);
    return command;
  };
  proto::CounterState counter = records.counters.at(site);
  const proto::SequenceOrigin* origin = find_source_origin(records, step.get_progress());
  if (origin != nullptr && serialize_message(*origin) != serialize_message(counter.origin())) {
    // The source's origin may be the older one, so the counter stays past its last value.
    const std::int64_t last_value = find_last_site_value(sequence, counter_site, counter);
    *counter.mutable_origin() = *origin;
    counter.set_position(
        counter_site == site ? sequence.find_position_after(site, counter, last_value) : 0);
    proto::CounterCommand command = make_write_command();
    *command.mutable_origin() = *origin;
    step.add_operation(site, make_counter_operation(command));
  }
  counter.set_position(counter_site == site
                           ? find_unused_position(records, site, counter)
                           : find_position_past_other_sites(records, site, counter));
  proto::CounterCommand command = make_write_command();
  command.set_min_position(counter.position());
  step.add_operation(site, make_counter_operation(command));
  if (counter_site != site) return std::nullopt;
  report_counter(step, sequence, site, counter);
  if (counter.position() >= suspended_position) return std::nullopt;
  return KeyValue{make_skip_prefix(sequence) + static_cast<char>(site.get_value()),
                  serialize_message(counter)};
}

}  // namespace

proto::Operation SequenceRecords::make_skip_scan() const {
  const std::string prefix = make_skip_prefix(sequence);
  return make_scan_operation({prefix, prefix + '\xff'});
}

void SequenceRecords::add_site(SiteId site, proto::CounterState counter,
                               const proto::OperationResult& skip_scan) {
  if (counter.has_origin()) sites_with_origin.push_back(site);
  if (!counter.has_origin()) *counter.mutable_origin() = sequence.origin;
  counters[site] = std::move(counter);
  for (const auto& [key, row] : decode_scanned_rows(skip_scan)) {
    proto::CounterState skip;
    if (!parse_message(row, skip)) throw_malformed_encoding();
    skips.emplace(static_cast<std::uint8_t>(key.back()), std::move(skip));
  }
}

std::uint64_t find_unused_position(const SequenceRecords& records, SiteId site,
                                   proto::CounterState counter) {
  const Sequence& sequence = records.sequence;
  // The site may have lost an earlier recovery too, and the values that followed it.
  for (auto [skip, end] = records.skips.equal_range(site); skip != end; ++skip) {
    if (have_same_origin(skip->second, counter))
      counter.set_position(std::max(counter.position(), skip->second.position()));
  }
  const std::uint64_t past_own_values =
      skip_positions(sequence, site, counter, compute_skipped_share(sequence, site, counter));
  // No share is added to the others' positions, because they may have skipped one themselves.
  counter.set_position(find_position_past_other_sites(records, site, counter));
  return std::max(past_own_values, skip_positions(sequence, site, counter, 0));
}

Task<bool> recover_sequences(RecoveryStep& step) {
  std::vector<SiteId> sites;
  for (const auto& recovering : step.get_progress().recovering_sites()) {
    // A restore of all sites from one backup has lost no values that any of them stores.
    if (recovering.term() != kv::unknown_recovery_term) sites.emplace_back(recovering.site());
  }
  const auto sequences = step.get_catalog().list_cluster_sequences();
  std::vector<SequenceRecords> page;
  for (auto entry = sequences.lower_bound(step.get_cursor().object_id());
       entry != sequences.end() && page.size() < max_step_sequence_count; ++entry)
    page.push_back(
        {resolve_site_count(*entry->second, step.get_context().get_founding_site_count())});
  if (page.empty() || sites.empty()) co_return true;

  co_await read_sequence_records(step, page);
  std::vector<KeyValue> skips;
  for (const SequenceRecords& records : page) {
    for (const SiteId site : sites) {
      if (auto skip = recover_counter(step, records, site)) skips.push_back(std::move(*skip));
    }
  }
  step.add_put_at_all_sites(skips);
  step.finish_object(page.back().sequence.id);
  co_return false;
}

}  // namespace interlock::sql
