#include "sql/ddl/row_expiry.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <iterator>
#include <span>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "proto/catalog.pb.h"
#include "sql/catalog/expression_text.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/role_privileges.h"
#include "sql/ddl/job_chunks.h"
#include "sql/ddl/partitioned_write_job.h"
#include "sql/execute/raw_operations.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/expression_builder.h"
#include "sql/jobs/job_scope.h"
#include "sql/jobs/pacing.h"
#include "sql/parse/quoting.h"
#include "sql/plan/work_limit.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr Duration expiry_pass_interval = 10s;
constexpr std::size_t max_expired_batch_size = 1000;
constexpr std::size_t max_concurrent_batch_count = 8;     // Of one table.
constexpr std::uint64_t max_searched_row_count = 50'000;  // In one query without an index.
// A pass pauses for one interval whenever this many more deletions of single rows have failed.
constexpr std::size_t max_failed_deletion_count = 1000;
// Passes start in groups, so that those of many small tables do not all overlap.
constexpr std::size_t pass_start_group_size = 50;
constexpr Duration pass_start_pause = 20ms;
constexpr Duration evaluation_slice = 10ms;
constexpr kv::Work max_row_evaluation_work = 2s;

constexpr std::chrono::hours westernmost_zone_offset{12};

Duration get_expiry_delay(const Table& table) {
  return uses_local_time(table.expiry->value) ? westernmost_zone_offset : 0h;
}

// True if `cast` keeps the order of times, and drops no time of day.
bool preserves_time(const Expression& cast) {
  const auto is_timestamp = [](TypeId id) {
    return id == TypeId::timestamp || id == TypeId::timestamptz;
  };
  const TypeId source = cast.arguments.front().type.id;
  return source == TypeId::date || (is_timestamp(source) && is_timestamp(cast.type.id));
}

// Returns a condition for the expired rows that an index of `table` can serve, or an empty string.
// It needs an expiry that is a column, or a column plus a constant.
std::string format_index_bound(const Catalog& catalog, const Table& table) {
  const Expression* value = &skip_assignment_cast(table.expiry->value);
  if (value->kind == ExpressionKind::cast && preserves_time(*value))
    value = &value->arguments.front();
  std::string bound = "now()";
  if (value->kind == ExpressionKind::call && value->function->name == "+" &&
      value->arguments.size() == 2 && value->arguments[1].kind == ExpressionKind::constant &&
      value->arguments[1].type.id == TypeId::interval) {
    const std::string interval = format_expression(catalog, value->arguments[1], "", table, false);
    // Adding a month and subtracting it again can lose three days.
    bound = fmt::format(
        "now() - {0} + CASE WHEN date_trunc('month', {0}) = '0' THEN interval '0' "
        "ELSE interval '7 days' END",
        interval);
    value = &value->arguments.front();
  }
  const auto starts_with_column = [&](const Index& index) {
    const bool skips_site = table.fixed_site == 0 && index.columns.size() > 1 &&
                            index.columns[0] == table.get_primary_key().columns[0];
    return index.state == IndexState::ready && !index.predicate &&
           index.columns[skips_site ? 1 : 0] == value->index;
  };
  if (value->kind != ExpressionKind::column ||
      std::ranges::none_of(table.indexes, starts_with_column))
    return {};
  const Column& column = table.columns[value->index];
  return fmt::format("{} <= ({})::{}", quote_identifier(column.name), bound,
                     format_type(column.type.id));
}

// Returns the catalog in which the passes of a database search. The expiring tables have no hidden
// columns there, and no user's routine can overload a function of a query.
std::shared_ptr<const Catalog> make_search_catalog(const Catalog& catalog) {
  CatalogChange change{.version = catalog.get_version()};
  for (const auto& [name, table] : catalog.get_tables()) {
    if (table->expiry && std::ranges::any_of(table->columns, &Column::is_hidden))
      change.put_table(reveal_hidden_columns(*table));
  }
  Catalog search_catalog = catalog.apply_change(change);
  search_catalog.set_search_path({});
  return std::make_shared<const Catalog>(std::move(search_catalog));
}

// Evaluates the expression for each row by itself, so that its failure for one does not affect the
// others. A worker runs its slices.
struct ExpiryEvaluation {
  void run_slice(kv::QueryResources& resources) {
    const std::int64_t start_time = environment.clock();
    while (next_index < rows.size() &&
           Duration(environment.clock() - start_time) < evaluation_slice) {
      Row& row = rows[next_index++];
      for (std::size_t index = key_size; index < columns.size(); ++index)
        values[columns[index]] = std::move(row[index]);
      row.resize(key_size);
      try {
        const ScopedWorkLimit limit(max_row_evaluation_work, environment, resources);
        const Value time =
            evaluate_expression(expiry_time, {.columns = values, .environment = environment});
        if (!time.is_null() && time.get_integer() <= max_time)
          expired_keys.push_back(std::move(row));
      } catch (const Error& error) {
        if (!failure) failure = error;
      }
    }
  }

  Expression expiry_time;
  std::vector<std::uint32_t> columns;  // Of `rows`: the key, and then those of `expiry_time`.
  std::size_t key_size = 0;
  Row values;  // One for each column of the table.
  Environment environment;
  std::int64_t max_time = 0;
  std::vector<Row> rows;
  std::size_t next_index = 0;
  std::vector<Row> expired_keys;
  std::optional<Error> failure;  // The first.
};

// One visit of a table's rows at the leader's site. It searches snapshots, so it locks only the
// rows that it deletes. The tasks throw Error.
class ExpiryPass {
 public:
  ExpiryPass(LeaderJobContext& context, const SystemObjects& system_objects,
             std::shared_ptr<const Catalog> catalog, std::shared_ptr<const Catalog> search_catalog,
             const Table& table, BatchSizer& sizer,
             std::function<void(const Error&)> report_failure)
      : context_(context),
        report_failure_(std::move(report_failure)),
        system_objects_(system_objects),
        catalog_(std::move(catalog)),
        search_catalog_(std::move(search_catalog)),
        table_(*search_catalog_->find_table(table.name)),
        is_expired_(fmt::format("({}) <= now() - interval '{} hours'",
                                format_expression(*search_catalog_, table.expiry->value,
                                                  table.expiry->text, table, false),
                                get_expiry_delay(table) / 1h)),
        sizer_(sizer) {}

  Task<> expire_rows(SiteSpan span) {
    if (const std::string bound = format_index_bound(*search_catalog_, table_); !bound.empty()) {
      const bool is_complete = co_await expire_matches(
          fmt::format("{} AND {}", format_chunk_condition(table_, span), bound));
      if (is_complete) co_return;
    }
    co_await visit_chunks(std::move(span), max_searched_row_count, &ExpiryPass::search_chunk);
  }

  // The error of the first row that could not be evaluated or deleted.
  const std::optional<Error>& get_refusal() const { return refusal_; }

 private:
  using KeyList = std::span<const Row>;

  Task<> visit_chunks(SiteSpan span, std::uint64_t row_count,
                      Task<> (ExpiryPass::*visit)(SiteSpan)) {
    span.is_chunk = false;
    for (SpanList spans = {std::move(span)}; !spans.empty();) {
      const SiteSpan next = std::move(spans.front());
      spans.erase(spans.begin());
      if (next.is_chunk) {
        co_await (this->*visit)(next);
      } else {
        spans = co_await split_span(context_, next, row_count, 4);
      }
    }
  }

  Task<> search_chunk(SiteSpan chunk) {
    const bool is_complete = co_await expire_matches(format_chunk_condition(table_, chunk));
    if (!is_complete)
      co_await visit_chunks(std::move(chunk), max_expired_batch_size, &ExpiryPass::evaluate_chunk);
  }

  // Returns false if the expression has failed for a row, which ends a query.
  Task<bool> expire_matches(std::string condition) {
    for (const std::size_t earlier_count = refused_row_count_;;) {
      const std::int64_t start_time = context_.read_clock();
      Task<std::vector<Row>> search =
          select_rows(table_.get_primary_key().columns,
                      fmt::format("{} AND {} LIMIT {} OFFSET {}", condition, is_expired_,
                                  max_expired_batch_size, refused_row_count_ - earlier_count));
      std::vector<Row> keys;
      try {
        keys = co_await search;
      } catch (const Error& error) {
        if (is_transient_failure(error)) throw;
        co_return false;
      }
      co_await delete_batch(keys, start_time);
      if (keys.size() < max_expired_batch_size) co_return true;
    }
  }

  Task<> evaluate_chunk(SiteSpan chunk) {
    const std::int64_t start_time = context_.read_clock();
    const std::vector<std::uint32_t>& key_columns = table_.get_primary_key().columns;
    const auto evaluation = std::make_shared<ExpiryEvaluation>(ExpiryEvaluation{
        .expiry_time = make_cast(table_.expiry->value, TypeId::timestamptz, CastContext::implicit),
        .columns = key_columns,
        .key_size = key_columns.size(),
        .values = Row(table_.columns.size()),
        .environment = make_environment(),
        .max_time = start_time - get_expiry_delay(table_) / 1us});
    std::ranges::copy(get_used_columns(evaluation->expiry_time),
                      std::back_inserter(evaluation->columns));
    Task<std::vector<Row>> search =
        select_rows(evaluation->columns, format_chunk_condition(table_, chunk));
    evaluation->rows = co_await search;
    while (evaluation->next_index < evaluation->rows.size()) {
      // It holds no lock, so only each slice has a deadline.
      const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction();
      std::function<void()> slice = [evaluation, &resources = transaction->get_query_resources()] {
        evaluation->run_slice(resources);
      };
      co_await transaction->run_on_worker(std::move(slice));
    }
    if (!refusal_) refusal_ = evaluation->failure;
    co_await delete_batch(evaluation->expired_keys, start_time);
  }

  Task<std::vector<Row>> select_rows(std::span<const std::uint32_t> columns,
                                     std::string condition) {
    Environment environment = make_environment();
    const std::unique_ptr<JobTransaction> search = context_.begin_transaction_in(environment);
    search->use_snapshot();
    Task<StatementResult> query = search->run_query(
        fmt::format("SELECT {} FROM {} WHERE {}", format_column_names(table_, columns),
                    catalog_->format_qualified_name(table_.name), condition),
        search_catalog_);
    const StatementResult result = co_await query;
    std::vector<Row> rows;
    for (std::string_view unread = result.rows.get_bytes(); !unread.empty();)
      consume_row(unread, rows.emplace_back());
    co_return rows;
  }

  // On a busy site, it then sleeps for as long as the batch has taken since `start_time`.
  Task<> delete_batch(std::span<const Row> keys, std::int64_t start_time) {
    co_await delete_rows(keys);
    if (context_.estimate_commit_rate() >= busy_commit_rate) {
      co_await context_.sleep_for(
          std::clamp<Duration>(Duration(context_.read_clock() - start_time), 0s, 1s));
    }
  }

  // Batches that had to get smaller run concurrently, unless the last ones have met a conflict.
  Task<> delete_rows(std::span<const Row> keys) {
    std::deque<KeyList> pending;
    if (!keys.empty()) pending.push_back(keys);
    for (bool has_conflict = false; !pending.empty();) {
      std::vector<std::pair<KeyList, Task<>>> deletions;
      while (!pending.empty() &&
             deletions.size() < (has_conflict ? 1 : max_concurrent_batch_count)) {
        KeyList& rest = pending.front();
        const KeyList batch = rest.first(sizer_.limit_row_count(rest.size()));
        deletions.emplace_back(batch, commit_deletion(batch)).second.start();
        rest = rest.subspan(batch.size());
        if (rest.empty()) pending.pop_front();
      }
      std::vector<std::pair<KeyList, Error>> failures;
      for (auto& [batch, task] : deletions) {
        try {
          co_await StartedTask<void>{task};
        } catch (const Error& error) {
          if (error.code == error_code::stale_catalog || error.code.starts_with("0A")) throw;
          failures.emplace_back(batch, error);
        }
      }
      has_conflict = false;
      for (const auto& [batch, failure] : failures) {
        has_conflict |= failure.is_retryable() && !BatchSizer::is_caused_by_size(failure);
        co_await handle_failure(batch, failure, pending);
      }
    }
  }

  // Adds to `pending` what must be tried again. A row that a foreign key, a trigger, a lock or an
  // unreachable site protects must not keep the others.
  Task<> handle_failure(KeyList batch, Error failure, std::deque<KeyList>& pending) {
    // The routine that does not end may have been replaced.
    if (is_deadline_error(failure)) co_await check_catalog();
    if (BatchSizer::is_caused_by_size(failure) && sizer_.record_failure(failure, batch.size())) {
      pending.push_front(batch);
    } else if (batch.size() > 1) {
      pending.push_front(batch.subspan(batch.size() / 2));
      pending.push_front(batch.first(batch.size() / 2));
    } else {
      co_await skip_row(std::move(failure));
    }
  }

  Task<> check_catalog() {
    SiteOperations operations;
    operations.push_back(
        {context_.get_home_site(), make_check_operation(make_catalog_version_key(),
                                                        encode_version(catalog_->get_version()))});
    co_await context_.run_transaction(std::move(operations));
  }

  Task<> skip_row(Error failure) {
    if (!refusal_ && (!is_transient_failure(failure) || is_deadline_error(failure)))
      refusal_ = std::move(failure);
    ++refused_row_count_;
    if (++failed_deletion_count_ % max_failed_deletion_count != 0) co_return;
    if (refusal_) report_failure_(*refusal_);
    co_await context_.sleep_for(expiry_pass_interval);
  }

  // The statement tests the expiry again, because the row may have changed since the search.
  Task<> commit_deletion(std::span<const Row> keys) {
    if (!scope_.catalog) {
      scope_ = make_role_scope(context_, system_objects_, catalog_,
                               get_access(*catalog_, identify_object(table_)).owner);
    }
    ChunkStatement deletion{
        .parsed =
            parse_query("DELETE FROM " + catalog_->format_qualified_name(table_.name)).front(),
        .scope = scope_,
        .table = search_catalog_->find_table(table_.name),
        .condition = fmt::format("{} AND {}", format_key_condition(table_, keys), is_expired_)};
    Task<std::shared_ptr<const Statement>> planning =
        prepare_chunk_statement(context_, std::move(deletion));
    const std::shared_ptr<const Statement> statement = co_await planning;
    Environment environment = make_environment();
    const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction_in(environment);
    transaction->limit_rounds(sizer_.get_round_limit(keys.size()));
    const std::uint64_t row_count =
        co_await run_chunk_statement(*transaction, scope_.catalog, statement, Row());
    co_await transaction->commit_writes();
    // Fewer rows tell nothing about a larger batch.
    if (sizer_.limit_row_count(keys.size() + 1) == keys.size())
      sizer_.record_success(transaction->get_round_count());
    // A trigger can skip a row.
    refused_row_count_ += keys.size() - std::min<std::uint64_t>(row_count, keys.size());
  }

  Environment make_environment() const {
    Environment& own = context_.get_environment();
    Environment environment{.random_state = {own.draw_random_bits(), own.draw_random_bits() | 1},
                            .clock = own.clock};
    environment.transaction_timestamp = environment.statement_timestamp = context_.read_clock();
    return environment;
  }

  LeaderJobContext& context_;
  const std::function<void(const Error&)> report_failure_;  // Precedes a pause.
  const SystemObjects& system_objects_;
  const std::shared_ptr<const Catalog> catalog_;
  const std::shared_ptr<const Catalog> search_catalog_;
  const Table& table_;  // In `search_catalog_`.
  const std::string is_expired_;
  BatchSizer& sizer_;
  PrepareEnvironment scope_;           // The owner's. Empty until the first deletion.
  std::size_t refused_row_count_ = 0;  // With those that a trigger has skipped.
  std::size_t failed_deletion_count_ = 0;
  std::optional<Error> refusal_;
};

}  // namespace

bool uses_local_time(const Expression& expiry) {
  const auto get_scalar_type = [](const Expression& value) {
    return value.type.is_array() ? get_element_type(value.type.id) : value.type.id;
  };
  const auto is_local_time = [&](const Expression& value) {
    return (get_scalar_type(value) == TypeId::timestamp ||
            get_scalar_type(value) == TypeId::date) &&
           !get_used_columns(value).empty();
  };
  bool is_used = is_local_time(expiry);
  visit_nodes(expiry, [&](const Expression& node) {
    is_used |= node.kind == ExpressionKind::cast && get_scalar_type(node) == TypeId::timestamptz &&
               is_local_time(node.arguments.front());
  });
  return is_used;
}

bool ExpiryDetector::has_expiring_table(const kv::RowReader& store) {
  std::string version;
  store.read_row(make_catalog_version_key(), version);
  if (version == catalog_version_) return has_expiring_table_;
  catalog_version_ = std::move(version);
  has_expiring_table_ = false;
  store.scan_rows(get_catalog_range(CatalogRowKind::table), kv::ScanOrder::ascending,
                  [&](std::string_view, std::string_view row) {
                    proto::Table table;
                    has_expiring_table_ = parse_message(row, table) && table.has_expiry();
                    return !has_expiring_table_;
                  });
  return has_expiring_table_;
}

void RowExpiry::start_passes(TimePoint now) {
  if ((catalog_read_ && !catalog_read_.is_done()) ||
      (last_start_time_ && now < *last_start_time_ + expiry_pass_interval)) {
    return;
  }
  last_start_time_ = now;
  catalog_read_ = read_catalog();
  catalog_read_.start();
}

// Each table has its own pass, so a large one does not delay the others.
Task<> RowExpiry::read_catalog() {
  std::shared_ptr<const Catalog> catalog;
  try {
    Catalog stored = co_await context_.read_home_catalog();
    catalog = std::make_shared<const Catalog>(std::move(stored));
  } catch (const Error&) {
    last_start_time_.reset();
    co_return;
  }
  std::erase_if(tables_,
                [&](const auto& entry) { return !catalog->find_table_by_id(entry.first); });
  std::size_t started_count = 0;
  const std::vector<DatabaseId> databases = catalog->list_database_ids();
  for (const DatabaseId database : databases) {
    // A copy of the catalog for each pass would need memory in the square of their number.
    const std::shared_ptr<const Catalog> selected = select_database(catalog, database);
    std::shared_ptr<const Catalog> search_catalog;
    for (const auto& [name, table] : selected->get_tables()) {
      if (!table->expiry) continue;
      Task<>& pass = tables_[table->id].pass;
      if (pass && !pass.is_done()) continue;
      if (!search_catalog) search_catalog = make_search_catalog(*selected);
      pass = expire_table(selected, search_catalog, table);
      pass.start();
      if (++started_count % pass_start_group_size == 0)
        co_await context_.sleep_for(pass_start_pause);
    }
  }
}

Task<> RowExpiry::expire_table(std::shared_ptr<const Catalog> catalog,
                               std::shared_ptr<const Catalog> search_catalog,
                               std::shared_ptr<const Table> table) {
  const SiteMap sites = context_.get_site_map(*catalog);
  const SiteId site = context_.get_home_site();
  if (table->is_replicated && site != sites.get_schema_lock_site()) co_return;
  const auto report_failure = [&](const Error& error) {
    if (std::exchange(tables_[table->id].error_message, error.message) == error.message) return;
    context_.log_event(fmt::format(R"(could not delete expired rows of table "{}": {})",
                                   table->name, error.message));
  };
  try {
    ExpiryPass pass(context_, system_objects_, catalog, search_catalog, *table,
                    tables_[table->id].sizer, report_failure);
    const SpanList spans = get_row_spans(*table, sites);
    for (const SiteSpan& span : spans) {
      if (span.site == site) co_await pass.expire_rows(span);
    }
    if (pass.get_refusal()) co_return report_failure(*pass.get_refusal());
    tables_[table->id].error_message.clear();
  } catch (const Error& error) {
    if (!is_transient_failure(error)) report_failure(error);
  }
}

}  // namespace interlock::sql
