#pragma once

#include <string>
#include <vector>

#include "base/ids.h"

namespace interlock::benchmark {

// Encoded proto::RoundRequests without ids, as the SQL layer plans them. Every row has the site
// column 1, whichever site its operation is sent to, so one store can stand for all sites.
struct BookingRounds {
  std::vector<std::string> setup;     // They create and load the tables, one after another.
  std::vector<std::string> bookings;  // The workload `booking` or `stamped` of tools/workload.py.
};

BookingRounds plan_booking_rounds(SiteId site_count, int booking_count, bool is_stamped);

}  // namespace interlock::benchmark
