#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/task.h"
#include "base/time.h"
#include "kv/session_survey.h"

// A session's access to the sessions and locks of the whole cluster.
namespace interlock::sql {

class Session;
struct Engine;

// A row of kv::site_call::list_locks.
struct LockRow {
  SiteId site = 0;
  TransactionId transaction_id{};
  std::string table_name;
  std::string key;
  std::string mode;
  std::optional<Duration> wait_duration;  // Unless it is granted.
  std::vector<TransactionId> blockers;
};

struct ClusterActivity {
  // Returns 0 if no session runs the transaction, as after its commit.
  std::uint32_t find_process_id(TransactionId id) const;

  absl::btree_map<std::uint32_t, proto::SessionRow> sessions;  // By process id.
  absl::flat_hash_map<TransactionId, std::uint32_t> process_ids;
  absl::flat_hash_map<TransactionId, std::vector<TransactionId>> blockers;  // By waiter.
};

// These leave out, with a warning, each node or site that does not answer.
Task<proto::SessionReport> survey_sessions(Session& session, proto::SessionRequest request);
// Returns the same result throughout a statement, so that its rows agree and cost one round trip.
Task<std::shared_ptr<const ClusterActivity>> get_cluster_activity(Session& session);
Task<std::vector<LockRow>> list_cluster_locks(Session& session);

// Reloads the catalog after this thread has committed a change, waiting for at most `timeout`.
//
// Sites refuse a plan with an old table definition, but they know nothing of privileges. So if
// `has_changed_access`, every gateway thread of the cluster reloads, and a REVOKE is in force
// everywhere when its client is answered. A thread that misses this relies on its UserWatcher.
Task<> publish_catalog(Engine& engine, bool has_changed_access, Duration timeout);

}  // namespace interlock::sql
