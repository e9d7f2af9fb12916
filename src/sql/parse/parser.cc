#include "sql/parse/parser.h"

#include <pg_query.h>

#include <memory_resource>
#include <string>

#include "base/check.h"
#include "base/error.h"
#include "sql/parse/complexity.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {
namespace {

struct ParseTree {
  std::string query;
  std::pmr::monotonic_buffer_resource arena;
};

struct SerializedTree {
  explicit SerializedTree(const std::string& query)
      : result(pg_query_parse_protobuf(query.c_str())) {}
  SerializedTree(const SerializedTree&) = delete;
  SerializedTree& operator=(const SerializedTree&) = delete;
  ~SerializedTree() { pg_query_free_protobuf_parse_result(result); }

  PgQueryProtobufParseResult result;
};

const PgQuery__ParseResult& unpack_tree(const PgQueryProtobuf& bytes,
                                        std::pmr::memory_resource& arena) {
  ProtobufCAllocator allocator{
      .alloc =
          [](void* resource, std::size_t size) {
            return static_cast<std::pmr::memory_resource*>(resource)->allocate(size);
          },
      .free = [](void*, void*) {},
      .allocator_data = &arena};
  const PgQuery__ParseResult* root = pg_query__parse_result__unpack(
      &allocator, bytes.len, reinterpret_cast<const std::uint8_t*>(bytes.data));
  CHECK(root != nullptr);
  return *root;
}

}  // namespace

std::vector<ParsedStatement> parse_query(std::string_view query) {
  check_complexity(query);
  const auto tree = std::make_shared<ParseTree>();
  tree->query = query;
  const SerializedTree serialized(tree->query);
  if (const PgQueryError* failure = serialized.result.error) {
    Error error(error_code::syntax_error, failure->message);
    error.position = failure->cursorpos;
    throw std::move(error);
  }

  const PgQuery__ParseResult& root = unpack_tree(serialized.result.parse_tree, tree->arena);
  const std::string_view owned_query = tree->query;
  std::vector<ParsedStatement> statements;
  for (const PgQuery__RawStmt* raw : std::span(root.stmts, root.n_stmts)) {
    const std::size_t size = raw->stmt_len == 0 ? std::string_view::npos : raw->stmt_len;
    statements.push_back(
        {raw->stmt, owned_query, owned_query.substr(raw->stmt_location, size), tree});
  }
  return statements;
}

}  // namespace interlock::sql
