#pragma once

#include <concepts>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/tagged_integer.h"
#include "kv/query_meter.h"
#include "sql/types/numeric.h"

namespace interlock::sql {

struct Interval {
  std::int32_t months = 0;
  std::int32_t days = 0;
  std::int64_t microseconds = 0;
};

// The text that PostgreSQL prints for a jsonb: sorted, unique keys and fixed spacing. See json.h.
struct Jsonb {
  std::string text;
};

// The lower case of a citext, a byte 0, and then its original text.
struct CaselessString {
  std::string forms;
};

struct Array;
class JsonbDocument;

enum class ValueKind {
  null,
  integer,
  floating,
  numeric,
  string,
  interval,
  jsonb,
  array,
  caseless_string
};

// A SQL value without its type. The kinds represent these types:
//   integer   boolean (0 or 1), smallint, integer, bigint, date (days from 2000-01-01), timestamp
//             and timestamptz (microseconds from 2000-01-01 00:00 UTC), time (from midnight),
//             oid, xid
//   floating  real, double precision
//   string    text, varchar, unknown, char (without trailing spaces), uuid (16 bytes),
//             name, "char", bytea, json, void (empty), bit, varbit
//   caseless_string  citext, which compares and is a key in lower case
//
// The trailing spaces of a char take no part in comparisons and keys. A char(n) has them from its
// type. A char without a length, such as the result of CASE, keeps their count in get_padding().
//
// Building or copying a value that may use the heap is a checkpoint of kv::QueryMeter.
class Value {
 public:
  Value() : integer_(0) {}  // NULL.
  template <std::integral T>
  explicit Value(T value) : integer_(static_cast<std::int64_t>(value)), kind_(ValueKind::integer) {}
  template <typename Tag, typename Integer>
  explicit Value(TaggedInteger<Tag, Integer> value) : Value(value.get_value()) {}
  explicit Value(double value) : double_(value), kind_(ValueKind::floating) {}
  explicit Value(Interval value) : interval_(value), kind_(ValueKind::interval) {}
  explicit Value(Numeric value);
  explicit Value(std::string value, std::uint32_t padding = 0);
  explicit Value(Jsonb value);
  explicit Value(Array value);
  explicit Value(CaselessString value);

  Value(const Value& other) : Value() { *this = other; }
  Value(Value&& other) noexcept : Value() { *this = std::move(other); }
  Value& operator=(const Value& other) {  // NOLINT(bugprone-unhandled-self-assignment)
    is_word() && other.is_word() ? copy_word(other) : copy_content(other);
    return *this;
  }
  Value& operator=(Value&& other) noexcept {
    is_word() && other.is_word() ? copy_word(other) : take_content(other);
    return *this;
  }
  ~Value() {
    if (!is_word()) clear();
  }

  ValueKind get_kind() const { return kind_; }
  bool is_null() const { return kind_ == ValueKind::null; }
  // False for NULL.
  bool is_true() const { return !is_null() && get_integer() != 0; }

  // These throw std::logic_error for a value of another kind.
  std::int64_t get_integer() const { return expect_kind(ValueKind::integer).integer_; }
  double get_double() const { return expect_kind(ValueKind::floating).double_; }
  const Numeric& get_numeric() const { return expect_kind(ValueKind::numeric).numeric_; }
  const std::string& get_string() const { return expect_kind(ValueKind::string).string_; }
  const std::string& get_caseless_forms() const {
    return expect_kind(ValueKind::caseless_string).string_;
  }
  std::string_view get_lower_case_string() const;
  std::string_view get_original_string() const;
  const Interval& get_interval() const { return expect_kind(ValueKind::interval).interval_; }
  const std::string& get_jsonb() const;
  const JsonbDocument& get_document() const { return *expect_kind(ValueKind::jsonb).document_; }
  const Array& get_array() const { return *expect_kind(ValueKind::array).array_; }

  std::uint32_t get_padding() const { return padding_; }  // Of a string.
  // Estimates the memory that the value uses besides sizeof(Value).
  std::size_t get_heap_bytes() const { return is_word() ? 0 : measure_content(); }

  void append_string(std::string_view suffix) {
    expect_kind(ValueKind::string);
    string_ += suffix;
  }
  // Replaces the element at `offset` of an array of one dimension, or appends one if `offset` is
  // its size. The array is copied only if another value shares it. Throws Error if it becomes too
  // large.
  void set_element(std::size_t offset, Value element);
  void set_integer(std::int64_t value) { *this = Value(value); }
  // Reuses the memory of a string that it holds.
  void set_string(std::string_view value);

 private:
  // Most values fit in one word and own nothing. Copying or destroying those takes no call, which
  // std::variant does not achieve.
  bool is_word() const { return kind_ <= ValueKind::floating; }
  void copy_word(const Value& other) {
    std::memmove(&integer_, &other.integer_, sizeof(integer_));
    kind_ = other.kind_;
  }
  void copy_content(const Value& other);
  void take_content(Value& other) noexcept;
  void clear() noexcept;
  std::size_t measure_content() const;

  const Value& expect_kind(ValueKind kind) const {
    if (kind_ != kind) [[unlikely]]
      throw_wrong_kind();
    return *this;
  }
  [[noreturn]] static void throw_wrong_kind();

  union {
    std::int64_t integer_;
    double double_;
    Numeric numeric_;
    std::string string_;
    Interval interval_;
    std::shared_ptr<const JsonbDocument> document_;
    std::shared_ptr<Array> array_;
  };
  ValueKind kind_ = ValueKind::null;
  std::uint32_t padding_ = 0;  // 0 unless it is a string.
};

using Row = std::vector<Value>;

Value make_caseless_string(std::string_view text);

// Returns an estimate of the memory that a Row with these values uses.
std::size_t estimate_row_bytes(std::span<const Value> row);

struct ArrayDimension {
  auto operator<=>(const ArrayDimension&) const = default;

  std::int32_t size = 0;
  std::int32_t lower_bound = 1;
};

inline constexpr std::size_t max_array_dimension_count = 6;
inline constexpr std::size_t max_array_element_count = std::size_t{1} << 22;

struct Array {
  std::vector<ArrayDimension> dimensions;  // Empty if `elements` is.
  Row elements;                            // The last dimension varies fastest.
  std::size_t heap_bytes = 0;              // Value maintains it.
};

// Returns an array of one dimension, or an empty one. Throws Error if it is too large.
Value make_array(Row elements, std::int32_t lower_bound = 1);
// Returns the array whose items are `arrays`, each of which is an array or NULL. Throws Error
// unless they have equal dimensions.
Value stack_arrays(std::span<const Value> arrays);
// Throws Error if an array with these counts would be too large.
void check_array_size(std::size_t element_count, std::size_t dimension_count = 1);

// Returns a negative number, zero or a positive number. The values must be of one kind or NULL.
// NULL equals NULL and follows every other value. Strings compare as bytes (the C collation).
int compare_values(const Value& left, const Value& right);

// Unlike compare_values(), it distinguishes 1.0 from 1.00. Copies of one value compare in O(1).
bool are_identical(const Value& left, const Value& right);

// Returns the length of `interval` in microseconds, with 30 days in a month.
__int128 get_interval_span(const Interval& interval);

struct SortKey {
  std::uint32_t column = 0;
  bool is_descending = false;
  bool is_nulls_first = false;
};

int compare_rows(std::span<const Value> left, std::span<const Value> right,
                 std::span<const SortKey> sort_keys);

}  // namespace interlock::sql
