#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string_view>

#include "kv/row_store.h"
#include "kv/write_batch.h"

namespace interlock::storage {

// As kv::KeyRange, without copies.
struct KeyBounds {
  bool is_empty() const { return begin >= end; }

  std::string_view begin;
  std::string_view end;
};

// Reads puts and erases with distinct keys, within some bounds and in some order.
class Cursor {
 public:
  virtual ~Cursor() = default;
  // Returns the next writes, or none at the end. They are valid until the next call, and ascend
  // even if the chunks descend.
  virtual std::span<const kv::Write> read_chunk() = 0;
};

// Visits each key's write from the first of `cursors` that has one, in their common `order`.
// Returns false if `visitor` does, which ends the merge.
bool merge_cursors(std::span<const std::unique_ptr<Cursor>> cursors, kv::ScanOrder order,
                   absl::FunctionRef<bool(const kv::Write&)> visitor);

}  // namespace interlock::storage
