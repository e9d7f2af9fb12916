#include "cli/import/convention_detector.h"

#include <fmt/format.h>

namespace interlock::cli {

void ConventionDetector::add_cell(const CsvCell& cell, const Readings& readings) {
  if (readings[0] && readings[1]) {
    if (index_ || ambiguity_ || readings[0] == readings[1]) return;
    ambiguity_.emplace(
        cell.line, cell.column,
        fmt::format("\"{0:.80}\" could be {1:.80} or {2:.80}; pass {3} {4} or {3} {5}", cell.text,
                    *readings[0], *readings[1], names_.option, names_.values[0], names_.values[1]));
    return;
  }
  const std::size_t index = readings[0] ? 0 : 1;
  if (!index_) {
    index_ = index;
    deciding_cell_ = cell;
  }
  if (index == *index_) return;
  const std::string cause =
      deciding_cell_ ? fmt::format("\"{:.80}\" in line {}, column {} needs", deciding_cell_->text,
                                   deciding_cell_->line, deciding_cell_->column)
                     : "the option is";
  throw CsvError(
      cell.line, cell.column,
      fmt::format("\"{:.80}\" needs {} {}, but {} {}; a file must follow one convention", cell.text,
                  names_.option, names_.values[index], cause, names_.values[*index_]));
}

std::size_t ConventionDetector::get_convention() const {
  if (!index_ && ambiguity_) throw CsvError(*ambiguity_);
  return index_.value_or(0);
}

}  // namespace interlock::cli
