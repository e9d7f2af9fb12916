#include "node/monitor/monitor.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "kv/site_calls.h"
#include "net/secrets.h"
#include "node/monitor/metrics.h"
#include "node/monitor/status_json.h"
#include "node/monitor/web_page.h"
#include "pgwire/scram.h"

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

net::Endpoint get_http_endpoint(const NodeOptions& options) {
  const NodeConfig& self = options.config.get_node(options.address);
  return {self.get_listen_host(), self.http_port};
}

}  // namespace

Monitor::Monitor(net::EventLoop& loop, ReplicaThread& replica, const NodeOptions& options,
                 const Settings& settings, const net::TlsContext& tls,
                 std::function<NodeReport()> get_report)
    : administrator_name_(options.config.administrator_name),
      administrator_verifier_(options.config.administrator_verifier),
      is_tls_required_on_loopback_(settings.is_tls_required_on_loopback),
      get_report_(std::move(get_report)),
      gateway_(loop, replica, options, settings),
      views_(gateway_.get_service(), std::bind_front(&Monitor::record_view, this)),
      histories_(options.config.sites.size()),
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
  if (!is_authenticated(request)) {
    return respond(
        {.status = 401,
         .body = "the administrator's name and password are required\n",
         .headers = {{"WWW-Authenticate", R"(Basic realm="Interlock", charset="UTF-8")"}}});
  }
  if (request.path == "/") return respond(make_page_response());
  if (request.path == "/status") return serve_status(request, std::move(respond));
  if (request.path == "/metrics") {
    return views_.refresh_views(list_metric_views(get_report_()), [this, respond] {
      respond({.content_type = "text/plain; version=0.0.4; charset=utf-8",
               .body = format_metrics(get_report_(), views_)});
    });
  }
  respond({.status = 404, .body = "the paths are /, /health, /metrics and /status\n"});
}

bool Monitor::is_authenticated(const net::HttpRequest& request) const {
  const std::string scheme = "Basic ";
  std::string credentials;
  if (!absl::StartsWithIgnoreCase(request.authorization, scheme) ||
      !absl::Base64Unescape(request.authorization.substr(scheme.size()), &credentials)) {
    return false;
  }
  const std::size_t separator = credentials.find(':');
  return separator != std::string::npos &&
         pgwire::verify_password(credentials.substr(separator + 1), administrator_verifier_) &&
         credentials.substr(0, separator) == administrator_name_;
}

void Monitor::serve_status(const net::HttpRequest& request, Responder respond) {
  constexpr std::string_view parameter = "since_ms=";
  std::int64_t since_ms = 0;
  if (!request.query.empty() &&
      !(request.query.starts_with(parameter) &&
        absl::SimpleAtoi(request.query.substr(parameter.size()), &since_ms) && since_ms >= 0 &&
        since_ms <= Duration::max() / 1ms)) {
    return respond({.status = 400, .body = "the only parameter is since_ms, a Unix time\n"});
  }
  std::vector<ViewKey> keys;
  for (SiteId site = 1; site <= histories_.size(); ++site) {
    for (const kv::SystemView& view : kv::get_system_views()) keys.push_back({site, view.name});
  }
  views_.refresh_views(std::move(keys), [this, since_ms, respond = std::move(respond)] {
    respond({.content_type = json_type,
             .body = format_status(get_report_(), views_, histories_, WallTime(since_ms * 1ms))});
  });
}

void Monitor::record_view(const ViewKey& key, const proto::TextTable& table) {
  SiteHistory& history = histories_[key.site - 1];
  if (key.name == timeouts_view) history.record_timeouts(table);
  if (key.name == sites_view && table.rows_size() == 1) {
    history.record_counters(table.rows(0), net::read_clock(), net::read_wall_clock());
  }
}

void Monitor::sample_sites() {
  if (!get_report_().is_serving()) return;
  for (SiteId site = 1; site <= histories_.size(); ++site) {
    views_.refresh_views({{site, timeouts_view}, {site, sites_view}}, nullptr);
  }
}

}  // namespace interlock::node
