#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "sql/expression/builtin_function.h"
#include "sql/expression/regex.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

using enum TypeId;

constexpr kv::Work search_work{300};

// Finds the matches of the call's second argument in its first.
class Matcher {
 public:
  Matcher(const Call& call, std::string_view flags)
      : input_(call.get_string(0)),
        environment_(call.environment),
        regex_(compile_regex(call.get_string(1), flags, call.environment)),
        groups_(1 + regex_->NumberOfCapturingGroups()) {}

  // Finds the next match. After an empty one, the search resumes one character later.
  bool find_next_match() {
    if (position_ > input_.size()) return false;
    // RE2's slowest method visits each instruction for each byte.
    if (position_ == 0) environment_.charge_work(kv::Work(input_.size() * regex_->ProgramSize()));
    environment_.charge_work(search_work);
    if (!regex_->Match({input_.data(), input_.size()}, position_, input_.size(), RE2::UNANCHORED,
                       groups_.data(), static_cast<int>(groups_.size()))) {
      return false;
    }
    position_ = groups_[0].end() - input_.data();
    if (groups_[0].empty())
      position_ += std::max<std::size_t>(get_prefix_size(input_.substr(position_), 1), 1);
    return true;
  }

  // data() is null if the group took no part in the match.
  std::string_view get_group(std::size_t index) const {
    return index < groups_.size() ? std::string_view(groups_[index].data(), groups_[index].size())
                                  : std::string_view();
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
  std::shared_ptr<const RE2> regex_;
  std::size_t position_ = 0;
  std::vector<re2::StringPiece> groups_;  // The whole match comes first.
};

template <bool ignores_case, bool is_negated>
Value match_regex(const Call& call) {
  const std::string_view flags =
      call.arguments.size() > 2 ? call.get_string(2) : (ignores_case ? "i" : "");
  return Value(Matcher(call, flags).find_next_match() != is_negated);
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

Value count_matches(const Call& call) {
  std::int64_t match_count = 0;
  for (Matcher matcher(call, ""); matcher.find_next_match();) ++match_count;
  return Value(match_count);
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

Value replace_matches(const Call& call) {
  std::string flags = get_flags(call, 3);
  const bool is_global = std::erase(flags, 'g') > 0;
  const std::string_view input = call.get_string(0);
  std::string result;
  const char* copied_end = input.data();
  for (Matcher matcher(call, flags); matcher.find_next_match();) {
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

Value convert_similar_pattern(const Call& call) {
  return Value(translate_similar_pattern(call.get_string(0),
                                         call.arguments.size() > 1 ? call.get_string(1) : "\\"));
}

}  // namespace

std::vector<BuiltinFunction> get_regex_functions() {
  return {
      {"~", {text, text}, boolean, match_regex<false, false>},
      {"!~", {text, text}, boolean, match_regex<false, true>},
      {"~*", {text, text}, boolean, match_regex<true, false>},
      {"!~*", {text, text}, boolean, match_regex<true, true>},
      {"regexp_like", {text, text}, boolean, match_regex<false, false>},
      {"regexp_like", {text, text, text}, boolean, match_regex<false, false>},
      {"regexp_count", {text, text}, integer, count_matches},
      {"regexp_replace", {text, text, text}, text, replace_matches},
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
      {"similar_to_escape", {text}, text, convert_similar_pattern},
      {"similar_to_escape", {text, text}, text, convert_similar_pattern},
  };
}

}  // namespace interlock::sql
