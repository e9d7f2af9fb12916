// Preloaded into pgbench by tools/benchmark_fdw. pgbench retries only 40001 and 40P01, so this
// reports PostgreSQL's lock timeout, 55P03, as 40P01.
#include <dlfcn.h>
#include <postgresql/libpq-fe.h>

#include <string_view>

extern "C" char* PQresultErrorField(const PGresult* result, int field_code) {
  static const auto get_field =
      reinterpret_cast<decltype(&PQresultErrorField)>(dlsym(RTLD_NEXT, "PQresultErrorField"));
  static char deadlock_detected[] = "40P01";
  char* value = get_field(result, field_code);
  const bool is_lock_timeout =
      field_code == PG_DIAG_SQLSTATE && value != nullptr && value == std::string_view("55P03");
  return is_lock_timeout ? deadlock_detected : value;
}
