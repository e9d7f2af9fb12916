#include "storage/runs/store_layers.h"

#include <algorithm>
#include <utility>

namespace interlock::storage {

bool BufferLayer::erases_key(std::string_view key) const {
  return std::ranges::any_of(erased_ranges,
                             [key](const kv::KeyRange& range) { return range.contains(key); });
}

bool StoreLayers::read_row(std::string_view key, std::size_t size, BlockSource& source,
                           std::string& row) const {
  const auto take_row = [&row](const kv::Write& write) {
    if (write.kind == kv::WriteKind::put) row = write.value;
    return write.kind == kv::WriteKind::put;
  };
  const std::uint64_t hash = hash_run_key(key);
  for (const BufferLayer& layer : buffers) {
    if (layer.erases_key(key)) return false;
    if (const auto write = layer.buffer->find_write(key, hash, std::exchange(size, SIZE_MAX)))
      return take_row(*write);
  }
  const auto& runs = table->get_partitions()[table->find_partition(key)].runs;
  for (const auto& run : runs) run->prefetch_filter(hash);
  std::shared_ptr<const RowBlock> block;
  for (const auto& run : runs) {
    if (const kv::Write* write = run->find_write(key, hash, source, block)) return take_row(*write);
  }
  return false;
}

// Scans one part at a time, in which every key has the same layers.
void StoreLayers::scan_writes(KeyBounds bounds, kv::ScanOrder order, std::size_t size,
                              BlockSource& source,
                              absl::FunctionRef<bool(const kv::Write&)> visitor) const {
  const bool is_ascending = order == kv::ScanOrder::ascending;
  std::vector<std::unique_ptr<Cursor>> cursors;
  while (!bounds.is_empty()) {
    KeyBounds part = bounds;
    const auto clip_part = [&](KeyBounds other) {
      for (const std::string_view key : {other.begin, other.end}) {
        if (part.begin < key && key < part.end) (is_ascending ? part.end : part.begin) = key;
      }
    };
    std::size_t partition_index = table->find_partition(is_ascending ? part.begin : part.end);
    if (table->get_bounds(partition_index).begin == part.end) --partition_index;
    clip_part(table->get_bounds(partition_index));
    for (const BufferLayer& layer : buffers) {
      for (const kv::KeyRange& range : layer.erased_ranges) clip_part({range.begin, range.end});
    }

    cursors.clear();
    const auto erasing_layer = std::ranges::find_if(
        buffers, [&](const BufferLayer& layer) { return layer.erases_key(part.begin); });
    for (auto layer = buffers.begin(); layer != erasing_layer; ++layer) {
      cursors.push_back(
          layer->buffer->create_cursor(part, order, layer == buffers.begin() ? size : SIZE_MAX));
    }
    for (const auto& run : table->get_partitions()[partition_index].runs) {
      if (erasing_layer == buffers.end() && run->overlaps(part))
        cursors.push_back(run->create_cursor(part, order, source));
    }
    if (!merge_cursors(cursors, order, visitor)) return;
    bounds = is_ascending ? KeyBounds{part.end, bounds.end} : KeyBounds{bounds.begin, part.begin};
  }
}

}  // namespace interlock::storage
