#include "mirror/mirror_service.h"

#include <utility>

#include "base/random.h"
#include "mirror/site_mirror.h"

namespace interlock::mirror {
namespace {

class Service final : public MirrorService {
 public:
  Service(const MirrorOptions& options, MirrorSet& views, MirrorEnvironment& environment)
      : options_(options), environment_(environment), random_(options.seed) {
    mirrors_.resize(options.site_count + 1);
    for (SiteId site = 1; site <= options.site_count; ++site) {
      if (site == options.own_site) continue;
      mirrors_[site] = std::make_unique<SiteMirror>(site, options_, views, environment, random_);
    }
  }

  void configure_mirrors(MirrorConfiguration configuration) override {
    environment_.post_task([this, configuration = std::move(configuration)] {
      for (SiteId site = 1; site <= options_.site_count; ++site) {
        if (SiteMirror* mirror = find_mirror(site)) {
          mirror->configure_mirror(configuration.key_spaces, configuration.source_nodes.at(site));
        }
      }
    });
  }

  void receive_message(NodeAddress source, proto::StreamMessage message) override {
    environment_.post_task([this, source, message = std::move(message)]() mutable {
      if (SiteMirror* mirror = find_mirror(source.site)) mirror->receive_message(message);
    });
  }

 private:
  SiteMirror* find_mirror(SiteId source) const {
    return source < mirrors_.size() ? mirrors_[source].get() : nullptr;
  }

  const MirrorOptions options_;
  MirrorEnvironment& environment_;
  Random random_;
  std::vector<std::unique_ptr<SiteMirror>> mirrors_;  // By SiteId.
};

}  // namespace

std::unique_ptr<MirrorService> create_mirror_service(const MirrorOptions& options, MirrorSet& views,
                                                     MirrorEnvironment& environment) {
  return std::make_unique<Service>(options, views, environment);
}

}  // namespace interlock::mirror
