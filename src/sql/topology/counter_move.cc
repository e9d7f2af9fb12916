#include "sql/topology/counter_move.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "sql/catalog/keys.h"
#include "sql/catalog/sequence_move.h"
#include "sql/catalog/sequence_suspension.h"
#include "sql/execute/raw_operations.h"
#include "sql/execute/sequence_counters.h"
#include "sql/recovery/sequence_records.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_moved_sequence_count = 64;

SiteSet choose_counter_sites(SiteStep& step, const Sequence& sequence) {
  const SiteSet sites = step.get_sites().get_sites(SiteRole::inserts);
  const std::shared_ptr<const Table> owner =
      step.get_catalog().find_table_by_id(sequence.owner_table_id);
  // Release 0.2.0 gave a table with a fixed site one counter, which keeps its order.
  const bool has_fixed_counter = sequence.block_size == 1 && owner && owner->fixed_site != 0;
  const SiteSet counter_sites = sequence.get_counter_site_set();
  if (counter_sites.size() > 1 || (sequence.is_shared(owner.get()) && !has_fixed_counter))
    return sites;
  SiteId site = counter_sites.get_min();
  while (!sites.contains(site)) site = step.get_topology().get_site(site).successor;
  return {site};
}

// Sessions lock a sequence's defining row whenever they take a value.
proto::Operation make_locking_counter_read(const Sequence& sequence) {
  proto::CounterCommand command;
  command.set_key(sequence.counter_key);
  proto::Operation operation = make_counter_operation(command);
  proto::Lock& lock = *operation.add_locks();
  lock.set_key(sequence.defining_key);
  lock.set_is_exclusive(true);
  return operation;
}

// An implicit sequence cannot name its sites, so it gets a row.
void store_sequence_row(SiteStep& step, const Sequence& sequence,
                        std::map<std::uint64_t, Table>& edited_tables) {
  step.get_catalog_change().writes[make_sequence_descriptor_key(sequence.id)] =
      encode_sequence(sequence);
  if (get_catalog_row_kind(sequence.defining_key) == CatalogRowKind::sequence) return;
  const Table& owner = *step.get_catalog().find_table_by_id(sequence.owner_table_id);
  Table& edited = edited_tables.try_emplace(owner.id, owner).first->second;
  edited.columns[sequence.owner_column].sequence_id = sequence.id;
  edited.version = step.get_context().get_environment().draw_random_bits();
  step.get_catalog_change().put_table(edited);
}

void suspend_counters(SiteStep& step, const Sequence& sequence) {
  proto::CounterCommand command;
  command.set_key(sequence.counter_key);
  command.set_min_position(suspended_position);
  command.set_refill_token(step.get_context().get_environment().draw_random_bits() | 1);
  for (const SiteId site : sequence.get_counter_site_set())
    step.add_operation(site, make_counter_operation(command));
  step.get_context().log_event(
      fmt::format("the sequence \"{}\" hands out no value until setval()", sequence.name));
}

// `records` has the connected sites. One without a counter may have a copy of the origin.
std::vector<proto::CounterState> list_counter_states(const SequenceRecords& records) {
  proto::CounterState furthest;
  *furthest.mutable_origin() = records.sequence.origin;
  for (const SiteId site : records.sites_with_origin) {
    const proto::SequenceOrigin& origin = records.counters.at(site).origin();
    if (site == records.sites_with_origin.front() ||
        origin.move_count() >= furthest.origin().move_count())
      *furthest.mutable_origin() = origin;
  }
  for (const auto& [site, state] : records.counters)
    furthest.set_position(std::max(furthest.position(), state.position()));
  std::vector<proto::CounterState> counters;
  for (const SiteId site : records.sequence.get_counter_site_set()) {
    if (records.counters.contains(site)) {
      counters.push_back(records.counters.at(site));
    } else {
      counters.emplace_back(furthest).set_position(find_unused_position(records, site, furthest));
    }
  }
  return counters;
}

}  // namespace

Task<bool> move_counters(SiteStep& step) {
  const SiteSet sites = list_step_sites(step.get_topology(), step.get_topology());
  std::vector<SequenceRecords> sequences;
  SiteOperations reads;
  for (const auto& [id, stored] : step.get_catalog().list_cluster_sequences()) {
    Sequence sequence = resolve_site_count(*stored, step.get_sites().get_founding_site_count());
    if (choose_counter_sites(step, sequence) == sequence.get_counter_site_set()) continue;
    const SequenceRecords& records = sequences.emplace_back(SequenceRecords{std::move(sequence)});
    for (const SiteId site : sites) {
      reads.push_back({site, make_locking_counter_read(records.sequence)});
      reads.push_back({site, records.make_skip_scan()});
    }
    if (sequences.size() == max_moved_sequence_count) break;
  }
  if (sequences.empty()) co_return false;

  const OperationResults results = co_await step.run_operations(std::move(reads));
  std::map<std::uint64_t, Table> edited_tables;
  for (auto result = results.begin(); SequenceRecords & records : sequences) {
    const Sequence& sequence = records.sequence;
    for (const SiteId site : sites) {
      proto::CounterState counter = decode_counter_state(*result++);
      records.add_site(site, std::move(counter), *result++);
    }
    const std::vector<proto::CounterState> counters = list_counter_states(records);
    Sequence moved = sequence;
    moved.counter_key =
        make_sequence_key(step.get_context().get_environment().draw_random_bits(), 0);
    moved.counter_sites = choose_counter_sites(step, sequence);
    const SiteId first_site =
        moved.get_counter_site(sequence.find_last_value(counters).first_site());
    moved.origin.set_first_site(first_site);
    moved.origin = SequenceMovePlanner(sequence, counters, first_site, /*may_resize_blocks=*/true)
                       .plan_alteration(moved, std::nullopt);
    store_sequence_row(step, moved, edited_tables);
    step.get_catalog_change().writes[sequence.counter_key] = std::nullopt;
    if (has_suspended_counter(counters)) suspend_counters(step, moved);
  }
  co_await step.commit("the move of the sequences' counters");
  co_return true;
}

}  // namespace interlock::sql
