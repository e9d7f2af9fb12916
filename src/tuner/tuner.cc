#include "tuner/tuner.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "kv/text_table.h"

namespace interlock::tuner {
namespace {

using Phase = TrialSchedule::Phase;

// Within 1% of the best table for the main job, and a short search from that of heavier contention.
constexpr TimeoutsMs default_table = {1000, 150, 150, 170, 200, 230, 270, 310, 350, 400};
constexpr double min_pinned_timeout_ms = 0.1;
constexpr double max_pinned_timeout_ms = 25'000;
constexpr double long_timeout_ms = 800;
constexpr double solo_trial_share = 0.25;
// With fewer timeouts, neither window's table can have mattered.
constexpr double min_timeouts_per_commit = 0.001;
// With fewer, most tables do equally well, and the search would drift to one that fails at the next
// peak. So changes are halved, and each trial also moves the table towards the default.
constexpr double light_timeouts_per_commit = 0.05;
constexpr double default_table_weight = 0.25;
constexpr double peer_table_weight = 0.04;
// Solo trials alone are too rare and too noisy to keep a hub's table above its peers', so each
// trial also raises a site's level by this share of its disadvantage.
constexpr double disadvantage_weight = 0.5;
constexpr std::size_t max_history_size = 256;

TimeoutsMs make_initial_table(const TunerOptions& options) {
  TimeoutsMs table = default_table;
  if (options.initial_timeout_ms) table.fill(*options.initial_timeout_ms);
  return table;
}

// The last of `timeouts_ms`, which must not be empty, fills the remaining entries.
template <typename Values>
TimeoutsMs make_table(const Values& timeouts_ms) {
  TimeoutsMs table;
  for (int index = 0; index < std::ssize(table); ++index) {
    table[index] = timeouts_ms[std::min<int>(index, std::ssize(timeouts_ms) - 1)];
  }
  return table;
}

bool has_transactions(const TrialReports& reports) {
  return std::ranges::any_of(reports, [](const auto& entry) {
    return entry.second.with_change().in_flight_seconds() > 0;
  });
}

}  // namespace

Tuner::Tuner(const TunerOptions& options, SiteId site, SiteId site_count,
             const proto::TunerState& state, std::uint64_t seed, TimePoint now)
    : options_(options),
      site_(site),
      random_(seed),
      table_(make_initial_table(options)),
      is_pinned_(state.is_pinned()),
      last_applied_trial_(state.last_applied_trial()),
      schedule_(site, site_count, last_applied_trial_, now) {
  // With the tuner off, the setting takes precedence over what was learned before.
  if (!state.timeouts_ms().empty() && (is_pinned_ || is_learning())) {
    table_ = make_table(state.timeouts_ms());
  }
  update_active_table();
}

void Tuner::record_attempt_start(TimePoint now, std::uint32_t retry_count) {
  if (retry_count > 0) profile_.record_retry(retry_count);
  meter_.record_start(now, retry_count > 0 ? get_retry_backoff() : 0us);
}

void Tuner::record_attempt_end(TimePoint now, AttemptOutcome outcome, std::uint32_t round_count) {
  meter_.record_end(now);
  if (outcome == AttemptOutcome::committed) meter_.record_commit(std::max(round_count, 1U));
  if (outcome == AttemptOutcome::lock_timeout) meter_.record_lock_timeout();
}

void Tuner::receive_message(TimePoint now, SiteId source, const proto::TunerMessage& message) {
  if (message.has_report()) schedule_.add_report(source, message.report());
  if (message.has_plan() && schedule_.is_preferred(message.plan())) {
    if (schedule_.get_phase() == Phase::collecting_reports) finish_trial(now);
    start_trial(now, message.plan());
  }
}

void Tuner::set_site_reachable(SiteId site, bool is_reachable) {
  if (unreachable_sites_[site] == is_reachable) schedule_.spoil_trial();
  unreachable_sites_[site] = !is_reachable;
}

TunerOutput Tuner::advance_time(TimePoint now) {
  while (now >= schedule_.get_deadline()) {
    if (schedule_.get_phase() == Phase::awaiting_plan) {
      if (!is_learning()) break;
      propose_trial(now);
    } else if (schedule_.get_phase() == Phase::collecting_reports) {
      finish_trial(now);
    } else if (auto report = schedule_.advance_phase(now, meter_, get_message_timeout())) {
      report_windows(std::move(*report));
    }
    update_active_table();
  }

  TunerOutput output{.broadcast = std::exchange(pending_message_, std::nullopt)};
  if (std::exchange(is_state_dirty_, false)) {
    proto::TunerState& state = output.state.emplace();
    state.mutable_timeouts_ms()->Add(table_.begin(), table_.end());
    state.set_is_pinned(is_pinned_);
    state.set_last_applied_trial(last_applied_trial_);
  }
  return output;
}

TimePoint Tuner::get_next_deadline() const {
  if (is_state_dirty_) return {};
  const bool is_passive = schedule_.get_phase() == Phase::awaiting_plan && !is_learning();
  return is_passive ? TimePoint::max() : schedule_.get_deadline();
}

TimeoutTable Tuner::get_timeouts(std::uint32_t retry_count) const {
  const double factor =
      is_learning() && retry_count > 0 ? profile_.get_ageing_factor(retry_count) : 1;
  const SearchSpace space = get_search_space();
  TimeoutTable timeouts;
  std::ranges::transform(active_table_, timeouts.begin(), [&](double timeout_ms) {
    return from_milliseconds(space.scale_timeout(timeout_ms, factor));
  });
  return timeouts;
}

Duration Tuner::get_retry_backoff() const {
  return options_.retry_backoff_enabled ? profile_.get_retry_backoff(round_trip_time_) : 0us;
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
  replace_table(timeouts_ms.empty() ? table_ : make_table(timeouts_ms));
  return std::nullopt;
}

void Tuner::reset_timeouts() { replace_table(make_initial_table(options_)); }

void Tuner::resume_tuning() {
  is_pinned_ = false;
  replace_table(options_.mode == TunerMode::off ? make_initial_table(options_) : table_);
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

proto::TextTable Tuner::get_trial_rows() const {
  proto::TextTable rows;
  for (const TrialRecord& trial : history_) {
    kv::add_text_row(rows, site_, trial.plan.number(), trial.is_joint ? "joint" : "solo",
                     trial.is_joint ? SiteId(trial.plan.proposer()) : site_,
                     describe_change(trial.change), fmt::format("{:.4f}", trial.score.own.value),
                     fmt::format("{:.4f}", trial.score.neighbour_gain), trial.verdict);
  }
  return rows;
}

bool Tuner::has_long_table() const { return get_typical_timeout_ms() > long_timeout_ms; }

// Sites start a trial up to one message delay apart, and their reports take another.
Duration Tuner::get_message_timeout() const { return 2 * round_trip_time_ + 50ms; }

proto::TableChange Tuner::draw_change() {
  proto::TableChange change = search_.draw_change(random_, has_long_table());
  if (is_contention_light_ && !has_long_table()) change.set_distance(change.distance() / 2);
  return change;
}

void Tuner::propose_trial(TimePoint now) {
  if (!pending_message_) pending_message_.emplace();
  proto::TrialPlan& plan = *pending_message_->mutable_plan();
  plan.Clear();
  plan.set_number(schedule_.get_plan().number() + 1);
  plan.set_proposer(site_);
  plan.set_rounds_per_commit(profile_.get_rounds_per_commit());
  profile_.choose_windows(plan, get_typical_timeout_ms());
  const bool is_solo = random_.draw_chance(solo_trial_share) && !search_.is_following_direction() &&
                       !has_long_table();
  if (uses_joint_trials() && !is_solo) *plan.mutable_joint_change() = draw_change();
  start_trial(now, plan);
}

void Tuner::start_trial(TimePoint now, const proto::TrialPlan& plan) {
  schedule_.start_trial(now, plan);
  trial_.reset();
  if (!uses_joint_trials()) {
    if (is_learning()) trial_ = TrialRecord{plan, draw_change()};
  } else if (!plan.has_joint_change()) {
    trial_ = TrialRecord{plan, draw_balancing_change(random_)};
  } else if (profile_.is_similar(plan.rounds_per_commit())) {
    trial_ = TrialRecord{plan, plan.joint_change(), true};
  }
  update_active_table();
}

void Tuner::report_windows(proto::TrialReport report) {
  report.set_can_propose(is_learning());
  report.set_is_joint(trial_ && trial_->is_joint);
  report.set_rounds_per_commit(profile_.get_rounds_per_commit());
  report.set_last_applied_trial(last_applied_trial_);
  if (is_cooperating()) report.mutable_timeouts_ms()->Add(table_.begin(), table_.end());
  schedule_.add_report(site_, report);
  *pending_message_.emplace().mutable_report() = std::move(report);
}

void Tuner::finish_trial(TimePoint now) {
  if (trial_ && is_cooperating()) catch_up_with_peers();
  if (trial_ && has_transactions(schedule_.get_reports())) {
    learn_from_trial();
    history_.push_back(*trial_);
    if (history_.size() > max_history_size) history_.pop_front();
  }
  trial_.reset();
  if (schedule_.is_trial_valid()) {
    profile_.record_trial(schedule_.get_plan(), schedule_.get_reports(), site_);
  }
  schedule_.finish_trial(now, get_message_timeout());
}

void Tuner::learn_from_trial() {
  TrialRecord& trial = *trial_;
  trial.score = compute_score(schedule_.get_reports(), site_);
  if (!schedule_.is_trial_valid()) {
    trial.verdict = "discarded";
    return;
  }
  is_contention_light_ = trial.score.timeouts_per_commit < light_timeouts_per_commit;
  if (trial.score.timeouts_per_commit < min_timeouts_per_commit || trial.score.total.noise == 0) {
    trial.verdict = "no effect";
    search_ = {};
    return;
  }

  // The coordination bias: a cooperative site acts on every site's gain, not on its own.
  const Gain gain = is_cooperating() ? trial.score.total : trial.score.own;
  trial.verdict = get_verdict(trial.score, gain);
  const double multiple = uses_joint_trials() && !trial.is_joint
                              ? compute_balancing_step(gain)
                              : search_.record_gain(trial.change, gain);
  // A site keeps a difference from its peers only while trials keep supporting it. Their tables are
  // from before this trial's step, so this comes first.
  if (is_cooperating()) {
    table_ = get_search_space().approach_median(table_, get_peer_tables(last_applied_trial_),
                                                peer_table_weight);
  }
  last_applied_trial_ = trial.plan.number();
  table_ = get_search_space().apply_change(table_, trial.change, multiple);
  if (is_cooperating()) {
    const double disadvantage = compute_disadvantage(schedule_.get_reports(), site_);
    table_ = get_search_space().apply_change(table_, make_level_change(disadvantage),
                                             disadvantage_weight);
  }
  if (is_contention_light_) {
    table_ = get_search_space().approach_median(table_, {&default_table, 1}, default_table_weight);
  }
  is_state_dirty_ = true;
}

// Returns the tables of the cooperating sites with similar transactions, this one included.
std::vector<TimeoutsMs> Tuner::get_peer_tables(std::uint64_t min_applied_trial) const {
  std::vector<TimeoutsMs> tables;
  for (const auto& [source, report] : schedule_.get_reports()) {
    if (!report.timeouts_ms().empty() && report.last_applied_trial() >= min_applied_trial &&
        profile_.is_similar(report.rounds_per_commit())) {
      tables.push_back(make_table(report.timeouts_ms()));
    }
  }
  return tables;
}

// A site that missed trials has a stale table, which can cost every site as much as a selfish one.
void Tuner::catch_up_with_peers() {
  const std::vector<TimeoutsMs> tables = get_peer_tables(last_applied_trial_ + 1);
  if (tables.empty()) return;
  table_ = get_search_space().approach_median(table_, tables, 1);
  is_state_dirty_ = true;
}

void Tuner::replace_table(const TimeoutsMs& table) {
  table_ = table;
  search_ = {};
  trial_.reset();
  schedule_.spoil_trial();
  is_state_dirty_ = true;
  update_active_table();
}

void Tuner::update_active_table() {
  active_table_ = table_;
  const Phase phase = schedule_.get_phase();
  if (!trial_ || phase == Phase::collecting_reports) return;
  const bool is_opposite = phase == Phase::settling_opposite || phase == Phase::measuring_opposite;
  active_table_ = get_search_space().apply_change(table_, trial_->change, is_opposite ? -1 : 1);
}

}  // namespace interlock::tuner
