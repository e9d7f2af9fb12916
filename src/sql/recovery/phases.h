#pragma once

#include "sql/recovery/recovery_step.h"

// The phases of the recovery job, in their order. Each call adds a bounded amount of work to
// `step`, from its cursor on, and returns true if the phase has no more. They read under locks, so
// they wait for the transactions that the loss has left in doubt. They throw Error.
namespace interlock::sql {

// Gives every site the newest catalog. A schema change commits at all sites, and only on the
// catalog that all have, so each catalog is an ancestor of the newest.
//
// If the newest catalog lacks a table's key space, after a DROP, a TRUNCATE, a rewrite or a move, a
// table `recovered_*` takes over a stale site's rows. If it has another definition of the same
// rows, the site stores its earlier one for the next phase.
Task<bool> install_newest_catalog(RecoveryStep& step);

// Makes the rows of those tables agree with their definition. It adds the entries of new indexes,
// moves each row that violates a new constraint to `recovered_*`, and copies all rows there if a
// column was dropped. It moves all rows there if is_drained().
Task<bool> recover_stale_rows(RecoveryStep& step, std::uint32_t row_count);
// True if recover_stale_rows() has work for rows that were written under the definition `stale`.
bool needs_row_recovery(const Table& stale, const Table& table);
// True if the removal of `site` has found it without rows of `table`. Any that it has now, after a
// loss, had been moved or deleted.
bool is_drained(const SiteMap& sites, SiteId site, const Table& table);
// True if a site with the definition `stale` may lack entries that readers of `index` expect.
bool may_lack_entries(const Table& stale, const Index& index);

// Makes every copy of each replicated table equal that of the first source site. It saves each row
// that it overwrites or erases. With `reads_sites_in_turn`, a round has the page of only one site.
Task<bool> recover_replicas(RecoveryStep& step, bool reads_sites_in_turn);

// Makes the entries of each global key match its table's rows. A key with a duplicate becomes
// invalid, and an invalid one without any becomes ready.
Task<bool> recover_global_keys(RecoveryStep& step, std::uint32_t key_count);
// Takes the place of a call of recover_global_keys() that fails with `error` at any page size.
void invalidate_failed_key(RecoveryStep& step, const Error& error);
// Takes the place of the phase while a lost site awaits its removal, which rebuilds every key.
bool invalidate_next_key(RecoveryStep& step);

// A counter of a recovering site may be behind values that it has handed out, and no site knows by
// how much. This repeats a setval() that it has lost, and advances it by millions of values beyond
// all that any site has recorded. A counter with too few values is suspended.
Task<bool> recover_sequences(RecoveryStep& step);

}  // namespace interlock::sql
