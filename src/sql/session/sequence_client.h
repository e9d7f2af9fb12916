#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "kv/transaction_service.h"
#include "proto/sequence.pb.h"
#include "sql/plan/statement_context.h"

namespace interlock::sql {

class EngineEnvironment;

// Runs commands on sequence counters, in transactions of their own, for the sessions of one gateway
// thread. It caches no value, so a site's values rise across all of its nodes. Not thread-safe.
//
// Callbacks run later, never inside a call. Their errors are retryable or stale_catalog: the
// outcome of these transactions means nothing to a client.
class SequenceClient {
 public:
  // One site's counter. `check` has an empty key if the caller has locked the catalog.
  struct Counter {
    SiteId site;
    std::string key;
    proto::VersionCheck check;
  };
  // The commands of one site are adjacent, and have no key yet.
  using Commands = std::vector<std::pair<Counter, proto::CounterCommand>>;
  using Callback = std::function<void(Result<std::vector<proto::CounterState>>)>;
  using CommandFactory = std::function<Commands(const std::vector<proto::CounterState>&)>;

  SequenceClient(kv::TransactionService& transactions, EngineEnvironment& environment)
      : transactions_(transactions), environment_(environment) {}

  // Takes `count` consecutive positions, from that of the one resulting state. Requests that arrive
  // while one is running share the next transaction.
  void take_positions(const Counter& counter, std::uint64_t count, Callback on_result);
  // Reads `counters`, which are at different sites, in one transaction.
  void read_counters(const std::vector<Counter>& counters, Callback on_result);
  // Locks and reads `counters`, and commits the commands that `make_commands` returns for their
  // states. No value is handed out in between. Those commands may be for any site.
  void update_counters(std::vector<Counter> counters, CommandFactory make_commands,
                       Callback on_result);

 private:
  struct Request {
    std::uint64_t count;
    Callback on_result;
  };

  struct Queue {
    Counter counter;
    std::vector<Request> running;
    std::vector<Request> waiting;
  };

  struct RoundOptions {
    bool may_write = false;
    bool is_commit = true;
  };

  void serve_queue(const std::string& queue_key, bool may_refill);
  std::uint64_t begin_transaction();  // Returns its key in running_.
  // The result has the state before each site's first command. An error ends the transaction.
  void run_commands(std::uint64_t handle, Commands commands, RoundOptions options,
                    Callback on_result);

  kv::TransactionService& transactions_;
  EngineEnvironment& environment_;
  absl::node_hash_map<std::string, Queue> queues_;
  absl::node_hash_map<std::uint64_t, std::unique_ptr<kv::Transaction>> running_;
  std::uint64_t last_handle_ = 0;
};

}  // namespace interlock::sql
