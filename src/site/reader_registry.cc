#include "site/reader_registry.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <tuple>

#include "kv/text_table.h"

namespace interlock::site {
namespace {

using proto::LogReader;

constexpr Duration reader_record_interval = 1s;
constexpr Duration reader_timeout = 24h;
// A program of cluster version 2 has no id that outlasts its process.
constexpr Duration anonymous_reader_timeout = 15min;
constexpr int max_reader_count = 64;
// Stands for all readers that the list has no room for. Their own ids are odd.
constexpr std::uint32_t overflow_reader_id = UINT32_MAX - 1;

bool erase_readers(proto::LogReaders& list, absl::FunctionRef<bool(const LogReader&)> predicate) {
  auto& readers = *list.mutable_readers();
  const int count = readers.size();
  readers.erase(std::remove_if(readers.begin(), readers.end(), predicate), readers.end());
  return readers.size() != count;
}

Duration get_age(std::int64_t time_us, WallTime now) {
  return std::max(now - WallTime(Duration(time_us)), Duration::zero());
}

// Moves what one reader needs to the overflow entry, so that a full list costs no reader its log.
void merge_idlest_reader(proto::LogReaders& list) {
  auto& readers = *list.mutable_readers();
  const auto idlest = std::ranges::min_element(readers, {}, [](const LogReader& reader) {
    return std::tuple(reader.id() == overflow_reader_id, reader.kind(), reader.heard_time_us());
  });
  const auto overflow = std::ranges::find(readers, overflow_reader_id, &LogReader::id);
  if (overflow == readers.end()) return idlest->set_id(overflow_reader_id);
  if (idlest->retains_log()) {
    if (!overflow->retains_log() || idlest->needed_index() < overflow->needed_index())
      overflow->set_needed_index(idlest->needed_index());
    overflow->set_retains_log(true);
    overflow->set_kind(std::max(overflow->kind(), idlest->kind()));
    overflow->set_heard_time_us(std::max(overflow->heard_time_us(), idlest->heard_time_us()));
  }
  readers.erase(idlest);
}

}  // namespace

LogIndex get_needed_index(const proto::LogReaders& readers) {
  LogIndex index = UINT64_MAX;
  for (const LogReader& reader : readers.readers()) {
    if (reader.retains_log()) index = std::min<LogIndex>(index, reader.needed_index());
  }
  return index;
}

void ReaderRegistry::update_reader(LogReader reader, WallTime now) {
  reader.set_heard_time_us(now.time_since_epoch().count());
  reader.set_retains_log(reader.kind() != LogReader::BACKUP);
  has_changed_ = true;
  auto& readers = *readers_.mutable_readers();
  for (LogReader& known : readers) {
    if (known.id() != reader.id() || known.kind() != reader.kind()) continue;
    // A restarted reader reports no time until it has processed a page.
    if (reader.processed_time_us() == 0) reader.set_processed_time_us(known.processed_time_us());
    known = std::move(reader);
    return;
  }
  while (readers.size() >= max_reader_count) merge_idlest_reader(readers_);
  if (reader.processed_time_us() == 0) reader.set_processed_time_us(reader.heard_time_us());
  *readers.Add() = std::move(reader);
  record_time_ = {};
}

bool ReaderRegistry::drop_reader(std::uint32_t reader_id) {
  has_changed_ = true;
  record_time_ = {};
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
  if (!has_changed_ || std::chrono::abs(now - record_time_) < reader_record_interval)
    return std::nullopt;
  has_changed_ = false;
  record_time_ = now;
  return readers_;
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
