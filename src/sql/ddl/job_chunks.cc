#include "sql/ddl/job_chunks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/big_endian.h"
#include "kv/key_space_set.h"
#include "sql/catalog/pending_change.h"
#include "sql/execute/range_split.h"
#include "sql/jobs/job.h"
#include "sql/jobs/job_scope.h"
#include "sql/parse/quoting.h"
#include "sql/types/key_encoding.h"
#include "sql/types/text_format.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr std::uint64_t max_chunk_byte_count = std::uint64_t{2} << 20;
constexpr std::size_t max_query_chunk_count = 32;  // In one step, at all sites together.
constexpr std::size_t max_description_bytes = 200;
constexpr std::string_view null_literal = "NULL";

std::string format_key_literal(const Column& column, const Value& value) {
  return value.is_null() ? std::string(null_literal)
                         : quote_literal(format_text(value, column.type));
}

// Compares `column` with `literal` in the order of keys, in which NULL follows every value. A row
// key can hold NULL in a former site column.
std::string format_key_comparison(const Column& column, std::string_view comparison,
                                  std::string_view literal) {
  const std::string name = quote_identifier(column.name);
  if (literal == null_literal) {
    if (comparison == ">") return "false";
    return fmt::format("{} IS {}NULL", name, comparison == "<" ? "NOT " : "");
  }
  std::string condition = fmt::format("{} {} {}", name, comparison, literal);
  if (column.is_not_null || !comparison.starts_with('>')) return condition;
  return fmt::format("({} OR {} IS NULL)", condition, name);
}

}  // namespace

std::size_t get_query_chunk_count(std::size_t site_count) {
  return std::clamp<std::size_t>(max_query_chunk_count / site_count, 1, max_site_chunk_count);
}

std::uint32_t limit_chunk_rows(std::uint32_t row_count, std::span<const Index> indexes) {
  constexpr std::size_t max_lock_request_count = 8000;
  // The entry of a unique index is read and then written.
  constexpr std::size_t typical_exclusion_request_count = 24;
  const std::size_t request_count =
      indexes.size() + std::ranges::count_if(indexes, &Index::is_unique) +
      typical_exclusion_request_count * std::ranges::count_if(indexes, &Index::is_exclusion);
  return std::min<std::size_t>(row_count,
                               max_lock_request_count / std::max<std::size_t>(request_count, 1));
}

Task<SpanList> split_span(JobContext& context, SiteSpan span, std::uint64_t row_count,
                          std::uint64_t chunk_count) {
  SiteOperations operations;
  operations.push_back(
      {span.site, make_range_split_operation({span.span.begin, span.span.end},
                                             {row_count, max_chunk_byte_count, chunk_count})});
  const OperationResults results = co_await context.run_transaction(std::move(operations));
  const std::vector<std::string> keys = decode_range_split(results.front()).keys;
  SpanList parts;
  for (const std::string& key : keys)
    parts.push_back({span.site, {std::exchange(span.span.begin, key), key}, true});
  span.is_chunk = keys.size() < chunk_count;
  parts.push_back(std::move(span));
  co_return parts;
}

Task<bool> shrink_chunk(JobContext& context, BatchSizer& sizer, SiteSpan chunk, Error error) {
  if (!BatchSizer::is_caused_by_size(error)) co_return false;
  SiteOperations operations;
  operations.push_back(
      {chunk.site, make_range_split_operation({chunk.span.begin, chunk.span.end},
                                              {max_step_row_count, max_chunk_byte_count, 1})});
  const OperationResults results = co_await context.run_transaction(std::move(operations));
  const RangeSplit split = decode_range_split(results.front());
  co_return sizer.record_failure(error, split.row_count);
}

void encode_span(const SiteSpan& span, proto::IndexJob::Span& encoded) {
  encoded.set_site(span.site);
  encoded.set_begin(span.span.begin);
  encoded.set_end(span.span.end);
  encoded.set_is_chunk(span.is_chunk);
}

SiteSpan decode_span(const proto::IndexJob::Span& encoded) {
  return {encoded.site(), {encoded.begin(), encoded.end()}, encoded.is_chunk()};
}

Table reveal_hidden_columns(Table table) {
  for (Column& column : table.columns) {
    if (!std::exchange(column.is_hidden, false)) continue;
    column.name = fmt::format("pg_hidden_{:x}_{}", table.version, &column - table.columns.data());
  }
  return table;
}

std::string format_column_names(const Table& table, std::span<const std::uint32_t> columns) {
  std::vector<std::string> names;
  for (const std::uint32_t column : columns)
    names.push_back(quote_identifier(table.columns[column].name));
  return fmt::format("{}", fmt::join(names, ", "));
}

// Each bound of `chunk` is that of the table, or the key of a row. The planner takes only one bound
// from a comparison of rows, so each term of the result is one range of keys.
std::string format_chunk_condition(const Table& table, const SiteSpan& chunk) {
  const std::vector<std::uint32_t>& columns = table.get_primary_key().columns;
  const KeySpan all_rows = make_key_span(table.get_primary_key(), {}).value();
  using Literals = std::vector<std::string>;
  const auto list_literals = [&](std::string_view key) {
    Literals literals;
    key.remove_prefix(kv::key_space_size);
    for (const std::uint32_t column : columns) {
      literals.push_back(format_key_literal(table.columns[column], consume_key_value(key)));
    }
    return literals;
  };
  const Literals begin =
      chunk.span.begin != all_rows.begin ? list_literals(chunk.span.begin) : Literals();
  const Literals end = chunk.span.end != all_rows.end ? list_literals(chunk.span.end) : Literals();
  const auto compare = [&](std::size_t index, std::string_view comparison, const Literals& bound) {
    if (bound.empty()) return std::string();
    return " AND " + format_key_comparison(table.columns[columns[index]], comparison, bound[index]);
  };

  std::size_t first = 0;  // The first column in which the bounds differ.
  std::string prefix = "true";
  if (table.fixed_site == 0) prefix += compare(first++, "=", {fmt::to_string(chunk.site)});
  if (first == columns.size()) return prefix;
  for (; !begin.empty() && !end.empty() && first + 1 < columns.size() && begin[first] == end[first];
       ++first)
    prefix += compare(first, "=", begin);
  const auto get_lower_comparison = [&](std::size_t index) {
    return index + 1 == columns.size() ? ">=" : ">";
  };
  std::vector<std::string> terms = {prefix + compare(first, get_lower_comparison(first), begin) +
                                    compare(first, "<", end)};
  for (const Literals* bound : {&begin, &end}) {
    std::string equalities = prefix;
    for (std::size_t index = first + 1; !bound->empty() && index < columns.size(); ++index) {
      equalities += compare(index - 1, "=", *bound);
      terms.push_back(equalities +
                      compare(index, bound == &begin ? get_lower_comparison(index) : "<", *bound));
    }
  }
  return fmt::format("({})", fmt::join(terms, " OR "));
}

std::string format_key_condition(const Table& table, std::span<const Row> keys) {
  const std::vector<std::uint32_t>& columns = table.get_primary_key().columns;
  const Column& last_column = table.columns[columns.back()];
  std::map<std::string, std::vector<std::string>> last_values;  // By the condition on the others.
  for (const Row& key : keys) {
    std::string prefix = "true";
    for (std::size_t index = 0; index + 1 < columns.size(); ++index) {
      const Column& column = table.columns[columns[index]];
      prefix +=
          " AND " + format_key_comparison(column, "=", format_key_literal(column, key[index]));
    }
    last_values[prefix].push_back(format_key_literal(last_column, key.back()));
  }
  std::vector<std::string> terms;
  terms.reserve(last_values.size());
  for (const auto& [prefix, values] : last_values) {
    terms.push_back(fmt::format("{} AND {} IN ({})", prefix, quote_identifier(last_column.name),
                                fmt::join(values, ", ")));
  }
  return fmt::format("({})", fmt::join(terms, " OR "));
}

proto::JobStatement make_job_statement(StatementContext& session, std::string_view text,
                                       const std::string& role, const Catalog& catalog) {
  Environment& environment = session.get_environment();
  proto::JobStatement statement;
  statement.set_text(std::string(text));
  record_job_scope(session, role, catalog, statement);
  encode_environment(FixedEnvironment::copy_from(environment), *statement.mutable_environment());
  for (const std::uint64_t word : environment.draw_secret_bits())
    append_big_endian(*statement.mutable_secret_key(), word, sizeof(word));
  return statement;
}

Environment make_job_environment(JobContext& context, const proto::JobStatement& statement) {
  Environment& own = context.get_environment();
  Environment environment{.random_state = {own.draw_random_bits(), own.draw_random_bits() | 1},
                          .clock = own.clock};
  decode_environment(statement.environment()).apply_to(environment);
  environment.elapsed_microseconds = 0;
  statement.secret_key().copy(environment.secret_key.data(), environment.secret_key.size());
  return environment;
}

std::string describe_job_statement(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
  const std::size_t size = get_prefix_size(text, max_description_bytes);
  return fmt::format("{}{}", text.substr(0, size), size < text.size() ? "..." : "");
}

}  // namespace interlock::sql
