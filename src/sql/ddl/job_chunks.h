#pragma once

#include <coroutine>
#include <memory>
#include <string>
#include <vector>

#include "proto/online_change.pb.h"
#include "sql/ddl/backfill.h"
#include "sql/jobs/batch_sizer.h"
#include "sql/jobs/job_context.h"

// What the jobs that run a client's statement on a whole table have in common. They visit it in
// *chunks*: spans of a few thousand rows, each with a transaction of its own.
namespace interlock::sql {

using SpanList = std::vector<SiteSpan>;

inline constexpr std::size_t max_site_chunk_count = 16;  // In one step.

// Returns how many chunks of each site a step runs, if their rows pass through the job's node.
std::size_t get_query_chunk_count(std::size_t site_count);

// Returns at most `row_count`, and so few rows that a chunk which fills `indexes` keeps its locks
// on single entries. A site would replace more with a range, which excludes other chunks and
// writers.
std::uint32_t limit_chunk_rows(std::uint32_t row_count, std::span<const Index> indexes);

// Returns the first `chunk_count` chunks of `span`, and then its rest. Throws Error.
Task<SpanList> split_span(JobContext& context, SiteSpan span, std::uint64_t row_count,
                          std::uint64_t chunk_count);

// Tells `sizer` that `chunk` has failed with `error`. Returns true if it should be split again.
// Throws Error.
Task<bool> shrink_chunk(JobContext& context, BatchSizer& sizer, SiteSpan chunk, Error error);

void encode_span(const SiteSpan& span, proto::IndexJob::Span& encoded);
SiteSpan decode_span(const proto::IndexJob::Span& encoded);

// Returns `table` with a name for each hidden column.
Table reveal_hidden_columns(Table table);
std::string format_column_names(const Table& table, std::span<const std::uint32_t> columns);
// Returns the SQL condition for the rows of `chunk`. `table` has no hidden columns.
std::string format_chunk_condition(const Table& table, const SiteSpan& chunk);
// Likewise, for the rows with `keys`, which are values of its primary key.
std::string format_key_condition(const Table& table, std::span<const Row> keys);

// `catalog` has the search path of `session`. Throws Error.
proto::JobStatement make_job_statement(StatementContext& session, std::string_view text,
                                       const std::string& role, const Catalog& catalog);
// Returns the environment of `statement`, with a new random state. Throws Error.
Environment make_job_environment(JobContext& context, const proto::JobStatement& statement);
// Returns the start of `text`, as a job's description.
std::string describe_job_statement(std::string_view text);

// Awaits a task that has been started.
template <typename T>
struct StartedTask {
  bool await_ready() const { return task.is_done(); }
  void await_suspend(std::coroutine_handle<> caller) const { task.await_suspend(caller); }
  T await_resume() const { return task.take_result(); }

  Task<T>& task;
};

}  // namespace interlock::sql
