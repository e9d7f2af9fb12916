#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "simulation/sql_client.h"

// The workloads of tools/workload.py, on small tables.
namespace interlock::simulation {

inline constexpr auto booking_workloads =
    std::to_array<std::string_view>({"booking", "statements", "service", "procedure", "search"});

// Returns the statements that create and load the tables.
std::vector<std::string> list_setup_statements(SiteId site_count, bool is_mirrored);

// Returns the batches of one booking, or of one search, by a client of `home_site`.
std::vector<std::vector<Statement>> draw_booking(std::string_view workload, SiteId home_site,
                                                 SiteId site_count, Random& random);

// A query whose only value is the number of bookings, or -1 if the sums of the tables differ.
inline constexpr std::string_view booking_count_query =
    "SELECT CASE WHEN sum(price) = (SELECT sum(credit_limit - credit) FROM customers) "
    "AND sum(leg_count) = (SELECT sum(capacity - available) FROM slots) "
    "AND sum(leg_count) = (SELECT sum(trip_count) FROM wagons) THEN count(*) ELSE -1 END "
    "FROM bookings";

}  // namespace interlock::simulation
