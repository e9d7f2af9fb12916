// Measures one mirror's store: a copy, and then one site's share of the booking workload's writes.
// Usage: mirror_benchmark [ROW_COUNT [BOOKING_COUNT]]
#include <fmt/format.h>
#include <sys/resource.h>

#include <array>
#include <cmath>
#include <ctime>
#include <thread>

#include "base/check.h"
#include "base/random.h"
#include "base/time.h"
#include "kv/key_space_set.h"
#include "kv/write_batch.h"
#include "storage/io/callback_queue.h"
#include "storage/runs/run_store.h"
#include "support/temporary_directory.h"

namespace interlock::storage {
namespace {

enum Table : std::uint64_t { customers = 1, slots, wagons, bookings };

constexpr std::size_t memory_bytes = (std::size_t{768} << 20) / 7;
constexpr std::size_t page_bytes = std::size_t{8} << 20;
// At 1,500 bookings a second: a batch every 10 ms, a pin every 100 ms, and a checkpoint for each
// 32 MiB of log.
constexpr std::uint64_t bookings_per_batch = 15;
constexpr std::uint64_t batches_per_pin = 10;
constexpr std::uint64_t batches_per_checkpoint = 2000;
constexpr std::uint64_t reads_per_batch = 7;

double read_microseconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) * 1e-3;
}

double read_background_microseconds() {
  return read_microseconds(CLOCK_PROCESS_CPUTIME_ID) - read_microseconds(CLOCK_THREAD_CPUTIME_ID);
}

double measure_microseconds(auto action) {
  const double start = read_microseconds(CLOCK_THREAD_CPUTIME_ID);
  action();
  return read_microseconds(CLOCK_THREAD_CPUTIME_ID) - start;
}

std::string make_key(Table table, std::uint64_t id) {
  return kv::encode_key_space((std::uint64_t{2} << 56) + table) + "\x80\x01\x01\x01" +
         kv::encode_key_space(id);
}

std::string make_row(std::uint64_t id, std::uint64_t version) {
  return fmt::format("R{}-{} departure capacity {:010}", id * 7919 % 9973, id * 104729 % 99991,
                     version);
}

class Benchmark {
 public:
  explicit Benchmark(std::uint64_t row_count)
      : row_counts_{0, row_count * 15 / 100, row_count * 75 / 100, row_count / 10} {
    open_store();
  }

  void copy_rows() {
    const double background_start = read_background_microseconds();
    std::string page;
    double row_count = 0;
    const auto load_page = [&] {
      callbacks_.wait_for_callback(
          [&](const auto& on_done) { store_->load_rows(std::exchange(page, {}), on_done); });
      while (store_->is_overloaded()) std::this_thread::sleep_for(1ms);
    };
    for (const Table table : {customers, slots, wagons}) {
      for (std::uint64_t id = 0; id < row_counts_[table]; ++id, ++row_count) {
        kv::append_write(page, {kv::WriteKind::put, make_key(table, id), make_row(id, 0)});
        if (page.size() >= page_bytes) load_page();
      }
    }
    load_page();
    wait_until_idle();
    fmt::print("copy: {:.3f} us for each row\n",
               (read_background_microseconds() - background_start) / row_count);
    print_sizes();
  }

  void apply_bookings(std::uint64_t booking_count) {
    const double background_start = read_background_microseconds();
    const std::uint64_t batch_count = booking_count / bookings_per_batch;
    double apply_microseconds = 0;
    double point_microseconds = 0;
    double scan_microseconds = 0;
    std::shared_ptr<const kv::PinnedRows> pin;
    for (std::uint64_t number = 0; number < batch_count; ++number) {
      std::string batch = draw_batch(number);
      apply_microseconds += measure_microseconds([&] {
        store_->apply_writes(std::move(batch));
        if (number % batches_per_pin == 0) pin = store_->pin_rows();
      });
      std::array<std::string, reads_per_batch> keys;
      for (std::size_t index = 0; index < keys.size(); ++index) keys[index] = draw_key(index);
      point_microseconds += measure_microseconds([&] {
        std::string row;
        for (const std::string& key : keys) CHECK(pin->read_row(key, row));
      });
      if (number % batches_per_checkpoint == batches_per_checkpoint - 1) save_checkpoint();
    }
    constexpr int scan_count = 20'000;
    for (int count = 0; count < scan_count; ++count) {
      const kv::KeyRange range{draw_key(1), make_key(wagons, 0)};
      scan_microseconds += measure_microseconds([&, row_count = 0]() mutable {
        pin->scan_rows(range, kv::ScanOrder::ascending,
                       [&](std::string_view, std::string_view) { return ++row_count < 20; });
      });
    }
    pin.reset();
    wait_until_idle();
    const auto divisor = static_cast<double>(booking_count);
    fmt::print("bookings: {:.2f} us each to apply, and {:.2f} to flush and merge\n",
               apply_microseconds / divisor,
               (read_background_microseconds() - background_start) / divisor);
    fmt::print("reads: {:.2f} us for a row, and {:.2f} for a scan of 20\n",
               point_microseconds / static_cast<double>(batch_count * reads_per_batch),
               scan_microseconds / scan_count);
    print_sizes();
  }

  void reopen_store() {
    store_.reset();
    const double start = read_microseconds(CLOCK_MONOTONIC);
    open_store();
    fmt::print("reopening: {:.0f} ms\n", (read_microseconds(CLOCK_MONOTONIC) - start) / 1000);
  }

 private:
  void open_store() {
    store_ = open_run_store(directory_.get_path() / "mirror", {.memory_bytes = memory_bytes},
                            callbacks_.get_post_function());
  }

  // A booking changes a customer, three slots and three wagons, in this order of `index`.
  std::string draw_key(std::size_t index) {
    const Table table = index == 0 ? customers : (index % 2 == 1 ? slots : wagons);
    const std::uint64_t count = row_counts_[table];
    const auto rank = table == wagons
                          ? random_.draw_below(3000)
                          : static_cast<std::uint64_t>(std::pow(random_.draw_uniform(), 4) *
                                                       static_cast<double>(count));
    return make_key(table, rank * 2654435761 % count);
  }

  std::string draw_batch(std::uint64_t version) {
    std::string batch;
    for (std::uint64_t count = 0; count < bookings_per_batch; ++count) {
      for (std::size_t index = 0; index < 8; ++index) {
        const std::uint64_t id = random_.draw_bits();
        kv::append_write(batch,
                         {kv::WriteKind::put, index < 7 ? draw_key(index) : make_key(bookings, id),
                          make_row(id, version)});
      }
    }
    return batch;
  }

  void save_checkpoint() {
    callbacks_.wait_for_callback(
        [&](const auto& on_done) { store_->save_checkpoint({}, on_done); });
  }

  void wait_until_idle() {
    save_checkpoint();
    for (double previous = 0; read_background_microseconds() > previous + 5000;) {
      previous = read_background_microseconds();
      std::this_thread::sleep_for(1s);
    }
  }

  void print_sizes() const {
    std::uintmax_t byte_count = 0;
    int file_count = 0;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_.get_path())) {
      if (!entry.is_regular_file()) continue;
      byte_count += entry.file_size();
      ++file_count;
    }
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("  {} MiB in {} files, peak memory {} MiB\n", byte_count >> 20, file_count,
               usage.ru_maxrss / 1024);
  }

  const std::array<std::uint64_t, bookings> row_counts_;  // By Table.
  const support::TemporaryDirectory directory_;
  CallbackQueue callbacks_;
  Random random_{1};
  std::unique_ptr<kv::MirrorStore> store_;
};

}  // namespace
}  // namespace interlock::storage

int main(int argument_count, char** arguments) {
  interlock::storage::Benchmark benchmark(argument_count > 1 ? std::stoull(arguments[1])
                                                             : 4'000'000);
  benchmark.copy_rows();
  benchmark.apply_bookings(argument_count > 2 ? std::stoull(arguments[2]) : 450'000);
  benchmark.reopen_store();
}
