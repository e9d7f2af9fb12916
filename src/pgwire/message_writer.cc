#include "pgwire/message_writer.h"

#include <array>

namespace interlock::pgwire {

void write_report(std::string& output, Severity severity, const Error& error,
                  std::string_view schema_name) {
  constexpr std::array<std::string_view, 4> severity_names = {"NOTICE", "WARNING", "ERROR",
                                                              "FATAL"};
  MessageWriter writer(
      output, severity >= Severity::error ? Backend::error_response : Backend::notice_response);
  const auto write_field = [&](char field_type, std::string_view value) {
    // A zero byte would end the field early and desynchronize the client.
    value = value.substr(0, value.find('\0'));
    if (!value.empty()) writer.write_byte(field_type).write_string(value);
  };
  write_field('S', severity_names[static_cast<std::size_t>(severity)]);
  write_field('V', severity_names[static_cast<std::size_t>(severity)]);
  write_field('C', error.code);
  write_field('M', error.message);
  write_field('D', error.detail);
  write_field('H', error.hint);
  if (error.position > 0) write_field('P', std::to_string(error.position));
  if (!error.table_name.empty()) write_field('s', schema_name);
  write_field('t', error.table_name);
  write_field('c', error.column_name);
  write_field('n', error.constraint_name);
  // JDBC and asyncpg recognize this error by PostgreSQL's routine name, and prepare again.
  if (error.message == changed_result_type_message) write_field('R', "RevalidateCachedQuery");
  writer.write_byte('\0');
}

}  // namespace interlock::pgwire
