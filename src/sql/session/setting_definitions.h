#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/time.h"

namespace interlock::sql {

struct SettingDefinition {
  std::string_view name;
  std::string_view default_value;
  // Returns the value as SHOW prints it, or nullopt if it is not accepted. Null if read-only.
  std::optional<std::string> (*normalize)(std::string_view value) = nullptr;
  std::string_view accepted_values;  // For the error message.
  bool is_reported = false;          // In ParameterStatus.
};

enum class SettingType : std::uint8_t { boolean, duration, integer, text };

SettingType get_setting_type(const SettingDefinition& definition);

std::span<const SettingDefinition> get_setting_definitions();
// Case-insensitive. Returns nullptr if there is none.
const SettingDefinition* find_setting_definition(std::string_view name);

// Accepts a number with an optional unit (us, ms, s, min, h, d); the default is milliseconds.
std::optional<Duration> parse_duration(std::string_view text);

}  // namespace interlock::sql
