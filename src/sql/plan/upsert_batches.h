#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/operators/key_table.h"
#include "sql/operators/memory_grant.h"
#include "sql/plan/write_completion.h"

// INSERT ... ON CONFLICT must decide for each row as if all earlier rows were written, but a site
// sees only the conflicts with its own rows, and only the rows of one operation. So the gateway
// proposes the rows in *batches*, within which a row can affect one at another site only by making
// it fail.
namespace interlock::sql {

// Immutable. Its arguments must outlive it.
struct UpsertPlan {
  // `completion` is null if the rows need none.
  UpsertPlan(const Program& insert_program, const WriteCompletion::TablePlan* completion,
             bool has_other_write);

  // False if the sites can decide alone about the rows of one round.
  bool needs_batches() const {
    return !global_arbiters.empty() || checks_other_writes || !assigned_global_keys.empty() ||
           program.get_definition().moves_conflicting_rows;
  }

  const Program& program;
  bool checks_other_writes;  // See written_keys.h.
  std::vector<const GlobalKeyPlan*> global_arbiters;
  std::vector<const GlobalKeyPlan*> assigned_global_keys;  // DO UPDATE may change them.
  // What DO UPDATE may do to the entry that the conflicting row has in the arbiter.
  bool may_change_entry = false;  // Remove it, or change its key or its row's site.
  bool may_take_other_key = false;
};

// Returns the global keys that the `assignments` of DO UPDATE may change.
std::vector<const GlobalKeyPlan*> list_assigned_global_keys(
    const WriteCompletion::TablePlan& completion, std::span<const Assignment> assignments);

// Returns the columns that must be the last outputs of a DO UPDATE with several batches.
std::vector<std::uint32_t> list_arbiter_columns(const Table& table,
                                                const ProgramDefinition& definition);

// The batches of one run of a statement. Methods throw Error.
class UpsertBatches {
 public:
  UpsertBatches(Execution& execution, const UpsertPlan& plan)
      : execution_(execution), plan_(plan), grant_(execution) {}

  // The next batch is the leading `rows`, at least one. Returns the site of each: the one that has
  // its global key, or else its own. The write of the previous batch must be complete.
  std::vector<SiteId> begin_batch(std::span<Row> rows);
  void end_batch(RequestPointer request, std::span<const SiteId> sites);

 private:
  // Returns how many leading `rows` of a DO UPDATE cannot affect each other through another arbiter
  // than the one in which they conflict.
  std::size_t count_independent_rows(std::span<const Row> rows) const;
  // Redirects the rows that conflict in `key`, and sets their `conflict_positions` to its position,
  // unless they have that of an earlier arbiter. Shortens `sites` to the end of the batch.
  void find_conflicts(const GlobalKeyPlan& key, std::span<const Row> rows,
                      std::vector<SiteId>& sites, std::vector<std::uint32_t>& conflict_positions);
  SiteId get_own_site(const Row& row) const;
  // Returns the key of `row` in each arbiter in which it can conflict.
  std::vector<std::string> list_arbiter_keys(const Row& row) const;
  // Returns the position of the first arbiter in which the statement has written the key of `row`.
  std::optional<std::uint32_t> find_written_arbiter(const Row& row) const;
  // True if `row` conflicts at `site` in an arbiter before `end_position` that is no global key.
  bool has_local_conflict(const Row& row, SiteId site, std::uint32_t end_position) const;
  // Returns the arbiter keys of each row that `result` has written.
  std::vector<std::vector<std::string>> list_written_keys(
      const proto::OperationResult& result) const;
  void add_written_keys(const OperationResults& results);
  // Adds the primary keys that the updated rows had to the statement's WrittenKeys.
  void record_old_keys(const OperationResults& results) const;
  // Fails if a row of the batch has inserted the key that an earlier one assigned at another site.
  void check_reassigned_keys(const OperationResults& results) const;
  // Fails if a row has taken a global key that only a later one has released.
  void check_key_order(const OperationResults& results, std::span<const SiteId> sites) const;

  Execution& execution_;
  const UpsertPlan& plan_;
  RequestPointer last_request_;
  KeyTable written_keys_;  // In the arbiters, of the rows that earlier batches have written.
  // If DO UPDATE may assign a key that is proposed at another site: the keys of the batch, in its
  // order.
  KeyTable proposed_keys_;
  MemoryGrant grant_;
};

}  // namespace interlock::sql
