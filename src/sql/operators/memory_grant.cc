#include "sql/operators/memory_grant.h"

namespace interlock::sql {
namespace {

// Spilling in smaller pieces would be too slow, so this much may exceed the budget.
constexpr std::size_t min_spill_bytes = std::size_t{4} << 20;

std::size_t add_headroom(std::size_t byte_count) { return byte_count + byte_count / 8; }

}  // namespace

Error make_memory_error(Frame& frame, std::string_view subject) {
  Error error(error_code::out_of_memory,
              fmt::format("{}, but node.query_memory_mib={} is used up", subject,
                          frame.get_resources().get_memory().get_limit() >> 20));
  error.hint = "Run the query when fewer others run, or raise node.query_memory_mib.";
  return error;
}

bool MemoryGrant::request_bytes(std::size_t byte_count) {
  frame_.wait_for_admission();
  const std::size_t size = add_headroom(byte_count);
  // A structure takes at most a quarter of what the others leave, so that later queries and the
  // structures that cannot spill find memory too.
  const MemoryBudget& budget = frame_.get_resources().get_memory();
  const std::size_t other_bytes = budget.get_used_bytes() - reservation_.get_size();
  if (size <= min_spill_bytes || other_bytes + 4 * size <= budget.get_limit()) {
    reservation_.resize(size);
    allowed_bytes_ = size;
    return true;
  }
  if (frame_.can_spill()) return false;
  require_bytes(byte_count);
  return true;
}

void MemoryGrant::require_bytes(std::size_t byte_count) {
  frame_.wait_for_admission();
  const std::size_t size = add_headroom(byte_count);
  if (frame_.must_not_fail || size <= min_spill_bytes) {
    reservation_.resize(size);
  } else if (!reservation_.try_resize(size)) {
    throw make_memory_error(
        frame_,
        fmt::format("the query needs {} MiB for a step that cannot use the disk", size >> 20));
  }
  allowed_bytes_ = size;
}

void MemoryGrant::release() {
  reservation_.resize(0);
  allowed_bytes_ = uncounted_bytes;
}

}  // namespace interlock::sql
