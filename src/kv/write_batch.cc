#include "kv/write_batch.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <cstdint>

#include "base/error.h"

namespace interlock::kv {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

void append_field(std::string& batch, std::string_view field) {
  std::array<std::uint8_t, 5> size{};
  auto* end = CodedOutputStream::WriteVarint32ToArray(field.size(), size.data());
  batch.append(reinterpret_cast<const char*>(size.data()), end - size.data());
  batch.append(field);
}

std::string_view read_field(CodedInputStream& input, std::string_view batch) {
  int size = 0;
  if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) {
    throw Error(error_code::data_corrupted, "write batch ends inside a field");
  }
  return batch.substr(input.CurrentPosition() - size, size);
}

}  // namespace

void append_write(std::string& batch, const Write& write) {
  batch.push_back(static_cast<char>(write.kind));
  append_field(batch, write.key);
  append_field(batch, write.value);
}

void visit_writes(std::string_view batch, absl::FunctionRef<void(const Write&)> visitor) {
  CodedInputStream input(reinterpret_cast<const std::uint8_t*>(batch.data()), batch.size());
  for (std::uint32_t kind = 0; input.ReadVarint32(&kind);) {
    if (kind < 1 || kind > static_cast<std::uint32_t>(WriteKind::erase_range)) {
      throw Error(error_code::data_corrupted, "write batch has kind=" + std::to_string(kind));
    }
    const std::string_view key = read_field(input, batch);
    visitor({static_cast<WriteKind>(kind), key, read_field(input, batch)});
  }
}

}  // namespace interlock::kv
