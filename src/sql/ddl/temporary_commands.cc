#include "sql/ddl/temporary_commands.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "sql/catalog/access.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/ddl/schema_context.h"
#include "sql/ddl/schema_statement.h"

namespace interlock::sql {
namespace {

// Applies a complete change, and then runs schema statements. It has the rights of a superuser,
// because the session may have changed its role since it created the objects.
class TemporaryCleanup final : public Statement {
 public:
  TemporaryCleanup(PrepareEnvironment environment, CatalogChange change,
                   std::vector<std::string> texts)
      : environment_(std::move(environment)), change_(std::move(change)), texts_(std::move(texts)) {
    environment_.role = std::string(bootstrap_role);
    description_.effect = StatementEffect::schema_change;
    description_.is_internal = true;
  }

  Task<StatementResult> execute(StatementContext& session, Row) const override {
    try {
      co_await apply_changes(session);
    } catch (const OutdatedSchemaChange&) {
      throw Error(error_code::stale_catalog, "the catalog changed concurrently");
    }
    co_return StatementResult();
  }

 private:
  Task<> apply_changes(StatementContext& session) const {
    PrepareEnvironment environment = environment_;
    if (!change_.writes.empty()) {
      const ParsedStatement parsed = parse_stored_text("NULL");
      SchemaContext context(session, parsed, environment);
      context.is_change_complete = true;
      CatalogChange change = change_;
      co_await context.apply_change(session, std::move(change));
    }
    for (const std::string& text : texts_) {
      const ParsedStatement parsed = parse_query(text).front();
      SchemaContext context(session, parsed, environment);
      co_await execute_schema_statement(context);
      environment = context.make_environment();
    }
  }

  PrepareEnvironment environment_;
  CatalogChange change_;
  std::vector<std::string> texts_;
};

std::vector<std::string> list_tables_with_action(const Catalog& catalog, CommitAction action) {
  std::vector<std::string> names;
  for (auto entry = catalog.get_tables().lower_bound(std::string(temporary_schema) + '.');
       entry != catalog.get_tables().end() && is_temporary_name(entry->first); ++entry) {
    const bool is_invalid = catalog.get_temporary_rows()->contains(
        make_invalidation_key(make_table_key(entry->second->id)));
    if (entry->second->commit_action == action && (action == CommitAction::drop || !is_invalid))
      names.push_back(catalog.format_qualified_name(entry->first));
  }
  return names;
}

void check_permanent_bindings(std::string_view name, const NameBindings& bindings) {
  refuse_if(
      !is_temporary_name(name) && (uses_temporary_relation(bindings) ||
                                   std::ranges::any_of(bindings.routines, is_temporary_name)),
      fmt::format("a temporary object in the definition of \"{}\", which is permanent,", name));
}

}  // namespace

CommitAction bind_commit_action(PgQuery__OnCommitAction action, std::string_view table_name) {
  if (action != PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP && !is_temporary_name(table_name))
    throw Error(error_code::invalid_table_definition,
                "ON COMMIT can only be used on temporary tables");
  if (action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DROP) return CommitAction::drop;
  return action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DELETE_ROWS ? CommitAction::delete_rows
                                                                    : CommitAction::preserve_rows;
}

bool uses_temporary_relation(const NameBindings& bindings) {
  return std::ranges::any_of(bindings.relations, [](const auto& entry) {
    return is_temporary_name(entry.second.current_name);
  });
}

void check_temporary_dependencies(const Table& table) {
  refuse_if(table.is_temporary() != is_temporary_name(table.name),
            "moving a table into or out of the temporary schema");
  for (const ForeignKey& key : table.foreign_keys) {
    if (is_temporary_id(key.parent_id) == table.is_temporary()) continue;
    throw_error(error_code::invalid_table_definition,
                "constraints on {0} tables may reference only {0} tables",
                table.is_temporary() ? "temporary" : "permanent");
  }
  if (table.is_temporary()) {
    return refuse_if(
        table.fixed_site == 0 || table.is_mirrored || table.is_replicated || table.expiry,
        "site_column, mirrored, replicated or ttl_expression for a temporary table");
  }
  for (const Column& column : table.columns) {
    refuse_if(is_temporary_id(column.sequence_id),
              "a temporary sequence in the default of a permanent table");
    if (column.default_bindings) check_permanent_bindings(table.name, *column.default_bindings);
  }
  for (const Trigger& trigger : table.triggers)
    refuse_if(is_temporary_name(trigger.function_name),
              "a temporary function in a trigger of a permanent table");
}

void update_temporary_objects(const Catalog& catalog, CatalogChange& change) {
  std::vector<std::string> repaired_keys;
  for (const auto& [key, row] : change.writes) {
    const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
    if (catalog.has_temporary_objects() && (!row || kind == CatalogRowKind::view) &&
        catalog.get_temporary_rows()->contains(make_invalidation_key(key)))
      repaired_keys.push_back(make_invalidation_key(key));
    if (!row) continue;
    if (kind == CatalogRowKind::table) check_temporary_dependencies(decode_table(*row));
    if (kind == CatalogRowKind::view)
      check_permanent_bindings(get_catalog_key_suffix(key), decode_view(*row).bindings);
    if (kind == CatalogRowKind::routine) {
      const Routine routine = decode_routine(*row);
      if (routine.bindings) check_permanent_bindings(routine.name, *routine.bindings);
      if (routine.header) check_permanent_bindings(routine.name, routine.header->bindings);
    } else if (kind == CatalogRowKind::type) {
      const UserType type = decode_user_type(*row);
      refuse_if(is_temporary_name(type.name), "a temporary type");
      refuse_if(is_temporary_id(type.column.sequence_id),
                "a temporary sequence in the default of a domain");
      if (type.column.default_bindings)
        check_permanent_bindings(type.name, *type.column.default_bindings);
    } else if (kind == CatalogRowKind::extension) {
      refuse_if(row->substr(schema_row.size()) == temporary_schema, "a temporary extension");
    } else if (kind == CatalogRowKind::sequence) {
      const Sequence sequence = decode_sequence(*row);
      if (sequence.owner_table_id != 0 &&
          is_temporary_id(sequence.owner_table_id) != is_temporary_id(sequence.id))
        throw Error(error_code::object_not_in_prerequisite_state,
                    "sequence must be in same schema as table it is linked to");
    }
  }
  for (const std::string& key : repaired_keys) change.writes[key] = std::nullopt;
}

bool has_commit_actions(const Catalog& catalog) {
  return catalog.has_temporary_objects() &&
         (!list_tables_with_action(catalog, CommitAction::drop).empty() ||
          !list_tables_with_action(catalog, CommitAction::delete_rows).empty());
}

std::shared_ptr<const Statement> prepare_commit_actions(PrepareEnvironment environment,
                                                        bool has_written) {
  std::vector<std::string> texts;
  if (const auto names = list_tables_with_action(*environment.catalog, CommitAction::drop);
      !names.empty())
    texts.push_back(fmt::format("DROP TABLE {} CASCADE", fmt::join(names, ", ")));
  if (const auto names = list_tables_with_action(*environment.catalog, CommitAction::delete_rows);
      has_written && !names.empty())
    texts.push_back(fmt::format("TRUNCATE {}", fmt::join(names, ", ")));
  if (texts.empty()) return nullptr;
  return std::make_shared<TemporaryCleanup>(std::move(environment), CatalogChange(),
                                            std::move(texts));
}

std::shared_ptr<const Statement> prepare_temporary_discard(PrepareEnvironment environment) {
  const Catalog& catalog = *environment.catalog;
  if (!catalog.has_temporary_objects()) return nullptr;
  CatalogChange change;
  for (const auto& [key, row] : *catalog.get_temporary_rows()) {
    change.writes[key] = std::nullopt;
    if (get_catalog_row_kind(key) == CatalogRowKind::table) change.drop_table(decode_table(row));
    if (get_catalog_row_kind(key) == CatalogRowKind::sequence)
      change.drop_sequence(decode_sequence(row));
  }
  return std::make_shared<TemporaryCleanup>(std::move(environment), std::move(change),
                                            std::vector<std::string>());
}

}  // namespace interlock::sql
