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
    cause_ =
        fmt::format("\"{:.80}\" in line {}, column {} needs", cell.text, cell.line, cell.column);
  }
  if (index == *index_) return;
  throw CsvError(
      cell.line, cell.column,
      fmt::format("\"{:.80}\" needs {} {}, but {} {}; a file must follow one convention", cell.text,
                  names_.option, names_.values[index], cause_, names_.values[*index_]));
}

std::size_t ConventionDetector::get_convention() const {
  if (!index_ && ambiguity_) throw CsvError(*ambiguity_);
  return index_.value_or(0);
}

}  // namespace interlock::cli
