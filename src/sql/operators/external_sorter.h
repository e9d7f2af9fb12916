#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/operators/key_table.h"
#include "sql/operators/spool.h"

namespace interlock::sql {

// Appends an encoding of `values` whose byte order is that of `keys`.
void append_sort_key(std::span<const SortKey> keys, std::span<const Value> values,
                     std::string& key);

// A stable sort of records by the bytes of their keys. When its memory is refused it writes a
// sorted run to disk, and in the end it merges the runs.
class ExternalSorter {
 public:
  // Returns false to end the visit. The views are valid during the call.
  using Visitor = absl::FunctionRef<bool(std::string_view key, std::string_view payload)>;

  // It may discard the records after the first `limit`.
  explicit ExternalSorter(Frame& frame, std::uint64_t limit = no_row_limit)
      : frame_(frame), grant_(frame), limit_(limit) {}

  // False if the limit certainly discards a record with `key`.
  bool accepts_key(std::string_view key) const { return !last_kept_key_ || key < *last_kept_key_; }
  void add_record(std::string_view key, std::string_view payload);
  // Keeps accepts_key() nearly exact if it follows each record, for some more sorting.
  void update_cutoff() {
    if (entries_.size() / (last_kept_key_ ? 2 : 1) >= limit_) discard_excess_entries();
  }
  // Call it once, after the last record. Returns false if `visitor` did.
  bool visit_sorted(Visitor visitor);

  bool is_empty() const { return entries_.empty() && runs_.empty(); }
  // Of the records in memory.
  std::size_t get_byte_count() const {
    return arena_.get_byte_count() + 2 * entries_.size() * sizeof(Entry);
  }

 private:
  struct Entry {
    std::string_view get_key() const { return {bytes, key_size}; }
    std::string_view get_payload() const { return {bytes + key_size, payload_size}; }

    std::uint64_t key_prefix;  // Most comparisons need no other memory.
    const char* bytes;
    std::uint32_t key_size;
    std::uint32_t payload_size;
  };

  void sort_entries();
  void discard_excess_entries();
  void write_run();
  bool merge_runs(Visitor visitor);

  Frame& frame_;
  MemoryGrant grant_;
  std::uint64_t limit_;
  std::optional<std::string> last_kept_key_;
  Arena arena_;
  std::vector<Entry> entries_;
  std::vector<Spool> runs_;
};

}  // namespace interlock::sql
