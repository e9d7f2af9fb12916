#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "net/listener.h"
#include "net/tls.h"

namespace interlock::net {

struct HttpRequest {
  std::string path;
  std::string query;          // After the '?', if any.
  std::string authorization;  // The Authorization header.
  bool is_encrypted = false;
  bool is_loopback = false;
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers;
};

// Serves GET requests over HTTP/1.1, with or without TLS on the same port. It bounds the size of a
// request, the time to send it, and the number of connections. Belongs to the thread of its loop.
class HttpServer {
 public:
  // Call it once, now or later. It does nothing if the connection has closed.
  using Responder = std::function<void(const HttpResponse&)>;
  using RequestHandler = std::function<void(const HttpRequest&, Responder)>;

  // Throws Error if it cannot listen.
  HttpServer(EventLoop& loop, const Endpoint& endpoint, TlsContext tls, RequestHandler on_request);
  ~HttpServer();

  // Closes idle connections. Returns the next deadline.
  TimePoint run_timers(TimePoint now);

  std::uint16_t get_port() const { return listener_.get_port(); }

 private:
  class Connection;

  void accept_connection(const AcceptedSocket& socket);

  EventLoop& loop_;
  const TlsContext tls_;
  const RequestHandler on_request_;
  std::list<std::shared_ptr<Connection>> connections_;  // Oldest first.
  Listener listener_;
};

}  // namespace interlock::net
