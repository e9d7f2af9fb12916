#pragma once

#include <fmt/format.h>

#include "proto/operation.pb.h"

namespace interlock::kv {

// Appends one row with the text form of each of `values`.
template <typename... Values>
proto::TextRow& add_text_row(proto::TextTable& table, const Values&... values) {
  proto::TextRow& row = *table.add_rows();
  (row.add_values(fmt::to_string(values)), ...);
  return row;
}

}  // namespace interlock::kv
