#include "lock/entry_index.h"

#include <string>

#include "base/check.h"
#include "kv/key_range.h"

namespace interlock::lock {
namespace {

std::uint64_t get_key_space_number(std::string_view key) {
  std::uint64_t number = 0;
  static_assert(sizeof(number) == kv::key_space_size);
  key.copy(reinterpret_cast<char*>(&number), sizeof(number));
  return number;
}

// Returns whether every key in [key, end_key) has the key space prefix of `key`.
bool is_within_key_space(std::string_view key, std::string_view end_key) {
  std::string prefix(key.substr(0, kv::key_space_size));
  if (end_key.starts_with(prefix)) return true;
  // Otherwise `end_key` may be the successor of the prefix, with or without trailing zeros.
  for (auto byte = prefix.rbegin(); byte != prefix.rend(); ++byte) {
    *byte = static_cast<char>(*byte + 1);
    if (*byte != 0) break;
  }
  return end_key <= prefix;
}

void add_to_tree(KeySpace& space, LockEntry& entry) {
  if (space.range_count > 0) {
    space.insertions_since_range = 0;
  } else if (space.has_tree && ++space.insertions_since_range > space.entries.size()) {
    space.tree.clear();
    space.has_tree = false;
  }

  if (space.has_tree) {
    space.tree.insert(entry.get_interval(), &entry);
  } else if (entry.is_range) {
    for (const auto& other : space.entries) {
      space.tree.insert(other->get_interval(), other.get());
    }
    space.has_tree = true;
  }
}

}  // namespace

LockEntry& EntryIndex::find_or_create_entry(std::string_view key, std::string_view end_key) {
  // A range that ends at its key's successor is that key; the tree needs distinct intervals.
  if (end_key.size() == key.size() + 1 && end_key.back() == 0 && end_key.starts_with(key)) {
    end_key = {};
  }
  KeySpace& space = key_spaces_[get_key_space_number(key)];
  const KeySpace::Target target{key, end_key,
                                end_key.empty() ? absl::HashOf(key) : absl::HashOf(key, end_key)};
  const std::size_t earlier_count = space.entries.size();
  LockEntry& entry = **space.entries.lazy_emplace(target, [&](const auto& construct) {
    construct(std::make_unique<LockEntry>(space, key, end_key, target.hash));
  });
  if (space.entries.size() == earlier_count) return entry;

  if (entry.is_range) {
    CHECK(key < end_key);
    CHECK(is_within_key_space(key, end_key));
    ++space.range_count;
  }
  add_to_tree(space, entry);
  return entry;
}

void EntryIndex::prefetch_key(std::string_view key) const {
  const auto space = key_spaces_.find(get_key_space_number(key));
  if (space != key_spaces_.end())
    space->second.entries.prefetch(KeySpace::Target{.hash = absl::HashOf(key)});
}

void EntryIndex::erase_if_unused(LockEntry& entry) {
  if (!entry.holders.empty() || !entry.waiters.empty()) return;
  KeySpace& space = entry.key_space;
  if (space.entries.size() == 1) {
    key_spaces_.erase(key_spaces_.find(get_key_space_number(entry.get_key())));
    return;
  }
  if (space.has_tree) space.tree.erase(entry.get_interval());
  space.range_count -= entry.is_range;
  space.entries.erase(KeySpace::Target{entry.get_key(), entry.get_end_key(), entry.hash});
}

}  // namespace interlock::lock
