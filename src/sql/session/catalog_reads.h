#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "sql/catalog/name_reads.h"
#include "sql/types/value.h"

namespace interlock::sql {

struct Engine;
struct SystemFunction;

// What a read of the catalog was made with.
struct CatalogScope {
  std::shared_ptr<const Catalog> catalog;
  SessionPath path;
};

// A *read set*: the questions that a transaction has asked the catalog. It holds in another catalog
// if that gives the same answers. A table's later version counts as the same answer, because the
// sites lock and check the version of each table whose rows the transaction uses.
//
// Each kind of read has an add method here, and a comparison in holds_in(). Not thread-safe.
class CatalogReads {
 public:
  using Scope = std::shared_ptr<const CatalogScope>;

  bool is_empty() const { return groups_.empty(); }
  void clear();

  void add_names(const Scope& scope, std::shared_ptr<const PlanNames> names);
  // For a table that no site has checked, so any later version of it counts as another answer.
  void add_unchecked_name(const Scope& scope, const NameRead& read);
  void add_whole_catalog(const Scope& scope);
  // A function of pg_catalog, such as to_regclass(). `result` is null if it has failed.
  void add_call(const Scope& scope, const SystemFunction& function, const Row& arguments,
                const Value* result);
  // A schema change that has changed nothing, such as DROP TABLE IF EXISTS.
  void add_statement(const Scope& scope, std::string_view text);
  // `other` has no reads of add_names(). It is left empty.
  void merge(CatalogReads& other);

  bool holds_in(Engine& engine, const std::shared_ptr<const Catalog>& catalog) const;

 private:
  // The function, its encoded arguments, and its encoded result, which is empty for an error.
  using Call = std::tuple<const SystemFunction*, std::string, std::string>;

  struct Group {
    Scope scope;
    std::vector<std::shared_ptr<const PlanNames>> plans;  // Until there are many.
    absl::btree_set<NameRead> names;
    absl::btree_set<NameRead> unchecked_names;
    absl::btree_set<Call> calls;
    absl::btree_set<std::string> statements;
    bool has_whole_catalog = false;
  };

  // Returns null once the reads exceed their memory limit. Any change of the catalog then counts.
  Group* find_group(const Scope& scope);
  void add_encoded_call(const Scope& scope, Call call);
  static bool has_same_calls(const Group& group, Engine& engine,
                             const std::shared_ptr<const Catalog>& catalog);

  std::vector<Group> groups_;
  std::size_t byte_count_ = 0;
};

}  // namespace interlock::sql
