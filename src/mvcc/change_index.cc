#include "mvcc/change_index.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace interlock::mvcc {
namespace {

// Merging one change costs about as much as this many searches of a small version.
constexpr std::size_t searches_per_merged_change = 4;

// Returns the elements of `sorted` whose keys are in `span`.
auto find_span(const auto& sorted, KeySpan span, auto get_key) {
  const auto first = std::ranges::lower_bound(sorted, span.begin, {}, get_key);
  return std::ranges::subrange(
      first, span.end.empty()
                 ? std::ranges::upper_bound(first, sorted.end(), span.begin, {}, get_key)
                 : std::ranges::lower_bound(first, sorted.end(), span.end, {}, get_key));
}

}  // namespace

bool overlaps(KeySpan range, KeySpan span) {
  return span.begin < range.end && (range.begin <= span.begin || range.begin < span.end);
}

void ChangeIndex::add_version(const Version& version) {
  const WriteSet::Contents& contents = version.writes->get_contents();
  versions_.push_back(&version);
  change_count_ += contents.changes.size();
  for (const kv::Write& write : contents.erased_ranges) {
    erased_ranges_.push_back({{write.key, write.value}, &version});
  }
}

std::vector<ChangeIndex::Match> ChangeIndex::find_changes(KeySpan span) {
  if (versions_.empty()) {
    const auto matches = find_span(merged_changes_, span, &Match::key);
    return {matches.begin(), matches.end()};
  }
  std::vector<Match> matches;
  for (const Version* version : versions_) {
    for (const Change& change : find_span(version->writes->get_contents().changes, span,
                                          [](const Change& other) { return other.write.key; })) {
      matches.push_back({change.write.key, &change, version});
    }
  }
  std::ranges::stable_sort(matches, {}, &Match::key);
  searched_version_count_ += versions_.size();
  if (searched_version_count_ > searches_per_merged_change * change_count_) merge_versions();
  return matches;
}

void ChangeIndex::merge_versions() {
  merged_changes_.reserve(change_count_);
  for (const Version* version : std::exchange(versions_, {})) {
    for (const Change& change : version->writes->get_contents().changes) {
      merged_changes_.push_back({change.write.key, &change, version});
    }
  }
  std::ranges::stable_sort(merged_changes_, {}, &Match::key);
}

}  // namespace interlock::mvcc
