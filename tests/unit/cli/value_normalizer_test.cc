#include "cli/import/value_normalizer.h"

#include <gtest/gtest.h>

namespace interlock::cli {
namespace {

TEST(ValueNormalizerTest, ReadsNumbersThatHaveOneReading) {
  const std::vector<std::pair<std::string, std::string>> cases = {{"12", "12"},
                                                                  {"-12,5", "-12.5"},
                                                                  {"0,125", "0.125"},
                                                                  {"1234,567", "1234.567"},
                                                                  {"1.234", "1.234"},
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
    EXPECT_EQ(normalize_number(text, std::nullopt, false), expected);
  }
}

TEST(ValueNormalizerTest, NeedsTheDecimalMarkForAmbiguousNumbers) {
  EXPECT_THROW(normalize_number("1,234", std::nullopt, false), std::invalid_argument);
  EXPECT_THROW(normalize_number("1.234", std::nullopt, true), std::invalid_argument);
  EXPECT_EQ(normalize_number("1,234", '.', true), "1234");
  EXPECT_EQ(normalize_number("1,234", ',', true), "1.234");
  EXPECT_EQ(normalize_number("1.234", ',', false), "1234");
  EXPECT_THROW(normalize_number("1.5", ',', false), std::invalid_argument);
}

TEST(ValueNormalizerTest, RemovesOnlyZeroFractions) {
  EXPECT_EQ(remove_zero_fraction("120.00"), "120");
  EXPECT_EQ(remove_zero_fraction("120.10"), "120.10");
  EXPECT_EQ(remove_zero_fraction("100"), "100");
}

TEST(ValueNormalizerTest, ConvertsDatesWithoutGuessing) {
  EXPECT_EQ(normalize_date("31.12.2026 08:30", std::nullopt), "2026-12-31 08:30");
  EXPECT_EQ(normalize_date("12/31/2026", std::nullopt), "2026-12-31");
  EXPECT_EQ(normalize_date("2026/1/2", std::nullopt), "2026-01-02");
  EXPECT_EQ(normalize_date("1/2/2026", DateOrder::day_month_year), "2026-02-01");
  EXPECT_EQ(normalize_date("1/2/2026", DateOrder::month_day_year), "2026-01-02");
  EXPECT_THROW(normalize_date("1/2/2026", std::nullopt), std::invalid_argument);
  EXPECT_THROW(normalize_date("31/12/26", DateOrder::day_month_year), std::invalid_argument);
}

}  // namespace
}  // namespace interlock::cli
