#include "mvcc/version_list.h"

#include <algorithm>
#include <bit>
#include <span>

#include "base/check.h"
#include "base/hash.h"
#include "base/sort_unique.h"
#include "kv/key_space_set.h"
#include "kv/query_meter.h"

namespace interlock::mvcc {
namespace {

bool is_large(const Version& version) { return version.get_byte_count() > std::size_t{128} << 10; }

std::uint32_t hash_key(std::string_view key) { return static_cast<std::uint32_t>(hash_bytes(key)); }

}  // namespace

void VersionList::add_batch(std::shared_ptr<const VersionBatch> batch) {
  CHECK(!is_closed_);
  const std::lock_guard lock(batches_mutex_);
  std::size_t byte_count = 0;
  for (const Version& version : batch->get_versions()) {
    if (is_large(version)) {
      large_versions_.push_back(&version);
      has_large_versions_ = true;
    } else {
      byte_count += version.get_byte_count();
    }
  }
  unindexed_bytes_ += byte_count;
  batches_.push_back(std::move(batch));
  batch_count_ = batches_.size();
}

VersionList::Batches VersionList::list_batches(std::size_t first_index) const {
  const std::lock_guard lock(batches_mutex_);
  return {batches_.begin() + first_index, batches_.end()};
}

std::size_t VersionList::get_unindexed_bytes(
    absl::FunctionRef<bool(const Version&)> is_read) const {
  std::size_t byte_count = unindexed_bytes_;
  if (!has_large_versions_) return byte_count;
  const std::lock_guard lock(batches_mutex_);
  for (const Version* version : large_versions_) {
    if (!version->decoding.is_finished && is_read(*version))
      byte_count += version->get_byte_count();
  }
  return byte_count;
}

void VersionList::find_versions(KeySpan span, Matches& matches) const {
  const bool is_closed = is_closed_;  // If so, the index is final after its update.
  if (batch_count_ == 0) return;
  update_index();
  if (!span.end.empty()) return find_range(span, matches);
  if (is_closed) return find_key(span.begin, matches);
  const std::shared_lock lock(index_mutex_);
  find_key(span.begin, matches);
}

void VersionList::update_index() const {
  if (indexed_batch_count_ == batch_count_) return;
  const kv::QueryMeter::Scope unmetered(nullptr);  // The index outlives the statement.
  const std::lock_guard lock(index_mutex_);
  absl::InlinedVector<const VersionBatch*, 8> batches;
  {
    const std::lock_guard batches_lock(batches_mutex_);
    for (const auto& batch : std::span(batches_).subspan(indexed_batch_count_))
      batches.push_back(batch.get());
  }
  std::size_t byte_count = 0;
  for (const VersionBatch* batch : batches) {
    // Another core has written them.
    for (const Version& version : batch->get_versions()) version.prefetch_bytes();
    for (const Version& version : batch->get_versions()) {
      index_version(version);
      if (!is_large(version)) byte_count += version.get_byte_count();
    }
  }
  link_postings();
  unindexed_bytes_ -= byte_count;
  indexed_batch_count_ += batches.size();
}

void VersionList::index_version(const Version& version) const {
  const auto ordinal = static_cast<std::uint32_t>(index_.versions.size());
  index_.versions.push_back(&version);
  const auto add_key = [&](std::string_view key) {
    index_.postings.push_back({hash_key(key), ordinal});
  };
  if (is_large(version) || !version.visit_keys(add_key)) index_.wide_versions.push_back(ordinal);
}

void VersionList::link_postings() const {
  std::vector<std::uint32_t>& buckets = index_.last_postings;
  std::size_t& linked_count = index_.linked_posting_count;
  if (buckets.size() < 2 * index_.postings.size()) {
    buckets.assign(std::bit_ceil(4 * index_.postings.size()), 0);
    linked_count = 1;
  }
  for (; linked_count < index_.postings.size(); ++linked_count) {
    Posting& posting = index_.postings[linked_count];
    posting.previous_posting =
        std::exchange(buckets[posting.hash & (buckets.size() - 1)], linked_count);
  }
}

void VersionList::find_key(std::string_view key, Matches& matches) const {
  Ordinals ordinals;
  const std::uint32_t hash = hash_key(key);
  for (std::uint32_t index = index_.last_postings[hash & (index_.last_postings.size() - 1)];
       index != 0; index = index_.postings[index].previous_posting) {
    if (index_.postings[index].hash == hash) ordinals.push_back(index_.postings[index].ordinal);
  }
  append_matches(ordinals, matches);
}

void VersionList::find_range(KeySpan span, Matches& matches) const {
  Ordinals ordinals;
  const std::uint64_t last_key_space = kv::get_key_space(span.end);
  const std::lock_guard lock(index_mutex_);
  for (std::uint32_t& ordinal = index_.scanned_version_count; ordinal < index_.versions.size();
       ++ordinal) {
    const kv::QueryMeter::Scope unmetered(nullptr);
    if (is_large(*index_.versions[ordinal])) continue;
    index_.versions[ordinal]->visit_keys([&](std::string_view key) {
      index_.key_spaces[kv::get_key_space(key)].unsorted_keys.emplace_back(key, ordinal);
    });
  }
  for (auto entry = index_.key_spaces.lower_bound(kv::get_key_space(span.begin));
       entry != index_.key_spaces.end() && entry->first <= last_key_space; ++entry) {
    auto& [unsorted_keys, sorted_keys] = entry->second;
    sorted_keys.insert(unsorted_keys.begin(), unsorted_keys.end());
    unsorted_keys.clear();
    for (auto key = sorted_keys.lower_bound(span.begin);
         key != sorted_keys.end() && key->first < span.end; ++key) {
      ordinals.push_back(key->second);
    }
  }
  append_matches(ordinals, matches);
}

void VersionList::append_matches(Ordinals& ordinals, Matches& matches) const {
  if (ordinals.empty() && index_.wide_versions.empty()) return;
  ordinals.insert(ordinals.end(), index_.wide_versions.begin(), index_.wide_versions.end());
  sort_unique(ordinals);
  for (const std::uint32_t ordinal : ordinals) matches.push_back(index_.versions[ordinal]);
}

}  // namespace interlock::mvcc
