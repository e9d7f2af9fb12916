#include "site/standby/log_segment.h"

#include "kv/compression.h"
#include "kv/wire_format.h"
#include "proto/records.pb.h"

namespace interlock::site {
namespace {

// Compressing this much takes the replica thread about a millisecond.
constexpr std::size_t max_compressed_entry_bytes = std::size_t{512} << 10;

}  // namespace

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
  const std::string_view payload = strip_witnessed_entries(*entry.payload);
  std::string block;
  const std::uint32_t uncompressed_size =
      payload.size() <= max_compressed_entry_bytes ? kv::append_compressed(payload, block) : 0;
  kv::append_varint(encoded, uncompressed_size);
  kv::append_field(encoded, uncompressed_size != 0 ? block : payload);
  return encoded;
}

void visit_segment_entries(const proto::LogSegment& segment,
                           absl::FunctionRef<void(raft::LogPosition, std::string)> visit) {
  LogIndex index = segment.previous().index();
  for (std::string_view rest = segment.entries(); !rest.empty();) {
    const Term term = kv::consume_varint(rest);
    const auto uncompressed_size = static_cast<std::uint32_t>(kv::consume_varint(rest));
    visit({term, ++index}, kv::decompress_block(kv::consume_field(rest), uncompressed_size));
  }
}

}  // namespace interlock::site
