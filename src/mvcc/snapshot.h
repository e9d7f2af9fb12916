#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "kv/operation_executor.h"
#include "kv/row_store.h"
#include "mvcc/epoch.h"
#include "mvcc/version_batch.h"

namespace interlock::mvcc {

// What a read must see: every transaction with a timestamp up to `timestamp`.
struct ReadPoint {
  // A transaction with a later timestamp is *uncertain* if it may have been acknowledged before the
  // read began. It was not if it voted here after that, or if its home site's clock, read after
  // that, is at most `timestamp`. The read must not miss an uncertain write.
  bool is_uncertain(const Version& version) const {
    return is_uncertain(get_home_site(version.id), version.vote);
  }
  bool is_uncertain(SiteId home_site, LogicalTime vote) const {
    return vote <= observed_clock && (collected_sites >> home_site & 1) == 0;
  }

  LogicalTime timestamp = 0;
  LogicalTime observed_clock = 0;     // This site's clock after the read began; 0 for a stale read.
  std::uint64_t collected_sites = 0;  // Bit N is set if site N's clock counts toward `timestamp`.
};

// One site's rows at a timestamp: a base that has no later commit, under the versions up to that
// timestamp that were applied after it. The rows are right except where visit_conflicts() reports
// a conflict. Immutable, and thread-safe unless it is live.
class Snapshot final : public kv::RowReader {
 public:
  struct Sources {
    std::shared_ptr<const void> owner;  // Of all that the other members point to.
    // That of the first epoch, except in a *live* snapshot. Its base is the store itself, and it is
    // valid until the next write. Every version above the timestamp is then a conflict.
    const kv::RowReader* base;
    std::span<const std::shared_ptr<const Epoch>> epochs;
    const VersionList* prepares;
    std::uint64_t entry_count = 0;  // Later entries' versions and decisions are ignored.
    // False only if no key has such a conflict.
    bool has_conflicting_prepares = true;
    bool has_conflicting_commits = true;
  };

  Snapshot(const ReadPoint& point, Sources sources, const kv::OperationExecutor& executor)
      : point_(point), sources_(std::move(sources)), executor_(executor) {}

  const ReadPoint& get_read_point() const { return point_; }
  bool is_live() const { return sources_.base != sources_.epochs.front()->base.get(); }

  // Visits the versions that change `span` and are undecided, uncertain, or above the timestamp of
  // a live snapshot. `key` is the changed key, or the start of an erased range.
  void visit_conflicts(KeySpan span,
                       absl::FunctionRef<void(const Version&, std::string_view key)> visitor) const;
  // Returns the changes that visit_conflicts() reports: by key, for each key the prepares before
  // the commits, and last the erased ranges. They are valid as long as this object.
  std::vector<const Change*> find_conflicts(KeySpan span) const;
  // Visits every undecided or committed version that is uncertain, whatever it changes.
  void visit_uncertain_versions(absl::FunctionRef<void(const Version&)> visitor) const;

  // Also true until a read on any thread has decoded a large commit or prepare.
  bool has_slow_reads() const override;
  // True if the next read would decode versions for more than about a millisecond.
  bool needs_long_decoding() const;
  bool read_row(std::string_view key, std::string& row) const override;
  // As read_row() for a key that no version changes, so that it has no conflict either. Returns
  // nullopt if a version may change it.
  std::optional<bool> read_unchanged_row(std::string_view key, std::string& row) const;
  void read_rows(std::span<const std::string_view> keys, kv::LookupVisitor visitor) const override;
  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override;
  void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                       kv::PartitionVisitor visitor) const override;

 private:
  using Changes = std::span<const Change* const>;

  struct SpanChanges {
    bool is_empty() const { return changes.empty() && erased_ranges.empty(); }
    bool is_erased(std::string_view key) const;
    std::vector<Changes> group_by_key() const;

    std::vector<const Change*> changes;  // By key, and those of one key in log order.
    std::vector<const Change*> erased_ranges;
  };

  bool is_conflict(const Version& version) const;
  static SpanChanges collect_changes(KeySpan span, const VersionList::Matches& versions,
                                     absl::FunctionRef<bool(const Version&)> is_included);
  SpanChanges find_visible_changes(KeySpan span) const;
  // Returns `row` after `changes`, which have one key. The result may point into `buffer`.
  std::optional<std::string_view> apply_changes(Changes changes,
                                                std::optional<std::string_view> row,
                                                std::string& buffer) const;

  const ReadPoint point_;
  const Sources sources_;
  const kv::OperationExecutor& executor_;
};

}  // namespace interlock::mvcc
