#include "tuner/tuner.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <utility>

namespace interlock::tuner {
namespace {

TimeoutTable make_initial_table(const TunerOptions& options) {
  TimeoutTable table = {300ms, 200ms, 200ms, 200ms, 220ms, 250ms, 280ms, 320ms, 360ms, 400ms};
  if (options.initial_timeout_ms) table.fill(from_milliseconds(*options.initial_timeout_ms));
  return table;
}

}  // namespace

Tuner::Tuner(const TunerOptions& options, SiteId site, SiteId, const proto::TunerState& state,
             std::uint64_t, TimePoint)
    : options_(options), site_(site), table_(make_initial_table(options)) {
  const std::vector<double> logged(state.timeouts_ms().begin(), state.timeouts_ms().end());
  if (state.is_pinned()) static_cast<void>(pin_timeouts(logged));
}

void Tuner::record_attempt_start(TimePoint, std::uint32_t) {}
void Tuner::record_attempt_end(TimePoint, AttemptOutcome) {}
void Tuner::receive_message(TimePoint, SiteId, const proto::TunerMessage&) {}
void Tuner::set_site_reachable(SiteId, bool) {}

TunerOutput Tuner::advance_time(TimePoint) {
  TunerOutput output;
  if (std::exchange(is_state_dirty_, false)) {
    output.state.emplace().set_is_pinned(is_pinned_);
    for (const Duration timeout : table_) output.state->add_timeouts_ms(to_milliseconds(timeout));
  }
  return output;
}

TimePoint Tuner::get_next_deadline() const {
  return is_state_dirty_ ? TimePoint{} : TimePoint::max();
}

TimeoutTable Tuner::get_timeouts(std::uint32_t) const { return table_; }

Duration Tuner::get_retry_backoff() const { return options_.retry_backoff_enabled ? 30ms : 0ms; }

std::size_t Tuner::get_admission_limit() const { return std::numeric_limits<std::size_t>::max(); }

std::optional<Error> Tuner::pin_timeouts(std::span<const double> timeouts_ms) {
  for (std::size_t index = 0; !timeouts_ms.empty() && index < table_.size(); ++index) {
    table_[index] = from_milliseconds(timeouts_ms[std::min(index, timeouts_ms.size() - 1)]);
  }
  is_pinned_ = is_state_dirty_ = true;
  return std::nullopt;
}

void Tuner::reset_timeouts() {
  table_ = make_initial_table(options_);
  is_state_dirty_ = true;
}

void Tuner::resume_tuning() {
  is_pinned_ = false;
  is_state_dirty_ = true;
}

proto::TextTable Tuner::get_timeout_rows() const {
  proto::TextTable rows;
  for (std::size_t index = 0; index < table_.size(); ++index) {
    proto::TextRow& row = *rows.add_rows();
    row.add_values(fmt::to_string(site_));
    row.add_values(fmt::to_string(index));
    row.add_values(fmt::to_string(to_milliseconds(table_[index])));
    row.add_values(is_pinned_ ? "pinned" : "off");
  }
  return rows;
}

proto::TextTable Tuner::get_trial_rows() const { return {}; }

}  // namespace interlock::tuner
