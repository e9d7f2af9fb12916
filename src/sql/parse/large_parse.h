#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

namespace interlock::sql {

// libpg_query has no checkpoints, and takes a second for the largest text. Until the end of the
// scope, parse_query() on this thread passes the work for each large text to `run`, which must
// complete it or throw. The work owns its state, does not throw, and may run on any thread.
class [[nodiscard]] LargeParseScope {
 public:
  using Runner = absl::FunctionRef<void(std::function<void()>)>;

  // `run` outlives the scope.
  explicit LargeParseScope(Runner run);
  LargeParseScope(const LargeParseScope&) = delete;
  LargeParseScope& operator=(const LargeParseScope&) = delete;
  ~LargeParseScope();

  // Without a scope, runs `work` on this thread.
  static void run_work(std::function<void()> work);

 private:
  Runner run_;
  const LargeParseScope* previous_;
};

}  // namespace interlock::sql
