#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "proto/lineage.pb.h"
#include "proto/log_export.pb.h"

// What a site and the readers of its log compute alike.
namespace interlock::site {

// The needed_index with which a reader lets a closed site retire.
inline constexpr std::uint64_t released_index = UINT64_MAX;

// The SQLSTATE of a position that the site's log does not have, and never will.
inline constexpr std::string_view invalid_position = "IL080";
// That of a copy whose timestamp can no longer be read.
inline constexpr std::string_view snapshot_too_old = "72000";
inline constexpr std::size_t max_log_page_bytes = std::size_t{8} << 20;

// Returns the LogPosition.history_id of a proto::SiteLineage or a proto::SitePosition. It is 0 only
// until the site has logged its id, which is odd.
std::uint32_t to_history_id(const auto& site) {
  return static_cast<std::uint32_t>(site.site_id() ^ (site.restore_term() << 1));
}

// Returns the LogPosition.checksum of an entry, which is never 0. It takes constant time.
std::uint32_t compute_entry_checksum(std::string_view payload);

proto::LogPage compress_page(const proto::LogPage& page);
// Does nothing unless `page` is compressed. Returns false if it is malformed.
[[nodiscard]] bool decompress_page(proto::LogPage& page);

}  // namespace interlock::site
