#pragma once

#include <functional>
#include <string>
#include <vector>

#include "net/http_server.h"
#include "node/local_gateway.h"
#include "node/monitor/authenticator.h"
#include "node/monitor/node_report.h"
#include "node/monitor/session_cache.h"
#include "node/monitor/site_history.h"
#include "node/monitor/view_cache.h"

namespace interlock::node {

// The HTTP port: the health check, metrics, the JSON status and the web page. It reads the sites'
// system views through a gateway of its own. Belongs to the thread of `loop`.
class Monitor {
 public:
  // Only before `replica` starts. Throws Error if it cannot listen.
  Monitor(net::EventLoop& loop, ReplicaThread& replica, SessionDirectory& sessions,
          const NodeOptions& options, const Settings& settings, const net::TlsContext& tls,
          std::function<NodeReport()> get_report);

  // Call it at the end of every turn. Returns the next deadline.
  TimePoint finish_turn(TimePoint now);

 private:
  using Responder = net::HttpServer::Responder;

  void handle_request(const net::HttpRequest& request, Responder respond);
  void handle_authenticated_request(const net::HttpRequest& request, Responder respond);
  void serve_status(const net::HttpRequest& request, Responder respond);
  void record_view(const ViewKey& key, const Result<proto::TextTable>& table);
  void sample_sites();

  const Authenticator authenticator_;
  const bool is_tls_required_on_loopback_;
  const net::TlsContext tls_;
  const std::function<NodeReport()> get_report_;
  LocalGateway gateway_;
  ViewCache views_;
  SessionCache sessions_;
  std::vector<SiteHistory> histories_;  // In site order.
  net::HttpServer server_;
  TimePoint next_sample_time_;
};

}  // namespace interlock::node
