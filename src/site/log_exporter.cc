#include "site/log_exporter.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <utility>

#include "base/ascii.h"
#include "base/serialization.h"
#include "site/change_filter.h"

namespace interlock::site {
namespace {

constexpr std::size_t max_page_bytes = std::size_t{2} << 20;
constexpr Duration reader_timeout = 10s;

}  // namespace

void LogExporter::read_page(std::string_view argument,
                            std::function<void(Result<std::string>)> on_page) {
  txn::LeaderContext& context = resources_.context;
  proto::LogPageRequest request;
  if (std::string bytes;
      !absl::Base64Unescape(to_absl(argument), &bytes) || !parse_message(bytes, request)) {
    return on_page(Error(error_code::invalid_parameter_value, "the page request is malformed"));
  }
  const auto page = std::make_shared<proto::LogPage>();
  Payloads payloads;
  if (request.has_position()) {
    const raft::Log& log = resources_.raft_log.get_log();
    const raft::LogPosition position{request.position().term(), request.position().index()};
    if (position.term > context.term) {
      return on_page(
          Error(error_code::serialization_failure,
                fmt::format("site {} has no entry of term {} yet", context.site, position.term)));
    }
    if (!log.contains(position)) {
      Error error(error_code::object_not_in_prerequisite_state,
                  fmt::format("the reader fell too far behind, or is of another cluster: site {} "
                              "has no log entry with index={} term={}, and keeps indexes {} to {}",
                              context.site, position.index, position.term, log.get_base_index(),
                              log.get_last_index()));
      error.hint = "Start again from the current state. raft.retained_log_mib keeps more log.";
      return on_page(std::move(error));
    }
    payloads = add_entries(request, *page);
  } else if (!request.has_copy()) {
    set_start(request, *page);
  }

  const auto text = std::make_shared<std::string>();
  context.run_in_background(
      txn::WorkKind::snapshot,
      [page, text, request, payloads = std::move(payloads), &rows = resources_.rows] {
        if (request.has_copy()) copy_rows(rows, request.copy(), *page->mutable_copy());
        std::size_t offset = request.offset();
        for (int index = 0; index < page->entries_size(); ++index, offset = 0) {
          const std::string& payload = *payloads[index];
          page->mutable_entries(index)->set_payload(
              payload.substr(std::min(offset, payload.size()), max_page_bytes));
        }
        *text = absl::Base64Escape(serialize_message(*page));
      },
      [text, on_page = std::move(on_page)] { on_page(std::move(*text)); });
}

void LogExporter::set_start(const proto::LogPageRequest& request, proto::LogPage& page) const {
  const raft::Log& log = resources_.raft_log.get_log();
  const LogIndex index = request.starts_at_oldest()
                             ? log.get_base_index()
                             : resources_.raft_log.get_status().applied_index;
  page.mutable_start()->set_term(log.get_term(index));
  page.mutable_start()->set_index(index);
  page.set_max_timestamp(resources_.versions.get_max_timestamp());
  for (const auto& [id, writes] : resources_.versions.get_prepares()) {
    page.add_prepared_ids(to_integer(id));
  }
  publisher_.record_position(request.reader_id(), index);
}

LogExporter::Payloads LogExporter::add_entries(const proto::LogPageRequest& request,
                                               proto::LogPage& page) {
  const TimePoint now = resources_.context.now;
  absl::erase_if(readers_, [&](const auto& entry) { return entry.second->expiry < now; });
  std::unique_ptr<Reader>& reader = readers_[request.reader_id()];
  if (!reader) reader = std::make_unique<Reader>(raft::LogCursor(resources_.raft_log.get_log()));
  reader->expiry = now + reader_timeout;
  publisher_.record_position(request.reader_id(), request.needed_index());

  *page.mutable_start() = request.position();
  const LogIndex applied_index = resources_.raft_log.get_status().applied_index;
  LogIndex index = request.position().index();
  Payloads payloads;
  for (std::size_t byte_count = 0; index < applied_index; ++index) {
    const raft::LogEntry* entry = reader->cursor.fetch_entry(index + 1);
    if (entry == nullptr) break;
    byte_count += raft::get_entry_size(*entry);
    if (byte_count > max_page_bytes && !payloads.empty()) break;
    payloads.push_back(entry->payload);
    proto::StreamPosition& position = *page.add_entries()->mutable_position();
    position.set_term(entry->term);
    position.set_index(index + 1);
    page.set_is_partial(payloads.size() == 1 &&
                        entry->payload->size() > request.offset() + max_page_bytes);
    if (page.is_partial()) break;
  }
  page.set_has_more(index < applied_index);
  if (index == applied_index) page.set_closed_timestamp(resources_.close_timestamp());
  return payloads;
}

}  // namespace interlock::site
