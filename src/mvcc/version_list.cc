#include "mvcc/version_list.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "kv/key_space_set.h"
#include "kv/query_meter.h"

namespace interlock::mvcc {
namespace {

constexpr std::size_t min_bucket_count = 256;

std::size_t count_small_bytes(const VersionBatch& batch) {
  std::size_t byte_count = batch.get_byte_count();
  for (const std::uint32_t index : batch.get_wide_indexes()) {
    const Version& version = batch.get_versions()[index];
    if (version.is_large()) byte_count -= version.get_byte_count();
  }
  return byte_count;
}

}  // namespace

void VersionList::add_batch(std::shared_ptr<const VersionBatch> batch) {
  CHECK(!is_closed_);
  const std::lock_guard lock(batches_mutex_);
  for (const std::uint32_t index : batch->get_wide_indexes()) {
    if (!batch->get_versions()[index].is_large()) continue;
    large_versions_.push_back(&batch->get_versions()[index]);
    has_large_versions_ = true;
  }
  if (batch->get_min_timestamp() < get_min_timestamp()) min_timestamp_ = batch->get_min_timestamp();
  unindexed_bytes_ += count_small_bytes(*batch);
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
    if (!version->is_decoded() && is_read(*version)) byte_count += version->get_byte_count();
  }
  return byte_count;
}

void VersionList::find_versions(const HashedSpan& span, Matches& matches) const {
  const bool is_closed = is_closed_;  // If so, the index is final after its update.
  if (batch_count_ == 0) return;
  update_index();
  if (!span.end.empty()) return find_range(span, matches);
  if (is_closed) return find_key(span.hash, matches);
  const std::shared_lock lock(index_mutex_);
  find_key(span.hash, matches);
}

void VersionList::update_index() const {
  if (indexed_batch_count_ == batch_count_) return;
  const kv::QueryMeter::Scope unmetered(nullptr);  // The index outlives the statement.
  const std::lock_guard lock(index_mutex_);
  std::size_t batch_count = indexed_batch_count_;
  absl::InlinedVector<const VersionBatch*, 32> batches;
  for (const std::lock_guard batches_lock(batches_mutex_); batch_count < batches_.size();)
    batches.push_back(batches_[batch_count++].get());
  std::size_t byte_count = 0;
  for (const VersionBatch* batch : batches) {
    index_batch(*batch);
    byte_count += count_small_bytes(*batch);
  }
  unindexed_bytes_ -= byte_count;
  indexed_batch_count_ = batch_count;
}

// It reads neither a version nor its writes, which are in another processor's caches.
void VersionList::index_batch(const VersionBatch& batch) const {
  const auto first_ordinal = static_cast<std::uint32_t>(index_.versions.size());
  for (const Version& version : batch.get_versions()) index_.versions.push_back(&version);
  for (const std::uint32_t index : batch.get_wide_indexes())
    index_.wide_versions.push_back(first_ordinal + index);
  std::size_t posting = index_.postings.size();
  for (const auto& [hash, index] : batch.get_keys())
    index_.postings.push_back({hash, first_ordinal + index});
  std::vector<std::uint32_t>& buckets = index_.last_postings;
  if (buckets.size() < index_.postings.size()) {
    buckets.assign(std::max(4 * std::bit_ceil(index_.postings.size()), min_bucket_count), 0);
    posting = 1;
  }
  for (; posting < index_.postings.size(); ++posting) {
    Posting& added = index_.postings[posting];
    added.previous_posting = std::exchange(buckets[added.hash & (buckets.size() - 1)], posting);
  }
}

void VersionList::find_key(std::uint32_t hash, Matches& matches) const {
  Ordinals ordinals;
  for (std::uint32_t posting = index_.last_postings[hash & (index_.last_postings.size() - 1)];
       posting != 0; posting = index_.postings[posting].previous_posting) {
    if (index_.postings[posting].hash == hash) ordinals.push_back(index_.postings[posting].ordinal);
  }
  append_matches(ordinals, matches);
}

void VersionList::find_range(KeySpan span, Matches& matches) const {
  Ordinals ordinals;
  const std::uint64_t last_key_space = kv::get_key_space(span.end);
  const std::lock_guard lock(index_mutex_);
  while (index_.listed_version_count < index_.versions.size()) {
    const std::uint32_t ordinal = index_.listed_version_count++;
    if (index_.versions[ordinal]->is_large()) continue;
    const kv::QueryMeter::Scope unmetered(nullptr);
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
  std::ranges::sort(ordinals);
  ordinals.erase(std::ranges::unique(ordinals).begin(), ordinals.end());
  for (const std::uint32_t ordinal : ordinals) matches.push_back(index_.versions[ordinal]);
}

}  // namespace interlock::mvcc
