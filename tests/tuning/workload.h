#pragma once

#include <cstdint>
#include <vector>

#include "base/random.h"
#include "lock/lock_table.h"
#include "tuning/scenario.h"

namespace interlock::tuning {

// Sites are indexes from 0 throughout the simulation.
struct RowAccess {
  int round = 0;
  int site = 0;
  std::uint32_t key = 0;  // 0 is a lock that counts as held but never conflicts.
  lock::LockMode mode = lock::LockMode::exclusive;
  auto operator<=>(const RowAccess&) const = default;
};

struct Booking {
  std::vector<RowAccess> rows;  // Sorted.
  // The last round carries the prepare to every site involved so far.
  int round_count = 1;
};

// Draws a booking of the reference schema: a customer, a slot and a wagon for each of 2 to 4 legs,
// and a new home row, with 40% of the rows remote.
Booking draw_booking(const Scenario& scenario, int home_site, Random& random);

}  // namespace interlock::tuning
