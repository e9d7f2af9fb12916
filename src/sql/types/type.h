#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace interlock::sql {

// The values are PostgreSQL's type OIDs, and are part of the disk format.
enum class TypeId : std::uint32_t {
  boolean = 16,
  bytea = 17,
  single_byte_char = 18,
  name = 19,
  bigint = 20,
  smallint = 21,
  integer = 23,
  text = 25,
  oid = 26,
  xid = 28,  // Cluster version 5.
  json = 114,
  real = 700,
  double_precision = 701,
  character = 1042,
  varchar = 1043,
  date = 1082,
  time = 1083,
  timestamp = 1114,
  timestamptz = 1184,
  interval = 1186,
  numeric = 1700,
  uuid = 2950,
  jsonb = 3802,
  // Cluster version 5. See network_address.h and range.h.
  cidr = 650,
  inet = 869,
  int4range = 3904,
  numrange = 3906,
  tsrange = 3908,
  tstzrange = 3910,
  daterange = 3912,
  int8range = 3926,
  // Cluster version 5. A bit string is a string of the digits 0 and 1.
  bit = 1560,
  varbit = 1562,
  citext = 4002,  // Of the extension with that name. PostgreSQL has no fixed OID for it.
  // Those of the catalog. No table has them. See object_reference.h.
  int2vector = 22,
  oidvector = 30,
  numbered_element =
      4000,  // The record (x, n) of information_schema._pg_expandarray(), as an array.
  regproc = 24,
  regprocedure = 2202,
  regclass = 2205,
  regtype = 2206,
  regnamespace = 4089,
  regproc_array = 1008,
  regprocedure_array = 2207,
  regclass_array = 2210,
  regtype_array = 2211,
  regnamespace_array = 4090,
  // This and all greater values are valid only inside one process. See enum_type.h.
  first_user_type = 1 << 14,

  unknown = 705,  // A string literal, NULL or parameter whose type the context has yet to decide.
  // Only for the parameters and results of built-in functions. In one call, any_element and the
  // elements of any_array are converted to one type.
  any = 2276,
  any_array = 2277,
  any_element = 2283,

  // These two exist only at the gateway: see get_encoded_type().
  // The result of a function that returns nothing: an empty string or NULL. As the type of a
  // parameter, it is JDBC's placeholder for an OUT parameter of a call.
  void_type = 2278,
  // Text in place of a value that has another type in PostgreSQL, such as a pg_lsn or a
  // pg_node_tree. Clients see text. It is no exact match for a routine's text parameter, so that a
  // user's routine text(text) cannot take a call that PostgreSQL resolves as a cast.
  opaque_text = 194,

  boolean_array = 1000,
  bytea_array = 1001,
  single_byte_char_array = 1002,
  name_array = 1003,
  bigint_array = 1016,
  smallint_array = 1005,
  integer_array = 1007,
  text_array = 1009,
  oid_array = 1028,
  xid_array = 1011,
  json_array = 199,
  real_array = 1021,
  double_precision_array = 1022,
  character_array = 1014,
  varchar_array = 1015,
  date_array = 1182,
  time_array = 1183,
  timestamp_array = 1115,
  timestamptz_array = 1185,
  interval_array = 1187,
  numeric_array = 1231,
  uuid_array = 2951,
  jsonb_array = 3807,
  cidr_array = 651,
  inet_array = 1041,
  int4range_array = 3905,
  numrange_array = 3907,
  tsrange_array = 3909,
  tstzrange_array = 3911,
  daterange_array = 3913,
  int8range_array = 3927,
  bit_array = 1561,
  varbit_array = 1563,
  citext_array = 4003,
};

// PostgreSQL's typcategory.
enum class TypeCategory : char {
  array = 'A',
  bit_string = 'V',
  boolean = 'B',
  // PostgreSQL counts citext as a string. Here the values of all strings compare as text does.
  caseless_string = 'c',
  datetime = 'D',
  enumeration = 'E',
  network = 'I',
  object_reference = 'O',  // PostgreSQL counts these as numbers.
  number = 'N',
  pseudo = 'P',
  range = 'R',
  string = 'S',
  timespan = 'T',
  user_defined = 'U',
  unknown = 'X',
};

struct Type {
  constexpr Type(TypeId type_id = TypeId::unknown, std::int32_t type_modifier = -1)
      : id(type_id), modifier(type_modifier) {}

  bool operator==(const Type&) const = default;

  std::uint32_t get_oid() const;
  // An enum, or an array of one.
  bool is_user_defined() const { return id >= TypeId::first_user_type; }
  bool is_enum() const { return is_user_defined() && !is_array(); }
  bool is_object_reference() const;
  bool is_vector() const { return id == TypeId::int2vector || id == TypeId::oidvector; }
  bool has_modifier() const { return modifier >= 0; }
  bool is_integer() const {
    return id == TypeId::smallint || id == TypeId::integer || id == TypeId::bigint;
  }
  bool is_bit_string() const { return id == TypeId::bit || id == TypeId::varbit; }
  bool is_range() const;
  bool is_array() const;
  // Requires is_array(). The modifier of an array is that of its elements.
  Type get_element() const;

  // These require has_modifier().
  int get_max_length() const { return modifier - 4; }         // varchar(n), char(n)
  int get_precision() const { return (modifier - 4) >> 16; }  // numeric(p,s)
  int get_scale() const { return (((modifier - 4) & 0x7ff) ^ 0x400) - 0x400; }  // 11 bits, signed.

  // Of an interval: see find_interval_field(). -1 if there is no modifier.
  int get_field_mask() const { return modifier >> 16; }

  TypeId id;
  std::int32_t modifier;  // PostgreSQL's typmod; -1 means none.
};

struct TypeInfo {
  TypeId id;
  std::string_view name;          // The SQL name, such as "bigint".
  std::string_view catalog_name;  // pg_type.typname, such as "int8".
  std::int16_t size;              // pg_type.typlen.
  TypeCategory category;
  TypeId element = TypeId::unknown;  // Of an array.
  TypeId subtype = TypeId::unknown;  // Of a range.
};

std::span<const TypeInfo> get_type_infos();
const TypeInfo& get_type_info(TypeId id);
TypeId get_element_type(TypeId array);
TypeId get_range_subtype(TypeId range);
// Returns the type of the numbers, strings or times in `type`, which may be an array or a range.
TypeId get_scalar_type(TypeId type);
// Returns an array type itself. Throws Error if `element` has no array type.
TypeId get_array_type(TypeId element);
std::optional<TypeId> find_type_by_oid(std::uint32_t oid);
// Accepts the SQL names and catalog names of types. xid8 stands for bigint. It omits citext, whose
// name needs its extension.
std::optional<TypeId> find_type_by_name(std::string_view name);
// Returns the type that stands for `id` in stored definitions and in operations for sites. Its
// values have the same representation.
TypeId get_encoded_type(TypeId id);

// Returns `id` with the `modifiers` written in parentheses after its name. Throws Error.
Type make_type(TypeId id, std::span<const int> modifiers);

// Returns the name as format_type() prints it, such as "character varying(20)".
std::string format_type(Type type);
// The same for SQL text, in which "character" and "bit" would mean a length of 1.
std::string format_exact_type(Type type);

}  // namespace interlock::sql
