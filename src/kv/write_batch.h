#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

namespace interlock::kv {

enum class WriteKind : char {
  put = 1,
  erase = 2,
  erase_range = 3,
  // An update changes some columns (kv/column_update.h). It is
  // not idempotent, so row stores ignore it: the record that commits it also has an updated_row,
  // which the leader computed from all earlier records. Versions ignore that one instead, because
  // it can include commits with later timestamps, and lack some with earlier ones.
  update = 4,
  updated_row = 5,
};

struct Write {
  WriteKind kind;
  std::string_view key;
  std::string_view value;  // The row for put, the end key for erase_range.
};

// A write batch is a string of writes, each encoded as: kind, varint key size, key, varint value
// size, value. Later writes replace earlier ones, and batches can be concatenated.
void append_write(std::string& batch, const Write& write);
// Appends the updated_row of an update that turned `previous_row` into `row`.
void append_updated_row(std::string& batch, std::string_view key, std::string_view previous_row,
                        std::string_view row);

// The functions below throw Error if their input is malformed.

// Visits the writes of `batch` in order. The views point into `batch`.
void visit_writes(std::string_view batch, absl::FunctionRef<void(const Write&)> visitor);
// As visit_writes(), for a row store: omits each update, and presents each updated_row as a put.
void visit_stored_writes(std::string_view batch, absl::FunctionRef<void(const Write&)> visitor);

// Returns the updates with which `batch` begins, without reading the rest. A transaction's batch
// has no others.
std::string_view get_leading_updates(std::string_view batch);

// Returns the row that a transaction's `batch` puts at `key`. Its puts are sorted, so this reads
// none after `key`.
std::optional<std::string_view> find_put_row(std::string_view batch, std::string_view key);

// Visits the puts and erases of a transaction's `batch` in `key_space`, and reads no later one.
void visit_key_space(std::string_view batch, std::string_view key_space,
                     absl::FunctionRef<void(const Write&)> visitor);

// Return the row after and before `write`, an updated_row, in log order.
std::string_view get_updated_row(const Write& write);
std::string get_previous_row(const Write& write);

}  // namespace interlock::kv
