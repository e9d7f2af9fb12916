#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "sql/types/environment.h"

namespace re2 {
class RE2;
}

// PostgreSQL's regular expressions on RE2, which matches in time linear in the input. What RE2
// cannot match as PostgreSQL does, such as a back reference, is refused with 0A000.
namespace interlock::sql {

// `flags` are those of the regexp functions, without "g". Caches the result for the calling thread.
// Throws Error.
std::shared_ptr<const re2::RE2> compile_regex(std::string_view pattern, std::string_view flags,
                                              Environment& environment);

// Translates the pattern of SIMILAR TO to a regular expression. `escape` is empty or one character.
std::string translate_similar_pattern(std::string_view pattern, std::string_view escape);

}  // namespace interlock::sql
