#pragma once

#include <cstdint>

namespace interlock {

enum class CopyKind : std::uint8_t {
  original,  // Or a copy that is known to be current.
  copy,      // It may be old.
  diverged,  // Copies have elected a leader, whose term may hide that they are old.
};

// Whether a node's files are those that it last wrote. See site::LineageGuard.
struct CopyState {
  bool operator==(const CopyState&) const = default;

  CopyKind kind = CopyKind::original;
  // Shared by the copies that elected that leader. It outlasts their acceptance, so that they
  // recognize one that has missed it. 0 if there were none.
  std::uint64_t branch_id = 0;
};

}  // namespace interlock
