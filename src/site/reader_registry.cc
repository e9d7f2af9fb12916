#include "site/reader_registry.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "kv/text_table.h"
#include "site/log_page.h"

namespace interlock::site {
namespace {

using proto::LogReader;

constexpr Duration record_interval = 1s;
constexpr Duration reader_timeout = 24h;
// A program of cluster version 2 has no id that outlasts its process.
constexpr Duration anonymous_reader_timeout = 15min;
constexpr Duration stopped_reader_age = 5s;
constexpr int max_reader_count = 64;

bool erase_readers(proto::LogReaders& list, absl::FunctionRef<bool(const LogReader&)> predicate) {
  auto& readers = *list.mutable_readers();
  const int count = readers.size();
  readers.erase(std::remove_if(readers.begin(), readers.end(), predicate), readers.end());
  return readers.size() != count;
}

Duration get_age(std::int64_t time_us, WallTime now) {
  return std::max(now - WallTime(Duration(time_us)), Duration::zero());
}

}  // namespace

LogIndex get_needed_index(const proto::LogReaders& readers) {
  LogIndex index = UINT64_MAX;
  for (const LogReader& reader : readers.readers()) {
    if (reader.retains_log()) index = std::min<LogIndex>(index, reader.needed_index());
  }
  return index;
}

LogReader* ReaderRegistry::find_reader(const LogReader& reader) {
  for (LogReader& known : *readers_.mutable_readers()) {
    if (known.id() == reader.id() && known.kind() == reader.kind()) return &known;
  }
  return nullptr;
}

void ReaderRegistry::update_reader(LogReader reader, WallTime now) {
  reader.set_heard_time_us(now.time_since_epoch().count());
  reader.set_retains_log(reader.kind() != LogReader::BACKUP);
  LogReader* known = find_reader(reader);
  if (known == nullptr) return add_reader(std::move(reader));
  // A restarted reader reports no time until it has processed a page.
  if (reader.processed_time_us() == 0) reader.set_processed_time_us(known->processed_time_us());
  *known = std::move(reader);
  has_changed_ = true;
}

void ReaderRegistry::inherit_reader(LogReader reader) {
  if (LogReader* known = find_reader(reader)) {
    if (reader.heard_time_us() <= known->heard_time_us()) return;
    known->set_heard_time_us(reader.heard_time_us());
    has_changed_ = true;
  } else if (!dropped_ids_.contains(reader.id())) {
    reader.set_needed_index(reader.kind() == LogReader::FEED ? readers_.inactive_index() : 0);
    add_reader(std::move(reader));
  }
}

void ReaderRegistry::set_inactive_index(LogIndex index) {
  readers_.set_inactive_index(index);
  for (LogReader& reader : *readers_.mutable_readers()) {
    if (reader.kind() == LogReader::FEED) reader.set_needed_index(index);
  }
  has_changed_ = true;
}

void ReaderRegistry::add_reader(LogReader reader) {
  has_changed_ = true;
  auto& readers = *readers_.mutable_readers();
  if (readers.size() == max_reader_count) {
    readers.erase(std::ranges::min_element(readers, {}, [](const LogReader& known) {
      return std::pair(known.kind(), known.heard_time_us());
    }));
  }
  if (reader.processed_time_us() == 0) reader.set_processed_time_us(reader.heard_time_us());
  *readers.Add() = std::move(reader);
  record_time_ = {};
}

bool ReaderRegistry::drop_reader(std::uint32_t reader_id) {
  has_changed_ = true;
  record_time_ = {};
  dropped_ids_.insert(reader_id);
  return erase_readers(readers_, [&](const LogReader& reader) {
    return reader.id() == reader_id && reader.kind() != LogReader::BACKUP;
  });
}

std::optional<proto::LogReaders> ReaderRegistry::take_record(WallTime now) {
  for (LogReader& reader : *readers_.mutable_readers()) {
    const Duration timeout =
        reader.kind() == LogReader::ANONYMOUS ? anonymous_reader_timeout : reader_timeout;
    if (reader.retains_log() && get_age(reader.heard_time_us(), now) > timeout) {
      reader.set_retains_log(false);
      has_changed_ = true;
    }
  }
  // An archive stays listed, or the alert on its lag would end by itself.
  erase_readers(readers_, [](const LogReader& reader) {
    return !reader.retains_log() &&
           (reader.kind() == LogReader::ANONYMOUS || reader.kind() == LogReader::FEED);
  });
  if (!has_changed_ || std::chrono::abs(now - record_time_) < record_interval) return std::nullopt;
  has_changed_ = false;
  record_time_ = now;
  return readers_;
}

std::string ReaderRegistry::describe_awaited_reader(WallTime now) const {
  const LogReader* awaited = nullptr;  // The one that has been silent for longest.
  for (const LogReader& reader : readers_.readers()) {
    if (!reader.retains_log() || reader.needed_index() == released_index) continue;
    if (awaited == nullptr || reader.heard_time_us() < awaited->heard_time_us()) awaited = &reader;
  }
  if (awaited == nullptr) return {};
  const char* kind = awaited->kind() == LogReader::FEED      ? "change feed"
                     : awaited->kind() == LogReader::ARCHIVE ? "archive"
                                                             : "log reader";
  if (get_age(awaited->heard_time_us(), now) < stopped_reader_age)
    return fmt::format("{} {} to release the log", kind, awaited->id());
  return fmt::format("{0} {1}, which has stopped: resume it, or run interlock_drop_log_reader({1})",
                     kind, awaited->id());
}

proto::TextTable ReaderRegistry::get_reader_rows(SiteId site, LogIndex applied_index,
                                                 WallTime now) const {
  proto::TextTable table;
  for (const LogReader& reader : readers_.readers()) {
    const char* kind = reader.kind() == LogReader::FEED      ? "changes"
                       : reader.kind() == LogReader::ARCHIVE ? "archive"
                       : reader.kind() == LogReader::BACKUP  ? "backup"
                                                             : "";
    const std::uint64_t needed_index =
        reader.retains_log() ? std::min<LogIndex>(reader.needed_index(), applied_index)
                             : applied_index;
    kv::add_text_row(table, site, reader.id(), kind,
                     to_milliseconds(get_age(reader.processed_time_us(), now)),
                     to_milliseconds(get_age(reader.heard_time_us(), now)),
                     applied_index.get_value() - needed_index);
  }
  return table;
}

}  // namespace interlock::site
