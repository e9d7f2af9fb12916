#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "kv/operation_executor.h"
#include "kv/row_store.h"
#include "mvcc/change_index.h"
#include "mvcc/version_batch.h"

namespace interlock::mvcc {

// What a read must see: every transaction with a timestamp up to `timestamp`.
struct ReadPoint {
  // A transaction with a later timestamp is *uncertain* if it may have been acknowledged before the
  // read began. It was not if it voted here after that, or if its home site's clock, read after
  // that, is at most `timestamp`. The read must not miss an uncertain write.
  bool is_uncertain(const Version& version) const {
    return version.vote <= observed_clock &&
           (collected_sites >> get_home_site(version.id) & 1) == 0;
  }

  LogicalTime timestamp = 0;
  LogicalTime observed_clock = 0;     // This site's clock after the read began; 0 for a stale read.
  std::uint64_t collected_sites = 0;  // Bit N is set if site N's clock counts toward `timestamp`.
};

// One site's rows at a timestamp: a base that has no later commit, under the versions up to that
// timestamp that were applied after it. The rows are right except where visit_conflicts() reports
// a conflict. Not thread-safe, but it can be moved to another thread unless it is live.
class Snapshot final : public kv::RowReader {
 public:
  struct Sources {
    // Null for a *live* snapshot, whose base is the store itself, and which is valid until the next
    // write. Every version above the timestamp is then a conflict.
    std::shared_ptr<const kv::PinnedRows> pinned_rows;
    const kv::RowReader* base;
    BatchList commits;
    BatchList prepares;
    std::uint64_t entry_count = 0;  // Those that a later entry decides count as undecided.
  };

  Snapshot(const ReadPoint& point, Sources sources, const kv::OperationExecutor& executor)
      : point_(point), sources_(std::move(sources)), executor_(executor) {}

  const ReadPoint& get_read_point() const { return point_; }
  bool is_live() const { return sources_.pinned_rows == nullptr; }

  // Visits the versions that change `span` and are undecided, uncertain, or above the timestamp of
  // a live snapshot. `key` is the changed key, or the start of an erased range.
  void visit_conflicts(KeySpan span,
                       absl::FunctionRef<void(const Version&, std::string_view key)> visitor) const;
  // Returns the changes that visit_conflicts() reports. They are valid as long as this object.
  std::vector<const Change*> find_conflicts(KeySpan span) const;
  // Does the work ahead that many reads would otherwise do.
  void build_indexes() const;
  // Visits every undecided or committed version that is uncertain, whatever it changes.
  void visit_uncertain_versions(absl::FunctionRef<void(const Version&)> visitor) const;

  bool read_row(std::string_view key, std::string& row) const override;
  void read_rows(std::span<const std::string_view> keys, kv::LookupVisitor visitor) const override;
  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override;
  void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                       kv::PartitionVisitor visitor) const override;

 private:
  using Changes = std::span<const Change* const>;

  bool is_conflict(const Version& version) const;
  ChangeIndex& get_conflicting_changes() const;
  ChangeIndex& get_visible_changes() const;
  // Returns the changes in `range`, grouped by key. `matches` keeps them alive.
  std::vector<Changes> group_changes(const kv::KeyRange& range,
                                     std::vector<const Change*>& matches) const;
  // Returns `row` after `changes`, which have one key. The result may point into `buffer`.
  std::optional<std::string_view> apply_changes(Changes changes,
                                                std::optional<std::string_view> row,
                                                std::string& buffer) const;
  bool is_erased(std::string_view key) const;

  const ReadPoint point_;
  const Sources sources_;
  const kv::OperationExecutor& executor_;
  // Built on first use, by the thread that reads.
  mutable std::optional<ChangeIndex> visible_changes_;
  mutable std::optional<ChangeIndex> conflicting_changes_;
};

}  // namespace interlock::mvcc
