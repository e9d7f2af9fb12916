#include "net/tcp_statistics.h"

// The C library's tcp_info lacks the segment counts, and its header conflicts with the kernel's.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace interlock::net {

LinkCounters read_link_counters(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans};
}

}  // namespace interlock::net
