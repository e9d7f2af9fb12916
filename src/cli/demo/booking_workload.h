#pragma once

#include <cstdint>
#include <optional>
#include <span>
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

struct NamedStatement {
  const char* name;
  const char* sql;
};

std::span<const NamedStatement> get_booking_statements();

// Draws the rows of one site's bookings. Not thread-safe.
class BookingGenerator {
 public:
  BookingGenerator(const BookingScale& scale, SiteId home_site, std::uint64_t seed)
      : scale_(scale), home_site_(home_site), random_(seed) {}

  // Returns calls of get_booking_statements(), from BEGIN to COMMIT. The id is random by default.
  std::vector<PreparedCall> draw_booking(std::optional<std::uint64_t> id = {});
  std::string draw_site();
  std::int64_t draw_slot_id();
  std::int64_t get_slot_count() const;
  std::int64_t get_wagon_count() const;

 private:
  std::int64_t draw_skewed_id(std::int64_t row_count);

  BookingScale scale_;
  SiteId home_site_;
  Random random_;
};

// One connection that books at its home site. Not thread-safe.
class BookingClient {
 public:
  BookingClient(const std::string& connection_string, const BookingScale& scale, SiteId home_site,
                std::uint64_t seed);

  std::vector<PreparedCall> draw_booking() { return generator_.draw_booking(); }
  // Returns true once `booking` is stored, and false after an abort or the loss of the connection.
  // Throws after any other failure.
  bool try_booking(const std::vector<PreparedCall>& booking);
  // True if a failed attempt may have committed. Only another attempt of that booking can tell.
  bool has_unknown_outcome() const { return has_unknown_outcome_; }

 private:
  void open_connection();

  const std::string connection_string_;
  std::optional<SqlConnection> connection_;
  BookingGenerator generator_;
  bool has_unknown_outcome_ = false;
};

}  // namespace interlock::cli
