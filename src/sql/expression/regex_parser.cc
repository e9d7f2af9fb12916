#include "sql/expression/regex_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <unicode/uchar.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>

#include "base/error.h"
#include "sql/types/utf8.h"

namespace interlock::sql::regex {
namespace {

using Kind = Node::Kind;

constexpr std::uint32_t max_repetition_count = 255;
constexpr std::size_t max_group_depth = 100;

// These classes are those of the C library's C.UTF-8 locale.
bool has_property(char32_t character, UProperty property) {
  return u_hasBinaryProperty(static_cast<UChar32>(character), property) != 0;
}
char32_t to_lower(char32_t character) { return u_tolower(static_cast<UChar32>(character)); }
char32_t to_upper(char32_t character) { return u_toupper(static_cast<UChar32>(character)); }
bool is_ascii(char32_t character) { return character < 0x80; }
bool is_digit(char32_t character) { return character >= '0' && character <= '9'; }
bool is_hex_digit(char32_t character) {
  return is_ascii(character) && absl::ascii_isxdigit(character);
}
bool is_blank(char32_t character) { return character == ' ' || character == '\t'; }
bool is_control(char32_t character) { return u_isISOControl(static_cast<UChar32>(character)) != 0; }
bool is_alphanumeric(char32_t character) { return has_property(character, UCHAR_POSIX_ALNUM); }
bool is_letter(char32_t character) { return is_alphanumeric(character) && !is_digit(character); }
bool is_upper(char32_t character) {
  return has_property(character, UCHAR_UPPERCASE) || to_lower(character) != character;
}
bool is_lower(char32_t character) {
  return has_property(character, UCHAR_LOWERCASE) || to_upper(character) != character;
}
bool is_space(char32_t character) {
  return is_ascii(character) ? absl::ascii_isspace(character)
                             : u_isWhitespace(static_cast<UChar32>(character)) != 0;
}
bool is_printable(char32_t character) { return has_property(character, UCHAR_POSIX_PRINT); }
bool is_visible(char32_t character) { return is_printable(character) && !is_space(character); }
bool is_punctuation(char32_t character) {
  return is_visible(character) && !is_alphanumeric(character);
}

constexpr auto named_classes = std::to_array<std::pair<std::string_view, bool (*)(char32_t)>>({
    {"alnum", is_alphanumeric},
    {"alpha", is_letter},
    {"ascii", is_ascii},
    {"blank", is_blank},
    {"cntrl", is_control},
    {"digit", is_digit},
    {"graph", is_visible},
    {"lower", is_lower},
    {"print", is_printable},
    {"punct", is_punctuation},
    {"space", is_space},
    {"upper", is_upper},
    {"word", is_word_character},
    {"xdigit", is_hex_digit},
});

constexpr auto assertion_tokens = std::to_array<std::pair<std::string_view, Assertion>>({
    {"\\A", Assertion::text_begin},
    {"\\Z", Assertion::text_end},
    {"\\m", Assertion::word_begin},
    {"\\M", Assertion::word_end},
    {"\\y", Assertion::word_boundary},
    {"\\Y", Assertion::no_word_boundary},
    {"[[:<:]]", Assertion::word_begin},
    {"[[:>:]]", Assertion::word_end},
});

Node make_assertion(Assertion assertion) { return {Kind::assertion, static_cast<int>(assertion)}; }

class Parser {
 public:
  Parser(std::string_view text, std::string_view flags) : input_(text) {
    for (const char flag : flags) {
      if (apply_flag(flag)) continue;
      throw_error(error_code::invalid_parameter_value,
                  "invalid regular expression option in \"{}\"", flags);
    }
  }

  Pattern read_pattern() {
    if (!is_literal_) read_options();
    if (is_literal_) {
      while (!input_.empty())
        pattern_.root.children.push_back(add_character(consume_code_point(input_)));
    } else {
      pattern_.root = read_alternation();
    }
    if (!input_.empty()) throw_invalid_pattern("parentheses () not balanced");
    return std::move(pattern_);
  }

 private:
  bool accept(std::string_view token) {
    const bool is_present = input_.starts_with(token);
    if (is_present) input_.remove_prefix(token.size());
    return is_present;
  }

  // Returns false for an unknown flag.
  bool apply_flag(char flag) {
    if (flag == 'i' || flag == 'c') {
      pattern_.ignores_case = flag == 'i';
    } else if (std::string_view("nmpws").find(flag) != std::string_view::npos) {
      is_newline_excluded_ = flag != 'w' && flag != 's';
      anchors_at_lines_ = flag != 'p' && flag != 's';
    } else if (flag == 'x' || flag == 't') {
      is_expanded_ = flag == 'x';
    } else if (flag == 'q') {
      is_literal_ = true;
    } else if (flag == 'b' || flag == 'e') {
      throw_error(error_code::feature_not_supported,
                  "the regular expression option \"{}\" is not supported", flag);
    } else {
      return false;
    }
    return true;
  }

  void read_options() {
    is_literal_ = accept("***=");
    if (is_literal_) return;
    accept("***:");
    if (input_.size() < 3 || !absl::ascii_isalpha(input_[2]) || !accept("(?")) return;
    for (; !accept(")"); input_.remove_prefix(1)) {
      if (input_.empty() || !apply_flag(input_.front()))
        throw_invalid_pattern("invalid embedded option");
    }
  }

  void skip_through(char terminator) {
    const std::size_t position = input_.find(terminator);
    input_.remove_prefix(position == input_.npos ? input_.size() : position + 1);
  }

  void skip_comments() {
    while (!input_.empty()) {
      if (accept("(?#")) {
        skip_through(')');
      } else if (is_expanded_ && accept("#")) {
        skip_through('\n');
      } else if (is_expanded_ && absl::ascii_isspace(input_.front())) {
        input_.remove_prefix(1);
      } else {
        return;
      }
    }
  }

  Node read_alternation() {
    Node alternation{Kind::alternation};
    do {
      Node& sequence = alternation.children.emplace_back();
      for (skip_comments(); !input_.empty() && input_.front() != '|' && input_.front() != ')';
           skip_comments()) {
        std::optional<Node> constraint = read_constraint();
        sequence.children.push_back(constraint ? std::move(*constraint)
                                               : read_quantifier(read_atom()));
      }
    } while (accept("|"));
    return std::move(alternation.children.size() == 1 ? alternation.children.front() : alternation);
  }

  // Reads the rest of a group, lookahead or lookbehind.
  Node read_enclosed(Node node) {
    if (open_nodes_.size() == max_group_depth)
      throw_invalid_pattern("regular expression is too complex");
    open_nodes_.emplace_back(node.kind, node.value);
    node.children.push_back(read_alternation());
    open_nodes_.pop_back();
    if (!accept(")")) throw_invalid_pattern("parentheses () not balanced");
    return node;
  }

  std::optional<Node> read_constraint() {
    if (accept("^"))
      return make_assertion(anchors_at_lines_ ? Assertion::line_begin : Assertion::text_begin);
    if (accept("$"))
      return make_assertion(anchors_at_lines_ ? Assertion::line_end : Assertion::text_end);
    for (const auto& [token, assertion] : assertion_tokens) {
      if (accept(token)) return make_assertion(assertion);
    }
    for (const std::string_view token : {"(?=", "(?!", "(?<=", "(?<!"}) {
      if (!accept(token)) continue;
      return read_enclosed({.kind = token[2] == '<' ? Kind::lookbehind : Kind::lookahead,
                            .is_negated = token.back() == '!'});
    }
    return std::nullopt;
  }

  bool is_in_lookaround() const {
    return std::ranges::any_of(open_nodes_,
                               [](const auto& node) { return node.first != Kind::group; });
  }

  bool is_at_bound() const {
    return input_.size() > 1 && input_[0] == '{' && absl::ascii_isdigit(input_[1]);
  }

  Node read_atom() {
    if (accept("(?:")) return read_enclosed({Kind::group});
    if (accept("("))
      return read_enclosed({Kind::group, is_in_lookaround() ? 0 : ++pattern_.group_count});
    if (accept("[")) return read_bracket();
    if (accept(".")) return add_set({.is_negated = true});
    if (is_at_bound() || accept("*") || accept("+") || accept("?"))
      throw_invalid_pattern("quantifier operand invalid");
    if (CharacterSet set; read_class_escape(set)) return add_set(std::move(set));
    if (!accept("\\")) return add_character(consume_code_point(input_));
    if (const std::optional<int> group = read_back_reference())
      return {Kind::back_reference, *group};
    return add_character(read_escape());
  }

  Node read_quantifier(Node atom) {
    skip_comments();
    Node repetition{.kind = Kind::repetition, .min_count = 0, .max_count = Node::unbounded};
    bool is_fixed = false;
    if (accept("+")) {
      repetition.min_count = 1;
    } else if (accept("?")) {
      repetition.max_count = 1;
    } else if (is_at_bound() && accept("{")) {
      repetition.min_count = read_count();
      is_fixed = !accept(",");
      repetition.max_count = is_fixed ? repetition.min_count : read_count();
      if (!accept("}") || (repetition.max_count != Node::unbounded &&
                           repetition.max_count < repetition.min_count)) {
        throw_invalid_pattern("invalid repetition count(s)");
      }
    } else if (!accept("*")) {
      return atom;
    }
    repetition.preference = accept("?") ? Preference::shortest : Preference::longest;
    if (is_fixed) repetition.preference = Preference::none;
    repetition.children.push_back(std::move(atom));
    return repetition;
  }

  std::optional<std::uint32_t> read_number(int base, std::size_t min_size, std::size_t max_size) {
    std::uint32_t number = 0;
    const std::string_view digits = input_.substr(0, max_size);
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, base);
    if (error != std::errc{} || std::cmp_less(end - digits.begin(), min_size)) return std::nullopt;
    input_.remove_prefix(end - digits.begin());
    return number;
  }

  int read_count() {
    const std::optional<std::uint32_t> count = read_number(10, 1, input_.size());
    if (count > max_repetition_count) throw_invalid_pattern("invalid repetition count(s)");
    return count ? static_cast<int>(*count) : Node::unbounded;
  }

  // Several digits that are not the number of a group are an octal escape.
  std::optional<int> read_back_reference() {
    const std::string_view start = input_;
    const auto group =
        static_cast<int>(input_.starts_with('0') ? 0 : read_number(10, 1, 9).value_or(0));
    if (group == 0 || (group > 9 && group > pattern_.group_count)) {
      input_ = start;
      return std::nullopt;
    }
    if (group > pattern_.group_count || is_in_lookaround() ||
        std::ranges::count(open_nodes_, std::pair(Kind::group, group)) != 0) {
      throw_invalid_pattern("invalid backreference number");
    }
    return group;
  }

  bool read_class_escape(CharacterSet& set) {
    if (input_.size() < 2 || input_[0] != '\\') return false;
    for (const auto& [letter, contains] :
         {std::pair{'d', &is_digit}, {'s', is_space}, {'w', is_word_character}}) {
      if (absl::ascii_tolower(input_[1]) != letter) continue;
      set.classes.push_back({contains, input_[1] != letter});
      input_.remove_prefix(2);
      return true;
    }
    return false;
  }

  // Reads what follows a backslash.
  char32_t read_escape() {
    std::optional<char32_t> value =
        read_number(8, 1, !input_.empty() && input_.front() < '4' ? 3 : 2);
    if (!value && !input_.empty()) {
      const char32_t letter = consume_code_point(input_);
      constexpr std::u32string_view letters = U"abBefnrtv";
      if (const std::size_t index = letters.find(letter); index != letters.npos) {
        value = U"\a\b\\\x1b\f\n\r\t\v"[index];
      } else if (letter == 'x') {
        value = read_number(16, 1, input_.size());
      } else if (letter == 'u' || letter == 'U') {
        value = read_number(16, letter == 'u' ? 4 : 8, letter == 'u' ? 4 : 8);
      } else if (letter == 'c' && !input_.empty()) {
        value = consume_code_point(input_) & 0x1f;
      } else if (!is_ascii(letter) || !is_alphanumeric(letter)) {
        value = letter;
      }
    }
    if (!value) throw_invalid_pattern("invalid escape \\ sequence");
    return *value;
  }

  char32_t read_bracket_character() {
    if (input_.empty()) throw_invalid_pattern("brackets [] not balanced");
    if (accept("\\")) return read_escape();
    for (const auto& [opening, closing] : {std::pair{"[.", ".]"}, {"[=", "=]"}}) {
      if (input_.size() == 2 || !accept(opening)) continue;
      const char32_t character = consume_code_point(input_);
      if (accept(closing)) return character;
      throw Error(error_code::feature_not_supported,
                  "a named collating element in a regular expression is not supported");
    }
    return consume_code_point(input_);
  }

  bool read_named_class(CharacterSet& set) {
    if (!accept("[:")) return false;
    for (const auto& [name, contains] : named_classes) {
      if (!accept(fmt::format("{}:]", name))) continue;
      const bool is_any_letter = pattern_.ignores_case && (name == "upper" || name == "lower");
      set.classes.push_back({is_any_letter ? is_letter : contains});
      return true;
    }
    throw_invalid_pattern("invalid character class");
  }

  Node read_bracket() {
    CharacterSet set{.is_negated = accept("^")};
    const auto accept_range = [&] { return !input_.starts_with("-]") && accept("-"); };
    do {
      if (!read_named_class(set) && !read_class_escape(set)) {
        const char32_t first = read_bracket_character();
        const char32_t last = accept_range() ? read_bracket_character() : first;
        if (last < first) throw_invalid_pattern("invalid character range");
        set.ranges.emplace_back(first, last);
      }
      if (accept_range()) throw_invalid_pattern("invalid character range");
    } while (!accept("]"));
    return add_set(std::move(set));
  }

  Node add_set(CharacterSet set) {
    set.ignores_case = pattern_.ignores_case;
    if (set.is_negated && is_newline_excluded_) set.ranges.emplace_back('\n', '\n');
    pattern_.sets.push_back(std::move(set));
    return {Kind::character, static_cast<int>(pattern_.sets.size() - 1)};
  }

  Node add_character(char32_t character) { return add_set({.ranges = {{character, character}}}); }

  std::string_view input_;
  Pattern pattern_;
  std::vector<std::pair<Kind, int>> open_nodes_;  // The kind and value of each open parenthesis.
  bool is_newline_excluded_ = false;              // From "." and negated brackets.
  bool anchors_at_lines_ = false;
  bool is_expanded_ = false;
  bool is_literal_ = false;
};

}  // namespace

bool CharacterSet::contains(char32_t character) const {
  const auto is_in_ranges = [&](char32_t value) {
    return std::ranges::any_of(
        ranges, [&](const auto& range) { return value >= range.first && value <= range.second; });
  };
  const auto is_member = [&](const NamedClass& named) {
    return named.contains(character) != named.is_negated;
  };
  return is_negated != (is_in_ranges(character) || std::ranges::any_of(classes, is_member) ||
                        (ignores_case &&
                         (is_in_ranges(to_lower(character)) || is_in_ranges(to_upper(character)))));
}

bool is_word_character(char32_t character) {
  return is_ascii(character) ? absl::ascii_isalnum(character) || character == '_'
                             : is_alphanumeric(character);
}

Pattern parse_pattern(std::string_view text, std::string_view flags) {
  return Parser(text, flags).read_pattern();
}

void throw_invalid_pattern(std::string_view reason) {
  throw_error(error_code::invalid_regular_expression, "invalid regular expression: {}", reason);
}

std::string translate_similar_pattern(std::string_view pattern, std::string_view escape) {
  if (count_characters(escape) > 1)
    throw Error(error_code::invalid_escape_sequence, "invalid escape string");
  std::string regex = "^(?:";
  int separator_count = 0;
  int bracket_depth = 0;
  std::size_t bracket_start = 0;  // Of the outermost bracket's content in `regex`.
  while (!pattern.empty()) {
    const std::string_view character = consume_character(pattern);
    if (character == escape) {
      const std::string_view escaped = consume_character(pattern);
      if (escaped != "\"" || bracket_depth != 0) {
        if (!escaped.empty()) regex.append("\\").append(escaped);
      } else if (++separator_count > 2) {
        throw Error(
            error_code::invalid_use_of_escape_character,
            "SQL regular expression may not contain more than two escape-double-quote separators");
      } else {  // These enclose the part that substring() returns.
        regex += separator_count == 1 ? "){1,1}?(" : "){1,1}(?:";
      }
    } else if (bracket_depth != 0 || character == "[") {
      // A "]" that comes first is a member of the set.
      const std::string_view content = std::string_view(regex).substr(bracket_start);
      if (character == "]" && !content.empty() && content != "^") --bracket_depth;
      regex += character == "\\" ? "\\\\" : character;
      if (character == "[" && bracket_depth++ == 0) bracket_start = regex.size();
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

}  // namespace interlock::sql::regex
