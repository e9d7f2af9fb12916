#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "site/change_publisher.h"

namespace interlock::site {

// Serves the change stream in pages, to readers outside the cluster that poll for it. Not
// thread-safe. Performs no I/O.
class LogExporter {
 public:
  explicit LogExporter(ChangePublisher& publisher)
      : publisher_(publisher), resources_(publisher.get_resources()) {}

  // Takes a proto::LogPageRequest and passes a proto::LogPage, both in Base64. May run `on_page`
  // before it returns.
  void read_page(std::string_view argument, std::function<void(Result<std::string>)> on_page);

 private:
  struct Reader {
    raft::LogCursor cursor;
    TimePoint expiry;
  };
  using Payloads = std::vector<std::shared_ptr<const std::string>>;

  void set_start(const proto::LogPageRequest& request, proto::LogPage& page) const;
  // Adds entries without their payloads to `page`, and returns those.
  Payloads add_entries(const proto::LogPageRequest& request, proto::LogPage& page);

  ChangePublisher& publisher_;
  const ChangePublisher::Resources& resources_;
  absl::btree_map<std::uint64_t, std::unique_ptr<Reader>> readers_;
};

}  // namespace interlock::site
