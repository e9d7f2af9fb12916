#include "sql/types/array_format.h"

#include <string>
#include <utility>

#include "base/ascii.h"
#include "base/big_endian.h"
#include "base/error.h"
#include "sql/types/binary_format.h"
#include "sql/types/row_encoding.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

constexpr std::int64_t oid_type_oid = 26;

[[noreturn]] void throw_multidimensional() {
  throw Error(error_code::feature_not_supported,
              "an array with several dimensions or explicit bounds is not supported");
}

class TextArrayReader {
 public:
  explicit TextArrayReader(std::string_view text) : text_(text), input_(text) {}

  Value read_array(TypeId element_type, const Environment& environment) {
    if (skip_symbol("[")) throw_multidimensional();
    if (!skip_symbol("{")) throw_malformed();
    std::string elements;
    if (!skip_symbol("}")) {
      do {
        if (skip_symbol("{")) throw_multidimensional();
        const std::optional<std::string> item = skip_symbol("\"") ? read_quoted() : read_unquoted();
        append_value(elements, item ? parse_text(*item, element_type, environment) : Value());
      } while (skip_symbol(","));
      if (!skip_symbol("}")) throw_malformed();
    }
    if (!trim_whitespace(input_).empty()) throw_malformed();
    return Value(std::move(elements));
  }

 private:
  [[noreturn]] void throw_malformed() const {
    throw_error(error_code::invalid_text_representation, "malformed array literal: \"{}\"", text_);
  }

  // Also skips the white space before `symbol`, whether or not it follows.
  bool skip_symbol(std::string_view symbol) {
    while (!input_.empty() && absl::ascii_isspace(input_.front())) input_.remove_prefix(1);
    return skip_prefix(input_, symbol);
  }

  char read_character() {
    if (input_.empty()) throw_malformed();
    return consume_prefix(input_, 1).front();
  }

  std::string read_quoted() {
    std::string item;
    for (char character = read_character(); character != '"'; character = read_character()) {
      item += character == '\\' ? read_character() : character;
    }
    return item;
  }

  // Returns nullopt for NULL. Trailing white space counts only if it is escaped.
  std::optional<std::string> read_unquoted() {
    std::string item;
    std::size_t size = 0;
    bool has_escape = false;
    while (!input_.starts_with(',') && !input_.starts_with('}')) {
      const char character = read_character();
      if (character == '"' || character == '{') throw_malformed();
      has_escape |= character == '\\';
      item += character == '\\' ? read_character() : character;
      if (!absl::ascii_isspace(character)) size = item.size();
    }
    if (size == 0) throw_malformed();
    item.resize(size);
    if (!has_escape && equals_ignoring_case(item, "null")) return std::nullopt;
    return item;
  }

  std::string_view text_;
  std::string_view input_;
};

}  // namespace

Value parse_text_array(std::string_view text, TypeId type, const Environment& environment) {
  return TextArrayReader(text).read_array(get_element_type(type), environment);
}

// The 32-bit fields are the dimension count, flags and the element type's OID, then each
// dimension's size and lower bound, then each element's size (-1 for NULL) before its bytes.
Value parse_binary_array(std::string_view bytes, TypeId type) {
  const auto read_bytes = [&](std::int64_t size) {
    if (size < 0 || size > std::ssize(bytes)) throw_invalid_binary(type);
    return consume_prefix(bytes, size);
  };
  const auto read_field = [&] { return load_signed_big_endian(read_bytes(4)); };

  const Type element_type = get_element_type(type);
  const std::int64_t dimension_count = read_field();
  if (dimension_count > 1) throw_multidimensional();
  read_field();
  const std::int64_t element_oid = read_field();
  if (element_oid != (type == TypeId::oid_array ? oid_type_oid : element_type.get_oid())) {
    throw_error(error_code::datatype_mismatch, "binary data of type {} has the element type OID {}",
                format_type(type), element_oid);
  }
  std::int64_t element_count = 0;
  if (dimension_count == 1) {
    element_count = read_field();
    read_field();
  }
  std::string elements;
  for (std::int64_t index = 0; index < element_count; ++index) {
    const std::int64_t size = read_field();
    append_value(elements, size == -1 ? Value() : parse_binary(read_bytes(size), element_type));
  }
  if (dimension_count < 0 || element_count < 0 || !bytes.empty()) throw_invalid_binary(type);
  return Value(std::move(elements));
}

void visit_elements(const Value& array, absl::FunctionRef<void(Value)> visitor) {
  for (std::string_view elements = array.get_string(); !elements.empty();) {
    visitor(consume_value(elements));
  }
}

}  // namespace interlock::sql
