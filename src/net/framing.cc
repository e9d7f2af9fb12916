#include "net/framing.h"

#include <boost/endian/conversion.hpp>

#include "base/big_endian.h"
#include "base/check.h"

namespace interlock::net {
namespace {

// Returns the size of the frame that starts `bytes`, or of its header if that is incomplete.
std::size_t get_frame_size(std::string_view bytes) {
  if (bytes.size() < frame_header_size) return frame_header_size;
  return frame_header_size +
         boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(bytes.data()));
}

}  // namespace

void append_frame_header(std::string& buffer, std::size_t payload_size) {
  CHECK(payload_size <= max_payload_size);
  append_big_endian(buffer, payload_size, frame_header_size);
}

void append_acknowledgement(std::string& buffer, std::uint64_t byte_count) {
  append_frame_header(buffer, sizeof(byte_count));
  append_big_endian(buffer, byte_count, sizeof(byte_count));
}

std::uint64_t decode_acknowledgement(std::string_view payload) {
  if (payload.size() != sizeof(std::uint64_t)) return 0;
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(payload.data()));
}

bool FrameReader::read_frames(std::string_view bytes,
                              absl::FunctionRef<void(std::string_view)> on_payload) {
  while (true) {
    const std::size_t frame_size = get_frame_size(partial_frame_.empty() ? bytes : partial_frame_);
    if (frame_size > frame_header_size + max_payload_size) return false;
    if (partial_frame_.size() == frame_size) {
      on_payload(std::string_view(partial_frame_).substr(frame_header_size));
      std::string().swap(partial_frame_);
    } else if (bytes.empty()) {
      return true;
    } else if (partial_frame_.empty() && bytes.size() >= frame_size) {
      on_payload(bytes.substr(frame_header_size, frame_size - frame_header_size));
      bytes.remove_prefix(frame_size);
    } else {
      const std::string_view part = bytes.substr(0, frame_size - partial_frame_.size());
      partial_frame_.reserve(frame_size);
      partial_frame_.append(part);
      bytes.remove_prefix(part.size());
    }
  }
}

}  // namespace interlock::net
