#include "sql/catalog/descriptors.h"

#include <algorithm>

#include "base/error.h"
#include "base/serialization.h"
#include "proto/catalog.pb.h"
#include "sql/catalog/pending_change.h"
#include "sql/catalog/role_privileges.h"
#include "sql/expression/equivalence.h"
#include "sql/expression/expression_builder.h"
#include "sql/expression/row_id.h"
#include "sql/types/enum_type.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr std::uint32_t format_version = 1;

template <typename Message>
std::string serialize_descriptor(Message& message) {
  message.set_format_version(format_version);
  return serialize_message(message);
}

template <typename Message>
Message parse_descriptor(std::string_view row) {
  Message message;
  if (!parse_message(row, message)) throw_malformed_encoding();
  if (message.format_version() != format_version) {
    throw_error(error_code::data_corrupted, "catalog row has format_version={}, expected {}",
                message.format_version(), format_version);
  }
  return message;
}

template <typename Encoded, typename Element>
void encode_list(const std::vector<Element>& list, Encoded& encoded) {
  encoded.Add(list.begin(), list.end());
}

template <typename Encoded>
std::vector<typename Encoded::value_type> decode_list(const Encoded& encoded) {
  return {encoded.begin(), encoded.end()};
}

void encode_stored_expression(const StoredExpression& expression,
                              proto::StoredExpression& encoded) {
  encode_expression(expression.value, *encoded.mutable_value());
  encoded.set_text(expression.text);
}

StoredExpression decode_stored_expression(const proto::StoredExpression& encoded) {
  return {decode_expression(encoded.value()), encoded.text()};
}

void encode_check(const CheckConstraint& check, proto::CheckConstraint& encoded) {
  encoded.set_name(check.name);
  encode_expression(check.condition, *encoded.mutable_condition());
  encoded.set_text(check.text);
  encoded.set_is_not_valid(check.is_not_valid);
  encoded.set_domain_name(check.domain_name);
}

CheckConstraint decode_check(const proto::CheckConstraint& encoded) {
  return {encoded.name(), decode_expression(encoded.condition()), encoded.text(),
          encoded.is_not_valid(), encoded.domain_name()};
}

void encode_foreign_key(const ForeignKey& key, proto::ForeignKey& encoded) {
  encoded.set_id(key.id);
  encoded.set_name(key.name);
  encode_list(key.columns, *encoded.mutable_columns());
  encoded.set_parent_id(key.parent_id);
  encode_list(key.parent_columns, *encoded.mutable_parent_columns());
  encoded.set_delete_action(static_cast<std::uint32_t>(key.delete_action));
  encoded.set_update_action(static_cast<std::uint32_t>(key.update_action));
  encode_list(key.cleared_columns, *encoded.mutable_cleared_columns());
  encoded.set_is_match_full(key.is_match_full);
  encoded.set_is_deferrable(key.is_deferrable);
  encoded.set_is_initially_deferred(key.is_initially_deferred);
  encoded.set_is_not_valid(key.is_not_valid);
}

ForeignKey decode_foreign_key(const proto::ForeignKey& encoded) {
  return {.id = encoded.id(),
          .name = encoded.name(),
          .columns = decode_list(encoded.columns()),
          .parent_id = encoded.parent_id(),
          .parent_columns = decode_list(encoded.parent_columns()),
          .delete_action = static_cast<ReferentialAction>(encoded.delete_action()),
          .update_action = static_cast<ReferentialAction>(encoded.update_action()),
          .cleared_columns = decode_list(encoded.cleared_columns()),
          .is_match_full = encoded.is_match_full(),
          .is_deferrable = encoded.is_deferrable(),
          .is_initially_deferred = encoded.is_initially_deferred(),
          .is_not_valid = encoded.is_not_valid()};
}

void encode_trigger(const Trigger& trigger, proto::Trigger& encoded) {
  encoded.set_name(trigger.name);
  encoded.set_function_name(trigger.function_name);
  encoded.set_type(trigger.type);
  encoded.set_is_disabled(trigger.is_disabled);
  encode_list(trigger.columns, *encoded.mutable_columns());
  if (trigger.condition) encode_stored_expression(*trigger.condition, *encoded.mutable_condition());
  encode_list(trigger.arguments, *encoded.mutable_arguments());
}

Trigger decode_trigger(const proto::Trigger& encoded) {
  Trigger trigger{encoded.name(),
                  encoded.function_name(),
                  encoded.type(),
                  decode_list(encoded.columns()),
                  {},
                  decode_list(encoded.arguments())};
  if (encoded.has_condition()) trigger.condition = decode_stored_expression(encoded.condition());
  trigger.is_disabled = encoded.is_disabled();
  return trigger;
}

void encode_column(const Column& column, proto::Column& encoded) {
  encoded.set_name(column.name);
  encode_type(column.type, *encoded.mutable_type());
  encoded.set_is_not_null(column.is_not_null);
  encoded.set_is_not_null_inherited(column.is_not_null_inherited);
  if (column.default_value) {
    encode_expression(*column.default_value, *encoded.mutable_default_value());
  }
  encoded.set_default_text(column.default_text);
  encoded.set_identity(static_cast<std::uint32_t>(column.identity));
  encoded.set_sequence_id(column.sequence_id);
  encoded.set_is_hidden(column.is_hidden);
  if (column.generated_value) {
    encode_expression(*column.generated_value, *encoded.mutable_generated_value());
  }
  encoded.set_domain_name(column.domain_name);
  if (column.default_bindings && column.has_text_default())
    encode_name_bindings(*column.default_bindings, *encoded.mutable_default_bindings());
  append_value(*encoded.mutable_missing_value(), column.missing_value);
}

Column decode_column(const proto::Column& encoded) {
  std::string_view missing_value = encoded.missing_value();
  Column column{.name = encoded.name(),
                .type = decode_type(encoded.type()),
                .is_not_null = encoded.is_not_null(),
                .default_text = encoded.default_text(),
                .identity = static_cast<Identity>(encoded.identity()),
                .is_hidden = encoded.is_hidden(),
                .missing_value = consume_value(missing_value),
                .sequence_id = encoded.sequence_id(),
                .is_not_null_inherited = encoded.is_not_null_inherited(),
                .domain_name = encoded.domain_name()};
  if (column.type.is_user_defined()) column.enum_definition = get_enum_type(column.type.id);
  if (encoded.has_generated_value())
    column.generated_value = decode_expression(encoded.generated_value());
  if (encoded.has_default_value())
    column.default_value = decode_expression(encoded.default_value());
  if (encoded.has_default_bindings())
    column.default_bindings = decode_name_bindings(encoded.default_bindings());
  return column;
}

void encode_index(const Index& index, proto::Index& encoded) {
  encoded.set_name(index.name);
  encoded.set_key_space(static_cast<std::uint64_t>(index.key_space));
  encoded.mutable_columns()->Add(index.columns.begin(), index.columns.end());
  encoded.set_is_unique(index.is_unique);
  encoded.set_is_constraint(index.is_constraint);
  encoded.set_is_primary(index.is_primary);
  encoded.set_descending_mask(index.order.descending_mask);
  encoded.set_nulls_first_mask(index.order.nulls_first_mask);
  encoded.set_state(static_cast<std::uint32_t>(index.state));
  for (const StoredExpression& expression : index.expressions) {
    encode_stored_expression(expression, *encoded.add_expressions());
  }
  if (index.predicate) encode_stored_expression(*index.predicate, *encoded.mutable_predicate());
  encode_list(index.included_columns, *encoded.mutable_included_columns());
  encoded.set_global_site_count(index.global_site_count);
  encoded.set_is_exclusion(index.is_exclusion);
  if (index.overlap_position) encoded.set_overlap_position(*index.overlap_position);
}

Index decode_index(const proto::Index& encoded) {
  Index index{.name = encoded.name(),
              .key_space = KeySpace{encoded.key_space()},
              .columns = {encoded.columns().begin(), encoded.columns().end()},
              .is_unique = encoded.is_unique(),
              .is_constraint = encoded.is_constraint(),
              .state = static_cast<IndexState>(encoded.state()),
              .is_primary = encoded.is_primary(),
              .order = {encoded.descending_mask(), encoded.nulls_first_mask()},
              .included_columns = decode_list(encoded.included_columns()),
              .global_site_count = encoded.global_site_count(),
              .is_exclusion = encoded.is_exclusion()};
  if (encoded.has_overlap_position()) index.overlap_position = encoded.overlap_position();
  for (const auto& expression : encoded.expressions()) {
    index.expressions.push_back(decode_stored_expression(expression));
  }
  if (encoded.has_predicate()) index.predicate = decode_stored_expression(encoded.predicate());
  return index;
}

void encode_pending_change(const PendingChange& pending, proto::PendingChange& encoded) {
  encoded.set_job_id(static_cast<std::uint64_t>(pending.job_id));
  encoded.set_index_count(pending.index_count);
  encoded.set_foreign_key_count(pending.foreign_key_count);
  for (const PendingCheck& check : pending.checks) {
    proto::PendingCheck& encoded_check = *encoded.add_checks();
    encode_check(check.check, *encoded_check.mutable_check());
    encoded_check.set_column_name(check.column_name);
    encoded_check.set_violation_message(check.violation_message);
  }
  encode_list(pending.validated_key_ids, *encoded.mutable_validated_key_ids());
  if (!pending.shadow) return;
  proto::ShadowTable& shadow = *encoded.mutable_shadow();
  shadow.set_table(encode_table(pending.shadow->table));
  shadow.set_moves_rows(pending.shadow->moves_rows);
  for (const Expression& value : pending.shadow->values)
    encode_expression(value, *shadow.add_values());
  shadow.set_key_map(static_cast<std::uint64_t>(pending.shadow->key_map));
  encode_list(pending.shadow->input_columns, *shadow.mutable_input_columns());
  encode_environment(pending.shadow->environment, *shadow.mutable_environment());
}

PendingChange decode_pending_change(const proto::PendingChange& encoded) {
  PendingChange pending{.job_id = JobId{encoded.job_id()},
                        .index_count = encoded.index_count(),
                        .foreign_key_count = encoded.foreign_key_count(),
                        .validated_key_ids = decode_list(encoded.validated_key_ids())};
  for (const proto::PendingCheck& check : encoded.checks()) {
    pending.checks.push_back(
        {decode_check(check.check()), check.column_name(), check.violation_message()});
  }
  if (!encoded.has_shadow()) return pending;
  const proto::ShadowTable& shadow = encoded.shadow();
  pending.shadow = {.table = decode_table(shadow.table()),
                    .moves_rows = shadow.moves_rows(),
                    .key_map = KeySpace{shadow.key_map()},
                    .input_columns = decode_list(shadow.input_columns()),
                    .environment = decode_environment(shadow.environment())};
  for (const proto::Expression& value : shadow.values())
    pending.shadow->values.push_back(decode_expression(value));
  return pending;
}

// Throws Error if a key or a trigger of `table` names a column that it lacks.
void check_column_positions(const Table& table) {
  const auto check_list = [&](std::span<const std::uint32_t> positions,
                              std::size_t expression_count = 0) {
    for (const std::uint32_t position : positions) {
      if (position >= table.columns.size() &&
          position - first_expression_column >= expression_count)
        throw_malformed_encoding();
    }
  };
  for (const Index& index : table.indexes) {
    if (index.columns.empty()) throw_malformed_encoding();
    check_list(index.columns, index.expressions.size());
  }
  check_list(table.get_primary_key().columns);
  check_list(table.referenced_columns);
  for (const ForeignKey& key : table.foreign_keys) check_list(key.columns);
  for (const Trigger& trigger : table.triggers) check_list(trigger.columns);
}

}  // namespace

std::optional<std::uint32_t> Table::find_column(std::string_view column_name) const {
  for (std::uint32_t position = 0; position < columns.size(); ++position) {
    if (!columns[position].is_hidden && columns[position].name == column_name) return position;
  }
  return std::nullopt;
}

std::vector<std::uint32_t> get_used_columns(const Expression& expression) {
  std::vector<std::uint32_t> columns;
  visit_nodes(expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::column && std::ranges::count(columns, node.index) == 0) {
      columns.push_back(node.index);
    }
  });
  return columns;
}

std::optional<std::uint32_t> Table::find_unique_index(
    std::span<const std::uint32_t> key_columns) const {
  for (std::uint32_t position = 0; position < indexes.size(); ++position) {
    const Index& index = indexes[position];
    if (index.is_unique && index.is_plain() && index.state != IndexState::building &&
        std::ranges::is_permutation(index.columns, key_columns)) {
      return position;
    }
  }
  return std::nullopt;
}

bool Table::has_constraint(std::string_view constraint_name) const {
  return std::ranges::count(foreign_keys, constraint_name, &ForeignKey::name) != 0 ||
         std::ranges::any_of(checks,
                             [&](const CheckConstraint& check) {
                               return check.name == constraint_name && check.domain_name.empty();
                             }) ||
         std::ranges::any_of(indexes, [&](const Index& index) {
           return index.name == constraint_name && index.is_constraint;
         });
}

bool Trigger::uses_column(std::uint32_t column) const {
  return std::ranges::count(columns, column) != 0 ||
         (condition &&
          std::ranges::any_of(get_used_columns(condition->value), [&](std::uint32_t used) {
            return used % first_expression_column == column;
          }));
}

void visit_expressions(Table& table, absl::FunctionRef<void(Expression&, std::string&)> visitor) {
  for (Column& column : table.columns) {
    if (column.default_value) visitor(*column.default_value, column.default_text);
    if (column.generated_value) visitor(*column.generated_value, column.default_text);
  }
  for (CheckConstraint& check : table.checks) visitor(check.condition, check.text);
  for (Index& index : table.indexes) {
    for (auto& [value, text] : index.expressions) visitor(value, text);
    if (index.predicate) visitor(index.predicate->value, index.predicate->text);
  }
  for (Trigger& trigger : table.triggers) {
    if (trigger.condition) visitor(trigger.condition->value, trigger.condition->text);
  }
  if (table.expiry) visitor(table.expiry->value, table.expiry->text);
}

std::vector<Expression> Index::list_keys(const Table& table) const {
  std::vector<Expression> keys;
  keys.reserve(columns.size());
  for (const std::uint32_t column : columns) {
    keys.push_back(column < first_expression_column
                       ? make_column(column, table.columns[column].type)
                       : expressions[column - first_expression_column].value);
  }
  return keys;
}

bool Index::is_searchable() const {
  bool has_changed_cast = false;
  const auto find_cast = [&](const Expression& node) {
    has_changed_cast |= node.kind == ExpressionKind::cast && node.type.id == TypeId::name &&
                        node.arguments[0].type.id == TypeId::boolean;
  };
  for (const StoredExpression& key : expressions) visit_nodes(key.value, find_cast);
  if (predicate) visit_nodes(predicate->value, find_cast);
  return state != IndexState::building && !has_changed_cast;
}

bool Index::covers_rows(std::span<const Expression> conditions) const {
  return !predicate ||
         std::ranges::all_of(split_conjuncts(predicate->value), [&](const Expression* required) {
           const bool is_not_null_test = required->kind == ExpressionKind::logical_not &&
                                         required->arguments[0].kind == ExpressionKind::is_null;
           return std::ranges::any_of(conditions, [&](const Expression& condition) {
             const bool is_comparison = condition.kind >= ExpressionKind::equal &&
                                        condition.kind <= ExpressionKind::greater_or_equal;
             return are_equal_expressions(condition, *required) ||
                    (is_not_null_test && is_comparison &&
                     std::ranges::count(condition.arguments, required->arguments[0].arguments[0]) !=
                         0);
           });
         });
}

std::vector<std::uint32_t> Index::list_used_columns() const {
  std::vector<std::uint32_t> used = columns;
  std::erase_if(used, [](std::uint32_t column) { return column >= first_expression_column; });
  for (const StoredExpression& key : expressions)
    std::ranges::copy(get_used_columns(key.value), std::back_inserter(used));
  if (predicate) std::ranges::copy(get_used_columns(predicate->value), std::back_inserter(used));
  return used;
}

bool Index::uses_column(std::uint32_t column) const {
  return std::ranges::count(list_used_columns(), column) != 0;
}

void remove_default(Column& column) {
  column.identity = Identity::none;
  column.sequence_id = 0;
  column.default_value.reset();
  column.domain_name.clear();
  if (!column.generated_value) column.default_text.clear();
}

Column make_hidden_key_column() {
  return {.name = "row_id",
          .type = TypeId::uuid,
          .is_not_null = true,
          .default_value = make_call(row_id_function_name, {}),
          .is_hidden = true};
}

std::string encode_table(const Table& table) {
  proto::Table encoded;
  encoded.set_id(table.id);
  encoded.set_version(table.version);
  encoded.set_name(table.name);
  for (const Column& column : table.columns) encode_column(column, *encoded.add_columns());
  for (const Index& index : table.indexes) encode_index(index, *encoded.add_indexes());
  for (const CheckConstraint& check : table.checks) encode_check(check, *encoded.add_checks());
  for (const ForeignKey& key : table.foreign_keys)
    encode_foreign_key(key, *encoded.add_foreign_keys());
  encode_list(table.referencing_key_ids, *encoded.mutable_referencing_key_ids());
  encode_list(table.referenced_columns, *encoded.mutable_referenced_columns());
  for (const Trigger& trigger : table.triggers) encode_trigger(trigger, *encoded.add_triggers());
  encoded.set_fixed_site(table.fixed_site);
  encoded.set_indexed_table_name(table.indexed_table_name);
  encoded.set_is_mirrored(table.is_mirrored);
  encoded.set_is_replicated(table.is_replicated);
  encoded.set_original_key_space(static_cast<std::uint64_t>(table.original_key_space));
  if (table.pending) encode_pending_change(*table.pending, *encoded.mutable_pending());
  encoded.set_feed_id(table.feed_id);
  encoded.set_commit_action(static_cast<std::uint32_t>(table.commit_action));
  encoded.set_database_id(static_cast<std::uint32_t>(table.database_id));
  if (table.expiry) encode_stored_expression(*table.expiry, *encoded.mutable_expiry());
  return serialize_descriptor(encoded);
}

Table decode_table(std::string_view row) {
  const auto encoded = parse_descriptor<proto::Table>(row);
  Table table{.id = encoded.id(),
              .version = encoded.version(),
              .name = encoded.name(),
              .fixed_site = encoded.fixed_site(),
              .is_mirrored = encoded.is_mirrored(),
              .is_replicated = encoded.is_replicated(),
              .original_key_space = KeySpace{encoded.original_key_space()}};
  for (const auto& column : encoded.columns()) table.columns.push_back(decode_column(column));
  for (const auto& index : encoded.indexes()) table.indexes.push_back(decode_index(index));
  if (table.indexes.empty()) throw_malformed_encoding();
  // A descriptor may lack is_primary on the index that holds the rows.
  table.indexes[0].is_primary = table.indexes[0].is_constraint;
  for (const auto& check : encoded.checks()) table.checks.push_back(decode_check(check));
  for (const auto& key : encoded.foreign_keys())
    table.foreign_keys.push_back(decode_foreign_key(key));
  table.referencing_key_ids = decode_list(encoded.referencing_key_ids());
  table.referenced_columns = decode_list(encoded.referenced_columns());
  table.indexed_table_name = encoded.indexed_table_name();
  for (const auto& trigger : encoded.triggers()) table.triggers.push_back(decode_trigger(trigger));
  if (encoded.has_pending()) {
    PendingChange pending = decode_pending_change(encoded.pending());
    // Release 0.4.0 could remove a foreign key without counting that.
    pending.foreign_key_count =
        std::min<std::uint32_t>(pending.foreign_key_count, table.foreign_keys.size());
    table.pending = std::make_shared<const PendingChange>(std::move(pending));
  }
  table.feed_id = encoded.feed_id();
  table.commit_action = static_cast<CommitAction>(encoded.commit_action());
  table.database_id = DatabaseId{encoded.database_id()};
  if (encoded.has_expiry()) table.expiry = decode_stored_expression(encoded.expiry());
  check_column_positions(table);
  return table;
}

std::string encode_routine(const Routine& routine) {
  proto::Routine encoded;
  encoded.set_name(routine.name);
  encoded.set_is_procedure(routine.is_procedure);
  for (const RoutineParameter& parameter : routine.parameters) {
    proto::RoutineParameter& encoded_parameter = *encoded.add_parameters();
    encoded_parameter.set_name(parameter.name);
    encode_type(parameter.type, *encoded_parameter.mutable_type());
  }
  encoded.set_definition(routine.definition);
  if (routine.bindings) encode_name_bindings(*routine.bindings, *encoded.mutable_bindings());
  if (routine.header) {
    proto::RoutineHeader& header = *encoded.mutable_header();
    encode_name_bindings(routine.header->bindings, *header.mutable_bindings());
    for (const Type type : routine.header->result_types)
      encode_type(type, *header.add_result_types());
    for (const std::string& name : routine.header->domain_names) header.add_domain_names(name);
    header.set_is_catalog_overload(routine.header->is_catalog_overload);
  }
  return serialize_descriptor(encoded);
}

Routine decode_routine(std::string_view row) {
  const auto encoded = parse_descriptor<proto::Routine>(row);
  Routine routine{encoded.name(), encoded.is_procedure(), {}, encoded.definition()};
  for (const auto& parameter : encoded.parameters()) {
    routine.parameters.push_back({parameter.name(), decode_type(parameter.type())});
  }
  if (encoded.has_bindings()) routine.bindings = decode_name_bindings(encoded.bindings());
  if (encoded.has_header()) {
    routine.header = {decode_name_bindings(encoded.header().bindings())};
    for (const proto::Type& type : encoded.header().result_types())
      routine.header->result_types.push_back(decode_type(type));
    for (const std::string& name : encoded.header().domain_names())
      routine.header->domain_names.push_back(name);
    routine.header->is_catalog_overload = encoded.header().is_catalog_overload();
  }
  return routine;
}

std::string encode_view(const View& view) {
  proto::View encoded;
  encoded.set_name(view.name);
  for (const ViewColumn& column : view.columns) {
    proto::RoutineParameter& encoded_column = *encoded.add_columns();
    encoded_column.set_name(column.name);
    encode_type(column.type, *encoded_column.mutable_type());
  }
  encoded.set_definition(view.definition);
  encode_name_bindings(view.bindings, *encoded.mutable_bindings());
  return serialize_descriptor(encoded);
}

View decode_view(std::string_view row) {
  const auto encoded = parse_descriptor<proto::View>(row);
  View view{encoded.name(), {}, encoded.definition(), decode_name_bindings(encoded.bindings())};
  for (const auto& column : encoded.columns()) {
    view.columns.push_back({column.name(), decode_type(column.type())});
  }
  return view;
}

User make_unrestricted_user(const User& user) {
  User unrestricted{user.name, user.password_verifier, user.is_administrator, user.can_login,
                    user.id};
  unrestricted.memberships = {{std::string(predefined_role::read_all_data)},
                              {std::string(predefined_role::write_all_data)}};
  return unrestricted;
}

std::string encode_user(const User& user) {
  proto::User encoded;
  encoded.set_name(user.name);
  encoded.set_password_verifier(user.password_verifier);
  encoded.set_is_administrator(user.is_administrator);
  encoded.set_can_login(user.can_login);
  encoded.set_id(user.id);
  if (user == make_unrestricted_user(user)) return serialize_descriptor(encoded);
  proto::RoleAttributes& attributes = *encoded.mutable_attributes();
  attributes.set_inherits_privileges(user.inherits_privileges);
  attributes.set_can_create_roles(user.can_create_roles);
  attributes.set_can_create_databases(user.can_create_databases);
  attributes.set_can_replicate(user.can_replicate);
  attributes.set_password_expiry(user.password_expiry);
  for (const Membership& membership : user.memberships) {
    proto::Membership& encoded_membership = *attributes.add_memberships();
    encoded_membership.set_role(membership.role);
    encoded_membership.set_has_admin_option(membership.has_admin_option);
  }
  for (const RoleSetting& setting : user.settings) {
    proto::RoleSetting& encoded_setting = *attributes.add_settings();
    encoded_setting.set_name(setting.name);
    encoded_setting.set_value(setting.value);
    if (setting.database_id)
      encoded_setting.set_database_id(static_cast<std::uint32_t>(*setting.database_id));
  }
  return serialize_descriptor(encoded);
}

User decode_user(std::string_view row) {
  const auto encoded = parse_descriptor<proto::User>(row);
  User user{encoded.name(), encoded.password_verifier(), encoded.is_administrator(),
            encoded.can_login(), encoded.id()};
  if (!encoded.has_attributes()) return make_unrestricted_user(user);
  const proto::RoleAttributes& attributes = encoded.attributes();
  user.inherits_privileges = attributes.inherits_privileges();
  user.can_create_roles = attributes.can_create_roles();
  user.can_create_databases = attributes.can_create_databases();
  user.can_replicate = attributes.can_replicate();
  user.password_expiry = attributes.password_expiry();
  for (const proto::Membership& membership : attributes.memberships()) {
    user.memberships.push_back({membership.role(), membership.has_admin_option()});
  }
  for (const proto::RoleSetting& setting : attributes.settings()) {
    user.settings.push_back({setting.name(), setting.value()});
    if (setting.has_database_id())
      user.settings.back().database_id = DatabaseId{setting.database_id()};
  }
  return user;
}

std::string encode_access(const Access& access) {
  proto::Access encoded;
  encoded.set_owner(access.owner);
  for (const Grant& grant : access.grants) {
    proto::Grant& encoded_grant = *encoded.add_grants();
    encoded_grant.set_grantee(grant.grantee);
    encoded_grant.set_grantor(grant.grantor);
    encoded_grant.set_privileges(grant.privileges);
    encoded_grant.set_grant_options(grant.grant_options);
    if (grant.column) encoded_grant.set_column(*grant.column);
  }
  return serialize_descriptor(encoded);
}

Access decode_access(std::string_view row) {
  const auto encoded = parse_descriptor<proto::Access>(row);
  Access access{encoded.owner()};
  for (const proto::Grant& grant : encoded.grants()) {
    access.grants.push_back({grant.grantee(), grant.grantor(), grant.privileges(),
                             grant.grant_options(),
                             grant.has_column() ? std::optional(grant.column()) : std::nullopt});
  }
  return access;
}

std::string encode_user_type(const UserType& type) {
  proto::UserType encoded;
  encoded.set_name(type.name);
  encoded.set_is_domain(type.is_domain);
  encode_column(type.column, *encoded.mutable_column());
  for (const CheckConstraint& check : type.checks) encode_check(check, *encoded.add_checks());
  return serialize_descriptor(encoded);
}

UserType decode_user_type(std::string_view row) {
  const auto encoded = parse_descriptor<proto::UserType>(row);
  UserType type{encoded.name(), encoded.is_domain(), decode_column(encoded.column())};
  for (const auto& check : encoded.checks()) type.checks.push_back(decode_check(check));
  return type;
}

std::string encode_object_record(const ObjectRecord& record) {
  proto::ObjectRecord encoded;
  encoded.set_oid(record.oid);
  encoded.set_comment(record.comment);
  encode_list(record.column_comments, *encoded.mutable_column_comments());
  return serialize_descriptor(encoded);
}

ObjectRecord decode_object_record(std::string_view row) {
  const auto encoded = parse_descriptor<proto::ObjectRecord>(row);
  return {encoded.oid(), encoded.comment(), decode_list(encoded.column_comments())};
}

}  // namespace interlock::sql
