#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sql/operators/memory_grant.h"
#include "sql/operators/operator.h"

namespace interlock::sql {

// A sequence of records that is written once and read any number of times. It moves to the frame's
// temporary file when its memory is refused.
class Spool {
 public:
  enum class Location { memory, disk };

  // Location::disk requires Frame::can_spill().
  explicit Spool(Frame& frame, Location location = Location::memory)
      : frame_(frame), grant_(frame), location_(location) {}
  Spool(Spool&&) = default;
  ~Spool() { clear(); }

  void add_record(std::string_view record);
  // Adds a record of the values of `columns` in the frame.
  void add_row(const ColumnIds& columns);
  // Frees the write buffer of a spool that is on disk.
  void finish_writing();
  void clear();

  // Sets `columns` from each record in turn. Returns false if `consumer` did.
  bool replay_rows(const ColumnIds& columns, RowConsumer consumer) const;

  std::size_t get_record_count() const { return record_count_; }
  std::size_t get_byte_count() const { return byte_count_; }

  // The spool must not change while it is read.
  class Reader {
   public:
    explicit Reader(const Spool& spool) : spool_(&spool) {}

    // Returns false at the end. `record` is valid until the next call.
    bool read_record(std::string_view& record);
    // Makes the record at `index` the next one.
    void seek_record(std::size_t index);

   private:
    const Spool* spool_;
    std::size_t next_block_ = 0;
    std::size_t next_record_ = 0;
    std::vector<char> buffer_;
    std::string_view unread_;
  };

 private:
  // Holds whole records.
  struct Block {
    std::string bytes;  // Empty if the block is on disk.
    std::uint64_t file_offset = 0;
    std::size_t file_size = 0;
    std::size_t first_record = 0;
  };

  void write_blocks();

  Frame& frame_;
  MemoryGrant grant_;
  Location location_;
  std::vector<Block> blocks_;
  std::size_t written_block_count_ = 0;
  std::size_t record_count_ = 0;
  std::size_t byte_count_ = 0;
  std::string row_record_;
};

}  // namespace interlock::sql
