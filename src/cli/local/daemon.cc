#include "cli/local/daemon.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <deque>
#include <fstream>

#include "cli/common/file_descriptor.h"

namespace interlock::cli {
namespace {

constexpr std::size_t log_tail_line_count = 5;

// Returns a descriptor that refers to the daemon's process even after its id is reused, or an
// invalid one if the daemon is not running.
FileDescriptor open_process(const Daemon& daemon) {
  const std::optional<pid_t> pid = daemon.find_pid();
  if (!pid) return FileDescriptor(-1);
  FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)));
  if (errno != ESRCH) check_system_call(process.get(), fmt::format("cannot open process {}", *pid));
  return daemon.find_pid() == pid ? std::move(process) : FileDescriptor(-1);
}

void signal_process(const FileDescriptor& process, int signal_number) {
  if (process.get() < 0) return;
  const long result = syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0);
  if (errno != ESRCH) check_system_call(result, "cannot signal a process of the cluster");
}

// A negative `timeout_ms` means no timeout.
bool wait_for_exit(const FileDescriptor& process, int timeout_ms) {
  pollfd request{.fd = process.get(), .events = POLLIN};
  return process.get() < 0 || poll(&request, 1, timeout_ms) > 0;
}

// Runs in the child of fork(), so it makes only async-signal-safe calls. Returns on failure.
void execute_daemon(const char* lock_path, const char* log_path, char* const* arguments) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  if (dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) < 0 ||
      dup2(open(log_path, O_WRONLY | O_CREAT | O_APPEND, 0600), STDOUT_FILENO) < 0 ||
      dup2(STDOUT_FILENO, STDERR_FILENO) < 0) {
    return;
  }
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  const int lock_file = open(lock_path, O_RDWR | O_CREAT, 0600);
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(lock_file, F_SETLK, &lock) == 0) execv(arguments[0], arguments);
}

}  // namespace

Daemon::Daemon(const std::filesystem::path& path_prefix)
    : lock_path_(path_prefix.string() + ".lock"), log_path_(path_prefix.string() + ".log") {}

void Daemon::start(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);

  // The child writes errno to this pipe if it fails; a successful exec closes the pipe.
  std::array<int, 2> pipe_ends{};
  check_system_call(pipe2(pipe_ends.data(), O_CLOEXEC), "cannot create a pipe");
  const FileDescriptor error_pipe(pipe_ends[0]);
  if (check_system_call(fork(), "cannot fork") == 0) {
    setsid();
    execute_daemon(lock_path_.c_str(), log_path_.c_str(), pointers.data());
    std::ignore = write(pipe_ends[1], &errno, sizeof(errno));
    _exit(EXIT_FAILURE);
  }
  close(pipe_ends[1]);
  int error_number = 0;
  if (read(error_pipe.get(), &error_number, sizeof(error_number)) > 0) {
    throw std::system_error(error_number, std::generic_category(),
                            "cannot start the process for " + lock_path_);
  }
}

std::optional<pid_t> Daemon::find_pid() const {
  const FileDescriptor file(open(lock_path_.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0 && errno == ENOENT) return std::nullopt;
  check_system_call(file.get(), "cannot open " + lock_path_);
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  check_system_call(fcntl(file.get(), F_GETLK, &lock), "cannot query the lock on " + lock_path_);
  if (lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

bool Daemon::is_paused() const {
  const std::optional<pid_t> pid = find_pid();
  if (!pid) return false;
  std::ifstream status(fmt::format("/proc/{}/status", *pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:\tT")) return true;
  }
  return false;
}

void Daemon::send_signal(int signal_number) const {
  signal_process(open_process(*this), signal_number);
}

void Daemon::stop_all(const std::vector<Daemon>& daemons, int signal_number, Duration timeout) {
  std::vector<FileDescriptor> processes;
  for (const Daemon& daemon : daemons) {
    processes.push_back(open_process(daemon));
    signal_process(processes.back(), signal_number);
    signal_process(processes.back(), SIGCONT);
  }
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (const FileDescriptor& process : processes) {
    const auto remaining_ms = (deadline - std::chrono::steady_clock::now()) / 1ms;
    if (wait_for_exit(process, std::max(0, static_cast<int>(remaining_ms)))) continue;
    signal_process(process, SIGKILL);
    wait_for_exit(process, -1);
  }
}

std::string Daemon::describe_log() const {
  std::deque<std::string> lines;
  std::ifstream log(log_path_);
  for (std::string line; std::getline(log, line);) {
    if (lines.size() == log_tail_line_count) lines.pop_front();
    lines.push_back(std::move(line));
  }
  return fmt::format("{} ends with:\n  {}", log_path_, fmt::join(lines, "\n  "));
}

}  // namespace interlock::cli
