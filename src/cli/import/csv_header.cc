#include "cli/import/csv_header.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace interlock::cli {
namespace {

constexpr std::string_view delimiters = ",;\t|";
constexpr int max_title_count = 10;

struct HeaderCandidate {
  char delimiter = ',';
  CsvRecord record;
  CsvPosition end;
  std::size_t value_count = 0;
  std::size_t match_count = 0;
};

std::string normalize_name(std::string_view name) {
  std::string normalized;
  for (const char character : trim_cell_text(name)) {
    if (absl::ascii_isspace(character) || absl::ascii_ispunct(character)) continue;
    normalized += absl::ascii_tolower(character);
  }
  return normalized;
}

// An exact match takes precedence over all others.
std::vector<ColumnDescription> find_columns(std::string_view name,
                                            std::span<const ColumnDescription> table_columns) {
  std::vector<ColumnDescription> matches;
  for (const ColumnDescription& column : table_columns) {
    if (column.name == name) return {column};
    if (normalize_name(column.name) == normalize_name(name)) matches.push_back(column);
  }
  return matches;
}

// Splits the record at `position` with the delimiter that yields the most column names.
HeaderCandidate read_candidate(std::string_view text, CsvPosition position,
                               std::span<const ColumnDescription> table_columns) {
  HeaderCandidate best;
  std::optional<CsvError> first_error;
  for (const char delimiter : delimiters) {
    HeaderCandidate candidate{delimiter};
    CsvReader reader(text, delimiter, position);
    try {
      if (!reader.read_record(candidate.record)) return {};
    } catch (const CsvError& error) {
      if (!first_error) first_error = error;
      continue;
    }
    candidate.end = reader.get_position();
    for (const CsvField& field : candidate.record.fields) {
      if (trim_cell_text(field.text).empty()) continue;
      ++candidate.value_count;
      if (!find_columns(field.text, table_columns).empty()) ++candidate.match_count;
    }
    if (candidate.match_count > best.match_count || best.value_count == 0) best = candidate;
  }
  if (best.value_count == 0) throw CsvError(first_error.value());
  return best;
}

std::string join_names(std::span<const ColumnDescription> columns) {
  std::vector<std::string_view> names;
  for (const ColumnDescription& column : columns) names.push_back(column.name);
  return fmt::to_string(fmt::join(names, ", "));
}

CsvLayout make_layout(const HeaderCandidate& header,
                      std::span<const ColumnDescription> table_columns,
                      std::span<const std::string> skipped_names) {
  const std::vector<CsvField>& fields = header.record.fields;
  CsvLayout layout{.delimiter = header.delimiter,
                   .is_header_quoted = true,
                   .has_space_after_delimiter =
                       fields.size() > 1 && std::all_of(fields.begin() + 1, fields.end(),
                                                        [](const CsvField& field) {
                                                          return field.text.starts_with(' ');
                                                        }),
                   .first_record = header.end};
  for (const CsvField& field : fields) {
    CsvColumn& column = layout.columns.emplace_back();
    const std::string name = unescape_field(field);
    column.is_skipped = std::ranges::count(skipped_names, normalize_name(name), normalize_name) > 0;
    if (column.is_skipped || trim_cell_text(name).empty()) continue;
    const auto make_error = [&](const std::string& problem) {
      return CsvError(header.record.position.line, std::to_string(layout.columns.size()),
                      fmt::format("the header \"{:.80}\" {}", name, problem));
    };
    const std::vector<ColumnDescription> matches = find_columns(name, table_columns);
    if (matches.empty()) {
      throw make_error(fmt::format("is not one of the columns {}; --skip-column leaves it out",
                                   join_names(table_columns)));
    }
    if (matches.size() > 1) throw make_error("could mean any of " + join_names(matches));
    if (std::ranges::count(layout.columns, matches.front(), &CsvColumn::target) > 0) {
      throw make_error("repeats the column " + matches.front().name);
    }
    column.target = matches.front();
    layout.is_header_quoted &= field.is_quoted;
  }
  if (std::ranges::none_of(layout.columns,
                           [](auto& column) { return column.target.has_value(); })) {
    throw CsvError(header.record.position.line, "", "every column is skipped");
  }
  return layout;
}

// One misspelled name should be reported, not make the record a title.
bool is_header(const HeaderCandidate& candidate) {
  return candidate.match_count >= std::clamp<std::size_t>(candidate.value_count - 1, 1, 2);
}

}  // namespace

CsvLayout read_header(std::string_view text, std::span<const ColumnDescription> table_columns,
                      std::span<const std::string> skipped_names) {
  const HeaderCandidate first = read_candidate(text, {}, table_columns);
  if (first.value_count == 0) throw CsvError(1, "", "the file has no header");
  HeaderCandidate candidate = first;
  for (int title_count = 0; title_count < max_title_count; ++title_count) {
    if (is_header(candidate) || candidate.value_count == 0) break;
    candidate = read_candidate(text, candidate.end, table_columns);
  }
  if (!is_header(candidate)) return make_layout(first, table_columns, skipped_names);

  // A title can equal the name of a column, and a value of one column can be a list of names.
  if (candidate.value_count == 1) {
    const HeaderCandidate next = read_candidate(text, candidate.end, table_columns);
    if (next.value_count > 1 && next.match_count == next.value_count) {
      throw CsvError(candidate.record.position.line, "",
                     "both this record and the next can be the header; remove this one if it is a "
                     "title, or quote the next if it is one value");
    }
  }

  // A record with as many values as the header may be data, so it is never skipped.
  CsvReader reader(text.substr(0, candidate.record.position.offset), candidate.delimiter);
  for (CsvRecord title; reader.read_record(title);) {
    const auto value_count = std::ranges::count_if(
        title.fields, [](const CsvField& field) { return !trim_cell_text(field.text).empty(); });
    if (std::cmp_greater_equal(value_count, std::max<std::size_t>(candidate.value_count, 2))) {
      throw CsvError(title.position.line, "", "this record precedes the header and is not a title");
    }
  }
  return make_layout(candidate, table_columns, skipped_names);
}

}  // namespace interlock::cli
