#include "storage/runs/run.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "kv/varint.h"
#include "kv/write_reader.h"

namespace interlock::storage {
namespace {

// A Bloom filter whose bits for one key are in one word. It has about 0.5% false positives.
constexpr std::size_t keys_per_filter_word = 4;
constexpr int filter_probe_count = 5;

std::size_t get_filter_offset(std::uint64_t hash, std::size_t filter_size) {
  return ((hash >> 32) * (filter_size / sizeof(std::uint64_t)) >> 32) * sizeof(std::uint64_t);
}

std::uint64_t get_filter_bits(std::uint64_t hash) {
  std::uint64_t bits = 0;
  for (int count = 0; count < filter_probe_count; ++count, hash >>= 6)
    bits |= std::uint64_t{1} << (hash & 63);
  return bits;
}

std::uint64_t load_filter_word(const char* address) {
  std::uint64_t word = 0;
  std::memcpy(&word, address, sizeof(word));
  return word;
}

std::string build_filter(std::span<const std::uint64_t> hashes) {
  const std::size_t word_count = (hashes.size() + keys_per_filter_word - 1) / keys_per_filter_word;
  std::string filter(word_count * sizeof(std::uint64_t), '\0');
  for (const std::uint64_t hash : hashes) {
    char* address = &filter[get_filter_offset(hash, filter.size())];
    const std::uint64_t word = load_filter_word(address) | get_filter_bits(hash);
    std::memcpy(address, &word, sizeof(word));
  }
  return filter;
}

std::span<const kv::Write>::iterator seek_write(std::span<const kv::Write> writes,
                                                std::string_view key) {
  return std::ranges::lower_bound(writes, key, {}, &kv::Write::key);
}

}  // namespace

std::uint64_t hash_run_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

class Run::BlockCursor final : public Cursor {
 public:
  BlockCursor(const Run& run, KeyBounds bounds, kv::ScanOrder order, BlockSource& source)
      : run_(run),
        bounds_(bounds),
        is_ascending_(order == kv::ScanOrder::ascending),
        source_(source),
        last_keys_(run.list_block_keys(bounds)) {}

  std::span<const kv::Write> read_chunk() override {
    while (!last_keys_.empty()) {
      block_ = run_.fetch_block(is_ascending_ ? last_keys_.front() : last_keys_.back(), source_,
                                ++block_count_ <= max_cached_block_count);
      last_keys_ = last_keys_.subspan(is_ascending_ ? 1 : 0, last_keys_.size() - 1);
      std::span<const kv::Write> writes = block_->writes;
      if (block_count_ == 1 || last_keys_.empty())
        writes = {seek_write(writes, bounds_.begin), seek_write(writes, bounds_.end)};
      if (!writes.empty()) return writes;
    }
    return {};
  }

 private:
  // A long scan would evict the blocks of point reads.
  static constexpr std::size_t max_cached_block_count = 32;

  const Run& run_;
  const KeyBounds bounds_;
  const bool is_ascending_;
  BlockSource& source_;
  std::span<const std::string_view> last_keys_;  // Of the blocks that are not read yet.
  std::size_t block_count_ = 0;
  std::shared_ptr<const RowBlock> block_;
};

Run::Run(std::shared_ptr<const BlockFile> file, BlockExtent index_extent, std::string index)
    : file_(std::move(file)), index_extent_(index_extent), index_(std::move(index)) {
  std::string_view rest = index_;
  write_count_ = kv::consume_varint(rest);
  erase_count_ = kv::consume_varint(rest);
  uncompressed_bytes_ = kv::consume_varint(rest);
  offsets_.push_back(kv::consume_varint(rest));
  first_key_ = kv::consume_field(rest);
  filter_ = kv::consume_field(rest);
  do {
    last_keys_.push_back(kv::consume_field(rest));
    offsets_.push_back(offsets_.back() + kv::consume_varint(rest));
  } while (!rest.empty());
}

void Run::prefetch_filter(std::uint64_t hash) const {
  __builtin_prefetch(filter_.data() + get_filter_offset(hash, filter_.size()));
}

const kv::Write* Run::find_write(std::string_view key, std::uint64_t hash, BlockSource& source,
                                 std::shared_ptr<const RowBlock>& block) const {
  const std::uint64_t bits = get_filter_bits(hash);
  if (!filter_.empty() &&
      (load_filter_word(&filter_[get_filter_offset(hash, filter_.size())]) & bits) != bits) {
    return nullptr;
  }
  const auto last_key = std::ranges::lower_bound(last_keys_, key);
  if (last_key == last_keys_.end() || key < first_key_) return nullptr;
  block = fetch_block(*last_key, source, true);
  const kv::Write& write = *seek_write(block->writes, key);
  return write.key == key ? &write : nullptr;
}

// `last_key` is an element of last_keys_.
std::shared_ptr<const RowBlock> Run::fetch_block(const std::string_view& last_key,
                                                 BlockSource& source, bool is_worth_caching) const {
  const std::size_t index = &last_key - last_keys_.data();
  return source.fetch_block(*file_, {offsets_[index], offsets_[index + 1] - offsets_[index]},
                            is_worth_caching);
}

std::unique_ptr<Cursor> Run::create_cursor(KeyBounds bounds, kv::ScanOrder order,
                                           BlockSource& source) const {
  return std::make_unique<BlockCursor>(*this, bounds, order, source);
}

std::span<const std::string_view> Run::list_block_keys(KeyBounds bounds) const {
  if (!overlaps(bounds)) return {};
  const auto first = std::ranges::lower_bound(last_keys_, bounds.begin);
  return {first, std::lower_bound(first, last_keys_.end() - 1, bounds.end) + 1};
}

double Run::estimate_share(KeyBounds bounds) const {
  if (bounds.begin <= first_key_ && last_keys_.back() < bounds.end) return 1;
  return static_cast<double>(list_block_keys(bounds).size()) /
         static_cast<double>(last_keys_.size());
}

void RunWriter::add_write(const kv::Write& write) {
  // A large row begins a block, so that the cache can take the rows before it.
  if (!block_.empty() && write.value.size() >= RowBlock::target_bytes / 2) finish_block();
  if (write_count_++ == 0) {
    first_key_ = write.key;
    first_offset_ = file_->get_size();
  }
  if (write.kind == kv::WriteKind::erase) ++erase_count_;
  if (has_filter_) hashes_.push_back(hash_run_key(write.key));
  last_write_offset_ = block_.size();
  kv::append_write(block_, write);
  if (block_.size() >= RowBlock::target_bytes) finish_block();
}

void RunWriter::finish_block() {
  std::string_view last_write = std::string_view(block_).substr(last_write_offset_);
  kv::append_field(block_entries_, kv::consume_write(last_write).key);
  kv::append_varint(block_entries_, file_->append_block(block_).size);
  uncompressed_bytes_ += block_.size();
  block_.clear();
}

std::shared_ptr<const Run> RunWriter::finish_run() {
  if (write_count_ == 0) return nullptr;
  if (!block_.empty()) finish_block();
  std::string index;
  for (std::uint64_t* number : {&write_count_, &erase_count_, &uncompressed_bytes_, &first_offset_})
    kv::append_varint(index, std::exchange(*number, 0));
  kv::append_field(index, first_key_);
  kv::append_field(index, build_filter(hashes_));
  index += block_entries_;
  index.shrink_to_fit();
  hashes_.clear();
  block_entries_.clear();
  const BlockExtent index_extent = file_->append_block(index);
  return std::make_shared<Run>(file_, index_extent, std::move(index));
}

}  // namespace interlock::storage
