#include "mvcc/change_index.h"

#include <algorithm>
#include <ranges>

namespace interlock::mvcc {
namespace {

// Merging one change costs about as much as this many searches of a batch.
constexpr std::size_t searches_per_merged_change = 2;

struct KeyOf {
  std::string_view operator()(const Change& change) const { return change.write.key; }
  std::string_view operator()(const Change* change) const { return change->write.key; }
};

// Visits the elements of `sorted` whose keys are in `span`.
void visit_span(const auto& sorted, KeySpan span, auto visitor) {
  for (auto change = std::ranges::lower_bound(sorted, span.begin, {}, KeyOf());
       change != sorted.end() &&
       (span.end.empty() ? KeyOf()(*change) == span.begin : KeyOf()(*change) < span.end);
       ++change) {
    visitor(*change);
  }
}

}  // namespace

bool is_overlapping(const Change& erasure, KeySpan span) {
  const auto& [kind, begin, end] = erasure.write;
  return span.begin < end && (begin <= span.begin || begin < span.end);
}

void ChangeIndex::add_batch(const VersionBatch& batch) {
  const VersionBatch::Contents& contents = batch.get_contents();
  batches_.push_back(&contents.changes);
  change_count_ += contents.changes.size();
  for (const Change& erasure : contents.erased_ranges) {
    if (is_included_(*erasure.version)) erased_ranges_.push_back(&erasure);
  }
}

std::vector<const Change*> ChangeIndex::find_changes(KeySpan span) {
  std::vector<const Change*> matches;
  if (batches_.empty()) {
    visit_span(merged_changes_, span, [&](const Change* change) { matches.push_back(change); });
    return matches;
  }
  for (const std::vector<Change>* changes : batches_) {
    visit_span(*changes, span, [&](const Change& change) {
      if (is_included_(*change.version)) matches.push_back(&change);
    });
  }
  if (!std::ranges::is_sorted(matches, {}, KeyOf())) std::ranges::stable_sort(matches, {}, KeyOf());
  searched_batch_count_ += batches_.size();
  if (searched_batch_count_ > searches_per_merged_change * change_count_) merge_batches();
  return matches;
}

void ChangeIndex::merge_batches() {
  for (const std::vector<Change>* changes : std::exchange(batches_, {})) {
    for (const Change& change : *changes) {
      if (is_included_(*change.version)) merged_changes_.push_back(&change);
    }
  }
  std::ranges::stable_sort(merged_changes_, {}, KeyOf());
}

}  // namespace interlock::mvcc
