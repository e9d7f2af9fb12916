#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "kv/operation.h"

// What the SQL layer asks of its gateway.
namespace interlock::kv {

// The operations of one round at one site, in statement order. proto::Part documents the fields.
struct Part {
  SiteId site;
  absl::InlinedVector<Operation, 2> operations;
  // For each operation, 0 or a number that is shared by the operations whose row counts add up to
  // that of an INSERT, UPDATE or DELETE. May be shorter than `operations`.
  absl::InlinedVector<std::uint32_t, 4> write_statement_numbers;
  std::uint64_t rollback_savepoint = 0;
  std::uint64_t savepoint = 0;
  bool may_decline = false;
};

// Appends the fields other than the operations to an encoded proto::Part.
void append_part_options(std::string& part, std::uint64_t rollback_savepoint,
                         std::uint64_t savepoint, bool may_decline);
std::string encode_part(const Part& part);

// What the SQL layer knows about a transaction that has only read.
struct ReadOptions {
  bool is_whole_transaction = false;  // It is one statement, which the session can repeat.
  bool is_read_only = false;          // It cannot write.
  bool is_deferrable = false;         // It needs a snapshot without a time limit.
  std::uint64_t max_staleness_us = 0;
};

struct Round {
  // Adds the part if it is missing. The reference is valid until the next call.
  Part& get_part(SiteId site) {
    const auto found = std::ranges::find(parts, site, &Part::site);
    if (found != parts.end()) return *found;
    if (parts.size() == 1) parts.reserve(8);
    return parts.emplace_back(site);
  }
  void add_operation(SiteId site, Operation operation) {
    get_part(site).operations.push_back(std::move(operation));
  }
  ReadOptions get_read_options() const { return read_options.value_or(ReadOptions()); }

  std::vector<Part> parts;  // At most one for each site.
  bool commit = false;      // Commit if every operation succeeds.
  // Log the commit even if nothing was written, because the client has seen the transaction id.
  bool record_outcome = false;
  bool is_schema_change = false;  // In the first round: it has the priority of a schema change.
  // A part's error does not end the transaction, which must then roll back to a savepoint before it
  // commits. Excludes `commit`.
  bool has_savepoint = false;
  // The round may be answered from mirrors, without locks. Its results are then certain only once
  // a later round has validated them, as the commit round does.
  bool may_speculate = false;
  bool may_write = false;  // One of its operations may.
  // If set, no operation of the transaction has written or locked rows explicitly, this round's
  // included. It may then read a snapshot instead of taking locks.
  std::optional<ReadOptions> read_options;
  std::uint64_t lock_timeout_us = 0;  // If not 0, replaces the home site's timeout table.
  // If not 0, the transaction's time limit. Locks end at transaction_timeout all the same.
  std::uint64_t timeout_us = 0;
  // Even without parts, it succeeds only if the locks outlast the last confirmed catalog.
  bool checks_locks = false;
  std::uint64_t min_timestamp = 0;  // It succeeds only if the locks last until this logical time.
  // Bit N is set if the running statements have speculative results of site N. Those are validated
  // before an error of this round is reported, and by a round without parts.
  std::uint64_t speculative_sites = 0;
  std::uint64_t min_age_us = 0;  // The first attempt started at least this long before this one.
  // The catalog version for which the transaction has validated its reads of the catalog. Writes
  // commit only while the home site has it; see Transaction::set_catalog_listener().
  std::optional<std::uint64_t> catalog_version;
};

}  // namespace interlock::kv
