#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/regex_automaton.h"

// PostgreSQL's regular expressions. The automaton finds the leftmost match, and its longest or
// shortest end. The match is then divided among the parts of the pattern, from left to right, and
// each part takes as much or as little text as its own quantifiers prefer.
namespace interlock::sql::regex {

struct Part;

// Not thread-safe. Methods throw Error.
class Regex {
 public:
  // `flags` are those of the regexp functions, without "g".
  Regex(std::string_view text, std::string_view flags, Environment& environment);
  ~Regex();

  bool has_source(std::string_view text, std::string_view flags) const {
    return text == text_ && flags == flags_;
  }
  std::size_t get_group_count() const { return pattern_.group_count; }

  // Finds the first match that starts at `position` or later. `groups` is empty, or receives the
  // whole match and every group. data() is null for a group that took no part in the match.
  bool find_match(const Input& input, std::size_t position, std::span<std::string_view> groups);

 private:
  std::string text_;
  std::string flags_;
  Pattern pattern_;
  Automaton automaton_;
  std::unique_ptr<const Part> root_;
};

struct ReturnToCache {
  void operator()(Regex* regex) const;
};

// Takes the regex out of the calling thread's cache, or compiles it. So its owner may change
// threads.
std::unique_ptr<Regex, ReturnToCache> acquire_regex(std::string_view text, std::string_view flags,
                                                    Environment& environment);

}  // namespace interlock::sql::regex
