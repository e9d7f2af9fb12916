#include "sql/plan/plan_trace.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

namespace interlock::sql {
namespace {

std::string describe_action(const Program& program) {
  const ProgramDefinition& definition = program.get_definition();
  const Table& table = program.get_table();
  if (definition.kind == ProgramKind::insert || definition.kind == ProgramKind::insert_series) {
    return "Insert into " + table.name;
  }
  std::string_view verb = definition.is_aggregate ? "Aggregate" : "Read";
  if (definition.kind == ProgramKind::update) verb = "Update";
  if (definition.kind == ProgramKind::erase) verb = "Delete from";
  const bool has_index_name = definition.index_position != 0 || !table.has_hidden_key();
  return fmt::format(
      "{} {}{}{}", verb, table.name,
      has_index_name ? " using " + table.indexes[definition.index_position].name : "",
      definition.filter ? " with a filter" : "");
}

std::string format_count(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace

void PlanTrace::add_operation(const Program& program, const Arguments& arguments,
                              const SiteOperation& operation) {
  const ProgramDefinition& definition = program.get_definition();
  if (steps_.empty() || steps_.back().program != &program) {
    const bool is_write = definition.kind != ProgramKind::select;
    steps_.push_back({.program = &program,
                      .action = describe_action(program),
                      .lock_mode = is_write || definition.is_for_update ? "exclusive" : "shared",
                      .is_write = is_write});
  }
  Step& step = steps_.back();
  const std::size_t point_count = std::ranges::count_if(arguments.spans, &KeySpan::is_point);
  step.key_count += point_count;
  step.range_count += arguments.spans.size() - point_count;
  const Table& table = program.get_table();
  step.key_count += std::ranges::count_if(arguments.rows, [&](const Row& row) {
    return !row[table.get_primary_key().columns.front()].is_null();
  });
  if (step.key_count + step.range_count != 0 || definition.kind == ProgramKind::insert_series) {
    step.sites.insert(operation.site);
  }
  if (operation.operation.has_reservation()) step.lock_mode = "reservation";
}

void PlanTrace::end_round(Continuation continuation) {
  bool is_wan_round = false;
  std::vector<std::string> step_lines;
  for (const Step& step : std::exchange(steps_, {})) {
    // In the dry run, a key that comes from an earlier round's rows is missing.
    const bool depends_on_data = step.sites.empty() && round_count_ != 0;
    const bool is_remote = depends_on_data || step.sites.size() > step.sites.count(home_site_);
    is_wan_round |= is_remote;
    has_remote_write_ |= is_remote && step.is_write;
    depends_on_data_ |= depends_on_data;

    std::vector<std::string> parts;
    if (step.sites.empty()) {
      parts.emplace_back(depends_on_data ? "sites and keys from earlier results" : "no site");
    } else {
      parts.push_back(
          fmt::format("site{} {}", step.sites.size() == 1 ? "" : "s", fmt::join(step.sites, ",")));
    }
    if (step.key_count != 0) parts.push_back(format_count(step.key_count, "key"));
    if (step.range_count != 0) parts.push_back(format_count(step.range_count, "range"));
    parts.push_back(step.lock_mode + " lock");
    step_lines.push_back(fmt::format("  {}: {}", step.action, fmt::join(parts, "; ")));
  }
  lines_.push_back(fmt::format("Round {} ({})", ++round_count_, is_wan_round ? "WAN" : "local"));
  lines_.insert(lines_.end(), step_lines.begin(), step_lines.end());
  wan_round_count_ += is_wan_round ? 1 : 0;
  last_continuation_ = continuation;
}

std::vector<std::string> PlanTrace::get_lines() const {
  const bool needs_commit_round =
      has_remote_write_ && last_continuation_ != Continuation::cannot_fail;
  std::vector<std::string> lines = lines_;
  if (is_incomplete_ && last_continuation_ == Continuation::more_rounds) {
    lines.emplace_back("Later rounds depend on these results");
    return lines;
  }
  if (needs_commit_round) {
    lines.push_back(fmt::format("Round {} (WAN)", round_count_ + 1));
    lines.emplace_back("  Prepare the commit");
  }
  lines.push_back(fmt::format("WAN rounds from site {}, commit included: {}{}", home_site_,
                              depends_on_data_ ? "at most " : "",
                              wan_round_count_ + (needs_commit_round ? 1 : 0)));
  return lines;
}

}  // namespace interlock::sql
