#include "cli/proxy/partition_set.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "cli/common/file_descriptor.h"

namespace interlock::cli {

static_assert(max_site_count < 64 && kv::max_node_id < 64 && kv::max_region_id < 64,
              "a mask has one bit for each");

struct PartitionSet::Masks {
  std::atomic<std::uint64_t> sites;
  std::atomic<std::uint64_t> regions;
  // By site, with one bit for each node.
  std::array<std::atomic<std::uint64_t>, max_site_count + 1> wan_nodes;
  std::array<std::atomic<std::uint64_t>, max_site_count + 1> isolated_nodes;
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

void PartitionSet::insert_region(kv::RegionId region) {
  masks_->regions |= std::uint64_t{1} << region;
}

void PartitionSet::insert_site(SiteId site) { masks_->sites |= std::uint64_t{1} << site; }

void PartitionSet::insert_node(NodeAddress node, bool is_wan_only) {
  const std::uint64_t bit = NodeSet{node.node}.get_mask();
  masks_->wan_nodes[node.site] |= bit;
  if (!is_wan_only) masks_->isolated_nodes[node.site] |= bit;
}

void PartitionSet::erase_site(SiteId site) {
  masks_->sites &= ~(std::uint64_t{1} << site);
  masks_->wan_nodes[site] = 0;
  masks_->isolated_nodes[site] = 0;
}

void PartitionSet::clear() {
  masks_->sites = masks_->regions = 0;
  for (auto& mask : masks_->wan_nodes) mask = 0;
  for (auto& mask : masks_->isolated_nodes) mask = 0;
}

bool PartitionSet::has_region(kv::RegionId region) const {
  return IdSet<kv::RegionId>::from_mask(masks_->regions).contains(region);
}

bool PartitionSet::has_site(SiteId site) const {
  return SiteSet::from_mask(masks_->sites).contains(site);
}

bool PartitionSet::is_cut_from_wan(LinkEnd node) const {
  return has_region(node.region) || has_site(node.address.site) ||
         NodeSet::from_mask(masks_->wan_nodes[node.address.site]).contains(node.address.node);
}

bool PartitionSet::is_isolated(NodeAddress node) const {
  return NodeSet::from_mask(masks_->isolated_nodes[node.site]).contains(node.node);
}

bool PartitionSet::is_link_cut(LinkEnd first, LinkEnd second) const {
  const auto is_end_cut = [&](LinkEnd end) {
    const auto [site, node] = end.address;
    return is_isolated(end.address) ||
           (first.address.site != second.address.site && has_site(site)) ||
           (first.region != second.region &&
            (has_region(end.region) || NodeSet::from_mask(masks_->wan_nodes[site]).contains(node)));
  };
  return is_end_cut(first) || is_end_cut(second);
}

}  // namespace interlock::cli
