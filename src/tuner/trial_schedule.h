#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "base/ids.h"
#include "base/time.h"
#include "proto/tuner.pb.h"
#include "tuner/load_meter.h"
#include "tuner/trial_score.h"

namespace interlock::tuner {

// Keeps one site's trial windows in step with the other sites', without a leader or a common clock.
// The sites propose in round-robin order, and a plan starts a trial wherever it arrives. If no plan
// comes, the next site proposes. A later trial, or the same one from an earlier proposer, replaces
// the running one, so sites that lost step regain it with the next plan.
class TrialSchedule {
 public:
  enum class Phase {
    awaiting_plan,
    settling_change,
    measuring_change,
    settling_opposite,
    measuring_opposite,
    collecting_reports,
  };

  // `last_number` is the number of the last trial that the site remembers.
  TrialSchedule(SiteId site, SiteId site_count, std::uint64_t last_number, TimePoint now);

  Phase get_phase() const { return phase_; }
  TimePoint get_deadline() const { return deadline_; }  // Of the phase.
  const proto::TrialPlan& get_plan() const { return plan_; }
  const TrialReports& get_reports() const { return reports_; }

  // Returns whether `plan` replaces the current one.
  bool is_preferred(const proto::TrialPlan& plan) const;
  void start_trial(TimePoint now, const proto::TrialPlan& plan);

  // Ends a settling or measuring phase. After the last, returns the site's report without the
  // fields that describe its tuner; the caller completes it and passes it to add_report().
  // `message_timeout` bounds the wait for a message from another site.
  std::optional<proto::TrialReport> advance_phase(TimePoint now, LoadMeter& meter,
                                                  Duration message_timeout);
  void add_report(SiteId source, const proto::TrialReport& report);
  void invalidate_trial() { own_report_.set_is_invalid(true); }

  // Returns whether no site saw a fault, the same sites reported as in the previous trial, and at
  // least half of all sites reported: a minority sees a load that says little about the real one.
  bool is_trial_valid() const;
  // Ends collecting_reports. The deadline becomes the time at which this site proposes.
  void finish_trial(TimePoint now, Duration message_timeout);
  // Ends the trial at once, after a site became reachable or unreachable, so that the next one
  // starts as soon as the sites have settled.
  void abandon_trial(TimePoint now);

 private:
  // Returns how many sites precede `proposer` in the order for trial `number`.
  SiteId get_proposer_rank(SiteId proposer, std::uint64_t number) const;

  SiteId site_;
  SiteId site_count_;
  Phase phase_ = Phase::awaiting_plan;
  TimePoint deadline_;
  proto::TrialPlan plan_;
  proto::TrialReport own_report_;
  TrialReports reports_;
  std::set<SiteId> previous_reporters_;
};

}  // namespace interlock::tuner
