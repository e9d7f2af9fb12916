// Measures the CPU time of SQL programs on one thread, with a B-tree in memory in place of storage.
#include <fmt/format.h>

#include <ctime>

#include "base/check.h"
#include "unit/sql_site/test_site.h"

namespace interlock::sql {
namespace {

constexpr std::int64_t row_count = 2'000'000;
constexpr std::int64_t chunk_row_count = 100'000;
constexpr std::int64_t hot_row_count = 1000;

template <typename Function>
void report_time(std::string_view name, Function function) {
  const std::clock_t start = std::clock();
  function();
  const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  fmt::print("{:<32}{:6.0f} ns a row\n", name, seconds * 1e9 / row_count);
}

// 'R' || (n * 7919 % 9973) || '-' || (n * 104729 % 99991), as in the booking workload.
Expression make_route() {
  const auto scramble = [](int multiplier, int modulus) {
    return make_call("%", make_call("*", make_column(0, TypeId::bigint), make_integer(multiplier)),
                     make_integer(modulus));
  };
  const Expression start = make_call("||", make_literal("R"), scramble(7919, 9973));
  return make_call("||", make_call("||", start, make_literal("-")), scramble(104729, 99991));
}

void run_benchmarks() {
  TestSite site;
  const auto run_operation = [&](const Program& program, const Arguments& arguments) {
    kv::Operation operation;
    program.build_operation(arguments, site.environment, operation);
    if (operation.get_summary().has_reservation) return std::uint64_t{1};
    return site.executor->execute_operation(operation.make_view(), site.view).row_count();
  };

  const Program load = site.compile_program(
      {.kind = ProgramKind::insert_series,
       .series_columns = {site.get_column(0), make_route(), make_integer(1'000'000'000)}});
  report_time("INSERT from generate_series", [&] {
    for (std::int64_t first = 0; first < row_count; first += chunk_row_count) {
      CHECK(run_operation(load, {.series = {first, first + chunk_row_count - 1}}) ==
            chunk_row_count);
    }
  });

  const Program sum =
      site.compile_program({.is_aggregate = true,
                            .aggregates = {make_aggregate(
                                "sum", {make_call("-", site.get_column(2), site.get_column(2))})}});
  const std::vector all_keys = {site.make_full_span()};
  report_time("sum(a - b)", [&] { CHECK(run_operation(sum, {.spans = all_keys}) == 1); });

  const Program update = site.compile_program(
      {.kind = ProgramKind::update,
       .assignments = {site.make_assignment(
           2, make_call("-", site.get_column(2), make_parameter(0, TypeId::integer)))}});
  const Row parameters = {Value(1)};
  for (const bool allows_reservation : {false, true}) {
    report_time(allows_reservation ? "UPDATE as a reservation" : "UPDATE by key", [&] {
      for (std::int64_t index = 0; index < row_count; ++index) {
        const KeySpan span = site.make_point(index % hot_row_count);
        CHECK(run_operation(update, {.parameters = parameters,
                                     .spans = {&span, 1},
                                     .allows_reservation = allows_reservation}) == 1);
      }
    });
  }

  const Program insert = site.compile_program({.kind = ProgramKind::insert});
  report_time("INSERT of one row", [&] {
    for (std::int64_t id = row_count; id < 2 * row_count; ++id) {
      const Row row = {Value(id), Value(std::string("R1234-56789")), Value(100)};
      CHECK(run_operation(insert, {.rows = {&row, 1}}) == 1);
    }
  });
}

}  // namespace
}  // namespace interlock::sql

int main() { interlock::sql::run_benchmarks(); }
