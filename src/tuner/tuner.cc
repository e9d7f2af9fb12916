#include "tuner/tuner.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>
#include <vector>

#include "kv/text_table.h"

namespace interlock::tuner {
namespace {

using Phase = TrialSchedule::Phase;

constexpr double min_pinned_timeout_ms = 0.1;
constexpr double max_pinned_timeout_ms = 25'000;
constexpr double long_timeout_ms = 800;
constexpr double solo_trial_share = 0.25;
// With fewer timeouts, neither window's table can have mattered.
constexpr double min_timeouts_per_commit = 0.001;
constexpr double initial_table_weight = 0.25;
constexpr double peer_table_weight = 0.04;
// Solo trials alone are too rare and too noisy to keep a hub's table above its peers', so each
// trial also raises a site's level by this share of its disadvantage.
constexpr double disadvantage_weight = 0.5;
// A change by one site must stand out from the effects of the other sites' changes.
constexpr double min_solo_distance = 0.4;
constexpr std::uint64_t min_applied_trial_count = 4;
constexpr double min_signal_share = 0.6;
// A table that was stored or configured gets this many trials before it is compared.
constexpr std::uint64_t min_compared_trial_count = 2;
constexpr double comparison_length_factor = 2.5;
constexpr double max_window_length_factor = 3;
constexpr double window_length_decay = 0.99;  // After each trial.
// A baseline replaces the table partly if it wins by more standard errors than this, and entirely
// with one more.
constexpr double min_baseline_strength = 1;
// With fewer commits in a trial, a site that has no timeouts may simply be idle.
constexpr double min_uncontended_commit_count = 200;
constexpr std::size_t max_history_size = 256;

TimeoutsMs make_initial_table(const TunerOptions& options) {
  TimeoutsMs table = default_timeouts_ms;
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

bool is_comparison(const proto::TableChange& change) {
  return change.shape() == proto::TableChange::DEFAULT_TABLE ||
         change.shape() == proto::TableChange::BEST_TABLE;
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
      prior_(!state.timeouts_ms().empty()),
      schedule_(site, site_count, last_applied_trial_, now) {
  // With the tuner off, the setting takes precedence over what was learned before.
  if (!state.timeouts_ms().empty() && (is_pinned_ || options.mode != TunerMode::off)) {
    table_ = make_table(state.timeouts_ms());
  }
  update_active_table();
}

void Tuner::record_attempt_start(TimePoint now, const Attempt& attempt) {
  const std::optional<TimePoint>& abort_time = attempt.previous_end_time;
  meter_.record_start(now, abort_time ? std::optional(now - *abort_time) : std::nullopt);
}

void Tuner::record_attempt_end(TimePoint now, const Attempt& attempt, AttemptOutcome outcome,
                               std::uint32_t round_count, std::uint32_t lock_count) {
  meter_.record_end(now, attempt.previous_end_time.has_value());
  if (outcome == AttemptOutcome::committed) {
    meter_.record_commit(now - attempt.first_start_time, round_count);
  } else if (outcome == AttemptOutcome::lock_timeout) {
    meter_.record_lock_timeout();
    profile_.record_lock_timeout(lock_count);
  }
}

void Tuner::receive_message(TimePoint now, SiteId source, const proto::TunerMessage& message) {
  if (message.has_report()) schedule_.add_report(source, message.report());
  if (message.has_plan() && schedule_.is_preferred(message.plan())) {
    if (schedule_.get_phase() == Phase::collecting_reports) finish_trial(now);
    if (message.plan().number() > schedule_.get_plan().number()) discard_trial(now);
    start_trial(now, message.plan());
  }
}

void Tuner::set_site_reachable(SiteId site, bool is_reachable) {
  if (unreachable_sites_[site] == is_reachable) has_reachability_changed_ = true;
  unreachable_sites_[site] = !is_reachable;
}

TunerOutput Tuner::advance_time(TimePoint now) {
  if (std::exchange(has_reachability_changed_, false)) {
    discard_trial(now);
    schedule_.abandon_trial(now);
  }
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
  if (is_state_dirty_ || has_reachability_changed_) return {};
  const bool is_passive = schedule_.get_phase() == Phase::awaiting_plan && !is_learning();
  return is_passive ? TimePoint::max() : schedule_.get_deadline();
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

proto::TextTable Tuner::get_trial_rows(TimePoint now) const {
  proto::TextTable rows;
  for (const TrialRecord& trial : history_) {
    kv::add_text_row(rows, site_, trial.plan.number(), trial.is_joint ? "joint" : "solo",
                     trial.is_joint ? SiteId(trial.plan.proposer()) : site_,
                     describe_change(trial.change), fmt::format("{:.4f}", trial.score.own.value),
                     fmt::format("{:.4f}", trial.score.neighbour_gain), trial.verdict,
                     to_milliseconds(now - trial.end_time), trial.entry,
                     fmt::format("{:.1f}", trial.timeout_ms),
                     fmt::format("{:.1f}", trial.tried_timeout_ms));
  }
  return rows;
}

bool Tuner::has_long_table() const { return get_typical_timeout_ms() > long_timeout_ms; }

bool Tuner::has_contention() const {
  return profile_.get_timeouts_per_commit() >= min_timeouts_per_commit;
}

// Where most tables do equally well, or trials are mostly noise, exploration can only cost.
double Tuner::get_change_scale() const {
  return uses_small_changes_ && !has_long_table() ? 0.5 : 1;
}

// Sites start a trial up to one message delay apart, and their reports take another.
Duration Tuner::get_message_timeout() const { return 2 * round_trip_time_ + 50ms; }

proto::TableChange Tuner::draw_change() {
  proto::TableChange change =
      search_.draw_change(random_, has_long_table(), profile_.get_last_used_entry());
  if (!uses_joint_trials() && std::abs(change.distance()) < min_solo_distance) {
    change.set_distance(std::copysign(min_solo_distance, change.distance()));
  }
  return change;
}

void Tuner::propose_trial(TimePoint now) {
  if (!pending_message_) pending_message_.emplace();
  proto::TrialPlan& plan = *pending_message_->mutable_plan();
  plan.Clear();
  plan.set_number(schedule_.get_plan().number() + 1);
  plan.set_proposer(site_);
  plan.set_rounds_per_commit(profile_.get_rounds_per_commit());
  const std::optional<BaselineMonitor::Baseline> baseline =
      uses_joint_trials() && has_contention() && applied_trial_count_ >= min_compared_trial_count
          ? baselines_.find_due_baseline(table_, get_search_space())
          : std::nullopt;
  profile_.choose_windows(plan, has_contention() ? get_typical_timeout_ms() : 0,
                          baseline ? comparison_length_factor : window_length_factor_);
  const bool is_solo = random_.draw_chance(solo_trial_share) && !search_.is_following_direction() &&
                       !has_long_table();
  if (baseline) {
    plan.mutable_joint_change()->set_shape(*baseline);
    plan.mutable_joint_change()->set_distance(random_.draw_chance(0.5) ? 1 : -1);
  } else if (uses_joint_trials() && !is_solo) {
    *plan.mutable_joint_change() = draw_change();
    plan.set_previous_winning_distance(search_.get_winning_distance());
  }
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
    if (is_comparison(trial_->change)) {
      trial_->baseline = baselines_.find_table(trial_->change.shape()).value_or(table_);
    } else {
      search_.adopt_direction(trial_->change, plan.previous_winning_distance());
    }
  }
  if (trial_) trial_->is_applied = has_contention();
  update_active_table();
}

void Tuner::report_windows(proto::TrialReport report) {
  // Trials are of use only to sites with contention, so those propose first. A site that has just
  // joined the others first learns from their plans how far the search has come.
  report.set_can_propose(is_learning() && has_contention() &&
                         applied_trial_count_ >= min_applied_trial_count);
  report.set_is_joint(trial_ && trial_->is_joint && trial_->is_applied);
  report.set_rounds_per_commit(profile_.get_rounds_per_commit());
  report.set_last_applied_trial(last_applied_trial_);
  if (is_cooperating()) report.mutable_timeouts_ms()->Add(table_.begin(), table_.end());
  schedule_.add_report(site_, report);
  *pending_message_.emplace().mutable_report() = std::move(report);
}

void Tuner::finish_trial(TimePoint now) {
  const proto::TrialPlan& plan = schedule_.get_plan();
  if (schedule_.is_trial_valid()) {
    profile_.record_trial(plan, schedule_.get_reports(), site_);
    if (has_contention() && !is_comparison(plan.joint_change())) {
      baselines_.record_trial(schedule_.get_reports(),
                              2 * Duration(plan.settle_us() + plan.measure_us()), table_,
                              get_search_space());
    }
  }
  if (trial_ && is_cooperating() && has_contention()) catch_up_with_peers();
  if (trial_ && has_transactions(schedule_.get_reports())) {
    summarize_trial(now);
    learn_from_trial();
    add_to_history(*trial_);
  }
  if (is_learning() && schedule_.is_trial_valid() && !is_comparison(plan.joint_change())) {
    approach_prior();
  }
  trial_.reset();
  schedule_.finish_trial(now, get_message_timeout());
}

void Tuner::summarize_trial(TimePoint now) {
  const TimeoutsMs tried = trial_->baseline.value_or(
      get_search_space().apply_change(table_, trial_->change, get_change_scale()));
  const std::size_t entry_count =
      std::min<std::size_t>(profile_.get_last_used_entry() + 1, timeout_table_size);
  const std::size_t entry =
      std::ranges::max(std::views::iota(std::size_t{0}, entry_count), {},
                       [&](std::size_t index) { return std::abs(tried[index] - table_[index]); });
  trial_->end_time = now;
  trial_->entry = entry;
  trial_->timeout_ms = table_[entry];
  trial_->tried_timeout_ms = tried[entry];
}

void Tuner::discard_trial(TimePoint now) {
  if (trial_ && trial_->is_applied) {
    summarize_trial(now);
    trial_->verdict = "discarded";
    add_to_history(*trial_);
  }
  trial_.reset();
  update_active_table();
}

void Tuner::add_to_history(const TrialRecord& trial) {
  history_.push_back(trial);
  if (history_.size() > max_history_size) history_.pop_front();
}

void Tuner::learn_from_trial() {
  TrialRecord& trial = *trial_;
  trial.score = compute_score(schedule_.get_reports(), site_);
  if (!schedule_.is_trial_valid()) {
    trial.verdict = "discarded";
    return;
  }
  if (!trial.is_applied || trial.score.total.noise == 0) {
    trial.verdict = "no effect";
    search_ = {};
    return;
  }

  if (trial.baseline) {
    learn_from_comparison();
  } else {
    // The coordination bias: a cooperative site acts on every site's gain, not on its own.
    const Gain gain = is_cooperating() ? trial.score.total : trial.score.own;
    trial.verdict = get_verdict(trial.score, gain);
    take_step(trial, gain);
  }
  if (trial.is_joint || !uses_joint_trials()) {
    uses_small_changes_ = trial.score.timeouts_per_commit < light_timeouts_per_commit ||
                          (trial.is_joint && !trial.baseline &&
                           compute_signal_share(trial.score.total.noise) < min_signal_share);
  }
  last_applied_trial_ = trial.plan.number();
  ++applied_trial_count_;
  is_state_dirty_ = true;
}

void Tuner::learn_from_comparison() {
  TrialRecord& trial = *trial_;
  // From here on the gains are the baseline's, whichever window it had.
  for (double* gain :
       {&trial.score.own.value, &trial.score.neighbour_gain, &trial.score.total.value}) {
    *gain *= trial.change.distance();
  }
  const Gain advantage = trial.score.total;
  trial.verdict = get_verdict(trial.score, advantage);
  const double weight =
      std::clamp(advantage.value / advantage.noise - min_baseline_strength, 0.0, 1.0);
  table_ = get_search_space().approach_median(table_, {&trial.baseline.value(), 1}, weight);
  baselines_.record_comparison(trial.change.shape(), (1 - weight) * advantage.value);
  if (weight < 1) return;
  search_ = {};
  if (applied_trial_count_ <= min_compared_trial_count)
    return;  // No trial chose the table that lost.
  window_length_factor_ = std::min(1.5 * window_length_factor_, max_window_length_factor);
}

void Tuner::approach_prior() {
  const SearchSpace space = get_search_space();
  if (has_contention()) {
    // Short timeouts serve all sites at the expense of one's own, so the prior is part of the bias.
    if (!is_cooperating()) return;
    ReportTotals totals;
    for (const auto& [source, report] : schedule_.get_reports()) {
      if (profile_.is_similar(report.rounds_per_commit())) totals.add_report(report);
    }
    table_ = prior_.update_table(table_, totals, search_.is_following_direction(), space);
    is_state_dirty_ = true;
    return;
  }
  // What an earlier load taught is forgotten once another runs without contention.
  const TimeoutsMs initial_table = make_initial_table(options_);
  if (ReportTotals(schedule_.get_reports().at(site_)).commits >= min_uncontended_commit_count &&
      space.compute_distance(table_, initial_table) > 0.01) {
    table_ = space.approach_median(table_, {&initial_table, 1}, initial_table_weight);
    prior_ = TablePrior(false);
    is_state_dirty_ = true;
  }
}

void Tuner::take_step(const TrialRecord& trial, Gain gain) {
  const SearchSpace space = get_search_space();
  const double multiple = uses_joint_trials() && !trial.is_joint
                              ? compute_balancing_step(gain)
                              : search_.record_gain(trial.change, gain);
  // A site keeps a difference from its peers only while trials keep supporting it. Their tables are
  // from before this trial's step, so this comes first.
  if (is_cooperating()) {
    table_ = space.approach_median(table_, get_peer_tables(last_applied_trial_), peer_table_weight);
  }
  table_ = space.apply_change(table_, trial.change, multiple * get_change_scale());
  if (is_cooperating()) {
    const double disadvantage = compute_disadvantage(schedule_.get_reports(), site_);
    table_ = space.apply_change(table_, make_level_change(disadvantage), disadvantage_weight);
  }
  window_length_factor_ = std::pow(window_length_factor_, window_length_decay);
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
  applied_trial_count_ = 0;
  is_state_dirty_ = true;
}

void Tuner::replace_table(const TimeoutsMs& table) {
  table_ = table;
  search_ = {};
  baselines_ = {};
  trial_.reset();
  schedule_.invalidate_trial();
  is_state_dirty_ = true;
  update_active_table();
}

void Tuner::update_active_table() {
  TimeoutsMs table = table_;
  const Phase phase = schedule_.get_phase();
  if (trial_ && phase != Phase::collecting_reports && trial_->is_applied) {
    const double sign =
        phase == Phase::settling_opposite || phase == Phase::measuring_opposite ? -1 : 1;
    if (!trial_->baseline) {
      table = get_search_space().apply_change(table_, trial_->change, sign * get_change_scale());
    } else if (sign * trial_->change.distance() > 0) {
      table = *trial_->baseline;
    }
  }
  std::ranges::transform(table, active_table_.begin(), from_milliseconds);
}

}  // namespace interlock::tuner
