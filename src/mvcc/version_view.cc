#include "mvcc/version_view.h"

#include <algorithm>
#include <ranges>

namespace interlock::mvcc {
namespace {

bool omits_uncertain_commit(const HeldVersions& held, const ReadPoint& point) {
  for (SiteId site = 0; site < held.min_omitted_votes.size(); ++site) {
    const std::uint64_t vote = held.min_omitted_votes[site].load(std::memory_order_relaxed);
    if (vote != 0 && point.is_uncertain(site, vote)) return true;
  }
  return false;
}

}  // namespace

std::optional<TimePoint> VersionView::get_closed_time(LogicalTime timestamp) const {
  ClockSample sample = clock_sample_;
  for (const auto& epoch : history_->epochs | std::views::reverse) {
    if (sample.timestamp <= timestamp) break;
    sample = epoch->clock_sample;
  }
  if (sample.timestamp == 0 || sample.timestamp > timestamp) return std::nullopt;
  return sample.time;
}

std::optional<LogicalTime> VersionView::find_timestamp_since(TimePoint time) const {
  if (clock_sample_.timestamp == 0 || clock_sample_.time < time) return std::nullopt;
  LogicalTime timestamp = clock_sample_.timestamp;
  for (const auto& epoch : history_->epochs | std::views::reverse) {
    if (epoch->clock_sample.timestamp == 0 || epoch->clock_sample.time < time) break;
    timestamp = epoch->clock_sample.timestamp;
  }
  return std::max(timestamp, get_oldest_timestamp());
}

// Most reads are recent, so this touches fewer cache lines than a binary search.
std::span<const std::shared_ptr<const Epoch>> VersionView::find_epochs(
    LogicalTime timestamp) const {
  const std::span epochs = history_->epochs;
  for (std::size_t index = epochs.size(); index-- > 0;) {
    if (epochs[index]->max_timestamp <= timestamp) return epochs.subspan(index);
  }
  return {};
}

std::optional<Snapshot::Sources> VersionView::find_sources(const ReadPoint& point) const {
  auto epochs = find_epochs(point.timestamp);
  if (epochs.empty()) {
    const auto hold = history_->holds.find(point.timestamp);
    if (hold == history_->holds.end() || omits_uncertain_commit(*hold->second, point))
      return std::nullopt;
    epochs = {&hold->second->epoch, 1};
  }
  const bool has_uncertain_sites = point.collected_sites != ~std::uint64_t{0};
  return Snapshot::Sources{
      .base = epochs.front()->base.get(),
      .epochs = epochs,
      .prepares = history_->prepares.get(),
      .entry_count = entry_count_,
      .has_conflicting_prepares =
          min_undecided_vote_ <= std::max(point.timestamp, point.observed_clock),
      .has_conflicting_commits = has_uncertain_sites && max_timestamp_ > point.timestamp};
}

std::unique_ptr<Snapshot> VersionView::create_snapshot(
    const ReadPoint& point, const kv::OperationExecutor& executor) const {
  std::optional<Snapshot::Sources> sources = find_sources(point);
  if (!sources) return nullptr;
  sources->owner = history_;
  return std::make_unique<Snapshot>(point, std::move(*sources), executor);
}

}  // namespace interlock::mvcc
