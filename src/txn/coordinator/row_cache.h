#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "kv/operation_executor.h"
#include "proto/lock_report.pb.h"
#include "proto/operation.pb.h"
#include "txn/deferred_operations.h"

namespace interlock::txn {

// The rows that one transaction has locked at one remote site, as of that site's last reply and
// under the writes that were deferred since. Nobody else can change them, so an operation that
// reads only these rows gives the same result here as there. Not thread-safe.
class RowCache {
 public:
  // `encoded_report` is the proto::LockReport of the site's reply, or empty.
  void replace_rows(std::string encoded_report);
  const std::string& get_encoded_report() const { return encoded_report_; }

  // Runs `encoded_part`, defers it, and returns its encoded proto::PartResult. Returns nullopt if
  // the part must run at its site, as it must to report an error. The rows are then forgotten.
  std::optional<std::string> run_part(std::string_view encoded_part,
                                      kv::OperationExecutor& executor);

  // Defers `encoded_part`, which has one operation without a program.
  void defer_locks(std::string_view encoded_part);
  // Defers `operations` as the first ones, and forgets the rows, which lack their writes.
  void defer_speculative_operations(DeferredOperations operations);
  const DeferredOperations& get_deferred_operations() const { return deferred_; }
  DeferredOperations take_deferred_operations() { return std::exchange(deferred_, {}); }

 private:
  std::string encoded_report_;
  std::optional<proto::LockReport> rows_;  // Parsed on first use.
  DeferredOperations deferred_;
};

}  // namespace interlock::txn
