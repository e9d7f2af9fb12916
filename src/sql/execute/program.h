#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "kv/operation.h"
#include "kv/operation_executor.h"
#include "proto/operation.pb.h"
#include "sql/catalog/descriptors.h"
#include "sql/execute/key_span.h"
#include "sql/execute/program_definition.h"
#include "sql/execute/zone_checks.h"
#include "sql/types/environment.h"

namespace interlock::sql {

struct UpdatePlan;

// The numbers of generate_series(). `step` is not 0.
struct Series {
  // Throws Error if there are more numbers than a transaction can insert.
  std::uint64_t count_numbers() const;
  std::int64_t get_number(std::uint64_t index) const;

  std::int64_t first = 1;
  std::int64_t last = 0;
  std::int64_t step = 1;
};

// The inputs of one run of a program at one site.
struct Arguments {
  // Only those that the program uses are sent.
  std::span<const Value> parameters;
  // Sorted and disjoint: sort them and remove duplicates.
  std::span<const KeySpan> spans;
  // A value of the column's type for each of Table::columns, with defaults filled in. The site
  // checks the constraints.
  std::span<const Row> rows;
  Series series;
  std::uint64_t limit = no_row_limit;  // Of a select: LIMIT plus OFFSET.
  // Declare the reservation of an update of one primary key that does nothing else.
  bool allows_reservation = false;
};

// An insert of more rows locks the range from its least to its greatest key. If those are
// scattered, that excludes all other writers.
inline constexpr std::uint32_t max_point_insert_count = 1000;

// A ProgramDefinition compiled for one version of a table. Build it once for each plan. Immutable
// and thread-safe.
class Program {
 public:
  Program(std::shared_ptr<const Table> table, ProgramDefinition definition);

  // Sets `operation`: program, arguments, version check, locks, is_bulk and
  // reservation. Throws Error if the arguments exceed kv::max_transaction_bytes.
  void build_operation(const Arguments& arguments, Environment& environment,
                       kv::Operation& operation) const;

  const Table& get_table() const { return *table_; }
  const ProgramDefinition& get_definition() const { return definition_; }
  const std::vector<std::uint32_t>& get_used_parameters() const { return used_parameters_; }
  // Returns the access with which the program first reaches each of a few rows.
  kv::Access get_row_access() const { return row_access_; }

 private:
  std::optional<KeySpan> find_bulk_insert_span(const Arguments& arguments,
                                               Environment& environment) const;
  // The declare_ methods append to the encoded `fields` of an operation.
  bool declare_reservation(const Arguments& arguments, Environment& environment,
                           std::string& fields) const;
  void declare_locks(const Arguments& arguments, bool has_insert_span, std::string& fields) const;
  kv::Access get_span_access(std::size_t span_count) const;
  void declare_row_locks(std::span<const Row> rows, std::string& fields) const;

  std::shared_ptr<const Table> table_;
  ProgramDefinition definition_;
  kv::Operation prototype_;  // With the fields that no argument changes.
  std::vector<std::uint32_t> used_parameters_;
  bool uses_environment_ = false;
  ZoneArguments zone_arguments_;
  bool samples_clock_ = must_sample_clock(definition_);
  std::shared_ptr<const UpdatePlan> update_plan_;  // Null without assignments.
  kv::Access row_access_ = kv::Access::exclusive;
};

struct Fragment;

// The encoding of a fragment, as Program is that of a definition. Immutable and thread-safe.
class FragmentProgram {
 public:
  explicit FragmentProgram(const Fragment& fragment);

  // Sets `operation` for `site`. The first scan continues after `start_key`, unless
  // that is empty. The site finds the spans itself: `arguments.spans` only declare locks.
  void build_operation(const Arguments& arguments, SiteId site, std::string_view start_key,
                       Environment& environment, kv::Operation& operation) const;

 private:
  kv::Operation prototype_;  // With the program and the version checks.
  std::vector<std::uint32_t> parameters_;
  bool uses_environment_ = false;
  ZoneArguments zone_arguments_;
  std::optional<kv::Access> declared_access_;  // Of the first scan, unless it declares no lock.
};

// Appends the output rows of `result` to `rows`. For a write, OperationResult.row_count is the
// number of rows affected, and there are output rows only with RETURNING.
void decode_result_rows(const proto::OperationResult& result, std::vector<Row>& rows);

// Returns the parts of `span` that a backfill has yet to visit, in key order. Each but the last is
// a chunk of about Arguments::limit rows, and there are at most as many of those as
// Arguments::series has numbers.
std::vector<KeySpan> get_backfill_remainders(const KeySpan& span,
                                             const proto::OperationResult& result);

}  // namespace interlock::sql
