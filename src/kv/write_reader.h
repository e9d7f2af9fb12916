#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "kv/varint.h"
#include "kv/write_batch.h"

// The steps of visit_writes() and visit_stored_writes(), for loops that cannot afford their calls.
namespace interlock::kv {

// Removes the first write from `batch`. The views point into it. Throws Error if it is malformed.
inline Write consume_write(std::string_view& batch) {
  const std::uint64_t kind = consume_varint(batch);
  if (kind < 1 || kind > static_cast<std::uint64_t>(WriteKind::updated_row)) {
    throw Error(error_code::data_corrupted, "write batch has kind=" + std::to_string(kind));
  }
  const std::string_view key = consume_field(batch);
  return {static_cast<WriteKind>(kind), key, consume_field(batch)};
}

// Returns what `write` does to a row store.
inline std::optional<Write> get_stored_write(const Write& write) {
  if (write.kind == WriteKind::update) return std::nullopt;
  if (write.kind != WriteKind::updated_row) return write;
  return Write{WriteKind::put, write.key, get_updated_row(write)};
}

}  // namespace interlock::kv
