#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "sql/ddl/schema_context.h"
#include "sql/ddl/table_editor.h"

namespace interlock::sql {

// One LIKE clause of CREATE TABLE. Call its methods in the order of their declaration. They throw
// Error. As in PostgreSQL, it copies no foreign key, trigger or table option.
class LikeClause {
 public:
  // Appends the columns to the table of `editor`. `context` must outlive the clause.
  LikeClause(SchemaContext& context, TableEditor& editor, const PgQuery__TableLikeClause& node);

  void copy_primary_key(TableEditor& editor);
  // Copies the CHECK constraints and the remaining indexes.
  void copy_constraints(TableEditor& editor);
  // The catalog of `context` must have the table `table_id`.
  Task<> copy_comments(std::uint64_t table_id) const;

 private:
  // The bits of TableLikeClause.options.
  enum class Option : std::uint8_t {
    comments = 1 << 0,
    constraints = 1 << 2,
    defaults = 1 << 3,
    generated = 1 << 4,
    identity = 1 << 5,
    indexes = 1 << 6,
  };

  bool includes(Option option) const {
    return (options_ & static_cast<std::uint32_t>(option)) != 0;
  }
  void copy_default(TableEditor& editor, std::uint32_t source_position);
  void copy_index(TableEditor& editor, const Index& source_index);
  void remap_columns(Expression& expression) const;

  SchemaContext& context_;
  std::uint32_t options_;
  std::shared_ptr<const Table> source_;
  std::map<std::uint32_t, std::uint32_t> positions_;  // Of the new columns, by that in `source_`.
  std::map<std::string, std::string, std::less<>> source_names_;  // By the name of each copy.
};

}  // namespace interlock::sql
