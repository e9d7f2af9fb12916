#include "sql/execute/span_reader.h"

#include "base/big_endian.h"
#include "sql/execute/row_codec.h"

namespace interlock::sql {

bool SpanReader::visit_rows(std::span<const KeySpan> spans) {
  const auto order = method_.is_descending ? kv::ScanOrder::descending : kv::ScanOrder::ascending;
  const auto visit = [this](std::string_view key, std::string_view value) {
    return visit_entry(key, value);
  };
  const bool is_primary = method_.index_position == 0;
  const kv::Access access = is_primary ? method_.access : method_.index_access;
  std::string value;
  for (std::size_t index = 0; index < spans.size() && !is_stopped_ && pause_key_.empty(); ++index) {
    const KeySpan& span = spans[method_.is_descending ? spans.size() - 1 - index : index];
    if (method_.peeks) {
      if (!span.is_point()) view_.peek_rows({span.begin, span.end}, order, visit);
      if (span.is_point() && view_.peek_row(span.begin, value)) visit_entry(span.begin, value);
    } else if (span.is_point() && is_primary && spans.size() > 1) {
      add_to_chunk(span.begin, get_index_entry_value(span.begin));
    } else if (is_primary && !visit_chunk()) {
      break;
    } else if (span.is_point()) {
      if (view_.read_row(span.begin, access, value)) visit_entry(span.begin, value);
    } else if (method_.locks_visited_keys_only) {
      view_.scan_leading_rows({span.begin, span.end}, access, order, visit);
    } else {
      view_.scan_rows({span.begin, span.end}, access, order, visit);
    }
  }
  return visit_chunk();
}

bool SpanReader::visit_entry(std::string_view key, std::string_view value) {
  if (method_.index_position == 0) {
    is_stopped_ = !visitor_(key, value);
  } else if (method_.peeks) {
    const std::string primary_key = get_primary_key_of_entry(table_, value);
    std::string row;
    is_stopped_ = view_.peek_row(primary_key, row) && !visitor_(primary_key, row);
  } else {
    return add_to_chunk(key, value);
  }
  return !is_stopped_ && check_pause(key);
}

bool SpanReader::add_to_chunk(std::string_view entry_key, std::string_view primary_key_suffix) {
  append_big_endian(chunk_bytes_, static_cast<std::uint64_t>(table_.get_primary_key().key_space),
                    kv::key_space_size);
  chunk_end_offsets_.push_back(chunk_bytes_.append(primary_key_suffix).size());
  if (chunk_end_offsets_.size() < std::min(get_chunk_size_(), max_chunk_size)) return true;
  return visit_chunk() && check_pause(entry_key);
}

bool SpanReader::visit_chunk() {
  if (chunk_end_offsets_.empty()) return !is_stopped_;
  std::vector<std::string_view> keys;
  keys.reserve(chunk_end_offsets_.size());
  std::size_t offset = 0;
  for (const std::size_t end_offset : chunk_end_offsets_) {
    keys.emplace_back(chunk_bytes_.data() + offset, end_offset - offset);
    offset = end_offset;
  }
  // The row of an index entry can be absent only in a run that lacks a lock, and is discarded.
  view_.read_rows(keys, method_.access, [&](std::string_view key, std::string_view row) {
    is_stopped_ = !visitor_(key, row);
    return !is_stopped_;
  });
  chunk_bytes_.clear();
  chunk_end_offsets_.clear();
  return !is_stopped_;
}

bool SpanReader::check_pause(std::string_view entry_key) {
  if (should_pause_ == nullptr || !*should_pause_) return true;
  pause_key_ = entry_key;
  return false;
}

}  // namespace interlock::sql
