#include "sql/expression/json_conversion.h"

#include <utility>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/types/array_format.h"
#include "sql/types/datetime.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

// ISO 8601 has a "T" before the time, and minutes in every offset.
std::string format_iso_timestamp(const Value& value, TypeId type, const TimeZone& time_zone) {
  std::string text = format_text(value, type, time_zone);
  if (is_infinite(value.get_integer())) return text;
  text[text.find(' ')] = 'T';
  const std::size_t end = std::min(text.find(' '), text.size());
  if (type == TypeId::timestamptz && text[end - 3] != ':') text.insert(end, ":00");
  return text;
}

}  // namespace

JsonView get_json_argument(const Call& call, std::size_t index) {
  const Value& value = call.get_value(index);
  return JsonView(value.get_kind() == ValueKind::jsonb ? value.get_jsonb() : value.get_string());
}

Value make_json_value(std::string text, TypeId type) {
  check_string_size(text.size());
  return type == TypeId::jsonb ? Value(parse_jsonb(text)) : Value(std::move(text));
}

void append_as_json(std::string& output, const Value& value, Type type,
                    const Environment& environment) {
  if (value.is_null()) {
    output += "null";
  } else if (type.is_array()) {
    append_nested_elements(output, value.get_array(), "[]", [&](const Value& element) {
      append_as_json(output, element, type.get_element(), environment);
    });
  } else if (type.id == TypeId::boolean) {
    output += value.is_true() ? "true" : "false";
  } else if (type.id == TypeId::timestamp || type.id == TypeId::timestamptz) {
    append_json_string(output, format_iso_timestamp(value, type.id, environment.time_zone));
  } else {
    const std::string text = format_session_text(value, type, environment);
    // NaN and the infinities become strings.
    const bool is_number = get_type_info(type.id).category == TypeCategory::number &&
                           type.id != TypeId::oid && absl::ascii_isdigit(text.back());
    if (is_number || type.id == TypeId::json || type.id == TypeId::jsonb) {
      output += text;
    } else {
      append_json_string(output, text);
    }
  }
}

void append_as_json_key(std::string& output, const Value& value, Type type,
                        const Environment& environment) {
  if (value.is_null())
    throw Error(error_code::invalid_parameter_value, "the key of a JSON object must not be null");
  if (type.is_array() || type.id == TypeId::json || type.id == TypeId::jsonb) {
    throw Error(error_code::invalid_parameter_value,
                "key value must be scalar, not array, composite, or json");
  }
  std::string json;
  append_as_json(json, value, type, environment);
  append_json_string(output, JsonView(json).get_content());
}

}  // namespace interlock::sql
