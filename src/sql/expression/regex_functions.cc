#include <re2/re2.h>

#include <algorithm>
#include <array>

#include "sql/expression/builtin_function.h"
#include "sql/expression/regex.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

using enum TypeId;

constexpr kv::Work search_work{300};

// The whole match, then the groups that a replacement can name.
using Groups = std::array<re2::StringPiece, 10>;

// Finds the matches of the call's second argument in its first.
class Matcher {
 public:
  Matcher(const Call& call, std::string_view flags)
      : input_(call.get_string(0)),
        environment_(call.environment),
        regex_(compile_regex(call.get_string(1), flags, call.environment)) {}

  // Finds the next match. After an empty one, the search resumes one character later.
  bool find_next_match() {
    if (position_ > input_.size()) return false;
    // RE2's slowest method visits each instruction for each byte.
    if (position_ == 0) environment_.charge_work(kv::Work(input_.size() * regex_->ProgramSize()));
    environment_.charge_work(search_work);
    const int group_count = std::min<int>(groups_.size(), 1 + regex_->NumberOfCapturingGroups());
    if (!regex_->Match({input_.data(), input_.size()}, position_, input_.size(), RE2::UNANCHORED,
                       groups_.data(), group_count)) {
      return false;
    }
    position_ = groups_[0].end() - input_.data();
    if (groups_[0].empty())
      position_ += std::max<std::size_t>(get_prefix_size(input_.substr(position_), 1), 1);
    return true;
  }

  bool has_groups() const { return regex_->NumberOfCapturingGroups() > 0; }
  // data() is null if the group took no part in the match.
  std::string_view get_group(std::size_t index) const {
    return {groups_[index].data(), groups_[index].size()};
  }

 private:
  std::string_view input_;
  Environment& environment_;
  std::shared_ptr<const RE2> regex_;
  std::size_t position_ = 0;
  Groups groups_;
};

template <bool ignores_case, bool is_negated>
Value match_regex(const Call& call) {
  const std::string_view flags =
      call.arguments.size() > 2 ? call.get_string(2) : (ignores_case ? "i" : "");
  return Value(Matcher(call, flags).find_next_match() != is_negated);
}

Value extract_match(const Call& call) {
  Matcher matcher(call, "");
  if (!matcher.find_next_match()) return {};
  const std::string_view match = matcher.get_group(matcher.has_groups() ? 1 : 0);
  return match.data() == nullptr ? Value() : Value(std::string(match));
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
  std::string flags(call.arguments.size() > 3 ? call.get_string(3) : "");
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
      {"substring", {text, text}, text, extract_match},
      {"similar_to_escape", {text}, text, convert_similar_pattern},
      {"similar_to_escape", {text, text}, text, convert_similar_pattern},
  };
}

}  // namespace interlock::sql
