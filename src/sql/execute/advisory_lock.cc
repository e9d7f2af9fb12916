#include "sql/execute/advisory_lock.h"

#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"
#include "kv/topology.h"
#include "sql/execute/operation_format.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr std::uint64_t exclusive_flag = 1;
constexpr std::uint64_t ending_flag = 2;

// The row is a sequence of these.
struct Holder {
  std::uint64_t session_id;
  std::uint64_t id;
  std::uint64_t flags;
  std::uint64_t expiry_time;
};

void append_holder(std::string& output, const Holder& holder) {
  for (const std::uint64_t field : {holder.session_id, holder.id, holder.flags, holder.expiry_time})
    append_varint(output, field);
}

Holder consume_holder(std::string_view& input) {
  return {consume_varint(input), consume_varint(input), consume_varint(input),
          consume_varint(input)};
}

void check_site_is_serving(SiteId site, kv::TransactionView& view) {
  if (std::string row; view.read_row(kv::topology_key, kv::Access::shared, row) &&
                       kv::parse_topology_row(row).get_serving_site(site) != site) {
    throw_error(error_code::stale_catalog, "the advisory locks of site {} have moved", site);
  }
}

}  // namespace

proto::Operation make_advisory_lock_operation(const AdvisoryLockRequest& request) {
  proto::Operation operation;
  operation.set_program(std::string(1, static_cast<char>(Opcode::advisory_lock)));
  std::string& arguments = *operation.mutable_arguments();
  append_varint(arguments, static_cast<std::uint64_t>(request.action));
  append_varint(arguments, request.site);
  append_bytes(arguments, request.key);
  append_varint(arguments, request.current_time);
  append_holder(arguments, {request.session_id, request.holder_id,
                            (request.is_exclusive ? exclusive_flag : 0) |
                                (request.is_ending ? ending_flag : 0),
                            request.expiry_time});
  operation.add_locks()->set_key(std::string(kv::topology_key));
  proto::Lock& lock = *operation.add_locks();
  lock.set_key(request.key);
  lock.set_is_exclusive(true);
  return operation;
}

proto::OperationResult run_advisory_lock_operation(std::string_view arguments,
                                                   kv::TransactionView& view) {
  using Action = AdvisoryLockRequest::Action;
  const auto action = static_cast<Action>(consume_varint(arguments));
  check_site_is_serving(static_cast<SiteId>(consume_varint(arguments)), view);
  const std::string_view key = consume_bytes(arguments);
  const std::uint64_t current_time = consume_varint(arguments);
  const Holder own = consume_holder(arguments);

  std::string old_row;
  if (!view.read_row(key, kv::Access::exclusive, old_row)) old_row.clear();
  std::string row;
  bool was_holder = false;
  bool has_conflict = false;
  bool are_conflicts_ending = true;
  for (std::string_view unread = old_row; !unread.empty();) {
    const Holder holder = consume_holder(unread);
    was_holder |= holder.id == own.id;
    if (holder.id == own.id || holder.expiry_time < current_time) continue;
    if (holder.session_id != own.session_id && ((holder.flags | own.flags) & exclusive_flag) != 0) {
      has_conflict = true;
      are_conflicts_ending &= (holder.flags & ending_flag) != 0;
    }
    append_holder(row, holder);
  }
  proto::OperationResult result;
  if (action == Action::acquire ? !has_conflict : action == Action::renew && was_holder) {
    append_holder(row, own);
    result.set_row_count(1);
  } else if (action == Action::acquire && are_conflicts_ending) {
    result.set_data(std::string(advisory_lock_ending_result));
  }
  if (row != old_row) row.empty() ? view.erase_row(key) : view.put_row(key, row);
  return result;
}

}  // namespace interlock::sql
