// A participant's rows of interlock_lock_waits, pg_locks and interlock_in_doubt.

#include <fmt/format.h>

#include <algorithm>

#include "kv/text_table.h"
#include "kv/write_batch.h"
#include "txn/participant/participant.h"

namespace interlock::txn {

proto::TextTable LockWaits::get_lock_wait_rows() const {
  proto::TextTable table;
  for (const auto& [time, id] : timers_) {
    const Branch& branch = *find_branch(branches_, id);
    const LockWait& wait = *branch.round->wait;
    const lock::LockRequest& request = branch.round->get_next_request();
    const kv::KeyDescription key = describe_key_(request.key);
    const TransactionId holder = get_first_blocker(id);
    kv::add_text_row(table, context_.site, to_integer(id), get_home_site(id), key.table_name,
                     key.key_text, kv::get_access_name(request.mode), to_integer(holder),
                     get_home_site(holder), wait.held_lock_count,
                     to_milliseconds(context_.now - wait.start_time),
                     to_milliseconds(wait.timeout));
  }
  return table;
}

proto::TextTable LockWaits::get_lock_rows(bool includes_granted) const {
  // These bound the time for which the listing holds the participant's thread.
  constexpr std::size_t max_granted_count = 10'000;
  const std::size_t max_branch_count =
      max_granted_count / std::max<std::size_t>(branches_.size(), 10) + 1;
  proto::TextTable table;
  for (const auto& [id, branch] : branches_.get_elements()) {
    const auto add_row = [&](const lock::LockRequest& request, const auto& waited_us,
                             const auto& blockers) {
      const kv::KeyDescription key = describe_key_(request.key);
      kv::add_text_row(table, context_.site, to_integer(id), key.table_name, key.key_text,
                       kv::get_access_name(request.mode), waited_us, blockers);
    };
    if (branch->round && branch->round->wait) {
      std::vector<std::uint64_t> blockers;
      for (const TransactionId blocker : list_blockers(id)) blockers.push_back(to_integer(blocker));
      add_row(branch->round->get_next_request(),
              (context_.now - branch->round->wait->start_time).count(), fmt::join(blockers, ","));
    }
    if (!includes_granted) continue;
    const std::vector<lock::LockRequest> held_locks = lock_table_.get_held_locks(id);
    for (std::size_t index = 0; index < std::min(held_locks.size(), max_branch_count); ++index)
      add_row(held_locks[index], "", "");
  }
  return table;
}

proto::TextTable Participant::get_in_doubt_rows() const {
  constexpr std::size_t max_listed_row_count = 10;
  proto::TextTable table;
  for (const auto& [id, branch] : branches_.get_elements()) {
    const kv::SealedWrites* sealed = context_.log.find_prepared_writes(id);
    const Duration age = context_.now - branch->prepare_time;
    if (branch->state != Branch::State::prepared || sealed == nullptr || age < probe_delay)
      continue;
    std::size_t row_count = 0;
    std::string rows;
    const auto add_row = [&](std::string_view key) {
      if (++row_count > max_listed_row_count) return;
      const kv::KeyDescription description = rounds_.describe_key(key);
      rows += (rows.empty() ? "" : ", ") + description.table_name + description.key_text;
    };
    kv::visit_writes(sealed->writes, [&](const kv::Write& write) { add_row(write.key); });
    kv::visit_writes(kv::convert_reservations(sealed->locks),
                     [&](const kv::Write& write) { add_row(write.key); });
    kv::add_text_row(table, context_.site, to_integer(id), get_home_site(id), to_milliseconds(age),
                     row_count, rows);
  }
  return table;
}

}  // namespace interlock::txn
