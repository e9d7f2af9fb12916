#include "sql/execute/program_run.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "sql/catalog/keys.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// The gateway decodes a value of one byte into about 40. It cannot refuse a result itself, because
// the round that returns it may have committed.
constexpr std::uint64_t max_result_value_count = 8'000'000;
// The rows of this many index entries are read together.
constexpr std::uint64_t max_batch_size = 64;

// The primary keys of index entries, in one buffer.
class KeyBatch {
 public:
  explicit KeyBatch(KeySpace key_space) : key_space_(key_space) {}

  void add_key(std::string_view entry_value) {
    bytes_.append(make_key_prefix(key_space_)).append(entry_value);
    end_offsets_.push_back(bytes_.size());
  }
  // The views are valid until the next change.
  std::vector<std::string_view> get_keys() const {
    std::vector<std::string_view> keys;
    keys.reserve(size());
    std::size_t offset = 0;
    for (const std::size_t end_offset : end_offsets_) {
      keys.emplace_back(bytes_.data() + offset, end_offset - offset);
      offset = end_offset;
    }
    return keys;
  }
  std::size_t size() const { return end_offsets_.size(); }
  void clear() {
    bytes_.clear();
    end_offsets_.clear();
  }

 private:
  KeySpace key_space_;
  std::string bytes_;
  std::vector<std::size_t> end_offsets_;
};

void check_result_size(const proto::OperationResult& result, std::size_t column_count) {
  check_byte_count(result.data().size(), "the statement's result");
  if (result.row_count() * std::max<std::size_t>(column_count, 1) <= max_result_value_count) return;
  throw_error(error_code::program_limit_exceeded,
              "the statement's result has more than {} values (rows times columns) at one site",
              max_result_value_count);
}

std::vector<bool> find_needed_columns(const Table& table, ProgramDefinition& definition) {
  const bool needs_all = definition.kind != ProgramKind::select;
  std::vector<bool> is_needed(table.columns.size(), needs_all);
  if (needs_all) return is_needed;
  visit_expressions(definition, [&](const Expression& expression) {
    visit_nodes(expression, [&](const Expression& node) {
      if (node.kind == ExpressionKind::column) is_needed.at(node.index) = true;
    });
  });
  return is_needed;
}

}  // namespace

DecodedProgram::DecodedProgram(std::shared_ptr<const Table> program_table,
                               ProgramDefinition program_definition)
    : table(std::move(program_table)),
      definition(std::move(program_definition)),
      used_parameters(find_used_parameters(definition)),
      codec(*table, find_needed_columns(*table, definition)) {}

void ProgramRun::visit_rows(kv::RowVisitor visitor) {
  const bool is_read_only = definition.kind == ProgramKind::select && !definition.is_for_update;
  const kv::Access access = is_read_only ? kv::Access::shared : kv::Access::exclusive;
  const auto order =
      definition.is_descending ? kv::ScanOrder::descending : kv::ScanOrder::ascending;

  const bool has_limit = ends_at_limit(definition, arguments.limit);

  bool should_continue = true;
  const auto visit_row = [&](std::string_view key, std::string_view row) {
    return should_continue = visitor(key, row);
  };
  KeyBatch primary_keys(table.get_primary_key().key_space);
  // A row can be absent only in a run that lacks a lock, and is discarded.
  const auto visit_batch = [&] {
    view.read_rows(primary_keys.get_keys(), access, visit_row);
    primary_keys.clear();
  };
  const auto visit_entry = [&](std::string_view key, std::string_view value) {
    if (definition.index_position == 0) return visit_row(key, value);
    primary_keys.add_key(value);
    const std::uint64_t remaining_count =
        has_limit ? arguments.limit - result.row_count() : no_row_limit;
    if (primary_keys.size() >= std::min(remaining_count, max_batch_size)) visit_batch();
    return should_continue;
  };

  const std::size_t span_count = arguments.spans.size();
  std::string value;
  for (std::size_t index = 0; index < span_count && should_continue; ++index) {
    const KeySpan& span =
        arguments.spans[definition.is_descending ? span_count - 1 - index : index];
    if (span.is_point()) {
      if (view.read_row(span.begin, access, value)) visit_entry(span.begin, value);
    } else if (has_limit) {
      view.scan_leading_rows({span.begin, span.end}, access, order, visit_entry);
    } else {
      view.scan_rows({span.begin, span.end}, access, order, visit_entry);
    }
  }
  if (primary_keys.size() > 0) visit_batch();
}

void ProgramRun::add_result_row(std::span<const Value> table_row) {
  result.set_row_count(result.row_count() + 1);
  if (definition.outputs.empty() && definition.kind != ProgramKind::select) return;
  std::string& data = *result.mutable_data();
  const EvaluationContext context = make_context(table_row);
  append_varint(data, definition.outputs.size());
  for (const Expression& output : definition.outputs) {
    if (output.kind == ExpressionKind::column) {
      append_value(data, table_row[output.index]);
    } else {
      append_value(data, evaluate_expression(output, context));
    }
  }
  check_result_size(result, definition.outputs.size());
}

void ProgramRun::add_output_row(std::span<const Value> outputs) {
  result.set_row_count(result.row_count() + 1);
  append_row(*result.mutable_data(), outputs);
  check_result_size(result, outputs.size());
}

}  // namespace interlock::sql
