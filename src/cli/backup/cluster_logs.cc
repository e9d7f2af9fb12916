#include "cli/backup/cluster_logs.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "cli/backup/archive_directory.h"
#include "cli/common/parallel.h"
#include "kv/site_calls.h"
#include "site/replicated_state.h"

namespace interlock::cli {
namespace {

constexpr Duration log_read_timeout = 2min;
constexpr Duration reader_removal_timeout = 5s;

bool is_at_position(const proto::LogPosition& left, const proto::LogPosition& right) {
  return left.index() == right.index() && left.term() == right.term();
}

}  // namespace

proto::SiteHistory read_site_history(const ClusterEndpoints& endpoints, SiteId site,
                                     Duration max_wait) {
  proto::SiteHistory history;
  try {
    const std::string text =
        SiteClient(endpoints, site, {}, max_wait).call_site(kv::site_call::read_site_history);
    if (std::string bytes; !absl::Base64Unescape(text, &bytes) || !parse_message(bytes, history))
      throw_error(error_code::protocol_violation, "the history of site {} is malformed", site);
  } catch (const Error& error) {
    if (error.code != error_code::undefined_function) throw;  // An earlier release lacks the call.
  }
  if (history.cluster_version() < to_integer(ClusterVersion::v5)) {
    throw_error(error_code::feature_not_supported,
                "this command needs cluster version 5, which is not active at site {}. It becomes "
                "active once every node of every site has been upgraded",
                site);
  }
  return history;
}

ClusterLogs::ClusterLogs(const ClusterEndpoints& endpoints,
                         std::vector<std::optional<proto::SiteHistory>> histories,
                         std::optional<std::filesystem::path> archive_directory)
    : endpoints_(endpoints),
      histories_(std::move(histories)),
      archive_directory_(std::move(archive_directory)),
      oldest_positions_(histories_.size()) {
  const auto is_archived = [&](SiteId site) {
    return std::filesystem::is_directory(*archive_directory_ / fmt::format("site{}", site));
  };
  if (archive_directory_ &&
      std::ranges::none_of(SiteSet::from_count(histories_.size()), is_archived)) {
    throw_error(error_code::invalid_parameter_value, "\"{}\" is not an archive",
                archive_directory_->native());
  }
  run_in_parallel(histories_.size(), [&](std::size_t index) {
    if (histories_[index])
      oldest_positions_[index] = create_follower(index + 1).find_start(true).start();
  });
}

ClusterLogs::~ClusterLogs() {
  for (SiteId site = 1; site <= histories_.size(); ++site) {
    try {
      if (!histories_[site - 1]) continue;
      SiteClient(endpoints_, site, {}, reader_removal_timeout)
          .call_site(kv::site_call::drop_log_reader, std::to_string(reader_id_));
    } catch (const std::exception& error) {
      std::fprintf(stderr, "warning: a site keeps its log for this command for 15 minutes: %s\n",
                   error.what());
    }
  }
}

LogFollower ClusterLogs::create_follower(SiteId site) const {
  return {{endpoints_, site, {}, log_read_timeout}, proto::LogReader::ANONYMOUS, reader_id_};
}

void ClusterLogs::check_archived_site(SiteId site, const proto::EntryPayload& entry) const {
  for (const proto::Record& record : entry.records()) {
    if (!histories_[site - 1] || !record.has_lineage() ||
        record.lineage().site_id() == histories_[site - 1]->lineage().site_id())
      continue;
    throw_error(error_code::invalid_parameter_value,
                "the archive \"{}\" of site {} is of another cluster, or from before the whole "
                "cluster was last restored",
                archive_directory_->native(), site);
  }
}

proto::LogPosition ClusterLogs::visit_archive(SiteId site, Visitor visitor) const {
  const std::optional<proto::SiteHistory>& history = histories_[site - 1];
  const std::vector<proto::RecoveryPoint> points =
      site::list_recovery_points(history ? history->point() : proto::RecoveryPoint());
  proto::LogPosition end;
  bool follows_gap = false;
  visit_readable_pages(*archive_directory_, site, [&](const proto::LogPage& page) {
    const proto::LogPosition* previous = &page.start();
    for (const proto::LogPage::Entry& entry : page.entries()) {
      const proto::LogPosition& position = entry.position();
      const bool is_lost = std::ranges::any_of(points, [&](const proto::RecoveryPoint& point) {
        return point.last_index() != 0 && position.term() < point.recovery_term() &&
               position.index() > point.last_index();
      });
      if (!is_lost) {
        if (history && position.index() > oldest_positions_[site - 1].index()) continue;
        follows_gap = follows_gap || !is_at_position(*previous, end);
        end = position;
      }
      previous = &position;
      if (entry.payload().empty()) continue;
      google::protobuf::Arena arena;
      const auto& payload = *site::ReplicatedState::parse_entry(entry.payload(), arena);
      check_archived_site(site, payload);
      visitor({position, payload, !is_lost && std::exchange(follows_gap, false), is_lost});
    }
  });
  return follows_gap ? proto::LogPosition() : end;
}

void ClusterLogs::visit_entries(SiteId site, Visitor visitor) const {
  const proto::LogPosition end =
      archive_directory_ ? visit_archive(site, visitor) : proto::LogPosition();
  if (!histories_[site - 1]) return;
  proto::LogPage page;
  *page.mutable_start() = oldest_positions_[site - 1];
  bool follows_gap = !is_at_position(page.start(), end);
  const ReaderProgress progress{page.start().index()};
  LogFollower follower = create_follower(site);
  // A busy site always has more, so the visit ends with the entries that were applied at its start.
  const std::uint64_t last_index =
      read_site_history(endpoints_, site, log_read_timeout).applied_index();
  while (make_end_position(page).index() < last_index) {
    page = follower.read_entries(make_end_position(page), progress);
    for (const proto::LogPage::Entry& entry : page.entries()) {
      if (entry.payload().empty()) continue;
      google::protobuf::Arena arena;
      visitor({entry.position(), *site::ReplicatedState::parse_entry(entry.payload(), arena),
               std::exchange(follows_gap, false)});
    }
  }
}

}  // namespace interlock::cli
