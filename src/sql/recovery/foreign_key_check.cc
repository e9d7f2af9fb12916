#include "sql/recovery/foreign_key_check.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "sql/ddl/job_chunks.h"
#include "sql/execute/changed_rows.h"
#include "sql/execute/range_split.h"
#include "sql/jobs/job_store.h"
#include "sql/parse/quoting.h"
#include "sql/recovery/recovery_start.h"

namespace interlock::sql {
namespace {

constexpr std::uint64_t max_child_page_bytes = std::uint64_t{16} << 20;

struct ChildKey {
  std::shared_ptr<const Table> child;
  const ForeignKey* key = nullptr;  // Of `child`.
};

std::optional<ChildKey> find_next_foreign_key(const Catalog& catalog, std::uint64_t min_id) {
  std::optional<ChildKey> next;
  for (const auto& table : catalog.list_cluster_tables()) {
    for (const ForeignKey& key : table->foreign_keys) {
      if (key.id >= min_id && (!next || key.id < next->key->id)) next = {table, &key};
    }
  }
  return next;
}

std::string format_child_columns(std::span<const std::uint32_t> columns) {
  std::vector<std::string> texts;
  for (const std::uint32_t column : columns) texts.push_back(fmt::format("child.c{}", column));
  return fmt::format("{}", fmt::join(texts, ", "));
}

// One page of the child's rows at the cursor's site.
class ChildPage {
 public:
  ChildPage(RecoveryStep& step, const ChildKey& child_key)
      : step_(step), child_(*child_key.child), key_(*child_key.key) {
    // The queries name the columns by position, and those of a hidden key too.
    Table table = child_;
    for (std::size_t position = 0; position < table.columns.size(); ++position)
      table.columns[position].name = fmt::format("c{}", position);
    for (const std::uint32_t position : table.get_primary_key().columns)
      table.columns[position].is_hidden = false;
    CatalogChange renaming;
    renaming.put_table(table);
    catalog_ = std::make_shared<const Catalog>(
        step.get_catalog().select_database(table.database_id).apply_change(renaming));
  }

  // Moves the cursor's key past the page. That is empty after the last one.
  Task<> check_rows(std::uint32_t row_count) {
    proto::RecoveryCursor& cursor = step_.get_cursor();
    SiteSpan page{cursor.site(), make_key_span(child_.get_primary_key(), {}).value()};
    // The cursor of release 0.4.0 has SQL literals, and the site then starts again.
    if (cursor.key().starts_with(page.span.begin)) page.span.begin = cursor.key();
    SiteOperations split;
    split.push_back({page.site, make_range_split_operation({page.span.begin, page.span.end},
                                                           {row_count, max_child_page_bytes, 1})});
    const OperationResults results = co_await step_.run_operations(std::move(split));
    cursor.clear_key();
    for (const std::string& key : decode_range_split(results.front()).keys)
      cursor.set_key(page.span.end = key);
    Task<std::vector<Row>> search = step_.run_query(
        format_orphan_query(format_chunk_condition(*catalog_->find_table_by_id(child_.id), page)),
        catalog_);
    const std::vector<Row> orphans = co_await search;
    if (!orphans.empty()) record_orphans(orphans);
  }

 private:
  // Its rows have the foreign key's values, the primary key, and the page's count of orphans.
  std::string format_orphan_query(const std::string& condition) const {
    const std::shared_ptr<const Table> parent = catalog_->find_table_by_id(key_.parent_id);
    std::vector<std::string> equalities;
    equalities.reserve(key_.columns.size());
    for (std::size_t index = 0; index < key_.columns.size(); ++index) {
      equalities.push_back(fmt::format(
          "parent.{} = child.c{}",
          quote_identifier(parent->columns[key_.parent_columns[index]].name), key_.columns[index]));
    }
    return fmt::format(
        "SELECT {0}, {1}, pg_catalog.count(*) OVER () FROM {2} child WHERE {3} AND "
        "pg_catalog.num_nulls({0}) < {4} AND NOT EXISTS (SELECT FROM {5} parent WHERE {6}) "
        "ORDER BY {1} LIMIT {7}",
        format_child_columns(key_.columns), format_child_columns(child_.get_primary_key().columns),
        catalog_->format_qualified_name(child_.name), condition,
        key_.is_match_full ? key_.columns.size() : 1, catalog_->format_qualified_name(parent->name),
        fmt::join(equalities, " AND "), max_reported_violation_count);
  }

  std::string describe_orphan(const Row& orphan) const {
    const TimeZone& time_zone = step_.get_context().get_environment().time_zone;
    std::string description =
        fmt::format(R"({} of table "{}" is not present in table "{}")",
                    describe_key_values(child_, key_.columns, orphan, time_zone), child_.name,
                    catalog_->find_table_by_id(key_.parent_id)->name);
    if (child_.has_hidden_key()) return description;
    const Row primary_key(orphan.begin() + std::ssize(key_.columns), orphan.end());
    return description + ". The row has the Primary " +
           describe_key_values(child_, child_.get_primary_key().columns, primary_key, time_zone);
  }

  void record_orphans(const std::vector<Row>& orphans) {
    proto::RecoveryCursor& cursor = step_.get_cursor();
    std::uint64_t reported_count = cursor.violation_count();
    for (const Row& orphan : orphans) {
      if (++reported_count > max_reported_violation_count) break;
      step_.add_report_entry({.kind = ReportKind::orphan_row,
                              .site = child_.is_replicated ? 0 : cursor.site(),
                              .object_name = key_.name,
                              .detail = describe_orphan(orphan)});
    }
    cursor.set_violation_count(cursor.violation_count() + orphans.front().back().get_integer());
    if (key_.is_not_valid) return;
    Table table = child_;
    std::ranges::find(table.foreign_keys, key_.id, &ForeignKey::id)->is_not_valid = true;
    table.version = step_.get_context().get_environment().draw_random_bits();
    step_.get_catalog_change().put_table(table);
  }

  RecoveryStep& step_;
  const Table& child_;
  const ForeignKey& key_;
  std::shared_ptr<const Catalog> catalog_;
};

void report_finish(RecoveryStep& step) {
  step.add_report_entry({.kind = ReportKind::finished, .detail = "the report is complete"});
}

void report_invalid_foreign_key(RecoveryStep& step, const ChildKey& child_key,
                                std::string_view finding) {
  step.add_report_entry(
      {.kind = ReportKind::invalid_foreign_key,
       .object_name = child_key.key->name,
       .detail = fmt::format(R"(the foreign key "{}" of table "{}" {})", child_key.key->name,
                             child_key.child->name, finding)});
  step.finish_object(child_key.key->id);
}

Task<> check_foreign_key_page(RecoveryStep& step, ChildKey child_key, std::uint32_t row_count) {
  const Table& child = *child_key.child;
  std::vector<SiteId> sites = step.list_sites();
  if (child.fixed_site != 0) sites = {child.fixed_site};
  proto::RecoveryCursor& cursor = step.get_cursor();
  const auto key_space = static_cast<std::uint64_t>(child.get_primary_key().key_space);
  if (cursor.object_id() != child_key.key->id || cursor.version() != key_space) {
    cursor.Clear();
    cursor.set_object_id(child_key.key->id);
    cursor.set_version(key_space);
    cursor.set_site(sites.front());
  }
  ChildPage page(step, child_key);
  co_await page.check_rows(row_count);
  if (!cursor.key().empty()) co_return;
  if (const auto next = std::ranges::upper_bound(sites, SiteId{cursor.site()});
      next != sites.end()) {
    cursor.set_site(*next);
  } else if (cursor.violation_count() == 0) {
    step.finish_object(child_key.key->id);
  } else {
    report_invalid_foreign_key(
        step, child_key,
        fmt::format("is NOT VALID, because rows lack their parent (row_count={}). Correct them, "
                    "then run ALTER TABLE ... VALIDATE CONSTRAINT",
                    cursor.violation_count()));
  }
}

class ForeignKeyCheck final : public Job {
 public:
  explicit ForeignKeyCheck(LeaderJobContext& context) : context_(context) {}

  Task<> run(JobSteps& steps) override {
    try {
      co_await check_foreign_keys(steps);
    } catch (const Error& error) {
      if (page_size_.record_failure(error)) key_failure_ = error;
      // The driver would end the job after an error that a smaller page avoids.
      throw Error(error_code::serialization_failure, error.message);
    }
  }

 private:
  Task<> check_foreign_keys(JobSteps& steps) {
    // A later recovery has a check of its own.
    const SiteRecoveryRows rows = co_await read_home_recovery_rows(context_);
    if (rows.epoch != decode_recovery_progress(steps).epoch())
      co_return co_await steps.commit_last_step(SiteOperations());
    Catalog catalog = co_await context_.read_home_catalog();
    for (;;) {
      RecoveryStep step(context_, steps, catalog);
      const std::optional<ChildKey> next =
          find_next_foreign_key(catalog, step.get_cursor().object_id());
      if (!next) {
        report_finish(step);
        co_return co_await step.commit_as_last_step();
      }
      if (const std::optional<Error> failure = std::exchange(key_failure_, std::nullopt)) {
        report_invalid_foreign_key(step, *next,
                                   fmt::format("could not be checked ({})", failure->message));
        page_size_.reset();
      } else {
        co_await check_foreign_key_page(step, *next, page_size_.start_page(step));
      }
      // The ids are uniformly random.
      co_await step.commit(std::ldexp(static_cast<double>(next->key->id), -64));
      page_size_.record_success(context_);
      if (!step.get_catalog_change().writes.empty())
        catalog = co_await context_.read_home_catalog();
    }
  }

  LeaderJobContext& context_;
  PageSize page_size_;
  std::optional<Error> key_failure_;  // Why the current key cannot be checked.
};

}  // namespace

JobType make_foreign_key_check_type(LeaderJobContext& context) {
  return {.kind = JobKind::foreign_key_check, .create_job = [&context]() -> std::unique_ptr<Job> {
            return std::make_unique<ForeignKeyCheck>(context);
          }};
}

void start_foreign_key_check(RecoveryStep& step) {
  LeaderJobContext& context = step.get_context();
  // What survives at a single site is an earlier state of the whole database.
  if (context.get_site_map(step.get_catalog()).find_only_site() != 0 ||
      !find_next_foreign_key(step.get_catalog(), 0))
    return report_finish(step);
  proto::RecoveryProgress progress;
  progress.set_epoch(step.get_progress().epoch());
  progress.set_report_entry_count(step.get_final_progress().report_entry_count());
  SiteOperation creation =
      make_job_creation_operation(context, {.id = draw_job_id(context.get_environment()),
                                            .kind = JobKind::foreign_key_check,
                                            .site = context.get_home_site(),
                                            .description = "check foreign keys after a recovery",
                                            .progress = serialize_message(progress),
                                            .step_row_count = step.get_max_row_count()});
  step.add_operation(creation.site, std::move(creation.operation));
}

}  // namespace interlock::sql
