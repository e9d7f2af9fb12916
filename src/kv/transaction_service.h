#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "base/error.h"
#include "base/id_set.h"
#include "base/task.h"
#include "base/time.h"
#include "kv/round.h"
#include "kv/round_trips.h"
#include "proto/operation.pb.h"

namespace interlock::kv {

// A transaction is aborted this long after it begins, unless it holds no locks and asks for longer.
inline constexpr Duration transaction_timeout = 25s;
// The most bytes that one transaction may write at one site, or receive in one round.
inline constexpr std::size_t max_transaction_bytes = std::size_t{64} << 20;

inline Error make_deadline_error(Duration timeout = transaction_timeout) {
  Error error(
      error_code::serialization_failure,
      fmt::format("the transaction exceeded its deadline of {} ms", to_milliseconds(timeout)));
  error.hint =
      "A transaction that only reads can run longer: use BEGIN READ ONLY DEFERRABLE, or set "
      "transaction_timeout.";
  return error;
}

// One attempt of a transaction. Destroying it aborts it, unless its commit round was sent, and
// drops its callback. It may be destroyed inside its callback.
class Transaction {
 public:
  virtual ~Transaction() = default;

  // Runs `round`; one at a time. `on_result` runs later, never inside this call, and within 29 s
  // of the transaction's start. The attempt has ended, with its locks released, after:
  //  - an Error: 40001 or 40P01 if aborted, 57014 after cancel(), 40003 if the outcome is unknown;
  //  - a result in which a part has an error: aborted, unless the round has_savepoint;
  //  - any other result of a round with commit=true: committed.
  // If the attempt was aborted while idle, the next round fails with 40001.
  virtual void run_round(Round round,
                         std::function<void(Result<proto::RoundResult>)> on_result) = 0;

  // Answers `round` at once if this node's copies can, and returns the result, which has no error.
  // That is valid until the next call on any transaction of the service. Otherwise it returns null,
  // and run_round() must follow with the same round.
  virtual proto::RoundResult* try_inline_round(Round& /*round*/) { return nullptr; }
  // Takes the start time of `earlier`, an attempt of the same service that this one repeats without
  // the client's knowledge. Call it before the first round.
  virtual void inherit_deadline(const Transaction& earlier) = 0;

  // Makes the running round fail with 57014, unless it has already committed. If it
  // has_savepoint, that may be the error of its parts, or it may still succeed.
  virtual void cancel() = 0;

  // True if it reads a snapshot whose timestamp may prove too early at a site that it has not read
  // yet. A round then fails with stale_catalog. That cannot recur in an attempt that inherits this
  // one's deadline.
  virtual bool has_tentative_timestamp() const { return false; }
  // True if its reads have a timestamp that lasts until it writes.
  virtual bool has_fixed_snapshot() const { return false; }
  // Requires has_fixed_snapshot(). A later write will not validate the next round's results.
  virtual void exempt_next_read() {}

  // `listener` runs, possibly more than once, while a commit round waits because the home site has
  // another catalog version than the round. The round continues after accept_catalog() with the
  // site's version, or fails after cancel().
  // NOLINTNEXTLINE(performance-unnecessary-value-param): an override keeps the listener.
  virtual void set_catalog_listener(std::function<void()> /*listener*/) {}
  virtual void accept_catalog(std::uint64_t /*version*/) {}

  // True if it ended because a result that it had given without locks was no longer true.
  virtual bool has_failed_validation() const { return false; }
  // Returns the round trips to other sites since the last call.
  virtual RoundTripCounts take_round_trips() { return {}; }

  // Valid once a round with record_outcome has succeeded; an empty one is enough. Before that it is
  // the id under which it holds locks, or 0.
  virtual TransactionId get_id() const = 0;
};

// The SQL layer's access to the cluster. It and its transactions belong to one gateway thread.
class TransactionService {
 public:
  virtual ~TransactionService() = default;

  // Starts the deadline; sends nothing. `session_id` tells this service's client connections apart,
  // which helps the coordinator to recognize a retry.
  virtual std::unique_ptr<Transaction> begin_transaction(std::uint32_t session_id) = 0;

  // Runs `call` (kv/site_calls.h) at its site's leader. `on_result` runs later, within 5 s.
  virtual void call_site(proto::SiteCall call,
                         std::function<void(Result<proto::TextTable>)> on_result) = 0;

  // Returns the home site's catalog version at some time after this call: that of its last
  // committed change, or of one that is prepared. Returns nullopt if its leader runs release 0.3.1.
  // Throws Error (40001) if there is no answer within `timeout`.
  virtual Task<std::optional<std::uint64_t>> confirm_catalog_version(Duration timeout) = 0;

  // Returns a row that `site` has recently had, if this node mirrors it. That is a read of no
  // transaction, so no result may depend on it.
  virtual std::optional<std::string> peek_mirrored_row(SiteId /*site*/, std::string_view /*key*/) {
    return std::nullopt;
  }

  // Those of this service's transactions, since each key space was last mirrored or unmirrored.
  virtual std::vector<KeySpaceRoundTrips> list_round_trips() const { return {}; }
  virtual void reset_round_trips() {}

  virtual SiteId get_home_site() const = 0;
  // Returns the sites with which this node exchanges messages. They may lag behind the catalog or
  // be ahead of it, so no transaction's outcome may depend on them; see sql::SiteMap.
  virtual SiteSet get_connected_sites() const = 0;
  virtual SiteId get_founding_site_count() const = 0;  // As in Topology.
  // May be too low until a round or a call has completed, such as the first read of the catalog.
  virtual ClusterVersion get_cluster_version() const = 0;
};

}  // namespace interlock::kv
