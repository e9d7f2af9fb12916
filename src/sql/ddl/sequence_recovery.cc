#include "sql/ddl/sequence_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/serialization.h"
#include "sql/execute/sequence_counters.h"
#include "sql/parse/quoting.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr std::uint64_t skipped_share_divisor = 8;
constexpr std::uint64_t max_skipped_position_count = std::uint64_t{1} << 36;
// A larger skip makes it unnecessary to scan the tables.
constexpr std::uint64_t min_safe_position_count = std::uint64_t{1} << 22;

std::uint64_t find_unused_position(const Sequence& sequence, SiteId site,
                                   const proto::CounterState& counter) {
  const auto find_position = [&](std::int64_t magnitude) {
    return sequence.find_position_after(site, counter,
                                        sequence.increment > 0 ? magnitude : -magnitude);
  };
  // A bigint sequence whose values are still small may fill an integer column.
  const std::uint64_t end =
      find_position(counter.position() < find_position(INT32_MAX / 2) ? INT32_MAX : INT64_MAX);
  const std::uint64_t remaining_count = end - std::min(end, counter.position());
  return counter.position() +
         std::min(remaining_count / skipped_share_divisor, max_skipped_position_count);
}

proto::CounterCommand make_write_command(JobTransaction& transaction, const Sequence& sequence) {
  proto::CounterCommand command;
  command.set_key(sequence.counter_key);
  command.set_refill_token(transaction.get_environment().draw_random_bits() | 1);
  return command;
}

// Returns the counters at `site`, after repeating any setval() that only `other_site` has.
Task<std::vector<proto::CounterState>> update_origins(JobTransaction& transaction,
                                                      const std::vector<Sequence>& sequences,
                                                      SiteId site, SiteId other_site) {
  SiteOperations reads;
  for (const Sequence& sequence : sequences) {
    proto::CounterCommand command;
    command.set_key(sequence.counter_key);
    reads.push_back({site, make_counter_operation(command)});
    reads.push_back({other_site, make_counter_operation(command)});
  }
  const OperationResults results =
      co_await transaction.run_operations(std::move(reads), Continuation::more_rounds);
  std::vector<proto::CounterState> counters;
  SiteOperations writes;
  for (std::size_t index = 0; index < sequences.size(); ++index) {
    proto::CounterState& counter = counters.emplace_back(decode_counter_state(results[2 * index]));
    const proto::CounterState other = decode_counter_state(results[2 * index + 1]);
    if (!other.has_origin() ||
        serialize_message(other.origin()) == serialize_message(counter.origin()))
      continue;
    proto::CounterCommand command = make_write_command(transaction, sequences[index]);
    *command.mutable_origin() = *counter.mutable_origin() = other.origin();
    counter.set_position(0);
    writes.push_back({site, make_counter_operation(command)});
  }
  if (!writes.empty())
    co_await transaction.run_operations(std::move(writes), Continuation::more_rounds);
  co_return counters;
}

// Returns a query for the furthest value of `sequence` in each column that it fills or belongs to.
std::vector<std::string> list_value_queries(const Catalog& catalog, const Sequence& sequence) {
  std::vector<std::string> queries;
  for (const auto& [name, table] : catalog.get_tables()) {
    for (std::uint32_t position = 0; position < table->columns.size(); ++position) {
      const Column& column = table->columns[position];
      const bool is_filled =
          (column.identity != Identity::none && get_sequence_id(*table, position) == sequence.id) ||
          (table->id == sequence.owner_table_id && position == sequence.owner_column);
      if (!is_filled || column.is_hidden || !column.type.is_integer()) continue;
      queries.push_back(fmt::format(
          "SELECT {0}({1})::bigint FROM {2} WHERE {1} BETWEEN '{3}'::bigint AND '{4}'::bigint",
          sequence.increment > 0 ? "max" : "min", quote_identifier(column.name),
          catalog.format_qualified_name(name), sequence.min_value, sequence.max_value));
    }
  }
  return queries;
}

}  // namespace

Task<> skip_lost_values(JobTransaction& transaction, std::vector<Sequence> sequences, SiteId site,
                        SiteId other_site) {
  std::erase_if(sequences, [&](const Sequence& sequence) {
    return sequence.is_cycling || sequence.get_counter_site(site) != site;
  });
  if (sequences.empty()) co_return;
  Task<std::vector<proto::CounterState>> update =
      update_origins(transaction, sequences, site, other_site);
  const std::vector<proto::CounterState> counters = co_await update;
  SiteOperations writes;
  for (std::size_t index = 0; index < sequences.size(); ++index) {
    proto::CounterCommand command = make_write_command(transaction, sequences[index]);
    command.set_min_position(find_unused_position(sequences[index], site, counters[index]));
    writes.push_back({site, make_counter_operation(command)});
  }
  co_await transaction.run_operations(std::move(writes), Continuation::more_rounds);
}

Task<> skip_stored_values(JobTransaction& transaction, const Catalog& catalog,
                          const Sequence& sequence, SiteId site, SiteId other_site) {
  const std::vector<Sequence> sequences = {sequence};
  Task<std::vector<proto::CounterState>> update =
      update_origins(transaction, sequences, site, other_site);
  const std::vector<proto::CounterState> counters = co_await update;
  const proto::CounterState& counter = counters.front();
  if (!sequence.is_cycling &&
      find_unused_position(sequence, site, counter) - counter.position() >= min_safe_position_count)
    co_return;
  proto::CounterCommand command = make_write_command(transaction, sequence);
  for (const std::string& text : list_value_queries(catalog, sequence)) {
    Task<StatementResult> query =
        transaction.run_query(text, std::make_shared<const Catalog>(catalog));
    const StatementResult result = co_await query;
    std::string_view bytes = result.rows.get_bytes();
    Row row;
    consume_row(bytes, row);
    if (row.front().is_null()) continue;
    command.set_min_position(
        std::max(command.min_position(),
                 sequence.find_position_after(site, counter, row.front().get_integer())));
  }
  Task<proto::OperationResult> write =
      transaction.run_operation(site, make_counter_operation(command));
  co_await write;
}

}  // namespace interlock::sql
