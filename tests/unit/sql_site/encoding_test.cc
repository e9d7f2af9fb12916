#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>

#include "base/random.h"
#include "sql/execute/operation_format.h"
#include "sql/expression/row_id.h"
#include "sql/types/binary_format.h"
#include "sql/types/key_encoding.h"
#include "sql/types/row_encoding.h"
#include "sql/types/zone_database.h"
#include "unit/sql_site/test_site.h"

namespace interlock::sql {
namespace {

std::int64_t draw_integer(Random& random) {
  return static_cast<std::int64_t>(random.draw_bits()) >> random.draw_below(64);
}

Value draw_value(TypeId type, Random& random) {
  switch (type) {
    case TypeId::bigint:
      return Value(draw_integer(random));
    case TypeId::timestamptz:
      return Value(draw_integer(random) >> 6);
    case TypeId::date:
      return Value(draw_integer(random) >> 42);
    case TypeId::double_precision:
      return Value(random.draw_chance(0.1) ? -0.0 : std::bit_cast<double>(random.draw_bits()));
    case TypeId::numeric:
      return Value(Numeric(draw_integer(random), static_cast<int>(random.draw_below(12))) *
                   Numeric(random.draw_chance(0.3) ? draw_integer(random) : 10, 1));
    case TypeId::interval:
      return Value(Interval{static_cast<std::int32_t>(draw_integer(random) >> 40),
                            static_cast<std::int32_t>(draw_integer(random) >> 40),
                            draw_integer(random) >> 3});
    default: {
      std::string bytes(type == TypeId::uuid ? 16 : random.draw_below(4) * 31, 'a');
      for (char& byte : bytes) {
        byte = static_cast<char>(random.draw_below(3) + (type == TypeId::uuid ? -1 : 1));
        if (type == TypeId::uuid && random.draw_chance(0.3)) byte = 1;
      }
      return Value(bytes);
    }
  }
}

std::string encode_key_value(const Value& value) {
  std::string key;
  append_key_value(key, value);
  return key;
}

int get_sign(int order) { return (order > 0) - (order < 0); }

class EncodingTest : public testing::TestWithParam<TypeId> {
 protected:
  std::vector<Value> draw_values(std::size_t count) {
    std::vector<Value> values;
    while (values.size() < count) values.push_back(draw_value(GetParam(), random_));
    return values;
  }

  std::string format_value(const Value& value) { return format_text(value, GetParam()); }

 private:
  Random random_{1};
};

TEST_P(EncodingTest, KeyOrderIsValueOrderWhateverFollows) {
  std::vector<Value> values = draw_values(300);
  values.emplace_back();
  for (const Value& left : values) {
    for (const Value& right : values) {
      const int order = get_sign(compare_values(left, right));
      ASSERT_EQ(get_sign(encode_key_value(left).compare(encode_key_value(right))), order)
          << format_value(left) << " and " << format_value(right);
      if (order < 0) {
        ASSERT_LT(encode_key_value(left) + '\xff', encode_key_value(right));
      }
    }
  }
}

TEST_P(EncodingTest, KeyRestoresAnEqualValue) {
  for (const Value& value : draw_values(2000)) {
    const std::string key = encode_key_value(value) + "rest";
    std::string_view input = key;
    ASSERT_EQ(compare_values(consume_key_value(input), value), 0) << format_value(value);
    ASSERT_EQ(input, "rest");
  }
}

TEST_P(EncodingTest, RowRestoresTheValueAndRefusesTruncation) {
  for (const Value& value : draw_values(2000)) {
    std::string row;
    append_value(row, value);
    append_value(row, value);
    std::string_view input = row;
    skip_value(input);
    std::string_view truncated = input.substr(0, input.size() - 1);
    ASSERT_EQ(format_value(consume_value(input)), format_value(value));
    ASSERT_TRUE(input.empty());
    ASSERT_EQ(get_error_code([&] { consume_value(truncated); }), error_code::data_corrupted);
  }
}

TEST_P(EncodingTest, WireFormatsRestoreTheValue) {
  const Environment environment{*find_time_zone("europe/amsterdam")};
  for (const Value& value : draw_values(2000)) {
    std::string bytes;
    append_binary(bytes, value, GetParam());
    ASSERT_EQ(format_value(parse_binary(bytes, GetParam())), format_value(value));
    const std::string text = format_text(value, GetParam(), environment.time_zone);
    ASSERT_EQ(format_value(parse_text(text, GetParam(), environment)), format_value(value));
  }
}

INSTANTIATE_TEST_SUITE_P(AllKinds, EncodingTest,
                         testing::Values(TypeId::bigint, TypeId::timestamptz, TypeId::date,
                                         TypeId::double_precision, TypeId::numeric,
                                         TypeId::interval, TypeId::text, TypeId::uuid),
                         [](const auto& parameter) {
                           return std::string(get_type_info(parameter.param).catalog_name);
                         });

TEST(DiskFormatTest, BytesAreStable) {
  std::string key;
  std::string row;
  for (const Value& value : {Value(3), Value(1000), Value(-2), Value(std::string("ab")),
                             Value(Numeric(150, 2)), Value()}) {
    append_key_value(key, value);
    append_value(row, value);
  }
  const auto format_hex = [](const std::string& bytes) {
    return fmt::format("{:02x}",
                       fmt::join(std::vector<unsigned char>(bytes.begin(), bytes.end()), ""));
  };
  EXPECT_EQ(format_hex(key), "1b9103e817fec0616200b219313500fe");
  EXPECT_EQ(format_hex(row), "830203e801fe4261620a0202009600");
}

TEST(TextInputTest, RefusesInvalidUtf8) {
  for (const std::string_view text : {std::string_view("a\0b", 3),
                                      {"\x80"},
                                      {"\xc0\xaf"},
                                      {"\xe2\x82"},
                                      {"\xed\xa0\x80"},
                                      {"\xf4\x90\x80\x80"}}) {
    EXPECT_EQ(get_error_code([&] { parse_text(text, TypeId::text, {}); }), "22021");
    EXPECT_EQ(get_error_code([&] { parse_binary(text, TypeId::varchar); }), "22021");
  }
}

TEST(BinaryInputTest, RefusesWrongSizes) {
  for (const TypeId type : {TypeId::boolean, TypeId::integer, TypeId::numeric, TypeId::uuid}) {
    EXPECT_EQ(get_error_code([&] { parse_binary("abc", type); }), "22P03");
  }
}

TEST(TimeZoneTest, AcceptsItsOwnNamesAndRefusesPaths) {
  for (const char* name : {"UTC", "Asia/Kolkata", "-8", "UTC+05:30"}) {
    const TimeZone zone = *find_time_zone(name);
    EXPECT_EQ(find_time_zone(get_zone_name(zone)), zone) << name;
  }
  for (const char* name : {"", "/usr/share/zoneinfo/UTC", "../zoneinfo/UTC", "localtime", "nan"}) {
    EXPECT_FALSE(find_time_zone(name)) << name;
  }
}

TEST(RowIdTest, SimultaneousStatementsGenerateDisjointAscendingRanges) {
  std::vector<std::vector<std::string>> runs;
  for (const std::uint64_t seed : {0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f}) {
    Environment environment{.statement_timestamp = 1'000'000, .random_state = {seed, 1}};
    std::vector<std::string>& ids = runs.emplace_back();
    while (ids.size() < 50'000) ids.push_back(generate_row_id(environment).get_string());
    EXPECT_EQ(std::ranges::adjacent_find(ids, std::greater_equal()), ids.end());
  }
  EXPECT_TRUE(runs[0].back() < runs[1].front() || runs[1].back() < runs[0].front());
}

TEST(RowIdTest, GatewayPredictsTheIdsOfASite) {
  Environment environment{.statement_timestamp = 1'000'000};
  const Value first = predict_site_row_id(environment, 0);
  const Value second = predict_site_row_id(environment, 1);
  std::string encoded;
  encode_arguments({}, {}, {}, &environment, encoded);
  DecodedArguments arguments = decode_arguments(encoded, {}, nullptr);
  EXPECT_EQ(generate_row_id(arguments.environment).get_string(), first.get_string());
  EXPECT_EQ(generate_row_id(arguments.environment).get_string(), second.get_string());
}

}  // namespace
}  // namespace interlock::sql
