#include "cli/proxy/partition_set.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "cli/common/file_descriptor.h"

namespace interlock::cli {

static_assert(max_site_count < 64, "the mask has one bit for each site");

struct PartitionSet::Masks {
  std::atomic<std::uint64_t> sites;
  // By site, with one bit for each node.
  std::array<std::atomic<std::uint16_t>, max_site_count + 1> wan_nodes;
  std::array<std::atomic<std::uint16_t>, max_site_count + 1> isolated_nodes;
};

PartitionSet::PartitionSet(const std::filesystem::path& file) {
  const FileDescriptor descriptor(
      check_system_call(file.empty() ? memfd_create("partition_set", MFD_CLOEXEC)
                                     : open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                        "cannot open " + file.string()));
  check_system_call(ftruncate(descriptor.get(), sizeof(Masks)), "cannot resize " + file.string());
  void* address =
      mmap(nullptr, sizeof(Masks), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "cannot map " + file.string());
  masks_ = static_cast<Masks*>(address);
}

PartitionSet::~PartitionSet() { munmap(masks_, sizeof(Masks)); }

void PartitionSet::insert_site(SiteId site) { masks_->sites |= std::uint64_t{1} << site; }

void PartitionSet::insert_node(NodeAddress node, bool is_wan_only) {
  const auto bit = static_cast<std::uint16_t>(1U << node.node);
  masks_->wan_nodes[node.site] |= bit;
  if (!is_wan_only) masks_->isolated_nodes[node.site] |= bit;
}

void PartitionSet::clear() {
  masks_->sites = 0;
  for (auto& mask : masks_->wan_nodes) mask = 0;
  for (auto& mask : masks_->isolated_nodes) mask = 0;
}

bool PartitionSet::is_cut_from_wan(NodeAddress node) const {
  return (masks_->sites >> node.site & 1) != 0 ||
         (masks_->wan_nodes[node.site] >> node.node & 1) != 0;
}

bool PartitionSet::is_cut_from_site(NodeAddress node) const {
  return (masks_->isolated_nodes[node.site] >> node.node & 1) != 0;
}

bool PartitionSet::is_link_cut(NodeAddress first, NodeAddress second) const {
  return first.site == second.site ? is_cut_from_site(first) || is_cut_from_site(second)
                                   : is_cut_from_wan(first) || is_cut_from_wan(second);
}

}  // namespace interlock::cli
