#include "sql/execute/program.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/serialization.h"
#include "kv/size_limit_hint.h"
#include "kv/transaction_service.h"
#include "kv/wire_format.h"
#include "proto/program.pb.h"
#include "sql/catalog/keys.h"
#include "sql/execute/fragment.h"
#include "sql/execute/operation_format.h"
#include "sql/execute/row_codec.h"
#include "sql/execute/update_plan.h"
#include "sql/expression/row_id.h"
#include "sql/logical/node_builder.h"
#include "sql/logical/tree_summary.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// An operation on more keys runs on a worker thread.
constexpr std::size_t max_inline_key_count = 32;
// A site would escalate more locks to one range, after parsing them on its replica thread.
constexpr std::size_t max_declared_lock_count = 10'000;
constexpr std::uint64_t max_series_size = kv::max_transaction_bytes / kv::key_space_size;

// Suffices for the arguments and the lock of most statements on one key.
constexpr std::size_t typical_field_bytes = 127;

void declare_span_locks(std::span<const KeySpan> spans, bool is_limited, const kv::Access& access,
                        std::string& fields) {
  kv::LockView lock;
  lock.access = access;
  if (spans.size() <= max_declared_lock_count) {
    for (const KeySpan& span : spans) {
      lock.key = span.begin;
      lock.end_key = span.end;
      if (span.is_point() || !is_limited) kv::append_lock(fields, lock);
    }
    return;
  }
  const KeySpan& last = spans.back();
  const std::string end_key = last.is_point() ? last.begin + '\0' : last.end;
  lock.key = spans.front().begin;
  lock.end_key = end_key;
  kv::append_lock(fields, lock);
}

void append_bulk_flag(bool is_bulk, std::string& fields) {
  kv::append_varint_field(fields, proto::Operation::kIsBulkFieldNumber, is_bulk ? 1 : 0);
}

void add_version_check(std::uint64_t table_id, std::uint64_t version, proto::Operation& operation) {
  proto::VersionCheck& check = *operation.add_version_checks();
  check.set_key(make_table_version_key(table_id));
  check.set_expected_value(encode_version(version));
}

kv::ColumnMask find_used_columns(ProgramDefinition& definition) {
  kv::ColumnMask columns;
  visit_expressions(definition, [&](const Expression& root) {
    visit_nodes(root, [&](const Expression& node) {
      if (node.kind == ExpressionKind::column) columns |= kv::ColumnMask::from_column(node.index);
    });
  });
  return columns;
}

// Returns the smallest span that has the primary keys of `rows`.
KeySpan find_enclosing_span(const Table& table, std::span<const Row> rows) {
  KeySpan span;
  std::string key;
  for (const Row& row : rows) {
    encode_key(table.get_primary_key(), row, key);
    if (span.begin.empty() || key < span.begin) span.begin = key;
    if (key > span.end) span.end = key;
  }
  span.end += '\0';
  return span;
}

}  // namespace

std::uint64_t Series::count_numbers() const {
  const __int128 distance = __int128{last} - first;
  if (step > 0 ? distance < 0 : distance > 0) return 0;
  if (distance / step >= max_series_size) {
    Error error(error_code::program_limit_exceeded,
                fmt::format("cannot insert a series of more than {} rows", max_series_size));
    error.hint = kv::size_limit_hint;
    throw std::move(error);
  }
  return static_cast<std::uint64_t>(distance / step) + 1;
}

std::int64_t Series::get_number(std::uint64_t index) const {
  return static_cast<std::int64_t>(first + __int128{step} * index);
}

Program::Program(std::shared_ptr<const Table> table, ProgramDefinition definition)
    : table_(std::move(table)),
      definition_(std::move(definition)),
      used_parameters_(find_used_parameters(definition_)) {
  if (!definition_.assignments.empty()) {
    update_plan_ = std::make_shared<const UpdatePlan>(*table_, definition_);
    row_access_ = update_plan_->get_initial_access();
  } else if (definition_.kind == ProgramKind::select) {
    row_access_ = get_scan_access(find_used_columns(definition_), definition_.is_for_update,
                                  definition_.is_for_share);
  } else if (definition_.kind == ProgramKind::backfill) {
    row_access_ = kv::Access::shared;
  }

  proto::Program program;
  program.set_table_id(table_->id);
  program.set_table_version(table_->version);
  encode_definition(definition_, program);
  proto::Operation prototype;
  prototype.mutable_program()->push_back(static_cast<char>(Opcode::run_program));
  append_message(program, *prototype.mutable_program());
  add_version_check(table_->id, table_->version, prototype);
  prototype.set_has_replicated_writes(has_replicated_writes(*table_, definition_));
  prototype.set_samples_clock(samples_clock_);
  prototype.set_has_locking_clause(definition_.is_for_update || definition_.is_for_share);
  prototype.set_has_replicated_locks(table_->is_replicated && definition_.is_for_update &&
                                     definition_.kind == ProgramKind::select &&
                                     definition_.lock_wait != LockWait::peek);
  prototype_ = std::move(prototype);

  const auto note_environment = [&](const Expression& expression) {
    zone_arguments_.add_expression(expression);
    uses_environment_ =
        uses_environment_ || uses_environment(expression) || !zone_arguments_.is_empty();
  };
  visit_expressions(definition_, note_environment);
  if (definition_.kind != ProgramKind::select) {
    for (const CheckConstraint& check : table_->checks) note_environment(check.condition);
    uses_environment_ = uses_environment_ || table_->pending;
  }
}

void Program::build_operation(const Arguments& arguments, Environment& environment,
                              kv::Operation& operation) const {
  Arguments sent_arguments = arguments;
  const std::optional<KeySpan> insert_span = find_bulk_insert_span(arguments, environment);
  if (insert_span) sent_arguments.spans = {&*insert_span, 1};
  const std::span<const KeySpan> spans = sent_arguments.spans;
  const bool has_range = !std::ranges::all_of(spans, &KeySpan::is_point);
  const std::size_t key_count =
      spans.size() + arguments.rows.size() + arguments.series.count_numbers();

  std::string fields;
  fields.reserve(typical_field_bytes);
  append_bulk_flag(has_range || key_count > max_inline_key_count, fields);
  const bool is_reservation = arguments.allows_reservation && !samples_clock_ &&
                              spans.size() == 1 && !has_range &&
                              declare_reservation(arguments, environment, fields);
  // Without LockWait::wait, a declared lock would wait.
  if (!is_reservation && definition_.lock_wait == LockWait::wait)
    declare_locks(sent_arguments, insert_span.has_value(), fields);
  // They come last, because they may be large.
  kv::NestedField encoded_arguments(fields, proto::Operation::kArgumentsFieldNumber);
  encode_arguments(sent_arguments, used_parameters_, zone_arguments_,
                   uses_environment_ ? &environment : nullptr, fields);
  encoded_arguments.finish_field();
  operation = kv::Operation(prototype_, std::move(fields));
}

void Program::declare_locks(const Arguments& arguments, bool has_insert_span,
                            std::string& fields) const {
  const bool is_backfill = definition_.kind == ProgramKind::backfill;
  // Only the site can find how much of a range a limit leaves to be locked.
  const bool is_limited =
      is_backfill ? arguments.limit != no_row_limit : ends_at_limit(definition_, arguments.limit);
  declare_span_locks(arguments.spans, is_limited, get_span_access(arguments.spans.size()), fields);
  if (!has_insert_span) declare_row_locks(arguments.rows, fields);
}

bool Program::declare_reservation(const Arguments& arguments, Environment& environment,
                                  std::string& fields) const {
  if (definition_.kind != ProgramKind::update || definition_.index_position != 0 ||
      !update_plan_->is_pure_reservation()) {
    return false;
  }
  const ReservationRule& rule = update_plan_->reserving->rule;
  const auto reservation = rule.compute_reservation({{}, arguments.parameters, environment});
  // A site applies a declared reservation without the table's descriptor, so only the program can
  // check that a numeric counter has the scale of the delta. Each counter has a bound.
  const auto has_numeric_term = [&](const kv::CounterBound& bound) {
    return std::ranges::any_of(bound.expression, [&](const kv::LinearTerm& term) {
      return table_->columns[term.column].type.id == TypeId::numeric;
    });
  };
  if (!reservation || std::ranges::any_of(reservation->bounds, has_numeric_term)) return false;
  const std::size_t initial_size = fields.size();
  kv::NestedField encoded(fields, proto::Operation::kReservationFieldNumber);
  kv::append_bytes_field(fields, proto::Reservation::kKeyFieldNumber,
                         arguments.spans.front().begin);
  const bool is_encoded = rule.encode_reservation(*reservation, fields);
  is_encoded ? encoded.finish_field() : fields.resize(initial_size);
  return is_encoded;
}

kv::Access Program::get_span_access(std::size_t span_count) const {
  const bool is_primary = definition_.index_position == 0;
  if (definition_.kind == ProgramKind::update) {
    const kv::Access access =
        span_count > max_column_locked_row_count ? update_plan_->get_bulk_access() : row_access_;
    return is_primary ? access : update_plan_->get_index_access(access);
  }
  if (definition_.kind == ProgramKind::select && !is_primary) {
    return get_scan_access({}, definition_.is_for_update, definition_.is_for_share);
  }
  return update_plan_ ? kv::Access::exclusive : row_access_;
}

// For a series, the span is a guess from its two ends. The site locks any key outside it.
std::optional<KeySpan> Program::find_bulk_insert_span(const Arguments& arguments,
                                                      Environment& environment) const {
  if (arguments.rows.size() > max_point_insert_count) {
    return find_enclosing_span(*table_, arguments.rows);
  }
  const std::uint64_t number_count = arguments.series.count_numbers();
  if (number_count <= max_point_insert_count) return std::nullopt;

  std::vector<Row> end_rows;
  for (const std::uint64_t index : {std::uint64_t{0}, number_count - 1}) {
    const Value number(arguments.series.get_number(index));
    Row& row = end_rows.emplace_back(table_->columns.size());
    for (const std::uint32_t column : table_->get_primary_key().columns) {
      const Expression& expression = definition_.series_columns[column];
      if (is_row_id_generator(expression)) {
        row[column] = predict_site_row_id(environment, index);
        continue;
      }
      if (is_volatile(expression)) return std::nullopt;
      try {
        row[column] =
            evaluate_expression(expression, {{&number, 1}, arguments.parameters, environment});
      } catch (const Error&) {
        return std::nullopt;  // The site reports it, unless the filter rejects the number.
      }
    }
  }
  return find_enclosing_span(*table_, end_rows);
}

void Program::declare_row_locks(std::span<const Row> rows, std::string& fields) const {
  const bool may_exist =
      definition_.conflict_action != ConflictAction::fail &&
      rows.size() <= max_inline_key_count;  // The replica thread looks each one up.
  std::string primary_key;
  for (const Row& row : rows) {
    encode_key(table_->get_primary_key(), row, primary_key);
    const auto declare_lock = [&](std::string_view key, const kv::Access& access_if_present) {
      kv::LockView lock;
      lock.key = key;
      lock.access = may_exist ? access_if_present : kv::Access::exclusive;
      lock.is_exclusive_if_absent = may_exist;
      kv::append_lock(fields, lock);
    };
    for (const Index& index : std::span(table_->indexes).subspan(1)) {
      // The site computes the other keys.
      if (!index.is_plain() || std::ranges::any_of(index.columns, [&](std::uint32_t column) {
            return table_->columns[column].generated_value.has_value();
          }))
        continue;
      if (may_exist && !index.is_unique) continue;
      declare_lock(
          make_index_entry_key(index, row, primary_key),
          update_plan_ ? update_plan_->get_index_access(row_access_) : kv::Access::existence);
    }
    declare_lock(primary_key, update_plan_ ? row_access_ : kv::Access::existence);
  }
}

FragmentProgram::FragmentProgram(const Fragment& fragment) : parameters_(fragment.parameters) {
  proto::Operation prototype;
  prototype.mutable_program()->push_back(static_cast<char>(Opcode::run_fragment));
  encode_fragment(fragment, *prototype.mutable_program());
  const TreeSummary summary = summarize_tree(fragment.plan, fragment.plan.root);
  const auto add_zones = [this](const Expression& root) { zone_arguments_.add_expression(root); };
  const auto add_node_zones = [&](const LogicalNode& node) { visit_expressions(node, add_zones); };
  visit_tree(fragment.plan.root, add_node_zones);
  for (const Subquery& subquery : fragment.plan.subqueries) {
    visit_tree(subquery.query, add_node_zones);
    add_zones(subquery.result);
  }
  if (fragment.write) {
    ProgramDefinition definition = fragment.write->definition;
    visit_expressions(definition, add_zones);
  }
  // A write's constraints may use it too.
  uses_environment_ =
      summary.uses_environment || fragment.write.has_value() || !zone_arguments_.is_empty();
  prototype.set_samples_clock(fragment.write && must_sample_clock(fragment.write->definition));
  if (const logical::Scan* scan = fragment.find_first_scan();
      scan && scan->lock_wait == LockWait::wait) {
    // The site locks any further column that it turns out to read.
    kv::ColumnMask columns;
    const auto add_column = [&](ColumnId column) {
      if (scan->contains(column))
        columns |= kv::ColumnMask::from_column(column - scan->first_column);
    };
    std::ranges::for_each(fragment.plan.result_columns, add_column);
    for (const LogicalNode* node = &fragment.plan.root; !node->inputs.empty();
         node = node->inputs.data()) {
      // A view's Project also computes columns that nothing uses.
      if (node->get_if<logical::Project>() != nullptr) continue;
      visit_read_columns(*node, add_column);
      visit_expressions(*node, [&](const Expression& expression) {
        std::ranges::for_each(find_columns(expression), add_column);
      });
    }
    declared_access_ = get_scan_access(columns, scan->is_for_update, scan->is_for_share);
  }
  prototype.set_has_locking_clause(
      !fragment.write && std::ranges::any_of(summary.scans, [](const logical::Scan* scan) {
        return scan->is_for_update || scan->is_for_share;
      }));
  prototype.set_has_replicated_locks(
      std::ranges::any_of(summary.scans, [](const logical::Scan* scan) {
        return scan->table->is_replicated && scan->is_for_update &&
               scan->lock_wait != LockWait::peek;
      }));
  absl::btree_map<std::uint64_t, std::uint64_t> versions;
  for (const logical::Scan* scan : summary.scans) versions[scan->table->id] = scan->table->version;
  for (const auto& [id, version] : versions) add_version_check(id, version, prototype);
  prototype_ = std::move(prototype);
}

void FragmentProgram::build_operation(const Arguments& arguments, SiteId site,
                                      std::string_view start_key, Environment& environment,
                                      kv::Operation& operation) const {
  const std::span<const KeySpan> spans = arguments.spans;
  std::string fields;
  fields.reserve(typical_field_bytes);
  append_bulk_flag(spans.empty() || spans.size() > max_inline_key_count ||
                       !std::ranges::all_of(spans, &KeySpan::is_point),
                   fields);
  if (declared_access_)
    declare_span_locks(spans, arguments.limit != no_row_limit, *declared_access_, fields);
  kv::NestedField encoded_arguments(fields, proto::Operation::kArgumentsFieldNumber);
  append_varint(fields, site);
  append_bytes(fields, start_key);
  encode_arguments({.parameters = arguments.parameters, .limit = arguments.limit}, parameters_,
                   zone_arguments_, uses_environment_ ? &environment : nullptr, fields);
  encoded_arguments.finish_field();
  operation = kv::Operation(prototype_, std::move(fields));
}

void decode_result_rows(const proto::OperationResult& result, std::vector<Row>& rows) {
  for (std::string_view data = result.data(); !data.empty();)
    consume_row(data, rows.emplace_back());
}

std::vector<KeySpan> get_backfill_remainders(const KeySpan& span,
                                             const proto::OperationResult& result) {
  std::string_view data = result.data();
  if (data.empty()) return {};
  if (!data.starts_with(split_key_list_tag)) return {{result.data(), span.end}};
  std::vector<KeySpan> remainders;
  for (data.remove_prefix(1); !data.empty();) {
    const std::string key(consume_bytes(data));
    if (!remainders.empty()) remainders.back().end = key;
    remainders.push_back({key, span.end});
  }
  return remainders;
}

}  // namespace interlock::sql
