#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/error.h"
#include "kv/operation_view.h"
#include "proto/operation.pb.h"

namespace interlock::kv {

// A proto::Operation as a gateway holds it: already in the encoding that its site will read. The
// fields that depend only on the statement come first, and all of its executions share them.
class Operation {
 public:
  // What a gateway needs for every operation, without parsing it.
  struct Summary {
    std::uint64_t program_hash = 0;
    std::uint64_t key_hash = 0;    // Of its keys, or else of its arguments.
    std::uint32_t lock_count = 0;  // With its reservation.
    bool has_arguments = false;
    bool has_reservation = false;
    bool has_precedence = false;
    bool has_locking_clause = false;
    bool has_replicated_writes = false;
    bool has_replicated_locks = false;
    bool is_bulk = false;
    bool is_deferrable = false;
    bool samples_clock = false;
  };

  Operation() = default;
  Operation(proto::Operation message);  // NOLINT(google-explicit-constructor)
  // Adds `fields`, which are encoded, to those of `prototype`. That has no arguments and no locks.
  Operation(const Operation& prototype, std::string fields);

  const Summary& get_summary() const { return summary_; }
  std::string_view get_program() const { return shared_ ? shared_->program : std::string_view(); }
  OperationView make_view() const;  // It is valid until this object changes or moves.
  proto::Operation make_message() const;
  // Appends it to an encoded proto::Part.
  void append_to_part(std::string& part) const;
  std::size_t get_byte_count() const { return get_shared_fields().size() + own_fields_.size(); }
  std::size_t get_allocated_bytes() const;  // Without those of a prototype.

  // Each of these may be called once.
  void set_no_row_error(const Error& error);
  void set_second_row_error(const Error& error);
  void set_returns_value_error(bool returns_value_error);
  void set_max_clock_time(std::int64_t time);
  void set_read_statement_number(std::uint64_t number);

  // These fields are encoded only when it is sent, because later stages change them.
  std::uint64_t statement_number = 0;
  std::uint64_t min_read_statement_number = 0;
  std::uint32_t page_bytes = 0;

 private:
  struct SharedFields {
    std::string encoding;
    std::string_view program;  // In `encoding`.
  };

  std::string_view get_shared_fields() const {
    return shared_ ? shared_->encoding : std::string_view();
  }
  void add_to_summary(const OperationView& fields);
  void append_late_fields(std::string& output) const;

  Summary summary_;
  std::shared_ptr<const SharedFields> shared_;
  std::string own_fields_;
};

// Appends a proto::Lock to the encoded fields of an operation.
void append_lock(std::string& fields, const LockView& lock);

}  // namespace interlock::kv
