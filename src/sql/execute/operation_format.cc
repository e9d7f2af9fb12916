#include "sql/execute/operation_format.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "kv/size_limit_hint.h"
#include "kv/transaction_service.h"
#include "sql/expression/row_id.h"
#include "sql/types/row_encoding.h"
#include "sql/types/zone_database.h"

namespace interlock::sql {
namespace {

constexpr std::uint64_t iso_intervals_flag = 1;
constexpr std::uint64_t zone_checks_flag = 2;

void append_environment(std::string& output, Environment& environment,
                        std::string_view zone_checks) {
  const bool is_utc = environment.time_zone == TimeZone();
  append_bytes(output, is_utc ? "" : get_zone_name(environment.time_zone));
  append_varint(output, environment.transaction_timestamp);
  append_varint(output, environment.statement_timestamp);
  append_varint(output, environment.draw_random_bits());
  append_varint(output, environment.draw_random_bits());
  // The output style follows the key in one field, whose excess bytes earlier releases ignore.
  std::string key_and_style(environment.secret_key.data(), environment.secret_key.size());
  const auto& [has_iso_intervals, zone_abbreviation] = environment.output_style;
  const std::uint64_t flags =
      (has_iso_intervals ? iso_intervals_flag : 0) | (zone_checks.empty() ? 0 : zone_checks_flag);
  if (flags != 0 || zone_abbreviation) append_varint(key_and_style, flags);
  if (!zone_checks.empty()) append_bytes(key_and_style, zone_checks);
  if (zone_abbreviation) append_bytes(key_and_style, *zone_abbreviation);
  append_bytes(output, key_and_style);
  append_varint(output, environment.row_id_run_count);
}

void consume_environment(std::string_view& input, Environment& environment) {
  if (const std::string_view name = consume_bytes(input); !name.empty()) {
    const std::optional<TimeZone> zone = find_time_zone(name);
    if (!zone) {
      throw_error(error_code::invalid_parameter_value,
                  "time zone \"{}\" is not installed at the row's site", name);
    }
    environment.time_zone = *zone;
  }
  environment.transaction_timestamp = static_cast<std::int64_t>(consume_varint(input));
  environment.statement_timestamp = static_cast<std::int64_t>(consume_varint(input));
  for (std::uint64_t& word : environment.random_state) word = consume_varint(input);
  std::string_view field = consume_bytes(input);
  field.remove_prefix(field.copy(environment.secret_key.data(), environment.secret_key.size()));
  const std::uint64_t flags = field.empty() ? 0 : consume_varint(field);
  if ((flags & zone_checks_flag) != 0) verify_zone_checks(consume_bytes(field));
  environment.output_style = {(flags & iso_intervals_flag) != 0};
  if (!field.empty()) environment.output_style.zone_abbreviation = consume_bytes(field);
  environment.row_id_run_count = consume_varint(input);
  begin_row_id_run(environment, environment.random_state[0]);  // See predict_site_row_id().
}

}  // namespace

void encode_arguments(const Arguments& arguments, std::span<const std::uint32_t> used_parameters,
                      const ZoneArguments& zones, Environment* environment, std::string& output) {
  const std::size_t initial_size = output.size();
  if (environment == nullptr) {
    append_varint(output, 0);
  } else {
    append_varint(output, 1 + std::max<std::int64_t>(
                                  environment->read_clock() - environment->statement_timestamp, 0));
    append_environment(output, *environment,
                       environment->sends_zone_checks
                           ? zones.encode_checks(environment->time_zone, arguments.parameters)
                           : std::string());
  }
  for (const std::uint32_t index : used_parameters) {
    append_value(output, arguments.parameters[index]);
  }
  append_varint(output, arguments.spans.size());
  for (const KeySpan& span : arguments.spans) {
    append_bytes(output, span.begin);
    append_bytes(output, span.end);
  }
  const Series& series = arguments.series;
  for (const std::int64_t field : {series.first, series.last, series.step}) {
    append_varint(output, field);
  }
  append_varint(output, arguments.limit + 1);  // no_row_limit wraps to 0.
  for (const Row& row : arguments.rows) append_row(output, row);
  check_byte_count(output.size() - initial_size, "the statement's input");
}

DecodedArguments decode_arguments(std::string_view input,
                                  std::span<const std::uint32_t> used_parameters,
                                  const Clock* clock, std::size_t frame_size) {
  DecodedArguments arguments;
  if (clock != nullptr) {
    arguments.environment.reads_clock = true;
    arguments.environment.clock = *clock;
  }
  if (const std::uint64_t marker = consume_varint(input); marker != 0) {
    arguments.environment.elapsed_microseconds = static_cast<std::int64_t>(marker - 1);
    consume_environment(input, arguments.environment);
  }
  arguments.parameters.resize(
      std::max<std::size_t>(frame_size, used_parameters.empty() ? 0 : used_parameters.back() + 1));
  for (const std::uint32_t index : used_parameters) {
    consume_value(input, arguments.parameters[index]);
  }
  for (std::uint64_t span_count = consume_varint(input); span_count > 0; --span_count) {
    KeySpan& span = arguments.spans.emplace_back();
    span.begin = consume_bytes(input);
    span.end = consume_bytes(input);
  }
  Series& series = arguments.series;
  for (std::int64_t* field : {&series.first, &series.last, &series.step}) {
    *field = static_cast<std::int64_t>(consume_varint(input));
  }
  arguments.limit = consume_varint(input) - 1;
  arguments.rows = input;
  return arguments;
}

void record_clock_time(Environment& environment, proto::OperationResult& result) {
  if (environment.reads_clock) result.set_clock_time(environment.read_clock());
}

void check_byte_count(std::size_t byte_count, std::string_view subject) {
  if (byte_count <= kv::max_transaction_bytes) return;
  Error error(error_code::program_limit_exceeded,
              fmt::format("{} exceeds {} bytes at one site", subject, kv::max_transaction_bytes));
  error.hint = kv::size_limit_hint;
  throw std::move(error);
}

}  // namespace interlock::sql
