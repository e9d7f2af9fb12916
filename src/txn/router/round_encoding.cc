#include "txn/router/round_encoding.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/check.h"
#include "base/serialization.h"
#include "kv/size_limit_hint.h"
#include "kv/wire_format.h"

namespace interlock::txn {
namespace {

// Of an operation's tag, size and late fields, or of a part's options.
constexpr std::size_t max_framing_bytes = 40;
constexpr std::size_t max_result_framing_bytes = 3;  // Larger results have a digest.

// Consecutive operations that a site runs as one proto::Part, and so locks in key order.
struct Segment {
  std::size_t begin = 0;  // Among the unsent operations. It ends where the next one begins.
  std::uint64_t rollback_savepoint = 0;
  std::uint64_t savepoint = 0;
};

// Returns as few segments as the savepoints allow, the last one first. That one has `part`.
absl::InlinedVector<Segment, 2> list_segments(std::span<const ListedOperation> unsent,
                                              const kv::Part* part, bool is_commit) {
  // Operations with a lower savepoint will never be undone, so they need none.
  std::uint64_t min_undone_savepoint = is_commit ? UINT64_MAX : 1;
  absl::InlinedVector<Segment, 2> segments;
  const auto add_operation = [&](Segment added, bool may_merge) {
    if (added.savepoint < min_undone_savepoint) added.savepoint = 0;
    if (added.savepoint == 0) min_undone_savepoint = UINT64_MAX;
    if (added.rollback_savepoint != 0) {
      min_undone_savepoint = std::min(min_undone_savepoint, added.rollback_savepoint);
    }
    if (may_merge && !segments.empty() && segments.back().rollback_savepoint == 0 &&
        segments.back().savepoint == added.savepoint) {
      segments.pop_back();
    }
    segments.push_back(added);
  };
  bool may_merge = true;
  if (part != nullptr) {
    add_operation({unsent.size(), part->rollback_savepoint, part->savepoint}, false);
    // The transaction outlives a part that is declined or interrupted, but not a failed validation.
    may_merge = !part->may_decline && part->savepoint == 0;
  }
  for (std::size_t index = unsent.size(); index-- > 0; may_merge = true) {
    add_operation({index, unsent[index].rollback_savepoint, unsent[index].savepoint}, may_merge);
  }
  return segments;
}

class PartEncoder {
 public:
  explicit PartEncoder(proto::RoundRequest& request) : request_(request) {}

  void add_part(SiteId site, std::span<const ListedOperation> unsent, const kv::Part* part) {
    proto::EncodedPart& encoded = *request_.add_parts();
    encoded.set_site(site);
    lock_count_ = 0;
    if (unsent.empty()) {
      encode_segment({0, part->rollback_savepoint, part->savepoint}, {}, part, encoded);
    } else {
      const auto segments = list_segments(unsent, part, request_.commit());
      for (std::size_t index = segments.size(); --index > 0;) {
        const std::size_t begin = segments[index].begin;
        encode_segment(segments[index], unsent.subspan(begin, segments[index - 1].begin - begin),
                       nullptr, *encoded.add_earlier_parts());
      }
      encode_segment(segments.front(), unsent.subspan(segments.front().begin), part, encoded);
    }
    encoded.set_lock_count(lock_count_);
  }

 private:
  void encode_segment(const Segment& segment, std::span<const ListedOperation> unsent,
                      const kv::Part* new_part, auto& destination) {
    const auto visit_operations = [&](const auto& visitor) {
      for (const ListedOperation& listed : unsent) visitor(listed.operation);
      if (new_part != nullptr) std::ranges::for_each(new_part->operations, visitor);
    };
    std::size_t byte_count = 0;
    visit_operations([&](const kv::Operation& operation) {
      byte_count += operation.get_byte_count() + max_framing_bytes;
      lock_count_ += operation.get_summary().lock_count;
    });
    count_bytes(byte_count);
    std::string& part = *destination.mutable_part();
    part.reserve(byte_count + max_framing_bytes);
    visit_operations([&](const kv::Operation& operation) { operation.append_to_part(part); });
    kv::append_part_options(part, segment.rollback_savepoint, segment.savepoint,
                            new_part != nullptr && new_part->may_decline);
    if (unsent.empty()) return;
    std::size_t result_byte_count = 0;
    for (const ListedOperation& listed : unsent)
      result_byte_count += listed.expected_result.size() + max_result_framing_bytes;
    destination.mutable_expected_results()->reserve(result_byte_count);
    for (const ListedOperation& listed : unsent) {
      CHECK(listed.error_code.empty());
      kv::append_bytes_field(*destination.mutable_expected_results(),
                             proto::PartResult::kResultsFieldNumber, listed.expected_result);
    }
  }

  void count_bytes(std::size_t byte_count) {
    round_byte_count_ += byte_count;
    if (round_byte_count_ <= max_round_bytes) return;
    Error error(error_code::program_limit_exceeded,
                fmt::format("the batch sends more than {} bytes to its sites", max_round_bytes));
    error.hint = kv::size_limit_hint;
    throw std::move(error);
  }

  proto::RoundRequest& request_;
  std::size_t round_byte_count_ = 0;
  std::uint32_t lock_count_ = 0;  // Of the current site.
};

}  // namespace

void encode_parts(const kv::Round& round, const Speculation* speculation, SiteMask sites,
                  proto::RoundRequest& request) {
  PartEncoder encoder(request);
  request.mutable_parts()->Reserve(static_cast<int>(
      round.parts.size() + (speculation == nullptr ? 0 : speculation->get_lists().size())));
  for (const kv::Part& part : round.parts) {
    const OperationList* list =
        speculation == nullptr ? nullptr : speculation->find_list(part.site);
    encoder.add_part(
        part.site,
        list == nullptr ? std::span<const ListedOperation>() : list->get_unsent_operations(),
        &part);
    sites &= ~get_site_bit(part.site);
  }
  if (sites == 0) return;
  for (const auto& list : speculation->get_lists()) {
    if ((sites & get_site_bit(list->get_site())) != 0) {
      encoder.add_part(list->get_site(), list->get_unsent_operations(), nullptr);
    }
  }
}

proto::RoundResult decode_results(const EncodedResults& results, int part_count) {
  proto::RoundResult decoded;
  decoded.mutable_parts()->Reserve(part_count);
  for (int index = 0; index < part_count; ++index) {
    CHECK(parse_message(results.at(index), *decoded.add_parts()));
  }
  return decoded;
}

}  // namespace interlock::txn
