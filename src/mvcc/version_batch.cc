#include "mvcc/version_batch.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/serialization.h"

namespace interlock::mvcc {
namespace {

std::string_view get_key(const Change& change) { return change.write.key; }

void decode_version(const Version& version, VersionBatch::Contents& contents) {
  if (!version.locks.empty()) {
    CHECK(parse_message(version.locks, contents.locks.emplace_back()));
    for (const proto::Reservation& reservation : contents.locks.back().reservations()) {
      contents.changes.push_back({{kv::WriteKind::put, reservation.key()}, &reservation, &version});
    }
  }
  kv::visit_writes(version.writes, [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::erase_range) {
      contents.erased_ranges.push_back({write, nullptr, &version});
    } else {
      contents.changes.push_back({write, nullptr, &version});
    }
  });
}

}  // namespace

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
  byte_count_ += sizeof(Version) + version.writes.size() + version.locks.size();
  versions_.push_back(std::move(version));
}

void VersionBatch::seal() {
  std::string_view rest = copies_;
  for (Version& version : versions_) {
    if (version.owner) continue;
    for (std::string_view* field : {&version.writes, &version.locks}) {
      *field = rest.substr(0, field->size());
      rest.remove_prefix(field->size());
    }
  }
}

const VersionBatch::Contents& VersionBatch::get_contents() const {
  std::call_once(decode_flag_, [this] {
    contents_ = std::make_unique<Contents>();
    for (const Version& version : versions_) decode_version(version, *contents_);
    std::vector<Change>& changes = contents_->changes;
    if (!std::ranges::is_sorted(changes, {}, get_key))
      std::ranges::stable_sort(changes, {}, get_key);
  });
  return *contents_;
}

}  // namespace interlock::mvcc
