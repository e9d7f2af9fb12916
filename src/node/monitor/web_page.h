#pragma once

#include <string_view>

namespace interlock::node {

// The files of the page directory as one document. Its script and style elements have the nonce
// web_page_nonce_placeholder.
extern const std::string_view web_page;

inline constexpr std::string_view web_page_nonce_placeholder = "NONCE_PLACEHOLDER";

}  // namespace interlock::node
