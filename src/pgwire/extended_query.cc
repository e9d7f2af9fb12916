// The methods of CommandProcessor that serve Parse, Bind, Describe and Close.

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "pgwire/command_processor.h"
#include "pgwire/literal_binding.h"
#include "pgwire/message_writer.h"
#include "sql/parse/nodes.h"
#include "sql/session/catalog_tables.h"
#include "sql/types/binary_format.h"
#include "sql/types/cast.h"
#include "sql/types/text_format.h"
#include "sql/types/utf8.h"

namespace interlock::pgwire {
namespace {

constexpr std::size_t max_prepared_statement_count = 10'000;
constexpr std::size_t max_portal_count = 1000;
constexpr std::size_t max_name_bytes = 256;
constexpr std::size_t max_deferred_output_bytes = std::size_t{4} << 20;

constexpr char statement_object = 'S';
constexpr char portal_object = 'P';

void check_new_name(std::string_view name, std::string_view noun, std::size_t count,
                    std::size_t max_count) {
  if (name.size() > max_name_bytes) {
    throw_error(error_code::program_limit_exceeded, "the name of a {} exceeds {} bytes", noun,
                max_name_bytes);
  }
  sql::validate_utf8(name);
  if (count >= max_count) {
    throw_error(error_code::program_limit_exceeded, "a connection can have at most {} {}s",
                max_count, noun);
  }
}

struct ParseMessage {
  std::string_view name;
  std::string_view text;
  absl::InlinedVector<std::uint32_t, 16> type_oids;
};

ParseMessage read_parse_message(MessageReader reader) {
  ParseMessage message{reader.read_string(), reader.read_string()};
  for (int remaining = reader.read_uint16(); remaining > 0; --remaining)
    message.type_oids.push_back(reader.read_uint32());
  reader.expect_end();
  return message;
}

bool is_unnamed_without_types(const ParseMessage& message) {
  return message.name.empty() && message.type_oids.empty();
}

// Throws Error if `message` is malformed.
bool binds_unnamed_statement_without_parameters(const Message& message) {
  if (message.type != frontend::bind) return false;
  MessageReader reader(message.body);
  reader.read_string();
  if (!reader.read_string().empty()) return false;
  const Formats formats(reader);
  return reader.read_uint16() == 0;
}

bool is_user_type_oid(std::uint32_t oid) {
  return sql::TypeId{oid} >= sql::TypeId::first_user_type;
}

sql::Type get_parameter_type(sql::Session& session, std::uint32_t oid) {
  if (oid == 0) return sql::TypeId::unknown;
  if (sql::TypeId{oid} == sql::TypeId::void_type) return sql::TypeId::void_type;
  if (is_user_type_oid(oid)) return sql::find_user_type_by_oid(session, oid);
  if (const std::optional<sql::TypeId> id = sql::find_type_by_oid(oid)) return *id;
  throw_error(error_code::feature_not_supported,
              "parameters of the type with OID {} are not supported", oid);
}

// The client may have an OID from a change that another site has acknowledged, and whose decision
// has not arrived here. Its parameter would otherwise count as having no declared type.
Task<> wait_for_user_types(sql::Session& session, Task<> preparation, ParseMessage message) {
  co_await preparation;
  const auto is_missing = [&](std::uint32_t oid) {
    return is_user_type_oid(oid) && get_parameter_type(session, oid).id == sql::TypeId::unknown;
  };
  sql::TransactionCatalog& catalog = session.get_transaction_catalog();
  if (catalog.has_prepared_change() && std::ranges::any_of(message.type_oids, is_missing))
    co_await catalog.wait_for_prepared_change();
}

std::shared_ptr<sql::CachedStatement> get_cached_statement(sql::Session& session,
                                                           const ParseMessage& message) {
  absl::InlinedVector<sql::Type, 16> types;
  for (const std::uint32_t oid : message.type_oids)
    types.push_back(get_parameter_type(session, oid));
  return session.get_engine().statement_cache.get_statement(session.get_database().id, message.text,
                                                            types);
}

// Appends to the empty `parameters`.
void read_parameters(MessageReader& reader, std::span<const sql::Type> types,
                     std::string_view statement_name, const sql::Environment& environment,
                     sql::Row& parameters) {
  const Formats formats(reader);
  const std::size_t count = reader.read_uint16();
  if (!formats.is_valid_for(count)) {
    throw_error(error_code::protocol_violation,
                "bind message has {} parameter formats but {} parameters", formats.size(), count);
  }
  if (count != types.size()) {
    throw_error(error_code::protocol_violation,
                "bind message supplies {} parameters, but prepared statement \"{}\" "
                "requires {}",
                count, statement_name, types.size());
  }
  parameters.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    const std::int32_t size = reader.read_int32();
    if (size == -1) {
      parameters.emplace_back();
      continue;
    }
    const std::string_view bytes = reader.read_bytes(static_cast<std::size_t>(size));
    if (types[index].id == sql::TypeId::void_type) {
      parameters.emplace_back();
      continue;
    }
    parameters.push_back(formats.is_binary(index)
                             ? sql::parse_binary(bytes, types[index])
                             : sql::parse_text(bytes, types[index], environment));
    if (types[index].has_modifier()) {
      parameters.back() = sql::cast_value(parameters.back(), types[index].id, types[index],
                                          sql::CastContext::assignment, environment);
    }
  }
}

// Throws Error unless a client that knows `known` can read the result of `current`.
void check_same_columns(const sql::StatementDescription& current,
                        const sql::StatementDescription& known) {
  // An enum that has gained a label is the same type to the client.
  const auto describe_column = [](const sql::ResultColumn& column) {
    return std::tuple(column.name, column.type.get_oid(), column.type.modifier);
  };
  if (current.returns_rows != known.returns_rows ||
      !std::ranges::equal(current.columns, known.columns, {}, describe_column, describe_column)) {
    throw Error(error_code::feature_not_supported, std::string(changed_result_type_message));
  }
}

}  // namespace

Task<> CommandProcessor::run_messages() {
  bool is_last_step = false;
  Task<> step = run_inline_messages(is_last_step);
  return is_last_step ? std::move(step) : await_messages(std::move(step));
}

Task<> CommandProcessor::await_messages(Task<> step) {
  for (bool is_last_step = false; !is_last_step; step = run_inline_messages(is_last_step))
    co_await step;
  co_await step;
}

// Returns the rest of the first step that needs a coroutine, or of the last step.
Task<> CommandProcessor::run_inline_messages(bool& is_last_step) {
  while (next_step_ < stream_.get_batch().size()) {
    const char type = stream_.get_batch()[next_step_].type;
    if (type == frontend::describe &&
        stream_.is_buffer_full(deferred_output_.size(), max_deferred_output_bytes)) {
      return start_message_after_flush();
    }
    is_last_step = type == frontend::sync;
    if (Task<> step = start_message(); step || is_last_step) return step;
  }
  is_last_step = true;
  return session_.flush_results();
}

Task<> CommandProcessor::start_message_after_flush() {
  co_await flush_deferred_output();
  co_await start_message();
}

Task<> CommandProcessor::start_message() {
  const Message message = stream_.get_batch()[next_step_++];
  begin_step();
  // Whatever makes this Parse fail, a later Bind must not find the previous unnamed statement.
  if (message.type == frontend::parse && message.body.starts_with('\0'))
    statements_.assign("", nullptr);
  if (message.type == frontend::parse || message.type == frontend::bind)
    stream_.check_message(message);
  if (Task<> preparation = prepare_catalog(message))
    return run_message_after(std::move(preparation), message);
  return run_message(message, nullptr);
}

Task<> CommandProcessor::run_message_after(Task<> preparation, Message message) {
  std::optional<Error> catalog_error;
  try {
    co_await preparation;
    // Otherwise an in-doubt change would fail it after its planning.
    if (is_lone_parse()) co_await session_.get_transaction_catalog().wait_for_prepared_change();
  } catch (const Error& error) {
    if (!can_defer_planning(error)) throw;
    catalog_error = error;
  }
  Task<> step = run_message(message, catalog_error ? &*catalog_error : nullptr);
  co_await step;
}

// `catalog_error` may be null. It outlives the task.
Task<> CommandProcessor::run_message(const Message& message, const Error* catalog_error) {
  const MessageReader reader(message.body);
  switch (message.type) {
    case frontend::parse:
    case frontend::bind: {
      const auto step = [this, reader, catalog_error, is_parse = message.type == frontend::parse] {
        is_parse ? parse_statement(reader, catalog_error) : bind_portal(reader);
      };
      return message.body.size() > max_unsliced_bytes ? session_.run_large_step(step)
                                                      : session_.run_planning_step(step);
    }
    case frontend::describe:
      return session_.run_planning_step([this, reader] { describe_object(reader); });
    case frontend::close:
      close_object(reader);
      return {};
    case frontend::execute: {
      Task<> execution = execute_portal(reader);
      return execution || stream_.is_output_full() ? drain_output_after(std::move(execution))
                                                   : Task<>();
    }
    case frontend::sync:
      return session_.finish_batch();
    case frontend::function_call:
      throw Error(error_code::feature_not_supported, "the FunctionCall message is not supported");
    case frontend::flush:
    case frontend::query:
    case frontend::terminate:
    case frontend::copy_data:  // These three may follow a COPY that has failed.
    case frontend::copy_done:
    case frontend::copy_fail:
      return {};
    default:
      throw_fatal_error(error_code::protocol_violation,
                        fmt::format("invalid frontend message type {}",
                                    static_cast<unsigned char>(message.type)));
  }
}

Task<> CommandProcessor::drain_output_after(Task<> execution) {
  co_await execution;
  if (stream_.is_output_full()) co_await stream_.drain_output();
}

// Returns an empty task if there is nothing to wait for.
Task<> CommandProcessor::prepare_catalog(const Message& message) {
  const auto will_execute = [this] {
    return std::ranges::any_of(stream_.get_batch(), [](const Message& member) {
      return member.type == frontend::execute || member.type == frontend::query;
    });
  };
  const auto prepare_for = [&](sql::CatalogUse use, bool uses_catalog) {
    return session_.prepare_catalog(use, [uses_catalog] { return uses_catalog; }, will_execute);
  };
  const auto is_used_by = [](const PreparedStatement& prepared) {
    return prepared.source || prepared.statement->uses_catalog();
  };
  MessageReader reader(message.body);
  try {
    switch (message.type) {
      case frontend::parse: {
        const ParseMessage parse = read_parse_message(reader);
        const bool has_user_type = std::ranges::any_of(parse.type_oids, is_user_type_oid);
        // The client keeps the parameter types of a named statement.
        const bool is_transient = parse.name.empty() && !has_user_type && !is_lone_parse();
        const auto uses_catalog = [&] {
          if (message.body.size() > max_unsliced_bytes || has_user_type) return true;
          std::vector<sql::NormalizedStatement> normalized;
          const auto statement = is_unnamed_without_types(parse)
                                     ? find_normalized_statement(parse.text, normalized)
                                     : nullptr;
          return (statement ? statement : get_cached_statement(session_, parse))->uses_catalog();
        };
        const sql::CatalogUse lasting_use = is_lone_parse() && !has_user_type
                                                ? sql::CatalogUse::preparation
                                                : sql::CatalogUse::description;
        Task<> preparation = session_.prepare_catalog(
            is_transient ? sql::CatalogUse::execution : lasting_use, uses_catalog, will_execute);
        return has_user_type ? wait_for_user_types(session_, std::move(preparation), parse)
                             : std::move(preparation);
      }
      case frontend::bind: {
        reader.read_string();
        const PreparedStatement& named = *get_statement(reader.read_string());
        const PreparedStatement& prepared =
            named.source && named.source->normalized ? *named.source->normalized : named;
        // A statement that could not be planned at its Parse gets its parameter types now.
        return prepare_for(prepared.plan && !prepared.source ? prepared.statement->get_catalog_use()
                                                             : sql::CatalogUse::description,
                           is_used_by(prepared));
      }
      case frontend::describe:
        if (reader.read_byte() != statement_object) return {};
        return prepare_for(sql::CatalogUse::description,
                           is_used_by(*get_statement(reader.read_string())));
      case frontend::execute: {
        const Portal& portal = get_portal(reader.read_string());
        const sql::CachedStatement& statement = *portal.prepared->statement;
        return prepare_for(statement.get_catalog_use(),
                           !portal.has_result && statement.uses_catalog());
      }
      default:
        return {};
    }
  } catch (const Error&) {
    return {};  // The message's step reports it.
  }
}

// A client of PQprepare(), such as pgbench, retries transactions but not their preparation. So a
// Parse that is alone in its batch survives an unreadable catalog, and its first use plans it.
bool CommandProcessor::can_defer_planning(const Error& error) {
  return error.is_retryable() && !session_.get_scheduler().has_thrown() && is_lone_parse();
}

bool CommandProcessor::is_lone_parse() const {
  return stream_.get_batch().size() == 2 && stream_.get_batch().front().type == frontend::parse;
}

std::shared_ptr<sql::CachedStatement> CommandProcessor::find_normalized_statement(
    std::string_view text, std::vector<sql::NormalizedStatement>& normalized) {
  const std::span<const Message> unread = stream_.get_batch().subspan(next_step_);
  try {
    if (text.size() > max_unsliced_bytes || unread.empty() ||
        !binds_unnamed_statement_without_parameters(unread.front()) ||
        !sql::normalize_query(text, normalized) || normalized.size() != 1 ||
        normalized.front().literals.empty()) {
      return nullptr;
    }
    sql::validate_utf8(text);
    return get_normalized_statement(session_, normalized.front());
  } catch (const Error&) {
    return nullptr;
  }
}

// JDBC's Statement sends its text in this way, with the values inlined.
bool CommandProcessor::try_normalized_parse(std::string_view text) {
  std::vector<sql::NormalizedStatement> normalized;
  std::shared_ptr<sql::CachedStatement> statement = find_normalized_statement(text, normalized);
  if (!statement) return false;
  session_.begin_transaction();
  sql::Row literals;
  std::shared_ptr<const sql::Statement> plan =
      bind_literals(session_, normalized.front(), statement, literals);
  if (!plan) return false;
  auto substitute = std::make_shared<PreparedStatement>(std::move(statement), plan);
  substitute->original_text = normalized.front().original_text;
  reserve_statement(*substitute, false);
  auto prepared = std::make_shared<PreparedStatement>();
  prepared->time_zone = substitute->time_zone = session_.get_settings().get_time_zone();
  prepared->node_memory = substitute->node_memory;
  prepared->source =
      std::make_unique<StatementSource>(StatementSource{.text = std::string(text),
                                                        .normalized = std::move(substitute),
                                                        .literals = std::move(literals),
                                                        .normalized_plan = std::move(plan)});
  statements_.assign("", std::move(prepared));
  return true;
}

void CommandProcessor::parse_statement(MessageReader reader, const Error* catalog_error) {
  const ParseMessage message = read_parse_message(reader);
  const std::string_view name = message.name;
  if (!name.empty()) check_new_statement(name);
  // A declared type of a user is resolved here, once.
  if (catalog_error != nullptr && std::ranges::any_of(message.type_oids, is_user_type_oid))
    throw Error(*catalog_error);
  if (!is_unnamed_without_types(message) || !try_normalized_parse(message.text)) {
    std::shared_ptr<sql::CachedStatement> statement = get_cached_statement(session_, message);
    std::shared_ptr<const sql::Statement> plan;
    if (catalog_error == nullptr) plan = describe_statement(*statement);
    add_statement(name, std::move(statement), std::move(plan));
  }
  write_empty_message(deferred_output_, Backend::parse_complete);
}

void CommandProcessor::check_new_statement(std::string_view name) const {
  check_new_name(name, "prepared statement", statements_.size(), max_prepared_statement_count);
  if (statements_.find(name)) {
    throw_error(error_code::duplicate_prepared_statement,
                "prepared statement \"{}\" already exists", name);
  }
}

void CommandProcessor::add_statement(std::string_view name,
                                     std::shared_ptr<sql::CachedStatement> statement,
                                     std::shared_ptr<const sql::Statement> plan) {
  auto prepared = std::make_shared<PreparedStatement>(std::move(statement), std::move(plan));
  prepared->time_zone = session_.get_settings().get_time_zone();
  if (!name.empty()) {
    // An estimate, which reserve_statement() raises if the parse tree and the plan are larger.
    const std::size_t text_bytes = prepared->statement->get_parsed().text.size();
    prepared->memory = reserve_named_object(std::min(100 * text_bytes, std::size_t{256} << 20));
  }
  reserve_statement(*prepared, !name.empty());
  statements_.assign(name, std::move(prepared));
}

void CommandProcessor::check_new_portal(std::string_view name) const {
  check_new_name(name, "portal", portals_.size(), max_portal_count);
  if (find_portal(name) != nullptr) {
    throw_error(error_code::duplicate_cursor, "cursor \"{}\" already exists", name);
  }
}

// Plans the statement again if the catalog has changed, keeping the types that the client knows.
void CommandProcessor::revalidate_statement(PreparedStatement& prepared) {
  if (prepared.source) {
    session_.run_planning_work([&] {
      prepared.statement = session_.get_engine().statement_cache.get_statement(
          session_.get_database().id, prepared.source->text, prepared.source->declared_types);
    });
    if (const auto& plan = prepared.source->normalized_plan) {
      sql::StatementDescription description = plan->get_description();
      description.parameter_types.clear();
      prepared.plan = sql::make_description_only(std::move(description));
    }
    prepared.source.reset();
  }
  if (!prepared.plan) {
    std::shared_ptr<const sql::Statement> plan = describe_statement(*prepared.statement);
    reserve_statement(prepared, prepared.memory.has_value());
    prepared.plan = std::move(plan);
  }
  if (prepared.statement->get_kind() == sql::StatementKind::client_command) {
    std::shared_ptr<const sql::Statement> plan = describe_client_command(*prepared.statement);
    if (plan->get_description().parameter_types != prepared.get_description().parameter_types) {
      throw Error(error_code::feature_not_supported, std::string(changed_result_type_message));
    }
    prepared.plan = std::move(plan);
    return;
  }
  // A shared plan converts its literals at each execution.
  if (prepared.time_zone && *prepared.time_zone != session_.get_settings().get_time_zone() &&
      prepared.statement->get_kind() == sql::StatementKind::planned) {
    prepared.statement = prepared.statement->fix_literals(*std::exchange(prepared.time_zone, {}),
                                                          session_.get_environment().clock());
  }
  if (session_.get_plan(*prepared.statement) == prepared.plan) return;
  const sql::StatementDescription& known = prepared.get_description();
  if (session_.get_plan(*prepared.statement)->get_description().parameter_types !=
      known.parameter_types) {
    prepared.statement = prepared.statement->fix_parameter_types(known.parameter_types);
  }
  std::shared_ptr<const sql::Statement> plan = session_.get_plan(*prepared.statement);
  // After an error, the connection must not keep a plan that has no reservation.
  absl::Cleanup drop_plan = [&] {
    prepared.statement = prepared.statement->fix_parameter_types(known.parameter_types);
  };
  check_same_columns(plan->get_description(), known);
  reserve_statement(prepared, prepared.memory.has_value());
  std::move(drop_plan).Cancel();
  prepared.plan = std::move(plan);
}

void CommandProcessor::revalidate_portal(Portal& portal) {
  revalidate_statement(*portal.prepared);
  if (portal.plan == portal.prepared->plan) return;
  check_same_columns(portal.prepared->get_description(), portal.get_description());
  portal.plan = portal.prepared->plan;
}

// No repeated step can need the portal that the first step of a batch replaces, so this reuses it.
std::shared_ptr<CommandProcessor::Portal> CommandProcessor::make_unnamed_portal() {
  constexpr std::size_t max_reused_parameter_count = 32;
  const std::shared_ptr<Portal>& previous = portals_.find("");
  if (next_step_ != 1 || previous.use_count() != 1 || previous->cursor ||
      previous->parameters.capacity() > max_reused_parameter_count) {
    return std::make_shared<Portal>();
  }
  std::shared_ptr<Portal> portal = portals_.take_unnamed();
  portal->parameters.clear();
  *portal = {.parameters = std::move(portal->parameters)};
  return portal;
}

void CommandProcessor::bind_portal(MessageReader reader) {
  const std::string_view name = reader.read_string();
  const std::string_view statement_name = reader.read_string();
  std::shared_ptr<PreparedStatement> prepared = get_statement(statement_name);
  StatementSource* source = prepared->source.get();
  const bool is_normalized = source != nullptr && source->normalized;
  revalidate_statement(is_normalized ? *source->normalized : *prepared);
  if (is_normalized) prepared = std::move(source->normalized);
  if (!name.empty()) check_new_portal(name);
  std::shared_ptr<Portal> portal =
      name.empty() ? make_unnamed_portal() : std::make_shared<Portal>();
  portal->prepared = std::move(prepared);
  portal->plan = portal->prepared->plan;
  const sql::StatementDescription& description = portal->get_description();
  session_.begin_transaction();
  portal->transaction_number = session_.get_transaction().get_number();
  portal->statement_number = session_.get_transaction().get_statement_count() + 1;
  read_parameters(reader,
                  is_normalized ? std::span<const sql::Type>() : description.parameter_types,
                  statement_name, session_.get_environment(), portal->parameters);
  if (is_normalized) portal->parameters = std::move(source->literals);
  reserve_portal(*portal, !name.empty());
  portal->result_formats = Formats(reader);
  reader.expect_end();
  if (description.returns_rows &&
      !portal->result_formats.is_valid_for(description.columns.size())) {
    throw_error(error_code::protocol_violation,
                "bind message has {} result formats but query has {} columns",
                portal->result_formats.size(), description.columns.size());
  }
  if (portal->is_plain_query()) unstarted_queries_.emplace(name);
  portals_.assign(name, std::move(portal));
  write_empty_message(deferred_output_, Backend::bind_complete);
}

void CommandProcessor::describe_object(MessageReader reader) {
  const char object = reader.read_byte();
  const std::string_view name = reader.read_string();
  reader.expect_end();
  if (object == portal_object) {
    const Portal& portal = get_portal(name);
    write_row_description(deferred_output_, portal.get_description(), portal.result_formats);
    return;
  }
  if (object != statement_object) {
    throw Error(error_code::protocol_violation, "invalid DESCRIBE message subtype");
  }
  PreparedStatement& prepared = *get_statement(name);
  revalidate_statement(prepared);
  const sql::StatementDescription& description = prepared.get_description();
  {
    MessageWriter writer(deferred_output_, Backend::parameter_description);
    writer.write_int16(std::ssize(description.parameter_types));
    for (const sql::Type type : description.parameter_types) writer.write_int32(type.get_oid());
  }
  write_row_description(deferred_output_, description, {});
}

void CommandProcessor::close_object(MessageReader reader) {
  const char object = reader.read_byte();
  const std::string_view name = reader.read_string();
  reader.expect_end();
  if (object == statement_object) {
    statements_.assign(name, nullptr);
  } else if (object == portal_object) {
    portals_.assign(name, nullptr);
  } else {
    throw Error(error_code::protocol_violation, "invalid CLOSE message subtype");
  }
  write_empty_message(deferred_output_, Backend::close_complete);
}

bool CommandProcessor::is_open(const Portal& portal) const {
  if (portal.cursor && (portal.cursor->is_closed() || portal.cursor->is_holdable()))
    return !portal.cursor->is_closed();
  return portal.transaction_number == session_.get_transaction().get_number();
}

const std::shared_ptr<CommandProcessor::PreparedStatement>& CommandProcessor::get_statement(
    std::string_view name) const {
  if (const auto& prepared = statements_.find(name)) return prepared;
  throw Error(error_code::invalid_sql_statement_name,
              name.empty() ? "unnamed prepared statement does not exist"
                           : fmt::format("prepared statement \"{}\" does not exist", name));
}

CommandProcessor::Portal* CommandProcessor::find_portal(std::string_view name) const {
  Portal* portal = portals_.find(name).get();
  return portal != nullptr && is_open(*portal) ? portal : nullptr;
}

CommandProcessor::Portal& CommandProcessor::get_portal(std::string_view name) const {
  if (Portal* portal = find_portal(name)) return *portal;
  throw_error(error_code::invalid_cursor_name, "portal \"{}\" does not exist", name);
}

}  // namespace interlock::pgwire
