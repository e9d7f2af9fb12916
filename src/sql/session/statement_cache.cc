#include "sql/session/statement_cache.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "kv/query_meter.h"
#include "kv/site_calls.h"
#include "sql/catalog/name_reads.h"
#include "sql/logical/logical_plan.h"
#include "sql/parse/nodes.h"
#include "sql/session/session_commands.h"
#include "sql/session/session_functions.h"
#include "sql/session/system_catalog.h"
#include "sql/session/topology_functions.h"
#include "sql/types/row_encoding.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

// A parse tree and a plan take about 100 times the bytes of their text.
constexpr std::size_t max_generation_text_bytes = std::size_t{256} << 10;
constexpr std::size_t max_generation_plan_bytes = std::size_t{64} << 20;
constexpr std::size_t max_cached_text_bytes = std::size_t{64} << 10;
// Only the last statement of this size is kept, for a client that repeats a bulk statement.
constexpr std::size_t max_large_text_bytes = std::size_t{512} << 10;
constexpr double max_row_count_ratio = 4;

// Describes a statement that the session executes, or plans only when it runs.
class DescriptionOnly final : public Statement {
 public:
  explicit DescriptionOnly(StatementDescription description) {
    description_ = std::move(description);
  }
  Task<StatementResult> execute(StatementContext&, Row) const override {
    throw Error(error_code::internal_error, "a statement without a plan was executed");
  }
};

StatementKind classify_statement(const PgQuery__Node* node) {
  if (node == nullptr) return StatementKind::empty;
  switch (node->node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
    case PG_QUERY__NODE__NODE_INSERT_STMT:
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
    case PG_QUERY__NODE__NODE_DELETE_STMT:
    case PG_QUERY__NODE__NODE_CALL_STMT:
    case PG_QUERY__NODE__NODE_DO_STMT:
    case PG_QUERY__NODE__NODE_LOCK_STMT:
    case PG_QUERY__NODE__NODE_NOTIFY_STMT:
    case PG_QUERY__NODE__NODE_EXPLAIN_STMT:
      return StatementKind::planned;
    case PG_QUERY__NODE__NODE_TRANSACTION_STMT:
      return StatementKind::transaction_control;
    case PG_QUERY__NODE__NODE_COPY_STMT:
      return StatementKind::copy;
    case PG_QUERY__NODE__NODE_PREPARE_STMT:
    case PG_QUERY__NODE__NODE_EXECUTE_STMT:
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
    case PG_QUERY__NODE__NODE_FETCH_STMT:
      return StatementKind::client_command;
    default:
      return is_session_command(*node) ? StatementKind::session_command
                                       : StatementKind::schema_change;
  }
}

bool may_name_user_object(const ProtobufCMessage& message) {
  if (message.descriptor == &pg_query__range_var__descriptor) {
    const auto& relation = reinterpret_cast<const PgQuery__RangeVar&>(message);
    return is_set(relation.schemaname) ||
           std::ranges::count(kv::get_system_views(), std::string_view(relation.relname),
                              &kv::SystemView::name) == 0;
  }
  if (message.descriptor == &pg_query__func_call__descriptor) {
    const auto& call = reinterpret_cast<const PgQuery__FuncCall&>(message);
    // A forced removal calls these while every remaining site is recovering.
    if (call.n_funcname == 2 && get_string(*call.funcname[0]) == "pg_catalog") {
      return std::ranges::count(get_topology_functions(), get_string(*call.funcname[1]),
                                &SessionFunction::name) == 0;
    }
    return call.n_funcname != 1 ||
           std::ranges::count(get_session_functions(), get_string(*call.funcname[0]),
                              &SessionFunction::name) == 0;
  }
  return message.descriptor == &pg_query__type_name__descriptor ||
         message.descriptor == &pg_query__sqlvalue_function__descriptor;
}

// False only for a SELECT whose plan is the same in every catalog, such as a health check. It then
// needs no site.
bool may_use_catalog(const ParsedStatement& parsed) {
  constexpr std::size_t max_inspected_bytes = 1024;
  if (parsed.node->node_case != PG_QUERY__NODE__NODE_SELECT_STMT ||
      parsed.text.size() > max_inspected_bytes) {
    return true;
  }
  bool has_name = false;
  visit_messages(parsed.node->base, [&](const ProtobufCMessage& message) {
    has_name = has_name || may_name_user_object(message);
  });
  return has_name;
}

// True for a CREATE TABLE AS with parameters, whose types depend on the catalog.
bool has_query_parameters(const ParsedStatement& parsed) {
  return parsed.node != nullptr &&
         parsed.node->node_case == PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT &&
         count_parameters(parsed.text) != 0;
}

bool needs_current_catalog(StatementKind kind, const ParsedStatement& parsed) {
  switch (kind) {
    case StatementKind::planned:
      return may_use_catalog(parsed);
    case StatementKind::copy:
      return true;
    case StatementKind::client_command:
      return parsed.node->node_case != PG_QUERY__NODE__NODE_FETCH_STMT;
    case StatementKind::session_command:
      return parsed.node->node_case == PG_QUERY__NODE__NODE_VACUUM_STMT ||
             parsed.node->node_case == PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT;
    default:
      return false;
  }
}

// Smaller tables count as this size, so that looking up keys, which locks less, stays preferred.
double clamp_row_count(double row_count) { return std::max(row_count, logical::default_row_count); }

}  // namespace

std::shared_ptr<const Statement> make_description_only(StatementDescription description) {
  return std::make_shared<DescriptionOnly>(std::move(description));
}

CachedStatement::CachedStatement(ParsedStatement parsed, std::span<const Type> declared_types)
    : parsed_(std::move(parsed)),
      declared_types_(declared_types.begin(), declared_types.end()),
      kind_(classify_statement(parsed_.node)),
      has_query_parameters_(has_query_parameters(parsed_)),
      uses_catalog_(needs_current_catalog(kind_, parsed_) || has_query_parameters_ ||
                    std::ranges::any_of(declared_types, &Type::is_user_defined)) {}

std::shared_ptr<CachedStatement> CachedStatement::fix_parameter_types(
    std::span<const Type> types) const {
  auto copy = std::make_shared<CachedStatement>(parsed_, types);
  copy->literal_environment_ = literal_environment_;
  return copy;
}

std::shared_ptr<CachedStatement> CachedStatement::fix_literals(TimeZone time_zone,
                                                               std::int64_t timestamp) const {
  auto copy = std::make_shared<CachedStatement>(parsed_, declared_types_);
  copy->literal_environment_ = std::make_shared<Environment>(
      Environment{.time_zone = time_zone, .transaction_timestamp = timestamp});
  return copy;
}

bool CachedStatement::is_transaction_exit() const {
  if (kind_ != StatementKind::transaction_control) return false;
  const auto kind = parsed_.node->transaction_stmt->kind;
  return kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT ||
         kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK ||
         kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO;
}

std::shared_ptr<const Statement> CachedStatement::prepare_plan(
    std::shared_ptr<const Catalog> catalog, RowCountEstimator estimate_row_count,
    std::optional<std::string> role) {
  PrepareEnvironment environment = make_query_environment(std::move(catalog));
  environment.has_only_builtin_names = !uses_catalog_;
  environment.estimate_row_count = std::move(estimate_row_count);
  environment.role = std::move(role);
  environment.literal_environment = literal_environment_.get();
  try {
    if (!has_query_parameters_) return prepare_statement(parsed_, environment, declared_types_);
    ParsedStatement query = parsed_;
    query.node = parsed_.node->create_table_as_stmt->query;
    const std::shared_ptr<const Statement> plan =
        prepare_statement(query, environment, declared_types_);
    return make_description_only(
        {.parameter_types = plan->get_description().parameter_types, .names = environment.names});
  } catch (const Error&) {
    if (uses_catalog_ || !environment.names->reads.empty()) failed_names_ = environment.names;
    throw;
  }
}

const std::shared_ptr<const Statement>* CachedStatement::find_plan(
    const std::shared_ptr<const Catalog>& catalog,
    absl::FunctionRef<double(const Table&)> get_row_count) const {
  if (!has_plan_per_catalog()) return plan_ ? &plan_ : nullptr;
  const auto is_outdated = [&](const std::pair<const Table*, double>& assumed) {
    const double ratio = clamp_row_count(get_row_count(*assumed.first)) / assumed.second;
    return ratio > max_row_count_ratio || ratio < 1 / max_row_count_ratio;
  };
  const bool is_current = !plan_catalog_.owner_before(catalog) &&
                          !catalog.owner_before(plan_catalog_) &&
                          std::ranges::none_of(row_counts_, is_outdated);
  return is_current ? &plan_ : nullptr;
}

const std::shared_ptr<const Statement>& CachedStatement::get_plan(
    const std::shared_ptr<const Catalog>& catalog,
    absl::FunctionRef<double(const Table&)> get_row_count) {
  if (const auto* plan = find_plan(catalog, get_row_count)) return *plan;
  if (!has_plan_per_catalog()) {
    StatementDescription description;
    if (kind_ == StatementKind::session_command) description = describe_command(*parsed_.node);
    description.parameter_types = declared_types_;
    return plan_ = make_description_only(std::move(description));
  }
  std::vector<std::pair<const Table*, double>> row_counts;
  // Another session may replace `catalog` while a large statement is prepared.
  std::weak_ptr<const Catalog> used_catalog = catalog;
  std::shared_ptr<const Statement> plan;
  plan_bytes_ = kv::QueryMeter::measure_retained_bytes([&] {
    const auto record_estimate = [&](const Table& table) {
      return row_counts.emplace_back(&table, clamp_row_count(get_row_count(table))).second;
    };
    plan = prepare_plan(catalog, record_estimate, std::nullopt);
  });
  uncounted_bytes_ += plan_bytes_;
  plan_ = std::move(plan);
  shared_memory_.reset();
  row_counts_ = std::move(row_counts);
  plan_catalog_ = std::move(used_catalog);
  role_plans_.clear();
  return plan_;
}

const std::shared_ptr<const Statement>& CachedStatement::get_role_plan(
    const std::shared_ptr<const Catalog>& catalog, const std::string& role) {
  const auto get_row_count = [&](const Table& table) {
    const auto assumed =
        std::ranges::find(row_counts_, &table, &std::pair<const Table*, double>::first);
    return assumed != row_counts_.end() ? assumed->second : logical::default_row_count;
  };
  const std::weak_ptr<const Catalog> used_catalog = catalog;
  if (const std::shared_ptr<const Statement>& plan = role_plans_[used_catalog][role]) return plan;
  // Other sessions may change `catalog` and role_plans_ while a large statement is prepared.
  auto plan = prepare_plan(catalog, get_row_count, role);
  return role_plans_[used_catalog][role] = std::move(plan);
}

const std::shared_ptr<CachedStatement>& CachedStatement::get_cursor_query() {
  if (!cursor_query_) {
    ParsedStatement query = parsed_;
    query.node = parsed_.node->declare_cursor_stmt->query;
    cursor_query_ = std::make_shared<CachedStatement>(std::move(query), declared_types_);
  }
  return cursor_query_;
}

std::shared_ptr<CachedStatement> StatementCache::get_statement(
    DatabaseId database, std::string_view text, std::span<const Type> declared_types) {
  key_.clear();
  append_varint(key_, static_cast<std::uint32_t>(database));
  for (const Type type : declared_types) {
    append_varint(key_, std::uint64_t{type.get_oid()} + 1);
    append_varint(key_, static_cast<std::uint32_t>(type.modifier) + 1);
  }
  key_.push_back('\0');
  const bool is_cacheable = text.size() <= max_cached_text_bytes;
  std::shared_ptr<CachedStatement> statement;
  if (is_cacheable) {
    key_.append(text);
    if (const auto entry = current_.find(key_); entry != current_.end()) return entry->second;
    if (const auto entry = previous_.find(key_); entry != previous_.end()) {
      statement = entry->second;
    }
  } else if (text.size() <= max_large_text_bytes && key_.append(text) == large_key_) {
    return large_statement_;
  }
  if (!statement) {
    validate_utf8(text);
    std::string key = std::move(key_);  // Other sessions run while a large text is parsed.
    std::vector<ParsedStatement> parsed = parse_query(text);
    if (parsed.size() > 1) {
      throw Error(error_code::syntax_error,
                  "cannot insert multiple commands into a prepared statement");
    }
    statement = std::make_shared<CachedStatement>(
        parsed.empty() ? ParsedStatement() : std::move(parsed.front()), declared_types);
    key_ = std::move(key);
  }
  if (is_cacheable) {
    if (current_text_bytes_ > max_generation_text_bytes) start_generation();
    current_text_bytes_ += key_.size();
    current_.emplace(key_, statement);
  } else if (text.size() <= max_large_text_bytes) {
    large_key_ = key_;
    large_statement_ = statement;
  }
  return statement;
}

void StatementCache::count_plan_bytes(std::size_t byte_count) {
  current_plan_bytes_ += byte_count;
  if (current_plan_bytes_ > max_generation_plan_bytes) start_generation();
}

void StatementCache::start_generation() {
  previous_ = std::exchange(current_, {});
  current_text_bytes_ = current_plan_bytes_ = 0;
}

}  // namespace interlock::sql
