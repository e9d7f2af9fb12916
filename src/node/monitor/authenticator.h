#pragma once

#include <functional>
#include <string>

#include "net/event_loop.h"
#include "node/replica_thread.h"

namespace interlock::node {

// Admits administrators and the members of pg_monitor to the HTTP port. It reads this node's own
// copy of the catalog, so monitoring continues while the site has no leader. While that copy may
// be old, it admits only the configured administrator. Belongs to the thread of `loop`.
class Authenticator {
 public:
  enum class Verdict {
    admitted,
    refused,
    unknown,  // The user is not the configured administrator, and the copy may be old.
  };

  // `replica` must stop before this object is destroyed.
  Authenticator(net::EventLoop& loop, ReplicaThread& replica, const ClusterConfig& config);

  // `authorization` is the value of the HTTP header. `on_result` may run inside this call.
  void authenticate(const std::string& authorization, std::function<void(Verdict)> on_result) const;

 private:
  net::EventLoop& loop_;
  ReplicaThread& replica_;
  const std::string administrator_name_;
  const std::string administrator_verifier_;
};

}  // namespace interlock::node
