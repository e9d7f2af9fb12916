#include "pgwire/startup.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "pgwire/message_writer.h"
#include "pgwire/scram.h"
#include "sql/catalog/role_privileges.h"
#include "sql/parse/nodes.h"
#include "sql/session/user_lookup.h"
#include "sql/types/utf8.h"

namespace interlock::pgwire {
namespace {

constexpr std::uint32_t cancel_request_code = 80877102;
constexpr std::uint32_t ssl_request_code = 80877103;
constexpr std::uint32_t gss_request_code = 80877104;
constexpr std::uint32_t protocol_version = 3 << 16;
constexpr std::string_view scram_mechanism = "SCRAM-SHA-256";

enum AuthenticationCode { authenticated = 0, sasl = 10, sasl_continue = 11, sasl_final = 12 };

struct StartupMessage {
  std::string user_name;
  std::string database_name;
  std::vector<std::pair<std::string, std::string>> settings;
};

// Returns the start-up packet that follows any requests for encryption.
Task<std::string_view> negotiate_encryption(ClientStream& stream, const StartupContext& context) {
  bool is_encrypted = false;
  for (int request_count = 0; request_count < 3; ++request_count) {
    const std::string_view packet = co_await stream.read_startup_packet();
    MessageReader reader(packet);
    const std::uint32_t code = reader.read_uint32();
    if (code == cancel_request_code) {
      const std::uint32_t process_id = reader.read_uint32();
      context.environment.broadcast_cancel({process_id, reader.read_uint32()});
      throw ConnectionEnd();
    }
    if (code != ssl_request_code && code != gss_request_code) {
      if (context.connection_options.is_tls_required && !is_encrypted) {
        Error error(error_code::invalid_authorization_specification,
                    "connections from other hosts require TLS");
        error.hint = "Connect with sslmode=verify-full or sslmode=require.";
        throw error;
      }
      co_return packet;
    }
    const bool starts_tls =
        code == ssl_request_code && context.connection_options.is_tls_available && !is_encrypted;
    // Such bytes could have been injected by a third party (CVE-2021-23214).
    if (starts_tls && stream.has_unread_input()) {
      throw Error(error_code::protocol_violation, "received unencrypted data after SSL request");
    }
    stream.get_output().push_back(starts_tls ? 'S' : 'N');
    stream.send_output();
    if (starts_tls) {
      stream.get_transport().start_tls();
      is_encrypted = true;
    }
  }
  throw Error(error_code::protocol_violation, "too many encryption requests");
}

// Parses the "options" parameter: "-c name=value" and "--name=value", with backslash escapes.
void parse_options(std::string_view options, StartupMessage& message) {
  std::vector<std::string> words(1);
  for (std::size_t index = 0; index < options.size(); ++index) {
    if (options[index] == ' ') {
      words.emplace_back();
    } else {
      if (options[index] == '\\' && index + 1 < options.size()) ++index;
      words.back().push_back(options[index]);
    }
  }
  for (std::string& word : words) {
    if (word.starts_with("-c") || word.starts_with("--")) word.erase(0, 2);
    if (word.empty()) continue;
    const std::size_t separator = word.find('=');
    if (separator == std::string::npos) {
      throw_error(error_code::syntax_error,
                  "start-up option \"{}\" is not of the form -c name=value", word);
    }
    std::string name = word.substr(0, separator);
    std::ranges::replace(name, '-', '_');
    message.settings.emplace_back(std::move(name), word.substr(separator + 1));
  }
}

StartupMessage parse_startup_message(std::string_view packet, std::string& output) {
  MessageReader reader(packet);
  const std::uint32_t version = reader.read_uint32();
  if (version >> 16 != protocol_version >> 16) {
    throw_error(error_code::feature_not_supported,
                "unsupported frontend protocol {}.{}: server supports 3.0", version >> 16,
                version & 0xffff);
  }
  StartupMessage message;
  std::vector<std::string_view> extensions;
  for (std::string_view name; !(name = reader.read_string()).empty();) {
    const std::string_view value = reader.read_string();
    sql::validate_utf8(value);
    if (name == "user") {
      message.user_name = value;
    } else if (name == "database") {
      message.database_name = value;
    } else if (name == "options") {
      parse_options(value, message);
    } else if (name.starts_with("_pq_.")) {
      extensions.push_back(name);
    } else {
      message.settings.emplace_back(name, value);
    }
  }
  reader.expect_end();
  if (message.user_name.empty()) {
    throw Error(error_code::invalid_authorization_specification,
                "no user name specified in startup packet");
  }
  if (message.database_name.empty()) message.database_name = message.user_name;
  if (version != protocol_version || !extensions.empty()) {
    MessageWriter writer(output, Backend::negotiate_protocol_version);
    writer.write_int32(protocol_version).write_int32(std::ssize(extensions));
    for (const std::string_view name : extensions) writer.write_string(name);
  }
  return message;
}

constexpr std::size_t max_database_name_bytes = 63;  // CREATE DATABASE truncates a longer name.

struct Account {
  sql::User user;                            // An unknown user has no verifier.
  bool has_direct_connect_privilege = true;  // On the initial database.
};

bool can_connect(const sql::Catalog& catalog, std::string_view user_name,
                 sql::DatabaseId database) {
  return sql::RolePrivileges(catalog, user_name)
      .has_privilege({sql::identify_database({database}), sql::privilege::connect});
}

// Returns why a new session of `user` ignores its stored `setting`, if it does.
Task<std::optional<Error>> find_setting_problem(const sql::RoleSetting& setting,
                                                const sql::User& user, sql::Engine& engine) {
  if (sql::Settings::is_misspelled(setting.name)) {
    co_return Error(error_code::undefined_object,
                    fmt::format(R"(unrecognized configuration parameter "{}" of role "{}")",
                                setting.name, user.name));
  }
  if (setting.name != "role" || setting.value == "none") co_return std::nullopt;
  // Without a current catalog the setting stays, and each statement checks it.
  if (const std::optional<Error> error =
          co_await sql::reload_catalog(engine, sql::catalog_load_timeout))
    co_return std::nullopt;
  const sql::Catalog& catalog = *engine.catalog_cache.get_catalog();
  const std::string_view role = setting.value == engine.administrator_name
                                    ? sql::bootstrap_role
                                    : std::string_view(setting.value);
  if (sql::find_role(catalog, role) && sql::RolePrivileges(catalog, user.name).is_member_of(role))
    co_return std::nullopt;
  co_return Error(error_code::insufficient_privilege,
                  fmt::format(R"(permission denied to set role "{}")", setting.value));
}

Task<Account> look_up_user(const std::string& name, const StartupContext& context) {
  const ServerOptions& options = context.server_options;
  Account account;
  if (name == options.administrator_name) {
    account.user.password_verifier = options.administrator_verifier;
    account.user.is_administrator = true;
    co_return account;
  }
  // Always reading it makes DROP USER and a new password take effect at every gateway at once.
  try {
    const sql::Catalog rows = co_await sql::read_login_rows(context.engine, name);
    if (const std::shared_ptr<const sql::User> stored = rows.find_user(name))
      account.user = *stored;
    account.has_direct_connect_privilege = can_connect(rows, name, sql::initial_database);
  } catch (const Error& error) {
    throw_error(error_code::cannot_connect_now, "could not read the list of users: {}",
                error.message);
  }
  co_return account;
}

// Only a client of another database, or a user who may have the privilege through a role, waits for
// the whole catalog.
Task<sql::Database> open_database(const StartupMessage& message, const Account& account,
                                  sql::Engine& engine) {
  if (message.database_name == engine.database_name && account.has_direct_connect_privilege)
    co_return sql::Database{sql::initial_database, engine.database_name};
  const std::string name = message.database_name == engine.database_name
                               ? message.database_name
                               : message.database_name.substr(0, max_database_name_bytes);
  const auto find_id = [&](const sql::Catalog& source) {
    const std::optional<sql::Database> found =
        sql::find_database(source, engine.database_name, name);
    return found ? std::optional(found->id) : std::nullopt;
  };
  try {
    co_await sql::reload_catalog(engine);
    // The client may have been told already that this change has committed.
    if (const auto prepared = engine.catalog_cache.get_prepared_catalog();
        prepared && find_id(*prepared) != find_id(*engine.catalog_cache.get_catalog())) {
      std::optional<Error> error = co_await sql::reload_catalog(engine, sql::catalog_load_timeout);
      if (error) throw std::move(*error);
    }
  } catch (const Error& error) {
    throw_error(error_code::cannot_connect_now,
                "could not read the lists of roles and databases: {}", error.message);
  }
  const sql::Catalog& catalog = *engine.catalog_cache.get_catalog();
  const std::optional<sql::Database> database =
      sql::find_database(catalog, engine.database_name, name);
  if (!database) {
    Error error(error_code::invalid_catalog_name,
                fmt::format("database \"{}\" does not exist", message.database_name));
    error.hint = fmt::format("This cluster's initial database is \"{}\".", engine.database_name);
    throw error;
  }
  // An upgrade adds the maintenance database, which must not admit a user who could not log in.
  if (account.user.is_administrator ||
      (can_connect(catalog, message.user_name, database->id) &&
       (database->id != sql::maintenance_database ||
        can_connect(catalog, message.user_name, sql::initial_database)))) {
    co_return *database;
  }
  Error error(error_code::insufficient_privilege,
              fmt::format("permission denied for database \"{}\"", database->name));
  error.detail = "User does not have CONNECT privilege.";
  throw error;
}

Task<std::string_view> read_sasl_response(ClientStream& stream) {
  co_await stream.read_batch(max_startup_message_bytes);
  const Message& message = stream.get_batch().front();
  if (message.type == frontend::terminate) throw ConnectionEnd();
  if (message.type != frontend::sasl_response) {
    throw Error(error_code::protocol_violation, "expected SASL response");
  }
  co_return message.body;
}

// Returns false if the client does not know the password.
Task<bool> run_scram_exchange(ClientStream& stream, std::string verifier,
                              ServerEnvironment& environment) {
  std::string& output = stream.get_output();
  MessageWriter(output, Backend::authentication)
      .write_int32(sasl)
      .write_string(scram_mechanism)
      .write_byte('\0');
  const std::string_view initial_response = co_await read_sasl_response(stream);
  MessageReader reader(initial_response);
  if (reader.read_string() != scram_mechanism) {
    throw Error(error_code::protocol_violation,
                "client selected an invalid SASL authentication mechanism");
  }
  std::string nonce(18, '\0');
  environment.fill_secure_random(nonce);
  ScramExchange exchange(std::move(verifier), nonce);
  const std::string server_first =
      exchange.process_first_message(reader.read_bytes(reader.read_uint32()));
  MessageWriter(output, Backend::authentication)
      .write_int32(sasl_continue)
      .write_bytes(server_first);

  const std::string_view client_final = co_await read_sasl_response(stream);
  const std::optional<std::string> server_final = exchange.process_final_message(client_final);
  if (!server_final) co_return false;
  MessageWriter(output, Backend::authentication).write_int32(sasl_final).write_bytes(*server_final);
  co_return true;
}

Task<Account> authenticate_user(ClientStream& stream, const std::string& name,
                                const StartupContext& context) {
  const Account account = co_await look_up_user(name, context);
  const sql::User& user = account.user;
  std::string verifier = user.password_verifier;
  if (!is_scram_verifier(verifier) ||
      user.password_expiry < sql::to_timestamp(context.environment.get_wall_time())) {
    verifier = create_mock_verifier(name, context.server_options.administrator_verifier);
  }
  const bool is_authenticated = co_await run_scram_exchange(stream, verifier, context.environment);
  if (!is_authenticated) {
    throw_error(error_code::invalid_password, "password authentication failed for user \"{}\"",
                name);
  }
  if (!user.can_login) {
    throw_error(error_code::invalid_authorization_specification,
                "role \"{}\" is not permitted to log in", name);
  }
  co_return account;
}

[[noreturn]] void throw_too_many_connections() {
  throw Error(error_code::too_many_connections, "sorry, too many clients already");
}

}  // namespace

Error make_isolation_error(std::string_view code) {
  Error error(code, "this node cannot reach the leader of its site");
  error.hint = "Connect to another node of the site.";
  return error;
}

Task<Login> run_startup(ClientStream& stream, StartupContext context) {
  const std::string_view packet = co_await negotiate_encryption(stream, context);
  StartupMessage message = parse_startup_message(packet, stream.get_output());
  if (context.connection_options.is_over_connection_limit) throw_too_many_connections();
  if (context.connection_options.is_node_isolated)
    throw make_isolation_error(error_code::cannot_connect_now);
  if (context.connection_options.is_node_leaving) {
    throw Error(
        error_code::cannot_connect_now,
        "this node is leaving its site or is its standby, or the site is not active: connect to "
        "another node");
  }
  const ServerOptions& options = context.server_options;
  sql::User user{.is_administrator = true};
  sql::Database database{sql::initial_database, options.database_name};
  if (options.is_authentication_enabled) {
    const Account account = co_await authenticate_user(stream, message.user_name, context);
    user = account.user;
    database = co_await open_database(message, account, context.engine);
  } else {
    message.user_name = options.administrator_name;
  }
  if (!stream.get_transport().try_admit_client(user.is_administrator)) throw_too_many_connections();
  MessageWriter(stream.get_output(), Backend::authentication).write_int32(authenticated);

  Login login{message.user_name, user.id, sql::Settings(message.user_name, user.is_administrator),
              database};
  login.settings.set_max_connection_count(options.max_connection_count);
  if (options.slow_statement_duration) {
    login.settings.set_default_value("log_min_duration_statement",
                                     std::to_string(*options.slow_statement_duration / 1ms));
  }
  for (const auto scope : {std::optional<sql::DatabaseId>(), std::optional(database.id)}) {
    for (const sql::RoleSetting& setting : user.settings) {
      if (setting.database_id != scope) continue;
      if (const std::optional<Error> warning =
              co_await find_setting_problem(setting, user, context.engine)) {
        write_report(stream.get_output(), Severity::warning, *warning);
      } else {
        login.settings.set_default_value(setting.name, setting.value);
      }
    }
  }
  for (const auto& [name, value] : message.settings) login.settings.set_startup_value(name, value);
  co_return login;
}

}  // namespace interlock::pgwire
