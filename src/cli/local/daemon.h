#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace interlock::cli {

// A background process of this executable that outlives the command that started it.
//
// The process holds a POSIX lock on <path_prefix>.lock, and the kernel reports the lock's holder.
// No process id is stored, so a reused id is never mistaken for the daemon. Its output is appended
// to <path_prefix>.log.
class Daemon {
 public:
  explicit Daemon(const std::filesystem::path& path_prefix);

  // Runs this executable with `arguments` in a new session. The daemon must not be running.
  void start(std::vector<std::string> arguments) const;
  std::optional<pid_t> find_pid() const;
  bool is_paused() const;
  // Does nothing if the daemon is not running.
  void send_signal(int signal_number) const;
  // Sends `signal_number` to all `daemons`, and SIGKILL to those still running after `timeout`.
  // Returns once all have exited and released their ports and files.
  static void stop_all(const std::vector<Daemon>& daemons, int signal_number, Duration timeout);

  // Returns the path of the log and its last lines, for error messages.
  std::string describe_log() const;

 private:
  std::string lock_path_;
  std::string log_path_;
};

}  // namespace interlock::cli
