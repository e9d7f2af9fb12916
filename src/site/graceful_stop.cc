#include "site/graceful_stop.h"

namespace interlock::site {
namespace {

// The steps of a graceful stop, from its start. The site admits no transaction meanwhile.
constexpr Duration drain_timeout = 500ms;     // Running transactions are aborted.
constexpr Duration delivery_timeout = 700ms;  // The next leader delivers the remaining commits.
constexpr Duration handover_timeout = 3s;
constexpr Duration stop_record_timeout = 750ms;  // From the end of the other steps.

}  // namespace

bool GracefulStop::advance_time(Leader* leader, Duration round_trip_time) {
  // A running transaction may have to wait for two logs, and so may the record of a stop.
  const Duration wan_allowance = 2 * round_trip_time;
  const Duration elapsed = environment_.get_time() - start_time_ - wan_allowance;
  if (leader != nullptr && elapsed < handover_timeout) {
    leader->stop_admission(start_time_ + wan_allowance + drain_timeout);
    if (is_handing_over_ || (!leader->is_drained() && elapsed < delivery_timeout)) return false;
    is_handing_over_ = raft_log_.transfer_leadership();
    if (is_handing_over_) return false;
  }
  if (!raft_log_.record_stop() || raft_log_.get_status().is_stop_recorded) return true;
  if (!record_deadline_)
    record_deadline_ = environment_.get_time() + wan_allowance + stop_record_timeout;
  if (environment_.get_time() < *record_deadline_) return false;
  environment_.log_event(
      "no other node has recorded this stop. If one of them is down, the site may need it to "
      "resume");
  return true;
}

}  // namespace interlock::site
