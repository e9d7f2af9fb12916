#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "base/time.h"
#include "kv/key_range.h"
#include "kv/transaction_service.h"
#include "sql/catalog/site_map.h"

namespace interlock::sql {

// A gateway thread's estimates of the sizes of tables, which order joins. No statement waits for
// one: the sites are asked in the background, and only about tables that plans use. Until they
// answer, each counts as having as many rows as this node. Not thread-safe.
class RowCountCache {
 public:
  static constexpr Duration refresh_interval = 5s;

  using HomeEstimator = std::function<std::size_t(const kv::KeyRange&)>;

  RowCountCache(kv::TransactionService& transactions, HomeEstimator estimate_home_row_count)
      : transactions_(transactions), estimate_home_row_count_(std::move(estimate_home_row_count)) {}

  // Returns the last estimate, or 0 if there is none yet.
  double get_row_count(const Table& table, const SiteMap& site_map, TimePoint now);

 private:
  struct Entry {
    absl::flat_hash_map<SiteId, double> site_row_counts;
    TimePoint refresh_time = TimePoint::min();
  };

  kv::TransactionService& transactions_;
  const HomeEstimator estimate_home_row_count_;
  absl::flat_hash_map<KeySpace, std::shared_ptr<Entry>> entries_;
};

}  // namespace interlock::sql
