#include "sql/types/json.h"

#include <fmt/format.h>
#include <unicode/utf16.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <utility>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr int max_json_depth = 256;
constexpr std::size_t max_added_digit_count = std::size_t{1} << 20;
constexpr std::string_view escape_letters = "\"\\bfnrt/";
constexpr std::string_view escaped_characters = "\"\\\b\f\n\r\t/";

[[noreturn]] void throw_invalid_json(std::string_view rest) {
  Error error(error_code::invalid_text_representation, "invalid input syntax for type json");
  error.detail = rest.empty() ? "The input string ended unexpectedly."
                              : fmt::format("The text is invalid at \"{}\".",
                                            rest.substr(0, get_prefix_size(rest, 20)));
  throw std::move(error);
}

[[noreturn]] void throw_json_depth_error() {
  throw_error(error_code::statement_too_complex, "JSON nesting exceeds the limit of {} levels",
              max_json_depth);
}

inline void check_json_depth(int depth) {
  if (depth > max_json_depth) throw_json_depth_error();
}

// Returns the offset of the comma or the bracket after the value that `scanner` has reached.
[[gnu::always_inline]] inline std::size_t find_member_end(JsonScanner& scanner) {
  const std::string_view text = scanner.get_text();
  std::size_t offset = 0;
  for (int depth = 0; (offset = scanner.find_next_symbol()) < text.size();) {
    const char symbol = text[offset];
    if (symbol == ',') {
      if (depth == 0) break;
    } else if (symbol == '[' || symbol == '{') {
      check_json_depth(depth++);
    } else if (symbol != ':' && depth-- == 0) {
      break;
    }
  }
  return offset;
}

bool needs_escape(char byte) {
  return static_cast<unsigned char>(byte) < ' ' || byte == '"' || byte == '\\';
}

// Returns the content of the string `quoted`, or nullopt if it has an escape.
std::optional<std::string_view> find_plain_content(std::string_view quoted) {
  if (quoted.size() < 2 || quoted.find('\\') != quoted.npos) return std::nullopt;
  return quoted.substr(1, quoted.size() - 2);
}

// jsonb keeps shorter keys first.
struct KeyOrder {
  bool operator()(const std::string& left, const std::string& right) const {
    return left.size() != right.size() ? left.size() < right.size() : left < right;
  }
};

// Reads JSON by recursive descent. Each method removes what it reads from the input.
class JsonReader {
 public:
  explicit JsonReader(std::string_view text) : input_(text) {}

  // Appends the normalized text to `output`, unless that is null. Returns the text as written.
  std::string_view read_value(std::string* output, int depth = 0) {
    check_json_depth(depth);
    kv::QueryMeter::count_value();
    skip_white_space();
    const char* start = input_.begin();
    if (input_.starts_with('{')) {
      read_object(output, depth);
    } else if (input_.starts_with('[')) {
      read_array(output, depth);
    } else if (input_.starts_with('"')) {
      const std::string content = read_string(output != nullptr);
      if (output != nullptr) append_json_string(*output, content);
    } else if (skip_word("null") || skip_word("true") || skip_word("false")) {
      if (output != nullptr) output->append(start, input_.begin());
    } else {
      read_number();
      if (output != nullptr) append_number(*output, {start, input_.begin()});
    }
    return {start, input_.begin()};
  }

  // Calls `read_member(key)` before each value of the container at the front of the input.
  template <typename Function>
  void read_members(bool decodes_keys, Function read_member) {
    const bool is_object = skip_symbol('{');
    if (!is_object) expect_symbol('[');
    const char end_symbol = is_object ? '}' : ']';
    if (skip_symbol(end_symbol)) return;
    do {
      std::string key = is_object ? read_string(decodes_keys) : "";
      if (is_object) expect_symbol(':');
      read_member(std::move(key));
    } while (skip_symbol(','));
    expect_symbol(end_symbol);
  }

  // Returns the content if `decodes`. Otherwise it accepts escapes that have no character.
  std::string read_string(bool decodes) {
    expect_symbol('"');
    std::string content;
    while (true) {
      const std::string_view plain(input_.begin(),
                                   std::ranges::find_if(input_, [](unsigned char byte) {
                                     return byte < ' ' || byte == '"' || byte == '\\';
                                   }));
      if (decodes) content += plain;
      input_.remove_prefix(plain.size());
      if (skip_word("\"")) return content;
      if (skip_word("\\u")) {
        const char32_t code_unit = read_code_unit();
        if (decodes) append_code_point(content, complete_code_point(code_unit));
        continue;
      }
      if (!skip_word("\\") || input_.empty() || escape_letters.find(input_.front()) == input_.npos)
        throw_invalid_json(input_);
      if (decodes) content += escaped_characters[escape_letters.find(input_.front())];
      input_.remove_prefix(1);
    }
  }

  void expect_end() {
    skip_white_space();
    if (!input_.empty()) throw_invalid_json(input_);
  }

 private:
  void read_object(std::string* output, int depth) {
    std::map<std::string, std::string, KeyOrder> members;  // The last of equal keys wins.
    read_members(output != nullptr, [&](std::string key) {
      read_value(output == nullptr ? nullptr : &(members[std::move(key)] = ""), depth + 1);
    });
    if (output == nullptr) return;
    *output += '{';
    for (std::string_view separator; const auto& [key, value] : members) {
      append_json_string(*output += std::exchange(separator, ", "), key);
      output->append(": ").append(value);
    }
    *output += '}';
  }

  void read_array(std::string* output, int depth) {
    if (output != nullptr) *output += '[';
    std::string_view separator;
    read_members(false, [&](const std::string& /*key*/) {
      if (output != nullptr) *output += std::exchange(separator, ", ");
      read_value(output, depth + 1);
    });
    if (output != nullptr) *output += ']';
  }

  void read_number() {
    skip_word("-");
    if (!skip_word("0")) read_digits();
    if (skip_word(".")) read_digits();
    if (!skip_word("e") && !skip_word("E")) return;
    if (!skip_word("-")) skip_word("+");
    const std::string_view exponent = input_;
    read_digits();
    if (exponent.size() - input_.size() > 9) throw_numeric_overflow();
  }

  // A number with an exponent has up to 300 times as many bytes in its normal form.
  void append_number(std::string& output, std::string_view text) {
    const std::string digits = Numeric::parse(text)->to_string();
    added_digit_count_ += digits.size() - std::min(digits.size(), text.size());
    if (added_digit_count_ > max_added_digit_count) {
      throw_error(error_code::program_limit_exceeded,
                  "the exponents in a jsonb value add more than {} digits", max_added_digit_count);
    }
    output += digits;
  }

  void read_digits() {
    if (input_.empty() || !absl::ascii_isdigit(input_.front())) throw_invalid_json(input_);
    input_.remove_prefix(std::min(input_.find_first_not_of("0123456789"), input_.size()));
  }

  char32_t read_code_unit() {
    const std::string_view digits = input_.substr(0, 4);
    if (digits.size() < 4 || !std::ranges::all_of(digits, absl::ascii_isxdigit))
      throw_invalid_json(input_);
    input_.remove_prefix(4);
    return std::stoul(std::string(digits), nullptr, 16);
  }

  char32_t complete_code_point(char32_t code_unit) {
    if (code_unit == 0) {
      throw Error(error_code::untranslatable_character,
                  "unsupported Unicode escape sequence: \\u0000 cannot be converted to text");
    }
    if (!U16_IS_SURROGATE(code_unit)) return code_unit;
    const char32_t trail = U16_IS_LEAD(code_unit) && skip_word("\\u") ? read_code_unit() : 0;
    if (!U16_IS_TRAIL(trail)) throw_invalid_json(input_);
    return U16_GET_SUPPLEMENTARY(code_unit, trail);
  }

  void skip_white_space() {
    input_.remove_prefix(std::min(input_.find_first_not_of(" \t\n\r"), input_.size()));
  }

  bool skip_word(std::string_view word) {
    if (!input_.starts_with(word)) return false;
    input_.remove_prefix(word.size());
    return true;
  }

  bool skip_symbol(char symbol) {
    skip_white_space();
    return skip_word({&symbol, 1});
  }

  void expect_symbol(char symbol) {
    if (!skip_symbol(symbol)) throw_invalid_json(input_);
  }

  std::string_view input_;
  std::size_t added_digit_count_ = 0;
};

}  // namespace

std::string_view get_json_kind_name(JsonKind kind) {
  constexpr auto names =
      std::to_array<std::string_view>({"null", "string", "number", "boolean", "array", "object"});
  return names[static_cast<std::size_t>(kind)];
}

JsonView::JsonView(std::string_view text)
    : text_(!text.empty() && text.front() > ' ' && text.back() > ' ' ? text
                                                                     : trim_whitespace(text)) {}

JsonKind JsonView::get_kind() const {
  switch (text_.empty() ? 'n' : text_.front()) {
    case 'n':
      return JsonKind::null;
    case '"':
      return JsonKind::string;
    case 't':
    case 'f':
      return JsonKind::boolean;
    case '[':
      return JsonKind::array;
    case '{':
      return JsonKind::object;
    default:
      return JsonKind::number;
  }
}

std::string JsonView::get_content() const {
  if (get_kind() != JsonKind::string) return std::string(text_);
  const std::optional<std::string_view> plain = find_plain_content(text_);
  return plain ? std::string(*plain) : JsonReader(text_).read_string(true);
}

std::vector<JsonMember> JsonView::list_members() const {
  std::vector<JsonMember> members;
  for (JsonCursor cursor(*this); cursor.advance();) {
    kv::QueryMeter::count_value();
    members.push_back({JsonView(cursor.get_quoted_key()).get_content(), cursor.get_value()});
  }
  return members;
}

std::optional<JsonView> JsonView::find_jsonb_member(std::string_view key) const {
  if (get_kind() != JsonKind::object) return std::nullopt;
  std::string escaped_key;
  if (std::ranges::any_of(key, needs_escape)) {
    append_json_string(escaped_key, key);
    key = std::string_view(escaped_key).substr(1, escaped_key.size() - 2);
  }
  // In normalized text, a colon directly follows its key, and one space precedes its value.
  JsonScanner scanner(text_);
  for (std::size_t begin = scanner.find_next_symbol() + 1; begin + 1 < text_.size();) {
    const std::size_t colon_offset = scanner.find_next_symbol();
    const std::size_t end = find_member_end(scanner);
    if (colon_offset - begin == key.size() + 2 && text_.substr(begin + 1, key.size()) == key)
      return JsonView(text_.substr(colon_offset + 2, end - colon_offset - 2));
    begin = end + 2;
  }
  return std::nullopt;
}

JsonCursor::JsonCursor(JsonView container)
    : scanner_(container.is_container() ? container.get_text() : ""),
      is_object_(container.get_kind() == JsonKind::object) {
  separator_offset_ = scanner_.find_next_symbol();
}

bool JsonCursor::advance() {
  const std::string_view text = scanner_.get_text();
  std::size_t begin = separator_offset_ + 1;
  while (begin < text.size() && absl::ascii_isspace(text[begin])) ++begin;
  if (begin + 1 >= text.size()) return false;  // Only the closing bracket remains.
  if (is_object_) {
    const std::size_t colon_offset = scanner_.find_next_symbol();
    quoted_key_ = text.substr(begin, colon_offset - begin);
    while (!quoted_key_.empty() && quoted_key_.back() != '"') quoted_key_.remove_suffix(1);
    begin = std::min(colon_offset + 1, text.size());
  }
  separator_offset_ = find_member_end(scanner_);
  value_ = text.substr(begin, separator_offset_ - begin);
  return true;
}

void validate_json(std::string_view text) {
  JsonReader reader(text);
  reader.read_value(nullptr);
  reader.expect_end();
}

Jsonb parse_jsonb(std::string_view text) {
  Jsonb jsonb;
  JsonReader reader(text);
  reader.read_value(&jsonb.text);
  reader.expect_end();
  return jsonb;
}

void append_json_string(std::string& output, std::string_view content) {
  output += '"';
  for (const char byte : content) {
    if (!needs_escape(byte)) {
      output += byte;
    } else if (const std::size_t index = escaped_characters.find(byte); index != content.npos) {
      output.append({'\\', escape_letters[index]});
    } else {
      fmt::format_to(std::back_inserter(output), "\\u{:04x}", static_cast<int>(byte));
    }
  }
  output += '"';
}

int compare_jsonb(std::string_view left, std::string_view right) {
  if (left == right) return 0;
  const JsonKind kind = JsonView(left).get_kind();
  if (kind == JsonView(right).get_kind()) {
    if (kind == JsonKind::number)
      return compare_values(Value(*Numeric::parse(left)), Value(*Numeric::parse(right)));
    if (kind < JsonKind::array)
      return JsonView(left).get_content().compare(JsonView(right).get_content());
  }
  return compare_values(make_json_sort_value(left), make_json_sort_value(right));
}

// The kind comes first. A container's size follows it, then its keys and values.
Value make_json_sort_value(std::string_view text, bool is_nested) {
  // As in PostgreSQL, an empty array at the top level precedes every other value.
  if (text == "[]" && !is_nested) return make_array({});
  const JsonView json(text);
  Row fields = {Value(static_cast<int>(json.get_kind()))};
  if (json.get_kind() == JsonKind::number) {
    fields.emplace_back(*Numeric::parse(json.get_text()));
  } else if (!json.is_container()) {
    fields.emplace_back(json.get_content());
  } else {
    std::vector<JsonMember> members = json.list_members();
    fields.emplace_back(members.size());
    for (JsonMember& member : members) {
      fields.emplace_back(std::move(member.key));
      fields.push_back(make_json_sort_value(member.value.get_text(), true));
    }
  }
  return make_array(std::move(fields));
}

std::string format_json_sort_value(const Value& sort_value) {
  const Row& fields = sort_value.get_array().elements;
  if (fields.empty()) return "[]";
  const auto kind = static_cast<JsonKind>(fields.at(0).get_integer());
  if (kind == JsonKind::number) return fields.at(1).get_numeric().to_string();
  if (kind == JsonKind::null || kind == JsonKind::boolean) return fields.at(1).get_string();
  std::string text;
  if (kind == JsonKind::string) {
    append_json_string(text, fields.at(1).get_string());
    return text;
  }
  for (std::size_t index = 2; index + 1 < fields.size(); index += 2) {
    if (index > 2) text += ", ";
    if (kind == JsonKind::object) {
      append_json_string(text, fields[index].get_string());
      text += ": ";
    }
    text += format_json_sort_value(fields[index + 1]);
  }
  return kind == JsonKind::object ? "{" + text + "}" : "[" + text + "]";
}

}  // namespace interlock::sql
