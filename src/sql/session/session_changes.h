#pragma once

#include <functional>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

#include "sql/session/settings.h"

namespace interlock::sql {

// What the functions of undelivered statements have changed outside the transaction's attempt. The
// statements may run again only once it is undone.
class SessionChanges {
 public:
  // Call it before a setting changes.
  void save_settings(Settings& settings) {
    if (!settings_) settings_ = settings.take_snapshot();
  }
  void add_undo_action(std::function<void()> action) {
    if (is_reversible_) undo_actions_.push_back(std::move(action));
  }
  void mark_irreversible() { is_reversible_ = false; }

  // Returns false, and does nothing, after mark_irreversible().
  bool undo_changes(Settings& settings) {
    if (!is_reversible_) return false;
    if (settings_) settings.restore_snapshot(settings_);
    for (const std::function<void()>& action : undo_actions_ | std::views::reverse) action();
    *this = {};
    return true;
  }

 private:
  std::shared_ptr<const Settings::Snapshot> settings_;
  std::vector<std::function<void()>> undo_actions_;
  bool is_reversible_ = true;
};

}  // namespace interlock::sql
