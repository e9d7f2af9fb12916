#include "kv/operation_view.h"

#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/wire_format.h"

namespace interlock::kv {
namespace {

void parse_lock(std::string_view encoding, LockView& lock) {
  using proto::Lock;
  bool is_exclusive = false;
  while (!encoding.empty()) {
    switch (const WireField field = consume_wire_field(encoding); field.tag) {
      case make_bytes_tag(Lock::kKeyFieldNumber):
        lock.key = field.bytes;
        break;
      case make_bytes_tag(Lock::kEndKeyFieldNumber):
        lock.end_key = field.bytes;
        break;
      case make_varint_tag(Lock::kIsExclusiveFieldNumber):
        is_exclusive = field.value != 0;
        break;
      case make_varint_tag(Lock::kReadColumnsFieldNumber):
        lock.access.reads = ColumnMask(field.value);
        break;
      case make_varint_tag(Lock::kAssignedColumnsFieldNumber):
        lock.access.assigns = ColumnMask(field.value);
        break;
      case make_varint_tag(Lock::kAddedColumnsFieldNumber):
        lock.access.adds = ColumnMask(field.value);
        break;
      case make_varint_tag(Lock::kIsExclusiveIfAbsentFieldNumber):
        lock.is_exclusive_if_absent = field.value != 0;
        break;
      default:
        break;
    }
  }
  if (lock.access.empty()) lock.access = is_exclusive ? Access::exclusive : Access::shared;
}

void parse_version_check(std::string_view encoding, VersionCheckView& check) {
  using proto::VersionCheck;
  while (!encoding.empty()) {
    const WireField field = consume_wire_field(encoding);
    if (field.tag == make_bytes_tag(VersionCheck::kKeyFieldNumber)) check.key = field.bytes;
    if (field.tag == make_bytes_tag(VersionCheck::kExpectedValueFieldNumber))
      check.expected_value = field.bytes;
  }
}

void parse_counter_change(std::string_view encoding, Reservation& reservation) {
  using proto::CounterChange;
  std::uint32_t column = 0;
  std::int64_t delta = 0;
  std::int64_t min_value = 0;
  std::int64_t max_value = 0;
  while (!encoding.empty()) {
    switch (const WireField field = consume_wire_field(encoding); field.tag) {
      case make_varint_tag(CounterChange::kColumnFieldNumber):
        column = static_cast<std::uint32_t>(field.value);
        break;
      case make_varint_tag(CounterChange::kDeltaFieldNumber):
        delta = field.get_signed_value();
        break;
      case make_varint_tag(CounterChange::kMinValueFieldNumber):
        min_value = field.get_signed_value();
        break;
      case make_varint_tag(CounterChange::kMaxValueFieldNumber):
        max_value = field.get_signed_value();
        break;
      default:
        break;
    }
  }
  reservation.add_change(column, delta, min_value, max_value);
}

void parse_reservation(std::string_view encoding, ReservationView& reservation) {
  while (!encoding.empty()) {
    const WireField field = consume_wire_field(encoding);
    if (field.tag == make_bytes_tag(proto::Reservation::kKeyFieldNumber))
      reservation.key = field.bytes;
    if (field.tag == make_bytes_tag(proto::Reservation::kChangesFieldNumber))
      parse_counter_change(field.bytes, reservation.changes);
  }
}

// Handles a field that most operations lack.
[[gnu::noinline]] void parse_option(const WireField& field, OperationView& operation) {
  using proto::Operation;
  const bool is_true = field.value != 0;
  switch (field.tag) {
    case make_bytes_tag(Operation::kNoRowErrorFieldNumber):
      operation.no_row_error = {.encoding = field.bytes};
      break;
    case make_bytes_tag(Operation::kSecondRowErrorFieldNumber):
      operation.second_row_error = {.encoding = field.bytes};
      break;
    case make_varint_tag(Operation::kMaxClockTimeFieldNumber):
      operation.max_clock_time = static_cast<std::int64_t>(field.value);
      break;
    case make_varint_tag(Operation::kStatementNumberFieldNumber):
      operation.statement_number = field.value;
      break;
    case make_varint_tag(Operation::kReadStatementNumberFieldNumber):
      operation.read_statement_number = field.value;
      break;
    case make_varint_tag(Operation::kMinReadStatementNumberFieldNumber):
      operation.min_read_statement_number = field.value;
      break;
    case make_varint_tag(Operation::kPageBytesFieldNumber):
      operation.page_bytes = static_cast<std::uint32_t>(field.value);
      break;
    case make_varint_tag(Operation::kPrecedenceFieldNumber):
      operation.precedence = static_cast<proto::Precedence>(field.value);
      break;
    case make_varint_tag(Operation::kIsBulkFieldNumber):
      operation.is_bulk = is_true;
      break;
    case make_varint_tag(Operation::kHasLockingClauseFieldNumber):
      operation.has_locking_clause = is_true;
      break;
    case make_varint_tag(Operation::kHasReplicatedWritesFieldNumber):
      operation.has_replicated_writes = is_true;
      break;
    case make_varint_tag(Operation::kHasReplicatedLocksFieldNumber):
      operation.has_replicated_locks = is_true;
      break;
    case make_varint_tag(Operation::kIsDeferrableFieldNumber):
      operation.is_deferrable = is_true;
      break;
    case make_varint_tag(Operation::kReturnsValueErrorFieldNumber):
      operation.returns_value_error = is_true;
      break;
    case make_varint_tag(Operation::kRefusesWaitsFieldNumber):
      operation.refuses_waits = is_true;
      break;
    case make_varint_tag(Operation::kSamplesClockFieldNumber):
      operation.samples_clock = is_true;
      break;
    default:
      break;
  }
}

}  // namespace

LockView::LockView(const proto::Lock& lock)
    : key(lock.key()),
      end_key(lock.end_key()),
      access(get_access(lock)),
      is_exclusive_if_absent(lock.is_exclusive_if_absent()) {}

proto::Lock LockView::make_message() const {
  proto::Lock lock;
  lock.set_key(key.data(), key.size());
  if (!end_key.empty()) lock.set_end_key(end_key.data(), end_key.size());
  set_access(lock, access);
  lock.set_is_exclusive_if_absent(is_exclusive_if_absent);
  return lock;
}

Error ErrorView::decode_error() const {
  if (message != nullptr) return kv::decode_error(*message);
  proto::Error parsed;
  if (!parse_message(encoding, parsed))
    return {error_code::protocol_violation, "the error of an operation is malformed"};
  return kv::decode_error(parsed);
}

OperationView::OperationView(const proto::Operation& operation)
    : program(operation.program()),
      arguments(operation.arguments()),
      locks(operation.locks().begin(), operation.locks().end()),
      max_clock_time(operation.max_clock_time()),
      statement_number(operation.statement_number()),
      read_statement_number(operation.read_statement_number()),
      min_read_statement_number(operation.min_read_statement_number()),
      page_bytes(operation.page_bytes()),
      precedence(operation.precedence()),
      is_bulk(operation.is_bulk()),
      has_locking_clause(operation.has_locking_clause()),
      has_replicated_writes(operation.has_replicated_writes()),
      has_replicated_locks(operation.has_replicated_locks()),
      is_deferrable(operation.is_deferrable()),
      returns_value_error(operation.returns_value_error()),
      refuses_waits(operation.refuses_waits()),
      samples_clock(operation.samples_clock()) {
  for (const proto::VersionCheck& check : operation.version_checks())
    version_checks.push_back({check.key(), check.expected_value()});
  if (operation.has_reservation())
    reservation = {operation.reservation().key(), decode_reservation(operation.reservation())};
  if (operation.has_no_row_error()) no_row_error = {&operation.no_row_error()};
  if (operation.has_second_row_error()) second_row_error = {&operation.second_row_error()};
}

[[gnu::flatten]] void parse_operation(std::string_view encoding, OperationView& operation) {
  using proto::Operation;
  while (!encoding.empty()) {
    switch (const WireField field = consume_wire_field(encoding); field.tag) {
      case make_bytes_tag(Operation::kVersionChecksFieldNumber):
        parse_version_check(field.bytes, operation.version_checks.emplace_back());
        break;
      case make_bytes_tag(Operation::kLocksFieldNumber):
        parse_lock(field.bytes, operation.locks.emplace_back());
        break;
      case make_bytes_tag(Operation::kProgramFieldNumber):
        operation.program = field.bytes;
        break;
      case make_bytes_tag(Operation::kArgumentsFieldNumber):
        operation.arguments = field.bytes;
        break;
      case make_bytes_tag(Operation::kReservationFieldNumber):
        if (!operation.reservation) operation.reservation.emplace();
        parse_reservation(field.bytes, *operation.reservation);
        break;
      default:
        parse_option(field, operation);
    }
  }
}

bool parse_part(std::string_view encoding, PartView& part) {
  using proto::Part;
  part.operations.clear();
  part.rollback_savepoint = part.savepoint = 0;
  part.may_decline = false;
  try {
    while (!encoding.empty()) {
      switch (const WireField field = consume_wire_field(encoding); field.tag) {
        case make_bytes_tag(Part::kOperationsFieldNumber):
          parse_operation(field.bytes, part.operations.emplace_back());
          break;
        case make_varint_tag(Part::kRollbackSavepointFieldNumber):
          part.rollback_savepoint = field.value;
          break;
        case make_varint_tag(Part::kSavepointFieldNumber):
          part.savepoint = field.value;
          break;
        case make_varint_tag(Part::kMayDeclineFieldNumber):
          part.may_decline = field.value != 0;
          break;
        default:
          break;
      }
    }
  } catch (const Error&) {
    return false;
  }
  return true;
}

}  // namespace interlock::kv
