#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "base/time.h"
#include "sql/catalog/temporary_objects.h"

namespace interlock::sql {

struct Engine;

// The temporary objects of one session, as its transaction sees them. Not thread-safe.
class TemporarySchema {
 public:
  using Pointer = std::shared_ptr<const TemporaryObjects>;

  // `start_time` is that of pg_stat_activity. It distinguishes the users of one `process_id`.
  TemporarySchema(Engine& engine, std::uint32_t process_id, WallTime start_time)
      : engine_(engine), process_id_(process_id), start_time_(start_time) {}
  TemporarySchema(const TemporarySchema&) = delete;
  TemporarySchema& operator=(const TemporarySchema&) = delete;
  // Starts erasing the objects at the home site.
  ~TemporarySchema();

  std::string make_session_key() const;
  const Pointer& get_objects() const { return current_; }  // Null if there is none.
  // The first call also starts erasing the objects of sessions that have ended without doing so,
  // unless the engine has done that recently. Throws Error (53200), and then changes nothing.
  void set_objects(TemporaryObjects objects);
  void restore_objects(Pointer objects) { current_ = std::move(objects); }
  bool has_uncommitted_change() const { return current_ != committed_; }
  void end_transaction(bool is_committed) {
    if (current_ != committed_) is_committed ? committed_ = current_ : current_ = committed_;
  }

 private:
  using Rows = std::shared_ptr<const Catalog::TemporaryRows>;

  // Returns a pointer to equal rows that holds their reservation. Each savepoint can keep a copy.
  Rows reserve_memory(Rows rows) const;

  Engine& engine_;
  const std::uint32_t process_id_;
  const WallTime start_time_;
  bool needs_cleanup_ = false;
  std::shared_ptr<std::size_t> reserved_bytes_;  // Of all copies. Null before the first.
  Pointer current_;
  Pointer committed_;
};

}  // namespace interlock::sql
