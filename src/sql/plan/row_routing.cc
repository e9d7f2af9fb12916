#include "sql/plan/row_routing.h"

#include <fmt/format.h>

#include <string>
#include <utility>

#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

Error make_inactive_site_error(const Table& table, std::int64_t site, SiteSet active_sites) {
  const std::string& column_name = table.columns[table.get_primary_key().columns.front()].name;
  const std::string expected = active_sites == SiteSet::from_count(active_sites.get_max())
                                   ? fmt::format("from 1 to {}", active_sites.get_max())
                                   : fmt::format("one of {}", fmt::join(active_sites, ", "));
  Error error(error_code::check_violation,
              fmt::format("site column \"{}\" of relation \"{}\" is {}, but must be {}",
                          column_name, table.name, site, expected));
  error.detail = "Only an active site can have rows. See the view interlock_topology.";
  error.table_name = table.name;
  error.column_name = column_name;
  return error;
}

}  // namespace

SiteId get_row_site(Execution& execution, const Table& table, const Value& value) {
  const SiteId site = execution.sites.find_row_site(table, value, execution.home_site);
  if (site != 0) return site;
  Error error =
      make_inactive_site_error(table, value.get_integer(), execution.sites.get_active_sites());
  // The site may have become active since the statement was planned. A routine could catch the
  // error, so the check must precede it.
  if (!execution.is_dry_run) {
    execution.submit_secondary({{execution.home_site, make_table_check_operation(table)}});
    execution.run_separate_round();
  }
  throw std::move(error);
}

void add_drain_copies(const SiteMap& sites, const Program& program, SiteOperations& operations) {
  if (!program.get_table().is_internal() || program.get_definition().kind == ProgramKind::select)
    return;
  for (std::size_t index = 0, count = operations.size(); index < count; ++index) {
    if (const SiteId target = sites.find_drain_target(operations[index].site); target != 0)
      operations.push_back({target, operations[index].operation, true});
  }
}

}  // namespace interlock::sql
