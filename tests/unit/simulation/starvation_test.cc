// Retries on new connections and random nodes, which no key identifies, in virtual time.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "simulation/scripted_cluster.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

using Statements = std::vector<std::string>;

// An element of Statements at which the client is idle for ClientOptions::think_time.
constexpr const char* think = "";

struct ClientOptions {
  SiteId site = 1;
  std::function<Statements()> make_statements;  // For each attempt.
  Duration think_time = 150ms;
  Duration backoff = 1ms;
  bool reconnects = true;  // For each retry.
};

std::string make_row_update(int id = 0) {
  return fmt::format(
      "UPDATE items SET amount = amount + 1 WHERE site = 2 AND id = {} RETURNING amount", id);
}

Statements make_updates(int row_count) {
  Statements statements;
  for (int id = 0; id < row_count; ++id) statements.push_back(make_row_update(id));
  return statements;
}

Statements make_short_transfer() {
  Statements statements = make_updates(16);
  statements.insert(statements.begin(), "SET LOCAL transaction_timeout = '15s'");
  return statements;
}

constexpr const char* identity_insert = "INSERT INTO bookings (site) VALUES (1)";
constexpr const char* read = "SELECT amount FROM items WHERE site = 2 AND id = 0";
constexpr const char* assignment = "UPDATE items SET amount = 0 WHERE site = 2 AND id = 0";

Scenario make_starvation_scenario() {
  Scenario scenario = make_healthy_scenario(2, 3, 80ms);
  scenario.tuner.mode = tuner::TunerMode::off;
  return scenario;
}

// The parameter is true if the tables are mirrored.
class StarvationTest : public testing::TestWithParam<bool> {
 protected:
  StarvationTest() {
    const auto create_table = [this](const char* definition) {
      cluster.run_setup(fmt::format(
          "CREATE TABLE {}, PRIMARY KEY (site, id)) WITH (site_column = 'site', mirrored = {})",
          definition, GetParam()));
    };
    create_table("items (site integer, id integer, amount integer");
    create_table("bookings (site integer, id bigint GENERATED ALWAYS AS IDENTITY");
    create_table("events (site integer, id text");
    cluster.run_setup("INSERT INTO items SELECT 2, n, 0 FROM generate_series(0, 59) AS n");
    context.loop.run_for(2s);
  }

  Task<bool> run_attempt(SqlClient& client, const ClientOptions& options) {
    Statements statements = options.make_statements();
    statements.insert(statements.begin(), "BEGIN");
    statements.emplace_back("COMMIT");
    for (const std::string& text : statements) {
      if (text == think) {
        co_await context.sleep_for(options.think_time);
        continue;
      }
      const Response response = co_await client.execute_query(text);
      if (response.is_success()) continue;
      EXPECT_TRUE(is_retryable_abort(response)) << text << ": " << response.error_message;
      if (response.error_message.find("much older retry") != std::string::npos) ++preemption_count;
      std::string rollback = "ROLLBACK";
      co_await client.execute_query(rollback);
      co_return false;
    }
    co_return true;
  }

  Task<> run_until_commit(SqlClient& client, ClientOptions options) {
    while (true) {
      const bool is_committed = co_await run_attempt(client, options);
      if (is_committed) break;
      if (options.reconnects) client.disconnect();
      co_await context.sleep_for(options.backoff);
    }
  }

  Task<> run_competitor(ClientOptions options) {
    SqlClient& client = cluster.add_client(options.site);
    co_await context.sleep_for(context.draw_duration(1ms, 1s));
    while (true) co_await run_until_commit(client, options);
  }

  Task<> run_measured_client(ClientOptions options) {
    co_await run_until_commit(cluster.add_client(options.site), options);
    has_committed = true;
  }

  void start_competitors(int count, const ClientOptions& options) {
    for (int index = 0; index < count; ++index) cluster.start_task(run_competitor(options));
  }

  // Their queue on row 0 outlasts the timeout of every waiter that holds a lock.
  void start_row_competitors() {
    for (const SiteId site : {1, 2, 2, 2, 2}) {
      start_competitors(1, {.site = site,
                            .make_statements = [] { return Statements{make_row_update(), think}; },
                            .think_time = site == 1 ? 1ms : 150ms,
                            .reconnects = false});
    }
    context.loop.run_for(2s);
  }

  // Each holds a row of its own for about 6 s at a time.
  void start_slow_writers(int count, SiteId site = 1) {
    for (int id = 0; id < count; ++id) {
      start_competitors(1,
                        {.site = site,
                         .make_statements = [id] { return Statements{make_row_update(id), think}; },
                         .think_time = 6s,
                         .reconnects = false});
      context.loop.run_for(2500ms);
    }
  }

  void expect_commit(const ClientOptions& options, Duration timeout) {
    has_committed = false;
    cluster.start_task(run_measured_client(options));
    const TimePoint start_time = context.get_time();
    while (!has_committed && context.get_time() < start_time + timeout) context.loop.run_for(100ms);
    EXPECT_TRUE(has_committed) << options.make_statements().front();
  }

  std::string make_read_of_new_key() {
    return fmt::format("SELECT 1 FROM events WHERE site = 1 AND id = '{}'", ++key_count);
  }

  ScriptedCluster cluster{1, make_starvation_scenario()};
  Context& context = cluster.get_context();
  bool has_committed = false;
  int key_count = 0;
  int preemption_count = 0;
};

TEST_P(StarvationTest, RetryWithGeneratedKeysCommits) {
  start_row_competitors();
  for (const char* insert :
       {identity_insert, "INSERT INTO events VALUES (1, gen_random_uuid()::text)",
        "INSERT INTO events VALUES (1, clock_timestamp()::text)"}) {
    expect_commit({.make_statements = [&] { return Statements{insert, make_row_update()}; }}, 20s);
  }
}

TEST_P(StarvationTest, RetryWithOtherFirstStatementsCommits) {
  start_row_competitors();
  const auto make_statements = [this] {
    ++key_count;
    return Statements{
        fmt::format(
            "INSERT INTO events SELECT 1, '{}' || n FROM generate_series(1, 2) AS n WHERE n{} > 0",
            key_count, fmt::join(Statements(key_count, " * n"), "")),
        make_row_update()};
  };
  expect_commit({.make_statements = make_statements}, 20s);
}

TEST_P(StarvationTest, RetryWithALongBackoffCommits) {
  start_row_competitors();
  expect_commit({.make_statements = [] { return Statements{identity_insert, make_row_update()}; },
                 .backoff = 11s},
                200s);
}

// Its read is on a mirror or a snapshot, where priority does nothing.
TEST_P(StarvationTest, SlowReadAndWriteCommits) {
  start_competitors(1, {.site = 2,
                        .make_statements = [] { return Statements{make_row_update(), think}; },
                        .think_time = 50ms});
  // Read-only transactions have the same statements.
  start_competitors(
      3, {.make_statements = [this] { return Statements{make_read_of_new_key(), read}; }});
  context.loop.run_for(2s);
  expect_commit({.make_statements =
                     [this] { return Statements{make_read_of_new_key(), read, think, assignment}; },
                 .think_time = 1200ms},
                60s);
}

TEST_P(StarvationTest, RangeUpdateAndTableLockCommit) {
  for (int id = 0; id < 10; ++id) {
    start_competitors(3, {.site = 2,
                          .make_statements =
                              [id] {
                                return Statements{make_row_update(id), think,
                                                  make_row_update(id + 10), think};
                              },
                          .reconnects = false});
  }
  context.loop.run_for(2s);
  for (const char* text :
       {"UPDATE items SET amount = amount / 2 WHERE site = 2 AND id < 50",
        "LOCK TABLE items IN SHARE MODE", "LOCK TABLE items IN EXCLUSIVE MODE"}) {
    expect_commit({.make_statements = [&] { return Statements{identity_insert, text}; }}, 20s);
  }
}

// The others keep their ages, so an attempt without one is always the last in its queue.
TEST_P(StarvationTest, RetryInALongQueueOfEqualTransactionsCommits) {
  const auto make_booking = [](int id) {
    return [id] { return Statements{identity_insert, make_row_update(id), think}; };
  };
  for (int index = 0; index < 24; ++index) {
    start_competitors(
        1, {.make_statements = make_booking(index % 3), .think_time = 500ms, .reconnects = false});
  }
  context.loop.run_for(5s);
  expect_commit({.make_statements = make_booking(0), .think_time = 500ms}, 60s);
}

// Each holder is slower than the longest fixed timeout, and one of them always has its row.
TEST_P(StarvationTest, TransferBesideSlowWritersCommits) {
  start_slow_writers(2);
  expect_commit({.make_statements = [] { return make_updates(2); }, .reconnects = false}, 30s);
  expect_commit({.make_statements = [] { return make_updates(2); }}, 45s);
}

// Its waits for their rows add up to more than its deadline.
TEST_P(StarvationTest, TransferBesideManySlowWritersCommits) {
  start_slow_writers(16);
  expect_commit({.make_statements = [] { return make_updates(16); }, .reconnects = false}, 200s);
  expect_commit({.make_statements = [] { return make_updates(16); }, .backoff = 3s}, 300s);
}

TEST_P(StarvationTest, TransferWithAShorterDeadlineCommits) {
  start_slow_writers(16);
  expect_commit({.make_statements = make_short_transfer, .reconnects = false}, 200s);
}

TEST_P(StarvationTest, TransferWithAShorterDeadlineCommitsDuringAnOutage) {
  cluster.isolate_site(1, 400s);
  start_slow_writers(16, 2);
  expect_commit({.site = 2, .make_statements = make_short_transfer, .reconnects = false}, 200s);
}

// They age for the whole outage, but no abort of a holder would let them commit. The second one
// also reaches its deadline behind each holder.
TEST_P(StarvationTest, RetryThatNeedsAnUnreachableSiteAbortsNoHolder) {
  cluster.isolate_site(1, 400s);
  int id = 0;
  for (const char* setting :
       {"SET LOCAL transaction_timeout = 0", "SET LOCAL transaction_timeout = '2s'"}) {
    Statements statements{setting, make_row_update(++id), "INSERT INTO events VALUES (1, 'key')"};
    start_competitors(1, {.site = 2,
                          .make_statements = [statements] { return statements; },
                          .backoff = 100ms,
                          .reconnects = false});
    context.loop.run_for(90s);
    for (int index = 0; index < 10; ++index) {
      expect_commit({.site = 2,
                     .make_statements = [id] { return Statements{make_row_update(id), think}; },
                     .think_time = 6s},
                    8s);
    }
    EXPECT_EQ(preemption_count, 0) << setting;
  }
}

TEST_P(StarvationTest, TableLockersBesideSlowWritersCommit) {
  start_slow_writers(2);
  for (const char* text : {"LOCK TABLE items", "ALTER TABLE items ALTER amount SET DEFAULT 1"}) {
    expect_commit(
        {.make_statements = [&] { return Statements{identity_insert, text}; }, .reconnects = false},
        45s);
  }
}

INSTANTIATE_TEST_SUITE_P(Mirrored, StarvationTest, testing::Bool());

}  // namespace
}  // namespace interlock::simulation
