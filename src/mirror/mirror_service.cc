#include "mirror/mirror_service.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/random.h"
#include "mirror/site_mirror.h"

namespace interlock::mirror {
namespace {

class Service final : public MirrorService {
 public:
  Service(const MirrorOptions& options, MirrorSet& views, MirrorEnvironment& environment)
      : options_(options), views_(views), environment_(environment), random_(options.seed) {
    follow_sites();
  }

  void configure_mirrors(MirrorConfiguration configuration) override {
    environment_.post_task([this, configuration = std::move(configuration)] {
      if (!std::ranges::includes(configuration.key_spaces, key_spaces_)) {
        environment_.forget_required_space();
      }
      environment_.set_standby(configuration.urgency == proto::Subscription::STANDBY);
      key_spaces_ = configuration.key_spaces;
      follow_sites();
      for (const SiteId site : sources_) {
        if (key_spaces_.empty()) environment_.discard_store(site);
        use_mirror(site, [&](SiteMirror& mirror) { mirror.configure_mirror(configuration); });
      }
    });
  }

  void receive_message(NodeAddress source, proto::StreamMessage message) override {
    const SiteId site =
        source.site == options_.own_site ? SiteId{message.batch().source_site()} : source.site;
    if (site > max_site_count || !sources_.contains(site)) return;
    gates_[site].receive_message(std::move(message), environment_.get_time(),
                                 std::bind_front(&Service::deliver_message, this, site));
  }

  void record_witnessed_positions(std::vector<WitnessedPosition> positions) override {
    environment_.post_task([this, positions = std::move(positions)] {
      for (const WitnessedPosition& position : positions) {
        if (!sources_.contains(position.site)) continue;
        gates_[position.site].record_position(
            position, environment_.get_time(),
            std::bind_front(&Service::deliver_message, this, position.site));
      }
    });
  }

 private:
  void deliver_message(SiteId site, proto::StreamMessage& message) {
    use_mirror(site, [&](SiteMirror& mirror) { mirror.receive_message(message); });
  }

  void follow_sites() {
    const SiteSet sources = views_.get_sites() - SiteSet{options_.own_site};
    for (const SiteId site : sources - sources_) reset_mirror(site);
    for (const SiteId site : sources_ - sources) {
      views_.publish_view(site, {});
      mirrors_[site].reset();
      environment_.discard_store(site);
    }
    sources_ = sources;
  }

  void reset_mirror(SiteId source) {
    views_.publish_view(source, {});
    mirrors_[source] =
        std::make_unique<SiteMirror>(source, options_, views_, environment_, random_);
  }

  // Skips `action` if the store is discarded, and discards it if `action` meets malformed data.
  void use_mirror(SiteId source, absl::FunctionRef<void(SiteMirror&)> action) {
    if (environment_.is_store_discarded(source)) return reset_mirror(source);
    try {
      action(*mirrors_.at(source));
    } catch (const Error& error) {
      environment_.log_event(
          fmt::format("rebuilding the mirror of site {}: {}", source, error.message));
      environment_.discard_store(source);
      reset_mirror(source);
    }
  }

  const MirrorOptions options_;
  MirrorSet& views_;
  MirrorEnvironment& environment_;
  Random random_;
  kv::KeySpaceSet key_spaces_;
  SiteSet sources_;
  std::vector<std::unique_ptr<SiteMirror>> mirrors_{max_site_count + 1};  // By SiteId.
  std::vector<WitnessGate> gates_{max_site_count + 1};
};

}  // namespace

std::unique_ptr<MirrorService> create_mirror_service(const MirrorOptions& options, MirrorSet& views,
                                                     MirrorEnvironment& environment) {
  return std::make_unique<Service>(options, views, environment);
}

}  // namespace interlock::mirror
