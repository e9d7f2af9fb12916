#include "sql/expression/row_id.h"

#include <string>
#include <utility>

#include "base/big_endian.h"
#include "sql/expression/builtin_function.h"

namespace interlock::sql {
namespace {

Value make_row_id(const Environment& environment, std::uint32_t counter,
                  std::uint64_t random_bits) {
  std::string bytes;
  append_big_endian(bytes, environment.statement_timestamp, 7);
  append_big_endian(bytes, counter, 3);
  append_big_endian(bytes, random_bits, 6);
  return Value(std::move(bytes));
}

}  // namespace

Value generate_row_id(Environment& environment) {
  return make_row_id(environment, environment.row_id_count++, environment.draw_random_bits());
}

bool is_row_id_generator(const Expression& expression) {
  return expression.kind == ExpressionKind::call &&
         expression.function->name == row_id_function_name;
}

Value get_row_id_bound(const Environment& environment, bool is_upper) {
  return is_upper ? make_row_id(environment, UINT32_MAX, UINT64_MAX)
                  : make_row_id(environment, 0, 0);
}

}  // namespace interlock::sql
