#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "cli/commands.h"

namespace interlock::cli {
namespace {

bool is_path_option(std::string_view name) {
  constexpr auto names = std::to_array<std::string_view>(
      {"--archive", "--backup", "--config", "--plan", "--restore", "files"});
  return name.ends_with("-dir") || name.ends_with("-file") || std::ranges::count(names, name) != 0;
}

// To the file system, "s3://bucket/name" is a path in the directory "s3:".
std::string describe_url(const std::string& path) {
  const std::size_t scheme_size = path.find("://");
  const auto is_scheme_character = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("+-.").find(character) != std::string_view::npos;
  };
  if (scheme_size == std::string::npos ||
      !std::ranges::all_of(path.substr(0, scheme_size), is_scheme_character))
    return {};
  // The rest may contain a password.
  return fmt::format(
      "expected a local path, but \"{}://...\" is a URL. Use a local or mounted directory, and "
      "copy the files with another program",
      path.substr(0, scheme_size));
}

}  // namespace

void add_path_checks(CLI::App& application) {
  for (CLI::Option* option : application.get_options()) {
    if (is_path_option(option->get_name())) option->check(describe_url);
  }
  for (CLI::App* command : application.get_subcommands([](const CLI::App*) { return true; }))
    add_path_checks(*command);
}

}  // namespace interlock::cli
