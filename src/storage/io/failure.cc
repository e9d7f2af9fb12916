#include "storage/io/failure.h"

#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>

namespace interlock::storage {

StorageError::StorageError(std::string_view error_code, std::string_view error_cause,
                           std::string_view repair)
    : Error(error_code, fmt::format("{}. {}", error_cause, repair)), cause(error_cause) {}

StorageError make_io_error(std::string_view cause) {
  return {error_code::io_error, cause,
          "Check the disk and the permissions, then restart the node. If the disk is damaged, "
          "restart the node with an empty data directory; it then copies the data from the other "
          "nodes of its site"};
}

StorageError make_disk_full_error(std::string_view cause) {
  return {error_code::disk_full, cause,
          "Free disk space outside the data directory or enlarge the disk, then restart the node. "
          "No acknowledged data is lost"};
}

StorageError make_corruption_error(std::string_view cause) {
  return {error_code::data_corrupted, cause,
          "The data directory is corrupt. Move it away and restart the node with an empty one; it "
          "then copies the data from the other nodes of its site. If the site has no other node, "
          "restore a backup"};
}

StorageError make_lost_log_error(std::string_view cause) {
  return {error_code::data_corrupted, cause,
          "Put the log's files back if they exist. Otherwise move the data directory away and "
          "restart the node with an empty one; it then copies the data from the other nodes of its "
          "site. If the site has no other node, restore a backup, or start the node once with "
          "--force-recovery to accept the loss of the newest commits"};
}

void stop_process(const std::exception& failure) {
  std::fprintf(stderr, "fatal storage failure: %s\n", failure.what());
  std::_Exit(storage_failure_exit_status);
}

}  // namespace interlock::storage
