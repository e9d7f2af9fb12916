#include "sql/expression/regex.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_pattern_bytes = std::size_t{32} << 10;
constexpr std::int64_t max_regex_memory_bytes = std::int64_t{4} << 20;
constexpr std::size_t max_cached_regex_count = 16;
constexpr kv::Work compile_work_per_byte{100};

[[noreturn]] void throw_invalid_regex(std::string_view reason) {
  throw_error(error_code::invalid_regular_expression, "invalid regular expression: {}", reason);
}

[[noreturn]] void throw_unsupported_regex(std::string_view construct) {
  throw_error(error_code::feature_not_supported, "{} in a regular expression is not supported",
              construct);
}

// RE2's own classes of letters cover only ASCII.
std::string_view translate_class(std::string_view name) {
  for (const auto& [class_name, members] : {std::pair{"[:alpha:]", R"(\pL)"},
                                            {"[:alnum:]", R"(\pL\d)"},
                                            {"[:word:]", R"(\pL\d_)"},
                                            {"[:upper:]", R"(\p{Lu})"},
                                            {"[:lower:]", R"(\p{Ll})"}}) {
    if (name == class_name) return members;
  }
  return name;
}

struct RegexFlags {
  void add_flags(std::string_view flags) {
    for (const char flag : flags) {
      if (flag == 'i' || flag == 'c') {
        ignores_case = flag == 'i';
      } else if (absl::StrContains("nmpws", flag)) {
        is_newline_excluded = flag != 'w' && flag != 's';
        anchors_at_lines = flag != 'p' && flag != 's';
      } else if (flag == 'q') {
        is_literal = true;
      } else if (absl::StrContains("bex", flag)) {
        throw_unsupported_regex(fmt::format("the option \"{}\"", flag));
      } else if (flag != 't') {
        throw_error(error_code::invalid_parameter_value,
                    "invalid regular expression option: \"{}\"", flag);
      }
    }
  }

  bool ignores_case = false;
  bool is_newline_excluded = false;  // From "." and negated brackets.
  bool anchors_at_lines = false;
  bool is_literal = false;
};

// Rewrites PostgreSQL's syntax to RE2's.
class PatternTranslator {
 public:
  PatternTranslator(std::string_view pattern, const RegexFlags& flags)
      : input_(pattern), flags_(flags) {}

  std::string translate_pattern() {
    while (!input_.empty()) translate_token();
    return output_;
  }

  // PostgreSQL takes the longest match, unless the first quantifier is non-greedy.
  bool prefers_longest_match() const {
    if (has_lazy_quantifier_ && has_alternative_)
      throw_unsupported_regex("\"|\" beside a non-greedy quantifier");
    if (has_lazy_quantifier_ && has_greedy_quantifier_)
      throw_unsupported_regex("a mix of greedy and non-greedy quantifiers");
    return !has_lazy_quantifier_;
  }

 private:
  void translate_token() {
    const std::string_view character = consume_character(input_);
    switch (character.front()) {
      case '\\':
        return translate_escape(false);
      case '[':
        return translate_bracket();
      case '(':
        if (skip_prefix(input_, "?:")) return append_text("(?:");
        if (input_.starts_with("?=") || input_.starts_with("?!") || input_.starts_with("?<")) {
          throw_unsupported_regex("a lookahead or lookbehind");
        }
        if (input_.starts_with('?')) throw_invalid_regex("quantifier operand invalid");
        return append_text("(");
      case '{':
        if (input_.empty() || !absl::ascii_isdigit(input_.front())) return append_text("\\{");
        return translate_bound();
      case '*':
      case '+':
      case '?':
        return append_quantifier(character, false);
      case '|':
        has_alternative_ = true;
        [[fallthrough]];
      default:
        return append_text(character);
    }
  }

  void translate_bound() {
    const std::size_t size = input_.find_first_not_of("0123456789,");
    if (size == input_.npos || input_[size] != '}') throw_invalid_regex("braces {} not balanced");
    const std::string_view bound = input_.substr(0, size);
    input_.remove_prefix(size + 1);
    append_quantifier(fmt::format("{{{}}}", bound), bound.find(',') == bound.npos);
  }

  void append_quantifier(std::string_view quantifier, bool is_fixed_count) {
    output_ += quantifier;
    const bool is_lazy = skip_prefix(input_, "?");
    if (is_fixed_count) return;
    if (is_lazy) output_ += '?';
    (is_lazy ? has_lazy_quantifier_ : has_greedy_quantifier_) = true;
  }

  void translate_bracket() {
    output_ += '[';
    if (skip_prefix(input_, "^")) output_ += flags_.is_newline_excluded ? "^\\n" : "^";
    if (skip_prefix(input_, "]")) output_ += "\\]";
    if (skip_prefix(input_, "-")) output_ += "\\-";
    while (!skip_prefix(input_, "]")) {
      if (input_.empty()) throw_invalid_regex("brackets [] not balanced");
      if (input_.starts_with("[.") || input_.starts_with("[=") || input_.starts_with("[:<") ||
          input_.starts_with("[:>")) {
        throw_unsupported_regex("a collating element or a word boundary in brackets");
      }
      if (input_.starts_with("[:") && input_.find(":]") != input_.npos) {
        const std::size_t size = input_.find(":]") + 2;
        output_ += translate_class(input_.substr(0, size));
        input_.remove_prefix(size);
      } else if (skip_prefix(input_, "\\")) {
        translate_escape(true);
      } else {
        output_ += consume_character(input_);
      }
    }
    output_ += ']';
  }

  void translate_escape(bool is_in_bracket) {
    if (input_.empty()) throw_invalid_regex("invalid escape \\ sequence");
    const std::string_view character = consume_character(input_);
    const char letter = character.front();
    if (!absl::ascii_isalnum(letter))
      return append_text(RE2::QuoteMeta({character.data(), character.size()}));
    if (absl::StrContains("afnrtvdD", letter)) return append_text(fmt::format("\\{}", letter));
    if (letter == 'w' && is_in_bracket) return append_text(translate_class("[:word:]"));
    if ((letter == 'w' || letter == 'W') && !is_in_bracket) {
      return append_text(
          fmt::format("[{}{}]", letter == 'W' ? "^" : "", translate_class("[:word:]")));
    }
    if (letter == 's' || letter == 'S') {  // RE2's own \s lacks the vertical tab.
      const std::string_view name = letter == 's' ? "[:space:]" : "[:^space:]";
      return append_text(is_in_bracket ? std::string(name) : fmt::format("[{}]", name));
    }
    for (const auto& [name, replacement] :
         {std::pair{'b', "\\x08"}, {'B', "\\\\"}, {'e', "\\x1b"}}) {
      if (letter == name) return append_text(replacement);
    }
    for (const auto& [name, replacement] : {std::pair{'A', "\\A"}, {'Z', "\\z"}}) {
      if (letter == name && !is_in_bracket) return append_text(replacement);
    }
    if (letter == 'x' || letter == 'u' || letter == 'U') {
      const std::size_t max_size = letter == 'u' ? 4 : 8;
      const std::string_view digits =
          input_.substr(0, std::min(max_size, input_.find_first_not_of("0123456789abcdefABCDEF")));
      input_.remove_prefix(digits.size());
      if (letter == 'x' || digits.size() == max_size)
        return append_text(fmt::format("\\x{{{}}}", digits));
    } else if (absl::ascii_isdigit(letter) || absl::StrContains("cmMyYW", letter)) {
      throw_unsupported_regex(fmt::format("\"\\{}\"", letter));
    }
    throw_invalid_regex("invalid escape \\ sequence");
  }

  void append_text(std::string_view text) { output_ += text; }

  std::string_view input_;
  RegexFlags flags_;
  std::string output_;
  bool has_greedy_quantifier_ = false;
  bool has_lazy_quantifier_ = false;
  bool has_alternative_ = false;
};

std::shared_ptr<const RE2> create_regex(std::string_view pattern, std::string_view flag_text) {
  RegexFlags flags;
  flags.add_flags(flag_text);
  if (!flags.is_literal && skip_prefix(pattern, "***=")) flags.is_literal = true;
  if (!flags.is_literal) skip_prefix(pattern, "***:");
  if (const std::size_t end = pattern.find(')'); !flags.is_literal && pattern.starts_with("(?") &&
                                                 end != pattern.npos &&
                                                 absl::ascii_isalpha(pattern[2])) {
    flags.add_flags(pattern.substr(2, end - 2));
    pattern.remove_prefix(end + 1);
  }
  RE2::Options options(RE2::Quiet);
  options.set_max_mem(max_regex_memory_bytes);
  options.set_case_sensitive(!flags.ignores_case);
  options.set_dot_nl(!flags.is_newline_excluded);
  options.set_literal(flags.is_literal);
  std::string translated(pattern);
  if (!flags.is_literal) {
    PatternTranslator translator(pattern, flags);
    translated = (flags.anchors_at_lines ? "(?m)" : "") + translator.translate_pattern();
    options.set_longest_match(translator.prefers_longest_match());
  }
  auto regex = std::make_shared<const RE2>(translated, options);
  if (!regex->ok()) throw_invalid_regex(regex->error());
  return regex;
}

}  // namespace

std::shared_ptr<const RE2> compile_regex(std::string_view pattern, std::string_view flags,
                                         Environment& environment) {
  if (pattern.size() > max_pattern_bytes) {
    throw_error(error_code::program_limit_exceeded,
                "regular expression of {} bytes exceeds the limit of {}", pattern.size(),
                max_pattern_bytes);
  }
  // The charge does not depend on the cache, so that every run of an operation behaves alike.
  environment.charge_work(compile_work_per_byte * pattern.size());
  thread_local absl::flat_hash_map<std::pair<std::string, std::string>, std::shared_ptr<const RE2>>
      cache;
  std::pair<std::string, std::string> key(pattern, flags);
  if (const auto found = cache.find(key); found != cache.end()) return found->second;
  std::shared_ptr<const RE2> regex = create_regex(pattern, flags);
  if (cache.size() == max_cached_regex_count) cache.clear();
  return cache[std::move(key)] = std::move(regex);
}

std::string translate_similar_pattern(std::string_view pattern, std::string_view escape) {
  if (count_characters(escape) > 1)
    throw Error(error_code::invalid_escape_sequence, "invalid escape string");
  std::string regex = "^(?:";
  int separator_count = 0;
  bool is_in_bracket = false;
  while (!pattern.empty()) {
    const std::string_view character = consume_character(pattern);
    if (character == escape) {
      const std::string_view escaped = consume_character(pattern);
      if (escaped != "\"" || is_in_bracket) {
        if (!escaped.empty()) regex.append("\\").append(escaped);
      } else if (++separator_count > 2) {
        throw Error(
            error_code::invalid_use_of_escape_character,
            "SQL regular expression may not contain more than two escape-double-quote separators");
      } else {  // These enclose the part that substring() returns.
        regex += separator_count == 1 ? "){1,1}?(" : "){1,1}(?:";
      }
    } else if (is_in_bracket || character == "[") {
      regex += character == "\\" ? "\\\\" : character;
      is_in_bracket = character != "]";
    } else if (character == "%" || character == "_") {
      regex += character == "%" ? ".*" : ".";
    } else if (character == "(") {
      regex += "(?:";
    } else {
      regex.append(absl::StrContains("\\.^$", character.front()) ? "\\" : "").append(character);
    }
  }
  return regex + ")$";
}

}  // namespace interlock::sql
