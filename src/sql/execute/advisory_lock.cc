#include "sql/execute/advisory_lock.h"

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/execute/operation_format.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// The row is a sequence of these.
struct Holder {
  std::uint64_t session_id;
  std::uint64_t id;
  std::uint64_t is_exclusive;
  std::uint64_t expiry_time;
};

void append_holder(std::string& output, const Holder& holder) {
  for (const std::uint64_t field :
       {holder.session_id, holder.id, holder.is_exclusive, holder.expiry_time})
    append_varint(output, field);
}

Holder consume_holder(std::string_view& input) {
  return {consume_varint(input), consume_varint(input), consume_varint(input),
          consume_varint(input)};
}

}  // namespace

proto::Operation make_advisory_lock_operation(const AdvisoryLockRequest& request) {
  proto::Operation operation;
  operation.set_program(std::string(1, static_cast<char>(Opcode::advisory_lock)));
  std::string& arguments = *operation.mutable_arguments();
  append_varint(arguments, static_cast<std::uint64_t>(request.action));
  append_bytes(arguments, request.key);
  append_varint(arguments, request.current_time);
  append_holder(arguments, {request.session_id, request.holder_id, request.is_exclusive ? 1U : 0U,
                            request.expiry_time});
  proto::Lock& lock = *operation.add_locks();
  lock.set_key(request.key);
  lock.set_is_exclusive(true);
  return operation;
}

proto::OperationResult run_advisory_lock_operation(std::string_view arguments,
                                                   kv::TransactionView& view) {
  using Action = AdvisoryLockRequest::Action;
  const auto action = static_cast<Action>(consume_varint(arguments));
  const std::string_view key = consume_bytes(arguments);
  const std::uint64_t current_time = consume_varint(arguments);
  const Holder own = consume_holder(arguments);

  std::string old_row;
  if (!view.read_row(key, kv::Access::exclusive, old_row)) old_row.clear();
  std::string row;
  bool was_holder = false;
  bool has_conflict = false;
  for (std::string_view unread = old_row; !unread.empty();) {
    const Holder holder = consume_holder(unread);
    was_holder |= holder.id == own.id;
    if (holder.id == own.id || holder.expiry_time < current_time) continue;
    has_conflict |=
        holder.session_id != own.session_id && (holder.is_exclusive | own.is_exclusive) != 0;
    append_holder(row, holder);
  }
  proto::OperationResult result;
  if (action == Action::acquire ? !has_conflict : action == Action::renew && was_holder) {
    append_holder(row, own);
    result.set_row_count(1);
  }
  if (row != old_row) row.empty() ? view.erase_row(key) : view.put_row(key, row);
  return result;
}

}  // namespace interlock::sql
