#include "mvcc/version_list.h"

#include <algorithm>

#include "base/check.h"
#include "base/hash.h"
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
  const Batches batches = list_batches(indexed_batch_count_);
  std::size_t byte_count = 0;
  for (const auto& batch : batches) {
    for (const Version& version : batch->get_versions()) {
      index_version(version);
      if (!is_large(version)) byte_count += version.get_byte_count();
    }
  }
  unindexed_bytes_ -= byte_count;
  indexed_batch_count_ += batches.size();
}

void VersionList::index_version(const Version& version) const {
  const auto ordinal = static_cast<std::uint32_t>(index_.versions.size());
  index_.versions.push_back(&version);
  const auto add_key = [&](std::string_view key) {
    std::uint32_t& last_posting = index_.last_postings[hash_key(key)];
    index_.postings.push_back({ordinal, last_posting});
    last_posting = index_.postings.size() - 1;
    index_.key_spaces[kv::get_key_space(key)].unsorted_keys.emplace_back(key, ordinal);
  };
  if (is_large(version) || !version.visit_keys(add_key)) index_.wide_versions.push_back(ordinal);
}

void VersionList::find_key(std::string_view key, Matches& matches) const {
  Ordinals ordinals;
  if (const auto last = index_.last_postings.find(hash_key(key));
      last != index_.last_postings.end()) {
    for (std::uint32_t posting = last->second; posting != 0;
         posting = index_.postings[posting].previous_posting) {
      ordinals.push_back(index_.postings[posting].ordinal);
    }
  }
  append_matches(ordinals, matches);
}

void VersionList::find_range(KeySpan span, Matches& matches) const {
  Ordinals ordinals;
  const std::uint64_t last_key_space = kv::get_key_space(span.end);
  const std::lock_guard lock(index_mutex_);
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
  std::ranges::sort(ordinals);
  ordinals.erase(std::ranges::unique(ordinals).begin(), ordinals.end());
  for (const std::uint32_t ordinal : ordinals) matches.push_back(index_.versions[ordinal]);
}

}  // namespace interlock::mvcc
