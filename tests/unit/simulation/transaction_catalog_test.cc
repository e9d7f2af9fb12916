#include <gtest/gtest.h>

#include <string>
#include <utility>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

Scenario make_catalog_scenario(bool loses_surveys) {
  Scenario scenario = make_healthy_scenario(2, 3, 80ms);
  scenario.has_mirrors = scenario.has_mirrors_on_followers = true;
  scenario.survey_loss_probability = loses_surveys ? 1 : 0;
  return scenario;
}

// `user` is at a follower of site 1, so its gateway's requests cross the network. The parameter is
// true if no other node is told of a change of the catalog.
class TransactionCatalogTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    connect(migrator);
    change_catalog(
        "CREATE TABLE seats (site integer, id integer, sold integer, PRIMARY KEY (site, id)) "
        "WITH (site_column = 'site', mirrored = true);"
        "INSERT INTO seats SELECT s, i, 0 FROM generate_series(1, 2) s, generate_series(1, 9) i;"
        "CREATE ROLE clerk; GRANT ALL ON seats TO clerk");
    cluster.get_context().loop.run_for(3s);  // The mirrors become ready.
    do {
      user.disconnect();
      connect(user);
      run_as_user("SET ROLE clerk");
    } while (user.get_node() == cluster.get_cluster().find_leader(1));
    run_as_user("SELECT sold FROM seats WHERE site = 1 AND id = 1");
    run_as_user("SELECT sold FROM seats WHERE site = 1 AND id = 1");
    // A follower's mirrors are on standby until its clients use them.
    run_as_user("BEGIN;" + make_sale(2, 1));
    run_as_user("ROLLBACK");
    cluster.get_context().loop.run_for(1s);
    cluster.get_cluster().get_network().set_send_observer(
        [this](Network::Link link, const proto::PeerMessage& message) {
          const proto::GatewayRequest& request = message.gateway_request();
          if (link.first != user.get_node()->machine.address) return;
          confirmation_count += request.has_position_request_number();
          request_count += request.has_position_request_number() || request.has_round() ||
                           request.has_call() || !request.snapshot().reads().empty();
        });
  }

  void connect(SqlClient& client) {
    cluster.start_task(client.connect(Protocol::simple));
    cluster.get_context().loop.run_for(1s);
  }
  std::string try_as_user(const std::string& text) {
    return cluster.run_query(user, text).error_code;
  }
  void run_as_user(const std::string& text) {
    ASSERT_EQ(cluster.run_query(user, text).error_message, "") << text;
  }
  void change_catalog(const std::string& text) {
    ASSERT_EQ(cluster.run_query(migrator, text).error_message, "") << text;
  }
  static std::string make_sale(SiteId site, int id) {
    return fmt::format("UPDATE seats SET sold = sold + 1 WHERE site = {} AND id = {};", site, id);
  }

  ScriptedCluster cluster{1, make_catalog_scenario(GetParam())};
  SqlClient& user = cluster.add_client(1);
  SqlClient& migrator = cluster.add_client(2);
  int request_count = 0;
  int confirmation_count = 0;
};

TEST_P(TransactionCatalogTest, PointReadTakesOneConfirmation) {
  cluster.get_context().loop.run_for(5s);
  run_as_user("SELECT sold FROM seats WHERE site = 1 AND id = 2");
  EXPECT_EQ(confirmation_count, 1);
  EXPECT_EQ(request_count, 1);
}

TEST_P(TransactionCatalogTest, OneBatchWriteTakesNoConfirmation) {
  cluster.get_context().loop.run_for(5s);
  run_as_user("BEGIN;" + make_sale(1, 1) + make_sale(2, 1) + "COMMIT");
  EXPECT_EQ(confirmation_count, 0);
  EXPECT_EQ(request_count, 1);
}

TEST_P(TransactionCatalogTest, SpeculatedStatementsShareOneConfirmation) {
  run_as_user("BEGIN");
  for (int id = 1; id <= 8; ++id) run_as_user(make_sale(1 + id % 2, id));
  EXPECT_EQ(confirmation_count, 1);
  EXPECT_EQ(request_count, 1);
  run_as_user("COMMIT");
  EXPECT_EQ(request_count, 2);
}

TEST_P(TransactionCatalogTest, RevocationAppliesToTheNextSpeculatedStatement) {
  run_as_user("BEGIN");
  const std::optional<Response>& revocation =
      cluster.start_query(migrator, "REVOKE SELECT ON seats FROM clerk");
  // The statements keep the gateway's lease valid for as long as that is possible.
  while (!revocation) {
    if (!try_as_user(make_sale(2, 1)).empty()) run_as_user("ROLLBACK; BEGIN");
  }
  ASSERT_TRUE(revocation->is_success());
  EXPECT_EQ(try_as_user(make_sale(2, 1)), "42501");
}

TEST_P(TransactionCatalogTest, CommitSucceedsAfterUnrelatedChanges) {
  run_as_user("BEGIN");
  run_as_user(make_sale(2, 1));
  change_catalog("CREATE SCHEMA AUTHORIZATION clerk; CREATE TABLE clerk.notes (id integer)");
  run_as_user("SELECT to_regclass('notes')");
  change_catalog("CREATE ROLE other");
  run_as_user("COMMIT");
}

TEST_P(TransactionCatalogTest, CommitFailsOnceItsTableIsHidden) {
  run_as_user("BEGIN");
  run_as_user(make_sale(2, 1));
  change_catalog("CREATE SCHEMA AUTHORIZATION clerk; CREATE TABLE clerk.seats (id integer)");
  EXPECT_EQ(try_as_user("COMMIT"), "40001");
}

TEST_P(TransactionCatalogTest, OneBatchWriteIsRepeatedWithTheNewCatalog) {
  change_catalog(
      "CREATE SCHEMA AUTHORIZATION clerk; CREATE TABLE clerk.seats AS TABLE seats;"
      "GRANT ALL ON clerk.seats TO clerk");
  run_as_user(make_sale(2, 1));
  const Response sums = cluster.run_query(
      migrator, "SELECT (SELECT sum(sold) FROM seats), (SELECT sum(sold) FROM clerk.seats)");
  EXPECT_EQ(sums.results.at(0).rows.at(0), (Row{"0", "1"}));
}

TEST_P(TransactionCatalogTest, ViewHasThePrivilegesOfItsNewOwner) {
  change_catalog(
      "CREATE ROLE guest; CREATE VIEW sales AS SELECT sold FROM seats WHERE site = 1 AND id = 1;"
      "GRANT ALL ON sales TO clerk");
  run_as_user("TABLE sales");
  change_catalog("ALTER VIEW sales OWNER TO guest");
  EXPECT_EQ(try_as_user("TABLE sales"), "42501");
}

TEST_P(TransactionCatalogTest, DefinerTriggerHasThePrivilegesOfItsNewOwner) {
  change_catalog(
      "CREATE ROLE guest; CREATE TABLE audits (id integer);"
      "CREATE FUNCTION add_audit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS "
      "'BEGIN INSERT INTO public.audits VALUES (NEW.id); RETURN NEW; END';"
      "CREATE TRIGGER audit AFTER UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION add_audit()");
  run_as_user(make_sale(2, 1));
  change_catalog("ALTER FUNCTION add_audit OWNER TO guest");
  EXPECT_EQ(try_as_user(make_sale(2, 1)), "42501");
}

TEST_P(TransactionCatalogTest, OverloadOfSessionFunctionIsConfirmed) {
  change_catalog("CREATE FUNCTION version(integer) RETURNS integer LANGUAGE sql AS 'SELECT $1'");
  run_as_user("SELECT version(1)");
  change_catalog("REVOKE ALL ON FUNCTION version(integer) FROM PUBLIC");
  EXPECT_EQ(try_as_user("SELECT version(1)"), "42501");
}

TEST_P(TransactionCatalogTest, LookupDoesNotRunAheadOfSpeculatedRows) {
  run_as_user("BEGIN");
  run_as_user(make_sale(2, 1));
  run_as_user("SELECT sold FROM seats WHERE site = 2 AND id = 2");
  change_catalog("CREATE TABLE fares (); UPDATE seats SET sold = 5 WHERE site = 2 AND id = 2");
  EXPECT_EQ(try_as_user("SELECT to_regclass('fares')"), "40001");
}

TEST_P(TransactionCatalogTest, RevocationInDoubtGrantsNothing) {
  change_catalog(
      "CREATE SEQUENCE tickets; GRANT ALL ON tickets TO clerk; "
      "CREATE TABLE notes (site integer PRIMARY KEY) WITH (site_column = 'site');"
      "GRANT ALL ON notes TO clerk");
  Network& network = cluster.get_cluster().get_network();
  cluster.get_context().loop.run_for(1s);
  network.set_send_observer([&](Network::Link link, const proto::PeerMessage& message) {
    if (link.first.site == 2 && !message.site().decisions().empty()) cluster.isolate_site(2, 60s);
  });
  change_catalog("REVOKE ALL ON seats, tickets FROM clerk");
  network.set_send_observer(nullptr);
  EXPECT_EQ(try_as_user("SELECT sold FROM seats WHERE site = 1 AND id = 1"), "40001");
  EXPECT_EQ(try_as_user("SELECT setval('tickets', 5)"), "40001");
  run_as_user("INSERT INTO notes VALUES (1)");
}

INSTANTIATE_TEST_SUITE_P(LostSurveys, TransactionCatalogTest, testing::Bool());

}  // namespace
}  // namespace interlock::simulation
