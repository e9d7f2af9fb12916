#pragma once

#include <optional>
#include <string>
#include <vector>

namespace interlock::cli {

struct FeedOptions {
  std::optional<std::string> cursor;
  bool has_initial_scan = false;  // Only without a cursor.
};

// Prints the change feed of docs/changes.md to stdout, until it throws.
[[noreturn]] void print_changes(const std::vector<std::string>& connection_strings,
                                const FeedOptions& options);

}  // namespace interlock::cli
