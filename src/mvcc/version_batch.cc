#include "mvcc/version_batch.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <mutex>
#include <utility>

#include "base/hash.h"
#include "kv/query_meter.h"
#include "kv/reservation.h"
#include "kv/wire_format.h"
#include "kv/write_reader.h"

namespace interlock::mvcc {
namespace {

std::string_view get_key(const Change& change) { return change.write.key; }

// Visits the leading fields of `message` with number 1, which must be strings or messages. Protobuf
// writes fields in the order of their numbers, so there are no later ones.
void visit_first_fields(std::string_view message, const auto& visitor) {
  while (message.starts_with(static_cast<char>(kv::make_bytes_tag(1))))
    visitor(kv::consume_wire_field(message).bytes);
}

// Returns false if `writes` erase a range too.
bool visit_changed_keys(std::string_view writes, std::string_view locks, const auto& visitor) {
  static_assert(proto::LoggedLocks::kReservationsFieldNumber == 1);
  static_assert(proto::Reservation::kKeyFieldNumber == 1);
  visit_first_fields(
      locks, [&](std::string_view reservation) { visit_first_fields(reservation, visitor); });
  bool has_only_keys = true;
  while (!writes.empty()) {
    const kv::Write write = kv::consume_write(writes);
    has_only_keys = has_only_keys && write.kind != kv::WriteKind::erase_range;
    if (write.kind != kv::WriteKind::updated_row) visitor(write.key);
  }
  return has_only_keys;
}

void decode_version(const Version& version, VersionContents& contents) {
  const auto add_change = [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::erase_range) {
      contents.erased_ranges.push_back({write, &version});
    } else if (write.kind != kv::WriteKind::updated_row) {
      contents.changes.push_back({write, &version});
    }
  };
  constexpr std::size_t expected_change_count = 8;
  contents.changes.reserve(expected_change_count);
  contents.converted_reservations = kv::convert_reservations(version.locks);
  kv::visit_writes(contents.converted_reservations, add_change);
  kv::visit_writes(version.writes, add_change);
  if (!std::ranges::is_sorted(contents.changes, {}, get_key)) {
    std::ranges::stable_sort(contents.changes, {}, get_key);
  }
}

}  // namespace

std::uint32_t hash_changed_key(std::string_view key) {
  return static_cast<std::uint32_t>(hash_bytes(key));
}

KeyHashes::KeyHashes(std::string_view writes, std::string_view locks)
    : is_wide(writes.size() + locks.size() > max_small_version_bytes) {
  if (is_wide) return;
  is_wide = !visit_changed_keys(
      writes, locks, [this](std::string_view key) { hashes.push_back(hash_changed_key(key)); });
}

bool is_overlapping(const Change& erasure, KeySpan span) {
  const auto& [kind, begin, end] = erasure.write;
  return span.begin < end && (begin <= span.begin || begin < span.end);
}

std::span<const Change> VersionContents::find_changes(KeySpan span) const {
  if (span.end.empty()) return std::ranges::equal_range(changes, span.begin, {}, get_key);
  const auto first = std::ranges::lower_bound(changes, span.begin, {}, get_key);
  return {first, std::ranges::lower_bound(first, changes.end(), span.end, {}, get_key)};
}

// Readers that meet at a small version all decode it, which costs less than a lock for each.
const VersionContents& Version::get_contents() const {
  if (is_decoded()) return *decoding.contents;
  static std::array<std::mutex, 16> large_version_mutexes;
  std::unique_lock<std::mutex> lock;
  if (is_large()) {
    lock = std::unique_lock(large_version_mutexes[combine_hashes(to_integer(id), timestamp) %
                                                  large_version_mutexes.size()]);
    if (is_decoded()) return *decoding.contents;
  }
  const kv::QueryMeter::Scope unmetered(nullptr);  // The contents outlive the statement.
  auto contents = std::make_unique<VersionContents>();
  decode_version(*this, *contents);
  const VersionContents* earlier = nullptr;
  return decoding.contents.compare_exchange_strong(earlier, contents.get()) ? *contents.release()
                                                                            : *earlier;
}

void Version::visit_keys(absl::FunctionRef<void(std::string_view key)> visitor) const {
  visit_changed_keys(writes, locks, visitor);
}

void VersionBatch::add_shared(std::shared_ptr<const WriteSet> writes, LogicalTime timestamp) {
  const WriteSet& set = *writes;
  add_version({set.id, set.vote, timestamp, set.sealed.writes, set.sealed.locks, std::move(writes)},
              set.keys);
}

void VersionBatch::add_copy(const Version& version, const KeyHashes& keys) {
  copies_.append(version.writes).append(version.locks);
  add_version(version, keys);
}

void VersionBatch::add_version(Version version, const KeyHashes& keys) {
  const auto index = static_cast<std::uint32_t>(versions_.size());
  if (keys.is_wide) wide_indexes_.push_back(index);
  for (const std::uint32_t hash : keys.hashes) keys_.push_back({hash, index});
  totals_.min_vote = std::min(totals_.min_vote, version.vote);
  totals_.min_timestamp = std::min(totals_.min_timestamp, version.timestamp);
  totals_.max_timestamp = std::max(totals_.max_timestamp, version.timestamp);
  totals_.byte_count += sizeof(Version) + version.get_byte_count();
  versions_.push_back(std::move(version));
}

std::shared_ptr<const VersionBatch> VersionBatch::take_sealed_batch(std::uint64_t entry) {
  auto sealed = std::make_shared<VersionBatch>();
  sealed->versions_ =
      std::vector(std::move_iterator(versions_.begin()), std::move_iterator(versions_.end()));
  sealed->keys_ = keys_;
  sealed->wide_indexes_ = wide_indexes_;
  sealed->copies_ = copies_;
  sealed->totals_ = totals_;
  clear();
  std::string_view rest = sealed->copies_;
  for (Version& version : sealed->versions_) {
    version.entry = entry;
    if (version.owner) continue;
    for (std::string_view* field : {&version.writes, &version.locks}) {
      *field = rest.substr(0, field->size());
      rest.remove_prefix(field->size());
    }
  }
  return sealed;
}

void VersionBatch::clear() {
  versions_.clear();
  keys_.clear();
  wide_indexes_.clear();
  copies_.clear();
  totals_ = {};
}

}  // namespace interlock::mvcc
