#include "sql/ddl/sequence_commands.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "sql/bind/write_binder.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/sequence_move.h"
#include "sql/catalog/sequence_suspension.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/sequence_options.h"
#include "sql/execute/sequence_counters.h"
#include "sql/parse/quoting.h"
#include "sql/parse/relation_name.h"
#include "sql/types/cast.h"

namespace interlock::sql {
namespace {

// Returns null, after a notice, if there is none and `allows_missing`.
SequenceSet::Pointer find_sequence(SchemaContext& context, std::string_view name,
                                   bool allows_missing) {
  if (auto sequence = context.get_catalog().get_sequences().find_by_name(name)) return sequence;
  if (context.has_relation(name))
    throw_error(error_code::wrong_object_type, "\"{}\" is not a sequence", name);
  if (!allows_missing)
    throw_error(error_code::undefined_table, "relation \"{}\" does not exist", name);
  context.get_session().add_notice(fmt::format("relation \"{}\" does not exist, skipping", name));
  return nullptr;
}

std::string format_default(const SchemaContext& context, const Sequence& sequence) {
  std::string literal;
  for (const char character : context.get_catalog().format_qualified_name(sequence.name))
    literal.append(character == '\'' ? 2 : 1, character);
  return fmt::format("nextval('{}'::regclass)", literal);
}

const Table* find_table(const Catalog& catalog, std::uint64_t id) {
  for (const auto& [name, table] : catalog.get_tables()) {
    if (table->id == id) return table.get();
  }
  return nullptr;
}

void clear_sequence(Column& column) {
  column.identity = Identity::none;
  column.sequence_id = 0;
  column.default_text.clear();
}

void start_counter(SchemaContext& context, Sequence& sequence, const Table* owner,
                   std::int64_t value) {
  check_sequence_bounds(sequence, "RESTART", value);
  const StatementContext& session = context.get_session();
  const bool is_fixed = owner != nullptr && owner->fixed_site != 0;
  sequence.counter_key = make_sequence_key(context.draw_id(), 0);
  sequence.choose_layout(owner, session.get_site_map().get_sites(SiteRole::inserts));
  sequence.origin =
      sequence.make_origin(value, false, is_fixed ? owner->fixed_site : session.get_home_site());
  if (session.get_cluster_version() >= ClusterVersion::v5)
    limit_block_size(sequence, sequence.block_size, sequence.origin);
}

// Calls `edit` for each column that takes its values from `sequence`, and stores their tables.
template <typename Edit>
void edit_users(SchemaContext& context, const Catalog& catalog, const Sequence& sequence,
                CatalogChange& change, const Edit& edit) {
  for (const auto& [name, table] : catalog.get_tables()) {
    std::optional<Table> edited;
    for (std::uint32_t position = 0; position < table->columns.size(); ++position) {
      if (table->columns[position].identity == Identity::none ||
          get_sequence_id(*table, position) != sequence.id)
        continue;
      if (!edited) edited = *table;
      edit(*edited, edited->columns[position]);
    }
    if (!edited || encode_table(*edited) == encode_table(*table)) continue;
    edited->version = context.draw_id();
    change.put_table(*edited);
  }
}

Task<> store_sequence(SchemaContext& context, Sequence sequence) {
  CatalogChange change;
  edit_users(context, context.get_catalog(), sequence, change, [&](const Table&, Column& column) {
    column.sequence_id = sequence.id;
    if (!column.default_text.empty()) column.default_text = format_default(context, sequence);
  });
  context.put_sequence(std::move(sequence));
  return context.apply_change(context.get_session(), std::move(change));
}

// Returns the owner, or null.
const Table* apply_owner_option(SchemaContext& context, Sequence& sequence, NodeList options) {
  const PgQuery__DefElem* option = find_option(options, "owned_by");
  if (option == nullptr) return find_table(context.get_catalog(), sequence.owner_table_id);
  refuse_if(sequence.is_identity, "changing the ownership of an identity sequence");
  const NodeList names = get_items(*option->arg);
  if (names.size() == 1) {
    if (get_string(*names[0]) != "none")
      throw Error(error_code::syntax_error, "invalid OWNED BY option");
    sequence.owner_table_id = 0;
    return nullptr;
  }
  const Table& owner = context.get_current_table(
      context.resolve_name(NameKind::relation, names.first(names.size() - 1)));
  sequence.owner_table_id = owner.id;
  sequence.owner_column = resolve_column(owner, get_string(*names.back()));
  return &owner;
}

// Stops the sites from handing out values until the transaction ends, and then reads how far they
// have come. Locks on the counters themselves would outlive a ROLLBACK TO, and block nextval().
Task<std::vector<proto::CounterState>> read_counters(SchemaContext& context,
                                                     const Sequence& sequence) {
  StatementContext& session = context.get_session();
  CatalogChange lock;
  lock.writes[sequence.defining_key] = sequence.defining_row;
  Task<> locking = context.apply_change(session, std::move(lock));
  co_await locking;

  proto::CounterCommand command;
  command.set_key(sequence.counter_key);
  std::vector<SiteOperations> rounds(1);
  for (const SiteId site : sequence.get_counter_sites())
    rounds[0].push_back({site, make_counter_operation(command)});
  const AutonomousResults results = co_await session.run_autonomous_transactions(std::move(rounds));
  if (!results[0].has_value()) {
    throw_error(error_code::serialization_failure, "could not read the counters of sequence \"{}\"",
                sequence.name);
  }
  std::vector<proto::CounterState> counters;
  for (const proto::OperationResult& result : *results[0])
    counters.push_back(decode_counter_state(result));
  co_return counters;
}

// True if each counter position that has a value in `original` has the same one in `altered`.
bool has_same_values(const Sequence& original, const Sequence& altered) {
  if (altered.increment != original.increment || altered.is_cycling != original.is_cycling)
    return false;
  return original.is_cycling
             ? altered.min_value == original.min_value && altered.max_value == original.max_value
             : altered.min_value <= original.min_value && altered.max_value >= original.max_value;
}

[[noreturn]] void throw_suspension_error(const Sequence& sequence) {
  Error error(error_code::object_not_in_prerequisite_state,
              fmt::format("cannot change the values of sequence \"{}\", which may have lost its "
                          "position in a forced recovery",
                          sequence.name));
  error.hint =
      "Add RESTART, or first call setval(), with a value beyond all that the sequence has "
      "handed out.";
  throw error;
}

// Moves `sequence` to new counters, which continue the old ones unless `options` restart it.
// A suspended counter has no known last value to continue from, so then the old counters stay.
Task<> apply_alteration(SchemaContext& context, Sequence& sequence, NodeList options) {
  const Sequence original =
      resolve_site_count(sequence, context.get_session().get_site_map().get_founding_site_count());
  const std::optional<std::int64_t> restart = apply_sequence_options(sequence, options, false);
  if (restart == original.start) {
    start_counter(context, sequence, apply_owner_option(context, sequence, options), *restart);
    co_return;
  }
  if (restart) check_sequence_bounds(sequence, "RESTART", *restart);
  const std::vector<proto::CounterState> counters = co_await read_counters(context, original);
  if (!restart && has_suspended_counter(counters)) {
    if (!has_same_values(original, sequence)) throw_suspension_error(sequence);
    sequence.site_count = original.site_count;
    apply_owner_option(context, sequence, options);
    co_return;
  }
  start_counter(context, sequence, apply_owner_option(context, sequence, options), sequence.start);
  const StatementContext& session = context.get_session();
  const SequenceMovePlanner planner(original, counters, session.get_home_site(),
                                    session.get_cluster_version() >= ClusterVersion::v5);
  sequence.origin = planner.plan_alteration(sequence, restart);
  check_sequence_bounds(sequence, "RESTART", sequence.origin.value());
}

void drop_defaults(SchemaContext& context, const Sequence& sequence, CatalogChange& change) {
  const Catalog catalog = context.get_catalog().apply_change(change);
  edit_users(context, catalog, sequence, change, [&](const Table& table, Column& column) {
    const std::string dependent =
        fmt::format("default value for column {} of table {}", column.name, table.name);
    if (column.default_text.empty() || !has_cascade(context.get_node())) {
      Error error(
          error_code::dependent_objects_still_exist,
          fmt::format("cannot drop sequence {} because other objects depend on it", sequence.name));
      error.detail =
          fmt::format("Column {} of table {} takes its values from it.", column.name, table.name);
      throw error;
    }
    context.get_session().add_notice("drop cascades to " + dependent);
    clear_sequence(column);
  });
}

// True if `change` drops the column that owns `sequence`, or that column's identity.
bool drops_owner(const CatalogChange& change, const Sequence& sequence) {
  const auto write = change.writes.find(make_table_key(sequence.owner_table_id));
  if (sequence.owner_table_id == 0 || write == change.writes.end()) return false;
  if (!write->second) return true;
  const Table table = decode_table(*write->second);
  const Column& column = table.columns[sequence.owner_column];
  return column.is_hidden ||
         (sequence.is_identity && (column.identity == Identity::none ||
                                   get_sequence_id(table, sequence.owner_column) != sequence.id));
}

}  // namespace

Task<> create_sequence(SchemaContext& context) {
  const PgQuery__CreateSeqStmt& node = *context.get_node().create_seq_stmt;
  const NodeList options(node.options, node.n_options);
  const std::string name = context.make_relation_name(*node.sequence);
  Sequence sequence{.id = context.draw_object_id(name),
                    .name = name,
                    .database_id = context.get_catalog().get_database_id()};
  if (!context.check_new_relation(sequence.name, node.if_not_exists != 0)) co_return;
  const std::optional<std::int64_t> restart = apply_sequence_options(sequence, options, true);
  const Table* owner = apply_owner_option(context, sequence, options);
  start_counter(context, sequence, owner, restart.value_or(sequence.start));
  Task<> storing = store_sequence(context, std::move(sequence));
  co_await storing;
}

Task<> alter_sequence(SchemaContext& context) {
  const PgQuery__AlterSeqStmt& node = *context.get_node().alter_seq_stmt;
  const auto original =
      find_sequence(context, context.resolve_relation(*node.sequence), node.missing_ok != 0);
  if (original == nullptr) co_return;
  Sequence sequence = *original;
  const NodeList options(node.options, node.n_options);
  co_await apply_alteration(context, sequence, options);
  Task<> storing = store_sequence(context, std::move(sequence));
  co_await storing;
}

Task<> rename_sequence(SchemaContext& context) {
  const PgQuery__RenameStmt& node = *context.get_node().rename_stmt;
  const auto original =
      find_sequence(context, context.resolve_relation(*node.relation), node.missing_ok != 0);
  if (original == nullptr) co_return;
  Task<> renaming = set_sequence_name(
      context, original->id, context.get_catalog().make_sibling_name(original->name, node.newname));
  co_await renaming;
}

Task<> set_sequence_name(SchemaContext& context, std::uint64_t id, std::string name) {
  context.check_new_relation(name, false);
  Sequence sequence =
      resolve_site_count(*context.get_catalog().get_sequences().find_by_id(id),
                         context.get_session().get_site_map().get_founding_site_count());
  sequence.name = std::move(name);
  return store_sequence(context, std::move(sequence));
}

void add_sequence_drop(SchemaContext& context, const Sequence& sequence, CatalogChange& change) {
  drop_defaults(context, sequence, change);
  change.drop_sequence(sequence);
}

Task<> drop_sequences(SchemaContext& context) {
  const PgQuery__DropStmt& node = *context.get_node().drop_stmt;
  CatalogChange change;
  for (const Node* object : NodeList(node.objects, node.n_objects)) {
    const auto sequence =
        find_sequence(context, context.resolve_name(NameKind::relation, get_items(*object)),
                      node.missing_ok != 0);
    if (sequence != nullptr) add_sequence_drop(context, *sequence, change);
  }
  if (change.writes.empty()) co_return;
  Task<> applying = context.apply_change(context.get_session(), std::move(change));
  co_await applying;
}

void add_owned_sequence(SchemaContext& context, Table& table, std::uint32_t position,
                        std::string name, NodeList options, bool is_identity) {
  Column& column = table.columns[position];
  if (find_option(options, "as") != nullptr)
    throw Error(error_code::syntax_error, "conflicting or redundant options");
  name = context.get_catalog().make_sibling_name(table.name, name);
  if (const PgQuery__DefElem* option = find_option(options, "sequence_name")) {
    name = context.get_catalog().make_sibling_name(
        table.name, get_qualified_name(get_items(*option->arg)).name);
    context.check_new_relation(name, false);
  }
  Sequence sequence{.id = context.draw_object_id(name),
                    .name = std::move(name),
                    .type = column.type.id,
                    .owner_table_id = table.id,
                    .owner_column = position,
                    .is_identity = is_identity,
                    .database_id = context.get_catalog().get_database_id()};
  const std::optional<std::int64_t> restart = apply_sequence_options(sequence, options, true);
  start_counter(context, sequence, &table, restart.value_or(sequence.start));
  column.sequence_id = sequence.id;
  if (!is_identity) column.default_text = format_default(context, sequence);
  context.put_sequence(std::move(sequence));
}

bool set_sequence_default(SchemaContext& context, Column& column, const Node& expression) {
  if (expression.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) return false;
  const PgQuery__FuncCall& call = *expression.func_call;
  if (call.n_args != 1 || get_qualified_name({call.funcname, call.n_funcname}).name != "nextval")
    return false;
  const Node* argument = call.args[0];
  while (argument->node_case == PG_QUERY__NODE__NODE_TYPE_CAST) argument = argument->type_cast->arg;
  if (argument->node_case != PG_QUERY__NODE__NODE_A_CONST ||
      argument->a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL ||
      !can_cast(TypeId::bigint, column.type.id, CastContext::assignment)) {
    return false;
  }
  const auto sequence = find_sequence(
      context,
      context.get_catalog().resolve_text(NameKind::relation, argument->a_const->sval->sval), false);
  refuse_if(sequence->is_identity, "a default that uses the sequence of an identity column");
  column.identity = Identity::by_default;
  column.sequence_id = sequence->id;
  column.default_text = format_default(context, *sequence);
  return true;
}

void store_owned_sequences(SchemaContext& context, Table& table, bool should_restart) {
  for (const auto& [id, original] : context.get_catalog().get_sequences().get_all()) {
    if (original->owner_table_id != table.id) continue;
    Sequence sequence = resolve_site_count(
        *original, context.get_session().get_site_map().get_founding_site_count());
    if (sequence.is_identity) table.columns[sequence.owner_column].sequence_id = id;
    if (should_restart) start_counter(context, sequence, &table, sequence.start);
    context.put_sequence(std::move(sequence));
  }
}

std::vector<Sequence> detach_implicit_sequences(const Catalog& catalog, const SiteMap& sites,
                                                Table& table) {
  std::vector<Sequence> sequences;
  for (std::uint32_t position = 0; position < table.columns.size(); ++position) {
    Column& column = table.columns[position];
    if (column.identity == Identity::none || column.sequence_id != 0) continue;
    column.sequence_id = get_sequence_id(table, position);
    sequences.push_back(resolve_site_count(*catalog.list_cluster_sequences().at(column.sequence_id),
                                           sites.get_founding_site_count()));
  }
  return sequences;
}

void store_implicit_sequences(SchemaContext& context, Table& table) {
  if (context.get_catalog().find_table_by_id(table.id)->fixed_site == table.fixed_site) return;
  for (Sequence& sequence : detach_implicit_sequences(context.get_catalog(),
                                                      context.get_session().get_site_map(), table))
    context.put_sequence(std::move(sequence));
}

Task<> change_identity_type(SchemaContext& context, Table& table,
                            const PgQuery__AlterTableCmd& command) {
  const Column& column = table.columns[resolve_column(table, command.name)];
  if (column.identity == Identity::none || !column.default_text.empty()) co_return;
  // As ALTER COLUMN ... SET AS type.
  Node type = PG_QUERY__NODE__INIT;
  type.type_name = command.def->column_def->type_name;
  std::string option_name = "as";
  PgQuery__DefElem option = PG_QUERY__DEF_ELEM__INIT;
  option.defname = option_name.data();
  option.arg = &type;
  Node option_node = PG_QUERY__NODE__INIT;
  option_node.def_elem = &option;
  Node* options = &option_node;
  const std::uint32_t position = resolve_column(table, command.name);
  const auto original =
      context.get_catalog().get_sequences().find_by_id(get_sequence_id(table, position));
  refuse_if(original == nullptr || context.has_pending_sequence(original->id),
            "changing one identity twice in a statement");
  Sequence sequence = *original;
  const NodeList option_list(&options, 1);
  co_await apply_alteration(context, sequence, option_list);
  table.columns[position].sequence_id = sequence.id;
  context.put_sequence(std::move(sequence));
}

Task<> alter_identity(SchemaContext& context, Table& table, const PgQuery__AlterTableCmd& command) {
  const std::uint32_t position = resolve_column(table, command.name);
  Column& column = table.columns[position];
  const bool is_drop = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity;
  if (column.identity == Identity::none || !column.default_text.empty()) {
    const std::string message = fmt::format(
        "column \"{}\" of relation \"{}\" is not an identity column", column.name, table.name);
    if (!is_drop || command.missing_ok == 0)
      throw Error(error_code::object_not_in_prerequisite_state, message);
    context.get_session().add_notice(message + ", skipping");
    co_return;
  }
  const auto original =
      context.get_catalog().get_sequences().find_by_id(get_sequence_id(table, position));
  refuse_if(original == nullptr || context.has_pending_sequence(original->id),
            "changing one identity twice in a statement");
  if (is_drop) co_return clear_sequence(column);
  const NodeList options = get_items(*command.def);
  const PgQuery__DefElem* generated = find_option(options, "generated");
  if (generated != nullptr) {
    column.identity =
        generated->arg->integer->ival == 'a' ? Identity::always : Identity::by_default;
    if (options.size() == 1) co_return;
  }
  Sequence sequence = *original;
  co_await apply_alteration(context, sequence, options);
  column.sequence_id = sequence.id;
  context.put_sequence(std::move(sequence));
}

void update_sequences(SchemaContext& context, CatalogChange& change) {
  const SequenceSet& sequences = context.get_catalog().get_sequences();
  for (const Sequence& sequence : context.take_pending_sequences()) {
    const auto original = sequences.find_by_id(sequence.id);
    if (original != nullptr && original->counter_key != sequence.counter_key)
      change.drop_sequence(*original);
    if (!drops_owner(change, sequence))
      change.writes[make_sequence_descriptor_key(sequence.id)] = encode_sequence(sequence);
  }
  for (const auto& [id, sequence] : sequences.get_all()) {
    if (!drops_owner(change, *sequence)) continue;
    if (!sequence->is_identity) drop_defaults(context, *sequence, change);
    change.drop_sequence(*sequence);
  }
}

}  // namespace interlock::sql
