#include "tuning/generated_workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace interlock::tuning {
namespace {

using simulation::draw_choice;

constexpr double full_size_client_count = 200;  // At each site.
constexpr double full_size_slot_count = 100'000;
constexpr std::int64_t group_size = 8;
constexpr std::int64_t hot_set_position_count = 8;

enum class Access {
  pipeline,            // All updates in one batch.
  updates,             // One update at a time.
  locking_reads,       // SELECT FOR UPDATE of each row, then the updates.
  upgrades,            // SELECT of each row, then the updates.
  read_then_pipeline,  // The SELECTs in one batch, then the updates in another.
};
constexpr std::array access_names = {"pipeline", "updates", "locking_reads", "upgrades",
                                     "read_then_pipeline"};

enum class LockOrder { sorted, rotated, shuffled };
constexpr std::array order_names = {"sorted", "rotated", "shuffled"};

enum class RangeRead { none, before_transaction, in_transaction };
constexpr std::array range_read_names = {"none", "before", "inside"};

struct TransactionKind {
  double weight;
  Access access;
  LockOrder order;
  RangeRead range_read;
  std::int64_t row_count;
  bool uses_reservations;
  Duration think_time;  // The mean, once in a transaction.
};

struct Shape {
  std::vector<TransactionKind> kinds;
  // A transaction takes its rows from one group of adjacent ids at two sites, like the slots of a
  // train. Otherwise it draws each row alone.
  bool has_groups;
  double popular_share;        // Of the draws of a group or row.
  std::int64_t popular_count;  // Groups in all, or rows at each site.
  double skew;                 // The rank among them is popular_count * uniform^skew.
  Duration move_interval;      // Of the popular rows. Zero if they stay.
  double remote_share;
  std::int64_t tariff_count;  // Rows at each site, of which each transaction reads one.
  double tariff_write_share;
  bool has_kind_per_site;
  bool retries_on_another_connection;
  std::int64_t slot_count;
};

double draw_log_uniform(Random& random, double low, double high) {
  return low * std::pow(high / low, random.draw_uniform());
}

TransactionKind draw_kind(Random& random) {
  using enum RangeRead;
  return {.weight = draw_log_uniform(random, 1, 8),
          .access = static_cast<Access>(random.draw_below(access_names.size())),
          .order = static_cast<LockOrder>(random.draw_below(order_names.size())),
          .range_read = draw_choice(random, {none, none, none, before_transaction, in_transaction}),
          .row_count = draw_between(random, 2, group_size),
          .uses_reservations = random.draw_chance(0.2),
          .think_time =
              from_milliseconds(random.draw_chance(0.4) ? draw_log_uniform(random, 10, 300) : 0)};
}

Shape draw_shape(std::uint64_t seed, const WorkloadOptions& options) {
  Random random(seed);
  Shape shape{.has_groups = random.draw_chance(0.5),
              .popular_share = random.draw_chance(0.3) ? 1 : draw_log_uniform(random, 0.03, 0.4),
              .skew = draw_choice(random, {1.0, 1.0, 1.3, 1.6}),
              .move_interval = std::chrono::seconds(draw_choice(random, {0, 0, 0, 5, 15, 40})),
              .remote_share = random.draw_uniform(0.2, 0.8),
              .tariff_count = random.draw_chance(0.25) ? scale_count(20, options.scale) : 0,
              .tariff_write_share = draw_log_uniform(random, 0.0005, 0.005),
              .has_kind_per_site = random.draw_chance(0.15),
              .retries_on_another_connection = random.draw_chance(0.3)};
  double weight_sum = 0;
  double weighted_row_count = 0;
  for (std::int64_t count = draw_between(random, 1, 3); count > 0; --count) {
    const TransactionKind& kind = shape.kinds.emplace_back(draw_kind(random));
    weight_sum += kind.weight;
    weighted_row_count += kind.weight * static_cast<double>(kind.row_count);
  }
  // The number of clients that need one popular group or row at a time, before any of them waits.
  const double demand = draw_log_uniform(random, 0.1, 0.8);
  const double draw_count =
      full_size_client_count *
      (shape.has_groups ? options.site_count : weighted_row_count / weight_sum);
  shape.popular_count =
      scale_count(draw_count * shape.popular_share / demand, options.scale * options.pool_scale);
  const std::int64_t popular_row_count = shape.popular_count * (shape.has_groups ? group_size : 1);
  shape.slot_count = popular_row_count * (shape.move_interval > 0s ? hot_set_position_count : 1);
  if (shape.popular_share < 1) shape.slot_count += scale_count(full_size_slot_count, options.scale);
  return shape;
}

std::string describe_shape(const Shape& shape) {
  std::string text = fmt::format(
      "{}={} share={:.2f} skew={} move_s={} remote={:.2f} tariff_writes={:.4f} kind_per_site={} "
      "pool_retries={}",
      shape.has_groups ? "groups" : "rows", shape.popular_count, shape.popular_share, shape.skew,
      shape.move_interval / 1s, shape.remote_share,
      shape.tariff_count > 0 ? shape.tariff_write_share : 0, shape.has_kind_per_site,
      shape.retries_on_another_connection);
  for (const TransactionKind& kind : shape.kinds) {
    text += fmt::format(
        " [{:.1f} x {} {} {}{} range={} think_ms={}]", kind.weight,
        access_names.at(static_cast<int>(kind.access)), kind.row_count,
        order_names.at(static_cast<int>(kind.order)), kind.uses_reservations ? " reservations" : "",
        range_read_names.at(static_cast<int>(kind.range_read)), kind.think_time / 1ms);
  }
  return text;
}

class BookingGenerator {
 public:
  BookingGenerator(Shape shape, WorkloadOptions options)
      : shape_(std::move(shape)), options_(std::move(options)) {}

  Booking operator()(SiteId home_site, Duration time, Random& random) const {
    const TransactionKind& kind = choose_kind(home_site, random);
    const std::vector<RowKey> rows = draw_rows(kind, home_site, time, random);
    Booking booking{.slot_count = std::ssize(rows),
                    .retries_on_another_connection = shape_.retries_on_another_connection};
    const auto add_range_read = [&] {
      const auto [site, id] = rows.front();
      const std::int64_t first_id = (id - 1) / group_size * group_size + 1;
      booking.add_batch("SELECT sum(available) FROM slots WHERE site = $1 AND id BETWEEN $2 AND $3",
                        site, first_id, first_id + (shape_.has_groups ? group_size - 1 : 1));
    };
    if (kind.range_read == RangeRead::before_transaction) add_range_read();
    booking.add_batch("BEGIN");
    if (shape_.tariff_count > 0) {
      booking.add_statement(random.draw_chance(shape_.tariff_write_share)
                                ? "UPDATE customers SET credit = 1, " + exclusive_assignment
                                : "SELECT credit FROM customers WHERE site = $1 AND id = $2",
                            home_site, draw_between(random, 1, shape_.tariff_count));
    }
    if (kind.range_read == RangeRead::in_transaction) add_range_read();
    add_accesses(kind, rows, booking);
    const std::size_t think_index = booking.batches.size() / 2;
    add_booking_row(booking, home_site, random);
    booking.add_statement("COMMIT");
    if (think_index + 1 < booking.batches.size()) {
      booking.batches[think_index].think_time =
          from_milliseconds(to_milliseconds(kind.think_time) * random.draw_uniform(0, 2));
    }
    return booking;
  }

 private:
  using RowKey = std::pair<SiteId, std::int64_t>;

  const TransactionKind& choose_kind(SiteId home_site, Random& random) const {
    if (shape_.has_kind_per_site) return shape_.kinds[home_site % shape_.kinds.size()];
    const TransactionKind* choice = &shape_.kinds.front();
    double weight_sum = 0;
    for (const TransactionKind& kind : shape_.kinds) {
      weight_sum += kind.weight;
      if (random.draw_chance(kind.weight / weight_sum)) choice = &kind;
    }
    return *choice;
  }

  // Returns the index of a group or a row.
  std::int64_t draw_index(Duration time, Random& random) const {
    const bool is_moving = shape_.move_interval > 0s;
    if (!random.draw_chance(shape_.popular_share)) {
      return draw_between(random, shape_.popular_count * (is_moving ? hot_set_position_count : 1),
                          shape_.slot_count / (shape_.has_groups ? group_size : 1) - 1);
    }
    const std::int64_t position =
        is_moving ? time / shape_.move_interval % hot_set_position_count : 0;
    const double share = std::pow(random.draw_uniform(), shape_.skew);
    return position * shape_.popular_count +
           static_cast<std::int64_t>(share * static_cast<double>(shape_.popular_count));
  }

  // Returns distinct rows, in the order of their locks.
  std::vector<RowKey> draw_rows(const TransactionKind& kind, SiteId home_site, Duration time,
                                Random& random) const {
    std::vector<RowKey> rows;
    if (shape_.has_groups) {
      const std::int64_t group = draw_index(time, random);
      const std::int64_t first_offset = draw_between(random, 0, group_size - kind.row_count);
      for (std::int64_t offset = first_offset; offset < first_offset + kind.row_count; ++offset) {
        const std::int64_t distance = offset % 2 * (1 + group / options_.site_count % 7);
        rows.emplace_back((group + distance) % options_.site_count + 1,
                          group * group_size + offset + 1);
      }
    } else {
      for (std::int64_t count = 0; count < kind.row_count; ++count) {
        const bool is_remote = random.draw_chance(shape_.remote_share);
        const SiteId site = is_remote ? draw_other_site(options_, home_site, random) : home_site;
        rows.emplace_back(site, draw_index(time, random) + 1);
      }
    }
    std::ranges::sort(rows);
    rows.erase(std::ranges::unique(rows).begin(), rows.end());
    if (kind.order == LockOrder::rotated) {
      std::ranges::rotate(rows, rows.begin() + draw_between(random, 0, std::ssize(rows) - 1));
    } else if (kind.order == LockOrder::shuffled) {
      for (std::size_t size = rows.size(); size > 1; --size) {
        std::swap(rows[size - 1], rows[random.draw_below(size)]);
      }
    }
    return rows;
  }

  static void add_accesses(const TransactionKind& kind, const std::vector<RowKey>& rows,
                           Booking& booking) {
    using enum Access;
    const bool is_pipelined = kind.access == pipeline || kind.access == read_then_pipeline;
    const bool reads_rows = kind.access != pipeline && kind.access != updates;
    const std::size_t first_read_index = booking.batches.size();
    for (const auto& [site, id] : rows) {
      if (!reads_rows) break;
      if (!is_pipelined) booking.start_batch();
      booking.add_statement(
          kind.access == locking_reads
              ? "SELECT available FROM slots WHERE site = $1 AND id = $2 FOR UPDATE"
              : "SELECT available FROM slots WHERE site = $1 AND id = $2",
          site, id);
    }
    if (is_pipelined && (reads_rows || kind.range_read == RangeRead::in_transaction)) {
      booking.start_batch();
    }
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const auto [site, id] = rows[index];
      if (!is_pipelined) booking.start_batch();
      if (reads_rows && !is_pipelined) {
        booking
            .add_statement("UPDATE slots SET available = $3 WHERE site = $1 AND id = $2", site, id,
                           -1)
            .source_batch_index = first_read_index + index;
      } else {
        booking.add_statement(
            kind.uses_reservations
                ? "UPDATE slots SET available = available - 1 WHERE site = $1 AND id = $2"
                : "UPDATE slots SET available = available - 1, " + exclusive_assignment,
            site, id);
      }
    }
    if (!is_pipelined) booking.start_batch();
  }

  Shape shape_;
  WorkloadOptions options_;
};

}  // namespace

Workload generate_workload(std::uint64_t seed, const WorkloadOptions& options) {
  const Shape shape = draw_shape(seed, options);
  return {describe_shape(shape),
          {.customer_count = std::max<std::int64_t>(shape.tariff_count, 1),
           .slot_count = shape.slot_count},
          BookingGenerator(shape, options)};
}

}  // namespace interlock::tuning
