#pragma once

#include <fmt/format.h>

#include <string_view>

#include "base/error.h"
#include "base/ids.h"
#include "kv/recovery_status.h"
#include "kv/transaction_service.h"

// The aborts that more than one role of the protocol reports.
namespace interlock::txn {

// A part with may_decline fails with this. No client receives it.
inline constexpr std::string_view declined_read_code = "XX0RD";

using kv::make_deadline_error;

inline Error make_canceled_error() {
  return {error_code::query_canceled, "canceling statement due to user request"};
}

inline Error make_result_size_error() {
  Error error(
      error_code::program_limit_exceeded,
      fmt::format("the batch reads more than {} bytes of results", kv::max_transaction_bytes));
  error.hint = "Read the rows in key ranges, or with LIMIT.";
  return error;
}

// `condition` completes the sentence "site N ...".
inline Error make_site_error(SiteId site, std::string_view condition) {
  return Error(error_code::serialization_failure, fmt::format("site {} {}", site, condition));
}

inline Error make_in_doubt_error(TransactionId id, std::string_view table_name,
                                 std::string_view key_text, SiteId site) {
  Error error = make_site_error(
      get_home_site(id),
      fmt::format("is unreachable, and its in-doubt transaction {} locks table \"{}\", key {}, at "
                  "site {}",
                  to_integer(id), table_name, key_text, site));
  error.hint =
      "A transaction that only reads can see the earlier rows with interlock.max_staleness.";
  error.table_name = table_name;
  return error;
}

// The gateway has planned with an earlier topology, or the site is lost and still has rows.
inline Error make_removed_site_error(SiteId site) {
  Error error(error_code::stale_catalog, fmt::format("site {} was removed", site));
  error.hint = "Retry the transaction.";
  return error;
}

inline Error make_unreachable_error(SiteId site) { return make_site_error(site, "is unreachable"); }

inline Error make_leader_change_error(SiteId site) {
  return make_site_error(site, "changed its leader during the transaction");
}

inline Error make_validation_error(SiteId site) {
  Error error(error_code::serialization_failure,
              fmt::format("could not serialize access: site {} could not confirm the result of an "
                          "earlier statement",
                          site));
  error.detail = "The statement was answered without locks, and its rows have since changed.";
  error.hint = "Retry the transaction.";
  return error;
}

inline Error make_lost_locks_error(SiteId site) {
  return make_site_error(site, "no longer holds the transaction's locks");
}

inline Error make_changed_table_error() {
  return {error_code::stale_catalog, "a table changed after the statement was planned"};
}

inline Error make_recovering_site_error(SiteId site, const kv::RecoveryStatus& status) {
  Error error(error_code::serialization_failure,
              fmt::format("site {} is recovering from the loss of its log", site));
  error.detail = fmt::format("Its status is: {}.", status.description);
  return error;
}

}  // namespace interlock::txn
