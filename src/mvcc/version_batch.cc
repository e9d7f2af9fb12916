#include "mvcc/version_batch.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "kv/query_meter.h"
#include "kv/reservation.h"

namespace interlock::mvcc {
namespace {

std::string_view get_key(const Change& change) { return change.write.key; }

// Visits the leading fields of `message` with number 1, which must be strings or messages. Protobuf
// writes fields in the order of their numbers, so there are no later ones.
void visit_first_fields(std::string_view message, const auto& visitor) {
  constexpr std::uint32_t first_field_tag = 1 << 3 | 2;
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const std::uint8_t*>(message.data()), message.size());
  while (input.ExpectTag(first_field_tag)) {
    int size = 0;
    CHECK(input.ReadVarintSizeAsInt(&size) && input.Skip(size));
    visitor(message.substr(input.CurrentPosition() - size, size));
  }
}

void decode_version(const Version& version, VersionContents& contents) {
  const auto add_change = [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::erase_range) {
      contents.erased_ranges.push_back({write, &version});
    } else if (write.kind != kv::WriteKind::updated_row) {
      contents.changes.push_back({write, &version});
    }
  };
  contents.converted_reservations = kv::convert_reservations(version.locks);
  kv::visit_writes(contents.converted_reservations, add_change);
  kv::visit_writes(version.writes, add_change);
  if (!std::ranges::is_sorted(contents.changes, {}, get_key)) {
    std::ranges::stable_sort(contents.changes, {}, get_key);
  }
}

}  // namespace

bool is_overlapping(const Change& erasure, KeySpan span) {
  const auto& [kind, begin, end] = erasure.write;
  return span.begin < end && (begin <= span.begin || begin < span.end);
}

std::span<const Change> VersionContents::find_changes(KeySpan span) const {
  if (span.end.empty()) return std::ranges::equal_range(changes, span.begin, {}, get_key);
  const auto first = std::ranges::lower_bound(changes, span.begin, {}, get_key);
  return {first, std::ranges::lower_bound(first, changes.end(), span.end, {}, get_key)};
}

const VersionContents& Version::get_contents() const {
  if (decoding.is_finished) return *decoding.contents;
  std::call_once(decoding.flag, [this] {
    const kv::QueryMeter::Scope unmetered(nullptr);  // The contents outlive the statement.
    decoding.contents = std::make_unique<VersionContents>();
    decode_version(*this, *decoding.contents);
    decoding.is_finished = true;
  });
  return *decoding.contents;
}

bool Version::visit_keys(absl::FunctionRef<void(std::string_view key)> visitor) const {
  static_assert(proto::LoggedLocks::kReservationsFieldNumber == 1);
  static_assert(proto::Reservation::kKeyFieldNumber == 1);
  visit_first_fields(
      locks, [&](std::string_view reservation) { visit_first_fields(reservation, visitor); });
  bool has_only_keys = true;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    has_only_keys = has_only_keys && write.kind != kv::WriteKind::erase_range;
    visitor(write.key);
  });
  return has_only_keys;
}

void VersionBatch::add_shared(std::shared_ptr<const WriteSet> writes, LogicalTime timestamp) {
  const WriteSet& set = *writes;
  add_version(
      {set.id, set.vote, timestamp, set.sealed.writes, set.sealed.locks, std::move(writes)});
}

void VersionBatch::add_copy(const Version& version) {
  copies_.append(version.writes).append(version.locks);
  add_version(version);
}

void VersionBatch::add_version(Version version) {
  min_vote_ = std::min(min_vote_, version.vote);
  max_timestamp_ = std::max(max_timestamp_, version.timestamp);
  byte_count_ += sizeof(Version) + version.get_byte_count();
  versions_.push_back(std::move(version));
}

std::shared_ptr<const VersionBatch> VersionBatch::take_sealed_batch(std::uint64_t entry) {
  auto sealed = std::make_shared<VersionBatch>(*this);
  sealed->seal(entry);
  versions_.clear();
  copies_.clear();
  min_vote_ = UINT64_MAX;
  max_timestamp_ = 0;
  byte_count_ = 0;
  return sealed;
}

void VersionBatch::seal(std::uint64_t entry) {
  std::string_view rest = copies_;
  for (Version& version : versions_) {
    version.entry = entry;
    if (version.owner) continue;
    for (std::string_view* field : {&version.writes, &version.locks}) {
      *field = rest.substr(0, field->size());
      rest.remove_prefix(field->size());
    }
  }
}

}  // namespace interlock::mvcc
