#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <tuple>

#include "base/task.h"
#include "sql/system/catalog_snapshot.h"

namespace interlock::sql {

class Session;

// The results of to_regclass() and its relatives in one statement of a block. They lock nothing,
// because that would delay schema changes until the block ends. So the statement's rows may be of
// a later commit than its catalog, and it must validate the results once it has all its rows.
class NameLookups {
 public:
  // Returns the result of `call`, which is that of `function_name` for `name`. Records it, unless
  // the transaction has locked or pinned its catalog. With `follows_round`, the statement's first
  // lookup confirms the catalog before it.
  Task<Value> record_lookup(Session& session, std::string function_name, std::string name,
                            Task<Value> call, bool follows_round);
  bool is_empty() const { return versions_.empty(); }
  // Throws stale_catalog if a recorded name has been created or dropped since its lookup.
  Task<> validate_lookups(Session& session) const;

 private:
  // The function's name, its argument, and whether it found an object.
  using Lookup = std::tuple<std::string, std::string, bool>;

  // Beyond this, the lookups are not recorded, and any schema change invalidates them.
  static constexpr std::size_t max_byte_count = std::size_t{1} << 20;

  std::map<SearchPath, std::set<Lookup>> lookups_;
  std::set<std::uint64_t> versions_;  // Of the catalogs that have answered.
  std::size_t byte_count_ = 0;
};

}  // namespace interlock::sql
