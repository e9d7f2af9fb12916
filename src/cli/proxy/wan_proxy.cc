#include "cli/proxy/wan_proxy.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <memory>
#include <stdexcept>
#include <thread>

#include "cli/proxy/partition_set.h"

namespace interlock::cli {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

// A busy thread handles events once per interval, which merges the segments of a connection into
// fewer system calls. A single segment may then be this much early or late; the mean is exact.
constexpr Duration flush_interval = 1ms;
constexpr std::size_t min_batch_event_count = 8;
constexpr Duration partition_poll_interval = 10ms;
constexpr std::size_t read_buffer_bytes = 64 << 10;
// For each direction of a connection. At a delay of 60 ms this allows 280 MB/s.
constexpr std::size_t max_queued_bytes = 16 << 20;
constexpr unsigned cores_per_thread = 8;

constexpr auto use_tuple = asio::as_tuple(asio::use_awaitable);

thread_local bool is_thread_batching = false;

// One client connection and its connection to the target. Each direction has a coroutine that
// reads and one that writes. All run on one thread and share ownership of this object.
class ProxyConnection : public std::enable_shared_from_this<ProxyConnection> {
 public:
  ProxyConnection(tcp::socket client, ProxyRoute route, const PartitionSet& partitions)
      : route_(std::move(route)),
        partitions_(partitions),
        client_(std::move(client)),
        target_(client_.get_executor()),
        to_target_(client_, target_),
        to_client_(target_, client_) {}

  // `header` has already been read from the client.
  void start(std::string header) {
    if (!header.empty()) enqueue_segment(to_target_, std::move(header));
    spawn_coroutine(read_stream(to_target_));
    spawn_coroutine(connect_target());
  }

 private:
  struct Segment {
    Clock::time_point delivery_time;
    std::string data;  // Empty at the end of the stream.
  };

  struct Stream {
    Stream(tcp::socket& source_socket, tcp::socket& destination_socket)
        : source(source_socket),
          destination(destination_socket),
          segment_available(source.get_executor(), Clock::time_point::max()),
          space_available(source.get_executor(), Clock::time_point::max()) {}

    tcp::socket& source;
    tcp::socket& destination;
    // Timers that never expire serve as condition variables.
    asio::steady_timer segment_available;
    asio::steady_timer space_available;
    std::deque<Segment> segments;
    std::size_t queued_bytes = 0;
    bool is_source_closed = false;
    bool is_destination_closed = false;
  };

  void spawn_coroutine(asio::awaitable<void> coroutine) {
    asio::co_spawn(client_.get_executor(), std::move(coroutine),
                   [self = shared_from_this()](const std::exception_ptr&) {});
  }

  bool is_partitioned() const {
    return partitions_.is_link_cut(route_.source_node, route_.target_node);
  }

  asio::awaitable<void> connect_target() {
    asio::steady_timer timer(client_.get_executor());
    while (is_partitioned() && !to_target_.is_source_closed) {
      timer.expires_after(partition_poll_interval);
      co_await timer.async_wait(use_tuple);
    }
    if (is_partitioned()) co_return;  // The client gave up; the target never sees it.

    // After a failed connect the reads and writes fail, which closes the client one delay later.
    const tcp::endpoint target(asio::ip::make_address(route_.target.host), route_.target.port);
    co_await target_.async_connect(target, use_tuple);
    boost::system::error_code ignored_error;
    std::ignore = client_.set_option(tcp::no_delay(true), ignored_error);
    std::ignore = target_.set_option(tcp::no_delay(true), ignored_error);
    spawn_coroutine(write_stream(to_target_));
    spawn_coroutine(read_stream(to_client_));
    spawn_coroutine(write_stream(to_client_));
  }

  asio::awaitable<void> read_stream(Stream& stream) {
    const auto buffer = std::make_unique_for_overwrite<char[]>(read_buffer_bytes);
    while (!stream.is_source_closed && !stream.is_destination_closed) {
      if (stream.queued_bytes >= max_queued_bytes) {
        co_await stream.space_available.async_wait(use_tuple);
        continue;
      }
      const auto [error, byte_count] = co_await stream.source.async_read_some(
          asio::buffer(buffer.get(), read_buffer_bytes), use_tuple);
      stream.is_source_closed = error.failed();
      enqueue_segment(stream, std::string(buffer.get(), byte_count));
    }
  }

  void enqueue_segment(Stream& stream, std::string data) const {
    // Subtracts the mean time that batching adds to the read and the write.
    const Duration delay = route_.round_trip_time / 2 - (is_thread_batching ? flush_interval : 0us);
    stream.queued_bytes += data.size();
    stream.segments.push_back({Clock::now() + delay, std::move(data)});
    stream.segment_available.cancel();
  }

  asio::awaitable<void> write_stream(Stream& stream) {
    asio::steady_timer timer(client_.get_executor());
    while (true) {
      if (stream.segments.empty()) {
        co_await stream.segment_available.async_wait(use_tuple);
        continue;
      }
      const auto now = Clock::now();
      const auto delivery_time =
          is_partitioned() ? now + partition_poll_interval : stream.segments.front().delivery_time;
      if (delivery_time > now) {
        timer.expires_at(delivery_time);
        co_await timer.async_wait(use_tuple);
        continue;
      }
      const std::string data = take_due_data(stream, now);
      if (data.empty()) break;
      const auto [error, byte_count] =
          co_await asio::async_write(stream.destination, asio::buffer(data), use_tuple);
      if (error) break;
      stream.queued_bytes -= byte_count;
      stream.space_available.cancel();
    }
    boost::system::error_code ignored_error;
    std::ignore = stream.destination.shutdown(tcp::socket::shutdown_send, ignored_error);
    std::ignore = stream.source.shutdown(tcp::socket::shutdown_receive, ignored_error);
    stream.is_destination_closed = true;
    stream.space_available.cancel();
  }

  // Removes and concatenates the due segments that precede the end of the stream.
  static std::string take_due_data(Stream& stream, Clock::time_point now) {
    std::string data;
    while (!stream.segments.empty()) {
      const Segment& segment = stream.segments.front();
      if (segment.delivery_time > now || segment.data.empty()) break;
      data += segment.data;
      stream.segments.pop_front();
    }
    return data;
  }

  const ProxyRoute route_;
  const PartitionSet& partitions_;
  tcp::socket client_;
  tcp::socket target_;
  Stream to_target_;
  Stream to_client_;
};

asio::awaitable<void> route_connection(tcp::socket client, const ProxyListener& listener,
                                       const PartitionSet& partitions) {
  std::string header(listener.header_size, '\0');
  co_await asio::async_read(client, asio::buffer(header), asio::use_awaitable);
  if (std::optional<ProxyRoute> route = listener.select_route(header)) {
    std::make_shared<ProxyConnection>(std::move(client), std::move(*route), partitions)
        ->start(std::move(header));
  }
}

// Assigns connections to `contexts` in rotation, starting at `context_index`.
asio::awaitable<void> accept_connections(tcp::acceptor acceptor, const ProxyListener& listener,
                                         const PartitionSet& partitions,
                                         std::deque<asio::io_context>& contexts,
                                         std::size_t context_index) {
  asio::steady_timer retry_timer(acceptor.get_executor());
  for (;; ++context_index) {
    asio::io_context& context = contexts[context_index % contexts.size()];
    tcp::socket client(context);
    const auto [error] = co_await acceptor.async_accept(client, use_tuple);
    if (!error) {
      asio::co_spawn(context, route_connection(std::move(client), listener, partitions),
                     asio::detached);
      continue;
    }
    fmt::print(stderr, "accept on port {} failed: {}\n", listener.address.port, error.message());
    retry_timer.expires_after(1s);
    co_await retry_timer.async_wait(use_tuple);
  }
}

tcp::acceptor open_acceptor(asio::io_context& context, const net::Endpoint& address) try {
  return {context, tcp::endpoint(asio::ip::make_address(address.host), address.port)};
} catch (const boost::system::system_error& error) {
  throw std::runtime_error(fmt::format("cannot listen on {}:{}: {}", address.host, address.port,
                                       error.code().message()));
}

void run_in_batches(asio::io_context& context) {
  const auto work_guard = asio::make_work_guard(context);
  while (context.run_one() > 0) {
    const auto next_batch_time = Clock::now() + flush_interval;
    is_thread_batching = context.poll() >= min_batch_event_count;
    if (is_thread_batching) std::this_thread::sleep_until(next_batch_time);
  }
}

}  // namespace

void check_port_available(const net::Endpoint& address) {
  asio::io_context context;
  open_acceptor(context, address);
}

void run_wan_proxy(const std::vector<ProxyListener>& listeners,
                   const std::filesystem::path& partition_file) {
  const PartitionSet partitions(partition_file);
  std::deque<asio::io_context> contexts;
  do {
    contexts.emplace_back(1);
  } while (contexts.size() < std::thread::hardware_concurrency() / cores_per_thread);

  for (std::size_t index = 0; index < listeners.size(); ++index) {
    asio::co_spawn(contexts.front(),
                   accept_connections(open_acceptor(contexts.front(), listeners[index].address),
                                      listeners[index], partitions, contexts, index),
                   asio::detached);
  }
  std::vector<std::jthread> threads;
  threads.reserve(contexts.size());
  for (asio::io_context& context : contexts)
    threads.emplace_back(run_in_batches, std::ref(context));
}

}  // namespace interlock::cli
