#include "sql/operators/spool.h"

namespace interlock::sql {
namespace {

constexpr std::size_t block_bytes = std::size_t{64} << 10;

}  // namespace

void Spool::add_record(std::string_view record) {
  const bool is_last_block_open =
      blocks_.size() > written_block_count_ && blocks_.back().bytes.size() < block_bytes;
  if (!is_last_block_open) {
    if (!blocks_.empty()) blocks_.back().bytes.shrink_to_fit();
    if (location_ == Location::memory && !grant_.try_grow(byte_count_)) location_ = Location::disk;
    finish_writing();
    blocks_.push_back({.first_record = record_count_});
  }
  append_bytes(blocks_.back().bytes, record);
  byte_count_ += record.size() + 1;
  ++record_count_;
}

void Spool::add_row(const ColumnIds& columns) {
  row_record_.clear();
  frame_.save_columns(columns, row_record_);
  add_record(row_record_);
}

void Spool::finish_writing() {
  if (location_ == Location::disk) write_blocks();
}

void Spool::write_blocks() {
  for (; written_block_count_ < blocks_.size(); ++written_block_count_) {
    Block& block = blocks_[written_block_count_];
    const std::string bytes = std::exchange(block.bytes, {});
    block.file_offset = frame_.write_temporary(bytes);
    block.file_size = bytes.size();
  }
  grant_.release();
}

void Spool::clear() {
  for (const Block& block : blocks_) {
    if (block.file_size != 0) frame_.release_temporary(block.file_offset, block.file_size);
  }
  blocks_.clear();
  written_block_count_ = record_count_ = byte_count_ = 0;
  location_ = Location::memory;
  grant_.release();
}

bool Spool::replay_rows(const ColumnIds& columns, RowConsumer consumer) const {
  Reader reader(*this);
  for (std::string_view record; reader.read_record(record);) {
    frame_.load_columns(columns, record);
    if (!consumer()) return false;
  }
  return true;
}

bool Spool::Reader::read_record(std::string_view& record) {
  if (unread_.empty()) {
    if (next_block_ == spool_->blocks_.size()) return false;
    const Block& block = spool_->blocks_[next_block_++];
    unread_ = block.bytes;
    if (block.file_size != 0) {
      buffer_.resize(block.file_size);
      spool_->frame_.read_temporary(block.file_offset, buffer_);
      unread_ = {buffer_.data(), buffer_.size()};
    }
  }
  record = consume_bytes(unread_);
  ++next_record_;
  return true;
}

void Spool::Reader::seek_record(std::size_t index) {
  const auto block = std::ranges::upper_bound(spool_->blocks_, index, {}, &Block::first_record) - 1;
  if (index < next_record_ || block->first_record > next_record_) {
    next_block_ = block - spool_->blocks_.begin();
    next_record_ = block->first_record;
    unread_ = {};
  }
  for (std::string_view record; next_record_ < index;) read_record(record);
}

}  // namespace interlock::sql
