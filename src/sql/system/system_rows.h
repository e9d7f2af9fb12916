#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/system/system_tables.h"

namespace interlock::sql {

// A column's name and its value.
struct SystemField {
  SystemField(std::string_view field_name, Value field_value)
      : name(field_name), value(std::move(field_value)) {}
  SystemField(std::string_view field_name, std::string_view text)
      : name(field_name), value(std::string(text)) {}
  SystemField(std::string_view field_name, char letter)
      : name(field_name), value(std::string(1, letter)) {}
  SystemField(std::string_view field_name, std::integral auto number)
      : name(field_name), value(number) {}

  std::string_view name;
  Value value;
};

// Collects the rows of one system table.
class SystemRows {
 public:
  explicit SystemRows(const SystemTable& table) : table_(table) {}

  void add_row(std::initializer_list<SystemField> fields) {
    rows_.push_back(table_.default_row);
    set_fields(fields);
  }

  // Changes the last row.
  void set_fields(std::initializer_list<SystemField> fields) {
    for (const SystemField& field : fields) {
      rows_.back().at(std::ranges::find(table_.columns, field.name, &ResultColumn::name) -
                      table_.columns.begin()) = field.value;
    }
  }

  std::vector<Row> take_rows() { return std::move(rows_); }

 private:
  const SystemTable& table_;
  std::vector<Row> rows_;
};

// Each lists the rows of one table.

// In relation_rows.cc.
void list_classes(const CatalogSnapshot& snapshot, SystemRows& rows);
void list_attributes(const CatalogSnapshot& snapshot, SystemRows& rows);
void list_defaults(const CatalogSnapshot& snapshot, SystemRows& rows);
void list_indexes(const CatalogSnapshot& snapshot, SystemRows& rows);
void list_constraints(const CatalogSnapshot& snapshot, SystemRows& rows);
void list_sequences(const CatalogSnapshot& snapshot, SystemRows& rows);
void list_expiry_policies(const CatalogSnapshot& snapshot, SystemRows& rows);
void list_triggers(const CatalogSnapshot& snapshot, SystemRows& rows);

// In type_rows.cc.
void list_types(const CatalogSnapshot& snapshot, SystemRows& rows);
void list_range_types(const CatalogSnapshot& snapshot, SystemRows& rows);
void list_enum_labels(const CatalogSnapshot& snapshot, SystemRows& rows);
void list_routines(const CatalogSnapshot& snapshot, SystemRows& rows);
std::uint32_t get_collation_oid(Type type);
char get_storage_code(Type type);

// In dependency_rows.cc.
void list_rules(const CatalogSnapshot& snapshot, SystemRows& rows);
void list_dependencies(const CatalogSnapshot& snapshot, SystemRows& rows);

// The OID of the one operator class, which serves every type.
inline constexpr std::uint32_t operator_class_oid = 10000;

}  // namespace interlock::sql
