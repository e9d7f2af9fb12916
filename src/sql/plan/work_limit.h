#pragma once

#include <utility>

#include "base/error.h"
#include "kv/query_meter.h"
#include "kv/query_resources.h"
#include "sql/types/environment.h"

namespace interlock::sql {

// Meters work that cannot leave the gateway's thread. Until the end of the scope, which must not
// suspend, that work throws Error beyond `limit` or the node's memory.
class ScopedWorkLimit final : private kv::WorkMeter {
 public:
  ScopedWorkLimit(kv::Work limit, Environment& environment, kv::QueryResources& resources)
      : limit_(limit),
        environment_(environment),
        previous_meter_(std::exchange(environment.work_meter, static_cast<kv::WorkMeter*>(this))),
        meter_(resources.get_measured_memory(), *this) {}
  ~ScopedWorkLimit() override { environment_.work_meter = previous_meter_; }

  bool is_exceeded() const { return work_ > limit_; }

 private:
  void charge_work(kv::Work work) override {
    work_ += work;
    if (!is_exceeded()) return;
    throw_error(error_code::statement_too_complex,
                "preparing the statement needs more than {} ms of CPU time", limit_ / 1ms);
  }

  const kv::Work limit_;
  kv::Work work_{};
  Environment& environment_;
  kv::WorkMeter* const previous_meter_;
  kv::QueryMeter meter_;
  const kv::QueryMeter::Scope scope_{&meter_};
};

}  // namespace interlock::sql
