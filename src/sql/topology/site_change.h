#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "sql/topology/row_move.h"
#include "sql/topology/site_step.h"

namespace interlock::sql {

// Takes a site through its states, for one driver of the topology job. Its members are only hints.
// See docs/topology.md. The tasks throw Error.
class SiteChange {
 public:
  // Commits one batch or state of the site that is changing, or waits briefly.
  Task<> advance_change(SiteStep& step);

 private:
  Task<> drain_site(SiteStep& step, SiteId site);
  Task<> close_site(SiteStep& step, SiteId site);
  // Returns false if no table has a row after its entry in `move_keys_`.
  Task<bool> move_rows(SiteStep& step, SiteId site);

  std::string scope_;  // Of the members below; see SiteProgress.
  std::uint64_t mover_version_ = 0;
  std::optional<RowMover> mover_;
  // By table id: the next key, or nullopt once the table seemed empty.
  std::map<std::uint64_t, std::optional<std::string>> move_keys_;
  std::uint32_t batch_row_count_ = 0;  // 0 before the first batch of a table.
  Duration min_batch_duration_{};      // Of that table.
};

// Throws Error if the removal that `next` starts would certainly fail. It tries the first batch of
// each table in transactions of `begin_transaction`, and commits none.
Task<> check_site_removal(std::function<std::unique_ptr<JobTransaction>()> begin_transaction,
                          const Catalog& catalog, const kv::Topology& next);

}  // namespace interlock::sql
