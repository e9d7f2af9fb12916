#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/ddl/catalog_repair.h"

namespace interlock::sql {

// Restores what relates the home site's rows to those of other sites, after the forced recovery of
// `term`: the copies of replicated tables, the entries of global keys, and the positions of
// sequences. Each step is idempotent, and the site records its progress, so that the next leader
// continues.
class SiteRecovery {
 public:
  // `context` must outlive this object. With a `term` of 0 it has nothing to do.
  SiteRecovery(RepairContext& context, std::uint64_t term,
               std::function<void(std::string_view)> log_event)
      : context_(context), term_(term), log_event_(std::move(log_event)), is_finished_(term == 0) {}

  // Does what the reachable sites allow. The site serves once another one has confirmed that its
  // catalog is current. The comparison of global keys needs all. If one is missing, it follows
  // later, and the site refuses its entries until then. Throws Error.
  Task<> advance_recovery();
  bool is_finished() const { return is_finished_; }

 private:
  // Another site that does not await a repair of its own.
  struct Source {
    SiteId site = 0;
    std::string divergent_tables;  // As `divergent_tables_`, of its last recovery.
  };

  // The progress of a global key's comparison with all sites. See repair_entry_page().
  struct KeyComparison {
    static constexpr std::uint32_t max_key_count = 10'000;

    bool is_paged = false;
    std::string last_key;
    std::uint32_t key_count = max_key_count;
    std::uint32_t failure_count = 0;  // Since the last progress. Conflicts of pages do not count.
  };

  Task<std::vector<Source>> list_sources(const std::vector<SiteId>& sites);
  Task<bool> is_recorded(std::string key);
  Task<> record_term(JobTransaction& transaction, std::string key);
  Task<> repeat_setval_calls(const Catalog& catalog, const std::vector<SiteId>& witnesses);
  void log_suspended_sequences(const std::vector<std::string>& names) const;
  // Returns false if a step is left for a later call.
  Task<bool> compare_global_keys(const Catalog& catalog, const std::vector<SiteId>& other_sites,
                                 bool has_all_sites);
  Task<bool> compare_global_key(const Catalog& catalog, const Table& table, const Index& index);
  Task<> update_suspensions(JobTransaction& transaction, const Catalog& catalog, bool is_compared);
  Task<bool> repair_replicas(const Catalog& catalog, const std::vector<Source>& sources,
                             bool has_all_sites);
  Task<> repair_replica(const Table& table, const std::vector<SiteId>& complete_sites);
  Task<> commit_work(std::function<Task<>(JobTransaction&)> work);
  // Runs `step` unless the object `id` is done. Returns false if it should be tried again. If
  // `is_required`, no number of transient failures ends it.
  Task<bool> run_step(std::uint64_t id, std::string description, std::function<Task<>()> step,
                      bool is_required = false);

  RepairContext& context_;
  const std::uint64_t term_;
  const std::function<void(std::string_view)> log_event_;
  bool is_finished_;
  RepairFailures failures_;
  std::set<std::uint64_t> finished_ids_;                    // Of run_step().
  std::map<std::uint64_t, KeyComparison> key_comparisons_;  // By the id of the entry table.
  // The concatenated key prefixes of the replicated tables whose copies differ, and had no source.
  std::string divergent_tables_;
};

}  // namespace interlock::sql
