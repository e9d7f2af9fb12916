#include "storage/runs/merge_policy.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

namespace interlock::storage {
namespace {

constexpr double min_merged_tombstone_count = 1000;
// A merge for tombstones or for space rewrites at most about three bytes for each that it frees.
constexpr double min_tombstone_share = 0.25;
constexpr double min_used_file_share = 0.25;
constexpr std::size_t max_small_file_count = 32;

using FileSet = absl::flat_hash_set<const BlockFile*>;

// Returns the part of one of a run's totals that belongs to the partition with `bounds`.
double scale_total(std::uint64_t total, const Run& run, KeyBounds bounds) {
  return static_cast<double>(total) * run.estimate_share(bounds);
}

// A run is rewritten only together with at least its own size of newer ones. So a row is rewritten
// a logarithmic number of times, and replaced rows take at most as much space as the others.
std::size_t count_due_runs(const Partition& partition, KeyBounds bounds,
                           const MergeLimits& limits) {
  double write_count = 0;
  double erase_count = 0;
  double newer_bytes = 0;
  std::size_t run_count = 2;
  for (std::size_t index = 0; index < partition.runs.size(); ++index) {
    const Run& run = *partition.runs[index];
    write_count += scale_total(run.get_write_count(), run, bounds);
    erase_count += scale_total(run.get_erase_count(), run, bounds);
    const double byte_count = scale_total(run.get_uncompressed_bytes(), run, bounds);
    if (byte_count <= newer_bytes) run_count = index + 1;
    newer_bytes += byte_count;
  }
  if (limits.may_drop_tombstones && erase_count >= min_merged_tombstone_count &&
      erase_count >= min_tombstone_share * write_count) {
    return partition.runs.size();
  }
  return partition.runs.size() > limits.max_run_count ? run_count : 0;
}

// Returns one large file that is mostly unused, or else all that hold little data, if they are
// many. Each file stays open while a run uses it.
FileSet select_wasteful_files(const PartitionTable& table, const MergeLimits& limits) {
  struct Usage {
    double stored_bytes = 0;
    double uncompressed_bytes = 0;
  };
  absl::flat_hash_map<const BlockFile*, Usage> usages;
  for (std::size_t index = 0; index < table.get_partitions().size(); ++index) {
    const KeyBounds bounds = table.get_bounds(index);
    for (const auto& run : table.get_partitions()[index].runs) {
      Usage& usage = usages[&run->get_file()];
      usage.stored_bytes += scale_total(run->get_stored_bytes(), *run, bounds);
      usage.uncompressed_bytes += scale_total(run->get_uncompressed_bytes(), *run, bounds);
    }
  }
  const std::size_t min_large_file_bytes = limits.partition_bytes / 16;
  FileSet small_files;
  for (const auto& [file, usage] : usages) {
    if (file->get_size() >= min_large_file_bytes &&
        usage.stored_bytes < min_used_file_share * static_cast<double>(file->get_size())) {
      return {file};
    }
    if (usage.uncompressed_bytes < static_cast<double>(min_large_file_bytes))
      small_files.insert(file);
  }
  return small_files.size() > max_small_file_count ? small_files : FileSet();
}

std::vector<Merge> collect_merges(
    const PartitionTable& table, const MergeLimits& limits,
    absl::FunctionRef<std::size_t(const Partition&, KeyBounds)> count_runs) {
  std::vector<Merge> merges;
  std::size_t step_bytes = 0;
  for (std::size_t index = 0;
       index < table.get_partitions().size() && step_bytes < 2 * limits.partition_bytes; ++index) {
    const Partition& partition = table.get_partitions()[index];
    const std::size_t run_count = count_runs(partition, table.get_bounds(index));
    if (run_count == 0) continue;
    double input_bytes = 0;
    for (const auto& run : std::span(partition.runs).first(run_count))
      input_bytes += scale_total(run->get_uncompressed_bytes(), *run, table.get_bounds(index));
    merges.push_back({index, run_count, static_cast<std::size_t>(input_bytes)});
    step_bytes += merges.back().input_bytes;
  }
  return merges;
}

}  // namespace

std::vector<Merge> select_merges(const PartitionTable& table, const MergeLimits& limits) {
  std::vector<Merge> merges =
      collect_merges(table, limits, [&](const Partition& partition, KeyBounds bounds) {
        return count_due_runs(partition, bounds, limits);
      });
  const FileSet files = merges.empty() ? select_wasteful_files(table, limits) : FileSet();
  if (files.empty()) return merges;
  return collect_merges(table, limits, [&files](const Partition& partition, KeyBounds) {
    std::size_t run_count = partition.runs.size();
    while (run_count > 0 && !files.contains(&partition.runs[run_count - 1]->get_file()))
      --run_count;
    return run_count;
  });
}

}  // namespace interlock::storage
