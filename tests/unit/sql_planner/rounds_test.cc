// COMMIT may join only a round after which the statement cannot fail. These tests check that
// promise, and the number of rounds.

#include <gmock/gmock.h>

#include "unit/sql_planner/recording_context.h"

namespace interlock::sql {
namespace {

using Rounds = std::vector<RecordingContext::Round>;
using enum Continuation;

class RoundsTest : public testing::Test {
 protected:
  RoundsTest() {
    run("CREATE TABLE t (site int, id int, n int, PRIMARY KEY (site, id)) "
        "WITH (site_column = 'site')");
    run("CREATE TABLE log (id serial, n int)");
  }

  Rounds run(std::string_view text) { return context_.record_rounds(text); }

  RecordingContext context_;
};

TEST_F(RoundsTest, WorkAtTheSitesLetsCommitJoin) {
  EXPECT_EQ(run("UPDATE t SET n = 1 / n WHERE site = 2 RETURNING 1 / n"),
            (Rounds{{{2}, cannot_fail}}));
  EXPECT_EQ(run("SELECT n FROM t WHERE site IN (3, 1) ORDER BY 1 / id LIMIT 2"),
            (Rounds{{{1, 3}, cannot_fail}}));
  EXPECT_EQ(run("SELECT 1 / n FROM (SELECT n FROM t WHERE site = 2) s"),
            (Rounds{{{2}, cannot_fail}}));
  EXPECT_EQ(run("INSERT INTO t VALUES (3, 1), (2, 1), (3, 2)"), (Rounds{{{2, 3}, cannot_fail}}));
  EXPECT_EQ(run("INSERT INTO t SELECT 2, n FROM generate_series(1, 9) n"),
            (Rounds{{{2}, cannot_fail}}));
}

TEST_F(RoundsTest, WorkOnTheGatewayKeepsCommitOut) {
  EXPECT_EQ(run("SELECT count(*) FROM t"), (Rounds{{{1, 2, 3}, may_fail}}));
  EXPECT_EQ(run("SELECT 1 / n FROM (SELECT n FROM t WHERE site = 2 LIMIT 5) s"),
            (Rounds{{{2}, may_fail}}));
  // A site must not divide for a row that the limit discards.
  EXPECT_EQ(run("SELECT 1 / n FROM t WHERE site IN (3, 1) ORDER BY id + 1 LIMIT 2"),
            (Rounds{{{1, 3}, may_fail}}));
  EXPECT_EQ(run("SELECT (SELECT n FROM t WHERE site = 2)"), (Rounds{{{2}, may_fail}}));
}

TEST_F(RoundsTest, StatementWithoutKeysChecksTheTableVersionAtHome) {
  EXPECT_EQ(run("DELETE FROM t WHERE site = 4"), (Rounds{{{1}, cannot_fail}}));
}

TEST_F(RoundsTest, IndependentReadsShareARound) {
  EXPECT_EQ(run("UPDATE t SET n = (SELECT n FROM t WHERE site = 2) WHERE site = 1 "
                "AND EXISTS (SELECT FROM t WHERE site = 3) IS NOT NULL"),
            (Rounds{{{3, 2}, more_rounds}, {{1}, cannot_fail}}));
  EXPECT_EQ(run("SELECT 1 FROM t a JOIN t b USING (n) WHERE a.site = 2 AND b.site = 3"),
            (Rounds{{{2, 3}, may_fail}}));
  EXPECT_EQ(run("SELECT EXISTS (SELECT FROM t WHERE site = s) FROM generate_series(3, 1, -1) s"),
            (Rounds{{{3, 2, 1}, more_rounds}}));
}

TEST_F(RoundsTest, TablesAtOneSiteAreReadThereTogether) {
  EXPECT_EQ(
      run("SELECT e.n FROM t a JOIN t b ON (b.site, b.id) = (2, a.n) "
          "JOIN t c ON (c.site, c.id) = (b.site, b.n) LEFT JOIN t d ON (d.site, d.id) = "
          "(2, c.n) JOIN t e ON (e.site, e.id) = (a.site, d.n) WHERE a.site = 2 AND a.id = 1"),
      (Rounds{{{2}, cannot_fail}}));
  EXPECT_EQ(run("SELECT 1 FROM t WHERE site = 3 AND id = (SELECT max(n) FROM t WHERE site = 3)"),
            (Rounds{{{3}, cannot_fail}}));
  EXPECT_EQ(run("SELECT count(*) FROM t a JOIN t b ON (b.site, b.id) = (a.site, a.n)"),
            (Rounds{{{1, 2, 3}, may_fail}}));
}

TEST_F(RoundsTest, RoutineTakesOneRoundThatCommitCanJoin) {
  run("CREATE FUNCTION f(s int) RETURNS bigint BEGIN ATOMIC UPDATE t SET n = 1 WHERE site = s; "
      "INSERT INTO log (n) VALUES (s); DELETE FROM t WHERE site = 3 RETURNING id; END");
  // The first operation checks the routine's definition at home.
  EXPECT_EQ(run("SELECT f(2)"), (Rounds{{{1, 2, 1, 3}, cannot_fail}}));
  EXPECT_EQ(run("SELECT * FROM f(2)"), (Rounds{{{1, 2, 1, 3}, cannot_fail}}));
  EXPECT_EQ(run("SELECT f(2), f(3) + 1"), (Rounds{{{1, 2, 1, 3, 3, 1, 3}, may_fail}}));
}

TEST_F(RoundsTest, RoutineStatementWaitsForTheLastRoundOfTheOneBefore) {
  run("CREATE PROCEDURE p() BEGIN ATOMIC "
      "UPDATE t SET n = (SELECT max(n) FROM t WHERE site = 3) WHERE site = 2; "
      "DELETE FROM t WHERE site = 1; END");
  EXPECT_EQ(run("CALL p()"), (Rounds{{{1, 3}, more_rounds}, {{2, 1}, cannot_fail}}));
}

}  // namespace
}  // namespace interlock::sql
