#include "tuning/reference_workloads.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <map>
#include <stdexcept>

namespace interlock::tuning {
namespace {

constexpr std::string_view key_condition = "WHERE site = $1 AND id = $2";
constexpr std::int64_t price = 100;

enum class ClientStyle { batch, interactive, two_round, orm, upgrade };

// The rows of one table that a booking draws from: the rank is row_count * uniform^skew.
struct RowPool {
  std::int64_t row_count = 0;
  double skew = 1;
  bool is_exclusive = true;  // Otherwise its updates only subtract, and take reservations.
};

// A booking debits a customer, and takes a slot and a wagon for each of 2 to 4 legs.
struct LegWorkload {
  ClientStyle style;
  std::array<RowPool, 3> pools;  // Customers, slots and wagons.
  bool has_one_table = false;    // Every row is a slot, so a first row can block another's last.
};

struct CounterColumn {
  std::string_view table;
  std::string_view column;
};
constexpr std::array<CounterColumn, 3> counter_columns = {
    {{"customers", "credit"}, {"slots", "available"}, {"wagons", "trip_count"}}};
constexpr std::size_t slot_table_index = 1;

Booking draw_leg_booking(const LegWorkload& workload, const WorkloadOptions& options,
                         SiteId home_site, Random& random) {
  struct Row {
    std::size_t table_index;
    SiteId site;
    std::int64_t id;
  };
  Booking booking;
  std::vector<Row> rows;
  for (std::int64_t index = 0, count = 1 + 2 * draw_between(random, 2, 4); index < count; ++index) {
    std::size_t table_index = index == 0 ? 0 : 2 - index % 2;
    if (workload.has_one_table) table_index = slot_table_index;
    const RowPool& pool = workload.pools[table_index];
    // The inserted row, one of eight, is never remote.
    const bool is_remote = random.draw_chance(options.remote_share * 8 / 7);
    const double rank =
        std::pow(random.draw_uniform(), pool.skew) * static_cast<double>(pool.row_count);
    rows.push_back({table_index,
                    is_remote ? draw_other_site(options, home_site, random) : home_site,
                    1 + static_cast<std::int64_t>(rank)});
    booking.slot_count += table_index == slot_table_index;
  }

  const ClientStyle style = workload.style;
  const bool is_pipelined = style == ClientStyle::batch || style == ClientStyle::two_round;
  const auto end_statement = [&] {
    if (!is_pipelined) booking.start_batch();
  };
  const auto add_read = [&](const Row& row) {
    const auto [table, column] = counter_columns[row.table_index];
    booking.add_statement(fmt::format("SELECT {} FROM {} {}{}", column, table, key_condition,
                                      style == ClientStyle::upgrade ? "" : " FOR UPDATE"),
                          row.site, row.id);
  };
  booking.add_batch("BEGIN");
  end_statement();
  if (style == ClientStyle::two_round) {
    std::ranges::for_each(rows, add_read);
    booking.start_batch();
  }
  for (const Row& row : rows) {
    const auto [table, column] = counter_columns[row.table_index];
    if (style == ClientStyle::orm || style == ClientStyle::upgrade) {
      add_read(row);
      const std::size_t read_index = booking.batches.size() - 1;
      booking
          .add_batch(fmt::format("UPDATE {} SET {} = $3, last_booking_id = 1 {}", table, column,
                                 key_condition),
                     row.site, row.id, -1)
          .source_batch_index = read_index;
    } else {
      const bool is_exclusive = workload.pools[row.table_index].is_exclusive;
      booking.add_statement(
          fmt::format("UPDATE {0} SET {1} = {1} - 1 {2}", table, column,
                      is_exclusive ? ", " + exclusive_assignment : std::string(key_condition)),
          row.site, row.id);
    }
    end_statement();
  }
  add_booking_row(booking, home_site, random);
  end_statement();
  booking.add_statement("COMMIT");
  return booking;
}

const std::map<std::string, LegWorkload>& get_leg_workloads() {
  using enum ClientStyle;
  constexpr RowPool customers{60'000, 4, false};
  constexpr RowPool slots{300'000, 4, false};
  constexpr std::array<RowPool, 3> booking_pools = {customers, slots, {3000}};
  constexpr std::array<RowPool, 3> contended_pools = {{{300}, {850}, {850}}};
  constexpr std::array<RowPool, 3> wide_pools = {{{6000}, {17'000}, {17'000}}};
  static const std::map<std::string, LegWorkload> workloads = {
      {"booking", {batch, booking_pools}},
      {"statements", {interactive, booking_pools}},
      {"contended", {batch, contended_pools}},
      {"interactive", {interactive, contended_pools}},
      {"two_round", {two_round, wide_pools}},
      {"orm", {orm, wide_pools}},
      {"upgrade", {upgrade, wide_pools}},
      {"one_table", {interactive, {{{1}, {2000}, {1}}}, true}},
      {"hot_rows", {batch, {customers, slots, {100'000, 2.5}}}}};
  return workloads;
}

// As pgbench's random_exponential(): a value in [0, count), most often a low one.
std::int64_t draw_exponential_rank(Random& random, std::int64_t count, double parameter) {
  const double cutoff = std::exp(-parameter);
  const double share = -std::log(1 - (1 - cutoff) * random.draw_uniform()) / parameter;
  return static_cast<std::int64_t>(share * static_cast<double>(count));
}

// Workloads in which most bookings meet no conflict, and a few need popular rows.
class PopularRowWorkload {
 public:
  explicit PopularRowWorkload(const WorkloadOptions& options)
      : options_(options),
        sizes_{scale_count(60'000, options.scale), scale_count(300'000, options.scale),
               scale_count(40'000, options.scale)} {}

  const TableSizes& get_table_sizes() const { return sizes_; }

  // Locks a train's 4 slots at two sites one at a time, starting at any of them.
  Booking draw_train(SiteId home_site, Duration /*time*/, Random& random) const {
    const std::int64_t popular_count = get_popular_count(200);
    const std::int64_t train = random.draw_below(15) == 0
                                   ? draw_between(random, 0, popular_count - 1)
                                   : draw_between(random, popular_count, sizes_.slot_count / 4 - 1);
    const std::int64_t site_count = options_.site_count;
    const std::int64_t distance =
        1 + train / site_count % std::max<std::int64_t>(site_count - 1, 1);
    const std::int64_t rotation = draw_between(random, 0, 3);
    const auto get_site = [&](std::int64_t leg) {
      return (train + ((rotation + leg) % 4 < 2 ? 0 : distance)) % site_count + 1;
    };
    const auto get_id = [&](std::int64_t leg) { return train * 4 + (rotation + leg) % 4 + 1; };

    Booking booking{.slot_count = 4};
    booking.add_batch("BEGIN");
    for (std::int64_t leg = 0; leg < 4; ++leg) {
      booking.add_batch("SELECT available FROM slots WHERE site = $1 AND id = $2 FOR UPDATE",
                        get_site(leg), get_id(leg));
    }
    booking.batches.back().think_time = 20ms;
    for (std::int64_t leg = 0; leg < 4; ++leg) {
      booking
          .add_batch("UPDATE slots SET available = $3 WHERE site = $1 AND id = $2", get_site(leg),
                     get_id(leg), -1)
          .source_batch_index = 1 + leg;
    }
    booking.add_batch("UPDATE wagons SET trip_count = trip_count + 4 WHERE site = $1 AND id = $2",
                      home_site, draw_between(random, 1, sizes_.wagon_count));
    booking.start_batch();
    add_debit(booking, home_site, draw_between(random, 1, sizes_.customer_count));
    booking.start_batch();
    add_booking_row(booking, home_site, random);
    booking.add_batch("COMMIT");
    return booking;
  }

  // Searches, and then takes a slot at two sites in either order. The popular slots move.
  Booking draw_sale(SiteId home_site, Duration time, Random& random) const {
    const std::int64_t popular_count = get_popular_count(300);
    const std::int64_t id =
        random.draw_below(5) == 0
            ? time / 15s % 100 * popular_count + 1 + draw_exponential_rank(random, popular_count, 3)
            : draw_between(random, 100 * popular_count + 1, sizes_.slot_count);
    const SiteId other_site = draw_other_site(options_, home_site, random);
    const bool is_home_first = random.draw_chance(0.5);

    Booking booking{.slot_count = 2};
    booking.add_batch("SELECT extract(epoch FROM now())");
    booking.add_batch(
        "SELECT id, available FROM slots WHERE site = $1 AND id BETWEEN $2 AND $3 AND available > "
        "0",
        home_site, id, id + 4);
    booking.add_batch("BEGIN");
    for (const bool is_home : {is_home_first, !is_home_first}) {
      booking.add_batch(
          "UPDATE slots SET available = available - 1 WHERE site = $1 AND id = $2 "
          "RETURNING available",
          is_home ? home_site : other_site, id);
    }
    booking.start_batch();
    finish_booking(booking, home_site, other_site, draw_between(random, 1, sizes_.customer_count),
                   random);
    return booking;
  }

  // Reads a corridor's 8 slots at two sites with shared locks, and then takes one at each.
  Booking draw_corridor(SiteId home_site, Duration /*time*/, Random& random) const {
    const std::int64_t popular_count = get_popular_count(250);
    const std::int64_t corridor =
        random.draw_below(10) == 0 ? draw_exponential_rank(random, popular_count, 2)
                                   : draw_between(random, popular_count, sizes_.slot_count / 8 - 1);
    const std::int64_t first_id = corridor * 8 + 1;
    const SiteId other_site = draw_other_site(options_, home_site, random);
    const std::int64_t customer_id = 1 + draw_exponential_rank(random, sizes_.customer_count, 5);

    Booking booking{.slot_count = other_site == home_site ? 1 : 2};
    booking.add_batch("BEGIN");
    booking.add_batch("SELECT credit FROM customers WHERE site = $1 AND id = $2", home_site,
                      customer_id);
    for (const SiteId site : {home_site, other_site}) {
      booking.add_batch("SELECT sum(available) FROM slots WHERE site = $1 AND id BETWEEN $2 AND $3",
                        site, first_id, first_id + 7);
    }
    booking.add_batch(
        "UPDATE slots SET available = available - 1 WHERE site IN ($1, $2) AND id = $3", home_site,
        other_site, first_id + draw_between(random, 0, 7));
    finish_booking(booking, home_site, other_site, customer_id, random);
    return booking;
  }

 private:
  std::int64_t get_popular_count(double full_size_count) const {
    return scale_count(full_size_count, options_.scale * options_.pool_scale);
  }

  static void add_debit(Booking& booking, SiteId site, std::int64_t customer_id) {
    booking.add_statement("UPDATE customers SET credit = credit - $3 WHERE site = $1 AND id = $2",
                          site, customer_id, price);
  }

  void finish_booking(Booking& booking, SiteId home_site, SiteId wagon_site,
                      std::int64_t customer_id, Random& random) const {
    booking.add_statement("UPDATE wagons SET trip_count = trip_count + 2, " + exclusive_assignment,
                          wagon_site, draw_between(random, 1, sizes_.wagon_count));
    add_debit(booking, home_site, customer_id);
    add_booking_row(booking, home_site, random);
    booking.add_statement("COMMIT");
  }

  WorkloadOptions options_;
  TableSizes sizes_;
};

}  // namespace

Workload make_reference_workload(const WorkloadOptions& options) {
  if (const auto entry = get_leg_workloads().find(options.name);
      entry != get_leg_workloads().end()) {
    LegWorkload workload = entry->second;
    for (RowPool& pool : workload.pools) {
      pool.row_count = scale_count(static_cast<double>(pool.row_count),
                                   options.scale * (pool.is_exclusive ? options.pool_scale : 1));
    }
    const auto& [customers, slots, wagons] = workload.pools;
    return {options.name,
            {customers.row_count, slots.row_count, wagons.row_count},
            [workload, options](SiteId home_site, Duration, Random& random) {
              return draw_leg_booking(workload, options, home_site, random);
            }};
  }
  static const std::map<std::string, decltype(&PopularRowWorkload::draw_sale)> draw_functions = {
      {"trains", &PopularRowWorkload::draw_train},
      {"sale", &PopularRowWorkload::draw_sale},
      {"corridor", &PopularRowWorkload::draw_corridor}};
  const auto entry = draw_functions.find(options.name);
  if (entry == draw_functions.end()) {
    throw std::invalid_argument(fmt::format("unknown workload \"{}\"", options.name));
  }
  const PopularRowWorkload workload(options);
  return {options.name, workload.get_table_sizes(), std::bind_front(entry->second, workload)};
}

}  // namespace interlock::tuning
