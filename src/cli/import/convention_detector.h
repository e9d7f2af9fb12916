#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "cli/import/csv_reader.h"
#include "cli/import/value_normalizer.h"

namespace interlock::cli {

struct CsvCell {
  std::size_t line = 0;
  std::string_view column;
  std::string_view text;
};

// Determines which of two conventions, such as the two date orders, all the cells of a file follow.
class ConventionDetector {
 public:
  struct Names {
    std::string_view option;
    std::array<std::string_view, 2> values;
  };

  // `chosen_index` is the convention that the user passed, if any.
  ConventionDetector(Names names, std::optional<std::size_t> chosen_index)
      : names_(names), index_(chosen_index) {}

  // Throws CsvError if `cell` contradicts the option or an earlier cell.
  void add_cell(const CsvCell& cell, const Readings& readings);
  // Returns the index of the file's convention. Throws CsvError if a cell has two readings, and
  // neither the option nor another cell selects one.
  std::size_t get_convention() const;

 private:
  Names names_;
  std::optional<std::size_t> index_;
  std::string cause_ = "the option is";  // Of `index_`, for an error message.
  std::optional<CsvError> ambiguity_;    // Of the first cell with two readings.
};

}  // namespace interlock::cli
