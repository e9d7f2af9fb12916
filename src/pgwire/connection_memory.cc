#include "pgwire/connection_memory.h"

#include <algorithm>

namespace interlock::pgwire {

void OutputFile::write_blocks(std::string_view bytes, std::vector<std::uint32_t>& blocks) {
  if (!file_) file_ = resources_.create_temporary_file();
  if (!file_) throw Error(error_code::out_of_memory, "out of memory for unread results");
  if (const std::size_t reusable_bytes = free_blocks_.size() * block_bytes;
      bytes.size() > reusable_bytes) {
    file_->check_free_space(resources_.get_spilled_output().get_used_bytes() +
                            2 * (bytes.size() - reusable_bytes));
  }
  for (std::size_t offset = 0; offset < bytes.size(); offset += block_bytes)
    blocks.push_back(write_block(bytes.substr(offset, block_bytes)));
}

std::uint32_t OutputFile::write_block(std::string_view bytes) {
  if (free_blocks_.empty()) {
    file_->write(std::uint64_t{block_count_} * block_bytes, bytes);
    file_size_.resize(file_size_.get_size() + block_bytes);
    return block_count_++;
  }
  const std::uint32_t index = free_blocks_.back();
  file_->write(std::uint64_t{index} * block_bytes, bytes);
  free_blocks_.pop_back();
  return index;
}

void OutputFile::read_block(std::uint32_t index, std::size_t offset, std::span<char> bytes) const {
  file_->read(std::uint64_t{index} * block_bytes + offset, bytes);
}

void OutputFile::release_blocks(std::span<const std::uint32_t> blocks) {
  free_blocks_.insert(free_blocks_.end(), blocks.begin(), blocks.end());
  if (free_blocks_.size() < block_count_) return;
  file_.reset();
  file_size_.resize(0);
  block_count_ = 0;
  free_blocks_ = std::vector<std::uint32_t>();
}

SpilledBytes::~SpilledBytes() { file_.release_blocks(blocks_); }

void SpilledBytes::write_bytes(std::string_view bytes) { file_.write_blocks(bytes, blocks_); }

void SpilledBytes::read_bytes(std::size_t size, std::string& output) {
  output.resize(output.size() + size);
  for (std::span<char> unread = std::span(output).last(size); !unread.empty();) {
    const std::size_t offset = read_offset_ % OutputFile::block_bytes;
    const std::size_t count = std::min(unread.size(), OutputFile::block_bytes - offset);
    file_.read_block(blocks_[read_offset_ / OutputFile::block_bytes], offset, unread.first(count));
    unread = unread.subspan(count);
    read_offset_ += count;
  }
}

}  // namespace interlock::pgwire
