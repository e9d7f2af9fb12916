#include "raft/log.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"

namespace interlock::raft {
namespace {

constexpr std::size_t entry_overhead_bytes = 64;
constexpr std::size_t max_read_bytes = std::size_t{1} << 20;

}  // namespace

std::size_t get_entry_size(const LogEntry& entry) {
  return entry.payload->size() + entry_overhead_bytes;
}

Log::Log(LogStore& store, LogPosition checkpoint, const Configuration& configuration)
    : store_(store), configurations_{configuration} {
  const RecoveredLog recovered = store.take_recovered_log();
  hard_state_ = recovered.hard_state;
  hard_state_.term = std::max(hard_state_.term, checkpoint.term);

  auto term = recovered.terms.begin();
  LogPosition base;
  if (recovered.first_index == checkpoint.index + 1) {
    base = checkpoint;
  } else if (term == recovered.terms.end()) {
    base.index = recovered.first_index - 1;  // Its term is unknown, so it matches no leader's.
  } else if (recovered.first_index > 1) {
    // The term before the first stored entry is unknown, so that entry becomes the base.
    base = {*term++, recovered.first_index};
  }
  term_starts_ = {base};
  last_index_ = base.index;
  for (; term != recovered.terms.end(); ++term) append_term(*term);
  flushed_index_ = durable_index_ = last_index_;
  for (const auto& [index, payload] : recovered.configurations) {
    if (index <= checkpoint.index) continue;
    configurations_.push_back(decode_configuration(payload).configuration);
  }
  if (contains(checkpoint)) return;
  if (last_index_ < checkpoint.index) {
    backfill_end_ = checkpoint;
    return;
  }

  if (recovered.first_index > checkpoint.index + 1) {
    // The rows are older than the log, so the entries in between are lost.
    HardState hard_state = hard_state_;
    hard_state.is_initialized = false;
    set_hard_state(hard_state);
    flush();
  }
  reset(checkpoint, configuration);
}

void Log::set_hard_state(const HardState& hard_state) {
  if (hard_state == hard_state_) return;
  hard_state_ = hard_state;
  is_hard_state_flushed_ = false;
}

bool Log::is_hard_state_durable() const {
  return is_hard_state_flushed_ &&
         std::ranges::none_of(pending_writes_, &PendingWrite::has_hard_state);
}

LogPosition Log::get_term_start(LogIndex index) const {
  CHECK(index >= get_base_index());
  CHECK(index <= last_index_);
  return *std::prev(std::ranges::upper_bound(term_starts_, index, {}, &LogPosition::index));
}

bool Log::contains(LogPosition position) const {
  return position.index >= get_base_index() && position.index <= last_index_ &&
         get_term(position.index) == position.term;
}

const Configuration& Log::get_configuration(LogIndex index) const {
  CHECK(index >= configurations_.front().index);
  return *std::prev(std::ranges::upper_bound(configurations_, index, {}, &Configuration::index));
}

LogIndex Log::get_implied_commit_index() const {
  return configurations_.size() < 2 ? LogIndex{} : configurations_.rbegin()[1].index;
}

void Log::append_term(Term term) {
  ++last_index_;
  if (term != term_starts_.back().term) term_starts_.push_back({term, last_index_});
}

LogIndex Log::append(LogEntry entry) {
  // The checkpoint's configuration supersedes those of a backfill.
  if (!is_backfilling() && starts_with_configuration(*entry.payload)) {
    configurations_.push_back(decode_configuration(*entry.payload).configuration);
  }
  append_term(entry.term);
  cache_bytes_ += get_entry_size(entry);
  cache_.push_back(std::move(entry));
  return last_index_;
}

void Log::truncate_suffix(LogIndex first_index) {
  CHECK(first_index > get_base_index());
  for (; last_index_ >= first_index && !cache_.empty(); --last_index_) {
    cache_bytes_ -= get_entry_size(cache_.back());
    cache_.pop_back();
  }
  last_index_ = std::min(last_index_, first_index - 1);
  while (term_starts_.back().index > last_index_) term_starts_.pop_back();
  while (configurations_.size() > 1 && configurations_.back().index > last_index_)
    configurations_.pop_back();
  flushed_index_ = std::min(flushed_index_, last_index_);
  durable_index_ = std::min(durable_index_, last_index_);
  // The completion of an earlier write says nothing about the entries that replace its own.
  for (PendingWrite& write : pending_writes_) {
    write.last_index = std::min(write.last_index, last_index_);
  }
  ++generation_;
}

void Log::truncate_prefix(LogIndex base_index) {
  if (base_index <= get_base_index()) return;
  CHECK(base_index <= durable_index_);
  const LogPosition base{get_term(base_index), base_index};
  std::erase_if(term_starts_, [&](LogPosition start) { return start.index <= base_index; });
  term_starts_.insert(term_starts_.begin(), base);
  shrink_cache(base_index, 0);
  store_.truncate_prefix(base_index);  // The base entry stays, for its term.
}

void Log::reset(LogPosition base, Configuration configuration) {
  configurations_ = {configuration};
  term_starts_ = {base};
  backfill_end_ = {};
  last_index_ = flushed_index_ = durable_index_ = base.index;
  cache_.clear();
  cache_bytes_ = 0;
  for (PendingWrite& write : pending_writes_) write.last_index = 0;
  ++generation_;
  write_handler_();
  // If a crash comes first, the constructor repeats the reset.
  store_.reset(base.index + 1, [] {});
}

void Log::start_backfill(LogPosition base, LogPosition checkpoint, Configuration configuration) {
  reset(base, configuration);
  backfill_end_ = checkpoint;
}

void Log::cancel_backfill() {
  if (is_backfilling()) reset(backfill_end_, get_latest_configuration());
}

void Log::flush() {
  if (is_hard_state_flushed_ && flushed_index_ == last_index_) return;
  LogWrite write;
  if (!is_hard_state_flushed_) write.hard_state = hard_state_;
  write.first_index = flushed_index_ + 1;
  write.is_only_copy = get_latest_configuration().get_established_voters().size() == 1;
  write.entries.assign(cache_.end() - static_cast<std::ptrdiff_t>(last_index_ - flushed_index_),
                       cache_.end());
  pending_writes_.push_back({last_index_, !is_hard_state_flushed_});
  is_hard_state_flushed_ = true;
  flushed_index_ = last_index_;
  write_handler_();
  store_.append(std::move(write), lifetime_.bind_callback([this] {
    durable_index_ = std::max(durable_index_, pending_writes_.front().last_index);
    pending_writes_.pop_front();
  }));
}

void Log::shrink_cache(LogIndex last_index, std::size_t max_bytes) {
  last_index = std::min(last_index, durable_index_);
  while (cache_bytes_ > max_bytes && get_first_cached_index() <= last_index) {
    cache_bytes_ -= get_entry_size(cache_.front());
    cache_.pop_front();
  }
}

const LogEntry* LogCursor::fetch_entry(LogIndex index) {
  const LogEntry* entry = fetch_stored_entry(index);
  if (entry == nullptr || !starts_with_configuration(*entry->payload)) return entry;
  empty_entry_ = {entry->term, std::make_shared<const std::string>()};
  return &empty_entry_;
}

const LogEntry* LogCursor::fetch_stored_entry(LogIndex index) {
  CHECK(index > log_.get_base_index());
  CHECK(index <= log_.last_index_);
  const LogIndex first_cached_index = log_.get_first_cached_index();
  if (index >= first_cached_index) {
    read_ahead_.reset();
    return &log_.cache_[index - first_cached_index];
  }
  if (is_reading()) return nullptr;
  if (read_ahead_ && read_ahead_->generation == log_.generation_ &&
      index >= read_ahead_->first_index &&
      index - read_ahead_->first_index < read_ahead_->entries->size()) {
    return &(*read_ahead_->entries)[index - read_ahead_->first_index];
  }
  read_ahead_ = std::make_shared<ReadAhead>(ReadAhead{log_.generation_, index, std::nullopt});
  log_.store_.read_entries(
      index, first_cached_index - 1, max_read_bytes,
      [weak_read_ahead = std::weak_ptr(read_ahead_), &log = log_](std::vector<LogEntry> entries) {
        const auto read_ahead = weak_read_ahead.lock();
        if (!read_ahead) return;
        if (read_ahead->first_index <= log.get_base_index()) entries.clear();
        read_ahead->entries = std::move(entries);
      });
  return nullptr;
}

}  // namespace interlock::raft
