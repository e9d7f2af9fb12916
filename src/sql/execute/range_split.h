#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "kv/key_range.h"
#include "kv/operation_executor.h"
#include "proto/operation.pb.h"

// An operation that divides the start of a range into chunks. It takes no lock, so its result only
// serves to plan work. Cluster version 5.
namespace interlock::sql {

struct ChunkLimits {
  std::uint64_t row_count = 0;  // A chunk ends at either limit.
  std::uint64_t byte_count = 0;
  std::uint64_t chunk_count = 0;
};

struct RangeSplit {
  // The key that follows each full chunk. With fewer than requested, the rest fits into one chunk.
  std::vector<std::string> keys;
  std::uint64_t row_count = 0;  // Of all visited rows.
  std::uint64_t byte_count = 0;
};

proto::Operation make_range_split_operation(const kv::KeyRange& range, const ChunkLimits& limits);
// These throw Error.
RangeSplit decode_range_split(const proto::OperationResult& result);
proto::OperationResult run_range_split(std::string_view arguments, kv::TransactionView& view);

}  // namespace interlock::sql
