#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <functional>
#include <vector>

#include "kv/session_survey.h"
#include "net/event_loop.h"
#include "node/replica_thread.h"

namespace interlock::node {

// Asks nodes about their client sessions, and answers them. The messages go from node to node and
// involve no leader, so a session can be found and ended during an election too. Nothing is sent
// until somebody asks. Belongs to the thread of its loop.
class SessionDirectory {
 public:
  using ReportCallback = std::function<void(proto::SessionReport)>;
  // Serves a request at this node. The callback runs later, on the directory's loop.
  using LocalHandler = std::function<void(const proto::SessionRequest&, ReportCallback)>;
  using LoadHandler = std::function<void(NodeId source, const proto::ClientLoad&)>;

  // Only before `replica` starts. It must stop before this object is destroyed.
  SessionDirectory(net::EventLoop& loop, ReplicaThread& replica, const NodeOptions& options,
                   LocalHandler serve_request, LoadHandler on_load);

  // `on_survey` runs later, within 2 s.
  void survey_sessions(const proto::SessionRequest& request, kv::SessionSurvey::Callback on_survey);

  void send_load(NodeId destination, const proto::ClientLoad& load);

  // Call it in every turn. Returns the next deadline.
  TimePoint run_timers(TimePoint now);

 private:
  struct Call {
    TimePoint start_time;
    kv::SessionSurvey survey;  // Its silent_nodes are those that have not answered yet.
    kv::SessionSurvey::Callback on_survey;
  };

  void receive_message(NodeAddress source, const proto::SessionMessage& message);
  void send_message(NodeAddress destination, proto::SessionMessage message);
  TimePoint get_deadline(const Call& call) const;

  ReplicaThread& replica_;
  const NodeAddress address_;
  const LocalHandler serve_request_;
  const LoadHandler on_load_;
  std::uint64_t next_call_id_;
  absl::btree_map<std::uint64_t, Call> calls_;
  absl::btree_set<NodeAddress> suspected_nodes_;  // They missed a call, and have been silent since.
};

}  // namespace interlock::node
