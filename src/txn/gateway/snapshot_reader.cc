#include "txn/gateway/snapshot_reader.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/serialization.h"
#include "kv/error_conversion.h"

namespace interlock::txn {
namespace {

using Reply = proto::SnapshotReply;
using Request = proto::SnapshotRead;

SnapshotReader::Failure decode_failure(const Reply& reply) {
  return {kv::decode_error(reply.error()), reply.state() == Reply::UNAVAILABLE};
}

}  // namespace

void SnapshotReader::collect_clocks(Callback on_done) {
  std::vector<Request> requests;
  for (SiteId site = 1; site <= site_count_; ++site) {
    Request& request = requests.emplace_back();
    request.set_site(site);
    request.set_needs_clock(true);
    request.set_is_optional(site != home_site_);
  }
  call_ = client_.start_reads(
      std::move(requests), [this, on_done = std::move(on_done)](std::vector<Reply> replies) {
        if (replies.size() < site_count_ || replies[home_site_ - 1].has_error()) {
          return on_done(decode_failure(replies.front()));
        }
        for (SiteId site = 1; site <= site_count_; ++site) {
          if (replies[site - 1].has_error()) continue;
          collected_sites_ |= get_site_bit(site);
          observed_clocks_[site] = replies[site - 1].observed_clock();
          timestamp_ = std::max(timestamp_, *observed_clocks_[site]);
        }
        is_fixed_ = true;
        on_done(std::nullopt);
      });
}

void SnapshotReader::choose_stale_timestamp(const proto::Round& round, Duration max_staleness,
                                            Callback on_done) {
  proto::StaleTimestampRequest request;
  request.set_max_staleness_us(max_staleness.count());
  request.set_may_read_other_sites(!round.commit());
  for (const proto::Part& part : round.parts()) {
    request.set_sites(request.sites() | get_site_bit(part.site()));
  }
  call_ = client_.request_stale_timestamp(
      request, [this, on_done = std::move(on_done)](std::vector<Reply> replies) {
        if (replies.front().has_error()) return on_done(decode_failure(replies.front()));
        timestamp_ = replies.front().timestamp();
        is_fixed_ = timestamp_ != 0;
        if (is_fixed_) {
          // A stale read may miss any later write, so none is uncertain.
          collected_sites_ = ~SiteMask{0};
          std::ranges::fill(observed_clocks_, LogicalTime{});
        }
        on_done(std::nullopt);
      });
}

void SnapshotReader::run_round(const proto::Round& round, proto::RoundResult& result,
                               Callback on_done) {
  result.Clear();
  result_ = &result;
  on_done_ = std::move(on_done);
  reads_.clear();
  for (const proto::Part& part : round.parts()) {
    result.add_parts();
    if (part.operations().empty()) continue;
    Request& request = reads_.emplace_back(PartRead{result.parts_size() - 1}).request;
    request.set_site(part.site());
    request.set_part(serialize_message(part));
    request.set_collected_sites(collected_sites_);
    request.set_may_continue(!round.commit());
  }
  send_reads();
}

void SnapshotReader::send_reads() {
  std::vector<Request> requests;
  for (const PartRead& read : reads_) {
    if (read.reply) continue;
    Request& request = requests.emplace_back(read.request);
    const std::optional<LogicalTime> observed_clock = observed_clocks_.at(request.site());
    request.set_timestamp(timestamp_);
    request.set_needs_clock(!observed_clock);
    request.set_observed_clock(observed_clock.value_or(0));
    if (!is_fixed_) request.set_advance(reads_.size() == 1 ? Request::REPEAT : Request::REPORT);
  }
  call_ = client_.start_reads(std::move(requests),
                              std::bind_front(&SnapshotReader::receive_replies, this));
}

void SnapshotReader::receive_replies(std::vector<Reply> replies) {
  if (replies.front().has_error()) {
    return std::exchange(on_done_, nullptr)(decode_failure(replies.front()));
  }
  auto next_reply = replies.begin();
  for (PartRead& read : reads_) {
    if (!read.reply) read.reply = std::move(*next_reply++);
    timestamp_ = std::max<LogicalTime>(timestamp_, read.reply->timestamp());
  }
  // The sites that read below the largest timestamp must read again.
  bool is_complete = true;
  for (PartRead& read : reads_) {
    observed_clocks_[read.request.site()] = read.reply->observed_clock();
    if (read.reply->state() == Reply::FINISHED && read.reply->timestamp() == timestamp_) continue;
    read.reply.reset();
    is_complete = false;
  }
  if (!is_complete) return send_reads();

  is_fixed_ = true;
  for (const PartRead& read : std::exchange(reads_, {})) {
    CHECK(parse_message(read.reply->result(), *result_->mutable_parts(read.part_index)));
  }
  std::exchange(on_done_, nullptr)(std::nullopt);
}

}  // namespace interlock::txn
