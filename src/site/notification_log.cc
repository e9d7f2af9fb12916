#include "site/notification_log.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <span>

#include "kv/notification_key.h"
#include "kv/write_batch.h"
#include "proto/notification.pb.h"

namespace interlock::site {

void NotificationLog::begin_entry(LogIndex index, Term term, bool is_first) {
  if (terms_.empty()) min_index_ = is_first ? LogIndex() : index;
  if (terms_.empty() || terms_.back().term != term) terms_.push_back({index, index, term});
  terms_.back().last_index = last_index_ = index;
}

void NotificationLog::add_commit(std::string_view writes) {
  kv::visit_key_space(writes, kv::notification_key_space, [&](const kv::Write& write) {
    items_.push_back({last_index_, std::string(write.key)});
    byte_count_ += sizeof(Item) + write.key.size();
  });
  for (; byte_count_ > max_byte_count; items_.pop_front()) {
    min_index_ = items_.front().index;
    byte_count_ -= sizeof(Item) + items_.front().key.size();
  }
}

proto::NotificationHistory NotificationLog::save_history() const {
  constexpr std::size_t max_saved_bytes = std::size_t{256} << 10;
  constexpr std::size_t max_saved_term_count = 16;
  auto first_item = items_.end();
  for (std::size_t byte_count = 0; first_item != items_.begin() && byte_count < max_saved_bytes;)
    byte_count += sizeof(Item) + (--first_item)->key.size();
  proto::NotificationHistory history;
  history.set_min_index(first_item == items_.begin() ? min_index_ : std::prev(first_item)->index);
  for (const Item& item : std::ranges::subrange(first_item, items_.end())) {
    proto::NotificationHistory::Item& saved = *history.add_items();
    saved.set_index(item.index);
    saved.set_key(item.key);
  }
  for (const TermRange& range :
       std::span(terms_).last(std::min(terms_.size(), max_saved_term_count))) {
    proto::NotificationHistory::TermRange& saved = *history.add_terms();
    saved.set_first_index(range.first_index);
    saved.set_last_index(range.last_index);
    saved.set_term(range.term);
  }
  return history;
}

void NotificationLog::restore_history(const proto::NotificationHistory& history) {
  *this = {};
  min_index_ = history.min_index();
  for (const proto::NotificationHistory::TermRange& range : history.terms()) {
    terms_.push_back({range.first_index(), range.last_index(), Term{range.term()}});
    last_index_ = range.last_index();
  }
  for (const proto::NotificationHistory::Item& item : history.items()) {
    items_.push_back({item.index(), item.key()});
    byte_count_ += sizeof(Item) + item.key().size();
  }
}

Term NotificationLog::find_term(LogIndex index) const {
  const auto range = std::ranges::lower_bound(terms_, index, {}, &TermRange::last_index);
  return range != terms_.end() && range->first_index <= index ? range->term : Term{};
}

proto::NotificationPage NotificationLog::read_page(
    const proto::NotificationRequest& request) const {
  constexpr std::size_t max_page_bytes = std::size_t{1} << 20;
  proto::NotificationPage page;
  const LogIndex index = request.position().index();
  const Term term{request.position().term()};
  // The position is from a later leader.
  if (index > last_index_ && term >= find_term(last_index_)) {
    *page.mutable_position() = request.position();
    return page;
  }
  page.set_has_gap(request.has_position() && (index < min_index_ || find_term(index) != term));
  LogIndex end_index = last_index_;
  std::size_t byte_count = 0;
  for (auto item = std::ranges::upper_bound(items_, index, {}, &Item::index);
       request.has_position() && !page.has_gap() && item != items_.end() &&
       item->index <= end_index;
       ++item) {
    byte_count += sizeof(Item) + item->key.size();
    if (byte_count > max_page_bytes) end_index = item->index;
    const auto key = kv::NotificationKey::decode_key(item->key);
    if (!std::ranges::binary_search(request.channel_buckets(),
                                    kv::get_channel_bucket(key.channel)) &&
        !std::binary_search(request.channels().begin(), request.channels().end(), key.channel))
      continue;
    proto::Notification& notification = *page.add_notifications();
    notification.set_log_index(item->index);
    notification.set_process_id(key.process_id);
    notification.set_channel(std::string(key.channel));
    notification.set_payload(std::string(key.payload));
  }
  page.mutable_position()->set_index(end_index);
  page.mutable_position()->set_term(find_term(end_index));
  return page;
}

}  // namespace interlock::site
