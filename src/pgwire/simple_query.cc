// The methods of CommandProcessor that serve Query.

#include <algorithm>
#include <utility>

#include "pgwire/command_processor.h"
#include "pgwire/literal_binding.h"
#include "pgwire/message_writer.h"
#include "sql/types/utf8.h"

namespace interlock::pgwire {

Task<> CommandProcessor::run_query() {
  statements_.assign("", nullptr);
  portals_.assign("", nullptr);
  advance_checkpoint(take_checkpoint());
  const bool is_repeated = !query_.text.empty();
  if (!is_repeated) stream_.check_message(stream_.get_batch().back());
  if (!is_repeated && stream_.get_batch().back().body.size() <= max_unsliced_bytes) {
    split_query();
  } else if (!is_repeated) {
    begin_step();
    const auto split = [this] { split_query(); };
    Task<> sliced = session_.run_large_step([&] { run_with_batch_memory(split); });
    co_await sliced;
  }
  const std::size_t statement_count = std::max(query_.cached.size(), query_.original.size());
  if (statement_count == 0) write_empty_message(deferred_output_, Backend::empty_query_response);
  while (next_step_ < statement_count) {
    sql::Row parameters;
    sql::CachedStatement* bound = nullptr;
    const std::size_t index = next_step_++;
    begin_step();
    const sql::CachedStatement& next =
        query_.cached.empty() ? query_.original[index] : *query_.cached[index];
    const auto uses_catalog = [&next] { return next.uses_catalog(); };
    if (Task<> preparation =
            session_.prepare_catalog(next.get_catalog_use(), uses_catalog, [] { return true; }))
      co_await preparation;
    const auto step = [&] {
      parameters.clear();
      run_with_batch_memory([&] { bound = &bind_query_statement(index, parameters); });
    };
    if (get_statement_bytes(index) > max_unsliced_bytes || !session_.try_short_step(step)) {
      // The session keeps the step's catalog, so the parameters have the types of the plan that
      // runs.
      Task<> sliced = session_.run_large_step(step);
      co_await sliced;
    }
    sql::CachedStatement& statement = *bound;
    begin_call(statement);
    if (statement.get_kind() == sql::StatementKind::copy) {
      const std::span<const Message> no_messages;
      co_await execute_copy(statement.get_parsed(), no_messages);
      continue;
    }
    ResultHandler write_result = [this, &statement](ResultPage& page) {
      std::string& output = stream_.get_output();
      if (page.description.returns_rows) {
        const Formats formats = get_simple_query_formats(statement);
        if (page.is_first) write_row_description(output, page.description, formats);
        write_data_rows(stream_, std::move(page.result.rows), page.description.columns, formats,
                        session_.get_settings());
      }
      if (page.is_last)
        write_command_complete(output, page.description, page.result.row_count, page.result.tag);
    };
    Task<> execution = execute_statement(statement, std::move(parameters),
                                         next_step_ == statement_count, std::move(write_result));
    co_await execution;
    if (stream_.is_output_full()) co_await stream_.drain_output();
  }
  co_await session_.finish_batch();
}

// Parses every statement, because a syntax error in any of them prevents all from running.
void CommandProcessor::split_query() {
  MessageReader reader(stream_.get_batch().back().body);
  const std::string_view text = reader.read_string();
  reader.expect_end();
  sql::validate_utf8(text);
  query_.text = text;
  session_.get_activity().add_query_text(text);
  if (sql::normalize_query(query_.text, query_.normalized)) {
    try {
      for (const sql::NormalizedStatement& normalized : query_.normalized)
        query_.cached.push_back(get_normalized_statement(session_, normalized));
      return;
    } catch (const Error&) {
      query_.cached.clear();
    }
  }
  parse_original_query();
}

void CommandProcessor::parse_original_query() {
  for (sql::ParsedStatement& parsed : sql::parse_query(query_.text)) {
    query_.original.emplace_back(std::move(parsed), std::span<const sql::Type>());
  }
}

std::size_t CommandProcessor::get_statement_bytes(std::size_t index) const {
  if (query_.cached.empty()) return query_.original.at(index).get_parsed().text.size();
  std::size_t byte_count = query_.normalized[index].text.size();
  for (const sql::Literal& literal : query_.normalized[index].literals)
    byte_count += literal.text.size();
  return byte_count;
}

sql::CachedStatement& CommandProcessor::bind_query_statement(std::size_t index,
                                                             sql::Row& parameters) {
  session_.begin_transaction();
  if (!query_.cached.empty()) {
    std::shared_ptr<sql::CachedStatement> statement = query_.cached[index];
    if (bind_literals(session_, query_.normalized[index], statement, parameters)) {
      if (statement != query_.cached[index]) query_.specialized.push_back(statement);
      return *statement;
    }
    if (query_.original.empty()) parse_original_query();
  }
  sql::CachedStatement& statement = query_.original.at(index);
  if (!describe_statement(statement)->get_description().parameter_types.empty()) {
    throw Error(error_code::undefined_parameter, "there is no parameter $1");
  }
  return statement;
}

}  // namespace interlock::pgwire
