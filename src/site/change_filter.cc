#include "site/change_filter.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/serialization.h"
#include "kv/write_batch.h"
#include "site/replicated_state.h"

namespace interlock::site {
namespace {

constexpr std::size_t max_copy_bytes = std::size_t{16} << 20;

std::string filter_writes(std::string_view writes, const kv::KeySpaceSet& key_spaces) {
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
  const kv::KeyRange range{request.begin(),
                           kv::get_key_space_range(kv::get_key_space(request.begin())).end};
  const std::size_t max_bytes = std::min<std::size_t>(request.max_bytes(), max_copy_bytes);
  std::string& batch = *reply.mutable_rows();
  rows.scan_rows(range, kv::ScanOrder::ascending, [&](std::string_view key, std::string_view row) {
    if (batch.size() > max_bytes) {
      reply.set_next_key(std::string(key));
      return false;
    }
    kv::append_write(batch, {kv::WriteKind::put, key, row});
    return true;
  });
}

}  // namespace interlock::site
