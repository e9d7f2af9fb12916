#pragma once

#include <exception>
#include <string_view>

#include "base/error.h"

namespace interlock::storage {

// The exit status of a node that stop_process() ended (EX_IOERR).
inline constexpr int storage_failure_exit_status = 74;

// Each message states `cause` and how the operator repairs the node.
Error make_io_error(std::string_view cause);
Error make_disk_full_error(std::string_view cause);
Error make_corruption_error(std::string_view cause);

// Prints `failure` and ends the process at once. After a failed write or fsync the state of the
// page cache is unknown, so nothing is retried and nothing more is acknowledged.
[[noreturn]] void stop_process(const std::exception& failure);

}  // namespace interlock::storage
