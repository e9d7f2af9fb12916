#include "kv/operation.h"

#include <utility>

#include "base/check.h"
#include "base/hash.h"
#include "base/serialization.h"
#include "kv/query_meter.h"
#include "kv/wire_format.h"

namespace interlock::kv {
namespace {

// A retry often has other arguments, such as the time, so they count only if they must stand for
// the keys.
std::uint64_t hash_keys(const OperationView& operation) {
  if (operation.reservation) return hash_bytes(operation.reservation->key);
  if (operation.locks.empty()) return hash_bytes(operation.arguments);
  return combine_hashes(hash_bytes(operation.locks.front().key),
                        hash_bytes(operation.locks.back().end_key));
}

void append_error(std::string& fields, int field_number, const Error& error) {
  NestedField nested(fields, field_number);
  const auto append_text = [&](int number, const std::string& text) {
    if (!text.empty()) append_bytes_field(fields, number, text);
  };
  append_text(proto::Error::kCodeFieldNumber, error.code);
  append_text(proto::Error::kMessageFieldNumber, error.message);
  append_text(proto::Error::kDetailFieldNumber, error.detail);
  append_text(proto::Error::kHintFieldNumber, error.hint);
  append_text(proto::Error::kTableNameFieldNumber, error.table_name);
  append_text(proto::Error::kColumnNameFieldNumber, error.column_name);
  append_text(proto::Error::kConstraintNameFieldNumber, error.constraint_name);
  nested.finish_field();
}

}  // namespace

Operation::Operation(proto::Operation message)
    : statement_number(message.statement_number()),
      min_read_statement_number(message.min_read_statement_number()),
      page_bytes(message.page_bytes()) {
  message.clear_statement_number();
  message.clear_min_read_statement_number();
  message.clear_page_bytes();
  const auto shared = std::make_shared<SharedFields>(serialize_message(message));
  OperationView fields;
  parse_operation(shared->encoding, fields);
  shared->program = fields.program;
  shared_ = shared;
  summary_.program_hash = hash_bytes(fields.program);
  add_to_summary(fields);
}

Operation::Operation(const Operation& prototype, std::string fields)
    : summary_(prototype.summary_), shared_(prototype.shared_), own_fields_(std::move(fields)) {
  OperationView added;
  parse_operation(own_fields_, added);
  add_to_summary(added);
}

void Operation::add_to_summary(const OperationView& fields) {
  summary_.key_hash = hash_keys(fields);
  summary_.lock_count = fields.locks.size() + (fields.reservation ? 1 : 0);
  summary_.has_arguments = !fields.arguments.empty();
  summary_.has_reservation = fields.reservation.has_value();
  summary_.has_precedence |= fields.precedence != proto::PRECEDENCE_NONE;
  summary_.has_locking_clause |= fields.has_locking_clause;
  summary_.has_replicated_writes |= fields.has_replicated_writes;
  summary_.has_replicated_locks |= fields.has_replicated_locks;
  summary_.is_bulk |= fields.is_bulk;
  summary_.is_deferrable |= fields.is_deferrable;
  summary_.samples_clock |= fields.samples_clock;
}

OperationView Operation::make_view() const {
  OperationView view;
  parse_operation(get_shared_fields(), view);
  parse_operation(own_fields_, view);
  view.statement_number = statement_number;
  view.min_read_statement_number = min_read_statement_number;
  view.page_bytes = page_bytes;
  return view;
}

proto::Operation Operation::make_message() const {
  std::string encoding(get_shared_fields());
  append_late_fields(encoding.append(own_fields_));
  proto::Operation message;
  CHECK(parse_message(encoding, message));
  return message;
}

void Operation::append_to_part(std::string& part) const {
  std::string late_fields;
  append_late_fields(late_fields);
  append_varint(part, make_bytes_tag(proto::Part::kOperationsFieldNumber));
  append_varint(part, get_byte_count() + late_fields.size());
  part.append(get_shared_fields()).append(own_fields_).append(late_fields);
}

void Operation::append_late_fields(std::string& output) const {
  append_varint_field(output, proto::Operation::kPageBytesFieldNumber, page_bytes);
  append_varint_field(output, proto::Operation::kStatementNumberFieldNumber, statement_number);
  append_varint_field(output, proto::Operation::kMinReadStatementNumberFieldNumber,
                      min_read_statement_number);
}

std::size_t Operation::get_allocated_bytes() const {
  const bool has_prototype = !own_fields_.empty() || !shared_;
  return QueryMeter::get_allocated_bytes(has_prototype ? own_fields_ : shared_->encoding);
}

void Operation::set_no_row_error(const Error& error) {
  append_error(own_fields_, proto::Operation::kNoRowErrorFieldNumber, error);
}

void Operation::set_second_row_error(const Error& error) {
  append_error(own_fields_, proto::Operation::kSecondRowErrorFieldNumber, error);
}

void Operation::set_returns_value_error(bool returns_value_error) {
  append_varint_field(own_fields_, proto::Operation::kReturnsValueErrorFieldNumber,
                      returns_value_error ? 1 : 0);
}

void Operation::set_max_clock_time(std::int64_t time) {
  append_varint_field(own_fields_, proto::Operation::kMaxClockTimeFieldNumber, time);
}

void Operation::set_read_statement_number(std::uint64_t number) {
  append_varint_field(own_fields_, proto::Operation::kReadStatementNumberFieldNumber, number);
}

void append_lock(std::string& fields, const LockView& lock) {
  using proto::Lock;
  NestedField nested(fields, proto::Operation::kLocksFieldNumber);
  append_bytes_field(fields, Lock::kKeyFieldNumber, lock.key);
  if (!lock.end_key.empty()) append_bytes_field(fields, Lock::kEndKeyFieldNumber, lock.end_key);
  append_varint_field(fields, Lock::kIsExclusiveFieldNumber, lock.access.is_read_only() ? 0 : 1);
  if (lock.access != Access::shared && lock.access != Access::exclusive) {
    append_varint_field(fields, Lock::kReadColumnsFieldNumber, lock.access.reads.get_bits());
    append_varint_field(fields, Lock::kAssignedColumnsFieldNumber, lock.access.assigns.get_bits());
    append_varint_field(fields, Lock::kAddedColumnsFieldNumber, lock.access.adds.get_bits());
  }
  append_varint_field(fields, Lock::kIsExclusiveIfAbsentFieldNumber,
                      lock.is_exclusive_if_absent ? 1 : 0);
  nested.finish_field();
}

}  // namespace interlock::kv
