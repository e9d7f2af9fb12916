#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/random.h"
#include "cli/common/sql_connection.h"

// The demo's workload: the bookings of tools/workload.py on mirrored tables, from a client that
// waits for each statement's result.
namespace interlock::cli {

struct BookingScale {
  SiteId site_count = 0;
  std::int64_t rows_per_site = 0;
};

struct BookingTotals {
  std::int64_t booking_count = 0;
  bool do_sums_match = false;  // The debits, slots and wagon trips are those of the bookings.
};

void create_booking_tables(SqlConnection& connection);
// Returns the statements that load the rows of `site`. Each is one transaction.
std::vector<std::string> make_load_statements(const BookingScale& scale, SiteId site);
BookingTotals read_booking_totals(SqlConnection& connection);

// One connection that books at its home site. Not thread-safe.
class BookingClient {
 public:
  BookingClient(const std::string& connection_string, const BookingScale& scale, SiteId home_site,
                std::uint64_t seed);

  // Returns the statements of a new random booking, from BEGIN to COMMIT.
  std::vector<PreparedCall> draw_booking();
  // Returns false after a retryable abort, and throws after any other failure.
  bool try_booking(const std::vector<PreparedCall>& booking);

 private:
  std::string draw_site();
  std::string draw_skewed_id(std::int64_t row_count);

  SqlConnection connection_;
  BookingScale scale_;
  SiteId home_site_;
  Random random_;
};

}  // namespace interlock::cli
