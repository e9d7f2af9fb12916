#include "sql/expression/row_id.h"

#include <string>
#include <utility>

#include "base/big_endian.h"
#include "sql/expression/builtin_function.h"

namespace interlock::sql {
namespace {

Value make_row_id(const Environment& environment, std::uint64_t suffix) {
  std::string bytes;
  append_big_endian(bytes, environment.statement_timestamp, 7);
  append_big_endian(bytes, environment.row_id_run_count, 3);
  append_big_endian(bytes, suffix, 6);
  return Value(std::move(bytes));
}

}  // namespace

void begin_row_id_run(Environment& environment, std::uint64_t random_bits) {
  ++environment.row_id_run_count;
  // The 47 bits leave the run room to count in 6 bytes.
  environment.next_row_id_suffix = 1 + (random_bits >> 17);
}

Value generate_row_id(Environment& environment) {
  if (environment.next_row_id_suffix == 0)
    begin_row_id_run(environment, environment.draw_random_bits());
  return make_row_id(environment, environment.next_row_id_suffix++);
}

bool is_row_id_generator(const Expression& expression) {
  return expression.kind == ExpressionKind::call &&
         expression.function->name == row_id_function_name;
}

Value predict_site_row_id(Environment environment, std::uint64_t index) {
  begin_row_id_run(environment, environment.draw_random_bits());
  return make_row_id(environment, environment.next_row_id_suffix + index);
}

}  // namespace interlock::sql
