// Rounds whose locks take several turns of the replica thread.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

using testing::ElementsAre;

TEST(LargeRoundTest, OnlyOneOfConcurrentInsertsOfTheSameKeysCommits) {
  ScriptedCluster cluster(1, 2);
  cluster.run_setup(
      "CREATE TABLE items (site integer, id integer, code integer, PRIMARY KEY (site, id)) "
      "WITH (site_column = 'site')");
  cluster.run_setup("CREATE INDEX ON items (code)");
  const std::string insert = "INSERT INTO items SELECT 2, n, n FROM generate_series(1, 900) n";
  std::vector<const std::optional<Response>*> responses;
  responses.reserve(4);
  while (responses.size() < 4)
    responses.push_back(&cluster.start_query(cluster.add_client(1), insert));
  cluster.run_setup("SELECT pg_sleep(5)");

  int commit_count = 0;
  for (const std::optional<Response>* response : responses) {
    const Response result = response->value_or(Response{.error_code = "no response"});
    EXPECT_THAT(result.error_code, testing::AnyOf("", "23505", "40P01"));
    commit_count += result.is_success() ? 1 : 0;
  }
  EXPECT_EQ(commit_count, 1);
  const Response count =
      cluster.run_query(cluster.add_client(1), "SELECT count(*) FROM items WHERE code > 0");
  EXPECT_THAT(count.results.at(0).rows, ElementsAre(Row{"900"}));
}

}  // namespace
}  // namespace interlock::simulation
