#pragma once

#include <exception>
#include <functional>
#include <string>
#include <string_view>

#include "base/error.h"

namespace interlock::storage {

// The exit status of a node that stop_process() ended (EX_IOERR).
inline constexpr int storage_failure_exit_status = 74;

// Its message states `cause` and how the operator repairs the node. For a file outside a data
// directory, report only `cause`.
struct StorageError : Error {
  StorageError(std::string_view error_code, std::string_view error_cause, std::string_view repair);

  std::string cause;
};

StorageError make_io_error(std::string_view cause);
StorageError make_disk_full_error(std::string_view cause);
StorageError make_corruption_error(std::string_view cause);
// For a log whose end is lost, which a forced recovery can accept.
StorageError make_lost_log_error(std::string_view cause);

// Prints `failure` and ends the process at once. After a failed write or fsync the state of the
// page cache is unknown, so nothing is retried and nothing more is acknowledged.
[[noreturn]] void stop_process(const std::exception& failure);

// Called on the thread that failed. It is stop_process() unless the data can be rebuilt.
using FailureHandler = std::function<void(const std::exception&)>;

}  // namespace interlock::storage
