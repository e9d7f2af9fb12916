// The operators of site_write.h that insert rows.

#include <absl/container/btree_set.h>

#include "sql/execute/operation_format.h"
#include "sql/execute/raw_operations.h"
#include "sql/execute/row_codec.h"
#include "sql/operators/row_sources.h"
#include "sql/plan/execution.h"
#include "sql/plan/site_read.h"
#include "sql/plan/site_write_operator.h"
#include "sql/plan/staged_insert.h"
#include "sql/plan/upsert_batches.h"
#include "sql/types/cast.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

using logical::WriteMode;

// Rows are encoded, which makes them several times smaller, once they take this much memory.
constexpr std::size_t max_chunk_bytes = std::size_t{16} << 20;

class RowInsert final : public ProgramWrite, public SingleRoundOperator {
 public:
  RowInsert(OperatorPointer input, std::vector<logical::RowTemplate> templates, Program program,
            ColumnIds columns, const WriteCompletion::TablePlan* completion, WriteMode mode,
            std::vector<ComputedColumn> row_parameters, bool has_other_write)
      : ProgramWrite(std::move(program), std::move(columns), {}, mode),
        input_(std::move(input)),
        templates_(std::move(templates)),
        row_parameters_(std::move(row_parameters)),
        completion_(reporter_.runs_at_site() ? nullptr : completion),
        upsert_(program_, completion, has_other_write) {
    for (const logical::RowTemplate& row : templates_) {
      for (const std::uint32_t column : row.identity_columns) identity_columns_.insert(column);
      has_subquery_ |= classify_work(row.columns) == Continuation::more_rounds;
      has_volatile_call_ |= row.follows_side_effects;
      has_volatile_call_ |= std::ranges::any_of(row.columns, [](const Expression& value) {
        return contains_kind(value, ExpressionKind::subquery) && is_volatile(value);
      });
    }
  }

  void build_operations(const EvaluationContext& context, SiteId home_site,
                        const SiteReader& site_reader, SiteOperations& operations) const override {
    if (input_ || has_subquery_ || !identity_columns_.empty()) return;
    // Several rows may repeat a key, which an Execution checks once.
    if (completion_ != nullptr &&
        (templates_.size() > 1 ||
         std::ranges::any_of(table_.foreign_keys, &ForeignKey::is_deferrable) ||
         std::ranges::any_of(completion_->own_keys, &ForeignKeyPlan::has_invalid_parent_key)))
      return;
    absl::InlinedVector<Row, 1> rows;
    rows.reserve(templates_.size());
    for (const logical::RowTemplate& row : templates_) rows.push_back(evaluate_row(row, context));
    std::vector<std::uint32_t> row_operations;
    operations = distribute_rows(rows, context, home_site, site_reader, row_operations);
    if (completion_ != nullptr) {
      complete_counted_insert(*completion_, rows.front(), context.environment, home_site,
                              site_reader, operations);
    }
  }

  const ColumnIds* get_row_columns() const override {
    return templates_.size() == 1 && input_columns_.empty() ? &columns_ : nullptr;
  }

 private:
  struct Chunk {
    SiteOperations operations;
    std::vector<std::uint32_t> row_operations;
    std::optional<PlanTrace::Step> step;
    std::string changed_rows;
    std::vector<std::size_t> row_hashes;  // See hash_rows().
  };

  static Row evaluate_row(const logical::RowTemplate& row, const EvaluationContext& context) {
    Row values;
    values.reserve(row.columns.size());
    for (const Expression& column : row.columns) {
      values.push_back(evaluate_expression(column, context));
    }
    return values;
  }

  // A volatile call may use the sequence of an identity column, so each value is drawn in its turn.
  // As in PostgreSQL, that is column order, but a list of several rows has its own columns first.
  Row evaluate_in_order(const logical::RowTemplate& row, Execution& execution) const {
    Row values(row.columns.size());
    std::vector<bool> is_computed(values.size());
    const auto compute_value = [&](std::uint32_t column) {
      if (is_computed[column]) return;
      is_computed[column] = true;
      if (std::ranges::count(row.identity_columns, column) == 0) {
        values[column] = execution.evaluate(row.columns[column]);
      } else {
        draw_identity_values(execution, column, {&values[column]});
      }
    };
    if (templates_.size() > 1) std::ranges::for_each(row.listed_columns, compute_value);
    for (std::uint32_t column = 0; column < values.size(); ++column) compute_value(column);
    return values;
  }

  void visit_rows(Execution& execution,
                  absl::FunctionRef<bool(const logical::RowTemplate&)> visitor) const {
    if (input_) {
      input_->start_and_run(execution, [&] { return visitor(templates_.front()); });
    } else {
      std::ranges::for_each(templates_, visitor);
    }
  }

  void submit_writes(Execution& execution, Submissions& submissions,
                     RowCallback end_row) const override {
    if (execution.is_staged) return stage_rows(execution);
    if (mode_ == WriteMode::batch) return submit_all_rows(execution, submissions);
    UpsertBatches batches(execution, upsert_);
    std::vector<Row> rows;
    visit_rows(execution, [&](const logical::RowTemplate& row) {
      rows = {evaluate_in_order(row, execution)};
      for (const auto& [id, value] : row_parameters_)
        execution.values[id] = execution.evaluate(value);
      execution.charge_row(2000 + estimate_row_bytes(rows.front()));
      if (program_.get_definition().conflict_action == ConflictAction::fail) {
        submit_chunk(execution, encode_chunk(execution, rows), submissions);
      } else {
        propose_rows(execution, batches, rows, submissions);
      }
      complete_rows(execution);
      end_row();
      return true;
    });
    // An operation without rows still checks the table's version.
    if (rows.empty()) submit_chunk(execution, encode_chunk(execution, rows), submissions);
  }

  void stage_rows(Execution& execution) const {
    constexpr std::size_t max_batch_bytes = std::size_t{1} << 20;
    ChunkBuilder chunks(execution, table_);
    std::vector<Row> rows;  // They get their identity values together.
    std::size_t row_bytes = 0;
    const auto add_batch = [&] {
      assign_identities(execution, rows);
      for (const Row& row : rows) chunks.add_row(row);
      rows.clear();
      row_bytes = 0;
    };
    Row values(table_.columns.size());
    visit_rows(execution, [&](const logical::RowTemplate& row) {
      if (has_volatile_call_) values = evaluate_in_order(row, execution);
      for (std::size_t column = 0; column < values.size() && !has_volatile_call_; ++column)
        values[column] = execution.evaluate(row.columns[column]);
      const std::size_t size = estimate_row_bytes(values);
      execution.charge_row(size);
      if (identity_columns_.empty()) {
        chunks.add_row(values);
      } else {
        rows.push_back(values);
        row_bytes += size;
        if (row_bytes >= max_batch_bytes) add_batch();
      }
      return true;
    });
    add_batch();
    chunks.stage_remaining_rows();
  }

  void submit_all_rows(Execution& execution, Submissions& submissions) const {
    // One operation must see all rows, to find those that DO UPDATE would affect twice.
    const bool is_one_chunk =
        input_ == nullptr || !upsert_.global_arbiters.empty() ||
        program_.get_definition().conflict_action == ConflictAction::do_update;
    std::vector<Chunk> chunks;
    std::vector<Row> rows;
    MemoryGrant grant(execution);
    MemoryReservation encoded_memory = execution.make_reservation();
    std::size_t row_bytes = 0;
    std::size_t encoded_bytes = 0;
    const auto add_row = [&](const logical::RowTemplate& row) {
      const std::size_t size = estimate_row_bytes(
          rows.emplace_back(has_volatile_call_ ? evaluate_in_order(row, execution)
                                               : evaluate_row(row, execution.get_context())));
      execution.charge_row(size);
      row_bytes += size;
      if (is_one_chunk) grant.grow(row_bytes);
      if (is_one_chunk || (row_bytes < max_chunk_bytes && grant.try_grow(row_bytes))) return true;
      for (const auto& added : chunks.emplace_back(encode_chunk(execution, rows)).operations) {
        encoded_bytes += added.operation.get_byte_count();
      }
      check_byte_count(encoded_bytes / execution.sites.estimate_site_count(),
                       "the statement's input");
      encoded_memory.resize(encoded_bytes);
      rows.clear();
      row_bytes = 0;
      return true;
    };
    visit_rows(execution, add_row);
    if (upsert_.needs_batches() && !rows.empty()) {
      assign_identities(execution, rows);
      UpsertBatches batches(execution, upsert_);
      return propose_rows(execution, batches, rows, submissions);
    }
    if (!rows.empty() || chunks.empty()) chunks.push_back(encode_chunk(execution, rows));
    // Only now, or later pages of the input could have the new rows.
    for (Chunk& chunk : chunks) submit_chunk(execution, std::move(chunk), submissions);
  }

  void submit_chunk(Execution& execution, Chunk chunk, Submissions& submissions) const {
    submissions.push_back({execution.submit(std::move(chunk.operations), std::move(chunk.step)),
                           std::move(chunk.row_operations)});
    execution.changed_rows += chunk.changed_rows;
    report_in_input_order(execution, submissions.back(), chunk.row_hashes);
  }

  // True for an upsert with AFTER row triggers.
  bool reports_to_triggers() const {
    return program_.get_definition().reports_whole_rows && reporter_.runs_at_site();
  }

  // Covers the values that a site stores as they are proposed.
  std::size_t hash_row(const Row& row) const {
    std::string bytes;
    for (std::size_t position = 0; position < table_.columns.size(); ++position) {
      const Column& column = table_.columns[position];
      if (!column.is_hidden && !column.generated_value) append_value(bytes, row[position]);
    }
    return std::hash<std::string>{}(bytes);
  }

  // A site reports each row of DO UPDATE, but none that DO NOTHING skips. The result identifies
  // those that it has inserted.
  std::vector<std::size_t> hash_rows(std::span<const Row> rows) const {
    std::vector<std::size_t> hashes;
    if (!reports_to_triggers() ||
        program_.get_definition().conflict_action != ConflictAction::do_nothing)
      return hashes;
    for (const Row& row : rows) hashes.push_back(hash_row(row));
    return hashes;
  }

  // Merges the changes that the sites of `submission` report, which would follow site by site,
  // and removes the skipped rows from its `row_operations`.
  void report_in_input_order(Execution& execution, Submission& submission,
                             std::span<const std::size_t> row_hashes) const {
    if (!reports_to_triggers() || submission.row_operations.empty()) return;
    submission.request->has_known_changes = true;
    std::vector<std::string_view> unread;
    for (const proto::OperationResult& result : execution.wait_for(*submission.request))
      unread.emplace_back(result.changed_rows());
    ChangedRow change;
    std::vector<std::uint32_t> written_operations;
    for (std::size_t index = 0; index < submission.row_operations.size(); ++index) {
      std::string_view& changes = unread.at(submission.row_operations[index]);
      if (changes.empty()) continue;
      std::string_view later_changes = changes;
      consume_changed_row(later_changes, change);
      execution.charge_row();
      if (!row_hashes.empty() && row_hashes[index] != hash_row(change.new_row)) continue;
      execution.changed_rows += changes.substr(0, changes.size() - later_changes.size());
      changes = later_changes;
      if (!change.new_row.empty()) written_operations.push_back(submission.row_operations[index]);
    }
    for (const std::string_view changes : unread) execution.changed_rows += changes;
    submission.row_operations = std::move(written_operations);
  }

  void propose_rows(Execution& execution, UpsertBatches& batches, std::span<Row> rows,
                    Submissions& submissions) const {
    while (true) {
      const std::vector<SiteId> sites = batches.begin_batch(rows);
      Submission& submission = submissions.emplace_back();
      const std::vector<std::size_t> row_hashes = hash_rows(rows.first(sites.size()));
      SiteOperations operations =
          distribute_rows(rows.first(sites.size()), execution.get_context(), execution.home_site,
                          execution.sites, submission.row_operations, sites);
      std::optional<PlanTrace::Step> step = begin_step(execution);
      if (step) step->sites.insert(sites.begin(), sites.end());
      submission.request = execution.submit(std::move(operations), std::move(step));
      report_in_input_order(execution, submission, row_hashes);
      batches.end_batch(submission.request, sites);
      rows = rows.subspan(sites.size());
      if (rows.empty()) return;
      complete_rows(execution);
    }
  }

  // Does nothing for the rows of evaluate_in_order().
  void assign_identities(Execution& execution, std::vector<Row>& rows) const {
    if (has_volatile_call_ || mode_ != WriteMode::batch) return;
    for (const std::uint32_t column : identity_columns_) assign_identity(execution, column, rows);
  }

  // Takes the locks that the operations for `rows` declare, in a round of its own. A site before
  // cluster version 5 has the time at which the operations are built afterwards.
  void lock_keys(Execution& execution, std::vector<Row> rows) const {
    std::vector<std::uint32_t> row_operations;
    SiteOperations operations = distribute_rows(rows, execution.get_context(), execution.home_site,
                                                execution.sites, row_operations);
    std::optional<PlanTrace::Step> step = begin_step(execution);
    for (auto& [site, operation, is_secondary] : operations) {
      operation = make_declared_lock_operation(operation.make_message());
      is_secondary = true;
      if (step) step->sites.insert(site);
    }
    if (step) {
      step->action = "Lock the rows of " + table_.name;
      step->can_use_mirrors = false;
    }
    const auto scope = add_later_work(execution, Continuation::more_rounds);
    execution.wait_for(*execution.submit_secondary(operations, std::move(step)));
    // No mirror may answer the next round either: it may lack the commit that this one waited for.
    execution.submit_secondary(std::move(operations));
  }

  Chunk encode_chunk(Execution& execution, std::vector<Row>& rows) const {
    assign_identities(execution, rows);
    if (!rows.empty() && execution.cluster_version < ClusterVersion::v5 &&
        must_sample_clock(program_.get_definition())) {
      lock_keys(execution, rows);
    }
    Chunk chunk{.step = begin_step(execution), .row_hashes = hash_rows(rows)};
    for (std::size_t index = 0; chunk.step && index < rows.size(); ++index) {
      const Value& key = rows[index][get_site_column(table_)];
      if (key.is_null()) continue;
      chunk.step->sites.insert(get_row_site(table_, key, execution.home_site, execution.sites));
      ++chunk.step->key_count;
    }
    for (std::size_t index = 0; completion_ != nullptr && index < rows.size(); ++index) {
      reporter_.append_change({}, rows[index], chunk.changed_rows);
    }
    chunk.operations = distribute_rows(rows, execution.get_context(), execution.home_site,
                                       execution.sites, chunk.row_operations);
    return chunk;
  }

  void assign_identity(Execution& execution, std::uint32_t column, std::vector<Row>& rows) const {
    std::vector<Value*> targets;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      if (std::ranges::count(templates_[input_ ? 0 : index].identity_columns, column) != 0) {
        targets.push_back(&rows[index][column]);
      }
    }
    draw_identity_values(execution, column, targets);
  }

  void draw_identity_values(Execution& execution, std::uint32_t column,
                            const std::vector<Value*>& targets) const {
    std::vector<std::int64_t> values(targets.size(), 1);
    if (!execution.is_dry_run && !targets.empty()) {
      values =
          execution.get_from_context<std::vector<std::int64_t>>([&](StatementContext& context) {
            return context.allocate_identity_values(table_, column, targets.size());
          });
    }
    for (std::size_t index = 0; index < targets.size(); ++index) {
      *targets[index] =
          cast_value(Value(values[index]), TypeId::bigint, table_.columns[column].type,
                     CastContext::assignment, execution.get_context().environment);
    }
  }

  // Leaves `row_operations` empty if all rows are at one site. `sites` override their own.
  SiteOperations distribute_rows(std::span<Row> rows, const EvaluationContext& context,
                                 SiteId home_site, const SiteReader& site_reader,
                                 std::vector<std::uint32_t>& row_operations,
                                 std::span<const SiteId> sites = {}) const {
    const auto get_site = [&](const Row& row) {
      if (!sites.empty()) return sites[&row - rows.data()];
      return get_row_site(table_, row[get_site_column(table_)], home_site, site_reader);
    };
    SiteOperations operations;
    const SiteId first_site = rows.empty() ? home_site : get_site(rows[0]);
    if (std::ranges::all_of(rows, [&](const Row& row) { return get_site(row) == first_site; })) {
      add_operation(context, first_site, {.rows = rows}, operations);
      return operations;
    }
    std::vector<std::vector<Row>> rows_by_site(max_site_count + 1);
    for (Row& row : rows) {
      row_operations.push_back(get_site(row));
      rows_by_site[row_operations.back()].push_back(std::move(row));
    }
    std::vector<std::uint32_t> site_operations(rows_by_site.size());
    for (SiteId site = 1; site < rows_by_site.size(); ++site) {
      site_operations[site] = operations.size();
      if (rows_by_site[site].empty()) continue;
      add_operation(context, site, {.rows = rows_by_site[site]}, operations);
    }
    for (std::uint32_t& operation : row_operations) operation = site_operations[operation];
    return operations;
  }

  OperatorPointer input_;
  std::vector<logical::RowTemplate> templates_;
  std::vector<ComputedColumn> row_parameters_;
  const WriteCompletion::TablePlan* completion_;  // Set if the gateway reports the rows.
  UpsertPlan upsert_;
  absl::btree_set<std::uint32_t> identity_columns_;
  bool has_subquery_ = false;
  bool has_volatile_call_ = false;
};

class SeriesInsert final : public ProgramWrite {
 public:
  SeriesInsert(logical::Series series, Expression site, Program program, ColumnIds columns)
      : ProgramWrite(std::move(program), std::move(columns)),
        series_(std::move(series)),
        site_(std::move(site)) {}

 private:
  void submit_writes(Execution& execution, Submissions& submissions, RowCallback) const override {
    const SiteId site =
        get_row_site(table_, execution.evaluate(site_), execution.home_site, execution.sites);
    Arguments arguments;
    if (const Row bounds = evaluate_series_bounds(series_, execution.get_context());
        !bounds.empty()) {
      arguments.series = {bounds[0].get_integer(), bounds[1].get_integer(),
                          bounds[2].get_integer()};
    }
    SiteOperations operations;
    add_operation(execution.get_context(), site, arguments, operations);
    std::optional<PlanTrace::Step> step = begin_step(execution);
    if (step) step->sites.insert(site);
    submissions.push_back({execution.submit(std::move(operations), std::move(step))});
  }

  logical::Series series_;
  Expression site_;
};

}  // namespace

OperatorPointer make_row_insert(OperatorPointer input, std::vector<logical::RowTemplate> templates,
                                Program program, ColumnIds columns,
                                const WriteCompletion::TablePlan* completion, WriteMode mode,
                                std::vector<ComputedColumn> row_parameters, bool has_other_write) {
  return std::make_unique<RowInsert>(std::move(input), std::move(templates), std::move(program),
                                     std::move(columns), completion, mode,
                                     std::move(row_parameters), has_other_write);
}

OperatorPointer make_series_insert(logical::Series series, Expression site, Program program,
                                   ColumnIds columns) {
  return std::make_unique<SeriesInsert>(std::move(series), std::move(site), std::move(program),
                                        std::move(columns));
}

}  // namespace interlock::sql
