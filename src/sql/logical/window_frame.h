#pragma once

#include <cstdint>

// The bits of logical::WindowFunction::frame_options. They are the FRAMEOPTION_ constants of
// PostgreSQL's grammar.
namespace interlock::sql::frame_option {

inline constexpr std::uint32_t explicit_frame = 0x1;
inline constexpr std::uint32_t range = 0x2;
inline constexpr std::uint32_t rows = 0x4;
inline constexpr std::uint32_t groups = 0x8;
inline constexpr std::uint32_t start_unbounded = 0x20;
inline constexpr std::uint32_t end_unbounded = 0x100;
inline constexpr std::uint32_t start_preceding = 0x800;
inline constexpr std::uint32_t end_preceding = 0x1000;
inline constexpr std::uint32_t exclude_current_row = 0x8000;
inline constexpr std::uint32_t exclude_group = 0x10000;
inline constexpr std::uint32_t exclude_ties = 0x20000;
// RANGE BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW.
inline constexpr std::uint32_t defaults = range | start_unbounded;

}  // namespace interlock::sql::frame_option
