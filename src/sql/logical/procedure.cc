#include "sql/logical/procedure.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

namespace interlock::sql::procedure {
namespace {

constexpr auto condition_names = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"feature_not_supported", "0A000"},
    {"case_not_found", "20000"},
    {"cardinality_violation", "21000"},
    {"data_exception", "22000"},
    {"string_data_right_truncation", "22001"},
    {"numeric_value_out_of_range", "22003"},
    {"null_value_not_allowed", "22004"},
    {"error_in_assignment", "22005"},
    {"invalid_datetime_format", "22007"},
    {"datetime_field_overflow", "22008"},
    {"invalid_time_zone_displacement_value", "22009"},
    {"sequence_generator_limit_exceeded", "2200H"},
    {"substring_error", "22011"},
    {"division_by_zero", "22012"},
    {"interval_field_overflow", "22015"},
    {"invalid_character_value_for_cast", "22018"},
    {"invalid_regular_expression", "2201B"},
    {"invalid_argument_for_logarithm", "2201E"},
    {"invalid_argument_for_power_function", "2201F"},
    {"invalid_row_count_in_limit_clause", "2201W"},
    {"invalid_row_count_in_result_offset_clause", "2201X"},
    {"character_not_in_repertoire", "22021"},
    {"invalid_parameter_value", "22023"},
    {"invalid_escape_sequence", "22025"},
    {"string_data_length_mismatch", "22026"},
    {"array_subscript_error", "2202E"},
    {"floating_point_exception", "22P01"},
    {"invalid_text_representation", "22P02"},
    {"invalid_binary_representation", "22P03"},
    {"untranslatable_character", "22P05"},
    {"integrity_constraint_violation", "23000"},
    {"restrict_violation", "23001"},
    {"not_null_violation", "23502"},
    {"foreign_key_violation", "23503"},
    {"unique_violation", "23505"},
    {"check_violation", "23514"},
    {"exclusion_violation", "23P01"},
    {"invalid_cursor_state", "24000"},
    {"invalid_transaction_state", "25000"},
    {"read_only_sql_transaction", "25006"},
    {"triggered_data_change_violation", "27000"},
    {"invalid_authorization_specification", "28000"},
    {"invalid_password", "28P01"},
    {"function_executed_no_return_statement", "2F005"},
    {"invalid_cursor_name", "34000"},
    {"transaction_rollback", "40000"},
    {"serialization_failure", "40001"},
    {"deadlock_detected", "40P01"},
    {"syntax_error_or_access_rule_violation", "42000"},
    {"insufficient_privilege", "42501"},
    {"syntax_error", "42601"},
    {"duplicate_column", "42701"},
    {"undefined_column", "42703"},
    {"undefined_object", "42704"},
    {"duplicate_object", "42710"},
    {"duplicate_function", "42723"},
    {"datatype_mismatch", "42804"},
    {"undefined_function", "42883"},
    {"undefined_table", "42P01"},
    {"duplicate_cursor", "42P03"},
    {"duplicate_table", "42P07"},
    {"insufficient_resources", "53000"},
    {"out_of_memory", "53200"},
    {"program_limit_exceeded", "54000"},
    {"object_not_in_prerequisite_state", "55000"},
    {"object_in_use", "55006"},
    {"lock_not_available", "55P03"},
    {"query_canceled", "57014"},
    {"plpgsql_error", "P0000"},
    {"raise_exception", "P0001"},
    {"no_data_found", "P0002"},
    {"too_many_rows", "P0003"},
    {"assert_failure", "P0004"},
    {"internal_error", "XX000"},
});

}  // namespace

bool has_side_effects(const Procedure& procedure) {
  bool is_found = false;
  visit_steps(procedure.block, [&](const Step& step) {
    is_found |= step.kind == StepKind::send_notice || step.kind == StepKind::send_warning ||
                !step.conditions.empty();
  });
  return is_found;
}

std::optional<std::string> find_sqlstate(std::string_view text) {
  const auto is_code_character = [](char character) {
    return absl::ascii_isdigit(character) || absl::ascii_isupper(character);
  };
  if (text.size() == 5 && std::ranges::all_of(text, is_code_character)) return std::string(text);
  for (const auto& [name, code] : condition_names) {
    if (name == text) return std::string(code);
  }
  return std::nullopt;
}

}  // namespace interlock::sql::procedure
