#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>

#include "cli/common/file_descriptor.h"

namespace interlock::cli {

// Waits for an exclusive lock on `directory`. The lock ends with the returned descriptor.
inline FileDescriptor lock_directory(const std::filesystem::path& directory) {
  FileDescriptor descriptor(check_system_call(open(directory.c_str(), O_RDONLY | O_CLOEXEC),
                                              "cannot open " + directory.string()));
  check_system_call(flock(descriptor.get(), LOCK_EX), "cannot lock " + directory.string());
  return descriptor;
}

}  // namespace interlock::cli
