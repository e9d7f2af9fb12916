#include "cli/backup/recovery_target.h"

#include <absl/time/time.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "base/error.h"
#include "cli/backup/archive_directory.h"
#include "cli/backup/open_intents.h"
#include "cli/common/parallel.h"
#include "site/log_page.h"
#include "site/replicated_state.h"

// Only a cut at one timestamp is certain to be consistent, and logical clocks say little about the
// time of day: they jump in a failover and stand still in an outage, and during a partition each
// site's does so alone. So the cut lies below the first commit that is too late, and its time is
// that of the first commit that it omits.
namespace interlock::cli {
namespace {

// Orders one site's events: a log index, and the closed timestamp of a page that ends there.
using EventPosition = std::pair<std::uint64_t, std::uint64_t>;

// A commit record, or a closed timestamp.
struct Event {
  bool is_commit = false;
  LogicalTime timestamp;
  // Of a closed timestamp: each later commit of the site has a larger timestamp than this.
  LogicalTime resolved_timestamp;
  // It happened between these times. They differ before cluster version 3, and during a takeover.
  WallTime earliest_time;
  WallTime latest_time;
  EventPosition position;
};
using EventPredicate = absl::FunctionRef<bool(const Event&)>;

// Finds the events in consecutive pages of one site.
class EventReader {
 public:
  // `intents` are those that are open before the first page.
  explicit EventReader(OpenIntents intents = {}) : intents_(std::move(intents)) {}

  // Returns false if `visitor` did.
  bool visit_events(const proto::LogPage& page, EventPredicate visitor) {
    const WallTime received_time{Duration(page.received_time_us())};
    EventPosition position{page.start().index(), 0};
    Term term = page.start().term();
    const auto visit = [&](bool is_commit, LogicalTime timestamp, std::int64_t time_us) {
      const WallTime latest_time = time_us != 0 ? WallTime(Duration(time_us)) : received_time;
      // An inherited intent may have committed at any time since the last event of its epoch.
      if (time_us != 0 && !intents_.has_inherited_intent(term)) earliest_time_ = latest_time;
      return timestamp == 0 ||
             visitor({is_commit, timestamp, intents_.get_resolved_timestamp(timestamp),
                      earliest_time_, latest_time, position});
    };
    if (page.start().history_id() != 0) history_id_ = page.start().history_id();
    for (const proto::LogPage::Entry& archived : page.entries()) {
      position.first = archived.position().index();
      term = archived.position().term();
      if (archived.payload().empty()) continue;
      google::protobuf::Arena arena;
      const auto& entry = *site::ReplicatedState::parse_entry(archived.payload(), arena);
      for (const proto::Record& record : entry.records()) {
        if (record.has_lineage()) history_id_ = site::to_history_id(record.lineage());
        if (!visit(true, record.commit().timestamp(), entry.proposal_time_us())) return false;
        intents_.add_record(record);
      }
      if (!visit(false, entry.closed_timestamp(), entry.proposal_time_us())) return false;
    }
    // Without the site's own times, only a page that reached the end of the log gives a lower
    // bound: it was requested after the previous one had arrived.
    if (!page.has_more() && !intents_.has_inherited_intent(term))
      earliest_time_ = std::max(earliest_time_, previous_received_time_);
    previous_received_time_ = received_time;
    position.second = page.closed_timestamp();
    return visit(false, page.closed_timestamp(), page.closed_time_us());
  }

  std::uint32_t get_history_id() const { return history_id_; }
  OpenIntents& get_open_intents() { return intents_; }

 private:
  OpenIntents intents_;
  WallTime earliest_time_;
  WallTime previous_received_time_;
  std::uint32_t history_id_ = 0;
};

// Finds where a site's clock passed a time. A correction or a failover can set the clock back, so
// it may pass that time more than once.
class ClockHistory {
 public:
  explicit ClockHistory(WallTime time) : time_(time) {}

  // Takes all events of the site, in order.
  void add_event(const Event& event) {
    if (event.earliest_time > time_) {
      if (!crossing_) crossing_ = event.position;
      max_time_ = std::max(max_time_, event.earliest_time);
      return;
    }
    if (crossing_) {
      if (event.earliest_time != event.latest_time) return;
      max_backward_step_ = std::max(max_backward_step_, max_time_ - event.latest_time);
      if (event.latest_time < previous_time_) {
        // The later clock may be the wrong one, so its commits may have followed the time.
        if (event.is_commit) complete_time_ = std::min(complete_time_, event.latest_time - 1us);
        return;
      }
      // The times rise without the events since the crossing, so their clock was ahead.
      corrections_.push_back({*crossing_, event.position, previous_time_, event.latest_time});
      crossing_.reset();
    }
    previous_time_ = event.earliest_time;
  }

  // Gives an event whose clock was ahead the times of the events around that period.
  Event correct_times(Event event) const {
    for (const Correction& correction : corrections_) {
      if (event.earliest_time <= time_ || event.position < correction.first_position ||
          event.position > correction.last_position || !precedes_crossing(event)) {
        continue;
      }
      event.earliest_time = correction.earliest_time;
      event.latest_time = correction.latest_time;
    }
    return event;
  }

  bool precedes_crossing(const Event& event) const {
    return !crossing_ || event.position < *crossing_;
  }
  // No commit after the crossing has a time up to the result.
  WallTime get_complete_time() const { return complete_time_; }
  Duration get_max_backward_step() const { return max_backward_step_; }

 private:
  struct Correction {
    EventPosition first_position;
    EventPosition last_position;
    WallTime earliest_time;
    WallTime latest_time;
  };

  const WallTime time_;
  std::optional<EventPosition> crossing_;  // Of the first uncorrected event after the time.
  WallTime previous_time_;                 // Of the last event before the crossing.
  WallTime max_time_;
  WallTime complete_time_ = time_;
  Duration max_backward_step_{};
  std::vector<Correction> corrections_;
};

// One site's part of the search. Each step after the first reads only the files around the target.
class SiteSearch {
 public:
  SiteSearch(const std::filesystem::path& directory, SiteId site, WallTime time)
      : directory_(directory), site_(site), time_(time), clock_(time) {}

  // Returns how far the clock went back across the time. The later steps report the damage that
  // matters to them.
  Duration read_history() {
    EventReader reader;
    LogicalTime resolved_timestamp;
    const auto add_event = [&](const Event& event) {
      clock_.add_event(event);
      if (!event.is_commit) {
        resolved_timestamp = std::max(resolved_timestamp, event.resolved_timestamp);
      } else if (event.timestamp <= resolved_timestamp) {
        commits_without_intent_.push_back(event);
      }
      return true;
    };
    bool is_file_start = false;
    std::uint64_t end_index = 0;
    const auto add_page = [&](const proto::LogPage& page) {
      // The missing pages may have the outcomes of the open intents.
      if (page.start().index() != end_index) reader.get_open_intents() = {};
      end_index = page.start().index() + page.entries_size();
      if (std::exchange(is_file_start, false))
        initial_intents_[page.start().index()] = reader.get_open_intents();
      reader.visit_events(page, add_event);
    };
    visit_readable_pages(directory_, site_, add_page, [&] { is_file_start = true; });
    return clock_.get_max_backward_step();
  }

  // Returns the first closed timestamp after the time, or else the last one.
  Event find_closing() {
    Event closing;
    visit_events(UINT64_MAX, [&](const Event& event) {
      if (!event.is_commit) closing = event;
      return closing.earliest_time <= time_;
    });
    return closing;
  }

  // Returns the largest resolved timestamp, up to `timestamp`, that is below all later commits.
  LogicalTime limit_timestamp(LogicalTime timestamp) {
    for (const Event& commit : commits_without_intent_) {
      if (clock_.correct_times(commit).latest_time > time_)
        timestamp = std::min(timestamp, commit.timestamp - 1);
    }
    LogicalTime resolved_timestamp;
    visit_events(timestamp, [&](const Event& event) {
      if (!event.is_commit)
        resolved_timestamp = std::max(resolved_timestamp, event.resolved_timestamp);
      if (event.is_commit && event.latest_time > time_) {
        timestamp = std::min(timestamp, event.timestamp - 1);
      }
      return resolved_timestamp < timestamp;
    });
    return std::min(timestamp, resolved_timestamp);
  }

  // Returns a time up to which no commit of the site has a timestamp above `timestamp`.
  WallTime find_complete_time(LogicalTime timestamp) {
    WallTime complete_time;
    bool has_omitted_commit = false;
    visit_events(timestamp, [&](const Event& event) {
      const bool is_omitted = event.is_commit && event.timestamp > timestamp;
      if (!has_omitted_commit || (is_omitted && event.earliest_time <= complete_time))
        complete_time = event.earliest_time - 1us;
      has_omitted_commit = has_omitted_commit || is_omitted;
      return event.earliest_time <= time_;
    });
    return std::min(complete_time, clock_.get_complete_time());
  }

  std::uint32_t get_history_id() const { return history_id_; }

 private:
  EventReader make_reader(const proto::LogPage& first_page) const {
    const auto found = initial_intents_.find(first_page.start().index());
    return found == initial_intents_.end() ? EventReader() : EventReader(found->second);
  }

  // Starts before both the time and `timestamp`.
  void visit_events(LogicalTime timestamp, EventPredicate visitor) {
    const auto can_start_at = [&](const proto::LogPage& page) {
      bool is_early = false;
      make_reader(page).visit_events(page, [&](const Event& event) {
        is_early = event.earliest_time == event.latest_time && event.latest_time <= time_ &&
                   event.timestamp <= timestamp && !event.is_commit &&
                   clock_.precedes_crossing(event);
        return event.is_commit;
      });
      return is_early;
    };
    std::optional<EventReader> reader;
    visit_archived_pages(directory_, site_, can_start_at, [&](const proto::LogPage& page) {
      if (!reader) reader = make_reader(page);
      return reader->visit_events(
          page, [&](const Event& event) { return visitor(clock_.correct_times(event)); });
    });
    history_id_ = reader ? reader->get_history_id() : 0;
  }

  const std::filesystem::path& directory_;
  const SiteId site_;
  const WallTime time_;
  ClockHistory clock_;
  std::map<std::uint64_t, OpenIntents> initial_intents_;  // By the start index of each file.
  // Their intents precede the archive or a gap in it, so the resolved timestamps omit them.
  std::vector<Event> commits_without_intent_;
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
                                    SiteSet site_ids, WallTime time) {
  std::vector<SiteSearch> sites;
  const std::vector<SiteId> ids(site_ids.begin(), site_ids.end());
  sites.reserve(ids.size());
  for (const SiteId site : ids) sites.emplace_back(archive_directory, site, time);
  const auto search_sites = [&](auto step, auto... arguments) {
    std::vector<decltype((sites[0].*step)(arguments...))> results(sites.size());
    run_in_parallel(sites.size(), [&](std::size_t index) {
      results[index] = (sites[index].*step)(arguments...);
    });
    return results;
  };

  RecoveryTarget target{archive_directory};
  const std::vector<Duration> clock_steps = search_sites(&SiteSearch::read_history);
  const std::vector<Event> closings = search_sites(&SiteSearch::find_closing);
  const auto earliest = std::ranges::min_element(closings, {}, &Event::earliest_time);
  const SiteId earliest_site = ids[earliest - closings.begin()];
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
  const std::vector<LogicalTime> limits = search_sites(
      &SiteSearch::limit_timestamp, std::ranges::max(closings, {}, &Event::timestamp).timestamp);
  const auto lowest_limit = std::ranges::min_element(limits);
  target.timestamp = *lowest_limit;
  if (time == WallTime::max()) target.shortest_site = ids[lowest_limit - limits.begin()];
  target.time = std::ranges::min(search_sites(&SiteSearch::find_complete_time, target.timestamp));
  target.history_ids.resize(ids.back());
  target.backward_clock_steps.resize(ids.back());
  for (std::size_t index = 0; index < ids.size(); ++index) {
    target.history_ids[ids[index] - 1] = sites[index].get_history_id();
    target.backward_clock_steps[ids[index] - 1] = clock_steps[index];
  }
  return target;
}

}  // namespace interlock::cli
