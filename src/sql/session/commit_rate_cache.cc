#include "sql/session/commit_rate_cache.h"

#include <absl/strings/numbers.h>

#include <string>

#include "kv/site_calls.h"

namespace interlock::sql {
namespace {

constexpr Duration max_sample_age = 5s;

}  // namespace

double CommitRateCache::get_commit_rate(TimePoint now) {
  if (now >= refresh_time_) {
    refresh_time_ = now + refresh_interval;
    proto::SiteCall call;
    call.set_name(std::string(kv::site_call::estimate_commit_rate));
    call.set_site(transactions_.get_home_site());
    // A leader of release 0.3.1 answers with an error.
    transactions_.call_site(call, [sample = sample_, now](Result<proto::TextTable> result) {
      if (result.has_value() && absl::SimpleAtod(result->rows(0).values(0), &sample->commit_rate))
        sample->time = now;
    });
  }
  return sample_->time > now - max_sample_age ? sample_->commit_rate : 0;
}

}  // namespace interlock::sql
