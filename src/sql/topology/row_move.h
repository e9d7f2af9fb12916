#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sql/jobs/job_context.h"

namespace interlock::sql {

// Moves rows of tables with a site column from one site to another, by updating that column.
//
// A foreign key *binds* two tables if it relates their site columns. A row can move only together
// with every row that such keys connect it to. Any other key that references a site column follows
// as if it had ON UPDATE CASCADE. So do binding keys if the move can change more of them than the
// site column. No trigger fires. The tasks throw Error.
class RowMover {
 public:
  using Literal = std::optional<std::string>;  // SQL, or nullopt for NULL.
  using Key = std::vector<Literal>;

  RowMover(const Catalog& catalog, SiteId source, SiteId target);

  // Returns the tables with a site column, parents first.
  const std::vector<std::shared_ptr<const Table>>& get_tables() const { return tables_; }

  // Moves about `row_count` rows of `table` from `first_key`, which is empty for the start, and the
  // rows bound to them. Returns the next key, which is empty at the end of the table.
  Task<std::string> move_batch(JobTransaction& transaction, const Table& table,
                               std::string first_key, std::uint32_t row_count);

 private:
  using KeysByTable = std::map<std::uint64_t, std::set<Key>>;

  // One direction of a binding key: the rows of `table_id` whose `columns` equal `own_columns`.
  struct Link {
    std::vector<std::uint32_t> own_columns;
    std::uint64_t table_id;
    std::vector<std::uint32_t> columns;
  };

  Task<std::vector<Key>> select_keys(JobTransaction& transaction, const Table& table,
                                     std::vector<std::uint32_t> columns, std::string tail);
  Task<KeysByTable> find_bound_rows(JobTransaction& transaction, KeysByTable frontier);
  // Returns their number.
  Task<std::uint64_t> update_rows(JobTransaction& transaction, const Table& table,
                                  std::string condition);

  const SiteId source_;
  const SiteId target_;
  std::shared_ptr<const Catalog> catalog_;  // Without triggers and the keys of links_.
  std::map<DatabaseId, std::shared_ptr<const Catalog>> database_catalogs_;  // Its selections.
  std::vector<std::shared_ptr<const Table>> tables_;
  std::multimap<std::uint64_t, Link> links_;  // By table id.
};

}  // namespace interlock::sql
