#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/endpoint.h"
#include "net/event_loop.h"

namespace interlock::net {

// A new connection, which can move to another thread. Its receiver passes it to a Stream or to
// close_socket().
struct AcceptedSocket {
  int descriptor = -1;  // Non-blocking.
  bool is_loopback = false;
  std::string remote_host;
  std::uint16_t remote_port = 0;
};

void close_socket(const AcceptedSocket& socket);
// True if the other side closed or reset the connection while it waited to be accepted.
bool is_abandoned(const AcceptedSocket& socket);

// Accepts TCP connections until it is destroyed, which `on_accepted` must not do. Belongs to the
// thread of `loop`.
class Listener {
 public:
  // Binds each address of `endpoint` that this machine has. Throws Error. Port 0 selects a free
  // port.
  Listener(EventLoop& loop, const Endpoint& endpoint,
           const std::function<void(const AcceptedSocket&)>& on_accepted);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

  std::uint16_t get_port() const;

 private:
  class State;
  std::vector<std::unique_ptr<State>> states_;  // One for each address.
};

}  // namespace interlock::net
