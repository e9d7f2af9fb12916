#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/random.h"
#include "base/time.h"
#include "simulation/sql_client.h"

namespace interlock::tuning {

// Ends the SET clause of an UPDATE that must exclude every other from its row. Assignments alone do
// not conflict, so the condition, which is always true, reads the assigned column.
inline const std::string exclusive_assignment =
    "last_booking_id = 1 WHERE site = $1 AND id = $2 AND last_booking_id IS DISTINCT FROM 0";

struct BookingStatement {
  simulation::Statement statement;
  // If set, the last parameter is added to the first value that this earlier batch returned.
  std::optional<std::size_t> source_batch_index;
};

// What a client sends before it waits for an answer.
struct Batch {
  std::vector<BookingStatement> statements;
  Duration think_time{};  // After the answer.
};

// One transaction. Each attempt sends the same batches.
struct Booking {
  // Returns the index of the new batch, which receives the statements that follow.
  std::size_t start_batch() {
    batches.emplace_back();
    return batches.size() - 1;
  }

  template <typename... Parameters>
  BookingStatement& add_statement(std::string text, Parameters... parameters) {
    return batches.back().statements.emplace_back(
        BookingStatement{{std::move(text), {std::to_string(parameters)...}}});
  }

  // Like add_statement(), in a batch of its own.
  template <typename... Parameters>
  BookingStatement& add_batch(std::string text, Parameters... parameters) {
    start_batch();
    return add_statement(std::move(text), parameters...);
  }

  std::vector<Batch> batches;
  std::int64_t slot_count = 0;  // By how much it lowers the sum of slots.available.
  bool retries_on_another_connection = false;
};

// Rows at each site, with ids from 1.
struct TableSizes {
  std::int64_t customer_count = 1;
  std::int64_t slot_count = 1;
  std::int64_t wagon_count = 1;
};

struct WorkloadOptions {
  // A reference workload, or "shape:SEED" for a generated one.
  std::string name = "contended";
  SiteId site_count = 8;
  double scale = 1;       // Multiplies every number of rows.
  double pool_scale = 1;  // Multiplies the number of contended rows.
  double hub_share = 0;   // The share of remote rows that are at site 1.
  double remote_share = 0.4;
};

struct Workload {
  std::string description;
  TableSizes table_sizes;
  // `time` counts from the start of the load.
  std::function<Booking(SiteId home_site, Duration time, Random&)> draw_booking;
};

// Returns a value in [low, high].
inline std::int64_t draw_between(Random& random, std::int64_t low, std::int64_t high) {
  return low + static_cast<std::int64_t>(random.draw_below(high - low + 1));
}

// Returns `full_size_count` times `scale`, and at least 1.
std::int64_t scale_count(double full_size_count, double scale);

SiteId draw_other_site(const WorkloadOptions& options, SiteId home_site, Random& random);

// Adds the statement that records a booking, to the last batch.
void add_booking_row(Booking& booking, SiteId home_site, Random& random);

}  // namespace interlock::tuning
