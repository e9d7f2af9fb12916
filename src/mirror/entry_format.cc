#include "mirror/entry_format.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "kv/wire_format.h"
#include "proto/records.pb.h"

namespace interlock::mirror {
namespace {

static_assert(std::endian::native == std::endian::little, "fixed64 fields are copied");

// Field numbers. That of a field which a kind lacks is 0, which no message has.
struct RecordFields {
  int body;  // In proto::Record.
  int id;
  int time;
  int writes;
  int locks = 0;
  int is_committed = 0;
};

// By RecordView::Kind.
constexpr auto record_fields = std::to_array<RecordFields>({
    {proto::Record::kPrepareFieldNumber, proto::PrepareRecord::kTransactionIdFieldNumber,
     proto::PrepareRecord::kVoteTimeFieldNumber, proto::PrepareRecord::kWritesFieldNumber,
     proto::PrepareRecord::kLocksFieldNumber},
    {proto::Record::kDecisionFieldNumber, proto::DecisionRecord::kTransactionIdFieldNumber,
     proto::DecisionRecord::kTimestampFieldNumber, proto::DecisionRecord::kCounterWritesFieldNumber,
     0, proto::DecisionRecord::kIsCommittedFieldNumber},
    {proto::Record::kCommitFieldNumber, proto::CommitRecord::kTransactionIdFieldNumber,
     proto::CommitRecord::kTimestampFieldNumber, proto::CommitRecord::kWritesFieldNumber},
});

RecordView parse_record(RecordView::Kind kind, std::string_view body) {
  const RecordFields& fields = record_fields[static_cast<std::size_t>(kind)];
  RecordView record{kind};
  while (!body.empty()) {
    const kv::WireField field = kv::consume_wire_field(body);
    if (field.tag == kv::make_tag(fields.id, kv::WireType::fixed64)) {
      std::memcpy(&record.id, field.bytes.data(), sizeof(record.id));
    } else if (field.tag == kv::make_varint_tag(fields.time)) {
      record.time = field.value;
    } else if (field.tag == kv::make_bytes_tag(fields.writes)) {
      record.writes = field.bytes;
    } else if (field.tag == kv::make_bytes_tag(fields.locks)) {
      record.locks = field.bytes;
    } else if (field.tag == kv::make_varint_tag(fields.is_committed)) {
      record.is_committed = field.value != 0;
    }
  }
  return record;
}

// Each of a record's field numbers takes one byte.
std::size_t measure_bytes_field(std::size_t size) {
  return size == 0 ? 0 : 1 + (std::bit_width(size) + 6) / 7 + size;
}

}  // namespace

void visit_records(std::string_view entry, EntryTimestamps& timestamps,
                   absl::FunctionRef<void(const RecordView&)> visitor) {
  using Entry = proto::EntryPayload;
  while (!entry.empty()) {
    kv::WireField field = kv::consume_wire_field(entry);
    if (field.tag == kv::make_bytes_tag(Entry::kRecordsFieldNumber) && !field.bytes.empty()) {
      const kv::WireField body = kv::consume_wire_field(field.bytes);
      for (std::size_t kind = 0; kind < record_fields.size(); ++kind) {
        if (body.tag == kv::make_bytes_tag(record_fields[kind].body))
          visitor(parse_record(static_cast<RecordView::Kind>(kind), body.bytes));
      }
    } else if (field.tag == kv::make_varint_tag(Entry::kClosedTimestampFieldNumber)) {
      timestamps.closed_timestamp = std::max<LogicalTime>(timestamps.closed_timestamp, field.value);
    } else if (field.tag == kv::make_bytes_tag(Entry::kHeldTimestampsFieldNumber)) {
      while (!field.bytes.empty())
        timestamps.held_timestamps.push_back(kv::consume_varint(field.bytes));
    }
  }
}

bool has_records(std::string_view entry) {
  while (!entry.empty()) {
    if (kv::consume_wire_field(entry).tag ==
        kv::make_bytes_tag(proto::EntryPayload::kRecordsFieldNumber))
      return true;
  }
  return false;
}

void append_record(std::string& entry, const RecordView& record) {
  const RecordFields& fields = record_fields[static_cast<std::size_t>(record.kind)];
  const std::uint64_t time = record.time;
  const std::size_t body_size =
      1 + sizeof(record.id) + (time == 0 ? 0 : 1 + (std::bit_width(time) + 6) / 7) +
      (record.is_committed ? 2 : 0) + measure_bytes_field(record.writes.size()) +
      measure_bytes_field(record.locks.size());
  kv::append_varint(entry, kv::make_bytes_tag(proto::EntryPayload::kRecordsFieldNumber));
  kv::append_varint(entry, measure_bytes_field(body_size));
  kv::append_varint(entry, kv::make_bytes_tag(fields.body));
  kv::append_varint(entry, body_size);
  kv::append_varint(entry, kv::make_tag(fields.id, kv::WireType::fixed64));
  entry.append(reinterpret_cast<const char*>(&record.id), sizeof(record.id));
  kv::append_varint_field(entry, fields.time, time);
  kv::append_varint_field(entry, fields.is_committed, record.is_committed ? 1 : 0);
  if (!record.writes.empty()) kv::append_bytes_field(entry, fields.writes, record.writes);
  if (!record.locks.empty()) kv::append_bytes_field(entry, fields.locks, record.locks);
}

void append_timestamps(std::string& entry, const EntryTimestamps& timestamps) {
  kv::append_varint_field(entry, proto::EntryPayload::kClosedTimestampFieldNumber,
                          timestamps.closed_timestamp);
  if (timestamps.held_timestamps.empty()) return;
  kv::NestedField held(entry, proto::EntryPayload::kHeldTimestampsFieldNumber);
  for (const std::uint64_t timestamp : timestamps.held_timestamps)
    kv::append_varint(entry, timestamp);
  held.finish_field();
}

}  // namespace interlock::mirror
