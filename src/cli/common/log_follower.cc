#include "cli/common/log_follower.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

#include "base/error.h"
#include "base/serialization.h"
#include "base/time.h"
#include "kv/site_calls.h"
#include "node/threads.h"
#include "site/replicated_state.h"

namespace interlock::cli {
namespace {

constexpr Duration retry_interval = 250ms;
constexpr std::size_t copy_bytes = std::size_t{1} << 20;

}  // namespace

LogFollower::LogFollower(std::vector<std::string> connection_strings, SiteId site,
                         std::function<bool()> is_canceled)
    : connection_strings_(std::move(connection_strings)),
      site_(site),
      is_canceled_(std::move(is_canceled)),
      reader_id_(node::generate_seed()),
      connection_index_(site - 1) {}

proto::LogPage LogFollower::read_page(proto::LogPageRequest& request) {
  request.set_reader_id(reader_id_);
  const std::array parameters = {std::to_string(site_), std::string(kv::site_call::read_log_page),
                                 absl::Base64Escape(serialize_message(request))};
  for (bool has_failed = false;; has_failed = true) {
    try {
      if (!connection_) {
        connection_.emplace(connection_strings_[connection_index_ % connection_strings_.size()]);
      }
      std::string bytes;
      proto::LogPage page;
      if (!absl::Base64Unescape(connection_->execute("SELECT interlock_call_site($1, $2, $3, NULL)",
                                                     parameters)[0][0],
                                &bytes) ||
          !parse_message(bytes, page)) {
        throw_error(error_code::data_corrupted, "a log page of site {} is malformed", site_);
      }
      if (has_failed) fmt::print(stderr, "Site {} answers again.\n", site_);
      return page;
    } catch (const Error& error) {
      if (!is_transient_error(error) || is_canceled_()) throw;
      if (!has_failed) fmt::print(stderr, "Waiting for site {}: {}\n", site_, error.message);
    }
    connection_.reset();
    ++connection_index_;
    std::this_thread::sleep_for(retry_interval);
  }
}

proto::LogPage LogFollower::find_start(bool is_oldest) {
  proto::LogPageRequest request;
  request.set_starts_at_oldest(is_oldest);
  return read_page(request);
}

proto::LogPage LogFollower::read_entries(const proto::StreamPosition& position,
                                         LogIndex needed_index) {
  proto::LogPageRequest request;
  *request.mutable_position() = position;
  request.set_needed_index(needed_index);
  proto::LogPage page = read_page(request);
  std::string prefix;
  while (page.is_partial() || (!prefix.empty() && page.entries().empty())) {
    if (page.is_partial()) prefix += page.entries(0).payload();
    request.set_offset(prefix.size());
    page = read_page(request);
  }
  if (!prefix.empty()) page.mutable_entries(0)->mutable_payload()->insert(0, prefix);
  for (const proto::LogPage::Entry& entry : page.entries()) {
    if (entry.payload().empty()) continue;
    google::protobuf::Arena arena;
    page.set_closed_timestamp(
        std::max(page.closed_timestamp(),
                 site::ReplicatedState::parse_entry(entry.payload(), arena)->closed_timestamp()));
  }
  return page;
}

proto::CopyReply LogFollower::copy_rows(const std::string& begin) {
  proto::LogPageRequest request;
  request.mutable_copy()->set_begin(begin);
  request.mutable_copy()->set_max_bytes(copy_bytes);
  return read_page(request).copy();
}

const proto::StreamPosition& get_end_position(const proto::LogPage& page) {
  return page.entries().empty() ? page.start() : page.entries().rbegin()->position();
}

SiteId fetch_site_count(const std::string& connection_string) {
  return std::stoul(
      SqlConnection(connection_string).execute("SELECT interlock_site_count()")[0][0]);
}

}  // namespace interlock::cli
