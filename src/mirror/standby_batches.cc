#include "mirror/standby_batches.h"

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "kv/write_batch.h"
#include "mirror/entry_format.h"

namespace interlock::mirror {
namespace {

// A reader copies a record once before it applies it, so merged ones should fit its CPU caches.
constexpr std::size_t max_merged_record_bytes = std::size_t{128} << 10;

}  // namespace

std::string merge_transactions(std::string_view entry) {
  std::string output;
  output.reserve(entry.size());
  std::string merged;
  const auto finish_record = [&] {
    if (!merged.empty()) append_record(output, {.writes = merged});
    merged.clear();
  };
  const auto append_writes = [&](std::string_view writes) {
    if (merged.size() + writes.size() > max_merged_record_bytes) finish_record();
    kv::visit_stored_writes(writes,
                            [&](const kv::Write& write) { kv::append_write(merged, write); });
  };
  std::vector<RecordView> prepares;
  absl::flat_hash_map<TransactionId, std::size_t> undecided_indexes;  // Into `prepares`.
  EntryTimestamps timestamps;
  visit_records(entry, timestamps, [&](const RecordView& record) {
    if (record.kind == RecordView::Kind::prepare) {
      undecided_indexes[record.id] = prepares.size();
      prepares.push_back(record);
    } else if (record.kind == RecordView::Kind::commit) {
      append_writes(record.writes);
    } else if (const auto index = undecided_indexes.extract(record.id)) {
      if (!record.is_committed) return;
      append_writes(record.writes);
      append_writes(prepares[index.mapped()].writes);
    } else {
      // The reader has its writes, which must keep their position among the others.
      finish_record();
      append_record(output, record);
    }
  });
  finish_record();
  for (const RecordView& prepare : prepares) {
    if (undecided_indexes.contains(prepare.id)) append_record(output, prepare);
  }
  append_timestamps(output, timestamps);
  return output;
}

}  // namespace interlock::mirror
