#include "site/mirror_controller.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/id_set.h"
#include "kv/text_table.h"

namespace interlock::site {
namespace {

constexpr Duration demand_duration = 10s;

}  // namespace

void MirrorController::update_mirrors(TimePoint now, bool is_leader, NodeId relay_node,
                                      bool has_mirrors_on_followers) {
  if (resources_.views.take_demand()) demand_end_time_ = now + demand_duration;
  next_update_time_ = now + mirror::configuration_interval;
  const std::uint64_t version = resources_.executor.read_catalog_version(resources_.rows);
  if (version == catalog_version_ && key_spaces_.empty()) return;
  if (version != catalog_version_) {
    catalog_version_ = version;
    key_spaces_.clear();
    tables_ = resources_.executor.list_mirrored_tables(resources_.rows);
    for (const kv::MirroredTable& table : tables_) {
      key_spaces_.insert(table.key_spaces.begin(), table.key_spaces.end());
    }
    resources_.views.publish_mirrored_key_spaces(key_spaces_);
  }
  const txn::FailureDetector& detector = resources_.failure_detector;
  mirror::MirrorConfiguration configuration{key_spaces_, std::vector<NodeId>(max_site_count + 1)};
  configuration.relay_node = relay_node;
  configuration.is_relay = is_leader;
  if (!has_demand(now)) {
    configuration.urgency = is_leader ? proto::Subscription::IDLE : proto::Subscription::STANDBY;
  }
  follows_sources_ = is_leader || has_mirrors_on_followers;
  for (const SiteId site : follows_sources_ ? detector.get_all_sites() : SiteSet()) {
    if (detector.get_health(site) != txn::SiteHealth::unreachable) {
      configuration.source_nodes[site] = detector.get_leader(site);
    }
  }
  resources_.mirrors->configure_mirrors(std::move(configuration));
}

void MirrorController::report_witnessed_positions(const proto::EntryPayload& entry,
                                                  const StandbyState& standby) const {
  if (key_spaces_.empty() || !follows_sources_) return;
  std::vector<mirror::WitnessedPosition> positions;
  for (const proto::Record& record : entry.records()) {
    if (!record.standby().has_witness()) continue;
    const SiteId site = record.standby().witness().site();
    const proto::WitnessedSite& summary = standby.get_site(site).summary;
    positions.push_back({site, summary.leader_term(), summary.position().index()});
  }
  if (!positions.empty()) resources_.mirrors->record_witnessed_positions(std::move(positions));
}

bool MirrorController::is_building_mirrors() const {
  if (resources_.mirrors == nullptr) return false;
  if (!catalog_version_) return true;
  const SiteSet sources =
      SiteSet::from_mask(resources_.failure_detector.get_sites(txn::SiteHealth::healthy)) -
      SiteSet{resources_.site};
  return follows_sources_ && !key_spaces_.empty() &&
         std::ranges::any_of(sources, [this](SiteId site) {
           const mirror::MirrorStatus status = resources_.views.get_status(site);
           return !status.is_ready() ||
                  !std::ranges::includes(*status.ready_key_spaces, key_spaces_);
         });
}

void MirrorController::publish_own_view(const mvcc::VersionStore& versions,
                                        bool is_readable) const {
  mirror::SiteView own{.versions = is_readable ? versions.get_view() : nullptr};
  if (own.versions) {
    own.status = {
        .ready_key_spaces = resources_.views.get_mirrored_key_spaces(),
        .oldest_timestamp = versions.get_oldest_timestamp(),
        .closed_timestamp = versions.get_closed_timestamp(),
        .resolved_timestamp = versions.get_resolved_timestamp(),
        .closed_time =
            own.versions->get_closed_time(versions.get_closed_timestamp()).value_or(TimePoint())};
  }
  resources_.views.publish_view(resources_.site, std::move(own));
}

proto::TextTable MirrorController::get_mirror_rows(TimePoint now) const {
  proto::TextTable rows;
  if (resources_.mirrors == nullptr) return rows;
  const bool is_current =
      resources_.executor.read_catalog_version(resources_.rows) == catalog_version_;
  for (const kv::MirroredTable& table :
       is_current ? tables_ : resources_.executor.list_mirrored_tables(resources_.rows)) {
    for (const SiteId source : resources_.failure_detector.get_all_sites()) {
      if (source == resources_.site) continue;
      const mirror::MirrorStatus status = resources_.views.get_status(source);
      const bool is_ready = status.is_ready() && status.closed_timestamp != 0 &&
                            status.oldest_timestamp <= status.closed_timestamp &&
                            std::ranges::includes(*status.ready_key_spaces, table.key_spaces);
      const auto format_duration = [&](Duration duration) {
        return is_ready ? fmt::to_string(to_milliseconds(duration)) : std::string();
      };
      kv::add_text_row(rows, resources_.site, table.name, source, is_ready ? "t" : "f",
                       format_duration(status.get_lag(now)), format_duration(status.one_way_delay),
                       status.copied_bytes);
    }
  }
  return rows;
}

}  // namespace interlock::site
