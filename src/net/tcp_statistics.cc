#include "net/tcp_statistics.h"

// The C library's tcp_info lacks the segment counts, and its header conflicts with the kernel's.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace interlock::net {
namespace {

tcp_info read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

LinkCounters read_link_counters(int descriptor) {
  const tcp_info info = read_tcp_info(descriptor);
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans};
}

TransferSample read_transfer_sample(int descriptor) {
  const tcp_info info = read_tcp_info(descriptor);
  return {Duration(info.tcpi_rtt), info.tcpi_bytes_acked, info.tcpi_notsent_bytes != 0};
}

}  // namespace interlock::net
