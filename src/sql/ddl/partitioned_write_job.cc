#include "sql/ddl/partitioned_write_job.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/big_endian.h"
#include "base/serialization.h"
#include "kv/transaction_service.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/privilege_collector.h"
#include "sql/bind/scope.h"
#include "sql/ddl/job_chunks.h"
#include "sql/execute/raw_operations.h"
#include "sql/jobs/job_scope.h"
#include "sql/plan/deferred_checks.h"
#include "sql/plan/work_limit.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

using PlannedChunk = proto::PartitionedWriteJob::Chunk;

// A chunk of one row fails the job after reaching the deadline this often.
constexpr std::uint32_t max_row_deadline_count = 2;

// A token is 0 until its chunk commits, and then 1 plus the number of changed rows.
std::string make_token_key(JobId job_id, const PlannedChunk& chunk) {
  return get_backfill_marker_range(static_cast<KeySpace>(job_id)).begin +
         encode_version(chunk.id());
}

std::uint64_t decode_token(const proto::OperationResult& result) {
  const std::vector<KeyValue> rows = decode_scanned_rows(result);
  if (rows.empty()) throw Error(error_code::serialization_failure, "the job has another driver");
  return load_big_endian(rows.front().value);
}

// A plan that preferred another index would read all its matches again for each chunk. The
// actions of a foreign key may need one.
Catalog hide_secondary_indexes(const Catalog& catalog, std::uint64_t table_id) {
  const std::shared_ptr<const Table> stored = catalog.find_table_by_id(table_id);
  if (!stored || std::ranges::count(stored->foreign_keys, table_id, &ForeignKey::parent_id) != 0)
    return catalog;
  Table table = *stored;
  for (Index& index : table.indexes) {
    if (!index.is_unique) index.state = IndexState::building;
  }
  CatalogChange change{.version = catalog.get_version()};
  change.put_table(table);
  return catalog.apply_change(change);
}

TargetRange bind_target_range(const ChunkStatement& chunk) {
  // No user's routine may overload a function of the condition.
  Catalog catalog = *chunk.scope.catalog;
  catalog.set_search_path({});
  BindBudget budget;
  BindContext bind_context{catalog, *chunk.scope.system_objects, budget};
  const Table& table = *chunk.table;
  const Scope scope = make_scope(make_table_range(table, catalog.split_name(table.name).name));
  const ParsedStatement parsed = parse_stored_text(chunk.condition);
  return {table.id, ExpressionBinder(bind_context, scope, {"WHERE"}).bind_condition(*parsed.node),
          chunk.is_partition};
}

class PartitionedWriteJob final : public Job {
 public:
  PartitionedWriteJob(LeaderJobContext& context, const SystemObjects& system_objects)
      : context_(context), system_objects_(system_objects) {}

  Task<> run(JobSteps& steps) override {
    if (!parse_message(steps.get_progress(), job_)) throw_malformed_encoding();
    if (parsed_.node == nullptr) parsed_ = parse_query(job_.statement().text()).front();
    if (parsed_.node->node_case == PG_QUERY__NODE__NODE_PREPARE_STMT)
      parsed_.node = parsed_.node->prepare_stmt->query;
    while (!job_.chunks().empty() || !job_.spans().empty()) {
      co_await load_table(steps);
      co_await run_step(steps);
    }
    steps.set_changed_row_count(job_.changed_row_count());
    co_await steps.commit_last_step(SiteOperations());
  }

  // The rows that have changed stay changed.
  Task<> roll_back(JobSteps& steps) override {
    if (!parse_message(steps.get_progress(), job_)) throw_malformed_encoding();
    const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction();
    std::uint64_t row_count = job_.changed_row_count();
    Task<proto::OperationResult> scan = transaction->run_operation(
        context_.get_home_site(),
        make_scan_operation(get_backfill_marker_range(static_cast<KeySpace>(steps.get_job_id()))));
    const proto::OperationResult tokens = co_await scan;
    std::vector<std::string> keys;
    for (const auto& [key, token] : decode_scanned_rows(tokens)) {
      keys.push_back(key);
      row_count += std::max<std::uint64_t>(load_big_endian(token), 1) - 1;
    }
    Task<proto::OperationResult> erasure =
        transaction->run_operation(context_.get_home_site(), make_put_operation({}, keys));
    co_await erasure;
    steps.set_changed_row_count(row_count);
    co_await steps.commit_last_step(*transaction);
  }

 private:
  // Each step has the definitions and privileges of its time.
  Task<> load_table(JobSteps& steps) {
    SiteOperations read;
    read.push_back({context_.get_home_site(), make_get_operation(make_catalog_version_key())});
    const OperationResults results = co_await context_.run_transaction(std::move(read));
    if (!scope_.catalog ||
        decode_catalog(results.front()).get_version() != scope_.catalog->get_version()) {
      Catalog catalog = co_await context_.read_home_catalog();
      if (const std::shared_ptr<const Table> table = catalog.find_table_by_id(job_.table_id()))
        catalog = catalog.select_database(table->database_id);
      if (scope_.catalog) steps.reset_failure_count();
      scope_ = restore_job_scope(
          context_, system_objects_,
          std::make_shared<const Catalog>(hide_secondary_indexes(catalog, job_.table_id())),
          job_.statement());
      table_ = scope_.catalog->find_table_by_id(job_.table_id());
      if (table_) table_ = std::make_shared<const Table>(reveal_hidden_columns(*table_));
    }
    if (table_ && table_->get_primary_key().key_space == KeySpace{job_.key_space()}) co_return;
    throw JobFailure{Error(error_code::object_not_in_prerequisite_state,
                           "the table was dropped, truncated or rewritten during the statement")};
  }

  Task<std::shared_ptr<const Statement>> prepare_chunk(const SiteSpan& span) {
    ChunkStatement chunk{.parsed = parsed_,
                         .scope = scope_,
                         .table = table_,
                         .condition = format_chunk_condition(*table_, span),
                         .is_partition = true};
    for (const proto::Type& type : job_.parameter_types())
      chunk.parameter_types.push_back(decode_type(type));
    return prepare_chunk_statement(context_, std::move(chunk));
  }

  // Returns the number of rows that this or an earlier attempt has changed.
  Task<std::uint64_t> write_chunk(JobSteps& steps, PlannedChunk chunk) {
    const std::optional<std::size_t> round_limit =
        sizer_.get_round_limit(steps.get_step_row_count());
    Task<std::shared_ptr<const Statement>> planning = prepare_chunk(decode_span(chunk.span()));
    const std::shared_ptr<const Statement> statement = co_await planning;
    Environment environment = make_job_environment(context_, job_.statement());
    const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction_in(environment);
    const std::string key = make_token_key(steps.get_job_id(), chunk);
    Task<proto::OperationResult> read =
        transaction->run_operation(context_.get_home_site(), make_get_operation(key));
    const std::uint64_t token = decode_token(co_await read);
    if (token != 0) co_return token - 1;

    Row parameters;
    std::string_view encoded = job_.parameters();
    consume_row(encoded, parameters);
    transaction->limit_rounds(round_limit);
    const std::uint64_t row_count = co_await run_chunk_statement(*transaction, scope_.catalog,
                                                                 statement, std::move(parameters));
    Task<proto::OperationResult> write = transaction->run_operation(
        context_.get_home_site(), make_put_operation({{key, encode_version(row_count + 1)}}));
    co_await write;
    co_await transaction->commit_writes();
    step_round_count_ = std::max(step_round_count_, transaction->get_round_count());
    co_return row_count;
  }

  // As write_chunk(), but returns nullopt if the chunk must be split.
  Task<std::optional<std::uint64_t>> try_write_chunk(JobSteps& steps, PlannedChunk chunk,
                                                     std::size_t site_index) {
    co_await steps.delay_chunk(site_index * sizer_.limit_row_count(steps.get_step_row_count()));
    std::optional<Error> failure;
    try {
      const std::uint64_t row_count = co_await write_chunk(steps, chunk);
      co_return row_count;
    } catch (const Error& error) {
      failure = error;
    }
    const bool is_divisible =
        co_await shrink_chunk(context_, sizer_, decode_span(chunk.span()), *failure);
    if (is_divisible) co_return std::nullopt;
    if (is_deadline_error(*failure) && ++deadline_counts_[chunk.id()] >= max_row_deadline_count) {
      throw_error(error_code::program_limit_exceeded, "a single row cannot be changed: {}",
                  failure->message);
    }
    throw *failure;
  }

  // Runs the planned chunks, and meanwhile plans those of the next step.
  Task<> run_step(JobSteps& steps) {
    const JobId job_id = steps.get_job_id();
    std::vector<std::pair<PlannedChunk, Task<std::optional<std::uint64_t>>>> writes;
    std::map<SiteId, std::size_t> chunk_counts;
    for (const PlannedChunk& chunk : job_.chunks()) {
      const std::size_t site_index = chunk_counts[chunk.span().site()]++;
      writes.emplace_back(chunk, try_write_chunk(steps, chunk, site_index)).second.start();
    }
    std::vector<std::pair<SiteSpan, Task<SpanList>>> splits;  // A span without a task waits.
    SiteSet unsplit_sites;
    for (const proto::IndexJob::Span& encoded : job_.spans()) unsplit_sites.insert(encoded.site());
    const std::size_t chunk_count =
        get_query_chunk_count(std::max<std::size_t>(unsplit_sites.size(), 1));
    for (const proto::IndexJob::Span& encoded : job_.spans()) {
      auto& [span, task] = splits.emplace_back(decode_span(encoded), Task<SpanList>());
      if (chunk_counts[span.site] > chunk_count || !unsplit_sites.contains(span.site)) continue;
      unsplit_sites.erase(span.site);
      task = split_span(context_, span, sizer_.limit_row_count(steps.get_step_row_count()),
                        chunk_count);
      task.start();
    }

    proto::PartitionedWriteJob next = job_;
    next.clear_chunks();
    next.clear_spans();
    std::vector<std::string> used_tokens;
    std::vector<KeyValue> new_tokens;
    SiteOperations operations;
    std::optional<Error> failure;
    const auto record_failure = [&](const Error& error) {
      if (!failure || is_transient_failure(*failure)) failure = error;
    };
    for (auto& [chunk, task] : writes) {
      try {
        const std::optional<std::uint64_t> row_count =
            co_await StartedTask<std::optional<std::uint64_t>>{task};
        next.set_changed_row_count(next.changed_row_count() + row_count.value_or(0));
        used_tokens.push_back(make_token_key(job_id, chunk));
        if (row_count) continue;
        // An earlier driver's attempt may still have committed.
        operations.push_back({context_.get_home_site(),
                              make_check_operation(used_tokens.back(), encode_version(0))});
        return_span(chunk.span(), next);
      } catch (const Error& error) {
        record_failure(error);
        *next.add_chunks() = chunk;
      }
    }
    for (auto& [span, task] : splits) {
      SpanList parts = {span};
      try {
        if (task) parts = co_await StartedTask<SpanList>{task};
      } catch (const Error& error) {
        record_failure(error);
      }
      for (const SiteSpan& part : parts) {
        encode_span(part, part.is_chunk ? *add_chunk(job_id, next, new_tokens) : *next.add_spans());
      }
    }
    JobCheckpoint checkpoint{serialize_message(next), estimate_fraction(steps),
                             /*is_heartbeat=*/used_tokens.empty() && new_tokens.empty()};
    if (const std::size_t round_count = std::exchange(step_round_count_, 0);
        round_count != 0 && operations.empty())
      sizer_.record_success(round_count);
    operations.push_back({context_.get_home_site(), make_put_operation(new_tokens, used_tokens)});
    co_await steps.commit_step(std::move(operations), std::move(checkpoint));
    job_ = std::move(next);
    if (failure) throw *failure;
  }

  // Makes a later step split `span` again, together with the one that it continues.
  static void return_span(const proto::IndexJob::Span& span, proto::PartitionedWriteJob& job) {
    const auto previous = job.mutable_spans()->rbegin();
    if (!job.spans().empty() && previous->site() == span.site() && previous->end() == span.begin())
      return previous->set_end(span.end());
    (*job.add_spans() = span).set_is_chunk(false);
  }

  static proto::IndexJob::Span* add_chunk(JobId job_id, proto::PartitionedWriteJob& job,
                                          std::vector<KeyValue>& tokens) {
    PlannedChunk& chunk = *job.add_chunks();
    chunk.set_id(job.next_chunk_id());
    job.set_next_chunk_id(chunk.id() + 1);
    tokens.push_back({make_token_key(job_id, chunk), encode_version(0)});
    return chunk.mutable_span();
  }

  double estimate_fraction(JobSteps& steps) {
    constexpr double max_fraction = 0.99;  // The estimate may be too low.
    // The estimate falls as a DELETE proceeds.
    max_row_count_ = std::max(max_row_count_, context_.estimate_row_count(*table_));
    const auto row_count = static_cast<double>(job_.next_chunk_id() * steps.get_step_row_count());
    return max_row_count_ == 0 ? 0 : std::min(row_count / max_row_count_, max_fraction);
  }

  LeaderJobContext& context_;
  const SystemObjects& system_objects_;
  proto::PartitionedWriteJob job_;
  ParsedStatement parsed_;
  PrepareEnvironment scope_;
  std::shared_ptr<const Table> table_;  // That of `scope_`, without hidden columns.
  BatchSizer sizer_;
  std::size_t step_round_count_ = 0;  // The most that a committed chunk of this step has taken.
  std::map<std::uint64_t, std::uint32_t> deadline_counts_;  // By chunk id.
  double max_row_count_ = 0;
};

}  // namespace

std::shared_ptr<const Statement> prepare_checked_statement(const ParsedStatement& parsed,
                                                           const PrepareEnvironment& environment,
                                                           std::span<const Type> parameter_types) {
  std::shared_ptr<const Statement> statement =
      prepare_statement(parsed, environment, parameter_types);
  for (const RequiredPrivilege& required : statement->get_description().privileges->required) {
    RolePrivileges(*environment.catalog, required.role.value_or(environment.role.value()))
        .check_privilege(required);
  }
  return statement;
}

Task<std::shared_ptr<const Statement>> prepare_chunk_statement(LeaderJobContext& context,
                                                               ChunkStatement chunk) {
  const std::unique_ptr<JobTransaction> transaction = context.begin_transaction();
  const auto plan = std::make_shared<Result<std::shared_ptr<const Statement>>>(nullptr);
  const SiteMap sites = context.get_site_map(*chunk.scope.catalog);
  std::function<void()> planning = [plan, sites, chunk = std::move(chunk),
                                    version = context.get_cluster_version(),
                                    &resources = transaction->get_query_resources()]() mutable {
    try {
      Environment environment;
      const ScopedWorkLimit limit(kv::transaction_timeout, environment, resources);
      chunk.scope.is_nested = true;
      chunk.scope.target_range = bind_target_range(chunk);
      const std::shared_ptr<const Statement> statement =
          prepare_checked_statement(chunk.parsed, chunk.scope, chunk.parameter_types);
      statement->precompile_plan(version, sites);
      *plan = statement;
    } catch (const Error& error) {
      *plan = error;
    }
  };
  co_await transaction->run_on_worker(std::move(planning));
  if (!plan->has_value()) throw plan->error();
  co_return std::move(**plan);
}

Task<std::uint64_t> run_chunk_statement(JobTransaction& transaction,
                                        std::shared_ptr<const Catalog> catalog,
                                        std::shared_ptr<const Statement> statement,
                                        Row parameters) {
  transaction.set_transaction_catalog(catalog);
  Task<StatementResult> execution = statement->execute(transaction, std::move(parameters));
  const StatementResult result = co_await execution;
  const std::shared_ptr<const Statement> checks =
      transaction.get_deferred_checks().prepare_checks(*catalog, /*is_commit=*/true);
  if (checks) {
    execution = checks->execute(transaction, {});
    co_await execution;
  }
  // The plan may depend on any definition or privilege.
  Task<proto::OperationResult> check = transaction.run_operation(
      transaction.get_home_site(),
      make_check_operation(make_catalog_version_key(), encode_version(catalog->get_version())));
  co_await check;
  co_return result.row_count;
}

JobType make_partitioned_write_type(LeaderJobContext& context,
                                    const SystemObjects& system_objects) {
  return {.kind = JobKind::partitioned_write, .create_job = [&]() -> std::unique_ptr<Job> {
            return std::make_unique<PartitionedWriteJob>(context, system_objects);
          }};
}

}  // namespace interlock::sql
