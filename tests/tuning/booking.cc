#include "tuning/booking.h"

#include <algorithm>
#include <cmath>

namespace interlock::tuning {

std::int64_t scale_count(double full_size_count, double scale) {
  return std::max<std::int64_t>(std::llround(full_size_count * scale), 1);
}

SiteId draw_other_site(const WorkloadOptions& options, SiteId home_site, Random& random) {
  if (options.site_count == 1) return home_site;
  if (home_site != 1 && random.draw_chance(options.hub_share)) return 1;
  return (home_site + random.draw_below(options.site_count - 1)) % options.site_count + 1;
}

void add_booking_row(Booking& booking, SiteId home_site, Random& random) {
  booking.add_statement("INSERT INTO bookings (site, id, slot_count) VALUES ($1, $2, $3)",
                        home_site, random.draw_bits() >> 1, booking.slot_count);
}

}  // namespace interlock::tuning
