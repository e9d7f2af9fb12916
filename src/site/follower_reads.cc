#include "site/follower_reads.h"

#include <utility>

#include "base/check.h"

namespace interlock::site {

bool FollowerReads::take_reads(proto::GatewayRequest& request, bool may_start) {
  const txn::ReadOrigin origin{site_, request.gateway()};
  proto::SnapshotRequest& body = *request.mutable_snapshot();
  auto& reads = *body.mutable_reads();
  for (auto read = reads.begin(); read != reads.end();) {
    if (reads_.has_read(origin, read->read_id()) || (may_start && can_start(*read))) {
      reads_.receive_read(origin, std::move(*read));
      read = reads.erase(read);
    } else {
      ++read;
    }
  }
  return reads.empty() && !body.has_stale_timestamp() && body.held_timestamps().empty();
}

bool FollowerReads::can_start(const proto::SnapshotRead& read) const {
  const LogicalTime timestamp = read.timestamp();
  return read.site() == site_ && read.kind() == proto::SnapshotRead::RUN && !read.needs_clock() &&
         read.advance() == proto::SnapshotRead::NEVER && read.observed_clock() <= timestamp &&
         versions_.can_read(timestamp) && timestamp <= versions_.get_resolved_timestamp();
}

void FollowerReads::read_confirmed_clock(std::function<void(LogicalTime)> /*on_clock*/) {
  CHECK(false);  // can_start() leaves these reads to the leader.
}

void FollowerReads::run_in_background(std::function<void()> work, std::function<void()> on_done) {
  environment_.run_in_background(txn::WorkKind::snapshot, std::move(work), std::move(on_done));
}

void FollowerReads::send_reply(const txn::ReadOrigin& origin, proto::SnapshotReply reply) {
  proto::GatewayReply envelope;
  envelope.set_gateway_index(origin.gateway.index());
  envelope.set_incarnation(origin.gateway.incarnation());
  *envelope.mutable_snapshot() = std::move(reply);
  environment_.send_gateway_reply(std::move(envelope));
}

}  // namespace interlock::site
