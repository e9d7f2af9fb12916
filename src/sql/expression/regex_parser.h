#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

// The syntax of PostgreSQL's advanced regular expressions.
namespace interlock::sql::regex {

struct CharacterSet {
  struct NamedClass {
    bool (*contains)(char32_t);
    bool is_negated = false;
  };

  bool contains(char32_t character) const;

  std::vector<std::pair<char32_t, char32_t>> ranges;  // Inclusive.
  std::vector<NamedClass> classes;
  bool is_negated = false;
  bool ignores_case = false;
};

bool is_word_character(char32_t character);

enum class Assertion {
  text_begin,
  text_end,
  line_begin,
  line_end,
  word_begin,
  word_end,
  word_boundary,
  no_word_boundary
};

enum class Preference { none, longest, shortest };

struct Node {
  enum class Kind {
    sequence,
    alternation,
    character,
    assertion,
    lookahead,
    lookbehind,
    group,
    back_reference,
    repetition
  };
  static constexpr int unbounded = -1;

  Kind kind = Kind::sequence;
  // A position in Pattern::sets, an Assertion, or the number of a group, which is 0 for (?:...).
  int value = 0;
  std::vector<Node> children;
  bool is_negated = false;  // Of a lookahead or lookbehind.

  // Of a repetition.
  int min_count = 1;
  int max_count = 1;
  Preference preference = Preference::none;
};

struct Pattern {
  Node root;
  std::vector<CharacterSet> sets;
  int group_count = 0;
  bool ignores_case = false;
};

// `flags` are those of the regexp functions, without "g". Throws Error.
Pattern parse_pattern(std::string_view text, std::string_view flags);

[[noreturn]] void throw_invalid_pattern(std::string_view reason);

// Translates the pattern of SIMILAR TO to a regular expression. `escape` is empty or one character.
std::string translate_similar_pattern(std::string_view pattern, std::string_view escape);

}  // namespace interlock::sql::regex
