#include "sql/recovery/known_topology.h"

#include <absl/strings/escaping.h>

#include <string>
#include <utility>

#include "kv/site_calls.h"

namespace interlock::sql {

proto::SiteCall make_site_call(SiteId site, std::string_view name) {
  proto::SiteCall call;
  call.set_site(site);
  call.set_name(std::string(name));
  return call;
}

SiteCaller make_site_caller(LeaderJobContext& context) {
  return [&context](proto::SiteCall call) { return context.call_site(std::move(call)); };
}

Task<proto::Topology> read_known_topology(SiteCaller call_site, SiteId site) {
  Task<proto::TextTable> call = call_site(make_site_call(site, kv::site_call::read_topology));
  const proto::TextTable answer = co_await call;
  std::string bytes;
  absl::Base64Unescape(answer.rows(0).values(0), &bytes);
  co_return kv::parse_topology(bytes);
}

std::optional<std::uint64_t> find_own_epoch(const proto::Topology& stored,
                                            const proto::Topology& known) {
  return stored.origin() == known.origin() ? std::optional(stored.epoch()) : std::nullopt;
}

// A canceled addition does not need its site, which may never have started.
SiteSet list_step_sites(const kv::Topology& current, const kv::Topology& next) {
  return (SiteMap(current).get_catalog_sites() | SiteMap(next).get_catalog_sites()) &
         next.get_sites();
}

}  // namespace interlock::sql
