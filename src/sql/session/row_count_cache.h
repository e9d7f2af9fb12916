#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/time.h"
#include "kv/transaction_service.h"
#include "sql/catalog/descriptors.h"

namespace interlock::sql {

// A gateway thread's estimates of the sizes of tables, which order joins. No statement waits for
// one: the sites are asked in the background, and only about tables that plans use. Not
// thread-safe.
class RowCountCache {
 public:
  static constexpr Duration refresh_interval = 5s;

  explicit RowCountCache(kv::TransactionService& transactions) : transactions_(transactions) {}

  // Returns the last estimate, or 0 if there is none yet.
  double get_row_count(const Table& table, TimePoint now);

 private:
  struct Entry {
    absl::flat_hash_map<SiteId, double> site_row_counts;
    TimePoint refresh_time = TimePoint::min();
  };

  kv::TransactionService& transactions_;
  absl::flat_hash_map<KeySpace, std::shared_ptr<Entry>> entries_;
};

}  // namespace interlock::sql
