#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

namespace interlock::cli {

// The text of a file as UTF-8, without a byte order mark. A UTF-8 file is mapped into memory; any
// other is converted in memory.
class InputFile {
 public:
  // `encoding` is a name that iconv knows. Throws if the file cannot be read or converted.
  InputFile(const std::filesystem::path& path, const std::string& encoding);

  std::string_view get_text() const { return text_; }

 private:
  std::shared_ptr<const void> storage_;
  std::string_view text_;
};

}  // namespace interlock::cli
