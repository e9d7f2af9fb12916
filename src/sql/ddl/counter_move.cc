#include "sql/ddl/counter_move.h"

#include <memory>
#include <utility>
#include <vector>

#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/execute/sequence_counters.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_sequences_per_transaction = 256;

SiteSet choose_counter_sites(const Catalog& catalog, const Sequence& sequence) {
  const std::shared_ptr<const Table> owner = catalog.find_table_by_id(sequence.owner_table_id);
  // Release 0.2.0 gave a table with a fixed site one counter, which keeps its order and its range.
  const bool has_fixed_counter = sequence.block_size == 1 && owner && owner->fixed_site != 0;
  if (sequence.counter_sites.size() > 1 ||
      (sequence.is_distributed(owner.get()) && !has_fixed_counter)) {
    return catalog.get_active_sites();
  }
  const SiteId successor =
      catalog.get_site_map()->find_drain_target(sequence.counter_sites.get_min());
  return successor != 0 ? SiteSet{successor} : sequence.counter_sites;
}

// Returns an operation that reads a counter, and keeps it from handing out further values. Sessions
// lock the sequence's defining row when they take a value, unless they have locked the catalog.
proto::Operation make_locking_read(const Sequence& sequence) {
  proto::CounterCommand command;
  command.set_key(sequence.counter_key);
  proto::Operation operation = make_counter_operation(command);
  add_exclusive_lock(operation, make_catalog_version_key());
  add_exclusive_lock(operation, sequence.defining_key);
  return operation;
}

// `results` has the state of each counter of `sequences`, in order.
CatalogChange replace_counters(const Catalog& catalog, std::vector<Sequence> sequences,
                               const OperationResults& results, Environment& environment) {
  CatalogChange change{.version = catalog.make_next_version(environment.draw_random_bits())};
  auto result = results.begin();
  for (Sequence& sequence : sequences) {
    std::vector<proto::CounterState> counters(sequence.counter_sites.size());
    for (proto::CounterState& counter : counters) counter = decode_counter_state(*result++);
    const proto::SequenceOrigin last = sequence.find_last_value(counters);
    change.writes[sequence.counter_key] = std::nullopt;
    sequence.counter_key = make_sequence_key(environment.draw_random_bits(), 0);
    sequence.counter_sites = choose_counter_sites(catalog, sequence);
    sequence.origin = sequence.make_origin(last.value(), last.is_called(), last.first_site());
    change.writes[sequence.defining_key] = encode_sequence(sequence);
  }
  return change;
}

}  // namespace

Task<bool> move_counters(TopologyContext& context, const Catalog& catalog, SiteId site) {
  std::vector<Sequence> sequences;
  SiteOperations reads;
  for (const auto& [id, sequence] : catalog.get_sequences().get_all()) {
    if (sequences.size() == max_sequences_per_transaction) break;
    if (sequence->is_implicit()) continue;  // So the active sites have never changed.
    if (sequence->counter_sites.contains(site) ==
        choose_counter_sites(catalog, *sequence).contains(site))
      continue;
    sequences.push_back(*sequence);
    for (const SiteId counter_site : sequence->counter_sites)
      reads.push_back({counter_site, make_locking_read(*sequence)});
  }
  if (sequences.empty()) co_return false;

  const std::unique_ptr<JobTransaction> transaction = context.begin_transaction();
  const OperationResults results =
      co_await transaction->run_round(std::move(reads), {.has_priority = true});
  CatalogChange change =
      replace_counters(catalog, std::move(sequences), results, context.get_environment());
  const proto::Operation operation = make_catalog_change_operation(catalog.get_version(), change);
  SiteOperations writes;
  for (const SiteId catalog_site : catalog.get_catalog_sites())
    writes.push_back({catalog_site, operation});
  co_await transaction->run_round(std::move(writes), {.should_commit = true});
  co_return true;
}

}  // namespace interlock::sql
