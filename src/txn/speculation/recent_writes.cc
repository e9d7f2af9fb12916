#include "txn/speculation/recent_writes.h"

#include <algorithm>
#include <utility>

namespace interlock::txn {

void RecentWrites::add_commit(LogicalTime timestamp, std::string_view writes,
                              std::string_view locks) {
  auto commit = std::make_unique<mvcc::VersionBatch>();
  commit->add_copy({{}, timestamp, timestamp, writes, locks});
  commit->seal();
  const mvcc::VersionContents& contents = commit->get_versions()[0].get_contents();
  if (!contents.erased_ranges.empty()) return add_unknown_commit(timestamp);
  for (const mvcc::Change& change : contents.changes) changes_.emplace(change.write.key, &change);
  commits_.push_back(std::move(commit));
}

void RecentWrites::add_unknown_commit(LogicalTime timestamp) {
  unknown_timestamp_ = std::max(unknown_timestamp_, timestamp);
}

void RecentWrites::remove_commits(LogicalTime timestamp) {
  while (!commits_.empty() && commits_.front()->get_max_timestamp() <= timestamp) {
    add_unknown_commit(commits_.front()->get_max_timestamp());
    // The entries of one key are in insertion order.
    for (const mvcc::Change& change : commits_.front()->get_versions()[0].get_contents().changes) {
      changes_.erase(changes_.lower_bound(change.write.key));
    }
    commits_.pop_front();
  }
}

void RecentWrites::find_changes(mvcc::KeySpan span, LogicalTime timestamp,
                                std::vector<const mvcc::Change*>& changes) const {
  for (auto entry = changes_.lower_bound(span.begin);
       entry != changes_.end() &&
       (span.end.empty() ? entry->first == span.begin : entry->first < span.end);
       ++entry) {
    if (entry->second->version->timestamp > timestamp) changes.push_back(entry->second);
  }
}

}  // namespace interlock::txn
