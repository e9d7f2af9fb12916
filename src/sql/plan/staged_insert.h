#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/logical/logical_plan.h"
#include "sql/types/row_page.h"

// The plan of a staged load (docs/loads.md) writes nothing. It computes the rows of an INSERT or
// COPY, and passes them to StatementContext::stage_rows().
namespace interlock::sql {

class Execution;

struct StagedInsert {
  std::shared_ptr<const Table> target;
  std::vector<std::shared_ptr<const Table>> sources;  // The tables that it reads.
  bool uses_session = false;                          // For a sequence, a setting or a routine.
};

// Returns null unless `plan` only adds rows to one table, and depends on nothing else than its
// parameters, the session's settings, nextval() and reads of other tables.
std::shared_ptr<const StagedInsert> describe_staged_insert(const LogicalPlan& plan);

// Groups rows into chunks that concurrent transactions can insert without waiting for each other.
// The methods are for the fiber of `execution`, and throw Error.
class ChunkBuilder {
 public:
  // The arguments outlive this object.
  ChunkBuilder(Execution& execution, const Table& table);

  void add_row(std::span<const Value> row);
  void stage_remaining_rows();

 private:
  // The rows of one site.
  struct Chunk {
    RowPage rows;
    std::size_t generated_bytes = 0;  // Of the values that `rows` lack.
    std::string last_key;             // Of the site's last row, which may be in an earlier chunk.
    bool is_ascending = true;
  };

  void stage_chunk(Chunk& chunk);

  Execution& execution_;
  const Table& table_;
  const bool has_global_key_;
  std::size_t max_row_count_ = 0;
  std::map<std::int64_t, Chunk> chunks_;  // By the value of the site column.
  std::string key_;
};

}  // namespace interlock::sql
