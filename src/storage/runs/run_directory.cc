#include "storage/runs/run_directory.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "kv/write_reader.h"
#include "proto/storage.pb.h"
#include "storage/io/checksummed_message.h"
#include "storage/io/failure.h"

namespace interlock::storage {
namespace {

constexpr std::string_view run_manifest_name = "manifest";

class UncachedBlockSource final : public BlockSource {
 public:
  std::shared_ptr<const RowBlock> fetch_block(const BlockFile& file, BlockExtent extent,
                                              bool /*is_worth_caching*/) override {
    return std::make_shared<RowBlock>(file, extent);
  }
};

}  // namespace

RunDirectory::RunDirectory(std::filesystem::path path) : path_(std::move(path)) {
  create_durable_directory(path_);
  if (std::filesystem::is_empty(path_)) {
    save_manifest();
    return;
  }
  load_manifest();
  // The previous process may have left the manifest's new name only in the page cache.
  sync_directory(path_);
  absl::flat_hash_set<std::string> used_names = {std::string(run_manifest_name)};
  for (const auto& [number, file] : files_) used_names.insert(file->get_path().filename());
  for (const std::filesystem::path& entry :
       std::vector<std::filesystem::path>(std::filesystem::directory_iterator(path_), {})) {
    if (!used_names.contains(entry.filename().native())) std::filesystem::remove_all(entry);
  }
}

void RunDirectory::load_manifest() {
  const std::filesystem::path path = path_ / run_manifest_name;
  if (!std::filesystem::exists(path))
    throw make_corruption_error(fmt::format("\"{}\" is missing", path.native()));
  proto::RunStoreManifest manifest;
  decode_checksummed(read_file(path), fmt::format("\"{}\"", path.native()), manifest);
  checkpoint_ = {manifest.index(), manifest.term(), std::move(*manifest.mutable_state())};
  std::vector<std::shared_ptr<const Run>> runs;
  for (const proto::RunStoreManifest::Run& run : manifest.runs()) {
    std::shared_ptr<BlockFile>& file = files_[run.file_number()];
    if (!file) {
      file =
          std::make_shared<BlockFile>(path_, run.file_number(), BlockFile::OpenMode::open_existing);
    }
    next_file_number_ = std::max(next_file_number_, run.file_number() + 1);
    const BlockExtent extent{run.index_offset(), run.index_size()};
    runs.push_back(std::make_shared<Run>(file, extent, file->read_block(extent)));
  }
  std::vector<Partition> partitions;
  for (const proto::RunStoreManifest::Partition& saved : manifest.partitions()) {
    Partition& partition = partitions.emplace_back(Partition{saved.begin()});
    for (const std::uint32_t index : saved.run_indexes()) partition.runs.push_back(runs.at(index));
  }
  table_ = std::make_shared<PartitionTable>(std::move(partitions));
}

void RunDirectory::save_manifest() {
  proto::RunStoreManifest manifest;
  manifest.set_index(checkpoint_.index);
  manifest.set_term(checkpoint_.term);
  manifest.set_state(checkpoint_.state);
  absl::flat_hash_map<const Run*, std::uint32_t> run_indexes;
  absl::flat_hash_set<const BlockFile*> used_files;
  for (const Partition& partition : table_->get_partitions()) {
    proto::RunStoreManifest::Partition& saved = *manifest.add_partitions();
    saved.set_begin(partition.begin);
    for (const auto& run : partition.runs) {
      const auto [entry, is_new] = run_indexes.try_emplace(run.get(), manifest.runs_size());
      saved.add_run_indexes(entry->second);
      if (!is_new) continue;
      used_files.insert(&run->get_file());
      proto::RunStoreManifest::Run& saved_run = *manifest.add_runs();
      saved_run.set_file_number(run->get_file().get_number());
      saved_run.set_index_offset(run->get_index_extent().offset);
      saved_run.set_index_size(run->get_index_extent().size);
    }
  }
  if (!used_files.empty()) sync_directory(path_);
  replace_file(path_ / run_manifest_name, encode_checksummed(manifest));
  if (!used_files.contains(load_file_.get())) load_file_.reset();
  absl::erase_if(files_, [&](const auto& entry) {
    if (used_files.contains(entry.second.get())) return false;
    std::filesystem::remove(entry.second->get_path());
    return true;
  });
}

std::shared_ptr<BlockFile> RunDirectory::create_file() {
  const std::uint64_t number = next_file_number_++;
  return files_[number] = std::make_shared<BlockFile>(path_, number, BlockFile::OpenMode::create);
}

void RunDirectory::replace_table(PartitionTable table) {
  table.remove_unused_entries();
  table_ = std::make_shared<PartitionTable>(std::move(table));
}

void RunDirectory::add_newest_writes(std::span<const kv::Write> writes) {
  if (writes.empty()) return;
  constexpr std::size_t prefetch_distance = 8;
  PartitionTable table = *table_;
  const std::shared_ptr<BlockFile> file = create_file();
  RunWriter writer(file, true);
  while (!writes.empty()) {
    const std::size_t partition_index = table.find_partition(writes.front().key);
    const std::size_t write_count =
        std::ranges::lower_bound(writes.subspan(1), table.get_bounds(partition_index).end, {},
                                 &kv::Write::key) -
        writes.begin();
    for (std::size_t index = 0; index < write_count; ++index) {
      // The rows lie in arrival order.
      const kv::Write& later = writes[std::min(index + prefetch_distance, write_count - 1)];
      __builtin_prefetch(later.key.data());
      __builtin_prefetch(later.value.end());
      writer.add_write(writes[index]);
    }
    table.add_newest_run(partition_index, writer.finish_run());
    writes = writes.subspan(write_count);
  }
  file->sync_blocks();
  replace_table(std::move(table));
}

void RunDirectory::add_oldest_rows(std::string_view batch, std::size_t max_file_bytes) {
  if (batch.empty()) return;
  if (!load_file_ || load_file_->get_size() >= max_file_bytes) load_file_ = create_file();
  RunWriter writer(load_file_, false);
  kv::Write first{};
  kv::Write last{};
  for (bool is_first = true; !batch.empty(); is_first = false) {
    const kv::Write write = kv::consume_write(batch);
    if (write.kind != kv::WriteKind::put || write.key <= last.key)
      throw make_corruption_error("a page of copied rows does not consist of ascending puts");
    writer.add_write(last = write);
    if (is_first) first = write;
  }
  PartitionTable table = *table_;
  table.add_oldest_run({first.key, std::string(last.key) + '\0'}, writer.finish_run());
  load_file_->sync_blocks();
  replace_table(std::move(table));
}

void RunDirectory::erase_ranges(std::span<const kv::KeyRange> ranges) {
  PartitionTable table = *table_;
  for (const kv::KeyRange& range : ranges) table.erase_range({range.begin, range.end});
  replace_table(std::move(table));
}

void RunDirectory::run_merges(std::span<const Merge> merges, const MergeLimits& limits) {
  PartitionTable table = *table_;
  const std::shared_ptr<BlockFile> file = create_file();
  UncachedBlockSource source;
  for (const Merge& merge : merges) {
    const Partition& partition = table_->get_partitions()[merge.partition_index];
    const KeyBounds bounds = table_->get_bounds(merge.partition_index);
    std::vector<std::unique_ptr<Cursor>> cursors;
    for (const auto& run : std::span(partition.runs).first(merge.run_count))
      cursors.push_back(run->create_cursor(bounds, kv::ScanOrder::ascending, source));
    const bool includes_oldest = merge.run_count == partition.runs.size();
    const bool is_split = merge.input_bytes >= 2 * limits.partition_bytes;
    RunWriter writer(file, !includes_oldest || !limits.may_drop_tombstones);
    std::string begin(bounds.begin);  // Of the run that is being written.
    merge_cursors(cursors, kv::ScanOrder::ascending, [&](const kv::Write& write) {
      if (write.kind == kv::WriteKind::erase && includes_oldest && limits.may_drop_tombstones)
        return true;
      if (is_split && writer.get_uncompressed_bytes() >= limits.partition_bytes) {
        table.replace_runs({begin, write.key}, merge.run_count, writer.finish_run());
        begin = write.key;
      }
      writer.add_write(write);
      return true;
    });
    table.replace_runs({begin, bounds.end}, merge.run_count, writer.finish_run());
  }
  file->sync_blocks();
  replace_table(std::move(table));
}

}  // namespace interlock::storage
