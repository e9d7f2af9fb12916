#include "node/monitor/monitor.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "kv/site_calls.h"
#include "net/secrets.h"
#include "node/monitor/metrics.h"
#include "node/monitor/status_json.h"
#include "node/monitor/web_page.h"

namespace interlock::node {
namespace {

// Every node samples every site, so this is slow. An open page adds samples of its own.
constexpr Duration background_sample_interval = 10s;
constexpr const char* json_type = "application/json";

net::HttpResponse make_page_response() {
  const std::string nonce = net::generate_random_hex(16);
  const std::string placeholder(web_page_nonce_placeholder);
  return {.content_type = "text/html; charset=utf-8",
          .body = absl::StrReplaceAll(std::string(web_page), {{placeholder, nonce}}),
          .headers = {{"Content-Security-Policy",
                       fmt::format("default-src 'none'; script-src 'nonce-{0}'; style-src "
                                   "'nonce-{0}'; img-src data:; connect-src 'self'; "
                                   "frame-ancestors 'none'",
                                   nonce)}}};
}

struct StatusQuery {
  std::int64_t since_ms = 0;
  std::uint32_t range_seconds = 0;
};

// Each range has its own entries in the ViewCache, so there are few.
std::optional<StatusQuery> parse_status_query(const std::string& text) {
  StatusQuery query;
  for (const auto parameter : absl::StrSplit(text, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    const bool is_valid =
        parts.first == "since_ms"
            ? absl::SimpleAtoi(parts.second, &query.since_ms)
            : parts.first == "range_s" && absl::SimpleAtoi(parts.second, &query.range_seconds);
    if (!is_valid) return std::nullopt;
  }
  if (query.since_ms < 0 || query.since_ms > Duration::max() / 1ms || query.range_seconds > 1800 ||
      query.range_seconds % 30 != 0) {
    return std::nullopt;
  }
  return query;
}

net::Endpoint get_http_endpoint(const NodeOptions& options) {
  const kv::NodeEndpoints& self = options.config.get_node(options.address);
  return {options.config.get_listen_host(options.address), self.http_port};
}

}  // namespace

Monitor::Monitor(net::EventLoop& loop, ReplicaThread& replica, SessionDirectory& sessions,
                 const NodeOptions& options, const Settings& settings, const net::TlsContext& tls,
                 std::function<NodeReport()> get_report)
    : authenticator_(loop, replica, options.config),
      is_tls_required_on_loopback_(settings.is_tls_required_on_loopback),
      tls_(tls),
      get_report_(std::move(get_report)),
      gateway_(loop, replica, options),
      views_(gateway_.get_service(), std::bind_front(&Monitor::record_view, this)),
      sessions_(sessions),
      histories_(max_site_count),
      server_(loop, get_http_endpoint(options), tls,
              std::bind_front(&Monitor::handle_request, this)),
      next_sample_time_(net::read_clock() + background_sample_interval) {}

TimePoint Monitor::finish_turn(TimePoint now) {
  if (now >= next_sample_time_) {
    next_sample_time_ = now + background_sample_interval;
    sample_sites();
  }
  gateway_.run_timers(now);
  return std::min({server_.run_timers(now), views_.run_timers(now), gateway_.flush_requests(),
                   next_sample_time_});
}

void Monitor::handle_request(const net::HttpRequest& request, Responder respond) {
  if (request.path == "/health") {
    const NodeReport report = get_report_();
    return respond({report.is_serving() ? 200U : 503U, json_type, format_health(report)});
  }
  // Refusing before the challenge keeps browsers from sending the password in clear.
  if (!request.is_encrypted && (!request.is_loopback || is_tls_required_on_loopback_)) {
    return respond({.status = 403, .body = "TLS is required: use https:// on this port\n"});
  }
  authenticator_.authenticate(request.authorization, [this, request, respond = std::move(respond)](
                                                         Authenticator::Verdict verdict) {
    if (verdict == Authenticator::Verdict::admitted)
      return handle_authenticated_request(request, respond);
    // After a challenge, a browser would forget the password, which may be right.
    if (verdict == Authenticator::Verdict::unknown) {
      return respond({.status = 503,
                      .body = "this node is recovering or isolated, so it accepts only the "
                              "administrator of its cluster file\n"});
    }
    respond(
        {.status = 401,
         .body =
             "the name and password of an administrator or a member of pg_monitor are required\n",
         .headers = {{"WWW-Authenticate", R"(Basic realm="Interlock", charset="UTF-8")"}}});
  });
}

void Monitor::handle_authenticated_request(const net::HttpRequest& request, Responder respond) {
  if (request.path == "/") return respond(make_page_response());
  if (request.path == "/status") return serve_status(request, std::move(respond));
  if (request.path == "/metrics") {
    return views_.refresh_views(list_metric_views(get_report_()), [this, respond] {
      respond({.content_type = "text/plain; version=0.0.4; charset=utf-8",
               .body = format_metrics(get_report_(), views_, tls_.get_expiry_time())});
    });
  }
  respond({.status = 404, .body = "the paths are /, /health, /metrics and /status\n"});
}

void Monitor::serve_status(const net::HttpRequest& request, Responder respond) {
  const std::optional<StatusQuery> query = parse_status_query(request.query);
  if (!query) {
    return respond({.status = 400,
                    .body = "the parameters are since_ms, a Unix time, and range_s, a multiple of "
                            "30 up to 1800\n"});
  }
  std::vector<ViewKey> keys;
  for (const SiteId site : get_report_().replica.topology->get_sites()) {
    for (const kv::SystemView& view : kv::get_system_views()) {
      keys.push_back(make_status_view_key(site, view.name, query->range_seconds));
    }
  }
  // Both are read at the same time, so that the holders of locks still have their sessions.
  const auto on_refreshed = [this, query = *query, respond = std::move(respond),
                             missing_count = std::make_shared<int>(2)] {
    if (--*missing_count > 0) return;
    respond({.content_type = json_type,
             .body = format_status(get_report_(), views_, sessions_.get_report(), histories_,
                                   WallTime(query.since_ms * 1ms), query.range_seconds)});
  };
  views_.refresh_views(std::move(keys), on_refreshed);
  sessions_.refresh_sessions(on_refreshed);
}

void Monitor::record_view(const ViewKey& key, const Result<proto::TextTable>& table) {
  SiteHistory& history = histories_[key.site - 1];
  if (!table.has_value()) {
    if (key.name == sites_view) history.record_gap(net::read_wall_clock());
    return;
  }
  if (key.name == timeouts_view) history.record_timeouts(*table);
  if (key.name == sites_view && table->rows_size() == 1) {
    history.record_counters(table->rows(0), net::read_clock(), net::read_wall_clock());
  }
}

void Monitor::sample_sites() {
  const bool is_serving = get_report_().is_serving();
  for (const SiteId site : get_report_().replica.topology->get_sites()) {
    if (is_serving) {
      views_.refresh_views({{site, timeouts_view}, {site, sites_view}}, nullptr);
    } else {
      histories_[site - 1].record_gap(net::read_wall_clock());
    }
  }
}

}  // namespace interlock::node
