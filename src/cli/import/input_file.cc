#include "cli/import/input_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <iconv.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <algorithm>

#include "cli/import/csv_reader.h"

namespace interlock::cli {
namespace {

constexpr std::string_view byte_order_mark = "\uFEFF";
constexpr std::size_t max_expansion_factor = 3;

std::string convert_to_utf8(std::string_view input, const std::string& encoding) {
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1) {
    throw std::invalid_argument(fmt::format("unknown encoding \"{}\"", encoding));
  }
  const absl::Cleanup close_converter = [converter] { iconv_close(converter); };
  std::string output(input.size() * max_expansion_factor, '\0');
  char* input_cursor = const_cast<char*>(input.data());
  char* output_cursor = output.data();
  std::size_t input_remainder = input.size();
  std::size_t output_remainder = output.size();
  iconv(converter, &input_cursor, &input_remainder, &output_cursor, &output_remainder);
  // An encoding with combining characters holds back the last letter until this call.
  iconv(converter, nullptr, nullptr, &output_cursor, &output_remainder);
  output.resize(output.size() - output_remainder);
  if (input_remainder > 0) {
    throw CsvError(1 + std::ranges::count(output, '\n'), "", "the text is not valid " + encoding);
  }
  return output;
}

FileDescriptor copy_to_temporary_file(int descriptor) {
  const std::string directory = std::filesystem::temp_directory_path();
  const std::string operation =
      fmt::format("cannot copy the file to {}; TMPDIR selects another directory", directory);
  std::string path = directory + "/interlock-import-XXXXXX";
  FileDescriptor copy(check_system_call(mkostemp(path.data(), O_CLOEXEC), operation));
  check_system_call(unlink(path.c_str()), operation);
  while (check_system_call(sendfile(copy.get(), descriptor, nullptr, 1 << 30), operation) > 0) {
  }
  return copy;
}

}  // namespace

InputFile::InputFile(const std::filesystem::path& path, const std::string& encoding)
    : file_(check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), "cannot open the file")) {
  check_system_call(fstat(file_.get(), &initial_status_), "cannot read the file's status");
  if (!S_ISREG(initial_status_.st_mode)) throw std::runtime_error("not a regular file");
  const FileDescriptor copy = copy_to_temporary_file(file_.get());
  check_unchanged();
  const std::size_t size =
      check_system_call(lseek(copy.get(), 0, SEEK_END), "cannot read the copy");
  if (size == 0) return;
  void* address = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, copy.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "cannot map the file");
  storage_ = std::shared_ptr<void>(address, [size](void* mapping) { munmap(mapping, size); });
  text_ = {static_cast<const char*>(address), size};

  const bool has_utf16_mark = text_.starts_with("\xFF\xFE") || text_.starts_with("\xFE\xFF");
  if (has_utf16_mark || !absl::EqualsIgnoreCase(encoding, "UTF-8")) {
    const auto converted =
        std::make_shared<std::string>(convert_to_utf8(text_, has_utf16_mark ? "UTF-16" : encoding));
    text_ = *converted;
    storage_ = converted;
  }
  if (text_.starts_with(byte_order_mark)) text_.remove_prefix(byte_order_mark.size());
}

void InputFile::check_unchanged() const {
  struct stat status = {};
  check_system_call(fstat(file_.get(), &status), "cannot read the file's status");
  if (status.st_size != initial_status_.st_size ||
      status.st_mtim.tv_sec != initial_status_.st_mtim.tv_sec ||
      status.st_mtim.tv_nsec != initial_status_.st_mtim.tv_nsec) {
    throw std::runtime_error(
        "the file changed during the import; run it again once the file is complete");
  }
}

}  // namespace interlock::cli
