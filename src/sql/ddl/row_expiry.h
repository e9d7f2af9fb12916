#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "kv/row_store.h"
#include "sql/jobs/batch_sizer.h"
#include "sql/jobs/job_context.h"

// Deletes the rows whose ttl_expression has passed (docs/large_transactions.md). Each site's leader
// does so for its own rows. A deletion is idempotent, so it stores no progress and is no job.
namespace interlock::sql {

// True if `expiry`, a ttl_expression, takes a timestamp or date of the row for an instant. The time
// zone of its writer is unknown, so the row expires once that time has passed in every zone.
bool uses_local_time(const Expression& expiry);

// Tells without a transaction whether a site needs RowExpiry, so that an idle cluster runs none.
class ExpiryDetector {
 public:
  // Reads one row of `store` unless the catalog has changed.
  bool has_expiring_table(const kv::RowReader& store);

 private:
  std::optional<std::string> catalog_version_;
  bool has_expiring_table_ = false;
};

// Not thread-safe. The arguments of the constructor outlive it.
class RowExpiry {
 public:
  RowExpiry(LeaderJobContext& context, const SystemObjects& system_objects)
      : context_(context), system_objects_(system_objects) {}

  // Call it periodically while a table has an expiry. It starts the passes that are due.
  void start_passes(TimePoint now);

 private:
  Task<> read_catalog();
  Task<> expire_table(std::shared_ptr<const Catalog> catalog,
                      std::shared_ptr<const Catalog> search_catalog,
                      std::shared_ptr<const Table> table);

  struct TableState {
    std::string error_message;  // The last that was logged.
    BatchSizer sizer;
    Task<> pass;
  };

  LeaderJobContext& context_;
  const SystemObjects& system_objects_;
  std::optional<TimePoint> last_start_time_;
  std::map<std::uint64_t, TableState> tables_;  // By id.
  Task<> catalog_read_;
};

}  // namespace interlock::sql
