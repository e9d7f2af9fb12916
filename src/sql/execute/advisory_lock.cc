#include "sql/execute/advisory_lock.h"

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.h"
#include "sql/catalog/keys.h"
#include "sql/execute/operation_format.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

using Action = AdvisoryLockRequest::Action;

// It is short, because a waiter whose lease expires only loses its position.
constexpr Duration waiter_lease_duration = 12s;
constexpr Duration reservation_duration = 1s;

constexpr std::uint64_t exclusive_flag = 1;
constexpr std::uint64_t waiting_flag = 2;
constexpr std::uint64_t renewal_time_flag = 4;
constexpr std::uint64_t reservation_flag = 8;
// Stands for the wall clock timestamps that operations and entries had before cluster version 4.
constexpr std::uint64_t unused_wall_time = 0;

// The row is a sequence of these.
struct Entry {
  std::uint64_t session_id = 0;
  std::uint64_t id = 0;
  bool is_exclusive = false;
  bool is_waiting = false;
  bool is_reservation = false;
  std::optional<kv::LeaderTime> renewal_time;
  bool may_pass_waiters = false;  // Of the request. It is not stored.
};

void append_entry(std::string& output, const Entry& entry) {
  const std::uint64_t flags =
      (entry.is_exclusive ? exclusive_flag : 0) | (entry.is_waiting ? waiting_flag : 0) |
      (entry.is_reservation ? reservation_flag : 0) | (entry.renewal_time ? renewal_time_flag : 0);
  for (const std::uint64_t field : {entry.session_id, entry.id, flags, unused_wall_time})
    append_varint(output, field);
  if (!entry.renewal_time) return;
  append_varint(output, entry.renewal_time->clock_id);
  append_varint(output, entry.renewal_time->elapsed_time.count());
}

Entry consume_entry(std::string_view& input) {
  Entry entry{.session_id = consume_varint(input), .id = consume_varint(input)};
  const std::uint64_t flags = consume_varint(input);
  entry.is_exclusive = (flags & exclusive_flag) != 0;
  entry.is_waiting = (flags & waiting_flag) != 0;
  entry.is_reservation = (flags & reservation_flag) != 0;
  consume_varint(input);  // See unused_wall_time.
  if ((flags & renewal_time_flag) != 0)
    entry.renewal_time = kv::LeaderTime{consume_varint(input), Duration(consume_varint(input))};
  return entry;
}

bool locks_row(Action action) { return action != Action::poll && action != Action::inspect; }

std::string read_lock_row(const std::string& key, Action action, kv::TransactionView& view) {
  std::string row;
  if (locks_row(action)) return view.read_row(key, kv::Access::exclusive, row) ? row : "";
  view.scan_rows_unlocked({key, key + '\0'}, [&](std::string_view, std::string_view found) {
    row = found;
    return false;
  });
  return row;
}

bool is_expired(const Entry& entry, const std::optional<kv::LeaderTime>& leader_time) {
  Duration duration = entry.is_waiting ? waiter_lease_duration : advisory_lease_duration;
  if (entry.is_reservation) duration = reservation_duration;
  return leader_time && entry.renewal_time &&
         leader_time->compute_time_since(*entry.renewal_time) > duration;
}

std::uint64_t count_blockers(const std::vector<Entry>& entries, const Entry& own) {
  // A session that holds the lock precedes the waiters, which wait for it.
  bool precedes_waiter =
      own.may_pass_waiters || std::ranges::any_of(entries, [&](const Entry& entry) {
        return entry.session_id == own.session_id && !entry.is_waiting;
      });
  std::uint64_t blocker_count = 0;
  for (const Entry& entry : entries) {
    precedes_waiter |= entry.id == own.id;
    if (entry.session_id == own.session_id || (entry.is_waiting && precedes_waiter)) continue;
    if (entry.is_exclusive || own.is_exclusive) ++blocker_count;
  }
  return blocker_count;
}

// Without own.renewal_time, it lists no waiter.
AdvisoryLockResult apply_action(Action action, Entry own, bool should_wait,
                                std::vector<Entry>& entries) {
  const auto listed = std::ranges::find(entries, own.id, &Entry::id);
  const bool is_listed = listed != entries.end();
  if (action == Action::poll)
    return {.blocker_count = is_listed ? count_blockers(entries, own) : 0};
  const std::uint64_t blocker_count = action == Action::acquire ? count_blockers(entries, own) : 0;
  own.is_waiting = blocker_count != 0;
  if (action == Action::release || (action == Action::renew && !is_listed) ||
      (own.is_waiting && !(should_wait && own.renewal_time))) {
    if (is_listed) entries.erase(listed);
    return {};
  }
  (is_listed ? *listed : entries.emplace_back()) = own;
  return {!own.is_waiting, blocker_count};
}

proto::OperationResult report_other_holders(Action action, std::uint64_t session_id,
                                            std::vector<Entry> entries) {
  std::erase_if(entries, [&](const Entry& entry) {
    return entry.session_id == session_id || entry.is_waiting;
  });
  proto::OperationResult result;
  if (entries.empty()) return result;
  if (action == Action::exclude) {
    Error error(error_code::stale_catalog,
                "a read-only transaction locked the table while the schema change began");
    error.hint = "Retry the transaction.";
    throw std::move(error);
  }
  append_varint(*result.mutable_data(), entries.size());
  append_varint(*result.mutable_data(), entries.front().session_id);
  return result;
}

}  // namespace

std::string restart_leases(std::string_view row) {
  std::string result;
  while (!row.empty()) {
    Entry entry = consume_entry(row);
    entry.renewal_time.reset();
    append_entry(result, entry);
  }
  return result;
}

proto::Operation make_advisory_lock_operation(const AdvisoryLockRequest& request) {
  proto::Operation operation;
  operation.set_program(std::string(1, static_cast<char>(Opcode::advisory_lock)));
  std::string& arguments = *operation.mutable_arguments();
  append_varint(arguments, static_cast<std::uint64_t>(request.action));
  append_bytes(arguments, request.key);
  append_varint(arguments, unused_wall_time);
  append_entry(arguments, {.session_id = request.session_id,
                           .id = request.holder_id,
                           .is_exclusive = request.is_exclusive});
  append_varint(arguments, request.should_wait ? 1 : 0);
  append_varint(arguments, request.may_pass_waiters ? 1 : 0);
  if (!locks_row(request.action)) return operation;
  proto::Lock& lock = *operation.add_locks();
  lock.set_key(request.key);
  lock.set_is_exclusive(true);
  if (!is_table_lease_key(request.key)) operation.add_locks()->set_key(make_lock_service_key());
  return operation;
}

proto::Operation make_table_lease_operation(Action action, std::uint64_t table_id,
                                            std::uint32_t process_id) {
  return make_advisory_lock_operation(
      {.action = action, .key = make_table_lease_key(table_id), .session_id = process_id});
}

AdvisoryLockResult decode_advisory_lock_result(const proto::OperationResult& result) {
  std::string_view data = result.data();
  return {result.row_count() != 0, data.empty() ? 0 : consume_varint(data),
          data.empty() ? 0 : consume_varint(data)};
}

proto::OperationResult run_advisory_lock_operation(std::string_view arguments,
                                                   kv::TransactionView& view) {
  const auto action = static_cast<Action>(consume_varint(arguments));
  const std::string key(consume_bytes(arguments));
  consume_varint(arguments);  // See unused_wall_time.
  Entry own = consume_entry(arguments);
  const bool should_wait = consume_varint(arguments) != 0;
  own.may_pass_waiters = consume_varint(arguments) != 0;
  const std::optional<kv::LeaderTime> leader_time = view.get_arrival_time();
  own.renewal_time = leader_time;

  std::string service_row;
  if (locks_row(action) && !is_table_lease_key(key))
    view.read_row(make_lock_service_key(), kv::Access::shared, service_row);
  if (service_row == moved_locks_row)
    throw Error(error_code::stale_catalog, "the site's advisory locks have moved");
  const std::string old_row = read_lock_row(key, action, view);
  std::vector<Entry> entries;
  for (std::string_view unread = old_row; !unread.empty();) {
    Entry entry = consume_entry(unread);
    // A lease from before cluster version 4 starts again.
    if (!entry.renewal_time) entry.renewal_time = leader_time;
    if ((entry.id == own.id && !entry.is_reservation) || !is_expired(entry, leader_time))
      entries.push_back(entry);
  }
  if (action == Action::inspect || action == Action::exclude)
    return report_other_holders(action, own.session_id, std::move(entries));
  proto::OperationResult result;
  if (action == Action::reserve) {
    result = report_other_holders(action, own.session_id, entries);
    if (result.data().empty()) return result;
    own.is_waiting = own.is_reservation = true;
    const auto listed = std::ranges::find_if(entries, [&](const Entry& entry) {
      return entry.is_reservation && entry.session_id == own.session_id;
    });
    (listed != entries.end() ? *listed : entries.emplace_back()) = own;
  } else {
    // An unknown session may hold the lock. A table's leases are shared, so none blocks another.
    const bool has_unknown_holder =
        service_row == lost_leases_row ||
        (leader_time && leader_time->may_have_lost_leases && !is_table_lease_key(key));
    if (has_unknown_holder)
      entries.insert(entries.begin(), {~own.session_id, ~own.id, /*is_exclusive=*/true});
    const AdvisoryLockResult outcome = apply_action(action, own, should_wait, entries);
    if (has_unknown_holder) entries.erase(entries.begin());
    result.set_row_count(outcome.is_held ? 1 : 0);
    if (outcome.blocker_count != 0) append_varint(*result.mutable_data(), outcome.blocker_count);
  }

  std::string row;
  for (const Entry& entry : entries) append_entry(row, entry);
  if (action != Action::poll && row != old_row)
    row.empty() ? view.erase_row(key) : view.put_row(key, row);
  return result;
}

}  // namespace interlock::sql
