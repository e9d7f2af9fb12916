#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "proto/standby.pb.h"
#include "raft/log.h"

namespace interlock::site {

inline raft::LogPosition to_position(const proto::LogPoint& point) {
  return {point.term(), point.index()};
}

inline void set_point(proto::LogPoint& point, raft::LogPosition position) {
  point.set_term(position.term);
  point.set_index(position.index);
}

// Returns the part of an EntryPayload that may leave its site: all but the entries that it holds
// for other sites.
std::string_view strip_witnessed_entries(std::string_view payload);

// Returns `entry` as an element of LogSegment.entries. Every node of every other site receives,
// logs and keeps those bytes, so they are compressed once, here.
std::string encode_segment_entry(const raft::LogEntry& entry);
// Throws Error if the entries of `segment` are malformed.
void visit_segment_entries(const proto::LogSegment& segment,
                           absl::FunctionRef<void(raft::LogPosition, std::string)> visit);

}  // namespace interlock::site
