#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "base/error.h"

namespace interlock::kv {

inline constexpr std::string_view discarded_results_message =
    "the transaction may have committed, but the node has no memory for its results";

// The error of a commit round whose reply the node could not queue.
inline Error make_discarded_results_error(const Error& cause) {
  Error error(error_code::statement_completion_unknown, std::string(discarded_results_message));
  error.detail = fmt::format("{}: {}", cause.code, cause.message);
  return error;
}

inline bool has_discarded_results(const Error& error) {
  return !error.is_raised && error.message == discarded_results_message &&
         error.code == error_code::statement_completion_unknown;
}

}  // namespace interlock::kv
