#include "sql/recovery/recovery_report.h"

#include <array>

#include "base/big_endian.h"
#include "base/serialization.h"
#include "proto/recovery.pb.h"
#include "sql/catalog/recovery_keys.h"
#include "sql/types/row_encoding.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_report_detail_length = 1000;
constexpr std::size_t report_number_size = sizeof(std::uint64_t);

constexpr std::array report_kind_names = {"lost_log",         "lost_schema_change",  "saved_rows",
                                          "replicated_copy",  "duplicate_key",       "invalid_key",
                                          "sequence_skipped", "sequence_suspended",  "serving",
                                          "orphan_row",       "invalid_foreign_key", "finished"};
static_assert(report_kind_names.size() == static_cast<std::size_t>(ReportKind::finished) + 1);

}  // namespace

bool has_row_values(ReportKind kind) {
  return kind == ReportKind::duplicate_key || kind == ReportKind::orphan_row;
}

KeyValue encode_report_entry(std::string_view epoch, std::uint64_t entry_number, std::int64_t time,
                             const ReportEntry& entry) {
  proto::RecoveryReportEntry encoded;
  encoded.set_kind(report_kind_names.at(static_cast<std::size_t>(entry.kind)));
  encoded.set_time(time);
  encoded.set_site(entry.site);
  encoded.set_object_name(entry.object_name);
  encoded.set_recovered_table(entry.recovered_table);
  encoded.set_detail(
      entry.detail.substr(0, get_prefix_size(entry.detail, max_report_detail_length)));
  return {make_recovery_key(RecoveryRowKind::report_entry)
              .append(epoch.substr(0, report_number_size))
              .append(encode_version(entry_number)),
          serialize_message(encoded)};
}

Row decode_report_entry(const KeyValue& row) {
  const std::string_view numbers =
      std::string_view(row.key).substr(make_recovery_key(RecoveryRowKind::report_entry).size());
  proto::RecoveryReportEntry entry;
  if (numbers.size() != 2 * report_number_size || !parse_message(row.value, entry))
    throw_malformed_encoding();
  const auto decode_number = [&](std::size_t offset) {
    return Value(
        static_cast<std::int64_t>(load_big_endian(numbers.substr(offset, report_number_size))));
  };
  const auto make_text = [](const std::string& text) {
    return text.empty() ? Value() : Value(text);
  };
  return {decode_number(0),
          decode_number(report_number_size),
          Value(entry.time()),
          make_text(entry.kind()),
          entry.site() == 0 ? Value() : Value(std::int64_t{entry.site()}),
          make_text(entry.object_name()),
          make_text(entry.recovered_table()),
          make_text(entry.detail())};
}

}  // namespace interlock::sql
