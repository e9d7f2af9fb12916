#include "txn/gateway/read_record.h"

#include <functional>
#include <string>
#include <utility>

#include "base/serialization.h"

namespace interlock::txn {
namespace {

constexpr std::size_t max_recorded_bytes = std::size_t{16} << 20;

// Covers every field, without copying the rows.
std::uint64_t hash_result(proto::OperationResult& result) {
  std::string data = std::exchange(*result.mutable_data(), {});
  const std::hash<std::string> hash;
  const std::uint64_t value = hash(serialize_message(result) + std::to_string(hash(data)));
  result.set_data(std::move(data));
  return value;
}

}  // namespace

void ReadRecord::add_round(proto::Round round, proto::RoundResult& result) {
  for (int index = 0; index < round.parts_size() && is_complete_; ++index) {
    proto::Part& part = *round.mutable_parts(index);
    proto::PartResult& part_result = *result.mutable_parts(index);
    byte_count_ += part.ByteSizeLong() + part.operations_size() * sizeof(proto::Operation);
    is_complete_ = !part_result.has_error() && byte_count_ <= max_recorded_bytes;
    if (part.operations().empty()) continue;
    SiteReads& reads = sites_[part.site()];
    reads.part.set_site(part.site());
    for (proto::Operation& operation : *part.mutable_operations()) {
      *reads.part.add_operations() = std::move(operation);
    }
    for (proto::OperationResult& operation_result : *part_result.mutable_results()) {
      reads.result_hashes.push_back(hash_result(operation_result));
    }
  }
  if (!is_complete_) sites_.clear();
}

proto::Round ReadRecord::make_round() const {
  proto::Round round;
  for (const auto& [site, reads] : sites_) *round.add_parts() = reads.part;
  return round;
}

bool ReadRecord::has_same_results(proto::RoundResult& result) const {
  auto part = result.mutable_parts()->begin();
  for (const auto& [site, reads] : sites_) {
    std::vector<std::uint64_t> hashes;
    for (proto::OperationResult& repeated : *(part++)->mutable_results()) {
      hashes.push_back(hash_result(repeated));
    }
    if (hashes != reads.result_hashes) return false;
  }
  return true;
}

}  // namespace interlock::txn
