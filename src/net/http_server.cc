#include "net/http_server.h"

#include <fmt/format.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "net/stream.h"

namespace interlock::net {
namespace http = boost::beast::http;

namespace {

// Past this count a new connection replaces the oldest, so a flood cannot lock operators out.
constexpr std::size_t max_connection_count = 128;
constexpr std::uint32_t max_header_size = 16 << 10;
constexpr Duration request_timeout = 10s;
constexpr char tls_handshake_record_type = 0x16;

HttpResponse make_error_response(http::status status, std::string_view reason) {
  return {.status = static_cast<unsigned>(status), .body = fmt::format("{}\n", reason)};
}

}  // namespace

class HttpServer::Connection final : public StreamHandler,
                                     public std::enable_shared_from_this<Connection> {
 public:
  Connection(HttpServer& server, const AcceptedSocket& socket)
      : server_(server),
        stream_(server.loop_, socket, {}, *this),
        is_loopback_(socket.is_loopback) {}

  bool has_expired(TimePoint now) const { return now >= last_request_time_ + request_timeout; }

  void receive_bytes(std::string_view bytes) override {
    if (std::exchange(is_new_, false) && bytes.front() == tls_handshake_record_type) {
      is_encrypted_ = true;
      return stream_.start_tls(server_.tls_, TlsRole::server, bytes);
    }
    input_.append(bytes);
    if (!is_responding_) serve_request();
  }

  void handle_output_drained() override {
    is_responding_ = false;
    stream_.set_reading_paused(false);
    serve_request();
  }

  void handle_closed(std::string_view) override {
    server_.connections_.remove_if([this](const auto& other) { return other.get() == this; });
  }

 private:
  // Answers the first request in input_, if it is complete.
  void serve_request() {
    if (input_.empty()) return;
    http::request_parser<http::empty_body> parser;
    parser.header_limit(max_header_size);
    boost::beast::error_code error;
    input_.erase(0, parser.put(boost::asio::buffer(input_), error));
    if (error == http::error::need_more) return;
    if (error) {
      return send_response(make_error_response(http::status::bad_request, error.message()), false);
    }
    const auto& message = parser.get();
    if (message.method() != http::verb::get || !parser.is_done()) {
      HttpResponse response = make_error_response(http::status::method_not_allowed,
                                                  "only GET without a body is supported");
      response.headers.emplace_back("Allow", "GET");
      return send_response(response, false);
    }
    const std::string target(message.target());
    const std::size_t separator = target.find('?');
    is_responding_ = true;
    stream_.set_reading_paused(true);
    server_.on_request_(
        {.path = target.substr(0, separator),
         .query = separator == std::string::npos ? "" : target.substr(separator + 1),
         .authorization = std::string(message[http::field::authorization]),
         .is_encrypted = is_encrypted_,
         .is_loopback = is_loopback_},
        [weak_self = weak_from_this(), is_kept_alive = message.keep_alive()](const auto& response) {
          if (const auto self = weak_self.lock()) self->send_response(response, is_kept_alive);
        });
  }

  void send_response(const HttpResponse& response, bool is_kept_alive) {
    std::string& output = stream_.get_output_buffer();
    output += fmt::format(
        "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: {}\r\n"
        "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n",
        response.status, std::string(http::obsolete_reason(http::int_to_status(response.status))),
        response.content_type, response.body.size(), is_kept_alive ? "keep-alive" : "close");
    for (const auto& [name, value] : response.headers) {
      output += fmt::format("{}: {}\r\n", name, value);
    }
    output.append("\r\n").append(response.body);
    last_request_time_ = read_clock();
    if (!is_kept_alive) return stream_.close_after_sending();
    stream_.request_drain_notification();
  }

  HttpServer& server_;
  Stream stream_;
  const bool is_loopback_;
  bool is_new_ = true;
  bool is_encrypted_ = false;
  bool is_responding_ = false;
  std::string input_;
  TimePoint last_request_time_ = read_clock();
};

HttpServer::HttpServer(EventLoop& loop, const Endpoint& endpoint, TlsContext tls,
                       RequestHandler on_request)
    : loop_(loop),
      tls_(std::move(tls)),
      on_request_(std::move(on_request)),
      listener_(loop, endpoint, std::bind_front(&HttpServer::accept_connection, this)) {}

HttpServer::~HttpServer() = default;

TimePoint HttpServer::run_timers(TimePoint now) {
  connections_.remove_if([&](const auto& connection) { return connection->has_expired(now); });
  return connections_.empty() ? TimePoint::max() : now + request_timeout;
}

void HttpServer::accept_connection(const AcceptedSocket& socket) {
  if (connections_.size() == max_connection_count) connections_.pop_front();
  connections_.push_back(std::make_shared<Connection>(*this, socket));
}

}  // namespace interlock::net
