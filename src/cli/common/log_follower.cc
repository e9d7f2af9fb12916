#include "cli/common/log_follower.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "base/error.h"
#include "base/serialization.h"
#include "kv/site_calls.h"
#include "kv/write_batch.h"
#include "net/event_loop.h"
#include "node/threads.h"
#include "site/log_page.h"
#include "site/replicated_state.h"

namespace interlock::cli {
namespace {

constexpr std::size_t min_page_bytes = std::size_t{256} << 10;
constexpr std::size_t initial_page_bytes = std::size_t{2} << 20;
// The gateway repeats a call that takes much longer, and the page then travels twice.
constexpr Duration max_page_duration = 1s;
constexpr Duration release_interval = 500ms;

}  // namespace

LogFollower::LogFollower(SiteClient client, proto::LogReader::Kind kind, std::uint32_t reader_id)
    : client_(std::move(client)), page_bytes_(initial_page_bytes) {
  request_template_.set_session_id(node::generate_seed());
  request_template_.set_follows_sites(true);
  request_template_.mutable_reader()->set_kind(kind);
  request_template_.mutable_reader()->set_id(reader_id);
}

proto::LogPage LogFollower::read_page(proto::LogPageRequest& request) {
  while (true) {
    request.set_max_bytes(page_bytes_);
    if (request.has_copy()) request.mutable_copy()->set_max_bytes(page_bytes_);
    const TimePoint start_time = net::read_clock();
    const std::optional<std::string> text = client_.try_call(
        kv::site_call::read_log_page, absl::Base64Escape(serialize_message(request)));
    const Duration duration = net::read_clock() - start_time;
    if (duration > max_page_duration) page_bytes_ = std::max(page_bytes_ / 2, min_page_bytes);
    if (!text) continue;
    proto::LogPage page;
    if (std::string bytes; !absl::Base64Unescape(*text, &bytes) || !parse_message(bytes, page) ||
                           !site::decompress_page(page)) {
      throw_error(error_code::data_corrupted, "a log page of site {} is malformed",
                  client_.get_site());
    }
    if (duration < max_page_duration / 2 && (page.has_more() || !page.copy().next_key().empty())) {
      page_bytes_ = std::min(page_bytes_ * 2, site::max_log_page_bytes);
    }
    return page;
  }
}

proto::LogPageRequest LogFollower::make_request(const proto::LogPosition& position,
                                                const ReaderProgress& progress) const {
  proto::LogPageRequest request = request_template_;
  *request.mutable_position() = position;
  request.set_needed_index(progress.needed_index);
  request.set_read_timestamp(progress.held_timestamp);
  request.mutable_reader()->set_processed_time_us(progress.processed_time_us);
  return request;
}

proto::LogPage LogFollower::find_start(bool is_oldest) {
  proto::LogPageRequest request = request_template_;
  request.set_starts_at_oldest(is_oldest);
  return read_page(request);
}

proto::LogPage LogFollower::read_entries(const proto::LogPosition& position,
                                         const ReaderProgress& progress) {
  proto::LogPageRequest request = make_request(position, progress);
  proto::LogPage page = read_page(request);
  std::string prefix;
  // A new leader may not have applied the entry yet, and then sends none.
  while (page.is_partial() || (!prefix.empty() && page.entries().empty())) {
    if (page.is_partial()) prefix += page.entries(0).payload();
    request.set_offset(prefix.size());
    page = read_page(request);
  }
  if (!prefix.empty()) {
    std::string& payload = *page.mutable_entries(0)->mutable_payload();
    payload = std::move(prefix += payload);
  }
  return page;
}

void LogFollower::send_heartbeat(const proto::LogPosition& position,
                                 const ReaderProgress& progress) {
  proto::LogPageRequest request = make_request(position, progress);
  request.set_is_heartbeat(true);
  read_page(request);
}

// It is repeated, because a new leader may not have heard it.
void LogFollower::release_log(const std::stop_token& stop_token) {
  try {
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(release_interval))
      send_heartbeat({}, {site::released_index});
  } catch (const Error& error) {
    if (error.code != error_code::invalid_parameter_value && !stop_token.stop_requested()) throw;
  }
}

proto::LogPage LogFollower::copy_rows(const std::string& begin, LogicalTime timestamp) {
  proto::LogPageRequest request = request_template_;
  request.mutable_copy()->set_begin(begin);
  request.set_read_timestamp(timestamp);
  return read_page(request);
}

proto::LogPosition make_position(const proto::LogPage& page, const proto::LogPage::Entry& entry) {
  proto::LogPosition position = entry.position();
  position.set_history_id(page.start().history_id());
  position.set_checksum(site::compute_entry_checksum(entry.payload()));
  return position;
}

proto::LogPosition make_end_position(const proto::LogPage& page) {
  return page.entries().empty() ? page.start() : make_position(page, *page.entries().rbegin());
}

// It checks no version, so that an archiver can copy the entries of a later release.
std::int64_t find_end_time_us(const proto::LogPage& page) {
  proto::EntryPayload entry;
  if (page.closed_time_us() != 0 || page.entries().empty() ||
      !parse_message(page.entries().rbegin()->payload(), entry)) {
    return page.closed_time_us();
  }
  return entry.proposal_time_us();
}

LogicalTime find_commit_timestamp(const proto::LogPage& page, TransactionId id) {
  for (const proto::LogPage::Entry& entry : page.entries()) {
    if (entry.payload().empty()) continue;
    google::protobuf::Arena arena;
    for (const proto::Record& record :
         site::ReplicatedState::parse_entry(entry.payload(), arena)->records()) {
      if (record.commit().transaction_id() == to_integer(id)) return record.commit().timestamp();
    }
  }
  return 0;
}

std::optional<kv::Topology> find_written_topology(std::string_view writes) {
  std::optional<kv::Topology> topology;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::put && write.key == kv::topology_key)
      topology = kv::decode_topology(kv::parse_topology(write.value));
  });
  return topology;
}

std::uint32_t generate_reader_id() { return static_cast<std::uint32_t>(node::generate_seed()) | 1; }

}  // namespace interlock::cli
