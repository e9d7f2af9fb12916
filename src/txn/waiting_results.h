#pragma once

#include <fmt/format.h>

#include <cstddef>
#include <optional>

#include "base/error.h"
#include "base/memory_budget.h"
#include "txn/errors.h"
#include "txn/leader_context.h"

namespace interlock::txn {

// Smaller results never wait for memory, and never fail for lack of it.
inline constexpr std::size_t max_small_result_bytes = std::size_t{256} << 10;

// Counts the results that a round keeps while it waits for a lock, for capacity or for another
// site. The worker threads limit how fast results arise, but not how many rounds keep theirs.
class WaitingResults {
 public:
  // Returns the error that must abort the round, if the leader lacks the memory.
  [[nodiscard]] std::optional<Error> reserve_bytes(LeaderContext& context, std::size_t byte_count) {
    if (byte_count <= max_small_result_bytes) return std::nullopt;
    if (!memory_) memory_.emplace(context.waiting_result_memory);
    if (memory_->try_resize(byte_count)) return std::nullopt;
    Error error = make_site_error(
        context.site,
        fmt::format("has reached its limit of {} MiB for the results of waiting transactions",
                    context.waiting_result_memory.get_limit() >> 20));
    error.hint = "Retry the transaction, or send large reads in batches of their own.";
    return error;
  }
  // For the results of a finished round, in place of the above. Once the round has committed, they
  // must reach the gateway at `node`.
  [[nodiscard]] std::optional<Error> reserve_reply_bytes(LeaderContext& context, NodeId node,
                                                         std::size_t byte_count) {
    memory_.reset();
    if (byte_count <= max_small_result_bytes) return std::nullopt;
    MemoryBudget& budget = context.reply_memory;
    const std::size_t used_bytes = budget.get_used_bytes() + context.get_reply_backlog_bytes(node);
    if (used_bytes == 0 || used_bytes + byte_count <= budget.get_limit()) {
      memory_.emplace(budget).resize(byte_count);
      return std::nullopt;
    }
    Error error = make_site_error(
        context.site,
        fmt::format("has reached its limit of {} MiB for results that wait to be sent",
                    budget.get_limit() >> 20));
    error.hint = "Retry the transaction, or send large reads in batches of their own.";
    return error;
  }
  void release_bytes() { memory_.reset(); }

 private:
  std::optional<MemoryReservation> memory_;
};

}  // namespace interlock::txn
