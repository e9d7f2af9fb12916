// The functions and operators that build and change JSON values.

#include <algorithm>
#include <optional>
#include <utility>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/expression/json_conversion.h"

namespace interlock::sql {
namespace {

using enum TypeId;

[[noreturn]] void throw_invalid_argument(std::string_view message) {
  throw Error(error_code::invalid_parameter_value, std::string(message));
}

// Returns the text of an array or object without white space.
std::string join_members(JsonKind kind, std::span<const JsonMember> members) {
  std::string text = kind == JsonKind::object ? "{" : "[";
  for (const JsonMember& member : members) {
    if (text.size() > 1) text += ',';
    if (kind == JsonKind::object) {
      append_json_string(text, member.key);
      text += ':';
    }
    text += member.value.get_text();
  }
  return text + (kind == JsonKind::object ? "}" : "]");
}

Value convert_to_json(const Call& call) {
  std::string text;
  append_as_json(text, call.get_value(0), call.get_type(0), call.environment);
  return make_json_value(std::move(text), call.result_type);
}

Value build_array(const Call& call) {
  std::string text = "[";
  for (std::size_t index = 0; index < call.arguments.size(); ++index) {
    if (index > 0) text += ", ";
    append_as_json(text, call.get_value(index), call.get_type(index), call.environment);
  }
  return make_json_value(text + "]", call.result_type);
}

// PostgreSQL spaces the members of json_build_object(), and not those of row_to_json().
template <bool has_spaces>
Value build_object(const Call& call) {
  if (call.arguments.size() % 2 != 0)
    throw_invalid_argument("argument list must have even number of elements");
  std::string text = "{";
  for (std::size_t index = 0; index < call.arguments.size(); index += 2) {
    if (index > 0) text += has_spaces ? ", " : ",";
    append_as_json_key(text, call.get_value(index), call.get_type(index), call.environment);
    text += has_spaces ? " : " : ":";
    append_as_json(text, call.get_value(index + 1), call.get_type(index + 1), call.environment);
  }
  return make_json_value(text + "}", call.result_type);
}

// Unless both are objects, an operand that is no array counts as an array of itself.
Value concatenate_json(const Call& call) {
  const bool are_objects = get_json_argument(call, 0).get_kind() == JsonKind::object &&
                           get_json_argument(call, 1).get_kind() == JsonKind::object;
  std::vector<JsonMember> members;
  for (const JsonView operand : {get_json_argument(call, 0), get_json_argument(call, 1)}) {
    if (are_objects || operand.get_kind() == JsonKind::array) {
      std::ranges::move(operand.list_members(), std::back_inserter(members));
    } else {
      members.push_back({"", operand});
    }
  }
  return make_json_value(join_members(are_objects ? JsonKind::object : JsonKind::array, members),
                         jsonb);
}

// Removes the members with the given key or keys, or an array's strings that equal one.
Value remove_keys(const Call& call) {
  const JsonView document = get_json_argument(call, 0);
  if (!document.is_container()) throw_invalid_argument("cannot delete from scalar");
  const Row keys =
      call.get_type(1).is_array() ? call.get_array(1).elements : Row{call.get_value(1)};
  std::vector<JsonMember> members = document.list_members();
  call.charge_bytes(keys.size() * members.size());
  std::erase_if(members, [&](const JsonMember& member) {
    const bool is_object = document.get_kind() == JsonKind::object;
    if (!is_object && member.value.get_kind() != JsonKind::string) return false;
    const Value name(is_object ? member.key : member.value.get_content());
    return std::ranges::any_of(keys,
                               [&](const Value& key) { return compare_values(key, name) == 0; });
  });
  return make_json_value(join_members(document.get_kind(), members), jsonb);
}

enum class Edit { remove, replace, replace_or_create, insert_before, insert_after };

// Applies one Edit at the end of a path. A path that leads nowhere changes nothing.
class PathEditor {
 public:
  PathEditor(const Call& call, Edit edit)
      : call_(call),
        edit_(edit),
        new_value_(edit == Edit::remove ? JsonView("null") : get_json_argument(call, 2)) {}

  Value edit_document(std::span<const Value> path) const {
    const JsonView document = get_json_argument(call_, 0);
    if (!document.is_container()) throw_invalid_argument("cannot change a path in a scalar");
    const bool is_unchanged =
        path.empty() || (document.get_text() == "[]" && edit_ <= Edit::replace);
    return is_unchanged ? call_.get_value(0) : make_json_value(edit_part(document, path), jsonb);
  }

 private:
  std::string edit_part(JsonView part, std::span<const Value> path) const {
    if (path.front().is_null())
      throw Error(error_code::null_value_not_allowed, "a path element is null");
    if (!part.is_container()) return std::string(part.get_text());
    call_.charge_bytes(part.get_text().size());
    const std::string& step = path.front().get_string();
    const bool is_object = part.get_kind() == JsonKind::object;
    std::vector<JsonMember> members = part.list_members();
    const std::int64_t index =
        is_object ? std::ranges::find(members, step, &JsonMember::key) - members.begin()
                  : parse_index(step, std::ssize(members));
    const bool is_present = index >= 0 && index < std::ssize(members);
    std::string edited_member;
    if (path.size() > 1) {
      if (is_present)
        members[index].value =
            JsonView(edited_member = edit_part(members[index].value, path.subspan(1)));
    } else if (is_present && edit_ == Edit::remove) {
      members.erase(members.begin() + index);
    } else if (is_present && edit_ < Edit::insert_before) {
      members[index].value = new_value_;
    } else if (edit_ >= Edit::replace_or_create) {
      if (is_present && is_object) throw_invalid_argument("cannot replace existing key");
      const std::int64_t position = is_present && edit_ == Edit::insert_after ? index + 1 : index;
      members.insert(members.begin() + std::clamp<std::int64_t>(position, 0, std::ssize(members)),
                     {step, new_value_});
    }
    return join_members(part.get_kind(), members);
  }

  // A negative index counts from the end.
  static std::int64_t parse_index(const std::string& step, std::int64_t element_count) {
    std::int32_t index = 0;
    if (!absl::SimpleAtoi(step, &index)) {
      throw_error(error_code::invalid_text_representation, "path element is not an integer: \"{}\"",
                  step);
    }
    return index < 0 ? index + element_count : index;
  }

  const Call& call_;
  Edit edit_;
  JsonView new_value_;
};

// The optional fourth argument chooses between the two edits.
template <Edit default_edit, Edit edit_if_false, Edit edit_if_true>
Value edit_path(const Call& call) {
  const Edit edit = call.arguments.size() < 4
                        ? default_edit
                        : (call.get_value(3).is_true() ? edit_if_true : edit_if_false);
  return PathEditor(call, edit).edit_document(call.get_array(1).elements);
}

Value remove_element(const Call& call) {
  if (get_json_argument(call, 0).get_kind() != JsonKind::array)
    throw_invalid_argument("only an array has integer indexes");
  return PathEditor(call, Edit::remove).edit_document(Row{Value(call.format_argument(1))});
}

std::string strip_nulls(const Call& call, JsonView part) {
  if (part.get_kind() == JsonKind::string) return parse_jsonb(part.get_text()).text;
  if (!part.is_container()) return std::string(part.get_text());
  call.charge_bytes(part.get_text().size());
  std::vector<JsonMember> members = part.list_members();
  std::erase_if(members, [&](const JsonMember& member) {
    return part.get_kind() == JsonKind::object && member.value.get_kind() == JsonKind::null;
  });
  std::vector<std::string> texts(members.size());
  for (std::size_t index = 0; index < members.size(); ++index) {
    members[index].value = JsonView(texts[index] = strip_nulls(call, members[index].value));
  }
  return join_members(part.get_kind(), members);
}

Value strip_null_members(const Call& call) {
  return make_json_value(strip_nulls(call, get_json_argument(call, 0)), call.result_type);
}

void append_indented(const Call& call, std::string& output, JsonView part, std::size_t indent) {
  call.charge_bytes(part.get_text().size() + indent);
  check_string_size(output.size());
  if (!part.is_container()) {
    output += part.get_text();
    return;
  }
  output += part.get_text().front();
  for (std::string_view separator; const JsonMember& member : part.list_members()) {
    output.append(std::exchange(separator, ",")).append("\n").append(indent + 4, ' ');
    if (part.get_kind() == JsonKind::object) {
      append_json_string(output, member.key);
      output += ": ";
    }
    append_indented(call, output, member.value, indent + 4);
  }
  output.append("\n").append(indent, ' ') += part.get_text().back();
}

Value format_indented(const Call& call) {
  std::string output;
  append_indented(call, output, get_json_argument(call, 0), 0);
  return Value(std::move(output));
}

}  // namespace

std::vector<BuiltinFunction> get_json_construction_functions() {
  constexpr Volatility stable = Volatility::stable;
  constexpr auto set_path =
      edit_path<Edit::replace_or_create, Edit::replace, Edit::replace_or_create>;
  constexpr auto insert_at_path =
      edit_path<Edit::insert_before, Edit::insert_before, Edit::insert_after>;
  return {
      {"to_json", {any}, json, convert_to_json, stable},
      {"to_jsonb", {any}, jsonb, convert_to_json, stable},
      {"array_to_json", {any_array}, json, convert_to_json, stable},
      {"json_build_array", {}, json, build_array},
      {"jsonb_build_array", {}, jsonb, build_array},
      {"json_build_object", {}, json, build_object<true>},
      {"jsonb_build_object", {}, jsonb, build_object<true>},
      accept_any_count({"json_build_array", {any}, json, build_array, stable}),
      accept_any_count({"jsonb_build_array", {any}, jsonb, build_array, stable}),
      accept_any_count({"json_build_object", {any}, json, build_object<true>, stable}),
      accept_any_count({"jsonb_build_object", {any}, jsonb, build_object<true>, stable}),
      accept_any_count({json_row_function_name, {any}, json, build_object<false>, stable}),
      {"||", {jsonb, jsonb}, jsonb, concatenate_json},
      {"-", {jsonb, text}, jsonb, remove_keys},
      {"-", {jsonb, text_array}, jsonb, remove_keys},
      {"-", {jsonb, integer}, jsonb, remove_element},
      {"#-", {jsonb, text_array}, jsonb, edit_path<Edit::remove, Edit::remove, Edit::remove>},
      {"jsonb_set", {jsonb, text_array, jsonb}, jsonb, set_path},
      {"jsonb_set", {jsonb, text_array, jsonb, boolean}, jsonb, set_path},
      {"jsonb_insert", {jsonb, text_array, jsonb}, jsonb, insert_at_path},
      {"jsonb_insert", {jsonb, text_array, jsonb, boolean}, jsonb, insert_at_path},
      {"json_strip_nulls", {json}, json, strip_null_members},
      {"jsonb_strip_nulls", {jsonb}, jsonb, strip_null_members},
      {"jsonb_pretty", {jsonb}, text, format_indented},
  };
}

}  // namespace interlock::sql
