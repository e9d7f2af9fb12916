#pragma once

#include <array>

namespace interlock::survival_model {

enum Defect {
#define DEFECT(name, seed, schedule) name,
#include "model/survival/defects.inc"
#undef DEFECT
  defect_count
};

// Which faults a run has. All but the first two are directed at one rare race.
enum class Schedule {
  random,
  overlapping_losses,
  failback_island,
  late_messages,
  late_cancels,
  witness_elections
};

// Set once, before the first run.
inline std::array<bool, defect_count> defects = {};
inline Schedule fault_schedule = Schedule::random;
inline bool is_tracing = false;

using Time = long;  // Milliseconds, of real or logical time.
constexpr int max_site_count = 5, keys_per_site = 8;
constexpr Time bound_lead = 4500, lease_margin = 1500, fallback_lead = 3750;
constexpr Time region_lease = 1500, silence_timeout = 2000, campaign_timeout = 3000,
               max_message_delay = 3000;
constexpr long max_tail_chunk_count = 8;  // Of bulk records. Other entries count as empty.
constexpr long sequence_block_size = 5;
constexpr Time fault_end_time = 24000, client_end_time = 26000, end_time = 70000;

}  // namespace interlock::survival_model
