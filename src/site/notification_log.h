#pragma once

#include <cstddef>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace interlock::proto {
class NotificationHistory;
class NotificationPage;
class NotificationRequest;
}  // namespace interlock::proto

namespace interlock::site {

// The notifications of a site's latest commits (kv/notification_key.h). Every replica collects them
// from the entries that it applies, so a listener continues at a new leader. A checkpoint has
// only the last of them, for the listeners whose positions are just before it.
class NotificationLog {
 public:
  static constexpr std::size_t max_byte_count = std::size_t{32} << 20;

  // `is_first` is true if the site's log has no earlier entry.
  void begin_entry(LogIndex index, Term term, bool is_first);
  // Takes the write batch of a transaction that commits in the current entry.
  void add_commit(std::string_view writes);

  proto::NotificationHistory save_history() const;
  void restore_history(const proto::NotificationHistory& history);

  // Returns the notifications of the requested channels in a bounded number of entries.
  proto::NotificationPage read_page(const proto::NotificationRequest& request) const;
  // Returns the index of the last entry with a notification, or 0.
  LogIndex get_last_notified_index() const {
    return items_.empty() ? LogIndex() : items_.back().index;
  }

 private:
  struct Item {
    LogIndex index = 0;
    std::string key;
  };

  // The applied entries of one term. A forced recovery skips indexes after the last.
  struct TermRange {
    LogIndex first_index = 0;
    LogIndex last_index = 0;
    Term term{};
  };

  // Returns 0 if no applied entry has `index`.
  Term find_term(LogIndex index) const;

  std::deque<Item> items_;
  std::size_t byte_count_ = 0;
  std::vector<TermRange> terms_;
  LogIndex min_index_ = 0;  // `items_` has all notifications of later entries.
  LogIndex last_index_ = 0;
};

}  // namespace interlock::site
