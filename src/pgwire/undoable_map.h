#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ascii.h"

namespace interlock::pgwire {

// Objects by name, with an undo log. An object that is replaced or erased lives until commit().
template <typename T>
class UndoableMap {
 public:
  using Pointer = std::shared_ptr<T>;

  // Returns null if `name` is absent. The reference is valid until the next change.
  const Pointer& find(std::string_view name) const {
    if (name.empty()) return unnamed_;
    static const Pointer absent;
    const auto entry = named_.find(to_absl(name));
    return entry == named_.end() ? absent : entry->second;
  }
  std::size_t size() const { return named_.size(); }

  // A null `object` erases `name`.
  void assign(std::string_view name, Pointer object) {
    undo_log_.emplace_back(name, exchange_object(name, std::move(object)));
  }

  // Erases the unnamed object for good: roll_back() does not restore it.
  Pointer take_unnamed() { return std::move(unnamed_); }

  template <typename Predicate>
  void erase_named_if(const Predicate& should_erase) {
    for (auto entry = named_.begin(); entry != named_.end();) {
      const auto current = entry++;
      if (!should_erase(*current->second)) continue;
      undo_log_.emplace_back(current->first, std::move(current->second));
      named_.erase(current);
    }
  }
  void erase_named() {
    erase_named_if([](const T&) { return true; });
  }

  // True if `matches` holds for an object that only the undo log keeps alive.
  template <typename Predicate>
  bool has_removed_object(const Predicate& matches) const {
    return std::ranges::any_of(
        undo_log_, [&](const auto& entry) { return entry.second && matches(*entry.second); });
  }

  std::size_t get_mark() const { return undo_log_.size(); }
  // `mark` is from after the last commit().
  void roll_back(std::size_t mark) {
    for (; undo_log_.size() > mark; undo_log_.pop_back()) {
      exchange_object(undo_log_.back().first, std::move(undo_log_.back().second));
    }
  }
  void commit() { undo_log_.clear(); }

 private:
  Pointer exchange_object(std::string_view name, Pointer object) {
    if (name.empty()) return std::exchange(unnamed_, std::move(object));
    const auto entry = named_.try_emplace(std::string(name)).first;
    std::swap(entry->second, object);
    if (!entry->second) named_.erase(entry);
    return object;
  }

  Pointer unnamed_;
  absl::flat_hash_map<std::string, Pointer> named_;
  std::vector<std::pair<std::string, Pointer>> undo_log_;
};

}  // namespace interlock::pgwire
