#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "sql/catalog/database_id.h"
#include "sql/catalog/name_bindings.h"
#include "sql/expression/expression.h"
#include "sql/types/type.h"

namespace interlock::sql {

// The first 8 bytes of the keys of one table or index. See make_key_space().
enum class KeySpace : std::uint64_t {};

enum class Identity : std::uint8_t { none = 0, by_default = 1, always = 2 };

struct EnumType;

struct Column {
  std::string name;
  Type type;
  bool is_not_null = false;
  std::optional<Expression> default_value;  // Of `type`, without columns or parameters.
  std::string default_text;                 // Its SQL, for display.
  // The gateway supplies the values, from the sequence of get_sequence_id(). With `default_text`,
  // the column is serial or has nextval() as its default.
  Identity identity = Identity::none;
  bool is_hidden = false;  // Not visible to SQL: a hidden key or a dropped column.
  Value missing_value;     // The value in rows written before ADD COLUMN.
  std::uint64_t sequence_id = 0;
  bool is_not_null_inherited = false;  // From the domain only. Never true before cluster version 4.
  // Of a generated column, over the table's other columns. `default_text` is its SQL.
  std::optional<Expression> generated_value;
  std::string domain_name;  // If not empty, `type` is the base type of this domain.
  // Of a default that is stored only as `default_text`. Absent before cluster version 4.
  std::optional<NameBindings> default_bindings;
  // Keeps the labels of a decoded `type` in memory. See sql/types/enum_type.h.
  std::shared_ptr<const EnumType> enum_definition;

  // True if each plan binds `default_text`, which calls a session function.
  bool has_text_default() const {
    return !default_text.empty() && !default_value && !generated_value &&
           identity == Identity::none && !is_hidden;
  }
};

struct CheckConstraint {
  std::string name;
  Expression condition;       // Over the table's columns.
  std::string text;           // Its SQL, for display.
  bool is_not_valid = false;  // Rows that are older than the constraint may violate it.
  std::string domain_name;    // If not empty, it is a copy of a constraint of this domain.
};

struct StoredExpression {
  Expression value;
  std::string text;  // Its SQL, for display.
};

enum class IndexState : std::uint8_t {
  building = 0,  // Writes maintain and enforce it, but reads must not use it.
  ready = 1,
  // Cluster version 5. A global key whose entries a recovery could not rebuild. Each site's own
  // index is complete. Nothing reads the entries, and a write that would add one fails.
  invalid = 2,
};

// The order of an index's keys. Bit i of a mask is for its column i.
struct IndexOrder {
  bool operator==(const IndexOrder&) const = default;
  bool is_descending(std::size_t index) const { return (descending_mask >> index & 1) != 0; }
  bool is_nulls_first(std::size_t index) const { return (nulls_first_mask >> index & 1) != 0; }

  std::uint32_t descending_mask = 0;
  std::uint32_t nulls_first_mask = 0;
};

struct PendingChange;
struct Table;

// In Index::columns, this number plus i stands for Index::expressions[i].
inline constexpr std::uint32_t first_expression_column = 1 << 16;

struct Index {
  // True if it has an entry for every row, and its keys are columns.
  bool is_plain() const { return expressions.empty() && !predicate; }
  // True if the entries of one row can make the write of another fail.
  bool rejects_rows() const { return is_unique || is_exclusion; }
  bool is_global() const { return global_site_count != 0; }
  // Returns `columns` as expressions over `table`.
  std::vector<Expression> list_keys(const Table& table) const;
  // True if it has an entry for every row that satisfies all of `conditions`.
  bool covers_rows(std::span<const Expression> conditions) const;
  // False if a search may miss rows: the index is being built, or casts a boolean to name, whose
  // result differs between the entries of release 0.3.1 and later ones.
  bool is_searchable() const;
  // The columns of the table on which its entries depend. One may occur twice.
  std::vector<std::uint32_t> list_used_columns() const;
  bool uses_column(std::uint32_t column) const;

  std::string name;
  KeySpace key_space{};
  std::vector<std::uint32_t> columns;
  bool is_unique = false;
  bool is_constraint = false;  // Declared as PRIMARY KEY, UNIQUE or EXCLUDE.
  IndexState state = IndexState::ready;
  bool is_primary = false;  // Declared as PRIMARY KEY. If added later, it does not hold the rows.
  IndexOrder order;         // The index that holds the rows ascends.
  std::vector<StoredExpression> expressions;    // Immutable, over the table's columns.
  std::optional<StoredExpression> predicate;    // Only the rows that satisfy it have an entry.
  std::vector<std::uint32_t> included_columns;  // Only for display: a read visits the row.
  // Not 0 for a unique key without the site column: the number of sites that have its entries. See
  // global_keys.h.
  SiteId global_site_count = 0;
  // Cluster version 5. No two rows are equal in `columns`, or overlap in the one at
  // `overlap_position` and are equal in the others. See sql/execute/exclusion.h.
  bool is_exclusion = false;
  std::optional<std::uint32_t> overlap_position;
};

// The values are those of pg_constraint.confdeltype.
enum class ReferentialAction : char {
  no_action = 'a',
  restrict = 'r',
  cascade = 'c',
  set_null = 'n',
  set_default = 'd',
};

// It belongs to the referencing table, the *child*.
struct ForeignKey {
  std::uint64_t id = 0;  // Random.
  std::string name;
  std::vector<std::uint32_t> columns;
  std::uint64_t parent_id = 0;
  std::vector<std::uint32_t> parent_columns;  // One for each of `columns`. They are a unique key.
  ReferentialAction delete_action = ReferentialAction::no_action;
  ReferentialAction update_action = ReferentialAction::no_action;
  std::vector<std::uint32_t> cleared_columns;  // Of ON DELETE SET NULL (...). Empty for all.
  bool is_match_full = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_not_valid = false;
};

struct Trigger {
  // The bits of `type`, as in pg_trigger.tgtype.
  static constexpr std::uint32_t for_each_row = 1;
  static constexpr std::uint32_t before = 2;
  static constexpr std::uint32_t on_insert = 4;
  static constexpr std::uint32_t on_delete = 8;
  static constexpr std::uint32_t on_update = 16;

  bool uses_column(std::uint32_t column) const;
  // True unless an INSERT can be split into several statements without changing its calls.
  bool needs_all_inserted_rows() const {
    return (type & on_insert) != 0 && (~type & (before | for_each_row)) != 0 && !is_disabled;
  }

  std::string name;
  std::string function_name;
  std::uint32_t type = 0;
  std::vector<std::uint32_t> columns;  // Of UPDATE OF.
  // WHEN, over the columns of the old row and then those of the new one, from
  // first_expression_column.
  std::optional<StoredExpression> condition;
  std::vector<std::string> arguments;
  bool is_disabled = false;
};

// The upper half of the id of each temporary table and sequence, and of no other.
inline constexpr std::uint64_t temporary_id_prefix = 0xfefe'fefe;
constexpr bool is_temporary_id(std::uint64_t id) { return id >> 32 == temporary_id_prefix; }
// Returns an id for the table or sequence `stored_name`.
inline std::uint64_t make_object_id(std::string_view stored_name, std::uint64_t random_bits) {
  if (is_temporary_name(stored_name)) return temporary_id_prefix << 32 | random_bits >> 32;
  return is_temporary_id(random_bits) ? ~random_bits : random_bits;
}

// The clause ON COMMIT of a temporary table. The values are stored.
enum class CommitAction : std::uint8_t { preserve_rows = 0, delete_rows = 1, drop = 2 };

// Columns are only ever appended, so their positions are stable.
struct Table {
  // Skips hidden columns.
  std::optional<std::uint32_t> find_column(std::string_view column_name) const;
  // Returns the position of a unique index that a foreign key to `key_columns` can use.
  std::optional<std::uint32_t> find_unique_index(std::span<const std::uint32_t> key_columns) const;
  bool has_constraint(std::string_view constraint_name) const;
  bool is_temporary() const { return is_temporary_id(id); }
  bool is_internal() const { return !indexed_table_name.empty(); }
  const Index& get_primary_key() const { return indexes.front(); }
  // Identifies the table's contents: TRUNCATE changes it, and a rewrite does not.
  KeySpace get_original_key_space() const {
    return original_key_space != KeySpace{} ? original_key_space : get_primary_key().key_space;
  }
  bool has_hidden_key() const { return columns[get_primary_key().columns.back()].is_hidden; }
  // Returns the one site at which `local_site` finds all rows, or 0 if they are partitioned.
  SiteId get_only_site(SiteId local_site) const { return is_replicated ? local_site : fixed_site; }

  std::uint64_t id = 0;  // Random; survives TRUNCATE and renaming.
  // Random, and drawn again for every attempt of every change: sites cache by version, so that of
  // an aborted change must never recur.
  std::uint64_t version = 0;
  std::string name;
  std::vector<Column> columns;
  // The primary key, which holds the rows, then the secondary indexes.
  std::vector<Index> indexes;
  std::vector<CheckConstraint> checks;  // Evaluated in order. PostgreSQL sorts them by name.
  // The site of every row, or 0 if the first primary-key column is the site column.
  SiteId fixed_site = 0;
  bool is_mirrored = false;  // Every site keeps an asynchronous copy of the other sites' rows.
  // Every site has a synchronous copy of all rows. `fixed_site` then only has its sequences.
  bool is_replicated = false;
  // The primary key's key space before the first rewrite since the table was created or truncated,
  // or 0 without such a rewrite.
  KeySpace original_key_space{};
  std::vector<ForeignKey> foreign_keys;
  // The foreign keys whose parent this table is, and the union of their parent_columns, both
  // sorted. So adding one changes this table's version, and no plan can overlook it.
  std::vector<std::uint64_t> referencing_key_ids;
  std::vector<std::uint32_t> referenced_columns;
  std::vector<Trigger> triggers;  // Sorted by name, which is the order in which they fire.
  std::string
      indexed_table_name;  // Set for an entry table or a shadow table, which clients do not see.
  std::shared_ptr<const PendingChange> pending;  // Null unless an online change is in progress.
  std::uint64_t feed_id = 0;  // If not 0, the change feed shows it instead of `id`.
  // The option ttl_expression: the timestamptz at which a row is deleted. Cluster version 5.
  std::optional<StoredExpression> expiry;
  DatabaseId database_id{};
  CommitAction commit_action{};
};

// Visits each expression that `table` stores, with its SQL.
void visit_expressions(Table& table, absl::FunctionRef<void(Expression&, std::string&)> visitor);

// Returns the columns that `expression` uses, each once.
std::vector<std::uint32_t> get_used_columns(const Expression& expression);

// Removes what only a gateway needs to supply the values of `column`: its default, identity and
// domain.
void remove_default(Column& column);

// Returns the key column of a table without a primary key. Its default generates unique values.
Column make_hidden_key_column();

struct RoutineParameter {
  std::string name;
  Type type;
};

// What a routine's parameters, default arguments and results meant when it was created.
struct RoutineHeader {
  bool operator==(const RoutineHeader&) const = default;

  NameBindings bindings;
  std::vector<Type> result_types;  // Empty if it returns the rows of a relation.
  // Of each input parameter and then each of `result_types`: the stored name of its domain, or an
  // empty string. Empty if none has one.
  std::vector<std::string> domain_names;
  // It was created beside a function or type of pg_catalog with its name. Unlike a routine that
  // predates this rule, it takes only the calls that it matches better.
  bool is_catalog_overload = false;
};

// A SQL function or procedure. The gateway parses `definition` again to plan a call.
struct Routine {
  std::string name;
  bool is_procedure = false;
  std::vector<RoutineParameter> parameters;
  std::string definition;  // The CREATE statement.
  // Absent for a body in the form AS '...', whose names each plan resolves, as in PostgreSQL.
  std::optional<NameBindings> bindings;
  std::optional<RoutineHeader> header;  // Absent before cluster version 4.
};

struct ViewColumn {
  bool operator==(const ViewColumn&) const = default;

  std::string name;
  Type type;
};

// An enum, or a domain. A column of a domain has its base type, and copies of its constraints.
struct UserType {
  std::string name;
  bool is_domain = false;
  Column column;  // Has the enum, or the domain's base type, default and NOT NULL.
  std::vector<CheckConstraint> checks;  // Over column 0.
};

// What clients see of an object, and no plan depends on. See objects.h.
struct ObjectRecord {
  std::uint32_t oid = 0;
  std::string comment;
  std::vector<std::string> column_comments;  // By position. It may end early.
};

struct View {
  std::string name;
  std::vector<ViewColumn> columns;
  std::string definition;  // The CREATE statement.
  NameBindings bindings;
};

struct Membership {
  bool operator==(const Membership&) const = default;

  std::string role;
  bool has_admin_option = false;
};

struct RoleSetting {
  bool operator==(const RoleSetting&) const = default;

  std::string name;
  std::string value;
  std::optional<DatabaseId> database_id;  // Absent if it applies in every database.
};

// A user or a role.
struct User {
  bool operator==(const User&) const = default;

  std::string name;
  std::string password_verifier;  // In PostgreSQL's SCRAM-SHA-256 format; empty for none.
  bool is_administrator = false;
  bool can_login = true;
  std::uint64_t id = 0;  // Random. It distinguishes the user from a dropped one of the same name.
  // A user that was stored before cluster version 3 has those of make_unrestricted_user().
  bool inherits_privileges = true;
  bool can_create_roles = false;
  bool can_create_databases = false;
  bool can_replicate = false;                // It may read backups and the log.
  std::int64_t password_expiry = INT64_MAX;  // A timestamptz.
  std::vector<Membership> memberships;
  std::vector<RoleSetting> settings;  // The initial values of its sessions.
};

// Returns `user` with the only attributes that it can have before cluster version 3, at which every
// user reads and writes every table.
User make_unrestricted_user(const User& user);

std::string encode_table(const Table& table);
std::string encode_routine(const Routine& routine);
std::string encode_view(const View& view);
std::string encode_user_type(const UserType& type);
std::string encode_object_record(const ObjectRecord& record);
std::string encode_user(const User& user);

// These throw Error.
Table decode_table(std::string_view row);
Routine decode_routine(std::string_view row);
View decode_view(std::string_view row);
UserType decode_user_type(std::string_view row);
ObjectRecord decode_object_record(std::string_view row);
User decode_user(std::string_view row);

}  // namespace interlock::sql
