#pragma once

#include "kv/column_mask.h"

namespace interlock::proto {
class Lock;
}

namespace interlock::kv {

// What a transaction does to the columns of a row, or of every row in a range. It is also the mode
// of the lock that permits this; docs/locks.md explains the rules.
struct Access {
  static const Access existence;   // Reads only whether the row exists.
  static const Access shared;      // FOR SHARE: reads everything, and so excludes every writer.
  static const Access for_update;  // Also excludes `shared` and itself, but no read of columns.
  static const Access exclusive;   // Inserts or deletes the row.

  static constexpr Access read_columns(ColumnMask columns) {
    return {.reads = columns | ColumnMask::existence};
  }

  constexpr bool empty() const { return reads.empty(); }
  constexpr bool is_read_only() const { return (assigns | adds).empty(); }
  constexpr ColumnMask get_reserved_columns() const { return adds | bounds; }
  constexpr bool covers(const Access& other) const {
    return reads.contains(other.reads) && assigns.contains(other.assigns) &&
           adds.contains(other.adds) && bounds.contains(other.bounds);
  }
  // Two assignments never conflict: the one with the higher CommitStamp wins. Whether two
  // reservations do depends on their values (lock/escrow.h).
  constexpr bool conflicts_with(const Access& other) const {
    return is_invalidated_by(other) || other.is_invalidated_by(*this);
  }
  // True if the deltas of one can decide whether the other is granted.
  constexpr bool competes_with(const Access& other) const {
    return adds.intersects(other.bounds) || bounds.intersects(other.adds);
  }
  // True if it reads or assigns a counter that it also reserves, which makes reserving useless.
  constexpr bool conflicts_with_own_reservation() const {
    return reads.intersects(adds) || assigns.intersects(get_reserved_columns());
  }

  // Returns the part that is locked without the values of a reservation.
  constexpr Access omit_reservation() const { return {reads, assigns}; }
  // Returns the access that reads and assigns the counters instead of reserving them.
  constexpr Access replace_reservation() const {
    return {reads | get_reserved_columns(), assigns | adds};
  }

  constexpr Access operator|(const Access& other) const {
    return {reads | other.reads, assigns | other.assigns, adds | other.adds, bounds | other.bounds};
  }
  constexpr Access& operator|=(const Access& other) { return *this = *this | other; }
  constexpr bool operator==(const Access&) const = default;

  ColumnMask reads;  // Every access reads ColumnMask::existence.
  ColumnMask assigns;
  ColumnMask adds;    // The columns of a reservation's deltas.
  ColumnMask bounds;  // The columns of its bounds.

 private:
  constexpr bool is_invalidated_by(const Access& writer) const {
    return reads.intersects(writer.assigns | writer.adds) ||
           get_reserved_columns().intersects(writer.assigns);
  }
};

inline constexpr Access Access::existence{ColumnMask::existence};
inline constexpr Access Access::shared{ColumnMask::all};
inline constexpr Access Access::for_update{ColumnMask::all, ColumnMask::row_lock};
inline constexpr Access Access::exclusive{ColumnMask::all, ColumnMask::all};

// Returns "shared", "exclusive", "reservation" or "assignment", for messages and views. Two locks
// with the same access conflict only if it is called exclusive.
const char* get_access_name(const Access& access);

Access get_access(const proto::Lock& lock);
void set_access(proto::Lock& lock, const Access& access);

}  // namespace interlock::kv
