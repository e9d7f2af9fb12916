#include "sql/execute/range_split.h"

#include "sql/execute/operation_format.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {

proto::Operation make_range_split_operation(const kv::KeyRange& range, const ChunkLimits& limits) {
  proto::Operation operation;
  operation.set_program(std::string(1, static_cast<char>(Opcode::split_range)));
  std::string& arguments = *operation.mutable_arguments();
  append_bytes(arguments, range.begin);
  append_bytes(arguments, range.end);
  for (const std::uint64_t limit : {limits.row_count, limits.byte_count, limits.chunk_count})
    append_varint(arguments, limit);
  operation.set_is_bulk(true);
  return operation;
}

RangeSplit decode_range_split(const proto::OperationResult& result) {
  std::string_view data = result.data();
  RangeSplit split{.row_count = consume_varint(data), .byte_count = consume_varint(data)};
  while (!data.empty()) split.keys.emplace_back(consume_bytes(data));
  return split;
}

proto::OperationResult run_range_split(std::string_view arguments, kv::TransactionView& view) {
  const kv::KeyRange range{std::string(consume_bytes(arguments)),
                           std::string(consume_bytes(arguments))};
  const ChunkLimits limits{consume_varint(arguments), consume_varint(arguments),
                           consume_varint(arguments)};
  RangeSplit split;
  std::uint64_t end_row_count = limits.row_count;
  std::uint64_t end_byte_count = limits.byte_count;
  view.peek_rows(range, kv::ScanOrder::ascending, [&](std::string_view key, std::string_view row) {
    if (split.row_count >= end_row_count || split.byte_count >= end_byte_count) {
      split.keys.emplace_back(key);
      if (split.keys.size() >= limits.chunk_count) return false;
      end_row_count = split.row_count + limits.row_count;
      end_byte_count = split.byte_count + limits.byte_count;
    }
    ++split.row_count;
    split.byte_count += key.size() + row.size();
    return true;
  });
  proto::OperationResult result;
  append_varint(*result.mutable_data(), split.row_count);
  append_varint(*result.mutable_data(), split.byte_count);
  for (const std::string& key : split.keys) append_bytes(*result.mutable_data(), key);
  return result;
}

}  // namespace interlock::sql
