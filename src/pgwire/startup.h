#pragma once

#include <cstdint>
#include <string>

#include "base/task.h"
#include "pgwire/client_stream.h"
#include "pgwire/connection.h"
#include "sql/catalog/databases.h"
#include "sql/session/engine.h"
#include "sql/session/settings.h"

namespace interlock::pgwire {

struct Login {
  std::string user_name;
  std::uint64_t user_id = 0;
  sql::Settings settings;
  sql::Database database;
};

struct StartupContext {
  const ServerOptions& server_options;
  const ConnectionOptions& connection_options;
  ServerEnvironment& environment;
  sql::Engine& engine;
};

// Runs TLS negotiation, the start-up message and authentication, through AuthenticationOk. Throws
// Error or ConnectionEnd if the connection must close, which includes a CancelRequest.
Task<Login> run_startup(ClientStream& stream, StartupContext context);

Error make_isolation_error(std::string_view code);

}  // namespace interlock::pgwire
