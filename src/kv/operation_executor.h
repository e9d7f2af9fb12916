#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "kv/access.h"
#include "kv/column_update.h"
#include "kv/key_range.h"
#include "kv/key_space_set.h"
#include "kv/leader_time.h"
#include "kv/operation_view.h"
#include "kv/recovery_status.h"
#include "kv/reservation.h"
#include "kv/row_store.h"
#include "kv/work_meter.h"
#include "proto/operation.pb.h"

namespace interlock::kv {

// A transaction's rows at one site: committed rows under its own earlier operations' writes.
//
// Every access needs a lock, and the view notes each one that the transaction lacks. If there is
// any, the run, errors included, stands only if the rows that it read are unchanged once those
// locks are held; otherwise it is repeated. So Operation.locks only saves runs and orders
// acquisition; correctness does not depend on it.
//
// A read returns a whole row, but only the columns of `access.reads` are this transaction's values.
// No result may depend on the others, which appear only in the `detail` of an error.
// `access.assigns` names what the operation is about to assign, so that one lock covers both.
class TransactionView : public WorkMeter {
 public:
  // Returns false if `key` is absent. Sees the writes of the running operation.
  virtual bool read_row(std::string_view key, Access access, std::string& row) = 0;
  // As read_row() for each of `keys` in order. Visits those that are present, and locks no key
  // after the one that ends the visit. `visitor` must not write.
  virtual void read_rows(std::span<const std::string_view> keys, Access access,
                         RowVisitor visitor) = 0;
  // Locks all of `range`. `visitor` may read, but must not write.
  virtual void scan_rows(const KeyRange& range, Access access, ScanOrder order,
                         RowVisitor visitor) = 0;
  // As scan_rows(), but if `visitor` ends the scan, the keys after that one need no lock.
  virtual void scan_leading_rows(const KeyRange& range, Access access, ScanOrder order,
                                 RowVisitor visitor) = 0;
  // As RowReader::scan_partitions(). `access` only reads. `visitor` must not use the view.
  virtual void scan_partitions(const KeyRange& range, Access access, std::size_t partition_count,
                               PartitionVisitor visitor) = 0;
  // Visits the committed rows of a small `range` at one recent instant, without a lock. They may be
  // out of date, and lack this transaction's writes. Requires that Operation.is_bulk is false,
  // and that the operation neither reads other rows nor charges work.
  virtual void scan_rows_unlocked(const KeyRange& range, RowVisitor visitor) = 0;
  // Returns the key after about `row_count` rows of `range`, or its end if there are no more. It
  // takes no lock, so it only serves to choose the bounds of a scan. Requires Operation.is_bulk.
  virtual std::string find_split_key(const KeyRange& range, std::uint64_t row_count) = 0;

  // These serve a program that may omit rows which others have locked. It looks for candidates with
  // the first two, which take no lock and may see rows that are out of date. It then claims one,
  // which is read_row(), but finds the row absent if its lock would have to wait.
  virtual bool peek_row(std::string_view key, std::string& row) = 0;
  virtual void peek_rows(const KeyRange& range, ScanOrder order, RowVisitor visitor) = 0;
  virtual bool claim_row(std::string_view key, Access access, std::string& row) = 0;
  // Makes the operation fail with 55P03 instead of waiting for a lock that it has not declared.
  virtual void refuse_waits() = 0;
  // If true, one lock on a range must not replace those on its rows: it may contain skipped ones.
  virtual bool has_claimed_rows() const { return false; }

  // Adds the deltas of `reservation` to the row at `key`, which the operation has found present.
  // That reads no counter: the result depends only on the bounds being true. Returns false, and
  // changes nothing, unless they are certain to be. A view may always return false. The program
  // then reads and assigns the counters instead.
  virtual bool reserve_row(std::string_view key, const Reservation& reservation) = 0;
  // Assigns columns of the row at `key`, which the operation last read as `old_row`. `update` has
  // no deltas (kv/column_update.h).
  virtual void update_row(std::string_view key, std::string_view old_row,
                          std::string_view update) = 0;
  // These need Access::exclusive.
  virtual void put_row(std::string_view key, std::string_view row) = 0;
  virtual void erase_row(std::string_view key) = 0;
  // Erases `range` at commit, after the other writes. It takes no lock and reads do not see it, so
  // it is only for key spaces that the same transaction removes from the catalog.
  virtual void drop_range(const KeyRange& range) = 0;

  // When the transaction reached this site's leader. Returns nullopt anywhere else.
  virtual std::optional<LeaderTime> get_arrival_time() const { return std::nullopt; }

 protected:
  // Implements scan_partitions() by scan_rows().
  void scan_one_partition(const KeyRange& range, Access access, PartitionVisitor visitor) {
    scan_rows(range, access, ScanOrder::ascending, [&](std::string_view key, std::string_view row) {
      visitor(0, key, row);
      return true;
    });
  }
  // Implements read_rows() by read_row().
  void read_each_row(std::span<const std::string_view> keys, Access access, RowVisitor visitor) {
    std::string row;
    for (const std::string_view key : keys) {
      if (read_row(key, access, row) && !visitor(key, row)) return;
    }
  }
};

struct KeyDescription {
  std::string table_name;
  std::string key_text;        // For example "(3, 1042)".
  std::uint64_t table_id = 0;  // 0 if the key belongs to no table.
};

struct MirroredTable {
  std::string name;
  KeySpaceSet key_spaces;  // All that an operation on the table reads, the catalog included.
};

// Interprets the programs and rows that are opaque to the transaction layer. Thread-safe, and
// performs no I/O of its own.
class OperationExecutor {
 public:
  virtual ~OperationExecutor() = default;

  // Runs `operation.program`, after its version checks have passed. Throws Error.
  virtual proto::OperationResult execute_operation(const OperationView& operation,
                                                   TransactionView& view) = 0;

  // As execute_operation(), for a view that stores nothing, and may have the rows of any site.
  virtual proto::OperationResult predict_operation(const OperationView& operation,
                                                   TransactionView& view) {
    return execute_operation(operation, view);
  }

  // A declared reservation has changed the row at `key`, so its operation's program does not run.
  virtual void record_reservation(std::string_view /*key*/) {}

  // Returns a column of `row` in units of its last digit, or nullopt if it is NULL or exceeds 64
  // bits.
  virtual std::optional<std::int64_t> get_counter(std::string_view row,
                                                  std::uint32_t column) const = 0;
  // Applies the `update` of the commit `stamp` to `row`. An assignment has no effect if the row
  // records a higher stamp for its column, so concurrent updates may be applied in any order.
  // Afterwards the row records stamps only for `stamped_columns`, which must include each column
  // that an update with a lower stamp may yet assign. Throws Error if an argument is malformed.
  virtual void apply_update(std::string& row, std::string_view update, const CommitStamp& stamp,
                            ColumnMask stamped_columns) const = 0;
  void apply_uncommitted_update(std::string& row, std::string_view update) const {
    apply_update(row, update, CommitStamp::uncommitted, {});
  }

  // Returns the keys of `writes`, a write batch, whose rows in `rows` stay valid for operations
  // until the batch is applied, even if its transaction has already committed.
  virtual std::vector<std::string> list_additive_keys(std::string_view /*writes*/,
                                                      const RowReader& /*rows*/) const {
    return {};
  }

  // Returns how far the site of `rows` has recovered from its loss in `term`.
  virtual RecoveryStatus read_recovery_status(std::uint64_t /*term*/,
                                              const RowReader& /*rows*/) const {
    return {};
  }

  // Returns a value that changes whenever the catalog does. It reads one row.
  virtual std::uint64_t read_catalog_version(const RowReader& /*rows*/) const { return 0; }
  // Returns the version that `writes`, a transaction's write batch, gives the catalog, if any.
  virtual std::optional<std::uint64_t> find_catalog_version(std::string_view /*writes*/) const {
    return std::nullopt;
  }
  virtual std::vector<MirroredTable> list_mirrored_tables(const RowReader& /*rows*/) const {
    return {};
  }

  // Returns the rows of the view interlock_jobs for `site`. Throws Error.
  virtual proto::TextTable list_jobs(SiteId /*site*/, const RowReader& /*rows*/) const {
    return {};
  }

  // For error messages and views. Accepts any key or range bound. Called for every lock timeout.
  virtual KeyDescription describe_key(std::string_view key, const RowReader& rows) = 0;
};

}  // namespace interlock::kv
