#include "cli/proxy/partition_set.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>

#include "cli/common/file_descriptor.h"

namespace interlock::cli {

static_assert(max_site_count < 64, "the mask has one bit for each site");

PartitionSet::PartitionSet(const std::filesystem::path& file) {
  const FileDescriptor descriptor(
      check_system_call(file.empty() ? memfd_create("partition_set", MFD_CLOEXEC)
                                     : open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                        "cannot open " + file.string()));
  check_system_call(ftruncate(descriptor.get(), sizeof(*site_mask_)),
                    "cannot resize " + file.string());
  void* address =
      mmap(nullptr, sizeof(*site_mask_), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "cannot map " + file.string());
  site_mask_ = static_cast<std::uint64_t*>(address);
}

PartitionSet::~PartitionSet() { munmap(site_mask_, sizeof(*site_mask_)); }

bool PartitionSet::contains(SiteId site) const {
  return (std::atomic_ref(*site_mask_).load() >> site & 1) != 0;
}

void PartitionSet::insert(SiteId site) { std::atomic_ref(*site_mask_) |= std::uint64_t{1} << site; }

void PartitionSet::clear() { std::atomic_ref{*site_mask_}.store(0); }

}  // namespace interlock::cli
