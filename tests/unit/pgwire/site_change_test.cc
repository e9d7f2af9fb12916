// No step of the topology tells the server, so the statement after each has an outdated catalog.
#include "sql/ddl/site_change.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "connection_fixture.h"
#include "kv/topology_change.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/service_job_context.h"

namespace interlock::pgwire {
namespace {

constexpr std::uint64_t chunk_row_count = 4;

class SiteChangeTest : public ConnectionTest {
 public:
  SiteChangeTest() { run_query("DELETE FROM t"); }

  // Returns the first value of the result, or else the command tags and SQLSTATEs.
  std::string run_query(const std::string& text) { return run_query(client, text); }
  std::string run_query(TestClient& sender, const std::string& text) {
    sender.connection->receive_bytes(encode_query(text));
    transactions.run_until_idle();
    while (sender.output.empty()) run_timers(50ms);
    const std::string bytes = sender.output;
    std::string replies = sender.take_replies();
    for (MessageReader reader(bytes); !reader.is_at_end();) {
      const char type = reader.read_byte();
      const std::string_view body = reader.read_bytes(reader.read_uint32() - 4);
      if (type == 'D') return std::string(body.substr(6));
    }
    return replies;
  }

  void run_timers(Duration duration) {
    advance_time(duration);
    transactions.run_until_idle();
  }

  template <typename T>
  T run_task(Task<T> task) {
    task.start();
    transactions.run_until_idle();
    return task.take_result();
  }

  sql::Catalog read_catalog() { return run_task(job.read_home_catalog()); }

  void commit_step(const kv::Topology& next) {
    const sql::Catalog catalog = read_catalog();
    for (const SiteId site : next.get_catalog_sites() - catalog.get_catalog_sites()) {
      run_task(
          job.run_transaction({{site, sql::make_put_operation(scan_rows(
                                          transactions.home_site, sql::get_catalog_range()))}}));
    }
    const std::unique_ptr<sql::JobTransaction> transaction = job.begin_transaction();
    sql::CatalogChange change{.version = catalog.make_next_version(random.draw_bits())};
    sql::SiteOperations operations =
        run_task(sql::change_topology(*transaction, catalog, next, environment, change));
    for (const SiteId site : catalog.get_catalog_sites() | next.get_catalog_sites())
      operations.push_back(
          {site, sql::make_catalog_change_operation(catalog.get_version(), change)});
    run_task(transaction->run_round(std::move(operations), {.should_commit = true}));
    transactions.retired_sites = next.get_sites(kv::SiteState::retired, kv::SiteState::retired);
  }

  void advance_change() { commit_step(kv::advance_change(read_catalog().get_topology())); }
  void cancel_change() { commit_step(kv::cancel_change(read_catalog().get_topology())); }
  void start_drain(SiteId site) {
    commit_step(kv::remove_site(read_catalog().get_topology(), site));
  }
  void start_copy() {
    const kv::NodeEndpoints node{fmt::format("node{}", ++added_node_count), 1, 2, 3};
    commit_step(kv::add_site(read_catalog().get_topology(), {&node, 1}));
    advance_change();
  }
  void add_site() {
    start_copy();
    advance_change();
  }

  // Calls `between_steps` before each transaction of the drain.
  void close_site(const std::function<void()>& between_steps = [] {}) {
    sql::SiteDrain drain(job, chunk_row_count);
    do {
      between_steps();
    } while (!run_task(drain.run_step(read_catalog())));
    advance_change();
  }
  void retire_site(SiteId site) {
    start_drain(site);
    close_site();
    advance_change();
  }

  void settle_site(SiteId site) {
    const SiteId home_site = std::exchange(transactions.home_site, site);
    run_task(sql::settle_site(job, chunk_row_count));
    transactions.home_site = home_site;
  }

  std::vector<sql::KeyValue> scan_rows(SiteId site, const kv::KeyRange& range) {
    return sql::decode_scanned_rows(
        run_task(job.run_transaction({{site, sql::make_scan_operation(range)}})).front());
  }

  // Returns the number of rows at `site` of the tables that satisfy `is_counted`.
  std::size_t count_rows(SiteId site, const std::function<bool(const sql::Table&)>& is_counted) {
    std::size_t row_count = 0;
    const sql::Catalog catalog = read_catalog();
    for (const auto& [name, table] : catalog.get_tables()) {
      if (is_counted(*table))
        row_count += scan_rows(site, sql::get_key_range(table->get_primary_key().key_space)).size();
    }
    return row_count;
  }

  SiteSet take_used_sites() {
    SiteSet sites;
    for (const proto::Round& round : std::exchange(transactions.rounds, {})) {
      for (const proto::Part& part : round.parts()) sites.insert(part.site());
    }
    return sites;
  }

  void create_keys() {
    ASSERT_EQ(run_query("CREATE TABLE keys (id int PRIMARY KEY, site int) WITH (site_column = "
                        "'site'); INSERT INTO keys SELECT n, 1 FROM generate_series(1, 60) n"),
              "CREATE TABLE, INSERT 0 60, I");
  }

  // Checks that exactly the rows of the table keys have entries, and that those name their sites.
  void check_entries() {
    for (int id = 1; id <= 130; ++id) {
      const std::string select = "SELECT coalesce(max(site), 0) FROM keys WHERE ";
      const std::string site = run_query(fmt::format("{}id + 0 = {}", select, id));
      EXPECT_EQ(run_query(fmt::format("{}id = {}", select, id)), site) << "id=" << id;
      EXPECT_EQ(run_query(fmt::format("INSERT INTO keys VALUES ({}, {})", id, site == "1" ? 3 : 1)),
                site == "0" ? "INSERT 0 1, I" : "23505, I")
          << "id=" << id;
    }
  }

  int added_node_count = 0;
  sql::Environment environment;
  sql::TimerQueue timers;
  sql::ServiceJobContext job{transactions, timers, [this] { return now; }, environment};
};

// The parameter is a statement whose result depends on a row at site 4, and that result.
class NewSiteTest : public SiteChangeTest,
                    public testing::WithParamInterface<std::pair<std::string, std::string>> {};

TEST_P(NewSiteTest, OutdatedGatewayUsesIt) {
  ASSERT_EQ(run_query(R"(
      CREATE TABLE regions (site int PRIMARY KEY);
      CREATE TABLE offices (site int PRIMARY KEY REFERENCES regions) WITH (site_column = 'site');
      CREATE TABLE visits (site int REFERENCES offices);
      CREATE TABLE plans (site int REFERENCES offices INITIALLY DEFERRED);
      CREATE FUNCTION try_insert(target int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO t VALUES (target, 0); RETURN 'inserted';
      EXCEPTION WHEN check_violation THEN RETURN 'refused'; END $$;
      INSERT INTO regions VALUES (4); INSERT INTO t VALUES (1, 0))"),
            "CREATE TABLE, CREATE TABLE, CREATE TABLE, CREATE TABLE, CREATE FUNCTION, INSERT 0 1, "
            "INSERT 0 1, I");
  start_copy();
  ASSERT_EQ(run_query("SELECT interlock_site_count()"), "3");
  ASSERT_EQ(run_query("SELECT try_insert(4)"), "refused");
  advance_change();
  const std::unique_ptr<Server> other_server = create_test_server();
  TestClient other;
  start_session(other, *other_server);
  ASSERT_EQ(run_query(other, "INSERT INTO offices VALUES (4)"), "INSERT 0 1, I");
  EXPECT_EQ(run_query(GetParam().first), GetParam().second);
}

const std::vector<std::pair<std::string, std::string>> new_site_cases = {
    {"SELECT count(*) FROM offices", "1"},
    {"SELECT count(*) FROM offices WHERE site = 4", "1"},
    {"SELECT count(*) FROM regions JOIN offices USING (site)", "1"},
    {"SELECT interlock_site_count()", "4"},
    {"SELECT try_insert(4)", "inserted"},
    {"INSERT INTO t VALUES (4, 0)", "INSERT 0 1, I"},
    {"INSERT INTO t SELECT site, 0 FROM regions", "INSERT 0 1, I"},
    {"INSERT INTO t SELECT 4, n FROM generate_series(1, 1) n", "INSERT 0 1, I"},
    {"UPDATE t SET site = 4", "UPDATE 1, I"},
    {"DELETE FROM offices WHERE site = 4", "DELETE 1, I"},
    {"DELETE FROM regions", "23503, I"},
    {"INSERT INTO visits VALUES (4)", "INSERT 0 1, I"},
    {"INSERT INTO plans VALUES (4)", "INSERT 0 1, I"}};
INSTANTIATE_TEST_SUITE_P(Statements, NewSiteTest, testing::ValuesIn(new_site_cases));

TEST_F(SiteChangeTest, SiteHasRowsOnlyWhileItIsActive) {
  start_drain(2);
  EXPECT_EQ(run_query("INSERT INTO t VALUES (2, 0)"), "23514, I");
  cancel_change();
  EXPECT_EQ(run_query("INSERT INTO t VALUES (2, 0), (3, 0)"), "INSERT 0 2, I");
  EXPECT_EQ(run_query("DELETE FROM t WHERE site = 2"), "DELETE 1, I");
  retire_site(2);
  EXPECT_EQ(run_query("SELECT count(*) FROM t"), "1");
  take_used_sites();
  EXPECT_EQ(run_query("SELECT count(*) FROM t WHERE site = 2"), "0");
  EXPECT_EQ(run_query("BEGIN; LOCK t; CREATE INDEX ON t (n); COMMIT"),
            "BEGIN, LOCK TABLE, CREATE INDEX, COMMIT, I");
  EXPECT_EQ(take_used_sites(), (SiteSet{1, 3}));
}

TEST_F(SiteChangeTest, ReplicatedWriteReachesCopyingAndDrainingSites) {
  run_query("CREATE TABLE tariffs (id int PRIMARY KEY) WITH (replicated = true)");
  run_query("SELECT count(*) FROM tariffs");
  start_copy();
  run_query("INSERT INTO tariffs VALUES (1)");
  EXPECT_EQ(count_rows(4, &sql::Table::is_replicated), 1);
  cancel_change();
  start_drain(2);
  run_query("INSERT INTO tariffs VALUES (2)");
  close_site();
  run_query("INSERT INTO tariffs VALUES (3)");
  EXPECT_EQ(count_rows(2, &sql::Table::is_replicated), 2);
  EXPECT_EQ(count_rows(3, &sql::Table::is_replicated), 3);
}

// A snapshot checks the version at its timestamp, and so cannot read the unfinished copy.
TEST_F(SiteChangeTest, ActivationChangesTheVersionOfAReplicatedTable) {
  run_query("CREATE TABLE tariffs (id int PRIMARY KEY) WITH (replicated = true)");
  start_copy();
  const sql::Catalog copying_catalog = read_catalog();
  advance_change();
  EXPECT_NE(read_catalog().get_tables().at("tariffs")->version,
            copying_catalog.get_tables().at("tariffs")->version);
}

TEST_F(SiteChangeTest, EntriesMoveWhileClientsWrite) {
  create_keys();
  start_drain(2);
  int step = 0;
  close_site([&] {
    ++step;
    run_query(
        fmt::format("DELETE FROM keys WHERE id % 20 = {0}; UPDATE keys SET site = 3 WHERE id "
                    "% 11 = {0}; INSERT INTO keys VALUES (100 + {0}, 1)",
                    step));
  });
  EXPECT_GT(step, 4);
  check_entries();
}

TEST_F(SiteChangeTest, EntriesFollowAChainOfSuccessors) {
  add_site();
  add_site();
  create_keys();
  retire_site(4);
  retire_site(5);
  retire_site(2);
  check_entries();
  EXPECT_EQ(count_rows(1, &sql::Table::is_internal) + count_rows(3, &sql::Table::is_internal), 130);
}

TEST_F(SiteChangeTest, EntriesOfACanceledDrainHaveNoEffect) {
  create_keys();
  start_drain(2);
  sql::SiteDrain drain(job, chunk_row_count);
  while (!run_task(drain.run_step(read_catalog()))) continue;
  cancel_change();
  ASSERT_EQ(count_rows(3, &sql::Table::is_internal), 40);
  run_query("DELETE FROM keys WHERE id < 40; UPDATE keys SET site = 3 WHERE id > 50");
  start_drain(2);
  EXPECT_EQ(run_query("INSERT INTO keys VALUES (2, 3)"), "INSERT 0 1, I");
  close_site();
  check_entries();
}

TEST_F(SiteChangeTest, SuccessorErasesOnlyTheEntriesOfACanceledDrain) {
  create_keys();
  start_drain(2);
  run_query("INSERT INTO keys SELECT n, 1 FROM generate_series(61, 90) n");
  settle_site(3);
  EXPECT_EQ(count_rows(3, &sql::Table::is_internal), 40);
  cancel_change();
  settle_site(3);
  EXPECT_EQ(count_rows(3, &sql::Table::is_internal), 30);
  check_entries();
}

TEST_F(SiteChangeTest, KeyFromAfterTheLastChunkOrTheRetirementIsUnique) {
  run_query(
      "CREATE TABLE keys (id int, site int) WITH (site_column = 'site');"
      "INSERT INTO keys SELECT n, 1 FROM generate_series(1, 60) n");
  start_drain(2);
  ASSERT_EQ(run_query("CREATE UNIQUE INDEX ON keys (id)"), "CREATE INDEX, I");
  advance_change();
  advance_change();
  check_entries();
  run_query("DROP TABLE keys");
  create_keys();
  check_entries();
}

TEST_F(SiteChangeTest, SetvalDeterminesTheNextValueOfItsOwnSite) {
  run_query("CREATE SEQUENCE tickets");
  add_site();
  settle_site(4);
  for (const SiteId first_site : read_catalog().get_active_sites()) {
    transactions.home_site = first_site;
    run_query("SELECT setval('tickets', 100, false)");
    EXPECT_EQ(run_query("SELECT nextval('tickets')"), "100") << "site=" << first_site;
    std::set<std::int64_t> blocks;
    for (const SiteId site : read_catalog().get_active_sites()) {
      transactions.home_site = site;
      blocks.insert(std::stoll(run_query("SELECT nextval('tickets')")) / 1'000'000);
    }
    EXPECT_EQ(blocks.size(), 4U);
  }
}

TEST_F(SiteChangeTest, AdvisoryLockOutlivesItsSite) {
  ASSERT_EQ(run_query("SELECT pg_try_advisory_lock(2)"), "t");
  start_drain(2);
  close_site();
  // A renewal at the closed site would let the successor's lease expire.
  for (int count = 0; count < 100; ++count) run_timers(1s);
  const std::unique_ptr<Server> other_server = create_test_server();
  TestClient other;
  start_session(other, *other_server);
  EXPECT_EQ(run_query(other, "SELECT pg_try_advisory_lock(2)"), "f");
  advance_change();
  EXPECT_EQ(run_query("SELECT pg_advisory_unlock(2)"), "t");
  EXPECT_EQ(run_query(other, "SELECT pg_try_advisory_lock(2)"), "t");
}

// The parameter defines the sequence orders_id_seq. An empty one stands for an implicit sequence.
class CounterMoveTest : public SiteChangeTest, public testing::WithParamInterface<std::string> {
 public:
  void create_implicit_sequence() {
    run_query("CREATE TABLE orders (site int, id bigint) WITH (site_column = 'site')");
    const sql::Catalog catalog = read_catalog();
    sql::Table table = *catalog.find_table("orders");
    table.columns[1].identity = sql::Identity::by_default;
    ++table.version;
    sql::CatalogChange change{.version = catalog.make_next_version(0)};
    change.put_table(table);
    for (const SiteId site : catalog.get_catalog_sites())
      run_task(job.run_transaction(
          {{site, sql::make_catalog_change_operation(catalog.get_version(), change)}}));
  }

  // The sites take different numbers of values, and `busy_site` the most.
  void take_values(SiteId busy_site) {
    for (const SiteId site : read_catalog().get_active_sites()) {
      transactions.home_site = site;
      for (int count = site == busy_site ? 50 : 3; count > 0; --count) {
        const std::int64_t value = std::stoll(run_query("SELECT nextval('orders_id_seq')"));
        ASSERT_TRUE(values.insert(value).second) << "site=" << site << " value=" << value;
        ASSERT_LT(std::exchange(last_values[site], value), value);
      }
    }
    transactions.home_site = 3;
  }

  std::set<std::int64_t> values;
  std::map<SiteId, std::int64_t> last_values;
};

TEST_P(CounterMoveTest, NoValueRepeats) {
  if (GetParam().empty()) create_implicit_sequence();
  run_query(GetParam());
  take_values(1);
  add_site();
  take_values(4);
  settle_site(4);
  take_values(1);

  transactions.home_site = 4;
  take_used_sites();
  run_query("SELECT nextval('orders_id_seq')");
  EXPECT_EQ(take_used_sites(), SiteSet{GetParam().ends_with("CYCLE") ? 1 : 4});
  if (!GetParam().starts_with("CREATE SEQUENCE")) {
    for (const auto& [site, value] : last_values) EXPECT_EQ(value % 3, site % 3);
  }

  retire_site(1);
  take_values(4);
  retire_site(4);
  take_values(2);
  retire_site(2);
  add_site();
  settle_site(5);
  take_values(5);
  ASSERT_EQ(run_query("ALTER SEQUENCE orders_id_seq INCREMENT 2"), "ALTER SEQUENCE, I");
  take_values(3);
}

INSTANTIATE_TEST_SUITE_P(
    Layouts, CounterMoveTest,
    testing::Values("", "CREATE TABLE orders (site int, id serial) WITH (site_column = 'site')",
                    "CREATE SEQUENCE orders_id_seq", "CREATE SEQUENCE orders_id_seq CYCLE"));

}  // namespace
}  // namespace interlock::pgwire
