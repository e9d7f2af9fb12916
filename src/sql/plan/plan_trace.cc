#include "sql/plan/plan_trace.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "sql/execute/update_plan.h"
#include "sql/logical/tree_summary.h"

namespace interlock::sql {
namespace {

// Later rounds are only counted, as when a long read takes one for each page.
constexpr std::size_t max_listed_round_count = 50;

std::string describe_access(std::string_view verb, const Table& table, std::uint32_t index_position,
                            bool has_filter) {
  const bool has_index_name = index_position != 0 || !table.has_hidden_key();
  return fmt::format("{} {}{}{}", verb, table.name,
                     has_index_name ? " using " + table.indexes[index_position].name : "",
                     has_filter ? " with a filter" : "");
}

bool can_use_mirrors(const Fragment& fragment) {
  return std::ranges::all_of(summarize_tree(fragment.plan, fragment.plan.root).scans,
                             [](const logical::Scan* scan) {
                               return scan->table->is_mirrored && scan->lock_wait == LockWait::wait;
                             });
}

std::string format_count(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace

PlanTrace::Step describe_program(const Program& program) {
  const ProgramDefinition& definition = program.get_definition();
  const bool is_write = definition.kind != ProgramKind::select;
  std::string_view verb = definition.is_aggregate ? "Aggregate" : "Read";
  if (definition.kind == ProgramKind::update) verb = "Update";
  if (definition.kind == ProgramKind::erase) verb = "Delete from";
  const bool is_insert =
      definition.kind == ProgramKind::insert || definition.kind == ProgramKind::insert_series;
  return {
      .action = is_insert ? "Insert into " + program.get_table().name
                          : describe_access(verb, program.get_table(), definition.index_position,
                                            definition.filter.has_value()),
      .lock_mode = kv::get_access_name(program.get_row_access()),
      .is_write = is_write,
      .can_use_mirrors = (program.get_table().is_mirrored || program.get_table().is_replicated) &&
                         definition.lock_wait == LockWait::wait && !must_sample_clock(definition)};
}

PlanTrace::Step describe_write_fragment(const Fragment& fragment) {
  const auto& [target, definition] = *fragment.write;
  kv::Access access = kv::Access::exclusive;
  std::vector<std::string_view> names;
  for (const logical::Scan* scan : summarize_tree(fragment.plan, fragment.plan.root).scans) {
    if (scan->first_column != target.first_column) names.emplace_back(scan->table->name);
    if (scan->first_column != target.first_column || scan->is_for_update) continue;
    access = UpdatePlan(*target.table, definition).get_initial_access();
  }
  return {.action = fmt::format("{} {}, reading at the same site {}",
                                definition.kind == ProgramKind::update ? "Update" : "Delete from",
                                target.table->name, fmt::join(names, ", ")),
          .lock_mode = kv::get_access_name(access),
          .is_write = true,
          .can_use_mirrors = can_use_mirrors(fragment) && !must_sample_clock(definition)};
}

PlanTrace::Step describe_fragment(const Fragment& fragment, const AccessPath& path) {
  const LogicalNode& root = fragment.plan.root;
  const bool is_group = root.get_if<logical::Group>() != nullptr;
  const logical::Scan* first_scan = fragment.find_first_scan();
  std::vector<std::string_view> names;
  for (const logical::Scan* scan : summarize_tree(fragment.plan, root).scans) {
    if (scan != first_scan) names.emplace_back(scan->table->name);
  }
  return {.action = fmt::format("{}, and at the same site {}",
                                describe_access(is_group ? "Aggregate" : "Read", *path.table,
                                                path.index_position, path.filter.has_value()),
                                fmt::join(names, ", ")),
          .lock_mode = first_scan->is_for_update ? "exclusive" : "shared",
          .can_use_mirrors = can_use_mirrors(fragment)};
}

void PlanTrace::Step::add_spans(SiteId site, std::span<const KeySpan> spans) {
  const std::size_t point_count = std::ranges::count_if(spans, &KeySpan::is_point);
  key_count += point_count;
  range_count += spans.size() - point_count;
  if (!spans.empty()) sites.insert(site);
}

void PlanTrace::add_step(Step step, std::size_t first_operation, std::size_t operation_count) {
  auto merged = std::ranges::find(steps_, step.owner, &Step::owner);
  if (merged == steps_.end()) {
    merged = steps_.insert(merged, std::move(step));
  } else {
    merged->sites.merge(step.sites);
    merged->key_count += step.key_count;
    merged->range_count += step.range_count;
  }
  while (operation_count-- > 0) merged->operations.push_back(first_operation++);
}

Task<OperationResults> PlanTrace::run_operations(StatementContext& context,
                                                 SiteOperations operations,
                                                 Continuation continuation) {
  const kv::RoundTripCounts before = context.get_round_trips();
  Task<OperationResults> round = context.run_operations(std::move(operations), continuation);
  OperationResults results = co_await round;
  const kv::RoundTripCounts after = context.get_round_trips();
  for (std::size_t cause = 0; cause < after.counts.size(); ++cause) {
    causes_.insert(causes_.end(), after.counts[cause] - before.counts[cause],
                   kv::round_trip_cause_names[cause]);
  }
  co_return results;
}

void PlanTrace::end_round(Continuation continuation, const OperationResults& results) {
  bool has_remote_step = false;
  bool uses_mirrors = may_speculate_ && continuation != Continuation::cannot_fail;
  std::vector<std::string> step_lines;
  for (Step& step : std::exchange(steps_, {})) {
    // In the dry run, a key that comes from an earlier round's rows is missing.
    const bool lacks_keys = is_dry_run_ && step.sites.empty() && round_count_ != 0;
    if (lacks_keys && step.fixed_site != 0) step.sites.insert(step.fixed_site);
    const bool is_remote =
        (lacks_keys && step.sites.empty()) || step.sites.size() > step.sites.count(home_site_);
    has_remote_step |= is_remote;
    uses_mirrors &= step.can_use_mirrors;
    has_remote_commit_ |= is_remote && step.is_write;
    depends_on_data_ |= lacks_keys && is_remote;

    std::vector<std::string> parts;
    if (step.sites.empty()) {
      parts.emplace_back(lacks_keys ? "sites and keys from earlier results" : "no site");
    } else {
      parts.push_back(
          fmt::format("site{} {}", step.sites.size() == 1 ? "" : "s", fmt::join(step.sites, ",")));
      if (lacks_keys) parts.emplace_back("keys from earlier results");
    }
    if (step.key_count != 0) parts.push_back(format_count(step.key_count, "key"));
    if (step.range_count != 0) parts.push_back(format_count(step.range_count, "range"));
    parts.push_back(step.lock_mode + " lock");
    std::uint64_t row_count = 0;
    for (const std::size_t operation : step.operations) row_count += results[operation].row_count();
    if (!is_dry_run_) parts.push_back(format_count(row_count, "row"));
    step_lines.push_back(fmt::format("  {}: {}", step.action, fmt::join(parts, "; ")));
  }
  const bool is_wan_round = is_dry_run_ ? has_remote_step && !uses_mirrors : !causes_.empty();
  has_remote_commit_ |= may_speculate_ && has_remote_step && !is_wan_round;
  wan_round_count_ += is_dry_run_ && is_wan_round ? 1 : causes_.size();
  std::string label = is_wan_round ? "WAN" : has_remote_step ? "answered here" : "local";
  if (!causes_.empty()) label += fmt::format(": {}", fmt::join(causes_, ", "));
  causes_.clear();
  last_continuation_ = continuation;
  can_last_round_prepare_ = is_wan_round && continuation == Continuation::cannot_fail;
  if (++round_count_ > max_listed_round_count) return;
  lines_.push_back(fmt::format("Round {} ({})", round_count_, label));
  lines_.insert(lines_.end(), step_lines.begin(), step_lines.end());
}

std::vector<std::string> PlanTrace::get_lines(std::uint64_t row_count) const {
  const bool needs_commit_round = has_remote_commit_ && !can_last_round_prepare_;
  std::vector<std::string> lines = lines_;
  if (round_count_ > max_listed_round_count) {
    lines.push_back(format_count(round_count_ - max_listed_round_count, "more round"));
  }
  if (is_incomplete_ && last_continuation_ == Continuation::more_rounds) {
    lines.emplace_back("Later rounds depend on these results");
    return lines;
  }
  if (needs_commit_round) {
    lines.push_back(fmt::format("Round {} (WAN)", round_count_ + 1));
    lines.emplace_back("  Prepare the commit");
  }
  if (has_unknown_loop_) lines.emplace_back("Further iterations of a loop are not counted");
  if (!is_dry_run_) lines.push_back(fmt::format("Rows: {}", row_count));
  lines.push_back(fmt::format("WAN rounds from site {}, commit included: {}{}", home_site_,
                              depends_on_data_ ? "at most " : "",
                              wan_round_count_ + (needs_commit_round ? 1 : 0)));
  return lines;
}

}  // namespace interlock::sql
