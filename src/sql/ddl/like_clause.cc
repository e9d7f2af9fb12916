#include "sql/ddl/like_clause.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "sql/catalog/keys.h"
#include "sql/catalog/objects.h"
#include "sql/catalog/role_privileges.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {

LikeClause::LikeClause(SchemaContext& context, TableEditor& editor,
                       const PgQuery__TableLikeClause& node)
    : context_(context), options_(node.options) {
  refuse_if(context.get_bind_context().find_view(*node.relation) != nullptr, "LIKE of a view");
  source_ = context.get_bind_context().get_table(*node.relation);
  RolePrivileges(context.get_catalog(), context.get_role())
      .check_privilege({identify_object(*source_), privilege::select});
  for (std::uint32_t position = 0; position < source_->columns.size(); ++position) {
    const Column& column = source_->columns[position];
    if (column.is_hidden) continue;
    const std::uint32_t copy = positions_[position] =
        editor.append_column({column.name, column.type});
    if (column.is_not_null && !column.is_not_null_inherited) editor.set_not_null(copy, true);
    if (const auto domain = context.get_catalog().find_type(column.domain_name))
      editor.assign_domain(copy, *domain);
  }
  for (const auto& [source_position, position] : positions_) copy_default(editor, source_position);
}

void LikeClause::copy_default(TableEditor& editor, std::uint32_t source_position) {
  const Column& source = source_->columns[source_position];
  const std::uint32_t position = positions_.at(source_position);
  const Catalog& catalog = context_.get_catalog();
  const auto sequence =
      source.identity == Identity::none
          ? nullptr
          : catalog.get_sequences().find_by_id(get_sequence_id(*source_, source_position));
  if (source.default_text.empty()) {
    if (sequence == nullptr || !includes(Option::identity)) return;
    const ParsedStatement parsed =
        parse_query(fmt::format("ALTER TABLE t ALTER c ADD GENERATED {} AS IDENTITY "
                                "(START {} INCREMENT {} MINVALUE {} MAXVALUE {} {} CYCLE)",
                                source.identity == Identity::always ? "ALWAYS" : "BY DEFAULT",
                                sequence->start, sequence->increment, sequence->min_value,
                                sequence->max_value, sequence->is_cycling ? "" : "NO"))
            .front();
    return editor.add_identity(
        position, *parsed.node->alter_table_stmt->cmds[0]->alter_table_cmd->def->constraint);
  }
  if (!includes(source.generated_value ? Option::generated : Option::defaults)) return;
  if (sequence != nullptr) {
    const std::string name = quote_literal(catalog.format_qualified_name(sequence->name));
    return editor.set_default(position, parse_stored_text(fmt::format("nextval({})", name)).node);
  }
  Column& column = editor.get_table().columns[position];
  column.default_text = source.default_text;
  column.default_value = source.default_value;
  column.default_bindings = source.default_bindings;
  column.generated_value = source.generated_value;
  if (column.generated_value) remap_columns(*column.generated_value);
}

void LikeClause::copy_primary_key(TableEditor& editor) {
  const auto key = std::ranges::find_if(source_->indexes, &Index::is_primary);
  if (key != source_->indexes.end()) copy_index(editor, *key);
}

void LikeClause::copy_constraints(TableEditor& editor) {
  for (CheckConstraint check : source_->checks) {
    if (!check.domain_name.empty() || !includes(Option::constraints)) continue;
    remap_columns(check.condition);
    check.is_not_valid = false;
    source_names_[check.name] = check.name;
    editor.insert_check(std::move(check));
  }
  // The first index is the primary key, or one that the source's placement has added.
  for (const Index& index : std::span(source_->indexes).subspan(1)) {
    if (!index.is_primary) copy_index(editor, index);
  }
}

void LikeClause::copy_index(TableEditor& editor, const Index& source_index) {
  if (!includes(Option::indexes) || source_index.state != IndexState::ready) return;
  IndexDefinition index = source_index;
  index.name.clear();
  index.global_site_count = 0;
  for (std::vector<std::uint32_t>* columns : {&index.columns, &index.included_columns}) {
    for (std::uint32_t& column : *columns) {
      if (column < first_expression_column) column = positions_.at(column);
    }
  }
  for (StoredExpression& key : index.expressions) remap_columns(key.value);
  if (index.predicate) remap_columns(index.predicate->value);
  editor.add_index(std::move(index));
  source_names_[editor.get_table().indexes.back().name] = source_index.name;
}

void LikeClause::remap_columns(Expression& expression) const {
  rewrite_nodes(expression, [&](Expression& node) {
    if (node.kind == ExpressionKind::column) node.index = positions_.at(node.index);
  });
}

Task<> LikeClause::copy_comments(std::uint64_t table_id) const {
  if (!includes(Option::comments)) co_return;
  const std::vector<CatalogObject> objects = list_objects(context_.get_catalog());
  CatalogChange change;
  for (const CatalogObject& copy : objects) {
    const bool is_table = copy.kind == ObjectClass::table;
    const auto source_name = source_names_.find(copy.name.name);
    if (copy.table == nullptr || copy.table->id != table_id ||
        (!is_table && source_name == source_names_.end()))
      continue;
    const auto source = std::ranges::find_if(objects, [&](const CatalogObject& object) {
      return object.kind == copy.kind && object.table != nullptr &&
             object.table->id == source_->id &&
             (is_table || object.name.name == source_name->second);
    });
    if (source == objects.end() || source->record == nullptr) continue;
    ObjectRecord record = copy.record != nullptr ? *copy.record : ObjectRecord{copy.oid};
    if (is_table && !source->record->column_comments.empty()) {
      record.column_comments.resize(copy.table->columns.size());
      for (const auto& [source_position, position] : positions_)
        record.column_comments[position] = source->get_column_comment(source_position);
    } else if (!is_table && !source->record->comment.empty()) {
      record.comment = source->record->comment;
    } else {
      continue;
    }
    change.writes[make_object_record_key(copy.get_identity())] = encode_object_record(record);
  }
  if (change.writes.empty()) co_return;
  Task<> applying = context_.apply_change(context_.get_session(), std::move(change));
  co_await applying;
}

}  // namespace interlock::sql
