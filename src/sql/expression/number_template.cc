#include "sql/expression/number_template.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <utility>
#include <vector>

#include "base/ascii.h"
#include "base/error.h"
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
  unsupported
};

constexpr auto symbols = std::to_array<std::pair<std::string_view, Symbol>>({
    {"9", Symbol::digit},          {"0", Symbol::zero},           {".", Symbol::point},
    {"D", Symbol::point},          {",", Symbol::group},          {"G", Symbol::group},
    {"SG", Symbol::plus_or_minus}, {"S", Symbol::sign},           {"MI", Symbol::minus},
    {"PL", Symbol::plus},          {"PR", Symbol::brackets},      {"TH", Symbol::ordinal},
    {"RN", Symbol::roman},         {"FM", Symbol::unpadded},      {"L", Symbol::currency},
    {"V", Symbol::unsupported},    {"EEEE", Symbol::unsupported}, {"B", Symbol::unsupported},
    {"C", Symbol::unsupported},
});

struct Item {
  Symbol symbol;
  std::string_view text;

  bool is_digit() const { return symbol == Symbol::digit || symbol == Symbol::zero; }
};

std::vector<Item> split_template(std::string_view format) {
  std::vector<Item> items;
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
    if (found->second == Symbol::unsupported) {
      throw_error(error_code::feature_not_supported, "the template field \"{}\" is not supported",
                  found->first);
    }
    items.push_back({found->second, format.substr(0, found->first.size())});
    format.remove_prefix(found->first.size());
  }
  return items;
}

class NumberFormatter {
 public:
  NumberFormatter(const Numeric& number, std::string_view format) : items_(split_template(format)) {
    if (std::ranges::count(items_, Symbol::point, &Item::symbol) > 1)
      throw Error(error_code::syntax_error, "multiple decimal points");
    if (number.is_nan())
      throw Error(error_code::feature_not_supported, "to_char() of NaN is not supported");
    const auto point = std::ranges::find(items_, Symbol::point, &Item::symbol);
    integer_width_ = std::count_if(items_.begin(), point, std::mem_fn(&Item::is_digit));
    const auto scale =
        static_cast<int>(std::count_if(point, items_.end(), std::mem_fn(&Item::is_digit)));
    rounded_ = number.rescale(scale);
    choose_digits(scale);
    const auto first_digit = std::ranges::find_if(items_, &Item::is_digit);
    is_sign_leading_ =
        std::ranges::find(items_, Symbol::sign, &Item::symbol) < std::min(first_digit, point);
  }

  std::string format_number() {
    if (has_symbol(Symbol::roman)) return format_roman();
    for (const Item& item : items_) append_item(item);
    return output_;
  }

 private:
  bool has_symbol(Symbol symbol) const {
    return std::ranges::count(items_, symbol, &Item::symbol) > 0;
  }
  bool is_negative() const { return rounded_.get_sign() < 0; }
  std::string_view get_padding() const { return has_symbol(Symbol::unpadded) ? "" : " "; }

  // Gives digits_ one character for each digit of the template. A space is an omitted zero.
  void choose_digits(int scale) {
    const std::size_t width = integer_width_ + scale;
    digits_ = rounded_.is_finite() ? rounded_.get_digits() : "";
    if (rounded_.is_zero() && scale > 0) digits_.clear();
    // As in PostgreSQL, the zero before the point needs a digit of the template.
    if (!rounded_.is_finite() || digits_.size() > width || integer_width_ == 0) {
      digits_.assign(width, '#');
      return;
    }
    digits_.insert(0, std::max<std::int64_t>(scale - std::ssize(digits_), 0), '0');
    digits_.insert(0, width - digits_.size(), ' ');
    std::string forced_zeros;
    for (const Item& item : items_) {
      if (item.is_digit()) forced_zeros += item.text;
    }
    for (std::size_t index = forced_zeros.find('0'); index < integer_width_; ++index) {
      if (digits_[index] == ' ') digits_[index] = '0';
    }
    if (!has_symbol(Symbol::unpadded)) return;
    for (std::size_t index = width;
         index > integer_width_ && digits_[index - 1] == '0' && forced_zeros[index - 1] == '9';
         --index)
      digits_[index - 1] = ' ';
    if (integer_width_ > 0 && digits_.find_first_not_of(' ') == digits_.npos)
      digits_[integer_width_ - 1] = '0';
  }

  // The sign stands directly before the first digit or the point, unless a field positions it.
  void start_number() {
    if (std::exchange(has_started_, true)) return;
    if (has_symbol(Symbol::sign)) {
      if (is_sign_leading_) output_ += is_negative() ? '-' : '+';
    } else if (!has_symbol(Symbol::minus) && !has_symbol(Symbol::plus_or_minus)) {
      output_ += is_negative() ? (has_symbol(Symbol::brackets) ? "<" : "-") : get_padding();
    }
  }

  void append_digit() {
    const char digit = digits_[digit_index_++];
    if (digit == ' ') {
      output_ += get_padding();
    } else {
      start_number();
      output_ += digit;
    }
    if (digit_index_ < digits_.size()) return;
    if (has_symbol(Symbol::brackets)) output_ += is_negative() ? ">" : get_padding();
    if (has_symbol(Symbol::sign) && !is_sign_leading_) output_ += is_negative() ? '-' : '+';
  }

  void append_item(const Item& item) {
    if (item.is_digit()) return append_digit();
    if (item.symbol == Symbol::point) start_number();
    output_ += format_symbol(item);
  }

  std::string format_symbol(const Item& item) const {
    switch (item.symbol) {
      case Symbol::literal:
        return std::string(item.text);
      case Symbol::point:
        return has_symbol(Symbol::unpadded) && digits_.size() == integer_width_ ? "" : ".";
      case Symbol::group:
        return std::string(has_started_ ? "," : get_padding());
      case Symbol::minus:
        return std::string(is_negative() ? "-" : get_padding());
      case Symbol::plus:
        return std::string(is_negative() ? get_padding() : "+");
      case Symbol::plus_or_minus:
        return is_negative() ? "-" : "+";
      case Symbol::currency:
        return " ";
      case Symbol::ordinal:
        return is_negative() || has_symbol(Symbol::point) || digits_.starts_with('#')
                   ? ""
                   : format_ordinal_suffix(digits_, item.text);
      default:
        return "";
    }
  }

  std::string format_roman() const {
    constexpr std::size_t width = 15;
    const std::int64_t number = rounded_.rescale(0).get_coefficient().value_or(0);
    std::string text =
        number < 1 || number > 3999 ? std::string(width, '#') : format_roman_numeral(number);
    if (std::ranges::find(items_, Symbol::roman, &Item::symbol)->text == "rn")
      text = to_lower_case(text);
    return has_symbol(Symbol::unpadded) ? text : fmt::format("{:>{}}", text, width);
  }

  std::vector<Item> items_;
  Numeric rounded_;
  std::size_t integer_width_ = 0;
  bool is_sign_leading_ = false;
  std::string digits_;
  std::size_t digit_index_ = 0;
  bool has_started_ = false;
  std::string output_;
};

}  // namespace

std::string format_with_template(const Numeric& number, std::string_view format) {
  return NumberFormatter(number, format).format_number();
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
