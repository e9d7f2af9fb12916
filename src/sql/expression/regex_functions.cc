
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/regex.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

using enum TypeId;

// Finds the matches of the call's second argument in its first.
class Matcher {
 public:
  // `start` counts characters from 1.
  Matcher(const Call& call, std::string_view flags, std::int64_t start = 1)
      : input_(call.get_string(0)),
        environment_(call.environment),
        regex_(regex::acquire_regex(call.get_string(1), flags, call.environment)),
        position_(get_prefix_size(input_, start - 1)),
        groups_(1 + regex_->get_group_count()) {
    if (std::cmp_less(count_characters(input_.substr(0, position_)), start - 1)) ++position_;
  }

  // Finds the next match. After an empty one, the search resumes one character later.
  bool find_next_match() {
    if (position_ > input_.size() ||
        !regex_->find_match({input_, environment_}, position_, groups_))
      return false;
    position_ = groups_[0].end() - input_.data();
    if (groups_[0].empty())
      position_ += std::max<std::size_t>(get_prefix_size(input_.substr(position_), 1), 1);
    return true;
  }

  bool has_groups() const { return groups_.size() > 1; }

  // data() is null if the group took no part in the match.
  std::string_view get_group(std::size_t index) const {
    return index < groups_.size() ? groups_[index] : std::string_view();
  }
  // Returns the groups, or the whole match if there are none.
  Row list_groups() const {
    Row values;
    for (std::size_t index = groups_.size() > 1 ? 1 : 0; index < groups_.size(); ++index) {
      environment_.charge_work(string_work_per_byte * groups_[index].size());
      values.push_back(groups_[index].data() == nullptr ? Value()
                                                        : Value(std::string(get_group(index))));
    }
    return values;
  }

 private:
  std::string_view input_;
  Environment& environment_;
  std::unique_ptr<regex::Regex, regex::ReturnToCache> regex_;
  std::size_t position_;
  absl::InlinedVector<std::string_view, 8> groups_;  // The whole match comes first.
};

template <bool ignores_case, bool is_negated>
Value match_regex(const Call& call) {
  const std::string_view flags =
      call.arguments.size() > 2 ? call.get_string(2) : (ignores_case ? "i" : "");
  const auto regex = regex::acquire_regex(call.get_string(1), flags, call.environment);
  return Value(regex->find_match({call.get_string(0), call.environment}, 0, {}) != is_negated);
}

Value extract_match(const Call& call) {
  Matcher matcher(call, "");
  return matcher.find_next_match() ? matcher.list_groups().front() : Value();
}

std::string get_flags(const Call& call, std::size_t index) {
  return std::string(call.arguments.size() > index ? call.get_string(index) : "");
}

Value get_match_groups(const Call& call) {
  Matcher matcher(call, get_flags(call, 2));
  return matcher.find_next_match() ? make_array(matcher.list_groups()) : Value();
}

Value list_matches(const Call& call) {
  std::string flags = get_flags(call, 2);
  const bool is_global = std::erase(flags, 'g') > 0;
  Row matches;
  for (Matcher matcher(call, flags); (is_global || matches.empty()) && matcher.find_next_match();) {
    matches.push_back(make_array(matcher.list_groups()));
    check_array_size(matches.size());
  }
  return make_array(std::move(matches));
}

// An empty match at either end, or directly after another match, separates nothing.
Value split_at_matches(const Call& call) {
  const std::string_view input = call.get_string(0);
  Row parts;
  const char* part_start = input.data();
  for (Matcher matcher(call, get_flags(call, 2)); matcher.find_next_match();) {
    const std::string_view match = matcher.get_group(0);
    if (match.empty() && (match.begin() == part_start || match.end() == input.end())) continue;
    parts.emplace_back(std::string(std::exchange(part_start, match.end()), match.begin()));
    check_array_size(parts.size());
  }
  parts.emplace_back(std::string(part_start, input.end()));
  return make_array(std::move(parts));
}

// Returns `min_value` if the call lacks that argument.
std::int64_t get_count(const Call& call, std::size_t index, std::string_view name,
                       std::int64_t min_value) {
  const std::int64_t value = index < call.arguments.size() ? call.get_integer(index) : min_value;
  if (value >= min_value) return value;
  throw_error(error_code::invalid_parameter_value, "invalid value for parameter \"{}\": {}", name,
              value);
}

Value count_matches(const Call& call) {
  std::int64_t match_count = 0;
  for (Matcher matcher(call, get_flags(call, 3), get_count(call, 2, "start", 1));
       matcher.find_next_match();)
    ++match_count;
  return Value(match_count);
}

// For regexp_instr() and regexp_substr(), in which the group's number follows the flags.
std::string_view find_numbered_match(const Call& call, std::size_t flags_index) {
  Matcher matcher(call, get_flags(call, flags_index), get_count(call, 2, "start", 1));
  const std::int64_t group = get_count(call, flags_index + 1, "subexpr", 0);
  for (std::int64_t count = get_count(call, 3, "n", 1); count > 0; --count) {
    if (!matcher.find_next_match()) return {};
  }
  return matcher.get_group(group == 1 && !matcher.has_groups() ? 0 : group);
}

Value extract_numbered_match(const Call& call) {
  const std::string_view match = find_numbered_match(call, 4);
  return match.data() == nullptr ? Value() : Value(std::string(match));
}

Value locate_numbered_match(const Call& call) {
  const std::int64_t end_option = get_count(call, 4, "endoption", 0);
  if (end_option > 1)
    throw_error(error_code::invalid_parameter_value,
                "invalid value for parameter \"endoption\": {}", end_option);
  const std::string_view match = find_numbered_match(call, 5);
  if (match.data() == nullptr) return Value(0);
  return Value(1 + count_characters({call.get_string(0).begin(),
                                     end_option == 1 ? match.end() : match.begin()}));
}

void append_replacement(std::string& result, std::string_view replacement, const Matcher& matcher) {
  for (std::size_t index = 0; index < replacement.size(); ++index) {
    const char next = replacement[index] == '\\' && index + 1 < replacement.size()
                          ? replacement[index + 1]
                          : '\0';
    if (next == '&' || (next >= '1' && next <= '9')) {
      result += matcher.get_group(next == '&' ? 0 : next - '0');
      ++index;
    } else {
      result += replacement[index];
      if (next == '\\') ++index;
    }
    check_string_size(result.size());
  }
}

// The flags are the last argument. A start and the number of the only match to replace may precede
// them.
Value replace_matches(const Call& call) {
  const bool has_start = call.arguments.size() > 3 && call.get_type(3).is_integer();
  std::string flags = get_flags(call, has_start ? 5 : 3);
  std::int64_t match_number = std::erase(flags, 'g') > 0 ? 0 : 1;
  if (call.arguments.size() > 4) match_number = get_count(call, 4, "n", 0);
  const bool is_global = match_number == 0;
  const std::string_view input = call.get_string(0);
  std::string result;
  const char* copied_end = input.data();
  for (Matcher matcher(call, flags, has_start ? get_count(call, 3, "start", 1) : 1);
       matcher.find_next_match();) {
    if (--match_number > 0) continue;
    const std::size_t previous_size = result.size();
    result.append(copied_end, matcher.get_group(0).begin());
    append_replacement(result, call.get_string(2), matcher);
    call.environment.charge_work(string_work_per_byte *
                                 (result.size() - previous_size + call.get_string(2).size()));
    copied_end = matcher.get_group(0).end();
    if (!is_global) break;
  }
  return Value(std::move(result.append(copied_end, input.end())));
}

Value extract_similar_match(const Call& call) {
  const Value pattern(regex::translate_similar_pattern(call.get_string(1), call.get_string(2)));
  const std::array arguments = {call.arguments[0], &pattern};
  return extract_match({arguments, call.argument_expressions, call.result_type, call.environment});
}

Value convert_similar_pattern(const Call& call) {
  return Value(regex::translate_similar_pattern(
      call.get_string(0), call.arguments.size() > 1 ? call.get_string(1) : "\\"));
}

}  // namespace

std::vector<BuiltinFunction> get_regex_functions() {
  std::vector<BuiltinFunction> functions = {
      {"~", {text, text}, boolean, match_regex<false, false>},
      {"!~", {text, text}, boolean, match_regex<false, true>},
      {"~*", {text, text}, boolean, match_regex<true, false>},
      {"!~*", {text, text}, boolean, match_regex<true, true>},
      {"regexp_like", {text, text}, boolean, match_regex<false, false>},
      {"regexp_like", {text, text, text}, boolean, match_regex<false, false>},
      {"regexp_replace", {text, text, text, text}, text, replace_matches},
      {"regexp_match", {text, text}, text_array, get_match_groups},
      {"regexp_split_to_array", {text, text}, text_array, split_at_matches},
      return_set({"regexp_matches", {text, text}, text_array, list_matches},
                 {{"regexp_matches", text_array}}),
      return_set({"regexp_split_to_table", {text, text}, text_array, split_at_matches},
                 {{"regexp_split_to_table", text}}),
      {"regexp_match", {text, text, text}, text_array, get_match_groups},
      {"regexp_split_to_array", {text, text, text}, text_array, split_at_matches},
      return_set({"regexp_matches", {text, text, text}, text_array, list_matches},
                 {{"regexp_matches", text_array}}),
      return_set({"regexp_split_to_table", {text, text, text}, text_array, split_at_matches},
                 {{"regexp_split_to_table", text}}),
      {"substring", {text, text}, text, extract_match},
      {"substring", {text, text, text}, text, extract_similar_match},
      {"similar_to_escape", {text}, text, convert_similar_pattern},
      {"similar_to_escape", {text, text}, text, convert_similar_pattern},
  };
  const auto add_prefixes = [&](BuiltinFunction function, std::size_t min_argument_count) {
    for (; function.parameter_types.size() >= min_argument_count;
         function.parameter_types.pop_back())
      functions.push_back(function);
  };
  add_prefixes({"regexp_count", {text, text, integer, text}, integer, count_matches}, 2);
  add_prefixes({"regexp_instr",
                {text, text, integer, integer, integer, text, integer},
                integer,
                locate_numbered_match},
               2);
  add_prefixes(
      {"regexp_replace", {text, text, text, integer, integer, text}, text, replace_matches}, 3);
  add_prefixes({"regexp_substr",
                {text, text, integer, integer, text, integer},
                text,
                extract_numbered_match},
               2);
  return functions;
}

}  // namespace interlock::sql
