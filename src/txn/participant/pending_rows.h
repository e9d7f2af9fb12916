#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>
#include <string>

#include "base/ids.h"

namespace interlock::txn {

// A row as it will be if the prepared transaction `writer` commits; nullopt if it will be absent.
struct PendingRow {
  TransactionId writer;
  std::optional<std::string> row;
};
using PendingRows = absl::btree_map<std::string, PendingRow, std::less<>>;

}  // namespace interlock::txn
