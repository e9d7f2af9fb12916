#include "storage/log/log_files.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/io/failure.h"

namespace interlock::storage {
namespace {

// Reading one entry verifies its whole frame, so a frame takes no more entries past this size.
constexpr std::size_t max_frame_payload_bytes = std::size_t{1} << 20;

LogIndex get_end_index(const proto::LogFrame& frame) {
  return frame.first_index() + frame.entry_terms_size();
}

void replay_frame(const proto::LogFrame& frame, raft::RecoveredLog& log) {
  log.hard_state = {frame.term(), frame.forced_recovery_term(), frame.is_initialized()};
  if (frame.is_reset() || log.terms.empty() || frame.first_index() < log.first_index) {
    log.first_index = frame.first_index();
    log.configurations.clear();
  }
  log.terms.resize(frame.first_index() - log.first_index);
  log.configurations.erase(log.configurations.lower_bound(frame.first_index()),
                           log.configurations.end());
  for (int index = 0; index < frame.entry_terms_size(); ++index) {
    log.append_entry(frame.entry_terms(index), frame.payloads(index));
  }
}

void set_hard_state(const raft::HardState& hard_state, proto::LogFrame& frame) {
  frame.set_term(hard_state.term);
  frame.set_forced_recovery_term(hard_state.forced_recovery_term);
  frame.set_is_initialized(hard_state.is_initialized);
}

}  // namespace

LogFiles::LogFiles(std::filesystem::path directory, const LogStoreOptions& options,
                   raft::RecoveredLog& recovered)
    : directory_(std::move(directory)),
      options_(options),
      pool_(directory_, options.max_segment_bytes) {
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory_)) {
    if (const auto name = SegmentName::parse_path(path)) segment_names_.push_back(*name);
  }
  std::ranges::sort(segment_names_);
  std::uint64_t last_frame_offset = 0;
  for (const SegmentName& name : segment_names_)
    last_frame_offset = recover_segment(name, recovered);
  if (!options_.allows_lost_end) check_log_end();
  if (options_.check_recovered_log) options_.check_recovered_log(recovered);
  frame_.set_has_end_file(true);
  set_hard_state(recovered.hard_state, frame_);
  frame_.set_first_index(recovered.first_index + recovered.terms.size());

  // The previous process may have left its last frame, or segment, only in the page cache. After
  // a failed sync Linux marks the pages clean, so they reach the disk only if written again.
  if (last_segment_) {
    const File& file = last_segment_->get_file();
    file.write_at(last_frame_offset,
                  file.read_at(last_frame_offset, write_offset_ - last_frame_offset));
    file.sync_data();
  }
  sync_directory(directory_);
  end_file_ = LogEndFile(directory_, frame_.frame_number());
}

void LogFiles::check_log_end() const {
  const std::optional<std::uint64_t> frame_number = LogEndFile::read_frame_number(directory_);
  if (!frame_number && frame_.has_end_file()) {
    throw make_lost_log_error(
        fmt::format("\"{}\" is missing or damaged, so the log may be incomplete",
                    LogEndFile::get_path(directory_).native()));
  }
  if (frame_number && *frame_number > frame_.frame_number()) {
    throw make_lost_log_error(fmt::format(
        "the newest segment in \"{}\" is missing, truncated or damaged: the log ends at "
        "frame_number={}, but had frame_number={}",
        directory_.native(), frame_.frame_number(), *frame_number));
  }
}

std::uint64_t LogFiles::recover_segment(SegmentName name, raft::RecoveredLog& recovered) {
  // A frame is written only after the previous one is durable. So damage is corruption if an
  // intact frame follows it. Otherwise check_log_end() decides whether it is a torn tail.
  const bool follows_empty_segment = last_segment_ && write_offset_ == 0;
  const Segment& segment = last_segment_.emplace(directory_, name, O_RDWR);
  std::uint64_t last_frame_offset = 0;
  write_offset_ = segment.visit_frames([&](std::uint64_t offset, const proto::LogFrame& frame) {
    const bool is_first_frame = frame_.frame_number() == 0;
    if (frame.entry_terms_size() != frame.payloads_size() ||
        (is_first_frame ? offset != 0 || follows_empty_segment
                        : frame.frame_number() != frame_.frame_number() + 1)) {
      throw make_corruption_error(
          fmt::format("the log is damaged or incomplete before offset={} of \"{}\"", offset,
                      segment.get_file().get_path().native()));
    }
    frame_.set_frame_number(frame.frame_number());
    frame_.set_has_end_file(frame.has_end_file());
    replay_frame(frame, recovered);
    index_frame(frame, name, offset);
    last_frame_offset = offset;
  });
  return last_frame_offset;
}

void LogFiles::add_write(const raft::LogWrite& write) {
  is_only_copy_ = write.is_only_copy;
  if (write.hard_state) {
    set_hard_state(*write.hard_state, frame_);
    has_changes_ = true;
  }
  if (write.entries.empty()) return;
  CHECK(write.first_index <= get_end_index(frame_));
  if (write.first_index != get_end_index(frame_)) {
    if (frame_.entry_terms_size() > 0) sync_changes();
    frame_.set_first_index(write.first_index);
  }
  for (const raft::LogEntry& entry : write.entries) {
    if (frame_payload_bytes_ >= max_frame_payload_bytes) sync_changes();
    frame_.add_entry_terms(entry.term);
    frame_.add_payloads(*entry.payload);
    frame_payload_bytes_ += entry.payload->size();
    has_changes_ = true;
  }
}

void LogFiles::add_reset(LogIndex next_index) {
  sync_changes();
  frame_.set_is_reset(true);
  frame_.set_first_index(next_index);
  has_changes_ = true;
}

void LogFiles::sync_changes() {
  if (!std::exchange(has_changes_, false)) return;
  if (!last_segment_ || write_offset_ >= get_planned_bytes(last_segment_->get_name().number)) {
    start_segment();
  }
  frame_.set_frame_number(frame_.frame_number() + 1);
  const std::uint64_t offset = write_offset_;
  write_offset_ = last_segment_->write_frame(offset, frame_);
  end_file_.record_frame(frame_.frame_number());
  // A missing segment then shows after a power loss too.
  if (offset == 0 || is_only_copy_) end_file_.sync_data();
  index_frame(frame_, last_segment_->get_name(), offset);
  if (frame_.is_reset()) truncate_prefix(0);

  frame_.set_first_index(get_end_index(frame_));
  frame_.set_is_reset(false);
  frame_.clear_entry_terms();
  frame_.clear_payloads();
  // Cleared strings keep their capacity, which would grow to the largest entry in every position.
  if (frame_payload_bytes_ > max_frame_payload_bytes / 16) {
    google::protobuf::RepeatedPtrField<std::string>().Swap(frame_.mutable_payloads());
  }
  frame_payload_bytes_ = 0;
}

void LogFiles::truncate_prefix(LogIndex first_index) {
  if (write_offset_ == 0) return;  // Only an older segment has the hard state.
  std::unique_lock lock(location_mutex_);
  while (!locations_.empty() && locations_.front().end_index <= first_index) locations_.pop_front();
  const SegmentName first_needed =
      locations_.empty() ? segment_names_.back() : locations_.front().segment;
  lock.unlock();
  for (; segment_names_.front() != first_needed; segment_names_.pop_front()) {
    maintenance_thread_.add_task(
        [this, name = segment_names_.front()] { pool_.recycle_segment(name); });
  }
}

void LogFiles::read_entries(LogIndex first_index, LogIndex last_index, std::size_t max_bytes,
                            std::function<void(std::vector<raft::LogEntry>)> on_read) {
  maintenance_thread_.add_task([=, this, on_read = std::move(on_read)] {
    on_read(read_frames(first_index, last_index, max_bytes));
  });
}

std::vector<raft::LogEntry> LogFiles::read_frames(LogIndex first_index, LogIndex last_index,
                                                  std::size_t max_bytes) {
  std::vector<raft::LogEntry> entries;
  std::optional<Segment> segment;
  std::size_t payload_bytes = 0;
  LogIndex index = first_index;
  while (const std::optional<FrameLocation> location = find_frame(index)) {
    if (!segment || segment->get_name() != location->segment) {
      segment.emplace(directory_, location->segment, O_RDONLY);
    }
    proto::LogFrame frame = segment->read_frame(location->offset);
    for (; index < location->end_index; ++index) {
      const auto position = static_cast<int>(index - frame.first_index());
      payload_bytes += frame.payloads(position).size();
      entries.push_back({frame.entry_terms(position), std::make_shared<const std::string>(std::move(
                                                          *frame.mutable_payloads(position)))});
      if (index >= last_index || payload_bytes >= max_bytes) return entries;
    }
  }
  return entries;
}

void LogFiles::index_frame(const proto::LogFrame& frame, SegmentName segment,
                           std::uint64_t offset) {
  const std::lock_guard lock(location_mutex_);
  if (frame.is_reset()) locations_.clear();
  while (!locations_.empty() && locations_.back().first_index >= frame.first_index()) {
    locations_.pop_back();
  }
  if (!locations_.empty()) locations_.back().end_index = frame.first_index();
  if (frame.entry_terms_size() > 0) {
    locations_.push_back({frame.first_index(), get_end_index(frame), segment, offset});
  }
}

std::optional<LogFiles::FrameLocation> LogFiles::find_frame(LogIndex index) {
  const std::lock_guard lock(location_mutex_);
  const auto location =
      std::ranges::upper_bound(locations_, index, std::less(), &FrameLocation::end_index);
  if (location == locations_.end() || location->first_index > index) return std::nullopt;
  return *location;
}

void LogFiles::start_segment() {
  const std::uint64_t number = segment_names_.empty() ? 1 : segment_names_.back().number + 1;
  last_segment_ = pool_.create_segment(number);
  segment_names_.push_back(last_segment_->get_name());
  write_offset_ = 0;
  maintenance_thread_.add_task(
      [this, size = get_planned_bytes(number + 1)] { pool_.prepare_spare_file(size); });
}

std::size_t LogFiles::get_planned_bytes(std::uint64_t segment_number) const {
  const std::uint64_t doubling_count = std::min<std::uint64_t>(segment_number - 1, 20);
  return std::min(options_.initial_segment_bytes << doubling_count, options_.max_segment_bytes);
}

}  // namespace interlock::storage
