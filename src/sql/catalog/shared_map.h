#pragma once

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <memory>
#include <utility>
#include <vector>

namespace interlock::sql {

// An ordered map whose copies share their entries, in immutable chunks. A copy takes one pointer
// for each chunk, and a change copies one chunk. A change invalidates the iterators of that copy
// only, so different copies can be used on different threads.
template <typename Key, typename Mapped>
class SharedMap {
 public:
  using value_type = std::pair<const Key, Mapped>;

 private:
  using Chunk = std::vector<std::shared_ptr<const value_type>>;  // Sorted, and not empty.
  using Chunks = std::vector<std::shared_ptr<const Chunk>>;

 public:
  class Iterator {
   public:
    using iterator_category = std::forward_iterator_tag;
    using value_type = SharedMap::value_type;
    using difference_type = std::ptrdiff_t;
    using pointer = const value_type*;
    using reference = const value_type&;

    Iterator() = default;
    Iterator(Chunks::const_iterator chunk, std::size_t index) : chunk_(chunk), index_(index) {}

    bool operator==(const Iterator&) const = default;
    reference operator*() const { return *(**chunk_)[index_]; }
    pointer operator->() const { return &**this; }
    Iterator& operator++() {
      if (++index_ == (*chunk_)->size()) *this = {std::next(chunk_), 0};
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, std::next(*this)); }

   private:
    friend SharedMap;

    Chunks::const_iterator chunk_{};
    std::size_t index_ = 0;
  };

  Iterator begin() const { return {chunks_.begin(), 0}; }
  Iterator end() const { return {chunks_.end(), 0}; }
  bool empty() const { return chunks_.empty(); }
  std::size_t size() const { return size_; }

  template <typename Probe>
  Iterator lower_bound(const Probe& key) const {
    const auto precedes_key = [&](const auto& entry) { return entry->first < key; };
    const auto chunk = std::ranges::partition_point(
        chunks_, [&](const auto& candidate) { return precedes_key(candidate->back()); });
    if (chunk == chunks_.end()) return end();
    return {chunk, static_cast<std::size_t>(std::ranges::partition_point(**chunk, precedes_key) -
                                            (*chunk)->begin())};
  }

  template <typename Probe>
  Iterator find(const Probe& key) const {
    const Iterator entry = lower_bound(key);
    return entry != end() && entry->first == key ? entry : end();
  }

  template <typename Probe>
  bool contains(const Probe& key) const {
    return find(key) != end();
  }

  void insert_or_assign(Key key, Mapped value) {
    auto entry = std::make_shared<const value_type>(std::move(key), std::move(value));
    if (empty()) {
      chunks_.push_back(std::make_shared<const Chunk>(1, std::move(entry)));
      size_ = 1;
      return;
    }
    Iterator position = lower_bound(entry->first);
    const bool exists = position != end() && position->first == entry->first;
    if (position == end()) position = {std::prev(chunks_.cend()), chunks_.back()->size()};
    Chunk chunk = **position.chunk_;
    if (exists) {
      chunk[position.index_] = std::move(entry);
    } else {
      chunk.insert(chunk.begin() + position.index_, std::move(entry));
      ++size_;
    }
    replace_chunk(position.chunk_, std::move(chunk));
  }

  template <typename Probe>
  void erase(const Probe& key) {
    const Iterator position = find(key);
    if (position == end()) return;
    Chunk chunk = **position.chunk_;
    chunk.erase(chunk.begin() + position.index_);
    --size_;
    replace_chunk(position.chunk_, std::move(chunk));
  }

  template <typename Predicate>
  void erase_if(const Predicate& predicate) {
    for (const value_type& entry : SharedMap(*this)) {
      if (predicate(entry)) erase(entry.first);
    }
  }

 private:
  static constexpr std::size_t max_chunk_size = 64;

  void replace_chunk(Chunks::const_iterator position, Chunk chunk) {
    if (chunk.empty()) {
      chunks_.erase(position);
      return;
    }
    const auto index = position - chunks_.cbegin();
    if (chunk.size() > max_chunk_size) {
      const auto middle = chunk.begin() + max_chunk_size / 2;
      chunks_.insert(std::next(position), std::make_shared<const Chunk>(middle, chunk.end()));
      chunk = Chunk(chunk.begin(), middle);
    }
    chunks_[index] = std::make_shared<const Chunk>(std::move(chunk));
  }

  Chunks chunks_;
  std::size_t size_ = 0;
};

}  // namespace interlock::sql
