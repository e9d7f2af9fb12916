#include "kv/write_batch.h"

#include <algorithm>
#include <cstdint>
#include <ranges>

#include "base/error.h"
#include "kv/varint.h"
#include "kv/write_reader.h"

namespace interlock::kv {

void append_write(std::string& batch, const Write& write) {
  batch.push_back(static_cast<char>(write.kind));
  append_field(batch, write.key);
  append_field(batch, write.value);
}

// The value has the sizes of the prefix and the suffix that both rows share, the bytes between them
// in `previous_row`, and then `row`.
void append_updated_row(std::string& batch, std::string_view key, std::string_view previous_row,
                        std::string_view row) {
  const std::size_t prefix_size = std::ranges::mismatch(row, previous_row).in1 - row.begin();
  std::string_view replaced = previous_row.substr(prefix_size);
  const std::size_t suffix_size =
      std::ranges::mismatch(row | std::views::reverse, replaced | std::views::reverse).in1 -
      row.rbegin();
  replaced.remove_suffix(suffix_size);
  std::string sizes;
  for (const std::size_t size : {prefix_size, suffix_size, replaced.size()}) {
    append_varint(sizes, size);
  }
  batch.push_back(static_cast<char>(WriteKind::updated_row));
  append_field(batch, key);
  append_varint(batch, sizes.size() + replaced.size() + row.size());
  batch.append(sizes).append(replaced).append(row);
}

std::string_view get_updated_row(const Write& write) {
  std::string_view value = write.value;
  consume_varint(value);
  consume_varint(value);
  consume_field(value);
  return value;
}

std::string get_previous_row(const Write& write) {
  std::string_view row = write.value;
  const std::uint64_t prefix_size = consume_varint(row);
  const std::uint64_t suffix_size = consume_varint(row);
  const std::string_view replaced = consume_field(row);
  if (std::max(prefix_size, suffix_size) > row.size()) throw_truncated_field();
  return std::string(row.substr(0, prefix_size))
      .append(replaced)
      .append(row.substr(row.size() - suffix_size));
}

void visit_writes(std::string_view batch, absl::FunctionRef<void(const Write&)> visitor) {
  while (!batch.empty()) visitor(consume_write(batch));
}

std::string_view get_leading_updates(std::string_view batch) {
  std::string_view rest = batch;
  while (rest.starts_with(static_cast<char>(WriteKind::update))) {
    rest.remove_prefix(1);
    consume_field(rest);
    consume_field(rest);
  }
  return batch.substr(0, batch.size() - rest.size());
}

std::optional<std::string_view> find_put_row(std::string_view batch, std::string_view key) {
  while (!batch.empty()) {
    const bool is_put = consume_varint(batch) == static_cast<std::uint64_t>(WriteKind::put);
    const std::string_view written_key = consume_field(batch);
    const std::string_view value = consume_field(batch);
    if (is_put && written_key >= key)
      return written_key == key ? std::optional(value) : std::nullopt;
  }
  return std::nullopt;
}

void visit_key_space(std::string_view batch, std::string_view key_space,
                     absl::FunctionRef<void(const Write&)> visitor) {
  while (!batch.empty()) {
    const Write write = consume_write(batch);
    if (write.kind != WriteKind::put && write.kind != WriteKind::erase) continue;
    if (write.key.starts_with(key_space)) {
      visitor(write);
    } else if (write.key > key_space) {
      return;
    }
  }
}

void visit_stored_writes(std::string_view batch, absl::FunctionRef<void(const Write&)> visitor) {
  while (!batch.empty()) {
    if (const std::optional<Write> write = get_stored_write(consume_write(batch))) visitor(*write);
  }
}

}  // namespace interlock::kv
