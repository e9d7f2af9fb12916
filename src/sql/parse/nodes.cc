#include "sql/parse/nodes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <cstdint>
#include <cstring>

#include "base/check.h"

namespace interlock::sql {
namespace {

// Returns the field of Node's oneof that is set, or nullptr.
const ProtobufCFieldDescriptor* find_active_field(const Node& node) {
  return protobuf_c_message_descriptor_get_field(&pg_query__node__descriptor, node.node_case);
}

std::string_view find_construct_name(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return "ARRAY";
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return "a subscript or field selection";
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return "COLLATE";
    case PG_QUERY__NODE__NODE_COMPOSITE_TYPE_STMT:
    case PG_QUERY__NODE__NODE_CREATE_ENUM_STMT:
      return "CREATE TYPE";
    case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
      return "CREATE SEQUENCE";
    case PG_QUERY__NODE__NODE_CREATE_TRIG_STMT:
      return "CREATE TRIGGER";
    case PG_QUERY__NODE__NODE_NAMED_ARG_EXPR:
      return "a named argument";
    case PG_QUERY__NODE__NODE_RANGE_TABLE_SAMPLE:
      return "TABLESAMPLE";
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      return "a row constructor outside a comparison";
    case PG_QUERY__NODE__NODE_TABLE_LIKE_CLAUSE:
      return "CREATE TABLE LIKE";
    default:
      return {};
  }
}

}  // namespace

void throw_unsupported(std::string_view construct) {
  throw_error(error_code::feature_not_supported, "{} is not supported", construct);
}

std::vector<std::string_view> get_strings(NodeList nodes) {
  std::vector<std::string_view> strings;
  for (const Node* node : nodes) strings.push_back(get_string(*node));
  return strings;
}

std::string_view get_object_name(NodeList qualified_name) {
  refuse_if(qualified_name.size() > 2, "a name qualified by a database");
  const std::string_view schema = get_string(*qualified_name.front());
  if (qualified_name.size() == 2 && schema != "public" && schema != "pg_catalog") {
    throw_error(error_code::invalid_schema_name, "schema \"{}\" does not exist", schema);
  }
  return get_string(*qualified_name.back());
}

QualifiedName get_qualified_name(NodeList names) {
  refuse_if(names.size() > 2, "a name qualified by a database");
  return {names.size() == 2 ? get_string(*names.front()) : "", get_string(*names.back())};
}

QualifiedName get_qualified_name(const PgQuery__RangeVar& relation) {
  refuse_if(is_set(relation.catalogname), "a name qualified by a database");
  return {relation.schemaname, relation.relname};
}

ProtobufCMessage& unpack_message(const ProtobufCMessageDescriptor& descriptor,
                                 std::string_view bytes, std::pmr::memory_resource& arena) {
  ProtobufCAllocator allocator{
      .alloc =
          [](void* resource, std::size_t size) {
            return static_cast<std::pmr::memory_resource*>(resource)->allocate(size);
          },
      .free = [](void*, void*) {},
      .allocator_data = &arena};
  ProtobufCMessage* message = protobuf_c_message_unpack(
      &descriptor, &allocator, bytes.size(), reinterpret_cast<const std::uint8_t*>(bytes.data()));
  CHECK(message != nullptr);
  return *message;
}

void visit_messages(const ProtobufCMessage& message,
                    absl::FunctionRef<void(const ProtobufCMessage&)> visitor) {
  visitor(message);
  const char* bytes = reinterpret_cast<const char*>(&message);
  for (const ProtobufCFieldDescriptor& field :
       std::span(message.descriptor->fields, message.descriptor->n_fields)) {
    if (field.type != PROTOBUF_C_TYPE_MESSAGE) continue;
    const char* quantifier = bytes + field.quantifier_offset;
    if ((field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0 &&
        *reinterpret_cast<const std::uint32_t*>(quantifier) != field.id)
      continue;
    using Members = const ProtobufCMessage* const*;
    std::span members(reinterpret_cast<Members>(bytes + field.offset), 1);
    if (field.label == PROTOBUF_C_LABEL_REPEATED) {
      members = {*reinterpret_cast<const Members*>(bytes + field.offset),
                 *reinterpret_cast<const std::size_t*>(quantifier)};
    }
    for (const ProtobufCMessage* member : members) {
      if (member != nullptr) visit_messages(*member, visitor);
    }
  }
}

int get_location(const Node& node) {
  const ProtobufCFieldDescriptor* active_field = find_active_field(node);
  if (active_field == nullptr) return -1;
  const ProtobufCFieldDescriptor* field = protobuf_c_message_descriptor_get_field_by_name(
      static_cast<const ProtobufCMessageDescriptor*>(active_field->descriptor), "location");
  if (field == nullptr) return -1;
  // Every member of the oneof is a pointer to a message.
  const char* message = reinterpret_cast<const char*>(node.list);
  std::int32_t location = 0;
  std::memcpy(&location, message + field->offset, sizeof(location));
  return location;
}

std::string describe_node(const Node& node) {
  if (const std::string_view name = find_construct_name(node); !name.empty()) {
    return std::string(name);
  }
  const ProtobufCFieldDescriptor* field = find_active_field(node);
  if (field == nullptr) return "an empty element";
  return absl::AsciiStrToUpper(
      absl::StrReplaceAll(field->name, {{"_stmt", ""}, {"_expr", ""}, {"_", " "}}));
}

}  // namespace interlock::sql
