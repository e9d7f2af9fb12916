#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/memory_budget.h"
#include "sql/parse/parser.h"
#include "sql/plan/statement.h"
#include "sql/session/statement_statistics.h"

namespace interlock::sql {

enum class StatementKind {
  empty,
  planned,        // Planned once for each catalog.
  schema_change,  // Planned at each execution. Includes every unsupported statement.
  transaction_control,
  session_command,  // SET, SHOW, DISCARD and the like.
  copy,
  client_command,  // PREPARE, EXECUTE, DECLARE, FETCH and MOVE, which use the client's objects.
};

// What a step does with the plans that it makes. See TransactionCatalog.
enum class CatalogUse {
  // It executes them in this batch, and can be repeated until their results are delivered.
  execution,
  // The client keeps something that is derived from them, or the step cannot be repeated.
  description,
  // The client learns only that they exist. See the lease in docs/catalog.md.
  preparation,
};

// Returns a plan that cannot be executed.
std::shared_ptr<const Statement> make_description_only(StatementDescription description);

// A parsed statement with its latest plan, shared by the sessions of one gateway thread.
class CachedStatement {
 public:
  // `parsed.node` is null for an empty query.
  CachedStatement(ParsedStatement parsed, std::span<const Type> declared_types);

  const ParsedStatement& get_parsed() const { return parsed_; }
  StatementKind get_kind() const { return kind_; }
  // True if it needs Session::prepare_catalog(). A schema change loads the catalog itself.
  bool uses_catalog() const { return uses_catalog_; }
  bool has_plan_per_catalog() const {
    return kind_ == StatementKind::planned || has_query_parameters_;
  }
  CatalogUse get_catalog_use() const {
    return kind_ == StatementKind::planned ? CatalogUse::execution : CatalogUse::description;
  }
  // True for the statements that a failed transaction accepts: COMMIT, ROLLBACK and ROLLBACK TO.
  bool is_transaction_exit() const;

  // Only the plan of StatementKind::planned can be executed; the others are only descriptions.
  // A join is planned again once the size of one of its tables has changed much. Throws Error.
  const std::shared_ptr<const Statement>& get_plan(
      const std::shared_ptr<const Catalog>& catalog,
      absl::FunctionRef<double(const Table&)> get_row_count);
  // Returns what get_plan() would without planning, or null.
  const std::shared_ptr<const Statement>* find_plan(
      const std::shared_ptr<const Catalog>& catalog,
      absl::FunctionRef<double(const Table&)> get_row_count) const;
  // Returns the variant of the plan that get_plan() has just returned for `catalog` in which each
  // PL/pgSQL statement that `role` may not run raises that error. Throws Error.
  const std::shared_ptr<const Statement>& get_role_plan(
      const std::shared_ptr<const Catalog>& catalog, const std::string& role);
  // The look-ups of the last call of either that has failed. Null unless uses_catalog().
  std::shared_ptr<const PlanNames> take_failed_names() { return std::move(failed_names_); }
  // These return a copy for one session. The second one's plans convert each literal, such as
  // '2030-01-01 12:00' or 'today', in `time_zone` and at `timestamp`.
  std::shared_ptr<CachedStatement> fix_parameter_types(std::span<const Type> types) const;
  std::shared_ptr<CachedStatement> fix_literals(TimeZone time_zone, std::int64_t timestamp) const;
  // True if `other` has the same parse tree, and binds it in the same way.
  bool has_same_plans(const CachedStatement& other) const {
    return parsed_.node == other.parsed_.node && declared_types_ == other.declared_types_ &&
           literal_environment_ == other.literal_environment_;
  }
  // Requires DECLARE.
  const std::shared_ptr<CachedStatement>& get_cursor_query();
  StatementTotalsCache& get_totals_cache() { return totals_cache_; }

  const std::vector<Type>& get_declared_types() const { return declared_types_; }
  // Returns the size of its latest plan.
  std::size_t get_plan_bytes() const { return plan_bytes_; }
  void set_plan_bytes(std::size_t byte_count) { plan_bytes_ = byte_count; }  // See PrivatePlans.
  // The reservation of those bytes, which the connections that keep this statement share. A new
  // plan has none.
  std::weak_ptr<MemoryReservation>& get_shared_memory() { return shared_memory_; }
  // Returns the size of the plans that were built since the last call.
  std::size_t take_uncounted_bytes() { return std::exchange(uncounted_bytes_, 0); }

 private:
  std::shared_ptr<const Statement> prepare_plan(std::shared_ptr<const Catalog> catalog,
                                                RowCountEstimator estimate_row_count,
                                                std::optional<std::string> role);

  ParsedStatement parsed_;
  std::vector<Type> declared_types_;
  std::shared_ptr<const Environment> literal_environment_;
  StatementKind kind_ = StatementKind::empty;
  bool has_query_parameters_ = false;
  bool uses_catalog_ = false;
  std::shared_ptr<const Statement> plan_;
  std::shared_ptr<const PlanNames> failed_names_;
  // By catalog and role. A catalog's version would not identify its search path.
  std::map<std::weak_ptr<const Catalog>, std::map<std::string, std::shared_ptr<const Statement>>,
           std::owner_less<>>
      role_plans_;
  std::weak_ptr<const Catalog> plan_catalog_;  // Weak, or every old catalog would stay in memory.
  // What `plan_` assumes. The tables belong to `plan_catalog_`.
  std::vector<std::pair<const Table*, double>> row_counts_;
  std::shared_ptr<CachedStatement> cursor_query_;
  StatementTotalsCache totals_cache_;
  std::size_t plan_bytes_ = 0;
  std::size_t uncounted_bytes_ = 0;
  std::weak_ptr<MemoryReservation> shared_memory_;
};

// Statements by database, text and declared parameter types. Not thread-safe.
class StatementCache {
 public:
  // Throws Error unless `text` is valid UTF-8 and parses as at most one statement.
  std::shared_ptr<CachedStatement> get_statement(DatabaseId database, std::string_view text,
                                                 std::span<const Type> declared_types);
  // A short text over large views has a large plan, so plans fill a generation too. This may drop
  // any statement that the caller does not own.
  void count_plan_bytes(std::size_t byte_count);

 private:
  using Generation = absl::flat_hash_map<std::string, std::shared_ptr<CachedStatement>>;

  void start_generation();

  // An entry survives until two generations have filled without its being used, which approximates
  // LRU with no work on a hit.
  Generation current_;
  Generation previous_;
  std::size_t current_text_bytes_ = 0;
  std::size_t current_plan_bytes_ = 0;
  std::string large_key_;
  std::shared_ptr<CachedStatement> large_statement_;
  std::string key_;  // Reused, so that a hit does not allocate.
};

}  // namespace interlock::sql
