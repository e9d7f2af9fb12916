#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

// Reads and writes in place the parts of a proto::EntryPayload that change rows. Every node reads
// every other site's entries, so it builds no messages for them.
namespace interlock::mirror {

// A proto::PrepareRecord, DecisionRecord or CommitRecord.
struct RecordView {
  enum class Kind { prepare, decision, commit };

  Kind kind = Kind::commit;
  TransactionId id{};
  LogicalTime time = 0;       // The vote of a prepare, and otherwise the commit's timestamp.
  std::string_view writes;    // For a decision, its counter_writes.
  std::string_view locks;     // Of a prepare.
  bool is_committed = false;  // Of a decision.
};

struct EntryTimestamps {
  LogicalTime closed_timestamp = 0;
  std::vector<std::uint64_t> held_timestamps;
};

// Visits the records of those kinds in order, and adds the entry's timestamps to `timestamps`. The
// views point into `entry`. Throws Error if it is malformed.
void visit_records(std::string_view entry, EntryTimestamps& timestamps,
                   absl::FunctionRef<void(const RecordView&)> visitor);

bool has_records(std::string_view entry);

void append_record(std::string& entry, const RecordView& record);
void append_timestamps(std::string& entry, const EntryTimestamps& timestamps);

}  // namespace interlock::mirror
