#include "site/standby/log_segment.h"

#include "kv/wire_format.h"
#include "proto/records.pb.h"

namespace interlock::site {

// Fields are serialized in the order of their numbers, and this one is the highest.
std::string_view strip_witnessed_entries(std::string_view payload) {
  constexpr std::uint64_t tag =
      kv::make_bytes_tag(proto::EntryPayload::kWitnessedEntriesFieldNumber);
  for (std::string_view rest = payload; !rest.empty();) {
    const std::size_t offset = payload.size() - rest.size();
    if (kv::consume_wire_field(rest).tag == tag) return payload.substr(0, offset);
  }
  return payload;
}

std::string encode_segment_entry(const raft::LogEntry& entry) {
  std::string encoded;
  kv::append_varint(encoded, entry.term);
  kv::append_field(encoded, strip_witnessed_entries(*entry.payload));
  return encoded;
}

void visit_segment_entries(const proto::LogSegment& segment,
                           absl::FunctionRef<void(raft::LogPosition, std::string_view)> visit) {
  LogIndex index = segment.previous().index();
  for (std::string_view rest = segment.entries(); !rest.empty();) {
    const Term term = kv::consume_varint(rest);
    visit({term, ++index}, kv::consume_field(rest));
  }
}

}  // namespace interlock::site
