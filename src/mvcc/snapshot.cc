#include "mvcc/snapshot.h"

#include <algorithm>
#include <functional>

#include "mvcc/change.h"

namespace interlock::mvcc {
namespace {

constexpr std::size_t max_short_decoding_bytes = std::size_t{512} << 10;

std::string_view get_group_key(std::span<const Change* const> changes) {
  return changes[0]->write.key;
}

}  // namespace

bool Snapshot::is_conflict(const Version& version) const {
  if (version.entry > sources_.entry_count) return false;
  if (version.timestamp != 0) {
    return version.timestamp > point_.timestamp && (is_live() || point_.is_uncertain(version));
  }
  return version.owner->decision_entry.load(std::memory_order_relaxed) > sources_.entry_count &&
         (version.vote <= point_.timestamp || point_.is_uncertain(version));
}

void Snapshot::visit_conflicts(
    KeySpan span, absl::FunctionRef<void(const Version&, std::string_view key)> visitor) const {
  for (const Change* change : find_conflicts(span)) visitor(*change->version, change->write.key);
}

Snapshot::SpanChanges Snapshot::collect_changes(
    KeySpan span, const VersionList::Matches& versions,
    absl::FunctionRef<bool(const Version&)> is_included) {
  SpanChanges result;
  for (const Version* version : versions) {
    if (!is_included(*version)) continue;
    const VersionContents& contents = version->get_contents();
    for (const Change& change : contents.find_changes(span)) result.changes.push_back(&change);
    for (const Change& erasure : contents.erased_ranges) {
      if (is_overlapping(erasure, span)) result.erased_ranges.push_back(&erasure);
    }
  }
  const auto get_changed_key = [](const Change* change) { return change->write.key; };
  if (!span.end.empty() && !std::ranges::is_sorted(result.changes, {}, get_changed_key)) {
    std::ranges::stable_sort(result.changes, {}, get_changed_key);
  }
  return result;
}

std::vector<const Change*> Snapshot::find_conflicts(KeySpan span) const {
  if (!sources_.has_conflicting_prepares && !sources_.has_conflicting_commits) return {};
  VersionList::Matches versions;
  const HashedSpan hashed(span);
  if (sources_.has_conflicting_prepares) sources_.prepares->find_versions(hashed, versions);
  if (sources_.has_conflicting_commits) {
    for (const auto& epoch : sources_.epochs) epoch->commits.find_versions(hashed, versions);
  }
  if (versions.empty()) return {};
  auto [changes, erased_ranges] =
      collect_changes(span, versions, std::bind_front(&Snapshot::is_conflict, this));
  changes.insert(changes.end(), erased_ranges.begin(), erased_ranges.end());
  return std::move(changes);
}

Snapshot::SpanChanges Snapshot::find_visible_changes(KeySpan span) const {
  if (is_live()) return {};
  VersionList::Matches versions;
  const HashedSpan hashed(span);
  for (const auto& epoch : sources_.epochs) {
    if (epoch->commits.get_min_timestamp() <= point_.timestamp)
      epoch->commits.find_versions(hashed, versions);
  }
  return collect_changes(span, versions, [this](const Version& version) {
    return version.timestamp <= point_.timestamp && version.entry <= sources_.entry_count;
  });
}

void Snapshot::visit_uncertain_versions(absl::FunctionRef<void(const Version&)> visitor) const {
  const auto visit_list = [&](const VersionList& list) {
    for (const auto& batch : list.list_batches()) {
      for (const Version& version : batch->get_versions()) {
        if (is_conflict(version) && point_.is_uncertain(version)) visitor(version);
      }
    }
  };
  visit_list(*sources_.prepares);
  for (const auto& epoch : sources_.epochs) visit_list(epoch->commits);
}

bool Snapshot::has_slow_reads() const {
  return sources_.base->has_slow_reads() || needs_long_decoding();
}

bool Snapshot::needs_long_decoding() const {
  const auto is_read = [this](const Version& version) {
    return is_conflict(version) ||
           (!is_live() && version.timestamp != 0 && version.timestamp <= point_.timestamp);
  };
  std::size_t byte_count =
      sources_.has_conflicting_prepares ? sources_.prepares->get_unindexed_bytes(is_read) : 0;
  for (const auto& epoch : sources_.epochs) {
    if (sources_.has_conflicting_commits || epoch->commits.get_min_timestamp() <= point_.timestamp)
      byte_count += epoch->commits.get_unindexed_bytes(is_read);
  }
  return byte_count > max_short_decoding_bytes;
}

// No transaction writes a range again once it is erased.
bool Snapshot::SpanChanges::is_erased(std::string_view key) const {
  return std::ranges::any_of(
      erased_ranges, [&](const Change* erasure) { return is_overlapping(*erasure, {key}); });
}

// Changes to one key are logged in timestamp order, except that updates may swap with each other.
std::optional<std::string_view> Snapshot::apply_changes(Changes changes,
                                                        std::optional<std::string_view> row,
                                                        std::string& buffer) const {
  for (const Change* change : changes) row = apply_change(*change, row, executor_, buffer);
  return row;
}

bool Snapshot::read_row(std::string_view key, std::string& row) const {
  const bool is_stored = sources_.base->read_row(key, row);
  const SpanChanges visible = find_visible_changes({key});
  const std::optional<std::string_view> changed_row = apply_changes(
      visible.changes, is_stored ? std::optional<std::string_view>(row) : std::nullopt, row);
  if (!changed_row || visible.is_erased(key)) return false;
  if (changed_row->data() != row.data()) row = *changed_row;
  return true;
}

std::optional<bool> Snapshot::read_unchanged_row(std::string_view key, std::string& row) const {
  VersionList::Matches versions;
  const HashedSpan hashed(KeySpan{key});
  sources_.prepares->find_versions(hashed, versions);
  for (const auto& epoch : sources_.epochs) epoch->commits.find_versions(hashed, versions);
  if (!versions.empty()) return std::nullopt;
  return sources_.base->read_row(key, row);
}

void Snapshot::read_rows(std::span<const std::string_view> keys, kv::LookupVisitor visitor) const {
  std::string buffer;
  sources_.base->read_rows(keys, [&](std::string_view key, std::optional<std::string_view> row) {
    const SpanChanges visible = find_visible_changes({key});
    return visitor(
        key, visible.is_erased(key) ? std::nullopt : apply_changes(visible.changes, row, buffer));
  });
}

std::vector<Snapshot::Changes> Snapshot::SpanChanges::group_by_key() const {
  std::vector<Changes> groups;
  for (const Change* const& match : changes) {
    if (groups.empty() || get_group_key(groups.back()) != match->write.key) {
      groups.emplace_back(&match, 1);
    } else {
      groups.back() = {groups.back().data(), groups.back().size() + 1};
    }
  }
  return groups;
}

void Snapshot::scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                         kv::RowVisitor visitor) const {
  if (range.begin >= range.end) return;
  const bool is_ascending = order == kv::ScanOrder::ascending;
  const SpanChanges visible = find_visible_changes({range.begin, range.end});
  std::vector<Changes> groups = visible.group_by_key();
  if (visible.is_empty()) {
    return sources_.base->scan_rows(range, order, visitor);
  }
  if (is_ascending) std::ranges::reverse(groups);  // The next one is last.

  std::string buffer;
  bool should_continue = true;
  const auto visit_row = [&](std::string_view key, std::optional<std::string_view> row) {
    should_continue = !row || visible.is_erased(key) || visitor(key, *row);
  };
  const auto visit_next_group = [&](std::optional<std::string_view> stored_row) {
    visit_row(get_group_key(groups.back()), apply_changes(groups.back(), stored_row, buffer));
    groups.pop_back();
  };
  sources_.base->scan_rows(range, order, [&](std::string_view key, std::string_view row) {
    while (should_continue && !groups.empty()) {
      const int comparison = get_group_key(groups.back()).compare(key);
      if (is_ascending ? comparison > 0 : comparison < 0) break;
      visit_next_group(comparison == 0 ? std::optional(row) : std::nullopt);
      if (comparison == 0) return should_continue;
    }
    if (should_continue) visit_row(key, row);
    return should_continue;
  });
  while (should_continue && !groups.empty()) visit_next_group(std::nullopt);
}

void Snapshot::scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                               kv::PartitionVisitor visitor) const {
  if (range.begin >= range.end) return;
  const SpanChanges visible = find_visible_changes({range.begin, range.end});
  const std::vector<Changes> groups = visible.group_by_key();
  if (visible.is_empty()) {
    return sources_.base->scan_partitions(range, partition_count, visitor);
  }
  struct alignas(64) Cursor {
    std::size_t next_group = 0;
    std::string buffer;
  };
  std::vector<Cursor> cursors(partition_count);
  std::vector<char> is_visited(groups.size());
  const auto visit_row = [&](std::size_t partition, std::string_view key,
                             std::optional<std::string_view> row) {
    if (row && !visible.is_erased(key)) visitor(partition, key, *row);
  };
  sources_.base->scan_partitions(
      range, partition_count,
      [&](std::size_t partition, std::string_view key, std::string_view row) {
        auto& [next_group, buffer] = cursors[partition];
        for (; next_group < groups.size(); ++next_group) {
          const int comparison = get_group_key(groups[next_group]).compare(key);
          if (comparison > 0) break;
          if (comparison < 0) continue;
          is_visited[next_group] = 1;
          return visit_row(partition, key, apply_changes(groups[next_group], row, buffer));
        }
        visit_row(partition, key, row);
      });
  for (std::size_t index = 0; index < groups.size(); ++index) {
    if (is_visited[index] != 0) continue;
    visit_row(0, get_group_key(groups[index]), apply_changes(groups[index], {}, cursors[0].buffer));
  }
}

}  // namespace interlock::mvcc
