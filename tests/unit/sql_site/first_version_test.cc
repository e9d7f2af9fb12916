#include "sql/catalog/first_version.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

void check_default(Expression default_value) {
  Table table{.id = 1, .name = "rates", .indexes = {{.name = "key", .columns = {0}}}};
  table.columns.push_back(
      {.name = "rate", .type = default_value.type, .default_value = default_value});
  CatalogChange change;
  change.put_table(table);
  check_readable_at_first_version(Catalog().apply_change(change));
}

TEST(FirstVersionTest, RefusesLaterTypesAndFunctions) {
  const Expression two = make_constant(Value(2), TypeId::integer);
  const Expression exact_two = make_constant(Value(Numeric(2)), TypeId::numeric);
  EXPECT_NO_THROW(check_default(make_call("^", two, two)));
  EXPECT_THROW(check_default(make_call("^", exact_two, two)), Error);
  EXPECT_THROW(check_default(make_call("gcd", two, two)), Error);
  EXPECT_THROW(check_default(make_constant({}, TypeId::jsonb)), Error);
}

}  // namespace
}  // namespace interlock::sql
