#include "sql/catalog/descriptors.h"

#include "base/error.h"
#include "base/serialization.h"
#include "proto/catalog.pb.h"
#include "sql/catalog/role_privileges.h"
#include "sql/expression/expression_builder.h"
#include "sql/expression/row_id.h"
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

void encode_column(const Column& column, proto::Column& encoded) {
  encoded.set_name(column.name);
  encode_type(column.type, *encoded.mutable_type());
  encoded.set_is_not_null(column.is_not_null);
  if (column.default_value) {
    encode_expression(*column.default_value, *encoded.mutable_default_value());
  }
  encoded.set_default_text(column.default_text);
  encoded.set_identity(static_cast<std::uint32_t>(column.identity));
  encoded.set_sequence_id(column.sequence_id);
  encoded.set_is_hidden(column.is_hidden);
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
                .sequence_id = encoded.sequence_id()};
  if (encoded.has_default_value())
    column.default_value = decode_expression(encoded.default_value());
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
}

Index decode_index(const proto::Index& encoded) {
  return {.name = encoded.name(),
          .key_space = KeySpace{encoded.key_space()},
          .columns = {encoded.columns().begin(), encoded.columns().end()},
          .is_unique = encoded.is_unique(),
          .is_constraint = encoded.is_constraint(),
          .state = static_cast<IndexState>(encoded.state()),
          .is_primary = encoded.is_primary(),
          .order = {encoded.descending_mask(), encoded.nulls_first_mask()}};
}

}  // namespace

std::optional<std::uint32_t> Table::find_column(std::string_view column_name) const {
  for (std::uint32_t position = 0; position < columns.size(); ++position) {
    if (!columns[position].is_hidden && columns[position].name == column_name) return position;
  }
  return std::nullopt;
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
  for (const CheckConstraint& check : table.checks) {
    proto::CheckConstraint& encoded_check = *encoded.add_checks();
    encoded_check.set_name(check.name);
    encode_expression(check.condition, *encoded_check.mutable_condition());
    encoded_check.set_text(check.text);
  }
  encoded.set_fixed_site(table.fixed_site);
  encoded.set_is_mirrored(table.is_mirrored);
  encoded.set_is_replicated(table.is_replicated);
  return serialize_descriptor(encoded);
}

Table decode_table(std::string_view row) {
  const auto encoded = parse_descriptor<proto::Table>(row);
  Table table{.id = encoded.id(),
              .version = encoded.version(),
              .name = encoded.name(),
              .fixed_site = encoded.fixed_site(),
              .is_mirrored = encoded.is_mirrored(),
              .is_replicated = encoded.is_replicated()};
  for (const auto& column : encoded.columns()) table.columns.push_back(decode_column(column));
  for (const auto& index : encoded.indexes()) table.indexes.push_back(decode_index(index));
  // A descriptor may lack is_primary on the index that holds the rows.
  if (!table.indexes.empty()) table.indexes[0].is_primary = table.indexes[0].is_constraint;
  for (const auto& check : encoded.checks()) {
    table.checks.push_back({check.name(), decode_expression(check.condition()), check.text()});
  }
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
  return serialize_descriptor(encoded);
}

Routine decode_routine(std::string_view row) {
  const auto encoded = parse_descriptor<proto::Routine>(row);
  Routine routine{encoded.name(), encoded.is_procedure(), {}, encoded.definition()};
  for (const auto& parameter : encoded.parameters()) {
    routine.parameters.push_back({parameter.name(), decode_type(parameter.type())});
  }
  if (encoded.has_bindings()) routine.bindings = decode_name_bindings(encoded.bindings());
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

}  // namespace interlock::sql
