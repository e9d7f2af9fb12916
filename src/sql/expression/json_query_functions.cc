// The functions and operators that read parts of JSON values.

#include <algorithm>
#include <optional>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/expression/json_conversion.h"
#include "sql/types/jsonb_document.h"

namespace interlock::sql {
namespace {

using enum TypeId;

// `type` is json, jsonb or text. As text, a JSON null is NULL and a string has no quotes.
Value convert_part(std::optional<JsonView> part, TypeId type) {
  if (!part || (type == text && part->get_kind() == JsonKind::null)) return {};
  if (type == jsonb) return Value(Jsonb{std::string(part->get_text())});
  return Value(type == text ? part->get_content() : std::string(part->get_text()));
}

// The members of a json or jsonb value, which must outlive it. It charges the work of finding them.
class MemberList {
 public:
  MemberList(const Call& call, const Value& value)
      : call_(call),
        document_(value.get_kind() == ValueKind::jsonb ? &value.get_document() : nullptr),
        view_(document_ != nullptr ? document_->get_text() : value.get_string()) {
    const auto* indexed = document_ != nullptr ? document_->find_indexed_members() : nullptr;
    if (indexed == nullptr) call.charge_bytes(view_.get_text().size());
    members_ = indexed;
  }

  JsonView get_view() const { return view_; }
  std::size_t size() const { return get_members().size(); }

  // The keys of jsonb are sorted by size first. Of the equal keys of json, the last counts.
  std::optional<JsonView> find_by_key(std::string_view key) const {
    if (view_.get_kind() != JsonKind::object) return std::nullopt;
    if (document_ != nullptr && members_ == nullptr) return view_.find_jsonb_member(key);
    const std::vector<JsonMember>& members = get_members();
    auto end = members.end();
    if (document_ != nullptr) {
      end = std::ranges::upper_bound(
          members, std::pair(key.size(), key), {}, [](const JsonMember& member) {
            return std::pair(member.key.size(), std::string_view(member.key));
          });
    } else {
      while (end != members.begin() && end[-1].key != key) --end;
    }
    if (end == members.begin() || end[-1].key != key) return std::nullopt;
    return end[-1].value;
  }

  // A negative `index` counts from the end.
  std::optional<JsonView> find_by_index(std::int64_t index) const {
    const std::vector<JsonMember>& members = get_members();
    if (index < 0) index += std::ssize(members);
    if (view_.get_kind() != JsonKind::array || index < 0 || index >= std::ssize(members))
      return std::nullopt;
    return members[index].value;
  }

  // As convert_part().
  Value extract_part(std::optional<JsonView> part, TypeId type) const {
    if (part && type == jsonb) return document_->extract_part(*part);
    if (part) call_.charge_bytes(part->get_text().size());
    return convert_part(part, type);
  }

 private:
  const std::vector<JsonMember>& get_members() const {
    if (members_ == nullptr) members_ = &(listed_members_ = view_.list_members());
    return *members_;
  }

  const Call& call_;
  const JsonbDocument* document_;  // Null for json.
  JsonView view_;
  mutable std::vector<JsonMember> listed_members_;
  mutable const std::vector<JsonMember>* members_;  // Null until they are listed.
};

Value get_field(const Call& call) {
  const MemberList members(call, call.get_value(0));
  return members.extract_part(members.find_by_key(call.get_string(1)), call.result_type);
}

Value get_json_element(const Call& call) {
  const MemberList members(call, call.get_value(0));
  // A jsonb scalar is an array of one element here.
  if (call.get_type(0).id == jsonb && !members.get_view().is_container() &&
      (call.get_integer(1) == 0 || call.get_integer(1) == -1)) {
    return convert_part(members.get_view(), call.result_type);
  }
  return members.extract_part(members.find_by_index(call.get_integer(1)), call.result_type);
}

// The path is one array, or all further arguments.
Value follow_path(const Call& call) {
  if (call.is_null(0)) return {};
  Row path;
  for (const Value* argument : call.arguments.subspan(1)) path.push_back(*argument);
  if (call.get_type(1).is_array()) path = call.get_array(1).elements;
  if (path.empty()) return convert_part(get_json_argument(call, 0), call.result_type);
  Value part = call.get_value(0);
  for (const Value& step : path) {
    if (part.is_null() || step.is_null()) return {};
    const MemberList members(call, part);
    std::int32_t index = 0;
    const bool is_index = members.get_view().get_kind() == JsonKind::array &&
                          absl::SimpleAtoi(step.get_string(), &index);
    part = members.extract_part(
        is_index ? members.find_by_index(index) : members.find_by_key(step.get_string()),
        &step == &path.back() ? call.result_type : call.get_type(0).id);
  }
  return part;
}

bool contains_json(const Call& call, JsonView document, JsonView pattern) {
  call.charge_bytes(document.get_text().size() + pattern.get_text().size());
  if (document.get_kind() != pattern.get_kind()) return false;
  if (!pattern.is_container()) {
    // Only numbers have several normalized texts, such as 1 and 1.0.
    return pattern.get_kind() == JsonKind::number
               ? compare_jsonb(document.get_text(), pattern.get_text()) == 0
               : document.get_text() == pattern.get_text();
  }
  // The keys of two objects have the same order. Those of an array are all empty.
  const bool is_object = pattern.get_kind() == JsonKind::object;
  JsonCursor member(document);
  for (JsonCursor expected(pattern); expected.advance();) {
    if (!is_object) member = JsonCursor(document);
    do {
      if (!member.advance()) return false;
    } while (member.get_quoted_key() != expected.get_quoted_key() ||
             !contains_json(call, member.get_value(), expected.get_value()));
  }
  return true;
}

template <std::size_t document_index>
Value test_containment(const Call& call) {
  const JsonView document = get_json_argument(call, document_index);
  const JsonView pattern = get_json_argument(call, 1 - document_index);
  if (document.get_kind() != JsonKind::array || pattern.is_container())
    return Value(contains_json(call, document, pattern));
  // At the top level, an array also contains each of its scalars.
  const std::string list = "[" + std::string(pattern.get_text()) + "]";
  return Value(contains_json(call, document, JsonView(list)));
}

// The keys of an object, or the strings of an array, or one string.
bool has_key(const Call& call, std::string_view key) {
  const JsonView document = get_json_argument(call, 0);
  call.charge_bytes(document.get_text().size());
  const auto is_key = [&](JsonView part) {
    return part.get_kind() == JsonKind::string && part.get_content() == key;
  };
  return is_key(document) || MemberList(call, call.get_value(0)).find_by_key(key) ||
         (document.get_kind() == JsonKind::array &&
          std::ranges::any_of(document.list_members(), is_key, &JsonMember::value));
}

template <bool needs_all>
Value test_keys(const Call& call) {
  for (const Value& key : call.get_array(1).elements) {
    if (!key.is_null() && has_key(call, key.get_string()) != needs_all) return Value(!needs_all);
  }
  return Value(needs_all);
}

JsonView get_container(const Call& call, JsonKind expected_kind) {
  const JsonView document = get_json_argument(call, 0);
  if (document.get_kind() != expected_kind) {
    throw_error(error_code::invalid_parameter_value, "expected a JSON {}, not a JSON {}",
                get_json_kind_name(expected_kind), get_json_kind_name(document.get_kind()));
  }
  return document;
}

// Returns the keys if `kind` is object, and the values as `value_type` unless that is unknown.
template <JsonKind kind, TypeId value_type>
Value list_cells(const Call& call) {
  Row cells;
  for (JsonMember& member : get_container(call, kind).list_members()) {
    if (kind == JsonKind::object) cells.emplace_back(std::move(member.key));
    if (value_type != unknown) cells.push_back(convert_part(member.value, value_type));
  }
  return make_array(std::move(cells));
}

Value count_elements(const Call& call) {
  get_container(call, JsonKind::array);
  return Value(MemberList(call, call.get_value(0)).size());
}

Value get_kind_name(const Call& call) {
  return Value(std::string(get_json_kind_name(get_json_argument(call, 0).get_kind())));
}

template <TypeId type>
void add_functions(std::vector<BuiltinFunction>& functions) {
  const auto choose = [](std::string_view json_name, std::string_view jsonb_name) {
    return type == json ? json_name : jsonb_name;
  };
  constexpr JsonKind object = JsonKind::object;
  constexpr JsonKind array = JsonKind::array;
  const std::string_view keys_name = choose("json_object_keys", "jsonb_object_keys");
  functions.insert(
      functions.end(),
      {
          skip_size_charge({"->", {type, text}, type, get_field}),
          skip_size_charge({"->", {type, integer}, type, get_json_element}),
          skip_size_charge({"->>", {type, text}, text, get_field}),
          skip_size_charge({"->>", {type, integer}, text, get_json_element}),
          skip_size_charge({"#>", {type, text_array}, type, follow_path}),
          skip_size_charge({"#>>", {type, text_array}, text, follow_path}),
          accept_any_count(
              {choose("json_extract_path", "jsonb_extract_path"), {type, text}, type, follow_path}),
          accept_any_count({choose("json_extract_path_text", "jsonb_extract_path_text"),
                            {type, text},
                            text,
                            follow_path}),
          skip_size_charge({choose("json_typeof", "jsonb_typeof"), {type}, text, get_kind_name}),
          skip_size_charge(
              {choose("json_array_length", "jsonb_array_length"), {type}, integer, count_elements}),
          return_set({keys_name, {type}, text_array, list_cells<object, unknown>},
                     {{keys_name, text}}),
          return_set(
              {choose("json_each", "jsonb_each"), {type}, text_array, list_cells<object, type>},
              {{"key", text}, {"value", type}}),
          return_set({choose("json_each_text", "jsonb_each_text"),
                      {type},
                      text_array,
                      list_cells<object, text>},
                     {{"key", text}, {"value", text}}),
          return_set({choose("json_array_elements", "jsonb_array_elements"),
                      {type},
                      text_array,
                      list_cells<array, type>},
                     {{"value", type}}),
          return_set({choose("json_array_elements_text", "jsonb_array_elements_text"),
                      {type},
                      text_array,
                      list_cells<array, text>},
                     {{"value", text}}),
      });
}

}  // namespace

std::vector<BuiltinFunction> get_json_query_functions() {
  std::vector<BuiltinFunction> functions = {
      {"@>", {jsonb, jsonb}, boolean, test_containment<0>},
      {"<@", {jsonb, jsonb}, boolean, test_containment<1>},
      {"?",
       {jsonb, text},
       boolean,
       [](const Call& call) { return Value(has_key(call, call.get_string(1))); }},
      {"?|", {jsonb, text_array}, boolean, test_keys<false>},
      {"?&", {jsonb, text_array}, boolean, test_keys<true>},
  };
  add_functions<json>(functions);
  add_functions<jsonb>(functions);
  return functions;
}

}  // namespace interlock::sql
