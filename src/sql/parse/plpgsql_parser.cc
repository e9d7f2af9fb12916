#include "sql/parse/plpgsql_parser.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <initializer_list>

#include "base/ascii.h"
#include "sql/parse/lexer.h"
#include "sql/parse/nodes.h"

namespace interlock::sql::plpgsql {
namespace {

using Kind = StatementKind;
using Words = std::initializer_list<std::string_view>;

constexpr int max_statement_depth = 100;
// Parsing and binding a body cannot be interrupted.
constexpr std::size_t max_token_count = 50'000;

// As Lexer, with "..", ":=", "<<" and ">>" as one token each.
std::vector<Token> split_tokens(std::string_view text) {
  std::vector<Token> tokens;
  while (tokens.empty() || tokens.back().kind != TokenKind::end) {
    if (tokens.size() == max_token_count) {
      throw_error(error_code::statement_too_complex, "a PL/pgSQL body has more than {} tokens",
                  max_token_count);
    }
    Token token = Lexer(text).read_token();
    text.remove_prefix(token.kind == TokenKind::end ? text.size()
                                                    : token.text.data() - text.data());
    if (token.kind == TokenKind::number && text.substr(token.text.size() - 1, 2) == "..") {
      token.text.remove_suffix(1);
    }
    for (const std::string_view symbol : {"..", ":=", "<<", ">>"}) {
      if (text.starts_with(symbol)) token = {TokenKind::symbol, text.substr(0, 2)};
    }
    tokens.push_back({token.kind, text.substr(0, token.text.size())});
    text.remove_prefix(tokens.back().text.size());
  }
  return tokens;
}

Sql parse_sql(std::string_view text) { return parse_dynamic_sql(text).at(0); }

Sql parse_select(std::string_view text) { return parse_sql(fmt::format("SELECT {}", text)); }

class Parser {
 public:
  explicit Parser(std::string_view text) : tokens_(split_tokens(text)) {}

  Program read_program() {
    Program program;
    while (accept("#")) {
      expect("variable_conflict");
      if (!is_at({"error", "use_variable", "use_column"})) throw_syntax_error();
      program.variable_conflict = read_identifier();
    }
    program.block = read_block(read_label());
    accept(";");
    if (peek().kind != TokenKind::end) throw_syntax_error();
    return program;
  }

 private:
  const Token& peek(std::size_t distance = 0) const {
    return tokens_[std::min(position_ + distance, tokens_.size() - 1)];
  }

  bool is_at(Words words, std::size_t distance = 0) const {
    const Token& token = peek(distance);
    return std::ranges::any_of(words, [&](std::string_view word) {
      return token.kind == TokenKind::symbol
                 ? token.text == word
                 : absl::EqualsIgnoreCase(to_absl(token.text), to_absl(word));
    });
  }

  bool accept(std::string_view word) {
    const bool is_present = is_at({word});
    if (is_present) ++position_;
    return is_present;
  }

  void expect(std::string_view word) {
    if (!accept(word)) throw_syntax_error();
  }

  [[noreturn]] void throw_syntax_error() const {
    if (peek().kind == TokenKind::end)
      throw Error(error_code::syntax_error, "syntax error at end of input");
    throw_error(error_code::syntax_error, "syntax error at or near \"{}\"", peek().text);
  }

  bool is_identifier(std::size_t distance = 0) const {
    const TokenKind kind = peek(distance).kind;
    return kind == TokenKind::word || kind == TokenKind::quoted_identifier ||
           kind == TokenKind::parameter;
  }

  std::string read_identifier() {
    if (!is_identifier()) throw_syntax_error();
    const Token& token = tokens_[position_++];
    if (token.kind != TokenKind::quoted_identifier)
      return absl::AsciiStrToLower(std::string(token.text));
    return absl::StrReplaceAll(std::string(token.text.substr(1, token.text.size() - 2)),
                               {{"\"\"", "\""}});
  }

  // Returns the number of tokens in the name that starts here, or 0.
  std::size_t measure_name() const {
    if (!is_identifier()) return 0;
    std::size_t size = 1;
    while (is_at({"."}, size) && is_identifier(size + 1)) size += 2;
    return size;
  }

  Name read_name() {
    Name name = {read_identifier()};
    while (accept(".")) name.push_back(read_identifier());
    return name;
  }

  std::vector<Name> read_targets() {
    std::vector<Name> targets = {read_name()};
    while (accept(",")) targets.push_back(read_name());
    return targets;
  }

  // Returns the text before the first of `terminators` outside brackets and CASE.
  std::string_view read_text(Words terminators) {
    const std::size_t first = position_;
    for (int depth = 0; depth > 0 || !is_at(terminators); ++position_) {
      if (peek().kind == TokenKind::end || is_at({";"})) throw_syntax_error();
      if (is_at({"."}) && is_identifier(1)) {
        ++position_;
      } else {
        depth += (is_at({"(", "[", "case"}) ? 1 : 0) - (is_at({")", "]", "end"}) ? 1 : 0);
      }
    }
    if (position_ == first) throw_syntax_error();
    return {tokens_[first].text.begin(), tokens_[position_ - 1].text.end()};
  }

  Sql read_expression(Words terminators) { return parse_select(read_text(terminators)); }

  std::string read_label() {
    if (!accept("<<")) return {};
    std::string label = read_identifier();
    expect(">>");
    return label;
  }

  void read_end_label(const Statement& statement) {
    if (!is_identifier() || read_identifier() == statement.label) return;
    throw_error(error_code::syntax_error, "end label differs from the label \"{}\"",
                statement.label);
  }

  Statement read_block(std::string label) {
    Statement block{.kind = Kind::block, .label = std::move(label)};
    if (is_at({"declare"})) {
      absl::flat_hash_set<std::string> names;
      while (!is_at({"begin"})) {
        if (accept("declare")) continue;
        const std::string& name = block.body.emplace_back(read_declaration()).targets[0][0];
        if (!names.insert(name).second)
          throw_error(error_code::syntax_error, "duplicate declaration of \"{}\"", name);
      }
    }
    expect("begin");
    read_statements(block.body);
    if (accept("exception")) {
      do block.alternatives.push_back(read_handler());
      while (is_at({"when"}));
    }
    expect("end");
    read_end_label(block);
    return block;
  }

  // Returns a condition's name, or the SQLSTATE that follows that keyword.
  std::string read_condition() {
    if (!accept("sqlstate")) return read_identifier();
    if (peek().kind != TokenKind::string) throw_syntax_error();
    const std::string_view text = tokens_[position_++].text;
    return std::string(text.substr(1, text.size() - 2));
  }

  Statement read_handler() {
    Statement handler{.kind = Kind::handler};
    expect("when");
    do handler.words.push_back(read_condition());
    while (accept("or"));
    expect("then");
    read_statements(handler.body);
    return handler;
  }

  void read_type(Statement& declaration, Words terminators) {
    if (!is_at({"%"}, measure_name())) {
      declaration.sql[0] = parse_select(fmt::format("CAST(NULL AS {})", read_text(terminators)));
      return;
    }
    declaration.words = read_name();
    expect("%");
    if (!is_at({"type", "rowtype"})) throw_syntax_error();
    declaration.word = read_identifier();
  }

  Statement read_cursor_declaration(Statement declaration) {
    declaration.word = "cursor";
    if (read_identifier() == "cursor") {
      if (accept("(")) {
        do {
          declaration.body.push_back(
              {.kind = Kind::declaration, .targets = {{read_identifier()}}, .sql = {{}, {}}});
          read_type(declaration.body.back(), {",", ")"});
        } while (accept(","));
        expect(")");
      }
      if (!accept("is")) expect("for");
      declaration.sql[1] = parse_sql(read_text({";"}));
    }
    refuse_if(!accept(";"), "naming a cursor in PL/pgSQL");
    return declaration;
  }

  // Reads the name of a cursor, and its arguments or query.
  void read_cursor_source(Statement& statement) {
    statement.words = read_name();
    statement.sql = {Sql()};
    if (accept("for")) {
      if (!read_dynamic_sql(statement)) statement.sql = {parse_sql(read_text({";"}))};
    } else if (accept("(")) {
      do statement.sql.push_back(read_expression({",", ")"}));
      while (accept(","));
      expect(")");
    }
  }

  Statement read_cursor_statement() {
    Statement statement{.kind = Kind::cursor, .word = read_identifier()};
    if (statement.word == "open") {
      read_cursor_source(statement);
      return statement;
    }
    accept("next");
    if (!accept("from")) accept("in");
    refuse_if(!is_at({";", "into"}, measure_name()), "this direction of FETCH or MOVE in PL/pgSQL");
    statement.words = read_name();
    if (statement.word == "fetch") {
      expect("into");
      statement.targets = read_targets();
    }
    return statement;
  }

  Statement read_declaration() {
    Statement declaration{
        .kind = Kind::declaration, .targets = {{read_identifier()}}, .sql = {{}, {}}};
    declaration.is_constant = accept("constant");
    if (accept("no")) expect("scroll");
    refuse_if(is_at({"scroll"}), "a SCROLL cursor in PL/pgSQL");
    if (is_at({"cursor", "refcursor"})) return read_cursor_declaration(std::move(declaration));
    if (accept("alias")) {
      expect("for");
      declaration.word = "alias";
      declaration.words = read_name();
    } else if (accept("record")) {
      declaration.word = "record";
    } else {
      read_type(declaration, {";", ":=", "=", "default", "not"});
    }
    declaration.is_not_null = accept("not");
    if (declaration.is_not_null) expect("null");
    if (accept(":=") || accept("=") || accept("default"))
      declaration.sql[1] = read_expression({";"});
    expect(";");
    return declaration;
  }

  void read_statements(std::vector<Statement>& statements) {
    if (++depth_ > max_statement_depth) {
      throw_error(error_code::statement_too_complex, "statements are nested more than {} deep",
                  max_statement_depth);
    }
    while (!is_at({"end", "else", "elsif", "elseif", "when", "exception"})) {
      if (!accept("null")) statements.push_back(read_statement());
      expect(";");
    }
    --depth_;
  }

  Statement read_statement() {
    std::string label = read_label();
    if (is_at({"declare", "begin"})) return read_block(std::move(label));
    if (is_at({"loop", "while", "for", "foreach"})) return read_loop(std::move(label));
    if (!label.empty()) throw_syntax_error();
    if (const std::size_t size = measure_name(); size != 0 && is_at({":=", "=", "["}, size)) {
      return read_assignment();
    }
    if (is_at({"open", "fetch", "move", "close"})) return read_cursor_statement();
    if (is_at({"if", "case"})) return read_conditional();
    if (is_at({"exit", "continue"})) {
      Statement jump{.kind = Kind::jump, .word = read_identifier()};
      if (!is_at({";", "when"})) jump.label = read_identifier();
      jump.sql = {accept("when") ? read_expression({";"}) : Sql()};
      return jump;
    }
    if (accept("return")) return read_return();
    if (accept("raise")) return read_raise();
    if (accept("assert")) return read_assertion();
    if (accept("get")) return read_diagnostics();
    if (accept("perform"))
      return {.kind = Kind::query, .word = "perform", .sql = {read_expression({";"})}};
    if (Statement query{.kind = Kind::query}; read_dynamic_sql(query)) return query;
    if (is_at({"commit", "rollback"})) {
      Statement end{.kind = Kind::transaction_end, .word = read_identifier()};
      // Every transaction is serializable, so a chained one differs in nothing.
      if (accept("and")) {
        accept("no");
        expect("chain");
      }
      return end;
    }
    return read_query();
  }

  Statement read_assignment() {
    const std::size_t start = position_;
    Statement assignment{.kind = Kind::assignment, .targets = {read_name()}, .sql = {{}, {}}};
    if (is_at({"["})) {
      position_ = start;
      assignment.sql[1] = read_expression({":=", "="});
      const PgQuery__SelectStmt& select = *assignment.sql[1]->node->select_stmt;
      if (select.n_target_list != 1 ||
          select.target_list[0]->res_target->val->node_case != PG_QUERY__NODE__NODE_A_INDIRECTION) {
        throw_syntax_error();
      }
    }
    ++position_;
    if (const std::size_t size = measure_name(); size != 0 && is_at({";"}, size)) {
      assignment.words = read_name();
      position_ -= size;
    }
    assignment.sql[0] = read_expression({";"});
    return assignment;
  }

  // Reads EXECUTE and its clauses, if it is next.
  bool read_dynamic_sql(Statement& statement) {
    if (!accept("execute")) return false;
    statement.sql = {Sql()};
    statement.dynamic_sql = {read_expression({";", "into", "using", "loop"})};
    while (true) {
      if (statement.kind == Kind::query && statement.targets.empty() && accept("into")) {
        if (accept("strict")) statement.word = "strict";
        statement.targets = read_targets();
      } else if (statement.dynamic_sql.size() == 1 && accept("using")) {
        do statement.dynamic_sql.push_back(read_expression({",", ";", "into", "loop"}));
        while (accept(","));
      } else {
        return true;
      }
    }
  }

  Statement read_query() {
    Statement query{.kind = Kind::query};
    std::string text(read_text({";", "into"}));
    while (accept("into")) {
      const Token& previous = tokens_[position_ - 2];
      if (previous.is_keyword("insert") || previous.is_keyword("merge")) {
        text += " INTO";
      } else {
        if (!query.targets.empty()) throw_syntax_error();
        if (accept("strict")) query.word = "strict";
        query.targets = read_targets();
      }
      if (!is_at({";"})) text += fmt::format(" {}", read_text({";", "into"}));
    }
    query.sql = {parse_sql(text)};
    return query;
  }

  Statement read_conditional() {
    const std::string keyword = read_identifier();
    Statement conditional{.kind = Kind::conditional, .word = keyword};
    const bool is_case = keyword == "case";
    conditional.sql = {is_case && !is_at({"when"}) ? read_expression({"when"}) : Sql()};
    if (is_case) expect("when");
    do {
      std::string condition(read_text({"then"}));
      if (conditional.sql[0])
        condition = fmt::format("\"{}\" IN ({})", case_operand_name, condition);
      expect("then");
      conditional.alternatives.push_back({.sql = {parse_select(condition)}});
      read_statements(conditional.alternatives.back().body);
    } while (is_case ? accept("when") : accept("elsif") || accept("elseif"));
    if (accept("else")) {
      conditional.alternatives.push_back({.sql = {Sql()}});
      read_statements(conditional.alternatives.back().body);
    }
    expect("end");
    expect(keyword);
    return conditional;
  }

  bool is_at_cursor_loop() {
    if (!is_identifier() || is_at({"select", "values"}) || !is_at({"(", "loop"}, 1)) return false;
    const std::size_t start = position_;
    read_text({"..", "loop"});
    const bool is_range = is_at({".."});
    position_ = start;
    return !is_range;
  }

  void read_for_clause(Statement& loop) {
    loop.targets = read_targets();
    expect("in");
    loop.kind = Kind::query_loop;
    if (read_dynamic_sql(loop)) return;
    if (is_at_cursor_loop()) {
      loop.word = "cursor";
      return read_cursor_source(loop);
    }
    if (accept("reverse")) loop.word = "reverse";
    const std::string_view text = read_text({"..", "loop"});
    loop.kind = accept("..") ? Kind::integer_loop : Kind::query_loop;
    if (loop.kind == Kind::query_loop) return loop.sql.push_back(parse_sql(text));
    loop.sql = {parse_select(text), read_expression({"by", "loop"})};
    loop.sql.push_back(accept("by") ? read_expression({"loop"}) : parse_select("1"));
  }

  Statement read_loop(std::string label) {
    Statement loop{.kind = Kind::loop, .label = std::move(label)};
    if (accept("for")) {
      read_for_clause(loop);
    } else if (accept("foreach")) {
      loop.kind = Kind::query_loop;
      loop.targets = read_targets();
      refuse_if(is_at({"slice"}), "FOREACH with SLICE");
      expect("in");
      expect("array");
      loop.word = "array";
      loop.sql = {read_expression({"loop"})};
    } else {
      loop.sql = {accept("while") ? read_expression({"loop"}) : Sql()};
    }
    expect("loop");
    read_statements(loop.body);
    expect("end");
    expect("loop");
    read_end_label(loop);
    return loop;
  }

  Statement read_return() {
    Statement statement{.kind = Kind::return_value};
    if (is_at({"next", "query"})) statement.word = read_identifier();
    if (statement.word == "query") {
      if (!read_dynamic_sql(statement)) statement.sql = {parse_sql(read_text({";"}))};
    } else {
      statement.sql = {is_at({";"}) ? Sql() : read_expression({";"})};
    }
    return statement;
  }

  static void add_option(Statement& raise, std::string name, Sql value) {
    raise.words.push_back(std::move(name));
    raise.sql.push_back(std::move(value));
  }

  // `query` selects the format of RAISE. Each % takes one argument, and %% stands for itself.
  static void check_format(const Node& query, std::size_t argument_count) {
    const PgQuery__SelectStmt& select = *query.select_stmt;
    const Node& literal =
        select.n_target_list == 1 ? *select.target_list[0]->res_target->val : query;
    if (literal.node_case != PG_QUERY__NODE__NODE_A_CONST ||
        literal.a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL)
      throw Error(error_code::syntax_error, "the format of RAISE must be a string literal");
    const std::size_t count =
        std::ranges::count(absl::StrReplaceAll(literal.a_const->sval->sval, {{"%%", ""}}), '%');
    if (count != argument_count) {
      throw_error(error_code::syntax_error, "too {} parameters specified for RAISE",
                  count > argument_count ? "few" : "many");
    }
  }

  Statement read_raise() {
    Statement raise{.kind = Kind::raise};
    if (is_at({";"})) return raise;
    const bool has_level = is_at({"debug", "log", "info", "notice", "warning", "exception"});
    raise.word = has_level ? read_identifier() : "exception";
    if (peek().kind == TokenKind::string || peek().kind == TokenKind::special_string ||
        (is_at({"e"}) && peek(1).kind == TokenKind::special_string)) {
      add_option(raise, "format", read_expression({",", ";", "using"}));
      while (accept(",")) add_option(raise, "", read_expression({",", ";", "using"}));
      check_format(*raise.sql[0]->node, raise.sql.size() - 1);
    } else if (!is_at({"using"})) {
      raise.label = read_condition();
    }
    if (!accept("using")) return raise;
    do {
      std::string name = read_identifier();
      if (!accept("=")) expect(":=");
      add_option(raise, std::move(name), read_expression({",", ";"}));
    } while (accept(","));
    return raise;
  }

  Statement read_assertion() {
    Statement failure{
        .sql = {parse_select(fmt::format("({}) IS NOT TRUE", read_text({",", ";"})))}};
    Statement raise{.kind = Kind::raise, .label = "assert_failure", .word = "exception"};
    const std::string_view message = accept(",") ? read_text({";"}) : "NULL";
    add_option(raise, "message",
               parse_select(fmt::format("coalesce(({})::text, 'assertion failed')", message)));
    failure.body.push_back(std::move(raise));
    return {.kind = Kind::conditional, .sql = {Sql()}, .alternatives = {std::move(failure)}};
  }

  Statement read_diagnostics() {
    Statement statement{.kind = Kind::diagnostics};
    if (!accept("stacked")) accept("current");
    expect("diagnostics");
    do {
      statement.targets.push_back(read_name());
      if (!accept("=")) expect(":=");
      statement.words.push_back(read_identifier());
    } while (accept(","));
    return statement;
  }

  std::vector<Token> tokens_;
  std::size_t position_ = 0;
  int depth_ = 0;
};

}  // namespace

Program parse_program(std::string_view text) { return Parser(text).read_program(); }

std::vector<ParsedStatement> parse_dynamic_sql(std::string_view text) {
  try {
    return parse_query(text);
  } catch (Error& error) {
    error.position = 0;  // It refers to text that the client has not seen.
    throw;
  }
}

}  // namespace interlock::sql::plpgsql
