#include "kv/row_reads.h"

namespace interlock::kv {

void remove_later_keys(KeyRange& range, std::string_view key, ScanOrder order) {
  if (order == ScanOrder::ascending) {
    range.end.assign(key).push_back('\0');
  } else {
    range.begin = key;
  }
}

std::string find_key_after_rows(const RowReader& rows, const KeyRange& range,
                                std::uint64_t row_count) {
  std::string found_key = range.end;
  rows.scan_rows(range, ScanOrder::ascending, [&](std::string_view key, std::string_view) {
    if (row_count-- > 0) return true;
    found_key = key;
    return false;
  });
  return found_key;
}

}  // namespace interlock::kv
