#include "cli/common/connection_list.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <libpq-fe.h>

#include <algorithm>
#include <memory>

namespace interlock::cli {
namespace {

// Returns `url` with the address of `node`. Of a repeated option, libpq uses the last.
std::string replace_address(const std::string& url, const kv::NodeEndpoints& node) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(url.c_str(), nullptr), PQconninfoFree);
  std::string text;
  for (const auto* option = options.get(); options && option->keyword != nullptr; ++option) {
    if (option->val != nullptr)
      text += fmt::format("{}={} ", option->keyword, quote_parameter(option->val));
  }
  return fmt::format("{}hostaddr='' host={} port={}", text, quote_parameter(node.host),
                     node.sql_port);
}

}  // namespace

std::string quote_parameter(const std::string& value) {
  return "'" + absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}}) + "'";
}

ConnectionList::ConnectionList(const std::vector<std::string>& urls, const kv::Topology& topology)
    : urls_(urls), topology_(topology) {
  if (urls.size() != topology.get_active_sites().size()) return;
  urls_.clear();
  for (std::size_t index = 0; const SiteId site : topology.get_active_sites())
    urls_.resize(site, urls[index++]);
}

void ConnectionList::set_topology(const kv::Topology& topology) {
  const std::lock_guard lock(mutex_);
  if (topology.epoch > topology_.epoch) topology_ = topology;
}

std::uint64_t ConnectionList::get_epoch() const {
  const std::lock_guard lock(mutex_);
  return topology_.epoch;
}

// The topology's addresses come last, because they may be unreachable from this machine.
std::vector<std::string> ConnectionList::list_strings(SiteId site) const {
  std::vector<std::string> strings = urls_;
  std::ranges::rotate(strings, strings.begin() + static_cast<int>((site - 1) % strings.size()));
  const std::lock_guard lock(mutex_);
  const SiteSet active_sites = topology_.get_active_sites();
  for (const SiteSet sites : {active_sites & SiteSet{site}, active_sites - SiteSet{site}}) {
    for (const SiteId id : sites) {
      for (const auto& [state, endpoints] : topology_.get_site(id).nodes) {
        if (state != kv::NodeState::removed && !endpoints.host.empty())
          strings.push_back(replace_address(strings.front(), endpoints));
      }
    }
  }
  return strings;
}

}  // namespace interlock::cli
