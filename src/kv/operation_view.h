#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "kv/access.h"
#include "kv/reservation.h"
#include "proto/operation.pb.h"

// The messages of proto/operation.proto, which documents their fields, as views of a message or of
// its encoding. That must outlive the view. A statement on one key needs no allocation.
namespace interlock::kv {

struct LockView {
  LockView() = default;
  explicit LockView(const proto::Lock& lock);

  proto::Lock make_message() const;

  std::string_view key;
  std::string_view end_key;
  Access access;
  bool is_exclusive_if_absent = false;
};

struct VersionCheckView {
  std::string_view key;
  std::string_view expected_value;
};

struct ReservationView {
  std::string_view key;
  Reservation changes;
};

struct ErrorView {
  Error decode_error() const;

  const proto::Error* message = nullptr;
  std::string_view encoding;  // If `message` is null.
};

struct OperationView {
  OperationView() = default;
  OperationView(const proto::Operation& operation);  // NOLINT(google-explicit-constructor)

  std::string_view program;
  std::string_view arguments;
  absl::InlinedVector<VersionCheckView, 1> version_checks;
  absl::InlinedVector<LockView, 1> locks;
  std::optional<ReservationView> reservation;
  std::optional<ErrorView> no_row_error;
  std::optional<ErrorView> second_row_error;
  std::int64_t max_clock_time = 0;
  std::uint64_t statement_number = 0;
  std::uint64_t read_statement_number = 0;
  std::uint64_t min_read_statement_number = 0;
  std::uint32_t page_bytes = 0;
  proto::Precedence precedence = proto::PRECEDENCE_NONE;
  bool is_bulk = false;
  bool has_locking_clause = false;
  bool has_replicated_writes = false;
  bool has_replicated_locks = false;
  bool is_deferrable = false;
  bool returns_value_error = false;
  bool refuses_waits = false;
  bool samples_clock = false;
};

struct PartView {
  std::vector<OperationView> operations;
  std::uint64_t rollback_savepoint = 0;
  std::uint64_t savepoint = 0;
  bool may_decline = false;
};

// `operation` is newly constructed. Throws Error if `encoding` is malformed.
void parse_operation(std::string_view encoding, OperationView& operation);
// Replaces the contents of `part`, and reuses its memory. Returns false if `encoding` is malformed.
[[nodiscard]] bool parse_part(std::string_view encoding, PartView& part);

}  // namespace interlock::kv
