#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "pgwire/client_stream.h"
#include "pgwire/message_reader.h"
#include "sql/plan/statement.h"
#include "sql/session/settings.h"
#include "sql/types/environment.h"

namespace interlock::pgwire {

// The format codes of a Bind message: none for all text, one for all values, or one for each.
class Formats {
 public:
  Formats() = default;
  explicit Formats(bool is_binary) : is_binary_{is_binary} {}
  // Throws Error.
  explicit Formats(MessageReader& reader);

  bool is_valid_for(std::size_t value_count) const {
    return is_binary_.size() <= 1 || is_binary_.size() == value_count;
  }
  bool is_binary(std::size_t index) const {
    return !is_binary_.empty() && is_binary_[is_binary_.size() == 1 ? 0 : index];
  }
  std::size_t size() const { return is_binary_.size(); }

 private:
  absl::InlinedVector<bool, 16> is_binary_;
};

// Writes NoData if the statement returns no rows.
void write_row_description(std::string& output, const sql::StatementDescription& description,
                           const Formats& formats);
void write_data_rows(ClientStream& stream, sql::RowPage rows,
                     const std::vector<sql::ResultColumn>& columns, const Formats& formats,
                     const sql::Settings& settings);
void write_command_complete(std::string& output, const sql::StatementDescription& description,
                            std::uint64_t row_count, std::string_view tag = {});

// Some consecutive rows of a page.
struct RowSlice {
  // Visits rows until `output` has grown by about a slice, and removes them from `unread`.
  template <typename Visitor>
  void visit_rows(const std::string& output, const Visitor& visitor) const {
    constexpr std::size_t slice_bytes = std::size_t{16} << 10;
    sql::Row row;
    for (const std::size_t end = output.size() + slice_bytes;
         !unread.empty() && output.size() < end;) {
      sql::consume_row(unread, row);
      visitor(row);
    }
  }

  std::string_view& unread;  // The rest of the page.
  bool is_first;
};

// Formats `rows` in slices as the client reads them, so that a large result neither occupies the
// gateway thread for long nor is buffered twice. There is at least one slice.
void stream_rows(ClientStream& stream, sql::RowPage rows,
                 std::function<void(std::string&, RowSlice)> write_slice);

}  // namespace interlock::pgwire
