#pragma once

#include <memory>
#include <vector>

#include "sql/ddl/backfill.h"
#include "sql/jobs/job_context.h"

namespace interlock::sql {

// One visit of all rows of a table with a pending change. Each chunk is an idempotent transaction
// that names the table's version, so chunks run concurrently and outside the job's steps.
struct OnlinePass {
  enum class Kind {
    local,        // Checks, index entries and copies at the row's own site.
    moved_rows,   // Copies at other sites.
    global_key,   // The entries of one key. They follow the local index, which excludes duplicates.
    foreign_key,  // The parents of one key.
  };

  Kind kind;
  std::uint32_t position = 0;  // In Table::indexes or Table::foreign_keys.
};

// Returns them in their order.
std::vector<OnlinePass> list_online_passes(const Table& table);

// Runs the chunks of one pass. Not thread-safe.
class PassRunner {
 public:
  // `context` must outlive it. `environment` is that of the existing rows' new values.
  PassRunner(LeaderJobContext& context, const Catalog& catalog,
             const std::shared_ptr<const Table>& table, OnlinePass pass, Environment environment);

  // Returns the parts of `chunk` that are left. Throws Error.
  Task<std::vector<KeySpan>> run_chunk(SiteSpan chunk);

 private:
  Task<std::vector<KeySpan>> run_local_chunk(SiteSpan chunk);
  Task<> copy_rows(JobTransaction& transaction, std::string condition);
  Task<> add_entries(JobTransaction& transaction, std::string condition);

  LeaderJobContext& context_;
  const OnlinePass pass_;
  Environment environment_;
  const Program local_program_;
  // In these, queries can name the hidden columns and the shadow table.
  std::shared_ptr<const Catalog> catalog_;
  std::shared_ptr<const Table> table_;
};

// Throws 23503 if a row of `child` that satisfies `condition` has no parent.
Task<> check_chunk_parents(JobTransaction& transaction, std::shared_ptr<const Catalog> catalog,
                           const Table& child, const ForeignKey& key, std::string condition);

}  // namespace interlock::sql
