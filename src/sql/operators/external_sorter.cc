#include "sql/operators/external_sorter.h"

#include <algorithm>
#include <cstring>

#include "sql/types/key_encoding.h"

namespace interlock::sql {
namespace {

// A sort with a limit discards the excess records after at least this many more.
constexpr std::size_t min_excess_count = 256;
constexpr std::size_t first_entry_capacity = 32;

// Returns 8 bytes of `key` from `offset`, padded with zeros, as a number in their order.
std::uint64_t load_prefix(std::string_view key, std::size_t offset) {
  std::uint64_t prefix = 0;
  std::memcpy(&prefix, key.data() + offset, std::min(sizeof(prefix), key.size() - offset));
  return __builtin_bswap64(prefix);
}

}  // namespace

void append_sort_key(std::span<const SortKey> keys, std::span<const Value> values,
                     std::string& key) {
  for (const SortKey& sort_key : keys) {
    const Value& value = values[sort_key.column];
    if (value.is_null()) {
      // No value's encoding starts with either byte, and so no inverted one does.
      key.push_back(sort_key.is_nulls_first ? '\0' : '\xff');
      continue;
    }
    const std::size_t begin = key.size();
    append_key_value(key, value);
    if (!sort_key.is_descending) continue;
    for (char& byte : std::span(key).subspan(begin)) byte = static_cast<char>(~byte);
  }
}

void ExternalSorter::add_record(std::string_view key, std::string_view payload) {
  frame_.charge_row(key.size() + payload.size());
  if (entries_.empty()) entries_.reserve(first_entry_capacity);
  entries_.push_back({0, arena_.copy_bytes(key, payload).begin(),
                      static_cast<std::uint32_t>(key.size()),
                      static_cast<std::uint32_t>(payload.size())});
  if (entries_.size() > min_excess_count && (entries_.size() - min_excess_count) / 2 > limit_) {
    discard_excess_entries();
  }
  if (!grant_.try_grow(get_byte_count())) write_run();
}

void ExternalSorter::sort_entries() {
  if (entries_.size() < 2) return;
  // The bytes that all keys share, such as a site's number, would waste the prefix.
  std::string_view shared = entries_.front().get_key();
  for (const Entry& entry : entries_) {
    if (shared.empty()) break;
    shared = {shared.begin(), std::ranges::mismatch(shared, entry.get_key()).in1};
  }
  for (Entry& entry : entries_) entry.key_prefix = load_prefix(entry.get_key(), shared.size());

  Environment& environment = frame_.get_context().environment;
  const auto is_less = [&](const Entry& left, const Entry& right) {
    environment.charge_work(kv::Work(8));
    if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
    if (left.key_size == right.key_size && left.key_size <= shared.size() + 8) return false;
    environment.charge_work(kv::Work(40));
    return left.get_key() < right.get_key();
  };
  if (!std::ranges::is_sorted(entries_, is_less)) std::ranges::stable_sort(entries_, is_less);
}

void ExternalSorter::discard_excess_entries() {
  sort_entries();
  entries_.resize(limit_);
  const Arena previous = std::exchange(arena_, {});
  for (Entry& entry : entries_) {
    entry.bytes = arena_.copy_bytes(entry.get_key(), entry.get_payload()).data();
  }
  last_kept_key_ = entries_.empty() ? "" : entries_.back().get_key();
}

void ExternalSorter::write_run() {
  sort_entries();
  Spool& run = runs_.emplace_back(frame_, Spool::Location::disk);
  std::string record;
  for (const Entry& entry : entries_) {
    record.clear();
    append_bytes(record, entry.get_key());
    run.add_record(record.append(entry.get_payload()));
    frame_.charge_row();
  }
  run.finish_writing();
  entries_ = std::vector<Entry>();
  arena_ = {};
  grant_.release();
}

bool ExternalSorter::visit_sorted(Visitor visitor) {
  if (!runs_.empty()) {
    write_run();
    return merge_runs(visitor);
  }
  sort_entries();
  constexpr std::size_t prefetch_distance = 8;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    __builtin_prefetch(entries_[std::min(index + prefetch_distance, entries_.size() - 1)].bytes);
    if (!visitor(entries_[index].get_key(), entries_[index].get_payload())) return false;
  }
  return true;
}

bool ExternalSorter::merge_runs(Visitor visitor) {
  struct Cursor {
    bool advance() {
      if (!reader.read_record(payload)) return false;
      key = consume_bytes(payload);
      return true;
    }

    Spool::Reader reader;
    std::string_view key;
    std::string_view payload;
  };
  std::vector<Cursor> cursors;
  cursors.reserve(runs_.size());
  std::vector<Cursor*> heap;
  for (const Spool& run : runs_) {
    Cursor& cursor = cursors.emplace_back(Cursor{Spool::Reader(run)});
    if (cursor.advance()) heap.push_back(&cursor);
  }
  // An earlier run has a lower address, which keeps the sort stable.
  const auto is_later = [](const Cursor* left, const Cursor* right) {
    const int order = left->key.compare(right->key);
    return order != 0 ? order > 0 : left > right;
  };
  std::ranges::make_heap(heap, is_later);
  while (!heap.empty()) {
    frame_.charge_row();
    std::ranges::pop_heap(heap, is_later);
    if (!visitor(heap.back()->key, heap.back()->payload)) return false;
    if (heap.back()->advance()) {
      std::ranges::push_heap(heap, is_later);
    } else {
      heap.pop_back();
    }
  }
  return true;
}

}  // namespace interlock::sql
