#include "cli/import/value_normalizer.h"

#include <gtest/gtest.h>

namespace interlock::cli {
namespace {

TEST(ValueNormalizerTest, ReadsNumbersThatHaveOneReading) {
  const std::vector<std::pair<std::string, std::string>> cases = {{"12", "12"},
                                                                  {"-12,5", "-12.5"},
                                                                  {"0,125", "0.125"},
                                                                  {"1234,567", "1234.567"},
                                                                  {"1,234.50", "1234.50"},
                                                                  {"1.234,50", "1234.50"},
                                                                  {"1,234,567", "1234567"},
                                                                  {"1\u00A0234,5", "1234.5"},
                                                                  {"1'234", "1234"},
                                                                  {"\u22123", "-3"},
                                                                  {"1,5E+3", "1.5E+3"},
                                                                  {"1,23,4", "1,23,4"},
                                                                  {"twelve", "twelve"}};
  for (const auto& [text, expected] : cases) {
    const auto [with_point, with_comma] = read_number(text);
    EXPECT_TRUE(with_point || with_comma);
    EXPECT_EQ(with_point.value_or(expected), expected);
    EXPECT_EQ(with_comma.value_or(expected), expected);
  }
}

TEST(ValueNormalizerTest, ReadsNumbersWithEachDecimalMark) {
  EXPECT_EQ(read_number("1,234"), (Readings{"1234", "1.234"}));
  EXPECT_EQ(read_number("1.234"), (Readings{"1.234", "1234"}));
  EXPECT_EQ(read_number("1.5"), (Readings{"1.5", std::nullopt}));
}

TEST(ValueNormalizerTest, RemovesOnlyZeroFractions) {
  EXPECT_EQ(remove_zero_fraction("120.00"), "120");
  EXPECT_EQ(remove_zero_fraction("120.10"), "120.10");
  EXPECT_EQ(remove_zero_fraction("100"), "100");
}

TEST(ValueNormalizerTest, ReadsDatesInEachOrder) {
  EXPECT_EQ(read_date("31.12.2026 08:30"), (Readings{"2026-12-31 08:30", std::nullopt}));
  EXPECT_EQ(read_date("12/31/2026, 8:30 PM"), (Readings{std::nullopt, "2026-12-31 8:30 PM"}));
  for (const char* text : {"2026/1/2", "2026. 01. 02.", "2026-01-02"}) {
    EXPECT_EQ(read_date(text), (Readings{"2026-01-02", "2026-01-02"})) << text;
  }
  for (const char* text : {"1/2/2026", "1. 2. 2026", "01 02 2026", "1-2/2026", "1,\u00A02, 2026"}) {
    EXPECT_EQ(read_date(text), (Readings{"2026-02-01", "2026-01-02"})) << text;
  }
  for (const char* text : {"1 Feb 2026", "February 1, 2026", "20260201", "infinity"}) {
    EXPECT_EQ(read_date(text), (Readings{text, text}));
  }
}

TEST(ValueNormalizerTest, RefusesShortYears) {
  for (const char* text : {"31/12/26", "1 2 26", "01-Feb-26", "Feb 1, 26 08:30", "026-01-02"}) {
    EXPECT_THROW(read_date(text), std::invalid_argument) << text;
  }
}

}  // namespace
}  // namespace interlock::cli
