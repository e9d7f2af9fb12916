#include "storage/copy_mark.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>
#include <optional>
#include <system_error>
#include <utility>

#include "storage/io/failure.h"
#include "storage/io/file.h"

namespace interlock::storage {
namespace {

constexpr std::string_view diverged_mark = "diverged\n";
constexpr char branch_prefix[] = "branch_id=";

struct statx read_file_status(const std::filesystem::path& path) {
  struct statx status = {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_CTIME | STATX_BTIME, &status) != 0) {
    throw make_io_error(fmt::format("statx of \"{}\" failed: {}", path.native(),
                                    std::generic_category().message(errno)));
  }
  return status;
}

std::string describe_change(const std::filesystem::path& path) {
  const struct statx status = read_file_status(path);
  return fmt::format("inode={} change_time={}.{:09}\n", status.stx_ino, status.stx_ctime.tv_sec,
                     status.stx_ctime.tv_nsec);
}

// Returns nullopt on a file system without birth times.
std::optional<std::string> describe_birth(const std::filesystem::path& path) {
  const struct statx status = read_file_status(path);
  if ((status.stx_mask & STATX_BTIME) == 0) return std::nullopt;
  return fmt::format("own_inode={} birth_time={}.{:09}\n", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

std::string format_mark(std::string_view description, CopyState state) {
  return fmt::format("{}{}{}\n", description, branch_prefix, state.branch_id);
}

}  // namespace

CopyMark::CopyMark(std::filesystem::path path, std::filesystem::path witness_path)
    : path_(std::move(path)), witness_path_(std::move(witness_path)), state_(read_state()) {
  witness_description_ = describe_change(witness_path_);
  // A copy of the stopped node must differ from the files of this run.
  if (state_.kind == CopyKind::original &&
      (!exists(path_) || read_file(path_) != format_mark(witness_description_, state_)))
    set_state(state_);
}

CopyMark::~CopyMark() {
  if (state_.kind != CopyKind::original) return;
  try {
    replace_file(path_, [&](const std::filesystem::path& new_path) {
      return format_mark(describe_birth(new_path).value_or(describe_change(witness_path_)), state_);
    });
  } catch (const std::exception&) {
    return;  // The mark of the running node is still right.
  }
}

CopyState CopyMark::read_state() const {
  if (!exists(path_)) return {};
  const std::string content = read_file(path_);
  const std::pair<std::string, std::string> fields = absl::StrSplit(content, branch_prefix);
  CopyState state;
  if (!absl::SimpleAtoi(fields.second, &state.branch_id)) return {CopyKind::copy};
  if (fields.first == describe_change(witness_path_) || fields.first == describe_birth(path_))
    return state;
  return fields.first == diverged_mark ? CopyState{CopyKind::diverged, state.branch_id}
                                       : CopyState{CopyKind::copy};
}

void CopyMark::set_state(CopyState state) {
  const std::string witness_description = describe_change(witness_path_);
  std::string_view description = state.kind == CopyKind::diverged ? diverged_mark : "";
  if (state.kind == CopyKind::original) description = witness_description;
  replace_file(path_, format_mark(description, state));
  witness_description_ = witness_description;
  state_ = state;
}

void CopyMark::refresh(TimePoint now) {
  if (now < next_refresh_time_ || state_.kind != CopyKind::original) return;
  next_refresh_time_ = now + std::chrono::seconds(1);
  try {
    if (describe_change(witness_path_) != witness_description_) set_state(state_);
  } catch (const std::exception&) {
    return;  // An outdated mark can only make the next start wait for the other sites.
  }
}

}  // namespace interlock::storage
