#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kv/operation_executor.h"
#include "sql/catalog/descriptors.h"
#include "sql/execute/key_span.h"

namespace interlock::sql {

struct ScanMethod {
  std::uint32_t index_position = 0;
  bool is_descending = false;
  kv::Access access = kv::Access::shared;
  kv::Access index_access = kv::Access::shared;  // To the entries of a secondary index.
  bool locks_visited_keys_only = false;
  bool peeks = false;  // It takes no lock.
};

// Visits the table rows that spans of one index select, for one run of a scan.
class SpanReader {
 public:
  static constexpr std::uint64_t max_chunk_size = 64;

  // `get_chunk_size` returns how many more rows may be read before one is visited. The scan pauses
  // once `*should_pause` is true. The arguments must outlive the reader.
  SpanReader(kv::TransactionView& view, const Table& table, ScanMethod method,
             kv::RowVisitor visitor, absl::FunctionRef<std::uint64_t()> get_chunk_size,
             const bool* should_pause = nullptr)
      : view_(view),
        table_(table),
        method_(method),
        visitor_(visitor),
        get_chunk_size_(get_chunk_size),
        should_pause_(should_pause) {}

  // Returns false if `visitor` did. Throws Error.
  bool visit_rows(std::span<const KeySpan> spans);
  // After a pause, the last key of the index that it passed. Otherwise empty.
  std::string& get_pause_key() { return pause_key_; }

 private:
  bool visit_entry(std::string_view key, std::string_view value);
  bool add_to_chunk(std::string_view entry_key, std::string_view primary_key_suffix);
  bool visit_chunk();
  bool check_pause(std::string_view entry_key);

  kv::TransactionView& view_;
  const Table& table_;
  ScanMethod method_;
  kv::RowVisitor visitor_;
  absl::FunctionRef<std::uint64_t()> get_chunk_size_;
  const bool* should_pause_;
  bool is_stopped_ = false;  // By `visitor_`.
  std::string pause_key_;
  // The primary keys of rows to read together.
  std::string chunk_bytes_;
  std::vector<std::size_t> chunk_end_offsets_;
};

}  // namespace interlock::sql
