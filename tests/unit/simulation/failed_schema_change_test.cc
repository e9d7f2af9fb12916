// A transaction's privileges after its schema change has failed under a savepoint.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <initializer_list>
#include <string>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

// Returns the error code of a DELETE whose privilege was revoked after a schema change of its
// transaction had timed out, behind a writer that has read pg_catalog.
std::string delete_after_revocation() {
  ScriptedCluster cluster(1, make_healthy_scenario(1, 1, 80ms));
  const auto run_statements = [&](SqlClient& client, std::initializer_list<const char*> texts) {
    for (const char* text : texts) EXPECT_EQ(cluster.run_query(client, text).error_message, "");
  };
  SqlClient& administrator = cluster.add_client(1);
  SqlClient& user = cluster.add_client(1);
  run_statements(administrator,
                 {"CREATE TABLE fares (id integer)", "CREATE TABLE notes (id integer)",
                  "CREATE ROLE app", "ALTER TABLE fares OWNER TO app", "GRANT ALL ON notes TO app",
                  "BEGIN", "INSERT INTO notes VALUES (1)", "SELECT count(*) FROM pg_class"});
  run_statements(user, {"SET ROLE app", "SET statement_timeout = 500", "BEGIN", "SAVEPOINT start"});
  EXPECT_EQ(cluster.run_query(user, "ALTER TABLE fares ADD note text").error_code, "57014");
  run_statements(user, {"ROLLBACK TO start"});
  run_statements(administrator, {"COMMIT", "REVOKE ALL ON notes FROM app"});
  const Response deletion = cluster.run_query(user, "DELETE FROM notes");
  return (deletion.is_success() ? cluster.run_query(user, "COMMIT") : deletion).error_code;
}

TEST(FailedSchemaChange, RevocationApplies) {
  EXPECT_THAT(delete_after_revocation(), testing::AnyOf("42501", "40001"));
}

}  // namespace
}  // namespace interlock::simulation
