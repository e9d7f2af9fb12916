#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace interlock::net {

// A frame is its payload's size as a 32-bit big-endian integer, then the payload.
inline constexpr std::size_t frame_header_size = 4;
// Above the largest message: a commit record with 64 MiB each of writes and results, and overhead.
inline constexpr std::size_t max_payload_size = std::size_t{256} << 20;

// The caller appends `payload_size` bytes next.
void append_frame_header(std::string& buffer, std::size_t payload_size);

// The only frame from the receiver of a stream: how many bytes of frames it has received, as a
// 64-bit big-endian integer. A payload of another size decodes to 0.
void append_acknowledgement(std::string& buffer, std::uint64_t byte_count);
std::uint64_t decode_acknowledgement(std::string_view payload);

// Splits a byte stream into frames. Copies only the frames that span two calls.
class FrameReader {
 public:
  // Passes each completed payload to `on_payload`. Returns false if a frame announces more than
  // max_payload_size, after which the reader must not be used.
  [[nodiscard]] bool read_frames(std::string_view bytes,
                                 absl::FunctionRef<void(std::string_view)> on_payload);

 private:
  std::string partial_frame_;
};

}  // namespace interlock::net
