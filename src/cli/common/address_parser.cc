#include "cli/common/address_parser.h"

#include <fmt/format.h>

#include <limits>
#include <regex>
#include <stdexcept>

namespace interlock::cli {

net::Endpoint parse_endpoint(const std::string& text, std::optional<std::uint16_t> default_port) {
  static const std::regex pattern(R"((?:([\w.-]+)|\[([\w:.]+)\])(?::(\d{1,5}))?)");
  if (std::smatch match; std::regex_match(text, match, pattern)) {
    const int port = match[3].matched ? std::stoi(match[3]) : default_port.value_or(0);
    if (port > 0 && port <= std::numeric_limits<std::uint16_t>::max()) {
      return {match[match[1].matched ? 1 : 2], static_cast<std::uint16_t>(port)};
    }
  }
  throw std::invalid_argument(fmt::format("invalid address \"{}\": expected HOST:PORT", text));
}

}  // namespace interlock::cli
