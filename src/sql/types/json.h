#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/json_scanner.h"
#include "sql/types/value.h"

// JSON as text. A json value keeps its text as written, and its operators return parts of that
// text, so there is no tree: JsonView finds the parts on demand. A jsonb value is normalized text.
namespace interlock::sql {

// In the order in which jsonb sorts.
enum class JsonKind { null, string, number, boolean, array, object };

// Returns the name that jsonb_typeof() gives.
std::string_view get_json_kind_name(JsonKind kind);

struct JsonMember;

// A view of one valid JSON value.
class JsonView {
 public:
  explicit JsonView(std::string_view text);

  std::string_view get_text() const { return text_; }
  JsonKind get_kind() const;
  bool is_container() const { return get_kind() >= JsonKind::array; }
  // Returns the content of a string, and the text of any other value. Throws Error for \u0000.
  std::string get_content() const;
  // Returns the members of an object, or the elements of an array without keys, or nothing.
  std::vector<JsonMember> list_members() const;
  // For normalized text. Returns the value of `key` in an object, and reads no further.
  std::optional<JsonView> find_jsonb_member(std::string_view key) const;

 private:
  std::string_view text_;
};

// Steps through the members of a valid JSON container. It only looks for their ends, so it neither
// validates nor allocates.
class JsonCursor {
 public:
  explicit JsonCursor(JsonView container);

  // Moves to the first or the next member. Returns false if there is none. Throws Error if that is
  // nested too deeply.
  bool advance();
  // With its quotes and escapes, so equal keys of normalized text are equal. Empty in an array.
  std::string_view get_quoted_key() const { return quoted_key_; }
  JsonView get_value() const { return JsonView(value_); }

 private:
  JsonScanner scanner_;
  std::size_t separator_offset_;  // Of the bracket or comma before the next member.
  bool is_object_;
  std::string_view quoted_key_;
  std::string_view value_;
};

struct JsonMember {
  std::string key;
  JsonView value;
};

// These throw Error unless `text` is JSON.
void validate_json(std::string_view text);
Jsonb parse_jsonb(std::string_view text);

void append_json_string(std::string& output, std::string_view content);

// As compare_values(), for normalized texts.
int compare_jsonb(std::string_view left, std::string_view right);
// Returns nested arrays that compare as the jsonb `text` does, and the text of such a value.
Value make_json_sort_value(std::string_view text, bool is_nested = false);
std::string format_json_sort_value(const Value& sort_value);

}  // namespace interlock::sql
