#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "kv/column_update.h"
#include "proto/log_export.pb.h"
#include "proto/records.pb.h"

namespace interlock::cli {

// One transaction's changes at one site.
struct SiteChanges {
  // A reservation of cluster version 2 whose row the log does not determine.
  struct Addition {
    std::string key;
    std::string update;
    std::string row;  // Of another time. It gives the scales of the numbers.
  };

  SiteId site;
  std::string writes;  // A write batch, in which each updated row is a put.
  std::vector<Addition> additions;
};

// Returns the timestamp of a committed transaction from the log of its home site. A site that lost
// a decision in a forced recovery learns only the outcome again, and logs it without a timestamp.
using TimestampFinder = std::function<LogicalTime(TransactionId)>;

// Sorts the commits of one site's log by their stamps, and computes each updated row as of its
// commit's stamp. Not thread-safe. Performs no I/O.
//
// Updates of one row are logged in any order, each with the row that it found. The row that the
// first buffered update found has every commit that was taken before, and no other. Applying the
// buffered updates to it, in the order of their stamps, therefore gives each one's exact result.
class SiteCommits {
 public:
  // Reads the log after `position`. It omits the commits up to `last_stamp`, which must outlive it.
  SiteCommits(SiteId site, const proto::LogPosition& position, const kv::CommitStamp& last_stamp)
      : site_(site), last_stamp_(last_stamp), position_(position) {}

  // Takes the page with the first position, which lists the prepares before it.
  void add_start_page(const proto::LogPage& page);
  bool has_unread_prepares() const { return !unread_prepares_.empty(); }

  // Returns the position at which the next page must start. It moves back when a search ends.
  const proto::LogPosition& get_read_position() const {
    return search_ ? search_->position : position_;
  }
  // Throws Error if an entry is malformed.
  void add_page(const proto::LogPage& page, const TimestampFinder& find_timestamp);
  // Uses the next pages only to find the decisions of the undecided prepares, and then needs them
  // again. Otherwise all that the site commits while one is in doubt would have to be buffered.
  void start_decision_search();
  bool is_searching() const { return search_.has_value(); }

  LogicalTime get_closed_timestamp() const { return closed_timestamp_; }
  // Every commit up to this timestamp is buffered or taken.
  LogicalTime get_resolved_timestamp() const { return resolved_timestamp_; }
  LogicalTime get_max_timestamp() const { return max_timestamp_; }  // Of the commits read.
  std::size_t get_buffered_bytes() const { return buffered_bytes_; }

  // Returns null if no commit is buffered.
  const kv::CommitStamp* get_first_stamp() const {
    return commits_.empty() ? nullptr : &commits_.begin()->first;
  }
  // Its timestamp must be resolved. It may be an omitted commit that later rows depend on.
  SiteChanges take_first_commit();
  // Returns the position from which a new object would find all commits that are not taken.
  const proto::LogPosition& get_resume_position() const;

 private:
  using RowsByKey = absl::flat_hash_map<std::string, std::string>;

  struct Prepare {
    std::string writes;
    LogicalTime vote;
    LogIndex pinned_index;
    bool has_reservations = false;  // It is of cluster version 2, and `writes` has their updates.
    bool is_decided = false;        // By a search.
  };

  struct Commit {
    std::string writes;
    LogIndex pinned_index;
    absl::flat_hash_set<std::string> undetermined_keys;  // See SiteChanges::Addition.
  };

  // A row with all updates that are both logged and taken, and how many others refer to it.
  struct UpdatedRow {
    std::string row;
    std::size_t reference_count = 0;
  };

  // Positions that the resume position must not pass.
  struct Pin {
    proto::LogPosition position;
    std::size_t reference_count = 0;
  };
  using Pins = absl::btree_map<LogIndex, Pin>;

  struct DecisionSearch {
    proto::LogPosition position;
    absl::flat_hash_set<TransactionId> undecided_ids;
    std::vector<proto::DecisionRecord> decisions;
    // The rows that the prepares update, as of the start of the search: what the next update found.
    absl::flat_hash_set<std::string> missing_keys;
    RowsByKey rows;
  };

  void add_record(proto::Record& record);
  void add_prepare(proto::PrepareRecord& record);
  void add_decision(const proto::DecisionRecord& decision);
  // `updated_rows` is a write batch with the rows that the updates of `commit` found.
  void add_commit(const kv::CommitStamp& stamp, Commit commit, std::string_view updated_rows);
  // Makes a decision of cluster version 2 look like a later one. Returns its updated rows.
  std::string convert_decision(const kv::CommitStamp& stamp, Commit& commit,
                               std::string_view counter_writes);
  void search_record(const proto::Record& record);
  void finish_search();
  void release_row(std::string_view key);

  const SiteId site_;
  const kv::CommitStamp& last_stamp_;
  proto::LogPosition position_;
  LogicalTime closed_timestamp_;
  LogicalTime resolved_timestamp_;
  LogicalTime max_timestamp_;
  absl::flat_hash_set<TransactionId> unread_prepares_;
  absl::flat_hash_map<TransactionId, Prepare> prepares_;
  absl::btree_map<kv::CommitStamp, Commit> commits_;
  std::size_t buffered_bytes_ = 0;
  absl::flat_hash_map<std::string, UpdatedRow> updated_rows_;
  Pins prepare_pins_;
  Pins commit_pins_;
  std::optional<DecisionSearch> search_;
};

}  // namespace interlock::cli
