#include <algorithm>
#include <array>
#include <memory>

#include "sql/execute/program_run.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_partition_count = 8;
// Sorting with a limit discards the excess rows after at least this many more.
constexpr std::size_t min_sort_batch_size = 256;

void select_in_key_order(ProgramRun& run) {
  Row row(run.table.columns.size());
  const EvaluationContext context = run.make_context(row);
  run.visit_rows([&](std::string_view key, std::string_view encoded_row) {
    run.codec.decode_row(key, encoded_row, row);
    if (run.passes_filter(context)) run.add_result_row(row);
    return run.result.row_count() < run.arguments.limit;
  });
}

std::size_t estimate_byte_count(const Row& row) {
  std::size_t byte_count = sizeof(Row);
  for (const Value& value : row) {
    byte_count += 8 + (value.get_kind() == ValueKind::string ? value.get_string().size() : 0);
  }
  return byte_count;
}

void select_in_sort_order(ProgramRun& run) {
  const std::uint64_t limit = run.arguments.limit;
  const auto precedes = [&](const Row& left, const Row& right) {
    return compare_rows(left, right, run.definition.sort_keys) < 0;
  };
  std::vector<Row> rows;
  std::size_t byte_count = 0;
  bool has_discarded = false;  // If so, no row after rows[limit - 1] can be in the result.
  const auto keep_first_rows = [&] {
    std::ranges::stable_sort(rows, precedes);
    for (; rows.size() > limit; rows.pop_back()) byte_count -= estimate_byte_count(rows.back());
  };

  Row row(run.table.columns.size());
  Row outputs;
  const EvaluationContext context = run.make_context(row);
  run.visit_rows([&](std::string_view key, std::string_view encoded_row) {
    run.codec.decode_row(key, encoded_row, row);
    if (!run.passes_filter(context)) return true;
    outputs.clear();
    for (const Expression& output : run.definition.outputs) {
      outputs.push_back(evaluate_expression(output, context));
    }
    if (has_discarded && !precedes(outputs, rows[limit - 1])) return true;
    byte_count += estimate_byte_count(rows.emplace_back(outputs));
    if (rows.size() > min_sort_batch_size && (rows.size() - min_sort_batch_size) / 2 > limit) {
      keep_first_rows();
      has_discarded = true;
    }
    check_byte_count(byte_count, "the statement's result");
    return true;
  });
  keep_first_rows();
  for (const Row& output_row : rows) run.add_output_row(output_row);
}

// Aggregates one partition of a scan, with no state that another partition writes.
class alignas(64) PartitionAggregator {
 public:
  PartitionAggregator(const ProgramRun& run, std::size_t partition)
      : run_(run),
        environment_(run.arguments.environment),
        row_(run.table.columns.size()),
        aggregator_(run.definition.outputs, run.definition.aggregates) {
    environment_.random_state[0] += partition * 0x9e37'79b9'7f4a'7c15;
  }

  void add_row(std::string_view key, std::string_view encoded_row) {
    run_.codec.decode_row(key, encoded_row, row_);
    const EvaluationContext context{row_, run_.arguments.parameters, environment_};
    if (!run_.passes_filter(context)) return;
    aggregator_.add_row(context);
    if (!run_.definition.outputs.empty()) {
      check_byte_count(aggregator_.get_byte_count(), "the state of GROUP BY");
    }
  }

  Aggregator& get_aggregator() { return aggregator_; }

 private:
  const ProgramRun& run_;
  Environment environment_;
  Row row_;
  Aggregator aggregator_;
};

void select_aggregates(ProgramRun& run) {
  const ProgramDefinition& definition = run.definition;
  const std::vector<KeySpan>& spans = run.arguments.spans;
  // Each is allocated by the thread that uses it, so they share no cache lines.
  std::array<std::unique_ptr<PartitionAggregator>, max_partition_count> partitions;
  const auto add_row = [&](std::size_t partition, std::string_view key, std::string_view row) {
    auto& aggregator = partitions[partition];
    if (!aggregator) aggregator = std::make_unique<PartitionAggregator>(run, partition);
    aggregator->add_row(key, row);
  };

  if (definition.index_position == 0 && !definition.is_for_update &&
      std::ranges::none_of(spans, &KeySpan::is_point)) {
    for (const KeySpan& span : spans) {
      run.view.scan_partitions({span.begin, span.end}, partitions.size(), add_row);
    }
  } else {
    run.visit_rows([&](std::string_view key, std::string_view row) {
      add_row(0, key, row);
      return true;
    });
  }

  Aggregator total(definition.outputs, definition.aggregates);
  for (auto& partition : partitions) {
    if (!partition) continue;
    for (const Row& row : partition->get_aggregator().get_partial_rows()) {
      total.merge_partial_row(row);
    }
    partition.reset();
  }
  for (const Row& row : total.get_partial_rows()) run.add_output_row(row);
}

}  // namespace

void run_select(ProgramRun& run) {
  if (run.definition.is_aggregate) return select_aggregates(run);
  if (run.arguments.limit == 0) return;
  if (run.definition.sort_keys.empty()) return select_in_key_order(run);
  select_in_sort_order(run);
}

}  // namespace interlock::sql
