#include "kv/operation_view.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>

#include "base/random.h"
#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/wire_format.h"

namespace interlock::kv {
namespace {

std::string describe_operation(const OperationView& operation) {
  std::string text = fmt::format(
      "{} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {}", operation.program, operation.arguments,
      operation.max_clock_time, operation.statement_number, operation.read_statement_number,
      operation.min_read_statement_number, operation.page_bytes,
      static_cast<int>(operation.precedence), operation.is_bulk, operation.has_locking_clause,
      operation.has_replicated_writes, operation.has_replicated_locks, operation.is_deferrable,
      operation.returns_value_error, operation.refuses_waits, operation.samples_clock);
  for (const auto& [key, value] : operation.version_checks)
    text += fmt::format(" check {}={}", key, value);
  for (const LockView& lock : operation.locks)
    text += " lock " + serialize_message(lock.make_message());
  if (operation.reservation) {
    const auto& [key, changes] = *operation.reservation;
    text += fmt::format(" reservation {} {}", key, changes.encode_update());
    for (const CounterBound& bound : changes.bounds)
      text += fmt::format(" {} {} {}", bound.expression.size(), bound.min_value, bound.max_value);
  }
  for (const auto& error : {operation.no_row_error, operation.second_row_error})
    text += error ? " error " + error->decode_error().message : " none";
  return text;
}

proto::Operation draw_operation(Random& random) {
  const auto draw_flag = [&] { return random.draw_below(2) == 0; };
  const auto draw_number = [&] {
    return draw_flag() ? 0 : random.draw_bits() >> random.draw_below(64);
  };
  const auto draw_signed = [&] { return static_cast<std::int64_t>(0 - draw_number()) ^ 1; };
  const auto draw_text = [&] {
    return std::string(draw_number() % 200, static_cast<char>(random.draw_bits()));
  };
  proto::Operation operation;
  while (draw_flag()) {
    proto::VersionCheck& check = *operation.add_version_checks();
    check.set_key(draw_text());
    check.set_expected_value(draw_text());
  }
  while (draw_flag()) {
    proto::Lock& lock = *operation.add_locks();
    lock.set_key(draw_text());
    lock.set_end_key(draw_text());
    lock.set_is_exclusive(draw_flag());
    lock.set_read_columns(draw_number());
    lock.set_assigned_columns(draw_number());
    lock.set_added_columns(draw_number());
    lock.set_is_exclusive_if_absent(draw_flag());
  }
  while (draw_flag()) {
    operation.mutable_reservation()->set_key(draw_text());
    proto::CounterChange& change = *operation.mutable_reservation()->add_changes();
    change.set_column(draw_number());
    change.set_delta(draw_signed());
    change.set_min_value(draw_signed());
    change.set_max_value(draw_signed());
  }
  if (draw_flag()) *operation.mutable_no_row_error() = encode_error({"P0002", draw_text()});
  if (draw_flag()) *operation.mutable_second_row_error() = encode_error({"P0003", draw_text()});
  operation.set_program(draw_text());
  operation.set_arguments(draw_text());
  operation.set_max_clock_time(draw_signed());
  operation.set_statement_number(draw_number());
  operation.set_read_statement_number(draw_number());
  operation.set_min_read_statement_number(draw_number());
  operation.set_page_bytes(draw_number());
  operation.set_precedence(static_cast<proto::Precedence>(random.draw_below(5)));
  operation.set_is_bulk(draw_flag());
  operation.set_has_locking_clause(draw_flag());
  operation.set_has_replicated_writes(draw_flag());
  operation.set_has_replicated_locks(draw_flag());
  operation.set_is_deferrable(draw_flag());
  operation.set_returns_value_error(draw_flag());
  operation.set_refuses_waits(draw_flag());
  operation.set_samples_clock(draw_flag());
  return operation;
}

TEST(OperationView, ParsesWhatTheLibraryEncodes) {
  Random random(1);
  PartView view;
  for (int trial = 0; trial < 1000; ++trial) {
    proto::Part part;
    while (random.draw_below(3) != 0) *part.add_operations() = draw_operation(random);
    part.set_site(random.draw_below(2));
    part.set_savepoint(random.draw_below(2));
    part.set_rollback_savepoint(random.draw_below(2));
    part.set_may_decline(random.draw_below(2) == 0);
    const std::string encoding = serialize_message(part);
    ASSERT_TRUE(parse_part(encoding, view));
    ASSERT_EQ(view.savepoint, part.savepoint());
    ASSERT_EQ(view.rollback_savepoint, part.rollback_savepoint());
    ASSERT_EQ(view.may_decline, part.may_decline());
    ASSERT_EQ(view.operations.size(), part.operations_size());
    for (int index = 0; index < part.operations_size(); ++index) {
      ASSERT_EQ(describe_operation(view.operations[index]),
                describe_operation(part.operations(index)));
    }
  }
}

TEST(OperationView, RejectsEveryTruncation) {
  Random random(2);
  proto::Part part;
  *part.add_operations() = draw_operation(random);
  const std::string encoding = serialize_message(part);
  PartView view;
  for (std::size_t size = 1; size < encoding.size(); ++size)
    EXPECT_FALSE(parse_part(encoding.substr(0, size), view)) << size;
}

TEST(WireFormat, AppendsWhatTheLibraryEncodes) {
  for (const std::size_t size : {1, 120, 125, 126, 20'000}) {
    proto::Part part;
    part.add_operations()->set_arguments(std::string(size, 'a'));
    part.set_savepoint(size);
    std::string encoding;
    NestedField operation(encoding, proto::Part::kOperationsFieldNumber);
    append_bytes_field(encoding, proto::Operation::kArgumentsFieldNumber, std::string(size, 'a'));
    operation.finish_field();
    append_varint_field(encoding, proto::Part::kRollbackSavepointFieldNumber, 0);
    append_varint_field(encoding, proto::Part::kSavepointFieldNumber, size);
    EXPECT_EQ(encoding, serialize_message(part));
  }
}

}  // namespace
}  // namespace interlock::kv
