#include "sql/execute/zone_checks.h"

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/row_encoding.h"
#include "sql/types/zone_database.h"

namespace interlock::sql {
namespace {

const Expression* find_zone_argument(const Expression& node) {
  if (node.function == nullptr || node.arguments.empty()) return nullptr;
  const std::string_view name = node.function->name;
  if (name == "timezone") return &node.arguments.front();
  const bool is_last = (name == "date_trunc" && node.arguments.size() == 3) ||
                       (name == "make_timestamptz" && node.arguments.size() == 7);
  return is_last ? &node.arguments.back() : nullptr;
}

void append_zone_check(const TimeZone& zone, std::string& checks) {
  const std::optional<std::uint32_t> checksum = get_zone_checksum(zone);
  if (!checksum) return;
  append_bytes(checks, get_zone_name(zone));
  append_varint(checks, *checksum);
}

}  // namespace

void ZoneArguments::add_expression(const Expression& root) {
  const auto add_source = [this](const Expression& node) {
    if ((node.kind == ExpressionKind::constant || node.kind == ExpressionKind::parameter) &&
        std::ranges::count(arguments_, node) == 0)
      arguments_.push_back(node);
  };
  visit_nodes(root, [&](const Expression& node) {
    if (const Expression* argument = find_zone_argument(node)) visit_nodes(*argument, add_source);
  });
}

std::string ZoneArguments::encode_checks(const TimeZone& session_zone,
                                         std::span<const Value> parameters) const {
  std::string checks;
  append_zone_check(session_zone, checks);
  for (const Expression& argument : arguments_) {
    const bool is_parameter = argument.kind == ExpressionKind::parameter;
    if (is_parameter && argument.index >= parameters.size()) continue;  // The site computes it.
    const Value& name = is_parameter ? parameters[argument.index] : argument.value;
    if (name.get_kind() != ValueKind::string) continue;
    if (const std::optional<TimeZone> zone = find_time_zone(name.get_string()))
      append_zone_check(*zone, checks);
  }
  return checks;
}

void verify_zone_checks(std::string_view checks) {
  while (!checks.empty()) {
    const std::string_view name = consume_bytes(checks);
    const std::uint64_t checksum = consume_varint(checks);
    // A missing zone fails where it is used.
    const std::optional<TimeZone> zone = find_time_zone(name);
    if (!zone || get_zone_checksum(*zone) == checksum) continue;
    Error error(error_code::serialization_failure,
                fmt::format("time zone \"{}\" has other rules at the row's site", name));
    error.hint = "Install the same version of tzdata on all machines.";
    throw std::move(error);
  }
}

}  // namespace interlock::sql
