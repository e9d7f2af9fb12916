#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

namespace interlock::kv {

enum class WriteKind : char { put = 1, erase = 2, erase_range = 3 };

struct Write {
  WriteKind kind;
  std::string_view key;
  std::string_view value;  // The row for put, the end key for erase_range.
};

// A write batch is a string of writes, each encoded as: kind, varint key size, key, varint value
// size, value. Later writes replace earlier ones, and batches can be concatenated.
void append_write(std::string& batch, const Write& write);

// Visits the writes of `batch` in order. The views point into `batch`. Throws Error if it is
// malformed.
void visit_writes(std::string_view batch, absl::FunctionRef<void(const Write&)> visitor);

}  // namespace interlock::kv
