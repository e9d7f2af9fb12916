#include "tuning/workload.h"

#include <algorithm>
#include <cmath>

namespace interlock::tuning {
namespace {

constexpr double remote_probability = 0.4 * 8 / 7;  // The eighth row, the new one, is never remote.

int draw_site(const Scenario& scenario, int home_site, Random& random) {
  const std::size_t site_count = scenario.sites.size();
  if (site_count == 1 || !random.draw_chance(remote_probability)) return home_site;
  if (home_site != 0 && scenario.hub_share > 0 && random.draw_chance(scenario.hub_share)) return 0;
  return static_cast<int>((home_site + 1 + random.draw_below(site_count - 1)) % site_count);
}

}  // namespace

Booking draw_booking(const Scenario& scenario, int home_site, Random& random) {
  Booking booking;
  booking.rows.reserve(20);
  const auto add_row = [&](std::uint32_t table, double pool) {
    RowAccess& row = booking.rows.emplace_back();
    row.site = draw_site(scenario, home_site, random);
    if (pool == 0) return;
    if (scenario.common_pool > 0) {
      table = 1;
      pool = scenario.common_pool;
    }
    const double rank = pool * std::pow(random.draw_uniform(), scenario.skew);
    row.key = table << 28 | static_cast<std::uint32_t>(rank);
  };
  add_row(1, scenario.customer_pool);
  for (std::uint64_t leg_count = 2 + random.draw_below(3); leg_count > 0; --leg_count) {
    add_row(2, scenario.slot_pool);
    add_row(3, scenario.wagon_pool);
  }
  const int existing_row_count = static_cast<int>(booking.rows.size());
  booking.rows.push_back({.site = home_site});

  switch (scenario.sites[home_site].style) {
    case ClientStyle::batch:
      break;
    case ClientStyle::two_round:
      booking.rows.back().round = 1;
      booking.round_count = 2;
      break;
    case ClientStyle::interactive:
      for (RowAccess& row : booking.rows) row.round = booking.round_count++ - 1;
      break;
    case ClientStyle::upgrade:
      for (RowAccess& row : booking.rows) row.round = 1;
      for (int index = 0; index < existing_row_count; ++index) {
        const RowAccess row = booking.rows[index];
        booking.rows.push_back({0, row.site, row.key, lock::LockMode::shared});
      }
      booking.round_count = 2;
      break;
  }
  std::ranges::sort(booking.rows);
  return booking;
}

}  // namespace interlock::tuning
