#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "cli/common/file_descriptor.h"

namespace interlock::cli {

// The text of a file as UTF-8, without a byte order mark. It is a private copy, so it never
// changes. That of a UTF-8 file is a temporary file, mapped into memory; any other is converted in
// memory.
class InputFile {
 public:
  // `encoding` is a name that iconv knows. Throws if the file cannot be read or converted.
  InputFile(const std::filesystem::path& path, const std::string& encoding);

  std::string_view get_text() const { return text_; }
  // Throws if the file has been written since it was opened. Its text may then end in the middle of
  // a record, or mix two versions. Thread-safe.
  void check_unchanged() const;

 private:
  FileDescriptor file_;
  struct stat initial_status_ = {};
  std::shared_ptr<const void> storage_;
  std::string_view text_;
};

}  // namespace interlock::cli
