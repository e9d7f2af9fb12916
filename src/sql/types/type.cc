#include "sql/types/type.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/error.h"
#include "sql/types/enum_type.h"
#include "sql/types/time_unit.h"

namespace interlock::sql {
namespace {

constexpr std::uint32_t max_builtin_oid = 4095;
constexpr int max_string_length = 10485760;
constexpr int max_numeric_precision = 1000;
constexpr int max_timestamp_precision = 6;

constexpr TypeInfo describe_array(TypeId id, std::string_view name, std::string_view catalog_name,
                                  TypeId element) {
  return {id, name, catalog_name, -1, TypeCategory::array, element};
}

constexpr TypeInfo describe_range(TypeId id, std::string_view name, TypeId subtype) {
  return {id, name, name, -1, TypeCategory::range, TypeId::unknown, subtype};
}

constexpr auto type_infos = std::to_array<TypeInfo>({
    {TypeId::boolean, "boolean", "bool", 1, TypeCategory::boolean},
    {TypeId::bytea, "bytea", "bytea", -1, TypeCategory::user_defined},
    {TypeId::single_byte_char, "\"char\"", "char", 1, TypeCategory::string},
    {TypeId::name, "name", "name", 64, TypeCategory::string},
    {TypeId::bigint, "bigint", "int8", 8, TypeCategory::number},
    {TypeId::smallint, "smallint", "int2", 2, TypeCategory::number},
    {TypeId::integer, "integer", "int4", 4, TypeCategory::number},
    {TypeId::text, "text", "text", -1, TypeCategory::string},
    {TypeId::oid, "oid", "oid", 4, TypeCategory::number},
    {TypeId::xid, "xid", "xid", 4, TypeCategory::user_defined},
    {TypeId::json, "json", "json", -1, TypeCategory::user_defined},
    {TypeId::real, "real", "float4", 4, TypeCategory::number},
    {TypeId::double_precision, "double precision", "float8", 8, TypeCategory::number},
    {TypeId::character, "character", "bpchar", -1, TypeCategory::string},
    {TypeId::varchar, "character varying", "varchar", -1, TypeCategory::string},
    {TypeId::date, "date", "date", 4, TypeCategory::datetime},
    {TypeId::time, "time without time zone", "time", 8, TypeCategory::datetime},
    {TypeId::timestamp, "timestamp without time zone", "timestamp", 8, TypeCategory::datetime},
    {TypeId::timestamptz, "timestamp with time zone", "timestamptz", 8, TypeCategory::datetime},
    {TypeId::interval, "interval", "interval", 16, TypeCategory::timespan},
    {TypeId::numeric, "numeric", "numeric", -1, TypeCategory::number},
    {TypeId::uuid, "uuid", "uuid", 16, TypeCategory::user_defined},
    {TypeId::jsonb, "jsonb", "jsonb", -1, TypeCategory::user_defined},
    {TypeId::unknown, "unknown", "unknown", -2, TypeCategory::unknown},
    {TypeId::any, "\"any\"", "any", 4, TypeCategory::pseudo},
    {TypeId::any_array, "anyarray", "anyarray", -1, TypeCategory::pseudo},
    {TypeId::any_element, "anyelement", "anyelement", 4, TypeCategory::pseudo},
    {TypeId::void_type, "void", "void", 4, TypeCategory::pseudo},
    // It follows text, so that find_type_by_name() never returns it.
    {TypeId::opaque_text, "text", "text", -1, TypeCategory::string},
    describe_array(TypeId::boolean_array, "boolean[]", "_bool", TypeId::boolean),
    describe_array(TypeId::bytea_array, "bytea[]", "_bytea", TypeId::bytea),
    describe_array(TypeId::single_byte_char_array, "\"char\"[]", "_char", TypeId::single_byte_char),
    describe_array(TypeId::name_array, "name[]", "_name", TypeId::name),
    describe_array(TypeId::bigint_array, "bigint[]", "_int8", TypeId::bigint),
    describe_array(TypeId::smallint_array, "smallint[]", "_int2", TypeId::smallint),
    describe_array(TypeId::integer_array, "integer[]", "_int4", TypeId::integer),
    describe_array(TypeId::text_array, "text[]", "_text", TypeId::text),
    describe_array(TypeId::oid_array, "oid[]", "_oid", TypeId::oid),
    describe_array(TypeId::xid_array, "xid[]", "_xid", TypeId::xid),
    describe_array(TypeId::json_array, "json[]", "_json", TypeId::json),
    describe_array(TypeId::real_array, "real[]", "_float4", TypeId::real),
    describe_array(TypeId::double_precision_array, "double precision[]", "_float8",
                   TypeId::double_precision),
    describe_array(TypeId::character_array, "character[]", "_bpchar", TypeId::character),
    describe_array(TypeId::varchar_array, "character varying[]", "_varchar", TypeId::varchar),
    describe_array(TypeId::date_array, "date[]", "_date", TypeId::date),
    describe_array(TypeId::time_array, "time without time zone[]", "_time", TypeId::time),
    describe_array(TypeId::timestamp_array, "timestamp without time zone[]", "_timestamp",
                   TypeId::timestamp),
    describe_array(TypeId::timestamptz_array, "timestamp with time zone[]", "_timestamptz",
                   TypeId::timestamptz),
    describe_array(TypeId::interval_array, "interval[]", "_interval", TypeId::interval),
    describe_array(TypeId::numeric_array, "numeric[]", "_numeric", TypeId::numeric),
    describe_array(TypeId::uuid_array, "uuid[]", "_uuid", TypeId::uuid),
    describe_array(TypeId::jsonb_array, "jsonb[]", "_jsonb", TypeId::jsonb),
    {TypeId::cidr, "cidr", "cidr", -1, TypeCategory::network},
    describe_array(TypeId::cidr_array, "cidr[]", "_cidr", TypeId::cidr),
    {TypeId::inet, "inet", "inet", -1, TypeCategory::network},
    describe_array(TypeId::inet_array, "inet[]", "_inet", TypeId::inet),
    {TypeId::bit, "bit", "bit", -1, TypeCategory::bit_string},
    describe_array(TypeId::bit_array, "bit[]", "_bit", TypeId::bit),
    {TypeId::varbit, "bit varying", "varbit", -1, TypeCategory::bit_string},
    describe_array(TypeId::varbit_array, "bit varying[]", "_varbit", TypeId::varbit),
    {TypeId::citext, "citext", "citext", -1, TypeCategory::caseless_string},
    describe_array(TypeId::citext_array, "citext[]", "_citext", TypeId::citext),
    describe_range(TypeId::int4range, "int4range", TypeId::integer),
    describe_array(TypeId::int4range_array, "int4range[]", "_int4range", TypeId::int4range),
    describe_range(TypeId::numrange, "numrange", TypeId::numeric),
    describe_array(TypeId::numrange_array, "numrange[]", "_numrange", TypeId::numrange),
    describe_range(TypeId::tsrange, "tsrange", TypeId::timestamp),
    describe_array(TypeId::tsrange_array, "tsrange[]", "_tsrange", TypeId::tsrange),
    describe_range(TypeId::tstzrange, "tstzrange", TypeId::timestamptz),
    describe_array(TypeId::tstzrange_array, "tstzrange[]", "_tstzrange", TypeId::tstzrange),
    describe_range(TypeId::daterange, "daterange", TypeId::date),
    describe_array(TypeId::daterange_array, "daterange[]", "_daterange", TypeId::daterange),
    describe_range(TypeId::int8range, "int8range", TypeId::bigint),
    describe_array(TypeId::int8range_array, "int8range[]", "_int8range", TypeId::int8range),
    describe_array(TypeId::int2vector, "int2vector", "int2vector", TypeId::smallint),
    describe_array(TypeId::numbered_element, "numbered_element", "numbered_element",
                   TypeId::integer),
    describe_array(TypeId::oidvector, "oidvector", "oidvector", TypeId::oid),
    {TypeId::regproc, "regproc", "regproc", 4, TypeCategory::object_reference},
    describe_array(TypeId::regproc_array, "regproc[]", "_regproc", TypeId::regproc),
    {TypeId::regprocedure, "regprocedure", "regprocedure", 4, TypeCategory::object_reference},
    describe_array(TypeId::regprocedure_array, "regprocedure[]", "_regprocedure",
                   TypeId::regprocedure),
    {TypeId::regclass, "regclass", "regclass", 4, TypeCategory::object_reference},
    describe_array(TypeId::regclass_array, "regclass[]", "_regclass", TypeId::regclass),
    {TypeId::regtype, "regtype", "regtype", 4, TypeCategory::object_reference},
    describe_array(TypeId::regtype_array, "regtype[]", "_regtype", TypeId::regtype),
    {TypeId::regnamespace, "regnamespace", "regnamespace", 4, TypeCategory::object_reference},
    describe_array(TypeId::regnamespace_array, "regnamespace[]", "_regnamespace",
                   TypeId::regnamespace),
});

void check_modifier(std::string_view description, int value, int min, int max) {
  if (value < min || value > max) {
    throw_error(error_code::invalid_parameter_value, "{} {} must be between {} and {}", description,
                value, min, max);
  }
}

}  // namespace

std::uint32_t Type::get_oid() const {
  if (id == TypeId::opaque_text) return static_cast<std::uint32_t>(TypeId::text);
  return is_user_defined() ? get_enum_oid(id) + (is_array() ? 1 : 0)
                           : static_cast<std::uint32_t>(id);
}

bool Type::is_object_reference() const {
  return get_type_info(id).category == TypeCategory::object_reference;
}

bool Type::is_range() const { return get_type_info(id).category == TypeCategory::range; }

bool Type::is_array() const { return get_type_info(id).category == TypeCategory::array; }

Type Type::get_element() const { return {get_element_type(id), modifier}; }

std::span<const TypeInfo> get_type_infos() { return type_infos; }

const TypeInfo& get_type_info(TypeId id) {
  if (Type(id).is_user_defined()) return get_user_type_info(id);
  static constexpr auto indexes_by_oid = [] {
    std::array<std::uint8_t, max_builtin_oid + 1> indexes{};
    for (std::size_t index = 0; index < type_infos.size(); ++index) {
      indexes[static_cast<std::uint32_t>(type_infos[index].id)] = index;
    }
    return indexes;
  }();
  const TypeInfo& info = type_infos[indexes_by_oid.at(static_cast<std::uint32_t>(id))];
  CHECK(info.id == id);
  return info;
}

TypeId get_element_type(TypeId array) { return get_type_info(array).element; }

TypeId get_range_subtype(TypeId range) { return get_type_info(range).subtype; }

TypeId get_scalar_type(TypeId type) {
  if (Type(type).is_array()) type = get_element_type(type);
  return Type(type).is_range() ? get_range_subtype(type) : type;
}

TypeId get_array_type(TypeId element) {
  // Unlike arrays, vectors do not stack: they would be the elements of a further type.
  if (Type(element).is_vector()) {
    throw_error(error_code::feature_not_supported, "an array of {} is not supported",
                format_type(element));
  }
  if (Type(element).is_array()) return element;
  if (element == TypeId::opaque_text) return TypeId::text_array;
  if (Type(element).is_user_defined()) return TypeId{static_cast<std::uint32_t>(element) + 1};
  const auto* info = std::ranges::find(type_infos, element, &TypeInfo::element);
  if (info == type_infos.end() || info->category != TypeCategory::array) {
    throw_error(error_code::undefined_object, "could not find array type for data type {}",
                format_type(element));
  }
  return info->id;
}

std::optional<TypeId> find_type_by_oid(std::uint32_t oid) {
  const auto* info = std::ranges::find(type_infos, TypeId{oid}, &TypeInfo::id);
  if (info == type_infos.end() || info->category == TypeCategory::pseudo ||
      info->id == TypeId::opaque_text) {
    return std::nullopt;
  }
  return info->id;
}

std::optional<TypeId> find_type_by_name(std::string_view name) {
  if (name == "xid8") return TypeId::bigint;
  for (const TypeInfo& info : type_infos) {
    if (info.category == TypeCategory::pseudo || get_scalar_type(info.id) == TypeId::citext)
      continue;
    if (info.name == name || info.catalog_name == name) return info.id;
  }
  return std::nullopt;
}

TypeId get_encoded_type(TypeId id) {
  return id == TypeId::void_type || id == TypeId::opaque_text ? TypeId::text : id;
}

Type make_type(TypeId id, std::span<const int> modifiers) {
  if (modifiers.empty()) return id;
  if (modifiers.size() > (id == TypeId::numeric ? 2 : 1) && id != TypeId::interval) {
    throw Error(error_code::invalid_parameter_value, "invalid type modifier");
  }
  switch (id) {
    case TypeId::character:
    case TypeId::varchar:
      check_modifier("string length", modifiers[0], 1, max_string_length);
      return {id, modifiers[0] + 4};
    case TypeId::bit:
    case TypeId::varbit:
      check_modifier("bit string length", modifiers[0], 1, max_string_length);
      return {id, modifiers[0]};
    case TypeId::numeric: {
      const int scale = modifiers.size() == 2 ? modifiers[1] : 0;
      check_modifier("NUMERIC precision", modifiers[0], 1, max_numeric_precision);
      check_modifier("NUMERIC scale", scale, -max_numeric_precision, max_numeric_precision);
      return {id, ((modifiers[0] << 16) | (scale & 0x7ff)) + 4};
    }
    case TypeId::time:
    case TypeId::timestamp:
    case TypeId::timestamptz: {
      const int precision = std::min(modifiers[0], max_timestamp_precision);
      check_modifier("TIMESTAMP precision", precision, 0, max_timestamp_precision);
      return {id, precision};
    }
    case TypeId::interval:
      if (modifiers.size() > 1 || !find_interval_field(modifiers[0])) {
        throw Error(error_code::feature_not_supported,
                    "an interval with a precision or a range of fields is not supported");
      }
      return {id, (modifiers[0] << 16) | 0xffff};
    default:
      throw_error(error_code::syntax_error, "type modifier is not allowed for type \"{}\"",
                  format_type(id));
  }
}

std::string format_type(Type type) {
  const std::string_view name = get_type_info(type.id).name;
  if (!type.has_modifier()) return std::string(name);
  if (type.is_array()) return format_type(type.get_element()) + "[]";
  switch (type.id) {
    case TypeId::bit:
    case TypeId::varbit:
      return fmt::format("{}({})", name, type.modifier);
    case TypeId::numeric:
      return fmt::format("numeric({},{})", type.get_precision(), type.get_scale());
    case TypeId::time:
    case TypeId::timestamp:
    case TypeId::timestamptz:
      return std::string(name).insert(name.find(' '), fmt::format("({})", type.modifier));
    case TypeId::interval:
      return fmt::format("interval {}", get_unit_name(*find_interval_field(type.get_field_mask())));
    default:
      return fmt::format("{}({})", name, type.get_max_length());
  }
}

std::string format_exact_type(Type type) {
  const Type element = type.is_array() ? type.get_element() : type;
  if (element != Type(TypeId::character) && element != Type(TypeId::bit)) return format_type(type);
  return std::string(element.id == TypeId::bit ? "\"bit\"" : "bpchar") +
         (type.is_array() ? "[]" : "");
}

}  // namespace interlock::sql
