#pragma once

#include <cstdint>
#include <string>

namespace interlock::kv {

// Which transactions a site admits after the loss of its log (sql/recovery/recovery_job.h).
enum class RecoveryState : std::uint8_t {
  unrecorded,  // Only those of its own recovery job, because an older job must notice the loss.
  recorded,    // Those of any site's recovery job.
  complete,    // All.
};

struct RecoveryStatus {
  RecoveryState state = RecoveryState::complete;
  std::string description;  // What the job does or waits for. Empty once it is complete.
};

}  // namespace interlock::kv
