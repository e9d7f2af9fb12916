#include "mvcc/snapshot.h"

#include <algorithm>

namespace interlock::mvcc {
namespace {

std::string_view get_key(std::span<const Change* const> changes) { return changes[0]->write.key; }

}  // namespace

bool Snapshot::is_conflict(const Version& version) const {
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

ChangeIndex& Snapshot::get_conflicting_changes() const {
  if (conflicting_changes_) return *conflicting_changes_;
  ChangeIndex& index = conflicting_changes_.emplace(std::bind_front(&Snapshot::is_conflict, this));
  for (const auto& batch : sources_.prepares) index.add_batch(*batch);
  for (const auto& batch : sources_.commits) {
    if (batch->get_max_timestamp() > point_.timestamp) index.add_batch(*batch);
  }
  return index;
}

std::vector<const Change*> Snapshot::find_conflicts(KeySpan span) const {
  ChangeIndex& index = get_conflicting_changes();
  std::vector<const Change*> changes = index.find_changes(span);
  for (const Change* erasure : index.get_erased_ranges()) {
    if (is_overlapping(*erasure, span)) changes.push_back(erasure);
  }
  return changes;
}

void Snapshot::build_indexes() const {
  get_conflicting_changes().merge_batches();
  get_visible_changes().merge_batches();
}

void Snapshot::visit_uncertain_versions(absl::FunctionRef<void(const Version&)> visitor) const {
  for (const BatchList* batches : {&sources_.prepares, &sources_.commits}) {
    for (const auto& batch : *batches) {
      for (const Version& version : batch->get_versions()) {
        if (is_conflict(version) && point_.is_uncertain(version)) visitor(version);
      }
    }
  }
}

ChangeIndex& Snapshot::get_visible_changes() const {
  if (visible_changes_) return *visible_changes_;
  ChangeIndex& index = visible_changes_.emplace(
      [this](const Version& version) { return version.timestamp <= point_.timestamp; });
  if (is_live()) return index;
  for (const auto& batch : sources_.commits) index.add_batch(*batch);
  return index;
}

// No transaction writes a range again once it is erased.
bool Snapshot::is_erased(std::string_view key) const {
  return std::ranges::any_of(visible_changes_->get_erased_ranges(), [&](const Change* erasure) {
    return is_overlapping(*erasure, {key});
  });
}

// Changes to one key are logged in timestamp order, except that deltas may swap with each other.
std::optional<std::string_view> Snapshot::apply_changes(Changes changes,
                                                        std::optional<std::string_view> row,
                                                        std::string& buffer) const {
  for (const Change* row_change : changes) {
    const auto& [write, reservation, version] = *row_change;
    if (reservation == nullptr) {
      row = write.kind == kv::WriteKind::put ? std::optional(write.value) : std::nullopt;
    } else if (row) {  // It is absent only if its range is erased.
      if (row->data() != buffer.data()) buffer = *row;
      for (const proto::CounterChange& change : reservation->changes()) {
        executor_.add_to_counter(buffer, change.column(), change.delta());
      }
      row = buffer;
    }
  }
  return row;
}

bool Snapshot::read_row(std::string_view key, std::string& row) const {
  const bool is_stored = sources_.base->read_row(key, row);
  const std::optional<std::string_view> changed_row =
      apply_changes(get_visible_changes().find_changes({key}),
                    is_stored ? std::optional<std::string_view>(row) : std::nullopt, row);
  if (!changed_row || is_erased(key)) return false;
  if (changed_row->data() != row.data()) row = *changed_row;
  return true;
}

void Snapshot::read_rows(std::span<const std::string_view> keys, kv::LookupVisitor visitor) const {
  ChangeIndex& index = get_visible_changes();
  std::string buffer;
  sources_.base->read_rows(keys, [&](std::string_view key, std::optional<std::string_view> row) {
    return visitor(
        key, is_erased(key) ? std::nullopt : apply_changes(index.find_changes({key}), row, buffer));
  });
}

std::vector<Snapshot::Changes> Snapshot::group_changes(const kv::KeyRange& range,
                                                       std::vector<const Change*>& matches) const {
  matches = get_visible_changes().find_changes({range.begin, range.end});
  std::vector<Changes> groups;
  for (const Change* const& match : matches) {
    if (groups.empty() || get_key(groups.back()) != match->write.key) {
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
  std::vector<const Change*> matches;
  std::vector<Changes> groups = group_changes(range, matches);
  if (groups.empty() && visible_changes_->get_erased_ranges().empty()) {
    return sources_.base->scan_rows(range, order, visitor);
  }
  if (is_ascending) std::ranges::reverse(groups);  // The next one is last.

  std::string buffer;
  bool should_continue = true;
  const auto visit_row = [&](std::string_view key, std::optional<std::string_view> row) {
    should_continue = !row || is_erased(key) || visitor(key, *row);
  };
  const auto visit_next_group = [&](std::optional<std::string_view> stored_row) {
    visit_row(get_key(groups.back()), apply_changes(groups.back(), stored_row, buffer));
    groups.pop_back();
  };
  sources_.base->scan_rows(range, order, [&](std::string_view key, std::string_view row) {
    while (should_continue && !groups.empty()) {
      const int comparison = get_key(groups.back()).compare(key);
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
  std::vector<const Change*> matches;
  const std::vector<Changes> groups = group_changes(range, matches);
  if (groups.empty() && visible_changes_->get_erased_ranges().empty()) {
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
    if (row && !is_erased(key)) visitor(partition, key, *row);
  };
  sources_.base->scan_partitions(
      range, partition_count,
      [&](std::size_t partition, std::string_view key, std::string_view row) {
        auto& [next_group, buffer] = cursors[partition];
        for (; next_group < groups.size(); ++next_group) {
          const int comparison = get_key(groups[next_group]).compare(key);
          if (comparison > 0) break;
          if (comparison < 0) continue;
          is_visited[next_group] = 1;
          return visit_row(partition, key, apply_changes(groups[next_group], row, buffer));
        }
        visit_row(partition, key, row);
      });
  for (std::size_t index = 0; index < groups.size(); ++index) {
    if (is_visited[index] != 0) continue;
    visit_row(0, get_key(groups[index]), apply_changes(groups[index], {}, cursors[0].buffer));
  }
}

}  // namespace interlock::mvcc
