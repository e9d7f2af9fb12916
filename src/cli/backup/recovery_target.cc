#include "cli/backup/recovery_target.h"

#include <absl/time/time.h>

#include <algorithm>

#include "base/error.h"
#include "cli/backup/archive_directory.h"
#include "cli/common/parallel.h"
#include "site/log_page.h"
#include "site/replicated_state.h"

// Only a cut at one timestamp is certain to be consistent, and logical clocks say little about the
// time of day: they jump in a failover and stand still in an outage, and during a partition each
// site's does so alone. So the cut lies below the first commit that is too late, and its time is
// that of the first commit that it omits.
namespace interlock::cli {
namespace {

// A commit record, or a closed timestamp. Each later commit of the site has a larger timestamp.
struct Event {
  bool is_commit = false;
  LogicalTime timestamp;
  // It happened between these times, which are equal since cluster version 3.
  WallTime earliest_time;
  WallTime latest_time;
};
using EventPredicate = absl::FunctionRef<bool(const Event&)>;

// Finds the events in consecutive pages of one site.
class EventReader {
 public:
  // Returns false if `visitor` did.
  bool visit_events(const proto::LogPage& page, EventPredicate visitor) {
    const WallTime received_time{Duration(page.received_time_us())};
    const auto visit = [&](bool is_commit, LogicalTime timestamp, std::int64_t time_us) {
      if (time_us != 0) earliest_time_ = WallTime(Duration(time_us));
      return timestamp == 0 || visitor({is_commit, timestamp, earliest_time_,
                                        time_us != 0 ? earliest_time_ : received_time});
    };
    if (page.start().history_id() != 0) history_id_ = page.start().history_id();
    for (const proto::LogPage::Entry& archived : page.entries()) {
      if (archived.payload().empty()) continue;
      google::protobuf::Arena arena;
      const auto& entry = *site::ReplicatedState::parse_entry(archived.payload(), arena);
      for (const proto::Record& record : entry.records()) {
        if (record.has_lineage()) history_id_ = site::to_history_id(record.lineage().site_id());
        if (!visit(true, record.commit().timestamp(), entry.proposal_time_us())) return false;
      }
      if (!visit(false, entry.closed_timestamp(), entry.proposal_time_us())) return false;
    }
    // Without the site's own times, only a page that reached the end of the log gives a lower
    // bound: it was requested after the previous one had arrived.
    if (!page.has_more()) earliest_time_ = std::max(earliest_time_, previous_received_time_);
    previous_received_time_ = received_time;
    return visit(false, page.closed_timestamp(), page.closed_time_us());
  }

  std::uint32_t get_history_id() const { return history_id_; }

 private:
  WallTime earliest_time_;
  WallTime previous_received_time_;
  std::uint32_t history_id_ = 0;
};

// One site's part of the search. Each step reads only the files around the target.
class SiteSearch {
 public:
  SiteSearch(const std::filesystem::path& directory, SiteId site, WallTime time)
      : directory_(directory), site_(site), time_(time) {}

  // Returns the first closed timestamp after the time, or else the last one.
  Event find_closing() {
    Event closing;
    visit_events(UINT64_MAX, [&](const Event& event) {
      if (!event.is_commit) closing = event;
      return closing.earliest_time <= time_;
    });
    return closing;
  }

  // Returns the largest closed timestamp, up to `timestamp`, that is below all later commits.
  LogicalTime limit_timestamp(LogicalTime timestamp) {
    LogicalTime closed_timestamp;
    visit_events(timestamp, [&](const Event& event) {
      if (!event.is_commit) closed_timestamp = std::max(closed_timestamp, event.timestamp);
      if (event.is_commit && event.latest_time > time_) {
        timestamp = std::min(timestamp, event.timestamp - 1);
      }
      return closed_timestamp < timestamp;
    });
    return std::min(timestamp, closed_timestamp);
  }

  // Returns a time up to which no commit of the site has a timestamp above `timestamp`.
  WallTime find_complete_time(LogicalTime timestamp) {
    WallTime complete_time;
    visit_events(timestamp, [&](const Event& event) {
      complete_time = event.earliest_time - 1us;
      return complete_time < time_ && (!event.is_commit || event.timestamp <= timestamp);
    });
    return std::min(complete_time, time_);
  }

  std::uint32_t get_history_id() const { return history_id_; }

 private:
  // Starts before both the time and `timestamp`.
  void visit_events(LogicalTime timestamp, EventPredicate visitor) {
    const auto can_start_at = [&](const proto::LogPage& page) {
      bool is_early = false;
      EventReader().visit_events(page, [&](const Event& event) {
        is_early = event.earliest_time == event.latest_time && event.latest_time <= time_ &&
                   event.timestamp <= timestamp && !event.is_commit;
        return event.is_commit;
      });
      return is_early;
    };
    EventReader reader;
    visit_archived_pages(directory_, site_, can_start_at, [&](const proto::LogPage& page) {
      return reader.visit_events(page, visitor);
    });
    history_id_ = reader.get_history_id();
  }

  const std::filesystem::path& directory_;
  const SiteId site_;
  const WallTime time_;
  std::uint32_t history_id_ = 0;
};

}  // namespace

WallTime parse_recovery_time(const std::string& text) {
  if (text == "latest") return WallTime::max();
  for (const char* format : {"%Y-%m-%d %H:%M:%E*S%Ez", "%Y-%m-%dT%H:%M:%E*S%Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      return WallTime(Duration(absl::ToUnixMicros(time)));
    }
  }
  throw_error(error_code::invalid_parameter_value,
              "--to-time is \"{}\", expected \"latest\" or a time with its UTC offset, such as "
              "\"2027-01-08 14:30:00+01\"",
              text);
}

std::string format_recovery_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%E6S+00",
                          absl::FromUnixMicros(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

RecoveryTarget find_recovery_target(const std::filesystem::path& archive_directory,
                                    SiteId site_count, WallTime time) {
  std::vector<SiteSearch> sites;
  for (SiteId site = 1; site <= site_count; ++site)
    sites.emplace_back(archive_directory, site, time);
  const auto search_sites = [&](auto step, auto... arguments) {
    std::vector<decltype((sites[0].*step)(arguments...))> results(sites.size());
    run_in_parallel(sites.size(), [&](std::size_t index) {
      results[index] = (sites[index].*step)(arguments...);
    });
    return results;
  };

  const std::vector<Event> closings = search_sites(&SiteSearch::find_closing);
  const auto earliest = std::ranges::min_element(closings, {}, &Event::earliest_time);
  const std::size_t earliest_site = earliest - closings.begin() + 1;
  if (earliest->earliest_time == WallTime()) {
    throw_error(error_code::invalid_parameter_value,
                "the archive \"{}\" has no state of site {} with a known time",
                archive_directory.native(), earliest_site);
  }
  if (time != WallTime::max() && earliest->earliest_time <= time) {
    Error error(error_code::invalid_parameter_value,
                fmt::format("--to-time is {}, but the archive \"{}\" of site {} ends at {}",
                            format_recovery_time(time), archive_directory.native(), earliest_site,
                            format_recovery_time(earliest->earliest_time - 1us)));
    error.hint = "Let the archive catch up, or restore its last state with --to-time latest.";
    throw error;
  }
  RecoveryTarget target{archive_directory};
  const std::vector<LogicalTime> limits = search_sites(
      &SiteSearch::limit_timestamp, std::ranges::max(closings, {}, &Event::timestamp).timestamp);
  const auto lowest_limit = std::ranges::min_element(limits);
  target.timestamp = *lowest_limit;
  if (time == WallTime::max()) target.shortest_site = SiteId(lowest_limit - limits.begin() + 1);
  target.time = std::ranges::min(search_sites(&SiteSearch::find_complete_time, target.timestamp));
  for (const SiteSearch& site : sites) target.history_ids.push_back(site.get_history_id());
  return target;
}

}  // namespace interlock::cli
