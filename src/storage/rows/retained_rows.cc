#include "storage/rows/retained_rows.h"

#include <rocksdb/iterator.h>

#include <string>
#include <utility>

namespace interlock::storage {

// It copies each row, so that other readers can move the shared iterator between two of its calls.
class RetainedRows::RangeIterator final : public rocksdb::Iterator {
 public:
  RangeIterator(RetainedRows& rows, kv::KeyRange range) : rows_(rows), range_(std::move(range)) {}

  bool Valid() const override { return is_valid_; }
  rocksdb::Slice key() const override { return key_; }
  rocksdb::Slice value() const override { return value_; }
  rocksdb::Status status() const override { return status_; }

  void SeekToFirst() override { Seek(range_.begin); }
  void SeekToLast() override { SeekForPrev(range_.end); }
  void Seek(const rocksdb::Slice& target) override {
    move_shared_iterator([&](rocksdb::Iterator& shared) { shared.Seek(target); });
  }
  void SeekForPrev(const rocksdb::Slice& target) override {
    move_shared_iterator([&](rocksdb::Iterator& shared) {
      shared.SeekForPrev(target);
      if (shared.Valid() && shared.key() == range_.end) shared.Prev();
    });
  }
  void Next() override {
    move_shared_iterator([&](rocksdb::Iterator& shared) {
      if (move_number_ != rows_.move_count_) shared.Seek(key_);
      if (shared.Valid()) shared.Next();
    });
  }
  void Prev() override {
    move_shared_iterator([&](rocksdb::Iterator& shared) {
      if (move_number_ != rows_.move_count_) shared.SeekForPrev(key_);
      if (shared.Valid()) shared.Prev();
    });
  }

 private:
  void move_shared_iterator(const auto& move) {
    const std::lock_guard lock(rows_.mutex_);
    rocksdb::Iterator& shared = *rows_.iterator_;
    move(shared);
    move_number_ = ++rows_.move_count_;
    status_ = shared.status();
    is_valid_ = shared.Valid() && range_.contains(shared.key().ToStringView());
    if (!is_valid_) return;
    key_ = shared.key().ToStringView();
    value_ = shared.value().ToStringView();
  }

  RetainedRows& rows_;
  const kv::KeyRange range_;
  std::uint64_t move_number_ = 0;  // Of its last move of the shared iterator.
  bool is_valid_ = false;
  std::string key_;
  std::string value_;
  rocksdb::Status status_;
};

RetainedRows::RetainedRows(std::unique_ptr<rocksdb::Iterator> iterator,
                           std::vector<kv::KeyRange> empty_ranges)
    : empty_ranges_(std::move(empty_ranges)), iterator_(std::move(iterator)) {}

RetainedRows::~RetainedRows() = default;

std::unique_ptr<rocksdb::Iterator> RetainedRows::create_iterator(kv::KeyRange range) {
  return std::make_unique<RangeIterator>(*this, std::move(range));
}

}  // namespace interlock::storage
