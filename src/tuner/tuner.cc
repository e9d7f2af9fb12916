#include "tuner/tuner.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "kv/text_table.h"
#include "tuner/search_space.h"

namespace interlock::tuner {
namespace {

using Change = proto::TableChange;
using proto::Trial;

constexpr double min_pinned_timeout_ms = 0.1;
constexpr double max_pinned_timeout_ms = 25'000;
constexpr double max_backoff_factor = 20;

// A window that ends later than this shows that the process was paused.
constexpr Duration max_timer_delay = 1s;
// With fewer, the load does not need the sites that are unreachable.
constexpr double outage_aborts_per_commit = 0.01;
// A few clients that conflict are no load to learn from.
constexpr double min_in_flight_count = 5;
// With fewer, no table that was measured beats the default one, so trials could only cost.
constexpr double congested_timeouts_per_commit = 0.03;

// A step that changes fewer of the lock waits has no effect that a trial could measure.
constexpr double min_affected_wait_share = 0.03;

// The falling table is for transactions of one round that mostly abort. Under lighter contention it
// gains nothing, and beside a saturated row it loses.
constexpr double max_falling_rounds_per_commit = 1.5;
constexpr double min_falling_timeouts_per_commit = 1;

// A trial may cost commits, which a cluster that is catching up after a fault cannot spare, unless
// timeouts are what holds it back.
constexpr Duration fault_recovery_duration = 30s;
constexpr double urgent_timeouts_per_commit = 0.5;

// Longer than the pause that a schema change causes, so that its job still sees the load.
constexpr Duration commit_rate_window = 3s;
constexpr Duration min_steady_duration = 4s;
constexpr Duration max_baseline_duration = 10s;
// The table runs at least this long after a candidate has lost.
constexpr Duration recovery_duration = 8s;
// The queue on a saturated row keeps a candidate's loss for far longer than the trial. So the next
// step waits until the score is back within this margin, or for this long.
constexpr double recovery_margin = 0.02;
constexpr Duration recovery_timeout = 60s;
constexpr Duration min_measure_duration = 2 * window_duration;
// A trial whose outcome has not arrived by then has lost its proposer.
constexpr Duration outcome_timeout = max_trial_duration + 3s;
// A shorter load may end before the trial of the default table does.
constexpr Duration min_reviewable_load_duration = 30s;
// Longer than that, so that the start of one lasting load expires no table.
constexpr Duration max_unreviewed_duration = 40s;
// In each window. Sites thus take turns.
constexpr double proposal_probability = 0.5;

TimeoutsMs make_initial_table(const TunerOptions& options) {
  TimeoutsMs table = default_timeouts_ms;
  if (options.initial_timeout_ms) table.fill(*options.initial_timeout_ms);
  return table;
}

// The first third of a table's time shows mostly the queues that the previous table left.
TimePoint skip_transient(TimePoint start_time, TimePoint now) {
  return start_time + (now - start_time) / 3;
}

// Orders the proposals of different sites by their importance.
Duration get_proposal_delay(const Change& change) {
  if (is_search_step(change)) return 3s;
  return is_balancing(change) ? 1s : 0s;
}

}  // namespace

Tuner::Tuner(const TunerOptions& options, SiteId site, SiteSet sites,
             const proto::TunerState& state, std::uint64_t seed, TimePoint now)
    : options_(options),
      site_(site),
      sites_(sites),
      random_(seed),
      now_(now),
      table_(make_initial_table(options)),
      is_pinned_(state.is_pinned()),
      last_applied_trial_(state.last_applied_trial()),
      meter_(now),
      stall_detector_(now),
      window_end_time_(now + window_duration),
      steady_start_time_(now),
      load_start_time_(now),
      last_trial_number_(last_applied_trial_),
      log_(site) {
  // With the tuner off, the setting takes precedence over what was learned before.
  if (!state.timeouts_ms().empty() && (is_pinned_ || options.mode != TunerMode::off)) {
    replace_table(make_table(state.timeouts_ms()), "restart", "table of the previous leader");
    is_state_dirty_ = false;
  }
  update_active_table();
}

void Tuner::record_attempt_start(TimePoint now, Duration retry_delay) {
  // A longer delay belongs mostly to windows that have been reported.
  meter_.record_start(now, std::min(retry_delay, window_duration));
}

void Tuner::record_attempt_end(TimePoint now, AttemptOutcome outcome, std::uint32_t round_count,
                               std::uint32_t lock_count) {
  meter_.record_end(now, outcome, round_count, lock_count);
}

void Tuner::receive_message(TimePoint now, SiteId source, const proto::TunerMessage& message) {
  if (!message.has_report() || !sites_.contains(source)) return;
  now_ = now;
  record_report(source, message.report());
  if (message.report().has_trial() && is_cooperating()) {
    follow_trial(source, message.report().trial());
  }
}

void Tuner::set_sites(SiteSet sites) {
  if (std::exchange(sites_, sites) == sites) return;
  is_window_disturbed_ = true;
  unreachable_sites_ = unreachable_sites_ & sites;
  std::erase_if(reports_, [&](const auto& entry) {
    return entry.first != site_ && !sites.contains(entry.first);
  });
}

void Tuner::set_site_reachable(SiteId site, bool is_reachable) {
  if (!sites_.contains(site) || unreachable_sites_.contains(site) != is_reachable) return;
  is_window_disturbed_ = true;
  is_reachable ? unreachable_sites_.erase(site) : unreachable_sites_.insert(site);
}

TunerOutput Tuner::advance_time(TimePoint now, const WaitHistogram& waits) {
  now_ = now;
  TunerOutput output;
  if (now >= window_end_time_) {
    proto::TunerReport report = finish_window();
    if (trial_)
      evaluate_trial(*trial_);
    else if (is_learning())
      propose_trial(waits);
    describe_table(report);
    if (proposed_trial_) {
      *report.mutable_trial() = *proposed_trial_;
    } else if (!trial_ && is_cooperating()) {
      // The last proposer may have lost its leader, whose successor must not use the number again.
      report.mutable_trial()->set_number(last_trial_number_);
      report.mutable_trial()->set_outcome(Trial::DISCARDED);
    }
    *output.broadcast.emplace().mutable_report() = std::move(report);
  }
  if (std::exchange(is_state_dirty_, false)) {
    proto::TunerState& state = output.state.emplace();
    state.mutable_timeouts_ms()->Add(table_.begin(), table_.end());
    state.set_is_pinned(is_pinned_);
    state.set_last_applied_trial(last_applied_trial_);
  }
  return output;
}

TimePoint Tuner::get_next_deadline() const {
  return is_state_dirty_ ? TimePoint{} : window_end_time_;
}

Duration Tuner::get_retry_backoff() const {
  if (!options_.retry_backoff_enabled) return {};
  const Duration unit = std::max<Duration>(round_trip_time_ / 5, 2ms);
  if (options_.mode == TunerMode::off) return unit;
  return from_milliseconds(to_milliseconds(unit) *
                           std::min(1 + timeouts_per_commit_, max_backoff_factor));
}

double Tuner::estimate_commit_rate(TimePoint now) const {
  double commit_rate = 0;
  for (const auto& [site, totals] : history_.sum_windows(now - commit_rate_window, now))
    commit_rate += totals.commits / totals.seconds;
  return commit_rate;
}

std::optional<Error> Tuner::pin_timeouts(std::span<const double> timeouts_ms) {
  if (timeouts_ms.size() > timeout_table_size) {
    return Error(error_code::invalid_parameter_value,
                 fmt::format("a timeout table has at most {} entries, but {} were given",
                             timeout_table_size, timeouts_ms.size()));
  }
  for (const double timeout_ms : timeouts_ms) {
    if (timeout_ms >= min_pinned_timeout_ms && timeout_ms <= max_pinned_timeout_ms) continue;
    return Error(error_code::invalid_parameter_value,
                 fmt::format("timeout {} ms is outside the range {} to {} ms", timeout_ms,
                             min_pinned_timeout_ms, max_pinned_timeout_ms));
  }
  is_pinned_ = true;
  restart_search(timeouts_ms.empty() ? table_ : make_table(timeouts_ms), "operator", "pin");
  return std::nullopt;
}

void Tuner::reset_timeouts() { restart_search(make_initial_table(options_), "operator", "reset"); }

void Tuner::resume_tuning() {
  is_pinned_ = false;
  restart_search(options_.mode == TunerMode::off ? make_initial_table(options_) : table_,
                 "operator", "resume");
}

proto::TextTable Tuner::get_timeout_rows() const {
  constexpr const char* mode_names[] = {"cooperative", "selfish", "off"};
  proto::TextTable rows;
  for (std::size_t index = 0; index < table_.size(); ++index) {
    kv::add_text_row(rows, site_, index, fmt::format("{:.1f}", table_[index]),
                     is_pinned_ ? "pinned" : mode_names[static_cast<int>(options_.mode)]);
  }
  return rows;
}

SiteLoads Tuner::sum_recent_loads() const {
  return history_.sum_windows(now_ - max_baseline_duration, now_);
}

TimePoint Tuner::get_baseline_start_time() const {
  return std::max(skip_transient(steady_start_time_, now_), now_ - max_baseline_duration);
}

Baseline Tuner::measure_table() const {
  const TimePoint begin = get_baseline_start_time();
  if (!is_cooperating()) return measure_baseline(history_, begin, now_, site_);
  Baseline baseline = measure_baseline(history_, begin, now_, std::nullopt);
  baseline.decline_rate =
      measure_decline_rate(history_, std::max(steady_start_time_, now_ - max_window_age), now_);
  return baseline;
}

TimePoint Tuner::get_measure_start_time(const RunningTrial& trial) const {
  return std::max(trial.start_time + compute_settle_duration(trial.baseline),
                  skip_transient(trial.start_time, now_));
}

SiteLoads Tuner::measure_candidate(const RunningTrial& trial) const {
  return history_.sum_windows(get_measure_start_time(trial), now_);
}

proto::TunerReport Tuner::finish_window() {
  proto::TunerReport report;
  *report.mutable_counts() = meter_.take_counts(now_);
  report.set_is_disturbed(std::exchange(is_window_disturbed_, false) ||
                          now_ > window_end_time_ + max_timer_delay || is_outage(report.counts()) ||
                          stall_detector_.is_stalled(now_));
  window_end_time_ = now_ + window_duration;
  describe_table(report);
  record_report(site_, report);
  if (count_in_flight(history_.sum_windows(now_ - 3 * window_duration, now_)) <
      min_in_flight_count) {
    restart_measurement();
    load_start_time_ = now_;
  }
  expire_unreviewed_table(report);
  timeouts_per_commit_ = sum_loads(history_.sum_windows(now_ - min_steady_duration, now_, site_))
                             .get_timeouts_per_commit();
  return report;
}

void Tuner::describe_table(proto::TunerReport& report) const {
  if (is_cooperating()) report.mutable_timeouts_ms()->Assign(table_.begin(), table_.end());
  report.set_last_applied_trial(last_applied_trial_);
}

// Clients that fail or wait for a missing site are not the load that the table is for, and a
// minority of the sites sees little of that load.
bool Tuner::is_outage(const proto::WindowCounts& counts) const {
  if (unreachable_sites_.empty()) return false;
  const bool are_clients_affected =
      counts.in_flight_seconds() > 0 &&
      static_cast<double>(counts.other_aborts()) >=
          outage_aborts_per_commit * static_cast<double>(counts.commits());
  return are_clients_affected || 2 * unreachable_sites_.size() > sites_.size();
}

void Tuner::record_report(SiteId source, const proto::TunerReport& report) {
  history_.add_window(now_, source, report.counts());
  reports_[source] = report;
  last_trial_number_ = std::max(last_trial_number_, report.last_applied_trial());
  if (!report.is_disturbed()) return;
  restart_measurement();
  if (count_in_flight(sum_recent_loads()) >= min_in_flight_count) {
    fault_recovery_end_time_ = now_ + fault_recovery_duration;
  }
}

void Tuner::follow_trial(SiteId proposer, const Trial& state) {
  const bool has_running_number = trial_ && state.number() == trial_->state.number();
  if (has_running_number && proposer == trial_->proposer) {
    trial_->state = state;
    if (state.outcome() != Trial::RUNNING) finish_trial(state.outcome());
  } else if (state.number() > last_trial_number_) {
    finish_trial(Trial::DISCARDED);
    last_trial_number_ = state.number();
    if (state.outcome() == Trial::RUNNING) start_trial(proposer, state);
  } else if (has_running_number && proposer < trial_->proposer &&
             state.outcome() == Trial::RUNNING) {
    start_trial(proposer, state);  // Of simultaneous proposals, the lowest site's wins.
  }
}

void Tuner::restart_measurement() {
  finish_trial(Trial::DISCARDED);
  steady_start_time_ = now_;
}

// A table stays only while it beats the default one, which light or brief loads cannot show. Their
// clients must not keep the aborts of a table that was learned for another load.
void Tuner::expire_unreviewed_table(const proto::TunerReport& report) {
  if (now_ >= load_start_time_ + min_reviewable_load_duration || !is_learning() ||
      table_ == make_initial_table(options_)) {
    unreviewed_duration_ = {};
  } else if (report.counts().lock_timeouts() > 0 && !report.is_disturbed()) {
    unreviewed_duration_ += window_duration;
  }
  if (unreviewed_duration_ < max_unreviewed_duration) return;
  restart_search(make_initial_table(options_), "expiry", "too little load to confirm the table");
}

void Tuner::propose_trial(const WaitHistogram& waits) {
  const PeerGroup peers = find_peers();
  // A site that missed a trial has a stale table, which costs the others as a selfish one does.
  if (peers.last_applied_trial > last_applied_trial_ && options_.joint_trials) {
    last_applied_trial_ = peers.last_applied_trial;
    if (peers.table != table_) {
      is_window_disturbed_ = true;
      return replace_table(peers.table, "peers", "result of a missed trial");
    }
  }
  const TimePoint ready_time = std::max(next_trial_time_, steady_start_time_ + min_steady_duration);
  if (now_ < ready_time || !has_lock_timeouts(sum_recent_loads(), site_) ||
      !random_.draw_chance(proposal_probability)) {
    return;
  }
  const Baseline baseline = measure_table();
  if (!baseline.is_steady || !baseline.loads.contains(site_)) return;
  if (now_ < fault_recovery_end_time_ &&
      sum_loads(baseline.loads).get_timeouts_per_commit() < urgent_timeouts_per_commit) {
    return;
  }
  const auto complete_change = [this](Change change) {
    change.set_last_entry(meter_.get_last_used_entry());
    return change;
  };
  const double score = compute_score(sum_loads(baseline.loads));
  const std::optional<Change> change = search_.find_due_change(
      now_, score, is_cooperating() && has_backlog(baseline),
      [&](const Change& due) { return is_useful(complete_change(due), baseline, peers, waits); });
  if (!change || (is_cooperating() && now_ < ready_time + get_proposal_delay(*change))) return;
  if (is_search_step(*change) && is_cooperating() &&
      score < score_before_trial_ - recovery_margin && now_ < next_trial_time_ + recovery_timeout) {
    return;
  }
  Trial state;
  state.set_number(last_trial_number_ + 1);
  *state.mutable_change() = complete_change(*change);
  state.set_is_joint(is_cooperating() && options_.joint_trials && !is_balancing(*change));
  state.set_has_backlog(is_cooperating() && has_backlog(baseline));
  start_trial(site_, state);
  if (is_cooperating()) proposed_trial_ = std::move(state);
}

bool Tuner::is_useful(const Change& change, const Baseline& baseline, const PeerGroup& peers,
                      const WaitHistogram& waits) const {
  // A selfish site searches only where it can gain on the others.
  if (!is_cooperating() && change.shape() != Change::LEVEL) return false;
  const bool shares_table = is_cooperating() && options_.joint_trials;
  if (is_balancing(change) && !shares_table) return false;
  if (change.shape() == Change::FAIR_SHARE &&
      !is_disadvantaged(sum_recent_loads().at(site_), peers.load)) {
    return false;
  }
  const TimeoutsMs& table = shares_table && !is_balancing(change) ? peers.table : table_;
  const LoadTotals& load = shares_table ? peers.load : baseline.loads.at(site_);
  // An admission limit lowers the timeouts by itself, so few of them say nothing about the table.
  const bool is_limited = is_cooperating() && is_overloaded(baseline);
  if (table == default_timeouts_ms && !is_balancing(change) && !is_limited &&
      load.get_timeouts_per_commit() < congested_timeouts_per_commit) {
    return false;
  }
  if (change.shape() == Change::FALLING_TABLE &&
      (cluster_version_ < ClusterVersion::v5 ||
       load.committed_rounds > max_falling_rounds_per_commit * load.commits ||
       load.get_timeouts_per_commit() < min_falling_timeouts_per_commit)) {
    return false;
  }
  const SearchSpace space(round_trip_time_);
  const TimeoutsMs candidate = space.apply_change(table, change, peers.table);
  if (!space.are_distinct(table, candidate)) return false;
  if (is_review(change) || !is_cooperating()) return true;
  // More aborts cannot help while the processors limit the rate.
  if (is_limited && (!is_search_step(change) || change.distance() < 0)) return false;
  if (!is_search_step(change)) return true;
  return can_resolve_step(baseline) &&
         waits.estimate_affected_share(table, candidate).value_or(1) >= min_affected_wait_share;
}

void Tuner::start_trial(SiteId proposer, const Trial& state) {
  last_trial_number_ = state.number();
  proposed_trial_.reset();
  const PeerGroup peers = find_peers();
  RunningTrial& trial = trial_.emplace(RunningTrial{
      state,
      proposer,
      now_,
      get_baseline_start_time(),
      measure_table(),
      {.changed_sites = state.is_joint() ? peers.sites : std::set{proposer},
       .balanced_sites = is_balancing(state.change()) ? peers.sites : std::set<SiteId>{}}});
  if (proposer == site_ ||
      (state.is_joint() && options_.joint_trials && peers.sites.contains(proposer))) {
    trial.candidate =
        SearchSpace(round_trip_time_).apply_change(table_, state.change(), peers.table);
  }
  update_active_table();
}

void Tuner::evaluate_trial(RunningTrial& trial) {
  const Duration elapsed = now_ - trial.start_time;
  if (elapsed > outcome_timeout) return finish_trial(Trial::DISCARDED);
  if (trial.proposer != site_ ||
      elapsed < compute_settle_duration(trial.baseline) + min_measure_duration) {
    return;
  }
  const SiteLoads tried = measure_candidate(trial);
  std::optional<Evidence> evidence = is_cooperating()
                                         ? compare_loads(trial.baseline, tried, trial.objective)
                                         : compare_own_loads(trial.baseline, tried, site_);
  if (!evidence) return;
  correct_for_backlog(*evidence, trial.baseline, tried,
                      (get_measure_start_time(trial) - trial.baseline_start_time + elapsed) / 2);
  const Trial::Outcome outcome = is_cooperating()
                                     ? decide_outcome(*evidence, elapsed, trial.state.change())
                                     : decide_own_outcome(*evidence, elapsed, trial.state.change());
  if (outcome == Trial::RUNNING) return;
  *trial.state.mutable_gain() = evidence->score_gain;
  finish_trial(outcome);
}

void Tuner::finish_trial(Trial::Outcome outcome) {
  if (!trial_) return;
  RunningTrial trial = std::move(*trial_);
  trial_.reset();
  trial.state.set_outcome(outcome);
  if (proposed_trial_) proposed_trial_ = trial.state;
  const bool is_changed = changes_table(trial.state);
  steady_start_time_ = now_;
  const bool is_measured = outcome != Trial::DISCARDED;
  if (is_measured && !is_changed && is_cooperating()) next_trial_time_ = now_ + recovery_duration;
  if (!trial.candidate) return;

  const Duration duration = now_ - trial.start_time;
  const SiteLoads tried = is_measured ? measure_candidate(trial) : SiteLoads{};
  log_.add_entry({.time = now_,
                  .table = table_,
                  .candidate = *trial.candidate,
                  .last_used_entry = trial.state.change().last_entry(),
                  .trial = trial.state,
                  .proposer = trial.proposer,
                  .duration = duration},
                 trial.baseline.loads, tried);
  if (!tried.empty() && !trial.baseline.loads.empty()) {
    score_before_trial_ = compute_score(sum_loads(trial.baseline.loads));
    search_.record_result(
        now_, trial.state.change(),
        {outcome, is_changed ? compute_score(sum_loads(tried)) : score_before_trial_,
         trial.state.gain(), duration, trial.state.has_backlog()});
  }
  if (is_changed) {
    table_ = *trial.candidate;
    unreviewed_duration_ = {};
    if (trial.state.is_joint()) last_applied_trial_ = trial.state.number();
    is_state_dirty_ = true;
  }
  update_active_table();
}

void Tuner::replace_table(const TimeoutsMs& table, std::string_view kind, std::string_view cause) {
  log_.add_entry({.time = now_, .table = table_, .candidate = table, .kind = kind, .cause = cause});
  table_ = table;
  is_state_dirty_ = true;
  update_active_table();
}

void Tuner::restart_search(const TimeoutsMs& table, std::string_view kind, std::string_view cause) {
  restart_measurement();
  is_window_disturbed_ = true;
  search_ = LocalSearch();
  replace_table(table, kind, cause);
}

void Tuner::update_active_table() {
  std::ranges::transform(trial_ ? trial_->candidate.value_or(table_) : table_,
                         active_table_.begin(), from_milliseconds);
}

}  // namespace interlock::tuner
