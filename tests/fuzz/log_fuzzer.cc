// Recovery of the Raft log, from damaged files and from arbitrary frames with valid checksums.

#include <fcntl.h>
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <optional>

#include "base/check.h"
#include "base/error.h"
#include "storage/log/log_files.h"
#include "support/temporary_directory.h"

namespace interlock::storage {
namespace {

constexpr LogStoreOptions options{.initial_segment_bytes = 4096, .max_segment_bytes = 4096};
constexpr SegmentName segment_name{.number = 1, .salt = 7};
constexpr std::uint64_t frame_count = 6;

// Returns nullopt if recovery refuses the log.
std::optional<raft::RecoveredLog> recover_log(const std::filesystem::path& directory) {
  raft::RecoveredLog recovered;
  try {
    const LogFiles files(directory, options, recovered);
  } catch (const Error&) {
    return std::nullopt;
  }
  return recovered;
}

// Whatever bytes are overwritten, recovery fails or returns a prefix of the log.
void check_damaged_log(FuzzedDataProvider& input, const std::filesystem::path& directory) {
  const Segment segment(directory, segment_name, O_RDWR | O_CREAT);
  std::vector<Term> terms;
  std::uint64_t end_offset = 0;
  for (std::uint64_t number = 1; number <= frame_count; ++number) {
    proto::LogFrame frame;
    frame.set_frame_number(number);
    frame.set_term(number);
    frame.set_first_index(number);
    frame.add_entry_terms(terms.emplace_back(number));
    frame.add_payloads(std::string(input.ConsumeIntegralInRange(1, 1200), 'x'));
    end_offset = segment.write_frame(end_offset, frame);
  }
  CHECK(recover_log(directory)->terms == terms);

  std::filesystem::resize_file(segment.get_file().get_path(),
                               end_offset - input.ConsumeIntegralInRange<std::uint64_t>(0, 2000));
  while (input.remaining_bytes() > 0) {
    const auto offset = input.ConsumeIntegralInRange<std::uint64_t>(0, end_offset);
    segment.get_file().write_at(offset, input.ConsumeRandomLengthString());
  }
  if (const auto recovered = recover_log(directory)) {
    CHECK(recovered->first_index == 1);
    CHECK(std::ranges::mismatch(recovered->terms, terms).in1 == recovered->terms.end());
  }
}

void check_arbitrary_frames(FuzzedDataProvider& input, const std::filesystem::path& directory) {
  const Segment segment(directory, segment_name, O_RDWR | O_CREAT);
  std::uint64_t end_offset = 0;
  for (std::uint64_t number = 1; input.remaining_bytes() > 0; ++number) {
    proto::LogFrame frame;
    frame.set_frame_number(number);
    if (frame.MergeFromString(input.ConsumeRandomLengthString())) {
      end_offset = segment.write_frame(end_offset, frame);
    }
  }
  recover_log(directory);
}

}  // namespace
}  // namespace interlock::storage

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const interlock::support::TemporaryDirectory directory;
  FuzzedDataProvider input(data, size);
  if (input.ConsumeBool()) {
    interlock::storage::check_damaged_log(input, directory.get_path());
  } else {
    interlock::storage::check_arbitrary_frames(input, directory.get_path());
  }
  return 0;
}
