#include "txn/deferred_operations.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "proto/operation.pb.h"

namespace interlock::txn {

bool is_plain_part(std::string_view encoded_part) {
  using google::protobuf::internal::WireFormatLite;
  if (encoded_part.size() > max_deferred_bytes) return false;
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const std::uint8_t*>(encoded_part.data()),
      static_cast<int>(encoded_part.size()));
  while (const std::uint32_t tag = input.ReadTag()) {
    const int field = WireFormatLite::GetTagFieldNumber(tag);
    const bool is_plain =
        field == proto::Part::kSiteFieldNumber || field == proto::Part::kOperationsFieldNumber;
    if (!is_plain || !WireFormatLite::SkipField(&input, tag)) return false;
  }
  return true;
}

}  // namespace interlock::txn
