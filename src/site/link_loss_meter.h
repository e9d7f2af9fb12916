#pragma once

#include <utility>

#include "base/link_counters.h"
#include "proto/health.pb.h"

namespace interlock::site {

// Estimates the packet loss of one link from its TCP counters. Unlike latency, that does not depend
// on the load, so a leader's busy links can be compared with a follower's idle ones.
class LinkLossMeter {
 public:
  // Call it every 100 ms. A link that `is_connected` is false for has no estimate: its
  // retransmissions show an outage, not loss.
  void record_sample(const LinkCounters& counters, bool is_connected) {
    const LinkCounters previous = std::exchange(counters_, counters);
    if (!std::exchange(was_connected_, is_connected) || !is_connected) {
      loss_.Clear();
      lossy_sample_count_ = 0;
      return;
    }
    const auto retransmitted_count = static_cast<float>(counters.retransmitted_segment_count -
                                                        previous.retransmitted_segment_count);
    const auto sent_count =
        static_cast<float>(counters.sent_segment_count - previous.sent_segment_count);
    loss_.set_sent_count(decay * loss_.sent_count() + sent_count);
    loss_.set_retransmitted_count(decay * loss_.retransmitted_count() + retransmitted_count);
    lossy_sample_count_ = decay * lossy_sample_count_ + (retransmitted_count > 0 ? 1.0F : 0.0F);
    clean_sample_count_ = retransmitted_count > 0 ? 0 : clean_sample_count_ + 1;
    loss_.set_is_lossy(loss_.retransmitted_count() >= min_loss_rate * loss_.sent_count() &&
                       lossy_sample_count_ >= min_lossy_sample_count &&
                       clean_sample_count_ <= max_clean_sample_count);
  }

  // Makes the next sample the first of another link.
  void reset() { was_connected_ = false; }

  const proto::LinkLoss& get_loss() const { return loss_; }

 private:
  static constexpr float decay = 0.95F;  // A time constant of 2 s.
  static constexpr float min_loss_rate = 0.03F;
  // One burst of retransmissions is not a lossy link.
  static constexpr float min_lossy_sample_count = 3;
  static constexpr std::uint64_t max_clean_sample_count = 7;

  LinkCounters counters_;
  bool was_connected_ = false;
  proto::LinkLoss loss_;
  float lossy_sample_count_ = 0;
  std::uint64_t clean_sample_count_ = 0;  // Since the last retransmission.
};

}  // namespace interlock::site
