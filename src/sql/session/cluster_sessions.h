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
  std::uint64_t table_id = 0;             // See proto::TextRow.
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

// Throws Error (42501) unless `session` may terminate `target`, or else cancel its statement.
void check_can_signal(Session& session, const proto::SessionRow& target, bool is_termination);
proto::SessionRequest make_signal_request(proto::SessionRequest::Kind kind,
                                          const proto::SessionRow& target);

// Call it after this thread has committed a change of the catalog, and before it answers the
// client. Returns once no gateway thread of the cluster has a lease from before the commit: each
// has answered, or such a lease has expired. If `has_changed_access`, it also waits for at most 1 s
// until they have reloaded the catalog, for SET ROLE and for long reads, which confirm nothing. A
// thread that misses that relies on its UserWatcher.
Task<> publish_catalog(Engine& engine, bool has_changed_access);
// The other threads' part of publish_catalog(). `on_done` may run inside this call.
void serve_catalog_request(Engine& engine, proto::SessionRequest::Kind kind,
                           std::function<void()> on_done);

}  // namespace interlock::sql
