#include "mirror/row_copier.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "kv/write_batch.h"

namespace interlock::mirror {
namespace {

constexpr Duration request_timeout = 3s;
constexpr std::size_t first_page_divisor = 32;
constexpr std::uint64_t max_loading_page_count = 2;
constexpr std::size_t max_requested_key_space_count = 1024;

}  // namespace

RowCopier::RowCopier(kv::MirrorStore& rows, std::size_t max_page_bytes,
                     std::function<void()> on_page_loaded)
    : rows_(rows),
      max_page_bytes_(max_page_bytes),
      on_page_loaded_(std::move(on_page_loaded)),
      page_bytes_(max_page_bytes / first_page_divisor + 1) {}

bool RowCopier::retain_key_spaces(const kv::KeySpaceSet& key_spaces) {
  if (request_ && !std::ranges::includes(key_spaces, request_->key_spaces)) request_.reset();
  return absl::erase_if(copies_,
                        [&](const auto& entry) { return !key_spaces.contains(entry.first); }) != 0;
}

bool RowCopier::add_key_spaces(const kv::KeySpaceSet& key_spaces) {
  const std::size_t old_count = copies_.size();
  for (const std::uint64_t key_space : key_spaces) {
    copies_.try_emplace(key_space, Copy{kv::encode_key_space(key_space)});
  }
  return copies_.size() != old_count;
}

std::optional<std::string> RowCopier::find_first_key(const kv::KeyRange& range) const try {
  std::optional<std::string> first_key;
  rows_.scan_rows(range, kv::ScanOrder::ascending, [&](std::string_view key, std::string_view) {
    first_key = key;
    return false;
  });
  return first_key;
} catch (const Error&) {
  return std::nullopt;  // The store has failed, and is discarded before the next message.
}

void RowCopier::update_loading() {
  const bool is_loading = std::ranges::any_of(
      copies_, [](const auto& entry) { return !entry.second.next_key.empty(); });
  if (std::exchange(is_loading_, is_loading) != is_loading) rows_.set_loading(is_loading);
}

void RowCopier::erase_uncopied_rows(LogIndex applied_index) {
  request_.reset();
  start_index_ = applied_index;
  update_loading();
  std::string erasures;
  // Even a range without rows may have deleted keys, which would hide the rows of its pages.
  for (const auto& [key_space, copy] : copies_) {
    if (copy.next_key.empty()) continue;
    kv::append_write(erasures, {kv::WriteKind::erase_range, copy.next_key,
                                kv::get_key_space_range(key_space).end});
  }
  kv::KeyRange unvisited{"\x01", "\xff"};
  while (const std::optional<std::string> key = find_first_key(unvisited)) {
    const std::uint64_t key_space = kv::get_key_space(*key);
    const kv::KeyRange range = kv::get_key_space_range(key_space);
    unvisited.begin = range.end;
    if (!copies_.contains(key_space))
      kv::append_write(erasures, {kv::WriteKind::erase_range, range.begin, range.end});
  }
  if (!erasures.empty()) rows_.apply_writes(std::move(erasures));
}

std::optional<proto::CopyRequest> RowCopier::start_request(TimePoint now, Random& random) {
  if (received_page_count_ - loaded_page_count_ >= max_loading_page_count) return std::nullopt;
  if (request_) {
    if (now - request_->start_time < request_timeout) return std::nullopt;
    page_bytes_ = page_bytes_ / 4 + 1;
  }
  proto::CopyRequest request;
  kv::KeySpaceSet key_spaces;
  for (const auto& [key_space, copy] : copies_) {
    if (copy.next_key.empty()) continue;
    *(key_spaces.empty() ? request.mutable_begin() : request.add_later_begins()) = copy.next_key;
    key_spaces.insert(key_space);
    if (key_spaces.size() == max_requested_key_space_count) break;
  }
  if (key_spaces.empty()) return std::nullopt;
  request_ = Request{random.draw_bits(), now, std::move(key_spaces)};
  request.set_request_id(request_->id);
  request.set_accepts_compression(true);
  request.set_min_index(start_index_);
  request.set_max_bytes(page_bytes_);
  return request;
}

// The store does not remember an erased range, so every later page must reflect it.
void RowCopier::record_writes(std::string_view writes, LogIndex log_index) {
  if (!is_loading_) return;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (write.kind != kv::WriteKind::erase_range) return;
    start_index_ = log_index;
    request_.reset();
  });
}

void RowCopier::receive_reply(proto::CopyReply& reply, TimePoint now) {
  if (!request_ || request_->id != reply.request_id()) return;
  Request request = *std::exchange(request_, std::nullopt);
  copied_bytes_ += reply.rows().size();
  if (!reply.next_key().empty() && now - request.start_time < request_timeout / 3) {
    page_bytes_ = std::min(2 * page_bytes_, max_page_bytes_);
  }
  // The page covers only the first of the requested key spaces.
  kv::KeySpaceSet& covered = request.key_spaces;
  if (reply.later_begin_count() >= covered.size()) {
    throw_error(error_code::data_corrupted, "a page has later_begin_count={} for {} key spaces",
                reply.later_begin_count(), covered.size());
  }
  covered.erase(std::next(covered.begin(), reply.later_begin_count() + 1), covered.end());
  ++received_page_count_;
  rows_.load_rows(std::move(*reply.mutable_rows()), lifetime_.bind_callback([this] {
    ++loaded_page_count_;
    on_page_loaded_();
  }));
  for (const std::uint64_t key_space : covered) {
    Copy& copy = copies_.at(key_space);
    copy.next_key = key_space == *covered.rbegin() ? reply.next_key() : "";
    copy.max_index = std::max<LogIndex>(copy.max_index, reply.max_index());
    copy.last_page_number = received_page_count_;
  }
  update_loading();
}

kv::KeySpaceSet RowCopier::list_complete_key_spaces(LogIndex applied_index) const {
  kv::KeySpaceSet key_spaces;
  for (const auto& [key_space, copy] : copies_) {
    if (copy.next_key.empty() && copy.max_index <= applied_index &&
        copy.last_page_number <= loaded_page_count_)
      key_spaces.insert(key_space);
  }
  return key_spaces;
}

void RowCopier::save_state(proto::MirrorState& state) const {
  for (const auto& [key_space, copy] : copies_) {
    proto::MirrorState::Copy& saved = *state.add_copies();
    saved.set_key_space(key_space);
    saved.set_next_key(copy.next_key);
  }
}

void RowCopier::restore_state(const proto::MirrorState& state) {
  for (const proto::MirrorState::Copy& saved : state.copies()) {
    copies_[saved.key_space()] = {saved.next_key()};
  }
}

}  // namespace interlock::mirror
