#include "sql/execute/sequence_counters.h"

#include <algorithm>

#include "base/big_endian.h"
#include "base/serialization.h"
#include "sql/execute/operation_format.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// A new leader skips the rest of a refill, so a young sequence has small ones.
constexpr std::uint64_t min_refill_size = 32;
constexpr std::uint64_t max_refill_size = 4096;
constexpr std::size_t max_lease_count = 100'000;

// No encoded origin starts with this byte.
constexpr char lost_count_marker = '\0';

// The limit and the token, of 8 bytes each; the marker and 8 bytes of a count of lost positions
// that is not 0; and the origin, if any. At cluster version 1 there is only the limit.
struct CounterRow {
  std::uint64_t limit = 0;
  std::uint64_t token = 0;
  std::uint64_t lost_position_count = 0;
  std::string_view origin;
};

CounterRow decode_row(std::string_view row) {
  CounterRow decoded{.limit = load_big_endian(row.substr(0, 8))};
  if (row.size() < 16) return decoded;
  decoded.token = load_big_endian(row.substr(8, 8));
  decoded.origin = row.substr(16);
  if (decoded.origin.starts_with(lost_count_marker)) {
    decoded.lost_position_count = load_big_endian(decoded.origin.substr(1, 8));
    decoded.origin = decoded.origin.substr(9);
  }
  return decoded;
}

std::string encode_row(const CounterRow& decoded) {
  std::string row;
  append_big_endian(row, decoded.limit, 8);
  append_big_endian(row, decoded.token, 8);
  if (decoded.lost_position_count != 0) {
    row.push_back(lost_count_marker);
    append_big_endian(row, decoded.lost_position_count, 8);
  }
  return row.append(decoded.origin);
}

// Returns the count of positions that a refill leases beyond `end`.
std::uint64_t get_refill_size(std::uint64_t end) {
  return std::clamp(end / 16, min_refill_size, max_refill_size);
}

}  // namespace

proto::Operation make_counter_operation(const proto::CounterCommand& command) {
  proto::Operation operation;
  operation.set_program(std::string(1, static_cast<char>(Opcode::sequence_counter)));
  operation.set_arguments(serialize_message(command));
  proto::Lock& lock = *operation.add_locks();
  lock.set_key(command.key());
  lock.set_is_exclusive(command.refill_token() != 0);
  return operation;
}

proto::CounterState decode_counter_state(const proto::OperationResult& result) {
  proto::CounterState state;
  if (!parse_message(result.data(), state)) throw_malformed_encoding();
  return state;
}

proto::OperationResult SequenceCounters::run_operation(const kv::OperationView& operation,
                                                       kv::TransactionView& view) {
  proto::CounterCommand command;
  if (!parse_message(operation.arguments, command)) throw_malformed_encoding();
  const bool can_write = command.refill_token() != 0;
  std::string encoded_row;
  view.read_row(command.key(), can_write ? kv::Access::exclusive : kv::Access::shared, encoded_row);
  const CounterRow row = decode_row(encoded_row);
  proto::CounterState state;
  if (!row.origin.empty() && !parse_message(row.origin, *state.mutable_origin()))
    throw_malformed_encoding();

  const std::lock_guard lock(mutex_);
  const auto lease = leases_.find(command.key());
  const bool has_lease = lease != leases_.end() && lease->second.token == row.token;
  state.set_position(has_lease ? lease->second.next_position : row.limit);
  state.set_lost_position_count(row.lost_position_count +
                                (has_lease ? 0 : get_refill_size(row.limit) - min_refill_size));
  const std::uint64_t end =
      std::max(state.position() + command.take_count(), command.min_position());
  if (command.has_origin()) {
    view.put_row(command.key(), encode_row({.origin = serialize_message(command.origin())}));
  } else if (has_lease && command.has_take_count() && end <= row.limit) {
    lease->second.next_position = end;
  } else if (end > state.position() && !can_write) {
    state.set_needs_refill(true);
  } else if (end > state.position() || (command.has_min_position() && !has_lease)) {
    // A former leader may still have a lease below `min_position`, and may be elected again.
    const std::uint64_t spare_count = command.has_take_count() ? get_refill_size(end) : 0;
    const std::uint64_t lost_count =
        command.counts_lost_positions() ? state.lost_position_count() : row.lost_position_count;
    view.put_row(command.key(),
                 encode_row({end + spare_count, command.refill_token(), lost_count, row.origin}));
    if (leases_.size() >= max_lease_count) leases_.clear();
    leases_[command.key()] = {command.refill_token(), end};
  }
  proto::OperationResult result;
  result.set_data(serialize_message(state));
  return result;
}

}  // namespace interlock::sql
