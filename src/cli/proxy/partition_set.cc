#include "cli/proxy/partition_set.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "cli/common/file_descriptor.h"

namespace interlock::cli {

static_assert(max_site_count < 64 && kv::max_region_id < 64, "a mask has one bit for each");

// The processes of two releases share the file during a rolling upgrade, so the layout can only
// grow at its end. That of release 0.3.1 ends after node_groups[0].
struct PartitionSet::Masks {
  static constexpr NodeId nodes_per_group = 16;

  // By site, with one bit for each node of the group.
  struct NodeGroup {
    std::array<std::atomic<std::uint16_t>, max_site_count + 1> wan_nodes;
    std::array<std::atomic<std::uint16_t>, max_site_count + 1> isolated_nodes;
  };

  static std::uint16_t get_bit(NodeId node) { return 1U << node % nodes_per_group; }
  NodeGroup& get_group(NodeId node) { return node_groups[node / nodes_per_group]; }
  bool has_wan_node(NodeAddress node) {
    return (get_group(node.node).wan_nodes[node.site] & get_bit(node.node)) != 0;
  }

  std::atomic<std::uint64_t> sites;
  std::array<NodeGroup, kv::max_node_id / nodes_per_group + 1> node_groups;
  std::atomic<std::uint64_t> regions;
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
  Masks::NodeGroup& group = masks_->get_group(node.node);
  group.wan_nodes[node.site] |= Masks::get_bit(node.node);
  if (!is_wan_only) group.isolated_nodes[node.site] |= Masks::get_bit(node.node);
}

void PartitionSet::erase_site(SiteId site) {
  masks_->sites &= ~(std::uint64_t{1} << site);
  for (Masks::NodeGroup& group : masks_->node_groups)
    group.wan_nodes[site] = group.isolated_nodes[site] = 0;
}

void PartitionSet::clear() {
  masks_->regions = 0;
  for (SiteId site = 0; site <= max_site_count; ++site) erase_site(site);
}

bool PartitionSet::has_region(kv::RegionId region) const {
  return IdSet<kv::RegionId>::from_mask(masks_->regions).contains(region);
}

bool PartitionSet::has_site(SiteId site) const {
  return SiteSet::from_mask(masks_->sites).contains(site);
}

bool PartitionSet::is_cut_from_wan(LinkEnd node) const {
  return has_region(node.region) || has_site(node.address.site) ||
         masks_->has_wan_node(node.address);
}

bool PartitionSet::is_isolated(NodeAddress node) const {
  return (masks_->get_group(node.node).isolated_nodes[node.site] & Masks::get_bit(node.node)) != 0;
}

bool PartitionSet::is_link_cut(LinkEnd first, LinkEnd second) const {
  const auto is_end_cut = [&](LinkEnd end) {
    return is_isolated(end.address) ||
           (first.address.site != second.address.site && has_site(end.address.site)) ||
           (first.region != second.region &&
            (has_region(end.region) || masks_->has_wan_node(end.address)));
  };
  return is_end_cut(first) || is_end_cut(second);
}

}  // namespace interlock::cli
