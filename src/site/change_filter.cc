#include "site/change_filter.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/serialization.h"
#include "kv/write_batch.h"
#include "site/replicated_state.h"

namespace interlock::site {
namespace {

constexpr std::size_t max_copy_bytes = std::size_t{16} << 20;
// Merged records stay small enough for the row cache, and a bulk load keeps its sorted one.
constexpr std::size_t max_merged_record_bytes = std::size_t{128} << 10;

std::string filter_writes(std::string_view writes, const kv::KeySpaceSet& key_spaces) {
  bool covers_all = true;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    covers_all = covers_all && kv::covers_keys(key_spaces, write.key);
  });
  if (covers_all) return std::string(writes);
  std::string result;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (!kv::covers_keys(key_spaces, write.key)) return;
    if (result.empty()) result.reserve(writes.size());
    kv::append_write(result, write);
  });
  return result;
}

std::string filter_reservations(std::string_view encoded_locks, const kv::KeySpaceSet& key_spaces) {
  proto::LoggedLocks locks;
  CHECK(parse_message(encoded_locks, locks));
  proto::LoggedLocks result;
  for (proto::Reservation& reservation : *locks.mutable_reservations()) {
    if (kv::covers_keys(key_spaces, reservation.key())) {
      *result.add_reservations() = std::move(reservation);
    }
  }
  return serialize_message(result);
}

void add_prepare(std::uint64_t id, LogicalTime vote, std::string_view writes,
                 std::string_view locks, const kv::KeySpaceSet& key_spaces,
                 proto::EntryPayload& output) {
  proto::PrepareRecord prepare;
  prepare.set_transaction_id(id);
  prepare.set_vote_time(vote);
  prepare.set_writes(filter_writes(writes, key_spaces));
  prepare.set_locks(filter_reservations(locks, key_spaces));
  if (prepare.writes().empty() && prepare.locks().empty()) return;
  *output.add_records()->mutable_prepare() = std::move(prepare);
}

void add_record(const proto::Record& record, const kv::KeySpaceSet& key_spaces,
                proto::EntryPayload& output) {
  if (record.has_prepare()) {
    const proto::PrepareRecord& prepare = record.prepare();
    add_prepare(prepare.transaction_id(), prepare.vote_time(), prepare.writes(), prepare.locks(),
                key_spaces, output);
  } else if (record.has_decision()) {
    proto::DecisionRecord& decision = *output.add_records()->mutable_decision();
    decision = record.decision();
    decision.set_counter_writes(filter_writes(decision.counter_writes(), key_spaces));
  } else if (record.has_commit()) {
    std::string writes = filter_writes(record.commit().writes(), key_spaces);
    if (writes.empty()) return;
    proto::CommitRecord& commit = *output.add_records()->mutable_commit();
    commit.set_transaction_id(record.commit().transaction_id());
    commit.set_timestamp(record.commit().timestamp());
    commit.set_writes(std::move(writes));
  }
}

}  // namespace

proto::EntryPayload filter_entries(std::span<const std::shared_ptr<const std::string>> payloads,
                                   const kv::KeySpaceSet& key_spaces) {
  proto::EntryPayload output;
  for (const auto& payload : payloads) {
    google::protobuf::Arena arena;
    const proto::EntryPayload& entry = *ReplicatedState::parse_entry(*payload, arena);
    for (const proto::Record& record : entry.records()) add_record(record, key_spaces, output);
    output.set_closed_timestamp(std::max(output.closed_timestamp(), entry.closed_timestamp()));
    output.mutable_held_timestamps()->MergeFrom(entry.held_timestamps());
  }
  return output;
}

void merge_transactions(proto::EntryPayload& entry) {
  google::protobuf::RepeatedPtrField<proto::Record> records;
  records.Swap(entry.mutable_records());
  std::string* merged = nullptr;
  const auto append_writes = [&](const std::string& writes) {
    if (writes.empty()) return;
    if (merged == nullptr || merged->size() + writes.size() > max_merged_record_bytes) {
      merged = entry.add_records()->mutable_commit()->mutable_writes();
    }
    kv::visit_stored_writes(writes,
                            [&](const kv::Write& write) { kv::append_write(*merged, write); });
  };
  absl::flat_hash_map<std::uint64_t, const proto::PrepareRecord*> undecided_prepares;
  for (proto::Record& record : records) {
    if (record.has_prepare()) {
      undecided_prepares[record.prepare().transaction_id()] = &record.prepare();
    } else if (record.has_commit()) {
      append_writes(record.commit().writes());
    } else if (const auto prepare =
                   undecided_prepares.extract(record.decision().transaction_id())) {
      if (!record.decision().is_committed()) continue;
      append_writes(record.decision().counter_writes());
      append_writes(prepare.mapped()->writes());
    } else {
      // The reader has its writes, which must keep their position among the others.
      *entry.add_records() = std::move(record);
      merged = nullptr;
    }
  }
  for (proto::Record& record : records) {
    if (record.has_prepare() && undecided_prepares.contains(record.prepare().transaction_id())) {
      *entry.add_records() = std::move(record);
    }
  }
}

proto::EntryPayload filter_prepares(std::span<const std::shared_ptr<const mvcc::WriteSet>> prepares,
                                    const kv::KeySpaceSet& key_spaces) {
  proto::EntryPayload output;
  for (const auto& prepare : prepares) {
    add_prepare(to_integer(prepare->id), prepare->vote, prepare->sealed.writes,
                prepare->sealed.locks, key_spaces, output);
  }
  return output;
}

void copy_rows(const kv::RowReader& rows, const proto::CopyRequest& request,
               proto::CopyReply& reply) {
  const std::size_t max_bytes = std::min<std::size_t>(request.max_bytes(), max_copy_bytes);
  std::string& batch = *reply.mutable_rows();
  const auto append_row = [&](std::string_view key, std::string_view row) {
    if (batch.size() > max_bytes) {
      reply.set_next_key(std::string(key));
      return false;
    }
    kv::append_write(batch, {kv::WriteKind::put, key, row});
    return true;
  };
  for (int count = 0; count <= request.later_begins_size() && reply.next_key().empty(); ++count) {
    const std::string& begin = count == 0 ? request.begin() : request.later_begins(count - 1);
    reply.set_later_begin_count(count);
    rows.scan_rows({begin, kv::get_key_space_range(kv::get_key_space(begin)).end},
                   kv::ScanOrder::ascending, append_row);
  }
}

}  // namespace interlock::site
