#include "sql/session/client_queries.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <utility>
#include <vector>

namespace interlock::sql {
namespace {

// At each position, the longest fragment is replaced.
using Replacements = std::vector<std::pair<absl::string_view, absl::string_view>>;

struct Translation {
  std::string_view prefix;  // Identifies the query.
  Replacements replacements;
};

// clang-format off
const std::vector<Translation>& get_translations() {
  static const Replacements relation_replacements = {
      {" LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace", ""},
      {" LEFT JOIN pg_catalog.pg_am am ON am.oid = c.relam", ""},
      {" LEFT JOIN pg_catalog.pg_index i ON i.indexrelid = c.oid", ""},
      {" LEFT JOIN pg_catalog.pg_class c2 ON i.indrelid = c2.oid", ""},
      {"n.nspname", "c.schema_name"},
      {"c2.relname", "c.table_name"},
      {"am.amname", "NULL"},
      {"pg_catalog.pg_get_userbyid(c.relowner)", "c.owner_name"},
      {"pg_catalog.pg_table_is_visible(c.oid)", "true"},
      {"pg_catalog.pg_size_pretty(pg_catalog.pg_table_size(c.oid))", "NULL"},
      {"pg_catalog.obj_description(c.oid, 'pg_class')", "NULL"}};
  static const std::vector<Translation> translations = {
      // \d, \dt and \di, and the first query of \d NAME.
      {R"(SELECT n.nspname as "Schema", c.relname as "Name",)", relation_replacements},
      {"SELECT c.oid, n.nspname, c.relname FROM pg_catalog.pg_class c", relation_replacements},
      // The other queries of \d NAME.
      {"SELECT c.relchecks, c.relkind, c.relhasindex,",
       {{"c.relhasrules, c.relhastriggers, c.relrowsecurity, c.relforcerowsecurity",
         "false, false, false, false"},
        {"c.relispartition", "false"},
        {"pg_catalog.array_to_string(c.reloptions || array(select 'toast.' || x from "
         "pg_catalog.unnest(tc.reloptions) x), ', ')", "c.placement"},
        {"c.reltablespace", "0"},
        {"CASE WHEN c.reloftype = 0 THEN '' ELSE c.reloftype::pg_catalog.regtype::pg_catalog.text "
         "END", "''"},
        {"c.relreplident, am.amname", "'d', NULL"},
        {" LEFT JOIN pg_catalog.pg_class tc ON (c.reltoastrelid = tc.oid)", ""},
        {" LEFT JOIN pg_catalog.pg_am am ON (c.relam = am.oid)", ""}}},
      {"SELECT a.attname, pg_catalog.format_type(a.atttypid, a.atttypmod),",
       {{"pg_catalog.format_type(a.atttypid, a.atttypmod)", "a.type_name"},
        {"(SELECT pg_catalog.pg_get_expr(d.adbin, d.adrelid, true) FROM pg_catalog.pg_attrdef d "
         "WHERE d.adrelid = a.attrelid AND d.adnum = a.attnum AND a.atthasdef)", "a.default_text"},
        {"(SELECT c.collname FROM pg_catalog.pg_collation c, pg_catalog.pg_type t WHERE c.oid = "
         "a.attcollation AND t.oid = a.atttypid AND a.attcollation <> t.typcollation)", "NULL"},
        {"a.attgenerated", "''"},
        {"a.attstorage", "'p'"},
        {"a.attcompression", "''"},
        {"CASE WHEN a.attstattarget=-1 THEN NULL ELSE a.attstattarget END", "NULL"},
        {"pg_catalog.col_description(a.attrelid, a.attnum)", "NULL"},
        {"i.indnkeyatts", "32767"},  // An index has only key columns.
        {"pg_catalog.pg_get_indexdef(a.attrelid, a.attnum, TRUE)", "a.attname"}}},
      {"SELECT c2.relname, i.indisprimary, i.indisunique,",
       {{"c2.relname", "i.index_name"},
        {"i.indisclustered", "false"},
        {"pg_catalog.pg_get_indexdef(i.indexrelid, 0, true)", "i.definition"},
        {"pg_catalog.pg_get_constraintdef(con.oid, true), contype, condeferrable, condeferred, "
         "i.indisreplident, c2.reltablespace", "NULL, i.constraint_type, false, false, false, 0"},
        {"pg_catalog.pg_class c, pg_catalog.pg_class c2, pg_catalog.pg_index i LEFT JOIN "
         "pg_catalog.pg_constraint con ON (conrelid = i.indrelid AND conindid = i.indexrelid AND "
         "contype IN ('p','u','x')) WHERE c.oid", "pg_catalog.pg_index i WHERE i.indrelid"},
        {" AND c.oid = i.indrelid AND i.indexrelid = c2.oid", ""}}},
      {"SELECT i.indisunique, i.indisprimary, i.indisclustered,",
       {{"i.indisclustered", "false"},
        {"(NOT i.indimmediate) AND EXISTS (SELECT 1 FROM pg_catalog.pg_constraint WHERE conrelid = "
         "i.indrelid AND conindid = i.indexrelid AND contype IN ('p','u','x') AND ", "(false AND "},
        {"condeferrable)", "false)"},
        {"condeferred)", "false)"},
        {"i.indisreplident, i.indnullsnotdistinct, a.amname, c2.relname, "
         "pg_catalog.pg_get_expr(i.indpred, i.indrelid, true)",
         "false, false, 'btree', i.table_name, NULL"},
        {", pg_catalog.pg_class c, pg_catalog.pg_class c2, pg_catalog.pg_am a WHERE i.indexrelid = "
         "c.oid AND c.oid", " WHERE i.indexrelid"},
        {" AND c.relam = a.oid AND i.indrelid = c2.oid", ""}}},
      {"SELECT r.conname, pg_catalog.pg_get_constraintdef(r.oid, true) FROM",
       {{"pg_catalog.pg_get_constraintdef(r.oid, true)", "r.check_text"}}},
      // \du
      {"SELECT r.rolname, r.rolsuper, r.rolinherit,",
       {{"r.rolinherit, r.rolcreaterole, r.rolcreatedb", "true, false, false"},
        {"r.rolconnlimit, r.rolvaliduntil", "-1, NULL"},
        {"ARRAY(SELECT b.rolname FROM pg_catalog.pg_auth_members m JOIN pg_catalog.pg_roles b ON "
         "(m.roleid = b.oid) WHERE m.member = r.oid)", "'{}'"},
        {"pg_catalog.shobj_description(r.oid, 'pg_authid')", "NULL"},
        {"r.rolreplication", "false"},
        {"r.rolbypassrls", "false"}}},
      // \dn
      {R"(SELECT n.nspname AS "Name", pg_catalog.pg_get_userbyid(n.nspowner))",
       {{"pg_catalog.pg_get_userbyid(n.nspowner)", "n.owner_name"}}},
      // \l
      {R"(SELECT d.datname as "Name",)",
       {{"pg_catalog.pg_get_userbyid(d.datdba)", "d.owner_name"},
        {"pg_catalog.pg_encoding_to_char(d.encoding)", "'UTF8'"},
        {"d.daticulocale", "NULL"},
        {"d.datlocprovider", "'c'"},
        {R"(pg_catalog.array_to_string(d.datacl, E'\n'))", "NULL"}}},
      // \df
      {R"(SELECT n.nspname as "Schema", p.proname as "Name",)",
       {{" LEFT JOIN pg_catalog.pg_namespace n ON n.oid = p.pronamespace", ""},
        {"n.nspname", "p.schema_name"},
        {"pg_catalog.pg_get_function_result(p.oid)", "NULL"},
        {"pg_catalog.pg_get_function_arguments(p.oid)", "p.arguments"},
        {"pg_catalog.pg_function_is_visible(p.oid)", "true"}}},
      // pgbench 18
      {"SELECT relkind FROM pg_catalog.pg_class WHERE oid=$1::pg_catalog.regclass",
       {{"oid=$1::pg_catalog.regclass", "relname = $1"}}},
      // SQLAlchemy
      {"select relname from pg_class c join pg_namespace n on",
       {{"pg_catalog.pg_table_is_visible(c.oid)", "true"}}},
  };
  return translations;
}
// clang-format on

// \d NAME asks for policies, statistics objects, publications, parents and children. None can
// exist.
constexpr std::string_view empty_query_prefixes[] = {
    "SELECT pol.polname, pol.polpermissive, CASE WHEN pol.polroles = '{0}'",
    "SELECT oid, stxrelid::pg_catalog.regclass, stxnamespace::pg_catalog.regnamespace",
    "SELECT pubname , NULL , NULL FROM pg_catalog.pg_publication p",
    "SELECT c.oid::pg_catalog.regclass FROM pg_catalog.pg_class c, pg_catalog.pg_inherits i WHERE",
    "SELECT c.oid::pg_catalog.regclass, c.relkind, inhdetachpending,",
};

// asyncpg asks for the element type of each array type that it meets.
constexpr std::string_view type_tree_query_prefix = "WITH RECURSIVE typeinfo_tree(";
constexpr std::string_view type_tree_query =
    "SELECT oid, 'pg_catalog' AS ns, typname AS name, typtype AS kind, typelem AS elemtype, "
    "',' AS elemdelim, NULL AS basetype, NULL AS range_subtype, NULL AS attrtypoids, "
    "NULL AS attrnames FROM pg_type WHERE oid = ANY ($1::oid[])";

// Replaces each run of white space outside string literals by one space.
std::string collapse_white_space(std::string_view query) {
  std::string collapsed;
  bool is_in_literal = false;
  for (const char character : query) {
    if (character == '\'') is_in_literal = !is_in_literal;
    if (is_in_literal || !absl::ascii_isspace(character)) {
      collapsed.push_back(character);
    } else if (!collapsed.empty() && collapsed.back() != ' ') {
      collapsed.push_back(' ');
    }
  }
  return collapsed;
}

// Converts what psql makes of a name with * and ?. Returns nullopt for other regular expressions.
std::optional<std::string> convert_to_like_pattern(std::string_view expression) {
  std::string pattern;
  for (; !expression.empty(); expression.remove_prefix(1)) {
    if (expression.starts_with(".*")) {
      pattern.push_back('%');
      expression.remove_prefix(1);
    } else if (expression.front() == '.') {
      pattern.push_back('_');
    } else if (std::string_view(R"(\|()[]{}*+?^$)").find(expression.front()) !=
               std::string_view::npos) {
      return std::nullopt;
    } else {
      if (expression.front() == '%' || expression.front() == '_') pattern.push_back('\\');
      pattern.push_back(expression.front());
    }
  }
  return pattern;
}

void translate_name_patterns(std::string& query) {
  absl::StrReplaceAll(
      {{"!~ '^pg_toast'", R"(NOT LIKE 'pg\_toast%')"}, {"!~ '^pg_'", R"(NOT LIKE 'pg\_%')"}},
      &query);
  constexpr std::string_view opening = "OPERATOR(pg_catalog.~) '^(";
  constexpr std::string_view closing = ")$' COLLATE pg_catalog.default";
  for (std::size_t begin = 0; (begin = query.find(opening, begin)) != std::string::npos; ++begin) {
    const std::size_t expression_begin = begin + opening.size();
    const std::size_t end = query.find(closing, expression_begin);
    if (end == std::string::npos) return;
    const std::optional<std::string> pattern = convert_to_like_pattern(
        std::string_view(query).substr(expression_begin, end - expression_begin));
    if (pattern) query.replace(begin, end + closing.size() - begin, "LIKE '" + *pattern + "'");
  }
}

}  // namespace

std::optional<std::string> translate_client_query(std::string_view query) {
  if (query.find("pg_catalog.") == std::string_view::npos) return std::nullopt;
  std::string text = collapse_white_space(query);
  for (const std::string_view prefix : empty_query_prefixes) {
    if (text.starts_with(prefix)) return "SELECT NULL WHERE false";
  }
  if (text.starts_with(type_tree_query_prefix)) return std::string(type_tree_query);
  for (const Translation& translation : get_translations()) {
    if (!text.starts_with(translation.prefix)) continue;
    absl::StrReplaceAll(translation.replacements, &text);
    translate_name_patterns(text);
    return text;
  }
  return std::nullopt;
}

}  // namespace interlock::sql
