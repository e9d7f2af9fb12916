#include "sql/ddl/temporary_objects.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/access.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/schema_statement.h"

namespace interlock::sql {
namespace {

void check_table(const Table& table) {
  refuse_if(
      table.is_temporary() && (table.fixed_site == 0 || table.is_mirrored || table.is_replicated),
      "site_column, mirrored or replicated for a temporary table");
  for (const ForeignKey& key : table.foreign_keys) {
    if (is_temporary_id(key.parent_id) == table.is_temporary()) continue;
    throw_error(error_code::invalid_table_definition,
                "constraints on {0} tables may reference only {0} tables",
                table.is_temporary() ? "temporary" : "permanent");
  }
  for (const Column& column : table.columns) {
    refuse_if(!table.is_temporary() && is_temporary_id(column.sequence_id),
              "a temporary sequence in the default of a permanent table");
  }
}

// Runs schema statements with the rights of a superuser, because the session may have changed its
// role since it created their objects.
class CleanupStatement final : public Statement {
 public:
  explicit CleanupStatement(PrepareEnvironment environment) : environment_(std::move(environment)) {
    environment_.role = std::string(bootstrap_role);
    description_.effect = StatementEffect::schema_change;
    description_.is_internal = true;
  }

  // Adds `pattern` with the list of `names`, unless that is empty.
  void add_step(fmt::format_string<std::string> pattern, std::vector<std::string> names) {
    if (names.empty()) return;
    for (std::string& name : names) name = environment_.catalog->format_qualified_name(name);
    texts_.push_back(fmt::format(pattern, fmt::to_string(fmt::join(names, ", "))));
  }
  bool is_empty() const { return texts_.empty(); }

  Task<StatementResult> execute(StatementContext& session, Row) const override {
    PrepareEnvironment environment = environment_;
    for (const std::string& text : texts_) {
      const ParsedStatement parsed = parse_query(text).front();
      SchemaContext context(session, parsed, environment);
      co_await execute_schema_statement(context);
      environment = context.make_environment();
    }
    co_return StatementResult();
  }

 private:
  PrepareEnvironment environment_;
  std::vector<std::string> texts_;
};

template <typename Predicate>
std::vector<std::string> list_temporary_tables(const Catalog& catalog, Predicate is_listed) {
  std::vector<std::string> names;
  for (const auto& [name, table] : catalog.get_tables()) {
    if (table->is_temporary() && is_listed(table->commit_action)) names.push_back(name);
  }
  return names;
}

std::vector<std::string> list_tables_with_action(const Catalog& catalog, CommitAction action) {
  return list_temporary_tables(catalog, [=](CommitAction own) { return own == action; });
}

}  // namespace

bool uses_temporary_relation(const NameBindings& bindings) {
  return std::ranges::any_of(bindings.relations, [](const auto& entry) {
    return is_temporary_name(entry.second.current_name);
  });
}

void check_temporary_objects(const Catalog& catalog, const CatalogChange& change) {
  const Catalog after = catalog.apply_change(change);
  if (!after.has_temporary_objects()) return;
  for (const auto& [name, table] : after.get_tables()) check_table(*table);
  for (const auto& [id, sequence] : after.get_sequences().get_all()) {
    if (sequence->owner_table_id == 0 ||
        is_temporary_id(sequence->owner_table_id) == is_temporary_id(id))
      continue;
    throw Error(error_code::object_not_in_prerequisite_state,
                "sequence must be in same schema as table it is linked to");
  }
  for (const auto& [name, routine] : after.get_routines()) {
    refuse_if(is_temporary_name(name), "a temporary routine");
    refuse_if(routine->bindings && uses_temporary_relation(*routine->bindings),
              "a temporary relation in a BEGIN ATOMIC or RETURN body");
  }
  for (const auto& [name, type] : after.get_types())
    refuse_if(is_temporary_name(name), "a temporary type");
}

bool has_commit_actions(const Catalog& catalog) {
  return catalog.has_temporary_objects() &&
         !list_temporary_tables(catalog, [](CommitAction action) {
            return action != CommitAction::preserve_rows;
          }).empty();
}

std::shared_ptr<const Statement> prepare_commit_actions(PrepareEnvironment environment,
                                                        bool has_written) {
  const Catalog& catalog = *environment.catalog;
  const auto statement = std::make_shared<CleanupStatement>(std::move(environment));
  statement->add_step("DROP TABLE {} CASCADE",
                      list_tables_with_action(catalog, CommitAction::drop));
  if (has_written)
    statement->add_step("TRUNCATE {}", list_tables_with_action(catalog, CommitAction::delete_rows));
  return statement->is_empty() ? nullptr : statement;
}

std::shared_ptr<const Statement> prepare_temporary_discard(PrepareEnvironment environment) {
  const Catalog& catalog = *environment.catalog;
  const auto statement = std::make_shared<CleanupStatement>(std::move(environment));
  std::vector<std::string> views;
  for (const auto& [name, view] : catalog.get_views()) {
    if (is_temporary_name(name)) views.push_back(name);
  }
  std::vector<std::string> sequences;
  for (const auto& [id, sequence] : catalog.get_sequences().get_all()) {
    if (is_temporary_id(id) && sequence->owner_table_id == 0) sequences.push_back(sequence->name);
  }
  statement->add_step("DROP VIEW {}", std::move(views));
  statement->add_step("DROP TABLE {}",
                      list_temporary_tables(catalog, [](CommitAction) { return true; }));
  statement->add_step("DROP SEQUENCE {}", std::move(sequences));
  return statement->is_empty() ? nullptr : statement;
}

}  // namespace interlock::sql
