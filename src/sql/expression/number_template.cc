#include "sql/expression/number_template.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/types/text_format.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

enum class Symbol {
  literal,
  digit,
  zero,
  point,
  group,
  sign,
  minus,
  plus,
  plus_or_minus,
  brackets,
  ordinal,
  roman,
  unpadded,
  currency,
  shift,
  exponent,
  ignored
};

constexpr auto symbols = std::to_array<std::pair<std::string_view, Symbol>>({
    {"9", Symbol::digit},          {"0", Symbol::zero},     {".", Symbol::point},
    {"D", Symbol::point},          {",", Symbol::group},    {"G", Symbol::group},
    {"SG", Symbol::plus_or_minus}, {"SP", Symbol::ignored}, {"S", Symbol::sign},
    {"MI", Symbol::minus},         {"PL", Symbol::plus},    {"PR", Symbol::brackets},
    {"TH", Symbol::ordinal},       {"RN", Symbol::roman},   {"FM", Symbol::unpadded},
    {"L", Symbol::currency},       {"V", Symbol::shift},    {"EEEE", Symbol::exponent},
    {"B", Symbol::ignored},        {"C", Symbol::ignored},
});

struct NumberItem {
  Symbol symbol;
  std::string_view text;

  bool is_digit() const { return symbol == Symbol::digit || symbol == Symbol::zero; }
};

std::vector<NumberItem> split_number_template(std::string_view format) {
  std::vector<NumberItem> items;
  bool is_quoted = false;
  while (!format.empty()) {
    if (skip_prefix(format, "\"")) {
      is_quoted = !is_quoted;
      continue;
    }
    const auto* found = std::ranges::find_if(symbols, [&](const auto& entry) {
      return format.starts_with(entry.first) || format.starts_with(to_lower_case(entry.first));
    });
    if (is_quoted || found == symbols.end()) {
      if (format.size() > 1 && format.front() == '\\' && (is_quoted || format[1] == '"'))
        format.remove_prefix(1);
      items.push_back({Symbol::literal, consume_character(format)});
      continue;
    }
    items.push_back({found->second, format.substr(0, found->first.size())});
    format.remove_prefix(found->first.size());
  }
  return items;
}

class NumberFormatter {
 public:
  NumberFormatter(const Value& number, TypeId type, std::string_view format)
      : number_(number), type_(type), items_(split_number_template(format)) {
    for (const NumberItem& item : items_) add_item(item);
  }

  std::string format_number() {
    if (has_symbol(Symbol::exponent)) return format_scientific();
    if (!has_symbol(Symbol::roman)) choose_cells();
    for (const NumberItem& item : items_) {
      if (!item.is_digit() && item.symbol != Symbol::point) {
        output_ += format_symbol(item);
      } else if (!has_symbol(Symbol::roman)) {
        append_cell(item);
      }
    }
    // As in PostgreSQL, the text ends where the number has no further digit.
    return output_.substr(0, output_.find('\0'));
  }

 private:
  bool has_symbol(Symbol symbol) const { return (symbols_ >> static_cast<int>(symbol) & 1) != 0; }
  std::string_view get_padding() const { return has_symbol(Symbol::unpadded) ? "" : " "; }

  void add_item(const NumberItem& item) {
    using enum Symbol;
    const auto refuse_after = [&](std::initializer_list<Symbol> earlier) {
      if (std::ranges::none_of(earlier, std::bind_front(&NumberFormatter::has_symbol, this)))
        return;
      throw_error(error_code::syntax_error,
                  "\"{}\" conflicts with an earlier field of the template", item.text);
    };
    if (item.symbol != literal) refuse_after({exponent});
    switch (item.symbol) {
      case zero:
      case digit:
        refuse_after({brackets});
        if (item.symbol == zero && !has_symbol(point) && !first_zero_) first_zero_ = integer_width_;
        ++(item.symbol == digit && has_symbol(shift) ? shift_
           : has_symbol(point)                       ? scale_
                                                     : integer_width_);
        if (item.symbol == zero) last_zero_ = integer_width_ + scale_;
        is_sign_leading_ |= has_symbol(sign) && !has_symbol(point);
        break;
      case point:
        refuse_after({point, shift});
        break;
      case shift:
        refuse_after({point});
        break;
      case sign:
        refuse_after({sign, minus, plus, plus_or_minus, brackets});
        break;
      case minus:
      case plus:
      case plus_or_minus:
        refuse_after({sign});
        break;
      case brackets:
        refuse_after({sign, minus, plus, plus_or_minus});
        break;
      case exponent:
        refuse_after({unpadded, sign, minus, plus, plus_or_minus, brackets, roman, shift});
        break;
      default:
        break;
    }
    symbols_ |= 1U << static_cast<int>(item.symbol);
  }

  // Returns the number, times 10 to the power of `shift_`, with `scale` digits after the point.
  std::string format_fixed(int scale) const {
    if (type_ != TypeId::numeric) {
      double number = number_.get_double() * std::pow(10.0, shift_);
      if (type_ == TypeId::real) number = static_cast<float>(number);
      if (std::isfinite(number)) return fmt::format("{:.{}f}", number, scale);
      return std::isnan(number) ? "NaN" : number < 0 ? "-Infinity" : "Infinity";
    }
    Numeric number = number_.get_numeric();
    for (int count = 0; count < shift_; ++count) number = number * Numeric(10, 0);
    return format_text(Value(number.is_finite() ? number.rescale(scale) : number), type_, {});
  }

  // Gives cells_ one character for each digit and point of the template.
  void choose_cells() {
    integer_width_ += shift_;
    is_sign_leading_ |= shift_ != 0;
    if (type_ != TypeId::numeric) {
      const int precision = type_ == TypeId::real ? std::numeric_limits<float>::digits10
                                                  : std::numeric_limits<double>::digits10;
      const std::string whole = format_fixed(0);
      scale_ = std::clamp(
          precision - static_cast<int>(whole.size()) + (whole.starts_with('-') ? 1 : 0), 0, scale_);
    }
    cells_ = format_fixed(scale_);
    is_negative_ = std::erase(cells_, '-') != 0;
    first_digit_ = integer_width_ - static_cast<int>(std::min(cells_.find('.'), cells_.size()));
    if (first_digit_ < 0) {
      cells_ = std::string(integer_width_, '#') + '.' + std::string(scale_, '#');
      first_digit_ = 0;
    }
    cells_.insert(0, first_digit_, ' ');
    if (has_symbol(Symbol::unpadded) && has_symbol(Symbol::point) &&
        cells_.find('.') != cells_.npos) {
      last_cell_ = std::max(static_cast<int>(cells_.find_last_not_of('0')),
                            std::min(last_zero_, static_cast<int>(cells_.size()) - 1));
    }
    const bool has_positive_sign =
        !has_symbol(Symbol::unpadded) || has_symbol(Symbol::sign) || has_symbol(Symbol::plus);
    needs_sign_ = !has_symbol(Symbol::minus) && !has_symbol(Symbol::plus_or_minus) &&
                  (is_negative_ || has_positive_sign);
  }

  // The sign stands directly before the first digit or the point, unless a field positions it.
  void append_leading_sign() {
    if (!std::exchange(needs_sign_, false)) return;
    if (!has_symbol(Symbol::sign)) {
      output_ += is_negative_ ? (has_symbol(Symbol::brackets) ? "<" : "-") : get_padding();
    } else if (is_sign_leading_) {
      output_ += is_negative_ ? '-' : '+';
    }
  }

  void append_cell(const NumberItem& item) {
    const int index = cell_count_++;
    char cell = index < std::ssize(cells_) ? cells_[index] : '\0';
    if (cell == ' ' && first_zero_ && index >= *first_zero_) cell = '0';
    // A lone zero before the point is omitted, unless no digit follows.
    const bool ends_at_point = last_cell_ && cells_[*last_cell_] == '.';
    const bool is_lone_zero = index == first_digit_ && cell == '0' && !first_zero_ && scale_ != 0;
    if (is_lone_zero && !ends_at_point) cell = ' ';
    follows_digit_ = false;
    if (cell == ' ') {
      output_ += get_padding();
    } else if (index <= last_cell_.value_or(index) || item.symbol == Symbol::zero) {
      append_leading_sign();
      output_ += cell;
      follows_digit_ = cell != '.' && !is_lone_zero;
    }
    if (cell_count_ != integer_width_ + scale_ + (has_symbol(Symbol::point) ? 1 : 0)) return;
    if (has_symbol(Symbol::brackets)) output_ += is_negative_ ? ">" : get_padding();
    if (has_symbol(Symbol::sign) && !is_sign_leading_) output_ += is_negative_ ? '-' : '+';
  }

  std::string format_symbol(const NumberItem& item) const {
    switch (item.symbol) {
      case Symbol::literal:
        return std::string(item.text);
      case Symbol::group:
        return std::string(follows_digit_ ? "," : get_padding());
      case Symbol::minus:
        return std::string(is_negative_ ? "-" : get_padding());
      case Symbol::plus:
        return std::string(is_negative_ ? get_padding() : "+");
      case Symbol::plus_or_minus:
        return is_negative_ ? "-" : "+";
      case Symbol::currency:
        return " ";
      case Symbol::roman:
        return format_roman(item);
      case Symbol::ordinal:
        return is_negative_ || has_symbol(Symbol::point) || cells_.starts_with('#')
                   ? ""
                   : format_ordinal_suffix(cells_, item.text);
      default:
        return "";
    }
  }

  std::string format_roman(const NumberItem& item) const {
    constexpr std::size_t width = 15;
    int number = 0;
    const bool is_valid =
        absl::SimpleAtoi(format_fixed(0), &number) && number >= 1 && number <= 3999;
    std::string text = is_valid ? format_roman_numeral(number) : std::string(width, '#');
    if (item.text == "rn") text = to_lower_case(text);
    return has_symbol(Symbol::unpadded) ? text : fmt::format("{:>{}}", text, width);
  }

  std::string format_scientific() const {
    const bool is_numeric = type_ == TypeId::numeric;
    if (is_numeric ? !number_.get_numeric().is_finite() : !std::isfinite(number_.get_double())) {
      return ' ' + std::string(integer_width_, '#') + '.' + std::string(scale_ + 4, '#');
    }
    if (!is_numeric) return fmt::format("{: .{}e}", number_.get_double(), scale_);
    const Numeric& number = number_.get_numeric();
    const std::string digits = number.get_digits();
    const int exponent =
        number.is_zero() ? 0 : static_cast<int>(digits.size()) - 1 - number.get_scale();
    const Value mantissa =
        parse_text(fmt::format("{}e{}", digits, 1 - std::ssize(digits)), type_, {});
    return fmt::format("{}{}e{:+03}", number.get_sign() < 0 ? '-' : ' ',
                       format_text(Value(mantissa.get_numeric().rescale(scale_)), type_, {}),
                       exponent);
  }

  const Value& number_;
  TypeId type_;

  // The template.
  std::vector<NumberItem> items_;
  std::uint32_t symbols_ = 0;  // A bit for each Symbol.
  int integer_width_ = 0;
  int scale_ = 0;
  int shift_ = 0;
  std::optional<int> first_zero_;  // Before the point. This and the next are indexes of cells.
  int last_zero_ = 0;
  bool is_sign_leading_ = false;

  // The number.
  std::string cells_;  // A space is a leading zero.
  int first_digit_ = 0;
  std::optional<int> last_cell_;  // Set if trailing zeros are omitted.
  bool is_negative_ = false;

  // The output.
  std::string output_;
  int cell_count_ = 0;
  bool needs_sign_ = false;
  bool follows_digit_ = false;
};

}  // namespace

std::string format_with_template(const Value& number, TypeId type, std::string_view format) {
  return NumberFormatter(number, type, format).format_number();
}

std::string format_roman_numeral(std::int64_t number) {
  std::string text;
  for (const auto& [value, letters] : {std::pair{1000, "M"},
                                       {900, "CM"},
                                       {500, "D"},
                                       {400, "CD"},
                                       {100, "C"},
                                       {90, "XC"},
                                       {50, "L"},
                                       {40, "XL"},
                                       {10, "X"},
                                       {9, "IX"},
                                       {5, "V"},
                                       {4, "IV"},
                                       {1, "I"}}) {
    for (; number >= value; number -= value) text += letters;
  }
  return text;
}

std::string format_ordinal_suffix(std::string_view digits, std::string_view model) {
  if (model.empty() || digits.empty()) return "";
  constexpr auto suffixes = std::to_array<std::string_view>({"th", "st", "nd", "rd"});
  const bool is_teen = digits.size() > 1 && digits[digits.size() - 2] == '1';
  const std::string_view suffix =
      suffixes[is_teen || digits.back() < '0' || digits.back() > '3' ? 0 : digits.back() - '0'];
  return model == "TH" ? to_upper_case(suffix) : std::string(suffix);
}

}  // namespace interlock::sql
