#include "sql/parse/large_parse.h"

#include <utility>

namespace interlock::sql {
namespace {

constinit thread_local const LargeParseScope* current_scope = nullptr;

}  // namespace

LargeParseScope::LargeParseScope(Runner run)
    : run_(run), previous_(std::exchange(current_scope, this)) {}

LargeParseScope::~LargeParseScope() { current_scope = previous_; }

void LargeParseScope::run_work(std::function<void()> work) {
  if (current_scope == nullptr) return work();
  const Runner run = current_scope->run_;  // A fiber may outlive the scope in this call.
  run(std::move(work));
}

}  // namespace interlock::sql
