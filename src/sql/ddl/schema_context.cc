#include "sql/ddl/schema_context.h"

#include <algorithm>
#include <array>
#include <set>
#include <string>

#include "base/big_endian.h"
#include "sql/bind/query_parameters.h"
#include "sql/catalog/access.h"
#include "sql/catalog/catalog_history.h"
#include "sql/catalog/change_validation.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/objects.h"
#include "sql/catalog/pending_change.h"
#include "sql/catalog/role_privileges.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/global_keys.h"
#include "sql/ddl/online_change.h"
#include "sql/ddl/ownership.h"
#include "sql/ddl/sequence_commands.h"
#include "sql/ddl/temporary_commands.h"
#include "sql/execute/advisory_lock.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

// The tables that keep the rows of several sites after a forced recovery share a key space, and a
// change drops its ranges at every site. So only the last of them may drop it.
void keep_shared_key_spaces(const Catalog& catalog, CatalogChange& change) {
  if (change.dropped_ranges.empty()) return;
  std::set<std::string> prefixes;
  for (const auto& [name, table] : catalog.get_tables()) {
    if (!change.writes.contains(make_table_key(table->id)))
      prefixes.insert(get_key_range(table->get_primary_key().key_space).begin);
  }
  std::erase_if(change.dropped_ranges,
                [&](const kv::KeyRange& range) { return prefixes.contains(range.begin); });
}

std::shared_ptr<const Statement> prepare_text(std::string_view text,
                                              const PrepareEnvironment& environment) {
  try {
    return prepare_statement(parse_query(text).front(), environment, {});
  } catch (Error& error) {
    error.position = 0;  // It refers to text that the client has not seen.
    throw;
  }
}

proto::Precedence choose_precedence(const Node& node, bool is_superuser) {
  const proto::Precedence ordinary =
      is_superuser ? proto::PRECEDENCE_SUPERUSER : proto::PRECEDENCE_SCHEMA_CHANGE;
  const proto::Precedence revoking = is_superuser ? proto::PRECEDENCE_REVOCATION : ordinary;
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
    case PG_QUERY__NODE__NODE_DROP_OWNED_STMT:  // Any user can drop its own default privileges.
      return is_superuser ? revoking : proto::PRECEDENCE_UNPRIVILEGED;
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
    case PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT:
      return is_superuser ? ordinary : proto::PRECEDENCE_UNPRIVILEGED;
    case PG_QUERY__NODE__NODE_GRANT_STMT:
      return node.grant_stmt->is_grant != 0 ? ordinary : revoking;
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      return node.grant_role_stmt->is_grant != 0 ? ordinary : revoking;
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
      return revoking;
    default:
      return ordinary;
  }
}

void check_privileges(const Catalog& catalog, const std::string& role,
                      const PlanPrivileges& privileges,
                      const std::vector<std::string>& exempt_tables) {
  const auto is_exempt = [&](const RequiredPrivilege& required) {
    return required.object.kind == ObjectKind::table &&
           std::ranges::count(exempt_tables, required.object.name) != 0;
  };
  for (const RequiredPrivilege& required : privileges.required) {
    const auto needs_schema = [&](const RequiredPrivilege& other) {
      return other.object.kind != ObjectKind::schema && !is_exempt(other) &&
             catalog.split_name(other.object.name).schema == required.object.name;
    };
    const auto is_in_schema = [&](const std::string& table) {
      return catalog.split_name(table).schema == required.object.name;
    };
    if (is_exempt(required) || (required.object.kind == ObjectKind::schema &&
                                std::ranges::any_of(exempt_tables, is_in_schema) &&
                                std::ranges::none_of(privileges.required, needs_schema))) {
      continue;
    }
    RolePrivileges(catalog, required.role.value_or(role)).check_privilege(required);
  }
}

}  // namespace

SchemaContext::SchemaContext(StatementContext& session, const ParsedStatement& parsed,
                             const PrepareEnvironment& environment)
    : session_(session),
      parsed_(parsed),
      role_(environment.role.value_or(std::string(public_role))),
      checks_function_bodies_(environment.checks_function_bodies),
      run_access_statement_(environment.run_access_statement),
      query_parameters_(environment.query_parameters),
      catalog_(environment.catalog),
      bind_context_{*environment.catalog, *environment.system_objects, budget_, parsed.query} {
  // The nodes of an earlier release would bind a new definition under their own rules.
  if (session.get_cluster_version() < ClusterVersion::v5)
    bind_context_.binder_version = BinderVersion::v0;
}

std::uint64_t SchemaContext::draw_id() {
  const std::size_t index = drawn_ids_.size();
  return drawn_ids_.emplace_back(index < replayed_ids_.size()
                                     ? replayed_ids_[index]
                                     : session_.get_environment().draw_random_bits());
}

void SchemaContext::start_replay(std::vector<std::uint64_t> ids,
                                 std::function<void(TableEdit&&)> receive_edit) {
  replayed_ids_ = std::move(ids);
  receive_edit_ = std::move(receive_edit);
}

KeySpace SchemaContext::draw_key_space(const Table& table) {
  return make_key_space(draw_id(), table.is_temporary());
}

void SchemaContext::replace_key_space(const Table& table, Index& index) {
  index.key_space = draw_key_space(table);
  index.state = IndexState::ready;
  if (index.is_global()) index.global_site_count = session_.get_site_map().get_modulus();
}

const Table& SchemaContext::get_current_table(std::string_view name) const {
  if (const std::shared_ptr<const Table> table = catalog_->find_table(name)) return *table;
  throw_error(error_code::undefined_table, "relation \"{}\" does not exist", name);
}

bool SchemaContext::has_pending_sequence(std::uint64_t id) const {
  return std::ranges::count(pending_sequences_, id, &Sequence::id) != 0;
}

bool SchemaContext::has_relation(std::string_view name) const {
  if (catalog_->get_sequences().find_by_name(name) != nullptr ||
      std::ranges::count(pending_sequences_, name, &Sequence::name) != 0) {
    return true;
  }
  return catalog_->find_table(name) != nullptr || catalog_->find_indexed_table(name) != nullptr ||
         catalog_->find_view(name) != nullptr ||
         bind_context_.system_objects.find_table("", name) != nullptr;
}

bool SchemaContext::check_new_relation(std::string_view name, bool allows_existing) {
  if (!has_relation(name)) return true;
  if (!allows_existing) {
    throw_error(error_code::duplicate_table, "relation \"{}\" already exists", name);
  }
  session_.add_notice(fmt::format("relation \"{}\" already exists, skipping", name));
  return false;
}

Task<> SchemaContext::apply_change(RoundRunner& runner, CatalogChange change) {
  keep_shared_key_spaces(*catalog_, change);
  SiteOperations operations = co_await build_change_operations(change);
  Catalog after = catalog_->apply_change(change);
  co_await run_checks_of_removed_keys(*this, after);
  co_await runner.run_operations(std::move(operations), Continuation::more_rounds);
  set_catalog(std::move(after));
}

Task<StatementResult> SchemaContext::run_query(std::string text,
                                               std::vector<std::string> exempt_tables,
                                               std::shared_ptr<const Catalog> catalog,
                                               bool has_parameters) {
  PrepareEnvironment environment = make_environment();
  environment.query_parameters =
      has_parameters ? query_parameters_ : std::make_shared<QueryParameters>();
  if (catalog) environment.catalog = catalog;
  const std::shared_ptr<const Statement> statement = prepare_text(text, environment);
  check_plan_privileges(statement->get_description(), *environment.catalog, exempt_tables);
  Task<StatementResult> execution =
      statement->execute(session_, has_parameters ? parameter_values : Row());
  co_return co_await execution;
}

BindContext SchemaContext::make_query_context() {
  BindContext context = bind_context_;
  query_parameters_->declare_in(context);
  return context;
}

void SchemaContext::check_plan_privileges(const StatementDescription& plan, const Catalog& catalog,
                                          const std::vector<std::string>& exempt_tables) const {
  if (plan.privileges) check_privileges(catalog, role_, *plan.privileges, exempt_tables);
}

Task<> SchemaContext::run_access_statement(ParsedStatement parsed) {
  refuse_if(!run_access_statement_, "changing an owner in this statement");
  Task<Catalog> change = run_access_statement_(session_, std::move(parsed));
  Catalog catalog = co_await change;
  set_catalog(std::move(catalog));
}

PrepareEnvironment SchemaContext::make_environment() const {
  return {.catalog = catalog_,
          .system_objects = &bind_context_.system_objects,
          .role = role_,
          .run_access_statement = run_access_statement_,
          .is_nested = true,
          .checks_function_bodies = checks_function_bodies_};
}

std::shared_ptr<const Table> SchemaContext::complete_change(CatalogChange& change) {
  std::shared_ptr<const Table> busy_table =
      is_change_complete ? find_busy_table(*catalog_, change) : add_implied_changes(change);
  if (busy_table) return busy_table;
  validate_catalog_change(*catalog_, change);
  catalog_->check_size(change);
  return nullptr;
}

// A pending change refers to the parts of its table by position. So once a step has altered a busy
// table, no later step may read it.
std::shared_ptr<const Table> SchemaContext::add_implied_changes(CatalogChange& change) {
  if (!is_load) check_change_permitted(*this, change);
  if (auto busy_table = find_busy_table(*catalog_, change)) return busy_table;
  const auto update_temporary = [](SchemaContext& context, CatalogChange& updated) {
    update_temporary_objects(context.get_catalog(), updated);
  };
  for (const auto update_objects : std::to_array<void (*)(SchemaContext&, CatalogChange&)>(
           {update_sequences, update_temporary, update_foreign_keys, update_entry_tables,
            update_arbiter_names, update_dependents, update_triggers})) {
    update_objects(*this, change);
    if (auto busy_table = find_busy_table(*catalog_, change)) return busy_table;
  }
  if (catalog_->has_temporary_objects()) update_temporary_objects(*catalog_, change);
  update_object_records(*catalog_, change,
                        get_node().node_case == PG_QUERY__NODE__NODE_RENAME_STMT);
  update_access(*this, change);
  update_relation_names(*catalog_, session_.get_cluster_version(), change);
  return nullptr;
}

Task<SiteOperations> SchemaContext::build_change_operations(CatalogChange& change) {
  if (const DatabaseId database = catalog_->get_database_id(); database != initial_database) {
    refuse_if(session_.get_cluster_version() < ClusterVersion::v5,
              "a schema change in this database before cluster version 5");
    if (std::ranges::count(catalog_->list_database_ids(), database) == 0)
      throw Error(error_code::invalid_catalog_name, "the database of this session was dropped");
  }
  if (const std::shared_ptr<const Table> busy_table = complete_change(change))
    co_await wait_for_pending_change(*this, busy_table);
  CatalogChange temporary = extract_temporary_writes(change);
  refuse_if(!temporary.writes.empty() && session_.get_cluster_version() < ClusterVersion::v5,
            "a temporary object before cluster version 5");
  const auto is_in_catalog = [](const auto& write) {
    return get_catalog_row_kind(write.first).has_value();
  };
  SiteOperations operations;
  if (temporary.writes.empty() || std::ranges::any_of(change.writes, is_in_catalog)) {
    operations = co_await build_shared_operations(change);
  } else {
    change.version = catalog_->get_version();
    temporary.dropped_ranges = change.dropped_ranges;
  }
  if (!temporary.writes.empty()) {
    operations.push_back({session_.get_home_site(), make_write_operation(encode_temporary_writes(
                                                        temporary, session_.get_session_key()))});
  }
  change.writes.merge(temporary.writes);
  co_return operations;
}

// True if an earlier change of the transaction has locked the catalog at every site, and `change`
// only replaces what the transaction has created or changed. So no site can delay or refuse it.
bool SchemaContext::holds_locks(const CatalogChange& change) const {
  const std::shared_ptr<const Catalog> committed = session_.find_catalog_before_changes();
  if (!committed || committed->get_database_id() != catalog_->get_database_id()) return false;
  return std::ranges::all_of(change.writes, [&](const auto& write) {
    const std::optional<CatalogRowKind> kind = get_catalog_row_kind(write.first);
    if (!kind) return true;
    const std::string_view suffix = get_catalog_key_suffix(write.first);
    switch (*kind) {
      case CatalogRowKind::table: {
        const auto original = committed->find_table_by_id(load_big_endian(suffix));
        const auto current = original ? catalog_->find_table_by_id(original->id) : nullptr;
        return !current || current->version != original->version;
      }
      case CatalogRowKind::view:
        return !committed->find_view(suffix);
      case CatalogRowKind::routine:
        return !committed->find_routine(suffix);
      case CatalogRowKind::sequence:
        return !committed->get_sequences().find_by_id(load_big_endian(suffix));
      default:
        return kind != CatalogRowKind::user;
    }
  });
}

Task<SiteOperations> SchemaContext::build_shared_operations(CatalogChange& change) {
  change.version = catalog_->make_next_version(draw_id());
  add_history_row(*catalog_, change);
  if (session_.is_whole_transaction()) change.writes[make_standalone_marker_key()] = std::nullopt;
  proto::Operation operation = make_catalog_change_operation(*catalog_, change);
  operation.set_precedence(
      choose_precedence(get_node(), RolePrivileges(*catalog_, role_).is_superuser()));
  // Such a change travels with the next round to each site.
  operation.set_is_deferrable(holds_locks(change));
  std::vector<std::shared_ptr<const Table>> leasable_tables;
  for (const auto& [name, table] : catalog_->get_tables()) {
    if (!operation.is_deferrable() && change.writes.contains(make_table_version_key(table->id)))
      leasable_tables.push_back(table);
  }
  if (!leasable_tables.empty()) {
    Task<> wait = session_.wait_for_table_leases(leasable_tables);
    co_await wait;
  }
  // It follows that wait, which must block no other change.
  co_await session_.lock_schema(catalog_->get_version(), operation.precedence());
  SiteOperations operations;
  for (const SiteId site : session_.get_site_map().get_catalog_sites()) {
    for (const std::shared_ptr<const Table>& table : leasable_tables) {
      operations.push_back(
          {site, make_table_lease_operation(AdvisoryLockRequest::Action::exclude, table->id,
                                            session_.get_process_id())});
    }
    operations.push_back({site, operation});
  }
  co_return operations;
}

void SchemaContext::set_catalog(Catalog catalog) {
  if (catalog.get_database_id() != catalog_->get_database_id())
    catalog = catalog.select_database(catalog_->get_database_id());
  if (!catalog.get_temporary_rows() &&
      catalog_->has_temporary_objects()) {  // It was read from a site.
    catalog = attach_temporary_objects(
        catalog, {catalog_->get_temporary_rows(),
                  std::make_shared<const Catalog>(catalog_->remove_temporary_objects())});
  }
  catalog_ = std::make_shared<const Catalog>(std::move(catalog));
  session_.set_transaction_catalog(catalog_);
}

std::string SchemaContext::make_relation_name(const PgQuery__RangeVar& relation) const {
  refuse_if(std::string_view(relation.relpersistence) == "u", "an UNLOGGED table");
  QualifiedName name = get_qualified_name(relation);
  if (std::string_view(relation.relpersistence) == "t") {
    if (!name.schema.empty() && name.schema != temporary_schema) {
      throw Error(error_code::invalid_table_definition,
                  "cannot create temporary relation in non-temporary schema");
    }
    name.schema = temporary_schema;
  }
  return catalog_->make_new_name(name);
}

}  // namespace interlock::sql
