#include "tuner/trial_schedule.h"

#include <algorithm>

#include "base/check.h"

namespace interlock::tuner {
namespace {

// A new leader first gives the other sites the chance to send their next plan.
constexpr Duration first_plan_timeout = 1s;
constexpr Duration first_plan_stagger = 100ms;
// A timer that fires later than this shows that the process was paused or overloaded.
constexpr Duration max_timer_delay = 250ms;

void add_counts(const proto::WindowCounts& counts, proto::WindowCounts& sum) {
  sum.set_commits(sum.commits() + counts.commits());
  sum.set_in_flight_seconds(sum.in_flight_seconds() + counts.in_flight_seconds());
  sum.set_latency_seconds(sum.latency_seconds() + counts.latency_seconds());
}

}  // namespace

TrialSchedule::TrialSchedule(SiteId site, SiteId site_count, std::uint64_t last_number,
                             TimePoint now)
    : site_(site), site_count_(site_count) {
  plan_.set_number(last_number);
  abandon_trial(now);
}

void TrialSchedule::abandon_trial(TimePoint now) {
  previous_reporters_.clear();
  phase_ = Phase::awaiting_plan;
  deadline_ = now + first_plan_timeout +
              first_plan_stagger * std::uint32_t{get_proposer_rank(site_, plan_.number() + 1)};
}

bool TrialSchedule::is_preferred(const proto::TrialPlan& plan) const {
  if (plan.number() != plan_.number()) return plan.number() > plan_.number();
  return phase_ == Phase::settling_change && get_proposer_rank(plan.proposer(), plan.number()) <
                                                 get_proposer_rank(plan_.proposer(), plan.number());
}

void TrialSchedule::start_trial(TimePoint now, const proto::TrialPlan& plan) {
  plan_ = plan;
  own_report_.Clear();
  own_report_.set_number(plan.number());
  own_report_.set_proposer(plan.proposer());
  reports_.clear();
  phase_ = Phase::settling_change;
  deadline_ = now + Duration(plan.settle_us());
}

std::optional<proto::TrialReport> TrialSchedule::advance_phase(TimePoint now, LoadMeter& meter,
                                                               Duration message_timeout) {
  if (now - deadline_ > max_timer_delay) invalidate_trial();
  proto::WindowCounts counts = meter.take_counts(now);
  switch (phase_) {
    case Phase::settling_change:
      *own_report_.mutable_while_settling() = std::move(counts);
      phase_ = Phase::measuring_change;
      deadline_ += Duration(plan_.measure_us());
      return std::nullopt;
    case Phase::measuring_change:
      *own_report_.mutable_with_change() = std::move(counts);
      phase_ = Phase::settling_opposite;
      deadline_ += Duration(plan_.settle_us());
      return std::nullopt;
    case Phase::settling_opposite:
      add_counts(counts, *own_report_.mutable_while_settling());
      phase_ = Phase::measuring_opposite;
      deadline_ += Duration(plan_.measure_us());
      return std::nullopt;
    default:
      CHECK(phase_ == Phase::measuring_opposite);
      *own_report_.mutable_with_opposite() = std::move(counts);
      phase_ = Phase::collecting_reports;
      deadline_ = now + message_timeout;
      return own_report_;
  }
}

void TrialSchedule::add_report(SiteId source, const proto::TrialReport& report) {
  if (report.number() != plan_.number() || report.proposer() != plan_.proposer()) return;
  reports_[source] = report;
  if (phase_ == Phase::collecting_reports && reports_.size() == site_count_) deadline_ = {};
}

bool TrialSchedule::is_trial_valid() const {
  const auto has_reported = [this](SiteId site) { return reports_.contains(site); };
  const auto is_invalid = [](const auto& entry) { return entry.second.is_invalid(); };
  return 2 * reports_.size() >= site_count_ &&
         (previous_reporters_.empty() || previous_reporters_.size() == reports_.size()) &&
         std::ranges::all_of(previous_reporters_, has_reported) &&
         std::ranges::none_of(reports_, is_invalid);
}

void TrialSchedule::finish_trial(TimePoint now, Duration message_timeout) {
  const std::uint64_t next_number = plan_.number() + 1;
  previous_reporters_.clear();
  const bool can_propose = reports_.contains(site_) && reports_.at(site_).can_propose();
  int earlier_proposer_count = 0;
  for (const auto& [source, report] : reports_) {
    previous_reporters_.insert(source);
    const bool is_earlier =
        get_proposer_rank(source, next_number) < get_proposer_rank(site_, next_number);
    earlier_proposer_count += report.can_propose() && (is_earlier || !can_propose);
  }
  phase_ = Phase::awaiting_plan;
  deadline_ = now + 2 * message_timeout * earlier_proposer_count;
}

SiteId TrialSchedule::get_proposer_rank(SiteId proposer, std::uint64_t number) const {
  return (proposer + site_count_ - number % site_count_) % site_count_;
}

}  // namespace interlock::tuner
