#include "sql/ddl/table_change.h"

#include <algorithm>
#include <exception>
#include <numeric>

#include "sql/execute/program.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

constexpr std::uint64_t online_chunk_row_count = 5000;  // Below lock escalation.
// A chunk takes a site's replica thread about 8 ms, so more would delay other transactions.
constexpr std::int64_t concurrent_chunk_count = 8;
constexpr std::uint32_t max_retry_count = 20;

// Runs each round as its own transaction, and retries it after an abort.
class SideTransactionRunner final : public RoundRunner {
 public:
  explicit SideTransactionRunner(StatementContext& session) : session_(session) {}

  Task<OperationResults> run_operations(SiteOperations operations, Continuation) override {
    std::vector<SiteOperations> rounds;
    rounds.push_back(std::move(operations));
    std::vector<OperationResults> results = co_await run_concurrent_rounds(std::move(rounds));
    co_return std::move(results.front());
  }

  Task<std::vector<OperationResults>> run_concurrent_rounds(std::vector<SiteOperations> rounds) {
    std::vector<OperationResults> results(rounds.size());
    std::vector<std::size_t> pending_indexes(rounds.size());
    std::iota(pending_indexes.begin(), pending_indexes.end(), 0);
    for (std::uint32_t retry_count = 0; !pending_indexes.empty(); ++retry_count) {
      const std::vector<std::size_t> indexes = std::exchange(pending_indexes, {});
      std::vector<SiteOperations> attempts;
      attempts.reserve(indexes.size());
      for (const std::size_t index : indexes) attempts.push_back(rounds[index]);
      AutonomousResults outcomes =
          co_await session_.run_autonomous_transactions(std::move(attempts), retry_count);
      auto outcome = outcomes.begin();
      for (const std::size_t index : indexes) {
        if (outcome->has_value()) {
          results[index] = std::move(**outcome);
        } else if (outcome->error().is_retryable() && retry_count < max_retry_count) {
          pending_indexes.push_back(index);
        } else {
          throw outcome->error();
        }
        ++outcome;
      }
    }
    co_return results;
  }

 private:
  StatementContext& session_;
};

struct SiteSpan {
  SiteId site = 0;
  KeySpan span;
  bool is_chunk = false;  // It had about online_chunk_row_count rows when it was split off.
};

// Returns the span of all rows at each site that has rows of `table`.
std::vector<SiteSpan> get_row_spans(const Table& table, SiteId site_count) {
  std::vector<SiteSpan> spans;
  for (SiteId site = 1; site <= site_count; ++site) {
    if (table.fixed_site != 0 && table.fixed_site != site) continue;
    spans.push_back({site, *make_key_span(table.get_primary_key(), {})});
  }
  return spans;
}

SiteOperations build_operations(const Program& program, std::span<const SiteSpan> spans,
                                std::uint64_t limit, Environment& environment) {
  SiteOperations operations;
  for (const SiteSpan& span : spans) {
    operations.push_back({span.site});
    program.build_operation({.spans = {&span.span, 1}, .limit = limit}, environment,
                            operations.back().operation);
  }
  return operations;
}

Task<> validate_rows(SchemaContext& context, RoundRunner& runner, const TableEdit& edit) {
  StatementContext& session = context.get_session();
  const std::shared_ptr<const Table> table = context.get_catalog().find_table(edit.table.name);
  for (const RowValidation& validation : edit.validations) {
    const Program program(table, {.filter = validation.violation,
                                  .outputs = {make_constant(Value(true), TypeId::boolean)}});
    SiteOperations operations = build_operations(
        program, get_row_spans(*table, session.get_site_count()), 1, session.get_environment());
    const OperationResults results =
        co_await runner.run_operations(std::move(operations), Continuation::more_rounds);
    std::vector<Row> rows;
    for (const proto::OperationResult& result : results) decode_result_rows(result, rows);
    if (!rows.empty()) throw Error(validation.error);
  }
}

std::uint32_t find_index_position(const Table& table, KeySpace key_space) {
  return std::ranges::find(table.indexes, key_space, &Index::key_space) - table.indexes.begin();
}

// Returns the current version of the table that has the index `key_space`.
std::shared_ptr<const Table> get_indexed_table(const Catalog& catalog, KeySpace key_space) {
  for (const auto& [name, table] : catalog.get_tables()) {
    if (find_index_position(*table, key_space) < table->indexes.size()) return table;
  }
  throw_error(error_code::object_not_in_prerequisite_state,
              "the index was dropped, or its table truncated, while it was being built");
}

Program make_backfill_program(const Catalog& catalog, KeySpace key_space) {
  const std::shared_ptr<const Table> table = get_indexed_table(catalog, key_space);
  return {
      table,
      {.kind = ProgramKind::backfill, .index_position = find_index_position(*table, key_space)}};
}

// Appends what the backfill of `spans` that returned `results` has left.
void append_remainders(std::span<const SiteSpan> spans, const OperationResults& results,
                       std::vector<SiteSpan>& remainders) {
  for (std::size_t index = 0; index < spans.size(); ++index) {
    const SiteSpan& visited = spans[index];
    for (KeySpan& span : get_backfill_remainders(visited.span, results[index])) {
      const bool is_chunk = visited.is_chunk || span.end != visited.span.end;
      remainders.push_back({visited.site, std::move(span), is_chunk});
    }
  }
}

// The steps of an online index build. Other DDL may commit between any two of them.
class OnlineIndexBuild {
 public:
  OnlineIndexBuild(SchemaContext& context, TableEdit edit)
      : context_(context),
        runner_(context.get_session()),
        edit_(std::move(edit)),
        key_space_(edit_.added_indexes.front()),
        original_(context.get_catalog().find_table(edit_.table.name)),
        spans_(get_row_spans(edit_.table, context.get_session().get_site_count())) {}

  Task<> build_index() {
    // From here on every write maintains the index, so the backfill needs to visit a row only once.
    edit_.table.indexes.back().state = IndexState::building;
    CatalogChange change;
    change.put_table(edit_.table);
    co_await context_.apply_change(runner_, std::move(change));

    std::exception_ptr failure;
    try {
      co_await run_step(&OnlineIndexBuild::validate_existing_rows);
      while (!spans_.empty()) co_await run_step(&OnlineIndexBuild::backfill_next_chunks);
      co_await run_step(&OnlineIndexBuild::publish_index);
      co_return;
    } catch (const Error&) {
      failure = std::current_exception();
    }
    try {
      co_await run_step(&OnlineIndexBuild::remove_index);
    } catch (const Error& error) {
      context_.get_session().add_notice(fmt::format(
          "index \"{}\" could not be removed: {}", edit_.table.indexes.back().name, error.message));
    }
    std::rethrow_exception(failure);
  }

 private:
  using Step = Task<> (OnlineIndexBuild::*)();

  // Runs `step` again with a new catalog for as long as that is stale.
  Task<> run_step(Step step) {
    while (true) {
      try {
        co_await (this->*step)();
        co_return;
      } catch (const Error& error) {
        if (error.code != error_code::stale_catalog) throw;
      }
      co_await context_.reload_catalog(runner_);
    }
  }

  Task<> validate_existing_rows() {
    edit_.table.name = get_indexed_table(context_.get_catalog(), key_space_)->name;
    return validate_rows(context_, runner_, edit_);
  }

  // Each transaction takes one span of each site. The last span of a site also yields the bounds of
  // the next chunks. A chunk can be repeated, so a failure leaves `spans_` unchanged.
  Task<> backfill_next_chunks() {
    const Program program = make_backfill_program(context_.get_catalog(), key_space_);
    StatementContext& session = context_.get_session();
    std::vector<std::vector<SiteSpan>> round_spans;
    std::vector<SiteOperations> rounds;
    std::vector<SiteSpan> remainders;
    std::vector<std::size_t> span_counts(session.get_site_count() + 1);  // By site.
    for (const SiteSpan& span : spans_) {
      const std::size_t index = span_counts[span.site]++;
      if (index >= concurrent_chunk_count) {
        remainders.push_back(span);
        continue;
      }
      if (index == rounds.size()) {
        rounds.emplace_back();
        round_spans.emplace_back();
      }
      Arguments arguments{.spans = {&span.span, 1}};
      if (!span.is_chunk) {
        arguments.series.last = concurrent_chunk_count - 1;
        arguments.limit = online_chunk_row_count;
      }
      round_spans[index].push_back(span);
      rounds[index].push_back({span.site});
      program.build_operation(arguments, session.get_environment(), rounds[index].back().operation);
    }
    const std::vector<OperationResults> results =
        co_await runner_.run_concurrent_rounds(std::move(rounds));
    for (std::size_t index = 0; index < results.size(); ++index) {
      append_remainders(round_spans[index], results[index], remainders);
    }
    spans_ = std::move(remainders);
  }

  Task<> publish_index() {
    Table table = *get_indexed_table(context_.get_catalog(), key_space_);
    table.indexes[find_index_position(table, key_space_)].state = IndexState::ready;
    return put_table(std::move(table), {});
  }

  Task<> remove_index() {
    Table table = *get_indexed_table(context_.get_catalog(), key_space_);
    table.indexes.erase(table.indexes.begin() + find_index_position(table, key_space_));
    for (const std::uint32_t column : edit_.table.indexes.back().columns) {
      if (edit_.table.columns[column].is_not_null != original_->columns[column].is_not_null) {
        table.columns[column].is_not_null = false;
      }
    }
    CatalogChange change;
    change.drop_key_space(key_space_);
    return put_table(std::move(table), std::move(change));
  }

  Task<> put_table(Table table, CatalogChange change) {
    table.version = context_.draw_id();
    change.put_table(table);
    return context_.apply_change(runner_, std::move(change));
  }

  SchemaContext& context_;
  SideTransactionRunner runner_;
  TableEdit edit_;
  KeySpace key_space_;
  std::shared_ptr<const Table> original_;
  std::vector<SiteSpan> spans_;  // The rows that remain.
};

}  // namespace

Task<> apply_table_edit(SchemaContext& context, TableEdit edit) {
  StatementContext& session = context.get_session();
  CatalogChange change;
  change.put_table(edit.table);
  for (const KeySpace key_space : edit.dropped_indexes) change.drop_key_space(key_space);
  co_await context.apply_change(session, std::move(change));
  co_await validate_rows(context, session, edit);
  for (const KeySpace key_space : edit.added_indexes) {
    std::vector<SiteSpan> spans = get_row_spans(edit.table, session.get_site_count());
    const Program program = make_backfill_program(context.get_catalog(), key_space);
    while (!spans.empty()) {
      SiteOperations operations =
          build_operations(program, spans, no_row_limit, session.get_environment());
      const OperationResults results =
          co_await session.run_operations(std::move(operations), Continuation::more_rounds);
      append_remainders(std::exchange(spans, {}), results, spans);
    }
  }
}

Task<> apply_index_addition(SchemaContext& context, TableEdit edit) {
  if (!context.get_session().is_whole_transaction()) {
    co_await apply_table_edit(context, std::move(edit));
    co_return;
  }
  OnlineIndexBuild build(context, std::move(edit));
  co_await build.build_index();
}

}  // namespace interlock::sql
