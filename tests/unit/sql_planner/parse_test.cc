#include <gmock/gmock.h>

#include <string>

#include "base/error.h"
#include "base/random.h"
#include "sql/parse/lexer.h"
#include "sql/parse/normalizer.h"
#include "sql/parse/parser.h"

namespace interlock::sql {
namespace {

using testing::ElementsAre;

// Returns the text and then the literals of each statement, or "refused".
std::vector<std::string> normalize(std::string_view query) {
  std::vector<NormalizedStatement> statements;
  if (!normalize_query(query, statements)) return {"refused"};
  std::vector<std::string> parts;
  for (const NormalizedStatement& statement : statements) {
    parts.push_back(statement.text);
    for (const Literal& literal : statement.literals) parts.push_back(literal.text);
  }
  return parts;
}

std::string repeat_text(std::string_view text, int count) {
  std::string result;
  for (int index = 0; index < count; ++index) result += text;
  return result;
}

// Returns the SQLSTATE with which parsing fails, or "ok".
std::string get_parse_outcome(const std::string& query) {
  try {
    parse_query(query);
    return "ok";
  } catch (const Error& error) {
    return error.code;
  }
}

TEST(NormalizerTest, RestoresOnlyTheChosenLiterals) {
  std::vector<NormalizedStatement> statements;
  ASSERT_TRUE(
      normalize_query("BEGIN; SELECT 1 FROM t WHERE a = 'it''s' AND b = 2.5; END", statements));
  const NormalizedStatement restored = restore_literals(statements.at(1), std::vector{1U});
  EXPECT_EQ(restored.text, "SELECT $1 FROM t WHERE a = 'it''s' AND b = $2 --in");
  ASSERT_EQ(restored.literals.size(), 2);
  EXPECT_EQ(restored.literals[1].text, "2.5");
}

TEST(NormalizerTest, TreatsExplainAsItsStatement) {
  EXPECT_THAT(normalize("EXPLAIN (ANALYZE) SELECT 1"),
              ElementsAre("EXPLAIN (ANALYZE) SELECT $1 --i", "1"));
  EXPECT_THAT(normalize("EXPLAIN CREATE TABLE t AS SELECT 1"), ElementsAre("refused"));
}

TEST(Normalizer, ReplacesLiteralsAndRecordsTheirKinds) {
  EXPECT_THAT(
      normalize("BEGIN; UPDATE t1 SET a = a-5, b = 'it''s;' /* 7 */ WHERE c IN "
                "(3000000000, 1.5e3);; commit -- 9"),
      ElementsAre("BEGIN", "UPDATE t1 SET a = a-$1, b = $2 /* 7 */ WHERE c IN ($3, $4) --isln", "5",
                  "it's;", "3000000000", "1.5e3", "commit"));
}

TEST(Normalizer, KeepsLiteralsThatAreSyntax) {
  EXPECT_THAT(
      normalize("SELECT 'a'::varchar(3), -2147483648 ORDER BY 1, 2 LIMIT 4"),
      ElementsAre("SELECT $1::varchar(3), -2147483648 ORDER BY 1, 2 LIMIT $2 --si", "a", "4"));
  EXPECT_THAT(
      normalize("SELECT interval '2' day, 'a' WHERE (a, b) IN (('c', 1))"),
      ElementsAre("SELECT interval '2' day, $1 WHERE (a, b) IN (($2, $3)) --ssi", "a", "c", "1"));
}

TEST(Normalizer, KeepsOutputsThatAKeyMayEqual) {
  EXPECT_THAT(normalize("SELECT a % 2, (SELECT b FROM u WHERE c = 3), t.from + 4, d IS DISTINCT "
                        "FROM 5 FROM t WHERE e = 6 GROUP BY a % 2, 2 HAVING count(*) > 7 LIMIT 8"),
              ElementsAre("SELECT a % 2, (SELECT b FROM u WHERE c = 3), t.from + 4, d IS DISTINCT "
                          "FROM 5 FROM t WHERE e = $1 GROUP BY a % 2, 2 HAVING count(*) > 7 "
                          "LIMIT $2 --ii",
                          "6", "8"));
  EXPECT_THAT(normalize("SELECT DISTINCT ON (1) a + 2 FROM t WHERE b = 3"),
              ElementsAre("SELECT DISTINCT ON (1) a + 2 FROM t WHERE b = $1 --i", "3"));
  EXPECT_THAT(normalize("SELECT f(1) FROM t WHERE b = 1 ORDER BY f(1)"),
              ElementsAre("SELECT f(1) FROM t WHERE b = $1 ORDER BY f(1) --i", "1"));
}

TEST(Normalizer, ReplacesLiteralsAfterANestedSort) {
  EXPECT_THAT(
      normalize("WITH w AS (SELECT a FROM t ORDER BY 1 LIMIT 2) SELECT rank() OVER (ORDER BY a) "
                "FROM w WHERE a = 3 AND b > date '2030-01-01' ORDER BY 1 OFFSET 4"),
      ElementsAre("WITH w AS (SELECT a FROM t ORDER BY 1 LIMIT 2) SELECT rank() OVER (ORDER BY a) "
                  "FROM w WHERE a = $1 AND b > date '2030-01-01' ORDER BY 1 OFFSET $2 --ii",
                  "3", "4"));
}

TEST(Normalizer, ReplacesTheEscapeStringsOfDrivers) {
  EXPECT_THAT(normalize(R"(SELECT  E'{"a": "\\n''\'"}', e'', '\')"),
              ElementsAre("SELECT  $1, $2, $3 --sss", R"({"a": "\n''"})", "", "\\"));
}

TEST(Normalizer, RefusesWhatItCannotProveEquivalent) {
  for (const char* query :
       {"", ";", "SELECT $1", "SELECT E'\\n'", "SELECT E'a\\'", "SELECT E'a'\n'b'", "SELECT $$a$$",
        "SELECT B'01'", "SELECT U&'a'", "SELECT 1e", "SELECT 'a", "SELECT 1 /*",
        "SELECT ('1') NOT BETWEEN a AND b", "SELECT (('1'), (2)) IN ((a, b), (c, d))",
        "SELECT 1; CREATE TABLE t (a int DEFAULT 1)"}) {
    EXPECT_THAT(normalize(query), ElementsAre("refused")) << query;
  }
}

// The limits protect the stack only if no text can hide tokens from the lexer.
TEST(Lexer, FindsTheSameStatementsAsTheParser) {
  const std::vector<std::string> fragments = {"'",  "E'", "\\", "\"",  "$$", "$a$",     "a$",
                                              "--", "/*", "*/", "\n",  " ",  "1",       "e",
                                              "+",  "''", "x'", "U&'", "\r", ";SELECT "};
  Random random(1);
  int multiple_statement_count = 0;
  for (int trial = 0; trial < 100'000; ++trial) {
    std::string query = "SELECT ";
    for (auto count = 2 + random.draw_below(8); count > 0; --count) {
      query += fragments[random.draw_below(fragments.size())];
    }
    if (get_parse_outcome(query) != "ok") continue;
    std::size_t statement_count = 1;
    Lexer lexer(query);
    for (Token token = lexer.read_token(); token.kind != TokenKind::end;
         token = lexer.read_token()) {
      statement_count += token.is_symbol(';') ? 1 : 0;
    }
    ASSERT_EQ(statement_count, parse_query(query).size()) << query;
    multiple_statement_count += statement_count > 1 ? 1 : 0;
  }
  EXPECT_GT(multiple_statement_count, 100);
}

TEST(Parser, RefusesEveryFormOfDeepNesting) {
  for (const char* link :
       {"+1", "::int", " IS NULL", " BETWEEN 1 AND 2 IS NULL", ", 2 UNION SELECT 1",
        " JOIN t ON a AND b", "+CASE WHEN t.end AND 1", "+(1, 1", "+ARRAY[1, 1",
        "; CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT 1 end"}) {
    EXPECT_EQ(get_parse_outcome("SELECT 1" + repeat_text(link, 1000)), "54001") << link;
  }
  const std::string chain = repeat_text("+1", 400);
  EXPECT_EQ(get_parse_outcome("SELECT (1" + chain + ")"), "ok");
  EXPECT_EQ(get_parse_outcome("SELECT (1" + chain + ")" + chain), "54001");
}

TEST(Parser, AcceptsLongFlatLists) {
  for (const char* item : {" AND a = 1", " OR a BETWEEN 1 AND 2", ", (1 + 1)", "; SELECT 1",
                           ", CASE WHEN a THEN 1 END"}) {
    EXPECT_EQ(get_parse_outcome("SELECT a" + repeat_text(item, 2000)), "ok") << item;
  }
}

TEST(Parser, ReportsThePositionOfASyntaxErrorInCharacters) {
  EXPECT_THAT([] { parse_query("SELECT 'é' FROM FROM"); },
              testing::Throws<Error>(testing::Field(&Error::position, 17)));
}

}  // namespace
}  // namespace interlock::sql
