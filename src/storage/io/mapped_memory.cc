#include "storage/io/mapped_memory.h"

#include <sys/mman.h>

#include <new>

namespace interlock::storage {

std::shared_ptr<char> map_memory(std::size_t byte_count, bool is_dense) {
  constexpr std::size_t huge_page_bytes = std::size_t{2} << 20;
  const std::size_t end_bytes = is_dense ? 0 : huge_page_bytes;
  void* address =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  char* bytes = static_cast<char*>(address);
  if (byte_count > 2 * end_bytes)
    madvise(bytes + end_bytes, byte_count - 2 * end_bytes, MADV_HUGEPAGE);
  return {bytes, [byte_count](char* mapping) { munmap(mapping, byte_count); }};
}

}  // namespace interlock::storage
