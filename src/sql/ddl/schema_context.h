#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/plan/statement.h"

namespace interlock::sql {

struct TableEdit;

// The state of one execution of a DDL statement. Its methods throw Error.
class SchemaContext {
 public:
  // The arguments must outlive the context.
  SchemaContext(StatementContext& session, const ParsedStatement& parsed,
                const PrepareEnvironment& environment);

  StatementContext& get_session() { return session_; }
  const Node& get_node() const { return *parsed_.node; }
  std::string_view get_text() const { return parsed_.text; }
  const std::string& get_role() const { return role_; }
  bool checks_function_bodies() const { return checks_function_bodies_; }
  // Returns the catalog with the changes so far. The reference is valid until the next change.
  const Catalog& get_catalog() const { return *catalog_; }
  // Returns a table of get_catalog() that existed when the statement began.
  const Table& get_current_table(std::string_view name) const;
  // Resolves names in the catalog as it was when the statement began.
  BindContext& get_bind_context() { return bind_context_; }

  // Returns a new id or version.
  std::uint64_t draw_id();
  KeySpace draw_key_space(const Table& table);
  // Makes `index` of `table` empty. A global key then spreads its entries over the present sites.
  void replace_key_space(const Table& table, Index& index);
  // Returns an id for the new table or sequence `stored_name`.
  std::uint64_t draw_object_id(std::string_view stored_name) {
    return make_object_id(stored_name, draw_id());
  }
  const std::vector<std::uint64_t>& get_drawn_ids() const { return drawn_ids_; }

  // Makes the statement repeat an earlier execution that drew `ids`, and pass its edit of a table
  // to `receive_edit` instead of applying it.
  void start_replay(std::vector<std::uint64_t> ids, std::function<void(TableEdit&&)> receive_edit);
  void end_replay() { replayed_ids_.clear(); }
  const std::function<void(TableEdit&&)>& get_edit_receiver() const { return receive_edit_; }

  // These return stored names: of a relation that the statement creates, and of what a name refers
  // to.
  std::string make_relation_name(const PgQuery__RangeVar& relation) const;
  std::string resolve_relation(const PgQuery__RangeVar& relation) const {
    return catalog_->resolve_name(NameKind::relation, get_qualified_name(relation));
  }
  std::string resolve_name(NameKind kind, NodeList names) const {
    return catalog_->resolve_name(kind, get_qualified_name(names));
  }

  // Tables, indexes and views share one namespace.
  bool has_relation(std::string_view name) const;
  // Returns false, after a notice, if `name` exists and `allows_existing`.
  bool check_new_relation(std::string_view name, bool allows_existing);

  // The next change stores `sequence` too.
  void put_sequence(Sequence sequence) { pending_sequences_.push_back(std::move(sequence)); }
  bool has_pending_sequence(std::uint64_t id) const;
  bool has_pending_sequences() const { return !pending_sequences_.empty(); }
  std::vector<Sequence> take_pending_sequences() { return std::exchange(pending_sequences_, {}); }

  // Applies `change` at every site through `runner`. Fails with stale_catalog if another statement
  // has changed the catalog.
  Task<> apply_change(RoundRunner& runner, CatalogChange change);
  // Runs the query or write `text` on `catalog` or else get_catalog(), in the statement's
  // transaction. Its result must be small. The role needs every privilege of the plan, except those
  // on `exempt_tables` (stored names), to which the statement's own checks have given it access.
  // With `has_parameters`, the text sees those of make_query_context().
  Task<StatementResult> run_query(std::string text, std::vector<std::string> exempt_tables = {},
                                  std::shared_ptr<const Catalog> catalog = nullptr,
                                  bool has_parameters = false);
  // Returns a copy of get_bind_context() for the query of CREATE TABLE AS, with its parameters.
  BindContext make_query_context();
  // The check of run_query(), for a plan that was prepared against `catalog`.
  void check_plan_privileges(const StatementDescription& plan, const Catalog& catalog,
                             const std::vector<std::string>& exempt_tables) const;
  Task<> run_access_statement(ParsedStatement parsed);
  PrepareEnvironment make_environment() const;
  // Adds to `change` what it implies for other objects, and checks that it is permitted and valid.
  // Returns null, or a table of find_busy_table(), in which case `change` must be discarded.
  [[nodiscard]] std::shared_ptr<const Table> complete_change(CatalogChange& change);
  // The two halves of apply_change(), for a statement that runs its own transactions. The first
  // completes `change`, and waits until no read-only transaction has locked one of its tables.
  Task<SiteOperations> build_change_operations(CatalogChange& change);
  void set_catalog(Catalog catalog);

  Row parameter_values;             // See PrepareEnvironment::query_parameters.
  bool is_load = false;             // It only publishes rows, so its role need not own the table.
  bool is_change_complete = false;  // complete_change() only validates its change.
  std::uint64_t row_count = 0;      // For the command tag.
  std::string_view tag;             // See StatementResult::tag.
  // The foreign keys whose values the statement converts. A deferred check has the old values, so
  // the next change replaces each of these keys with one that has a new id.
  std::set<std::uint64_t> converted_key_ids;

 private:
  std::shared_ptr<const Table> add_implied_changes(CatalogChange& change);
  Task<SiteOperations> build_shared_operations(CatalogChange& change);
  bool holds_locks(const CatalogChange& change) const;

  StatementContext& session_;
  const ParsedStatement& parsed_;
  std::string role_;
  const bool checks_function_bodies_;
  const decltype(PrepareEnvironment::run_access_statement) run_access_statement_;
  const std::shared_ptr<QueryParameters> query_parameters_;
  std::shared_ptr<const Catalog> catalog_;
  std::vector<Sequence> pending_sequences_;
  std::vector<std::uint64_t> drawn_ids_;
  std::vector<std::uint64_t> replayed_ids_;
  std::function<void(TableEdit&&)> receive_edit_;
  BindBudget budget_;
  BindContext bind_context_;
};

}  // namespace interlock::sql
