#pragma once

#include <fmt/core.h>

#include <exception>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "base/error_codes.h"

namespace interlock {

// A failure with a SQLSTATE. Components return it as a value; within the SQL layer, the storage
// layer and the command line it is thrown.
struct Error : std::exception {
  Error(std::string_view error_code, std::string error_message)
      : code(error_code), message(std::move(error_message)) {}

  const char* what() const noexcept override { return message.c_str(); }

  // True if the transaction did not commit and the client should run it again.
  bool is_retryable() const {
    return code == error_code::serialization_failure || code == error_code::deadlock_detected;
  }

  std::string code;
  std::string message;
  std::string detail;
  std::string hint;
  std::string table_name;
  std::string column_name;
  std::string constraint_name;
  int position = 0;        // Character offset in the statement, from 1. 0 means none.
  bool is_raised = false;  // RAISE supplied its text.
};

// Throws an Error with `code` and a formatted message.
template <typename... Arguments>
[[noreturn]] void throw_error(std::string_view code, fmt::format_string<Arguments...> format,
                              Arguments&&... arguments) {
  throw Error(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// A value or an Error.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::move(value)) {}
  Result(Error error) : state_(std::move(error)) {}

  bool has_value() const { return state_.index() == 0; }
  T& operator*() { return std::get<0>(state_); }
  const T& operator*() const { return std::get<0>(state_); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }
  Error& error() { return std::get<1>(state_); }
  const Error& error() const { return std::get<1>(state_); }

 private:
  std::variant<T, Error> state_;
};

}  // namespace interlock
