#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "base/error.h"
#include "proto/operation.pb.h"

namespace interlock::txn {

// Queues the calls of kv::site_call::run_batched_operation. Each queue has one batch running at a
// time, as a transaction of this site alone. So a row that they all lock is held for no round trip
// to their senders, and one commit serves many of them. Not thread-safe. Performs no I/O.
class OperationBatcher {
 public:
  using Callback = std::function<void(Result<proto::TextTable>)>;

  struct Batch {
    std::string queue_name;
    std::string part;  // An encoded proto::Part.
  };

  // May run `on_result` before it returns. Drops that of a call that `call` replaces.
  void add_call(const proto::SiteCall& call, Callback on_result);
  bool has_ready_batch() const { return !ready_names_.empty(); }
  // Requires has_ready_batch(). finish_batch() must follow.
  Batch take_batch();
  // `result` is an encoded proto::PartResult, or the error that has aborted the batch.
  void finish_batch(const std::string& queue_name, const Result<std::string>& result);

 private:
  struct Request {
    std::string sender;
    std::string part;
    Callback on_result;
    bool is_urgent = false;
  };
  using RequestList = std::list<Request>;

  struct Queue {
    RequestList& get_list(bool is_urgent) { return is_urgent ? urgent : ordinary; }

    RequestList urgent;
    RequestList ordinary;
    absl::btree_map<std::string, RequestList::iterator> by_sender;
    std::vector<Callback> running;  // In the order of the batch's operations.
  };

  std::map<std::string, Queue> queues_;  // Each is running, or in `ready_names_`.
  std::deque<std::string> ready_names_;
};

}  // namespace interlock::txn
