#pragma once

#include <functional>

#include "base/error.h"
#include "kv/row_store.h"
#include "proto/operation.pb.h"
#include "site/backup_source.h"
#include "site/in_doubt_resolver.h"
#include "site/lineage_guard.h"
#include "site/log_exporter.h"
#include "site/membership_controller.h"
#include "site/mirror_controller.h"
#include "site/node_monitor.h"
#include "site/notification_server.h"
#include "site/replicated_state.h"
#include "tuner/tuner.h"
#include "txn/coordinator/coordinator.h"
#include "txn/leader_context.h"
#include "txn/participant/participant.h"

namespace interlock::site {

// Answers the calls of kv/site_calls.h for this site.
struct SiteCallHandler {
  using Callback = std::function<void(Result<proto::TextTable>)>;

  // May run `on_result` before it returns.
  void run_call(const proto::SiteCall& call, const Callback& on_result) const;

  NodeId node;
  const NodeMonitor& node_monitor;
  txn::LeaderContext& context;
  txn::Coordinator& coordinator;
  const txn::Participant& participant;
  tuner::Tuner& tuner;
  BackupSource& backup;
  const kv::RowStore& row_store;
  const kv::OperationExecutor& executor;
  const MirrorController& mirror_controller;
  LogExporter& exporter;
  const ReplicatedState& state;
  TopologyTracker& topology;
  const MembershipController& membership;
  const LeaderLog& log;
  LineageGuard& lineage_guard;
  InDoubtResolver& resolver;
  NotificationServer& notifications;
};

}  // namespace interlock::site
