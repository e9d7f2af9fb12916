#include "site/change_filter.h"

#include <algorithm>
#include <utility>

#include "kv/wire_format.h"
#include "kv/write_reader.h"
#include "proto/records.pb.h"

namespace interlock::site {
namespace {

using RecordKind = mirror::RecordView::Kind;

class RecordFilter {
 public:
  explicit RecordFilter(const kv::KeySpaceSet& key_spaces)
      : key_spaces_(key_spaces.begin(), key_spaces.end()) {}

  // Appends nothing for a prepare or commit that does not concern the key spaces.
  void append_record(mirror::RecordView record, std::string& entry) {
    record.writes = filter_writes(record.writes);
    record.locks = filter_reservations(record.locks);
    if (record.kind == RecordKind::decision || !record.writes.empty() || !record.locks.empty())
      mirror::append_record(entry, record);
  }

 private:
  bool covers_key(std::string_view key) const {
    return std::ranges::binary_search(key_spaces_, kv::get_key_space(key));
  }

  // The results of these two are valid until the next record.
  std::string_view filter_writes(std::string_view writes) {
    writes_.clear();
    const char* kept_begin = writes.begin();  // Of the writes since the last omitted one.
    for (std::string_view rest = writes; !rest.empty();) {
      const char* write_begin = rest.begin();
      if (covers_key(kv::consume_write(rest).key)) continue;
      writes_.append(std::exchange(kept_begin, rest.begin()), write_begin);
    }
    return kept_begin == writes.begin() ? writes : writes_.append(kept_begin, writes.end());
  }

  std::string_view filter_reservations(std::string_view locks) {
    constexpr int field_number = proto::LoggedLocks::kReservationsFieldNumber;
    static_assert(proto::Reservation::kKeyFieldNumber == 1);
    locks_.clear();
    while (!locks.empty()) {
      const kv::WireField field = kv::consume_wire_field(locks);
      std::string_view reservation = field.bytes;
      if (field.tag == kv::make_bytes_tag(field_number) &&
          covers_key(kv::consume_wire_field(reservation).bytes)) {
        kv::append_bytes_field(locks_, field_number, field.bytes);
      }
    }
    return locks_;
  }

  const std::vector<std::uint64_t> key_spaces_;
  std::string writes_;
  std::string locks_;
};

}  // namespace

std::string filter_entries(std::span<const std::shared_ptr<const std::string>> payloads,
                           const kv::KeySpaceSet& key_spaces, mirror::EntryTimestamps& timestamps) {
  std::size_t byte_count = 0;
  for (const auto& payload : payloads) byte_count += payload->size();
  std::string entry;
  entry.reserve(byte_count);
  RecordFilter filter(key_spaces);
  for (const auto& payload : payloads) {
    mirror::visit_records(*payload, timestamps, [&](const mirror::RecordView& record) {
      filter.append_record(record, entry);
    });
  }
  return entry;
}

std::string filter_prepares(std::span<const std::shared_ptr<const mvcc::WriteSet>> prepares,
                            const kv::KeySpaceSet& key_spaces) {
  std::string entry;
  RecordFilter filter(key_spaces);
  for (const auto& prepare : prepares) {
    filter.append_record({RecordKind::prepare, prepare->id, prepare->vote, prepare->sealed.writes,
                          prepare->sealed.locks},
                         entry);
  }
  return entry;
}

}  // namespace interlock::site
