// Measures one node's stores under the accesses of the booking workload.
// Usage: storage_benchmark NEW_DIRECTORY [ROW_COUNT [BOOKING_COUNT]]
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <ctime>
#include <semaphore>
#include <thread>

#include "base/check.h"
#include "base/random.h"
#include "base/time.h"
#include "kv/write_batch.h"
#include "storage/io/file.h"
#include "storage/log/segmented_log_store.h"
#include "storage/rows/rocksdb_row_store.h"

namespace interlock::storage {
namespace {

enum Table : std::uint64_t { bookings = 1, customers, slots, wagons };

double read_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

// Prints the elapsed time of `action`, and the CPU time for each of its `unit_count` units.
void measure_phase(std::string_view name, std::uint64_t unit_count, const auto& action) {
  const double start = read_seconds(CLOCK_MONOTONIC);
  const double process_start = read_seconds(CLOCK_PROCESS_CPUTIME_ID);
  const double thread_start = read_seconds(CLOCK_THREAD_CPUTIME_ID);
  action();
  const double scale = 1e6 / static_cast<double>(unit_count);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{}: {:.2f} s, {:.2f} us of CPU each ({:.2f} on the caller), peak memory {} MiB\n",
             name, read_seconds(CLOCK_MONOTONIC) - start,
             (read_seconds(CLOCK_PROCESS_CPUTIME_ID) - process_start) * scale,
             (read_seconds(CLOCK_THREAD_CPUTIME_ID) - thread_start) * scale,
             usage.ru_maxrss / 1024);
  std::fflush(stdout);
}

std::string make_key(std::uint64_t table, std::uint64_t id) {
  const std::array<std::uint64_t, 3> fields = {__builtin_bswap64(table << 56), 1,
                                               __builtin_bswap64(id)};
  return {reinterpret_cast<const char*>(fields.data()), sizeof(fields)};
}

std::string make_row(std::uint64_t id, std::uint64_t version) {
  std::string row = fmt::format("route {:<34}", id % 5000);
  std::memcpy(&row[16], &id, sizeof(id));
  std::memcpy(&row[24], &version, sizeof(version));
  return row;
}

class Benchmark {
 public:
  Benchmark(const std::filesystem::path& directory, std::uint64_t row_count)
      : slot_count_(row_count * 3 / 4),
        customer_count_(row_count / 4),
        rows_(open_row_store(directory / "rows", {}, run_callback)),
        log_(open_log_store(directory / "log", {}, run_callback)) {}

  void load_rows() {
    for (const auto& [table, count] :
         {std::pair{customers, customer_count_}, {slots, slot_count_}, {wagons, wagon_count}}) {
      for (std::uint64_t first = 0; first < count; first += 100'000) {
        std::string batch;
        for (std::uint64_t id = first; id < std::min(count, first + 100'000); ++id) {
          kv::append_write(batch, {kv::WriteKind::put, make_key(table, id), make_row(id, 0)});
        }
        while (rows_->is_overloaded()) std::this_thread::sleep_for(1ms);
        rows_->apply_writes(std::move(batch));
      }
    }
    save_checkpoint();
  }

  void run_bookings(std::uint64_t booking_count, bool is_leader) {
    double max_apply_seconds = 0;
    std::string row;
    for (std::uint64_t booking = 1; booking <= booking_count; ++booking) {
      std::string batch;
      for (const Table table : {customers, slots, slots, slots, wagons, wagons, wagons, bookings}) {
        const std::uint64_t id = draw_id(table);
        const std::string key = make_key(table, id);
        if (is_leader) CHECK(rows_->read_row(key, row) == (table != bookings));
        kv::append_write(batch, {kv::WriteKind::put, key, make_row(id, booking)});
      }
      const double start = read_seconds(CLOCK_MONOTONIC);
      rows_->apply_writes(std::move(batch));
      max_apply_seconds = std::max(max_apply_seconds, read_seconds(CLOCK_MONOTONIC) - start);
      if (booking % 50'000 == 0) save_checkpoint();
    }
    fmt::print("slowest apply_writes: {:.2f} ms\n", max_apply_seconds * 1e3);
  }

  void scan_slots() const {
    struct alignas(64) Counter {
      std::uint64_t row_count = 0;
    };
    std::array<Counter, 8> counters;
    rows_->scan_partitions({make_key(slots, 0), make_key(wagons, 0)}, counters.size(),
                           [&](std::size_t index, auto, auto) { ++counters[index].row_count; });
    std::uint64_t row_count = 0;
    for (const Counter& counter : counters) row_count += counter.row_count;
    CHECK(row_count == slot_count_);
  }

  void append_entries(LogIndex count) {
    const raft::LogEntry entry{1, std::make_shared<std::string>(300, 'x')};
    for (LogIndex index = 0; index < count; ++index) {
      log_->append({.first_index = 8 * index + 1, .entries = std::vector(8, entry)},
                   [this] { done_.release(); });
      done_.acquire();
    }
  }

 private:
  static constexpr std::uint64_t wagon_count = 3000;

  // The caller is blocked whenever a callback is outstanding, so any thread may run it.
  static void run_callback(const std::function<void()>& callback) { callback(); }

  std::uint64_t draw_id(Table table) {
    if (table == bookings) return random_.draw_bits();
    if (table == wagons) return random_.draw_below(wagon_count);
    const std::uint64_t count = table == slots ? slot_count_ : customer_count_;
    const double rank = std::pow(random_.draw_uniform(), 4) * static_cast<double>(count);
    return static_cast<std::uint64_t>(rank) * 2654435761 % count;
  }

  void save_checkpoint() {
    rows_->save_checkpoint({}, [this] { done_.release(); });
    done_.acquire();
  }

  const std::uint64_t slot_count_;
  const std::uint64_t customer_count_;
  Random random_{1};
  std::binary_semaphore done_{0};
  std::unique_ptr<kv::RowStore> rows_;
  std::unique_ptr<raft::LogStore> log_;
};

}  // namespace
}  // namespace interlock::storage

int main(int argument_count, char** arguments) {
  using interlock::storage::measure_phase;
  if (argument_count < 2 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr, "usage: storage_benchmark NEW_DIRECTORY [ROW_COUNT [BOOKING_COUNT]]\n");
    return 2;
  }
  const std::uint64_t row_count = argument_count > 2 ? std::stoull(arguments[2]) : 40'000'000;
  const std::uint64_t booking_count = argument_count > 3 ? std::stoull(arguments[3]) : 1'500'000;
  interlock::storage::Benchmark benchmark(arguments[1], row_count);
  measure_phase("log syncs", 20'000, [&] { benchmark.append_entries(20'000); });
  measure_phase("loaded rows", row_count, [&] { benchmark.load_rows(); });
  measure_phase("follower bookings", booking_count,
                [&] { benchmark.run_bookings(booking_count, false); });
  measure_phase("leader bookings", booking_count,
                [&] { benchmark.run_bookings(booking_count, true); });
  measure_phase("scanned rows", row_count * 3 / 4, [&] { benchmark.scan_slots(); });
}
