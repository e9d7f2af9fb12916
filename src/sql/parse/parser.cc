#include "sql/parse/parser.h"

#include <pg_query.h>

#include <algorithm>
#include <array>
#include <functional>
#include <future>
#include <memory_resource>
#include <string>
#include <utility>

#include "base/error.h"
#include "kv/query_meter.h"
#include "sql/parse/complexity.h"
#include "sql/parse/large_parse.h"
#include "sql/parse/lexer.h"
#include "sql/parse/nodes.h"
#include "sql/parse/parse_tree.h"

namespace interlock::sql {
namespace {

struct SerializedTree {
  explicit SerializedTree(const std::string& query)
      : result(pg_query_parse_protobuf(query.c_str())) {}
  SerializedTree(const SerializedTree&) = delete;
  SerializedTree& operator=(const SerializedTree&) = delete;
  ~SerializedTree() { pg_query_free_protobuf_parse_result(result); }

  PgQueryProtobufParseResult result;
};

// PostgreSQL's grammar cannot explain CALL or DO. Returns the offset of such a command if `query`
// starts with EXPLAIN and its options, otherwise 0.
std::size_t find_explained_call(std::string_view query) {
  Lexer lexer(query);
  if (!lexer.read_token().is_keyword("explain")) return 0;
  Token token = lexer.read_token();
  while (token.is_keyword("analyze") || token.is_symbol('(') || token.is_symbol(')'))
    token = lexer.read_token();
  return token.is_keyword("call") || token.is_keyword("do") ? token.text.data() - query.data() : 0;
}

// Unlike PostgreSQL's grammar, that of libpg_query accepts INTERVAL $1 DAY. The parameter would be
// read without the field, as seconds, and then be truncated to the field.
void check_interval_parameters(std::string_view query) {
  static constexpr std::array fields = {"year", "month", "day", "hour", "minute", "second"};
  if (query.find('$') == std::string_view::npos) return;
  Lexer lexer(query);
  Token keyword;
  Token parameter;
  for (Token token = lexer.read_token(); token.kind != TokenKind::end; token = lexer.read_token()) {
    if (parameter.kind == TokenKind::parameter && keyword.is_keyword("interval") &&
        std::ranges::any_of(fields, [&](const char* field) { return token.is_keyword(field); })) {
      Error error(error_code::syntax_error,
                  fmt::format("syntax error at or near \"{}\"", parameter.text));
      error.hint = fmt::format("Write {} * INTERVAL '1' {}.", parameter.text, token.text);
      throw std::move(error);
    }
    keyword = std::exchange(parameter, token);
  }
}

const PgQuery__ParseResult& parse_text(const std::string& text, std::pmr::memory_resource& arena) {
  const SerializedTree serialized(text);
  if (const PgQueryError* failure = serialized.result.error) {
    Error error(error_code::syntax_error, failure->message);
    error.position = failure->cursorpos;
    throw std::move(error);
  }
  const PgQueryProtobuf& bytes = serialized.result.parse_tree;
  return reinterpret_cast<const PgQuery__ParseResult&>(
      unpack_message(pg_query__parse_result__descriptor, {bytes.data, bytes.len}, arena));
}

// Parses EXPLAIN and the rest of the query, which starts at `offset`, separately.
const PgQuery__ParseResult& parse_explained_call(ParseTree& tree, std::size_t offset) {
  PgQuery__Node* explain =
      parse_text(tree.query.substr(0, offset) + "SELECT", tree.arena).stmts[0]->stmt;
  const PgQuery__ParseResult& root =
      parse_text(std::string(offset, ' ') + tree.query.substr(offset), tree.arena);
  explain->explain_stmt->query = std::exchange(root.stmts[0]->stmt, explain);
  return root;
}

std::vector<ParsedStatement> parse_statements(std::string_view query) {
  const auto tree = std::make_shared<ParseTree>();
  tree->query = query;
  const std::size_t call_offset = find_explained_call(query);
  const PgQuery__ParseResult* root = nullptr;
  const std::size_t tree_bytes = kv::QueryMeter::measure_retained_bytes([&] {
    root = call_offset == 0 ? &parse_text(tree->query, tree->arena)
                            : &parse_explained_call(*tree, call_offset);
  });
  const std::string_view owned_query = tree->query;
  std::vector<ParsedStatement> statements;
  for (const PgQuery__RawStmt* raw : std::span(root->stmts, root->n_stmts)) {
    const std::size_t size = raw->stmt_len == 0 ? std::string_view::npos : raw->stmt_len;
    statements.push_back({raw->stmt, owned_query, owned_query.substr(raw->stmt_location, size),
                          tree, query.size() + tree_bytes});
  }
  return statements;
}

}  // namespace

std::vector<ParsedStatement> parse_query(std::string_view query) {
  constexpr std::size_t min_large_bytes = std::size_t{64} << 10;
  constexpr std::size_t tree_bytes_per_byte =
      32;  // A typical ratio of a tree's size to its text's.
  kv::QueryMeter::count_value(tree_bytes_per_byte * query.size());
  const auto parse = [](std::string_view text) {
    check_complexity(text);
    check_interval_parameters(text);
    return parse_statements(text);
  };
  if (query.size() < min_large_bytes) return parse(query);
  const auto task = std::make_shared<std::packaged_task<std::vector<ParsedStatement>()>>(
      std::bind_front(parse, std::string(query)));
  std::future<std::vector<ParsedStatement>> result = task->get_future();
  LargeParseScope::run_work([task] { (*task)(); });
  return result.get();
}

// The text was printed from a tree of bounded depth. Its added parentheses must not count as
// nesting.
ParsedStatement parse_stored_text(std::string_view text) {
  ParsedStatement parsed = parse_statements(std::string("SELECT ").append(text)).front();
  parsed.node = parsed.node->select_stmt->target_list[0]->res_target->val;
  return parsed;
}

}  // namespace interlock::sql
