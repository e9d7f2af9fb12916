#include "pgwire/connection_memory.h"

#include <fmt/format.h>

#include <algorithm>

namespace interlock::pgwire {

bool can_take_memory(const MemoryBudget& budget, std::size_t held_bytes, std::size_t added_bytes,
                     bool is_statement) {
  const std::size_t own_bytes = held_bytes + added_bytes;
  if (own_bytes <= guaranteed_connection_bytes) return true;
  const bool may_use_reserve = is_statement && added_bytes <= guaranteed_connection_bytes;
  const std::size_t limit = may_use_reserve ? budget.get_limit() : budget.get_limit() / 4 * 3;
  return budget.get_used_bytes() + added_bytes + own_bytes / 4 <= limit;
}

Error make_connection_memory_error(const MemoryBudget& budget, std::string_view subject,
                                   std::size_t byte_count) {
  Error error(error_code::out_of_memory,
              fmt::format("out of memory: {} needs {} KiB, and the node's connections hold {} of "
                          "their {} MiB",
                          subject, byte_count >> 10, budget.get_used_bytes() >> 20,
                          budget.get_limit() >> 20));
  error.hint =
      "Try again later, end sessions that hold large messages, prepared statements or unread "
      "results, or raise node.query_memory_mib.";
  return error;
}

std::uint32_t OutputFile::write_block(std::string_view bytes) {
  if (!file_) file_ = resources_.create_temporary_file();
  if (!file_) throw Error(error_code::out_of_memory, "out of memory for unread results");
  if (free_blocks_.empty()) {
    file_->write(std::uint64_t{block_count_} * block_bytes, bytes);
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

void OutputFile::release_block(std::uint32_t index) {
  free_blocks_.push_back(index);
  if (free_blocks_.size() < block_count_) return;
  file_.reset();
  block_count_ = 0;
  free_blocks_ = std::vector<std::uint32_t>();
}

SpilledBytes::~SpilledBytes() {
  for (const std::uint32_t index : blocks_) file_.release_block(index);
}

void SpilledBytes::write_bytes(std::string_view bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += OutputFile::block_bytes)
    blocks_.push_back(file_.write_block(bytes.substr(offset, OutputFile::block_bytes)));
}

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
