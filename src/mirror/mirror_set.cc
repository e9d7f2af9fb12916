#include "mirror/mirror_set.h"

#include <utility>

#include "base/check.h"

namespace interlock::mirror {

MirrorSet::MirrorSet(SiteId own_site, SiteSet sites)
    : own_site_(own_site), slots_(max_site_count + 1) {
  publish_sites(sites);
  publish_mirrored_key_spaces({});
}

std::shared_ptr<const SiteView> MirrorSet::get_view(SiteId site) const {
  if (!has_demand_.load(std::memory_order_relaxed)) has_demand_ = true;
  return peek_view(site);
}

std::shared_ptr<const SiteView> MirrorSet::peek_view(SiteId site) const {
  if (site >= slots_.size()) return nullptr;
  Slot& slot = slots_[site];
  const std::lock_guard lock(slot.mutex);
  return slot.find_readable_view() != nullptr ? slot.view : nullptr;
}

void MirrorSet::watch_view(SiteId site, const std::shared_ptr<const SiteView>& seen_view,
                           std::function<void()> on_published) const {
  Slot& slot = slots_.at(site);
  {
    const std::lock_guard lock(slot.mutex);
    if (slot.find_readable_view() == seen_view.get()) {
      return slot.watchers.push_back(std::move(on_published));
    }
  }
  on_published();
}

MirrorStatus MirrorSet::get_status(SiteId source) const {
  if (source == own_site_ || source >= slots_.size()) return {};
  const std::lock_guard lock(slots_[source].mutex);
  return slots_[source].view->status;
}

void MirrorSet::publish_view(SiteId site, SiteView view) {
  CHECK(!view.versions || view.status.is_ready());
  std::shared_ptr<const SiteView> shared_view = std::make_shared<SiteView>(std::move(view));
  std::vector<std::function<void()>> watchers;
  Slot& slot = slots_.at(site);
  {
    const std::lock_guard lock(slot.mutex);
    slot.view.swap(shared_view);
    if (slot.view->versions || shared_view->versions) slot.watchers.swap(watchers);
  }
  for (const std::function<void()>& on_published : watchers) on_published();
}

void MirrorSet::publish_mirrored_key_spaces(kv::KeySpaceSet key_spaces) {
  mirrored_key_spaces_.store(std::make_shared<kv::KeySpaceSet>(std::move(key_spaces)));
}

}  // namespace interlock::mirror
