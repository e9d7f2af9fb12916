#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstring>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

using enum TypeId;

constexpr char like_escape = '\\';
constexpr std::uint64_t max_like_step_count = std::uint64_t{1} << 30;
constexpr std::uint64_t like_steps_per_charge = 4096;

// Unlike std::string_view::find(), it takes linear time.
std::size_t find_substring(std::string_view string, std::string_view substring) {
  const void* match = memmem(string.data(), string.size(), substring.data(), substring.size());
  return match == nullptr ? string.npos : static_cast<const char*>(match) - string.data();
}

// A delimiter for absl::StrSplit() that uses find_substring().
struct Separator {
  // NOLINTNEXTLINE(readability-identifier-naming): Abseil requires this name.
  absl::string_view Find(absl::string_view string, std::size_t start) const {
    const std::size_t offset = find_substring({string.data() + start, string.size() - start}, text);
    return offset == text.npos ? string.substr(string.size())
                               : string.substr(start + offset, text.size());
  }

  std::string_view text;  // Not empty.
};

Value make_string(std::string_view string) { return Value(std::string(string)); }

std::int64_t get_length(std::string_view string) {
  return static_cast<std::int64_t>(count_characters(string));
}

// A negative `character_count` counts as 0.
std::string_view take_characters(std::string_view string, std::int64_t character_count) {
  return string.substr(0, get_prefix_size(string, std::max<std::int64_t>(character_count, 0)));
}

std::string_view drop_characters(std::string_view string, std::int64_t character_count) {
  return string.substr(take_characters(string, character_count).size());
}

Value concatenate_strings(const Call& call) {
  check_string_size(call.get_string(0).size() + call.get_string(1).size());
  std::string result(call.get_string(0));
  result += call.get_string(1);
  return Value(std::move(result));
}

// After a mismatch it retries only from the last '%', so it takes at most quadratic time.
bool matches_pattern(const Call& call, std::string_view string, std::string_view pattern) {
  std::optional<std::string_view> retry_pattern;
  std::string_view retry_string;
  for (std::uint64_t step_count = 1; !string.empty(); ++step_count) {
    if (step_count % like_steps_per_charge == 0) {
      call.charge_bytes(like_steps_per_charge);
      if (step_count >= max_like_step_count) {
        throw_error(error_code::program_limit_exceeded, "the LIKE match needs more than {} steps",
                    max_like_step_count);
      }
    }
    if (pattern.starts_with('%')) {
      pattern.remove_prefix(1);
      retry_pattern = pattern;
      retry_string = string;
      continue;
    }
    if (pattern.starts_with('_')) {
      pattern.remove_prefix(1);
      string = drop_characters(string, 1);
      continue;
    }
    if (pattern.starts_with(like_escape)) {
      pattern.remove_prefix(1);
      if (pattern.empty()) {
        throw Error(error_code::invalid_escape_sequence,
                    "LIKE pattern must not end with escape character");
      }
    }
    if (pattern.starts_with(string.front())) {
      pattern.remove_prefix(1);
      string.remove_prefix(1);
    } else if (retry_pattern) {
      pattern = *retry_pattern;
      string = retry_string = drop_characters(retry_string, 1);
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%') == pattern.npos;
}

template <bool is_negated>
Value match_like(const Call& call) {
  return Value(matches_pattern(call, call.get_string(0), call.get_string(1)) != is_negated);
}

template <bool is_negated>
Value match_ilike(const Call& call) {
  return Value(matches_pattern(call, convert_to_lower_case(call.get_string(0)),
                               convert_to_lower_case(call.get_string(1))) != is_negated);
}

// Rewrites a pattern with an ESCAPE clause to use like_escape.
Value convert_like_escape(const Call& call) {
  std::string_view pattern = call.get_string(0);
  const std::string_view escape = call.get_string(1);
  if (get_length(escape) > 1) {
    throw Error(error_code::invalid_escape_sequence, "invalid escape string");
  }
  std::string result;
  for (bool is_escaped = false; !pattern.empty(); pattern = drop_characters(pattern, 1)) {
    const std::string_view character = take_characters(pattern, 1);
    const bool is_escape = !is_escaped && character == escape;
    if (is_escape || (!is_escaped && character.front() == like_escape)) result += like_escape;
    if (!is_escape) result += character;
    is_escaped = is_escape;
  }
  return Value(std::move(result));
}

Value get_substring(const Call& call) {
  std::string_view string = call.get_string(0);
  const std::int64_t start = call.get_integer(1) - 1;
  if (call.arguments.size() > 2) {
    if (call.get_integer(2) < 0) {
      throw Error(error_code::substring_error, "negative substring length not allowed");
    }
    string = take_characters(string, start + call.get_integer(2));
  }
  return make_string(drop_characters(string, start));
}

Value get_left_characters(const Call& call) {
  const std::string_view string = call.get_string(0);
  const std::int64_t count = call.get_integer(1);
  return make_string(take_characters(string, count < 0 ? get_length(string) + count : count));
}

Value get_right_characters(const Call& call) {
  const std::string_view string = call.get_string(0);
  const std::int64_t count = call.get_integer(1);
  return make_string(drop_characters(string, count < 0 ? -count : get_length(string) - count));
}

Value find_position(const Call& call) {
  const std::string_view string = call.get_string(0);
  const std::size_t position = find_substring(string, call.get_string(1));
  return Value(position == string.npos ? 0 : get_length(string.substr(0, position)) + 1);
}

// `string` is not empty.
std::string_view get_last_character(std::string_view string) {
  std::size_t start = string.size() - 1;
  while (start > 0 && (string[start] & 0xc0) == 0x80) --start;  // A continuation byte.
  return string.substr(start);
}

template <bool trims_start, bool trims_end>
Value trim_string(const Call& call) {
  std::string_view string = call.get_string(0);
  absl::flat_hash_set<std::string_view> characters;
  for (std::string_view rest = call.arguments.size() > 1 ? call.get_string(1) : " "; !rest.empty();
       rest = drop_characters(rest, 1)) {
    characters.insert(take_characters(rest, 1));
  }
  while (trims_start && !string.empty() && characters.contains(take_characters(string, 1))) {
    string = drop_characters(string, 1);
  }
  while (trims_end && !string.empty() && characters.contains(get_last_character(string))) {
    string.remove_suffix(get_last_character(string).size());
  }
  return make_string(string);
}

template <bool is_left>
Value pad_string(const Call& call) {
  const std::string_view string = take_characters(call.get_string(0), call.get_integer(1));
  const std::string_view fill = call.arguments.size() > 2 ? call.get_string(2) : " ";
  const std::int64_t fill_length = get_length(fill);
  std::string padding;
  for (std::int64_t count = call.get_integer(1) - get_length(string); count > 0 && !fill.empty();
       count -= fill_length) {
    call.charge_bytes(fill.size());
    padding += take_characters(fill, count);
    check_string_size(padding.size());
  }
  return Value(is_left ? padding.append(string) : padding.insert(0, string));
}

Value repeat_string(const Call& call) {
  const std::string_view string = call.get_string(0);
  const std::size_t size = string.size() * std::max<std::int64_t>(call.get_integer(1), 0);
  check_string_size(size);
  call.charge_bytes(size);
  std::string result;
  while (result.size() < size) result += string;
  return Value(std::move(result));
}

Value replace_substrings(const Call& call) {
  if (call.get_string(1).empty()) return call.get_value(0);
  std::string result;
  absl::string_view separator;
  for (const absl::string_view part :
       absl::StrSplit(to_absl(call.get_string(0)), Separator{call.get_string(1)})) {
    call.charge_bytes(separator.size());
    absl::StrAppend(&result, separator, part);
    check_string_size(result.size());
    separator = to_absl(call.get_string(2));
  }
  return Value(std::move(result));
}

Value get_split_part(const Call& call) {
  const std::int64_t number = call.get_integer(2);
  if (number == 0) {
    throw Error(error_code::invalid_parameter_value, "field position must not be zero");
  }
  std::vector<std::string> parts = {std::string(call.get_string(0))};
  if (!call.get_string(1).empty())
    parts = absl::StrSplit(to_absl(call.get_string(0)), Separator{call.get_string(1)});
  const std::int64_t index = number > 0 ? number - 1 : std::ssize(parts) + number;
  return make_string(index >= 0 && index < std::ssize(parts) ? parts[index] : "");
}

Value reverse_string(const Call& call) {
  std::string_view string = call.get_string(0);
  std::string result(string.size(), ' ');
  while (!string.empty()) {
    const std::string_view character = take_characters(string, 1);
    string.remove_prefix(character.size());
    std::ranges::copy(character, result.data() + string.size());
  }
  return Value(std::move(result));
}

Value translate_characters(const Call& call) {
  absl::flat_hash_map<std::string_view, std::string_view> replacements;
  for (std::string_view from = call.get_string(1), to = call.get_string(2); !from.empty();) {
    const std::string_view character = consume_character(from);
    replacements.try_emplace(character, to.empty() ? to : consume_character(to));
  }
  std::string result;
  for (std::string_view string = call.get_string(0); !string.empty();) {
    const std::string_view character = consume_character(string);
    const auto found = replacements.find(character);
    result += found == replacements.end() ? character : found->second;
  }
  return Value(std::move(result));
}

Value overlay_string(const Call& call) {
  const std::int64_t start = call.get_integer(2) - 1;
  if (start < 0) throw Error(error_code::substring_error, "negative substring length not allowed");
  const std::int64_t length =
      call.arguments.size() > 3 ? call.get_integer(3) : get_length(call.get_string(1));
  std::string result(take_characters(call.get_string(0), start));
  result.append(call.get_string(1)).append(drop_characters(call.get_string(0), start + length));
  check_string_size(result.size());
  return Value(std::move(result));
}

Value get_first_code_point(const Call& call) {
  std::string_view string = call.get_string(0);
  return Value(string.empty() ? 0 : consume_code_point(string));
}

Value make_character(const Call& call) {
  const std::int64_t code_point = call.get_integer(0);
  if (code_point <= 0 || code_point > 0x10ffff || (code_point >= 0xd800 && code_point <= 0xdfff)) {
    throw_error(
        code_point < 0 ? error_code::invalid_parameter_value : error_code::program_limit_exceeded,
        "{} is not a valid character number", code_point);
  }
  std::string character;
  append_code_point(character, code_point);
  return Value(std::move(character));
}

// A NULL separator splits between all characters. A part that equals the third argument is NULL.
Value split_string(const Call& call) {
  if (call.is_null(0)) return {};
  Row parts;
  const auto add_part = [&](std::string_view part) {
    const bool is_null =
        call.arguments.size() > 2 && !call.is_null(2) && part == call.get_string(2);
    parts.push_back(is_null ? Value() : make_string(part));
    check_array_size(parts.size());
  };
  std::string_view string = call.get_string(0);
  if (call.is_null(1) || string.empty()) {
    while (!string.empty()) add_part(consume_character(string));
  } else if (call.get_string(1).empty()) {
    add_part(string);
  } else {
    for (const absl::string_view part :
         absl::StrSplit(to_absl(string), Separator{call.get_string(1)}))
      add_part({part.data(), part.size()});
  }
  return make_array(std::move(parts));
}

Value count_string_characters(const Call& call) { return Value(get_length(call.get_string(0))); }

}  // namespace

std::vector<BuiltinFunction> get_string_functions() {
  return {
      {"||", {text, text}, text, concatenate_strings},
      {"~~", {text, text}, boolean, match_like<false>},
      {"!~~", {text, text}, boolean, match_like<true>},
      {"~~*", {text, text}, boolean, match_ilike<false>},
      {"!~~*", {text, text}, boolean, match_ilike<true>},
      {padded_text_function_name,
       {character},
       text,
       [](const Call& call) {
         return Value(std::string(call.get_string(0)).append(call.get_value(0).get_padding(), ' '));
       }},
      {"like_escape", {text, text}, text, convert_like_escape},
      {"starts_with",
       {text, text},
       boolean,
       [](const Call& call) { return Value(call.get_string(0).starts_with(call.get_string(1))); }},
      {"length", {text}, integer, count_string_characters},
      {"char_length", {text}, integer, count_string_characters},
      {"character_length", {text}, integer, count_string_characters},
      {"octet_length",
       {text},
       integer,
       [](const Call& call) { return Value(call.get_string(0).size()); }},
      {"lower",
       {text},
       text,
       [](const Call& call) { return Value(convert_to_lower_case(call.get_string(0))); }},
      {"upper",
       {text},
       text,
       [](const Call& call) { return Value(convert_to_upper_case(call.get_string(0))); }},
      {"substr", {text, integer}, text, get_substring},
      {"substr", {text, integer, integer}, text, get_substring},
      {"substring", {text, integer}, text, get_substring},
      {"substring", {text, integer, integer}, text, get_substring},
      {"left", {text, integer}, text, get_left_characters},
      {"right", {text, integer}, text, get_right_characters},
      {"position", {text, text}, integer, find_position},
      {"strpos", {text, text}, integer, find_position},
      {"btrim", {text}, text, trim_string<true, true>},
      {"btrim", {text, text}, text, trim_string<true, true>},
      {"ltrim", {text}, text, trim_string<true, false>},
      {"ltrim", {text, text}, text, trim_string<true, false>},
      {"rtrim", {text}, text, trim_string<false, true>},
      {"rtrim", {text, text}, text, trim_string<false, true>},
      {"lpad", {text, integer}, text, pad_string<true>},
      {"lpad", {text, integer, text}, text, pad_string<true>},
      {"rpad", {text, integer}, text, pad_string<false>},
      {"rpad", {text, integer, text}, text, pad_string<false>},
      {"repeat", {text, integer}, text, repeat_string},
      {"replace", {text, text, text}, text, replace_substrings},
      {"split_part", {text, text, integer}, text, get_split_part},
      {"reverse", {text}, text, reverse_string},
      {"initcap",
       {text},
       text,
       [](const Call& call) { return Value(capitalize_words(call.get_string(0))); }},
      {"bit_length",
       {text},
       integer,
       [](const Call& call) { return Value(8 * call.get_string(0).size()); }},
      {"translate", {text, text, text}, text, translate_characters},
      {"overlay", {text, text, integer}, text, overlay_string},
      {"overlay", {text, text, integer, integer}, text, overlay_string},
      {"ascii", {text}, integer, get_first_code_point},
      {"chr", {integer}, text, make_character},
      accept_nulls({"string_to_array", {text, text}, text_array, split_string}),
      accept_nulls({"string_to_array", {text, text, text}, text_array, split_string}),
      return_set(accept_nulls({"string_to_table", {text, text}, text_array, split_string}),
                 {{"string_to_table", text}}),
  };
}

}  // namespace interlock::sql
