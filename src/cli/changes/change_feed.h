#pragma once

#include <optional>
#include <string>
#include <vector>

namespace interlock::cli {

struct FeedOptions {
  std::optional<std::string> cursor;
  bool has_initial_scan = false;  // Only without a cursor.
  // A consumer stores a cursor some time after it is printed, so the sites keep the log for the
  // cursors of this long.
  unsigned consumer_delay_seconds = 60;
};

// Prints the change feed of docs/changes.md to stdout, until it throws.
[[noreturn]] void print_changes(const std::vector<std::string>& connection_strings,
                                const FeedOptions& options);

}  // namespace interlock::cli
