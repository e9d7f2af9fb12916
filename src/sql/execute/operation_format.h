#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/execute/program.h"

// What gateways and sites agree on about Operation.program, Operation.arguments and results.
namespace interlock::sql {

// The first byte of Operation.program. A new format takes a new value.
enum class Opcode : char {
  run_program = 1,  // A proto::Program follows.
  scan = 2,
  check_only = 3,  // Nothing runs but the version checks.
  change_catalog = 4,
  // 5 is reserved.
  read_catalog_unlocked = 6,
  get = 8,
  sequence_counter = 7,
  run_fragment = 9,  // See encode_fragment().
  put = 16,
  scan_unlocked = 17,
  advisory_lock = 40,
  split_range = 50,
  watch_table = 51,
};

// The result of a backfill is empty, or the key at which its remainder starts, or this tag and a
// list of keys that split the remainder. No key starts with it. Release 0.1.0 never requests or
// sends a list.
inline constexpr char split_key_list_tag = '\xff';

struct DecodedArguments {
  Environment environment;
  Row parameters;
  KeySpans spans;  // For an insert, the range that it locks, if any.
  Series series;
  std::uint64_t limit = no_row_limit;
  std::string_view rows;  // As written by append_row(). Points into the operation.
};

// `environment` is null if the program does not use it. The site gets its own random state.
void encode_arguments(const Arguments& arguments, std::span<const std::uint32_t> used_parameters,
                      const ZoneArguments& zones, Environment* environment, std::string& output);
// The result has at least `frame_size` parameters. Its environment reads `clock`, unless that is
// null. Throws Error.
DecodedArguments decode_arguments(std::string_view input,
                                  std::span<const std::uint32_t> used_parameters,
                                  const Clock* clock, std::size_t frame_size = 0);
// Sets OperationResult.clock_time at the end of a run.
void record_clock_time(Environment& environment, proto::OperationResult& result);

// Throws Error if `byte_count` exceeds kv::max_transaction_bytes. `subject` names what has that
// size.
void check_byte_count(std::size_t byte_count, std::string_view subject);

}  // namespace interlock::sql
