#pragma once

#include <cstdint>

namespace interlock {

// Whether a node's files are those that it last wrote. See site::LineageGuard.
enum class CopyState : std::uint8_t {
  original,
  copy,           // They may be old.
  diverged_copy,  // Copies have elected a leader, whose term may hide that they are old.
};

}  // namespace interlock
