#include "sql/types/json_scanner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/random.h"
#include "sql/types/json.h"

namespace interlock::sql {
namespace {

// Mostly symbols and runs of backslashes, which then end at every offset of a block.
std::string draw_json_content(Random& random) {
  constexpr std::string_view characters = "\\\\\\\"\"{}[],: ab\n";
  std::string content(random.draw_below(random.draw_chance(0.2) ? 150 : 10), ' ');
  for (char& byte : content) byte = characters[random.draw_below(characters.size())];
  return content;
}

TEST(JsonScanner, FindsOnlyTheSymbolsOutsideStrings) {
  Random random(1);
  for (int count = 0; count < 5000; ++count) {
    std::string text;
    std::vector<std::size_t> expected_offsets;
    for (auto remaining = random.draw_below(12); remaining > 0; --remaining) {
      text.append(random.draw_below(3), ' ');
      if (random.draw_chance(0.7)) append_json_string(text, draw_json_content(random));
      expected_offsets.push_back(text.size());
      text += "{}[],:"[random.draw_below(6)];
    }
    std::vector<std::size_t> offsets;
    JsonScanner scanner(text);
    for (std::size_t offset = 0; (offset = scanner.find_next_symbol()) != text.size();)
      offsets.push_back(offset);
    ASSERT_EQ(offsets, expected_offsets) << text;
  }
}

TEST(JsonScanner, FindsEachMemberOfAnObject) {
  Random random(2);
  for (int count = 0; count < 2000; ++count) {
    std::vector<std::pair<std::string, std::string>> members(random.draw_below(6));
    std::string text = "{ ";
    for (int index = 0; auto& [key, value] : members) {
      key = draw_json_content(random) + std::to_string(index);
      append_json_string(value, draw_json_content(random));
      if (random.draw_chance(0.5)) value = fmt::format("[{{{0}: []}}, 1, {0}]", value);
      if (index++ > 0) text += " ,";
      append_json_string(text, key);
      text += " : " + value;
    }
    text += " }";
    const std::vector<JsonMember> listed = JsonView(text).list_members();
    const Jsonb normalized = parse_jsonb(text);
    ASSERT_EQ(listed.size(), members.size()) << text;
    for (std::size_t index = 0; const auto& [key, value] : members) {
      ASSERT_EQ(listed[index].key, key) << text;
      ASSERT_EQ(listed[index++].value.get_text(), value) << text;
      ASSERT_EQ(JsonView(normalized.text).find_jsonb_member(key).value().get_text(), value) << text;
    }
    ASSERT_FALSE(JsonView(normalized.text).find_jsonb_member("a").has_value()) << text;
  }
}

}  // namespace
}  // namespace interlock::sql
