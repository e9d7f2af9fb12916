#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

// What clients sent and received. The workload makes every read reveal exactly which transactions'
// writes it saw, so the checker needs no knowledge of the servers.
namespace interlock::simulation {

// An index into History::transactions.
using TransactionNumber = std::size_t;

enum class ItemKind {
  list,     // A row. Each write appends its transaction's number.
  counter,  // A row. Each write changes the stock, and sets a bit that identifies it.
  bucket,   // A key range. Each write inserts a row that holds its transaction's number.
  pool,     // A key range. Each write deletes a row that identifies it.
};

struct Item {
  ItemKind kind;
  SiteId site;
  int id;

  auto operator<=>(const Item&) const = default;
};

// A transaction writes an item at most once.
struct Write {
  enum class State {
    applied,     // It takes effect if the transaction commits.
    refused,     // The client was told that too few units remain.
    unanswered,  // It has a guard, and the client does not know whether that held.
  };

  Item item;
  State state = State::applied;
  std::int64_t delta = 0;  // To a counter's stock.
  TimePoint send_time;
  TimePoint answer_time;
};

struct Read {
  Item item;
  std::vector<TransactionNumber> writers;  // For a list, in the order of their writes.
  std::int64_t stock = 0;                  // Of a counter.
  TimePoint send_time;
  bool follows_own_write = false;
};

enum class Outcome { committed, aborted, unknown };

struct Transaction {
  Outcome outcome = Outcome::unknown;
  TimePoint end_time = TimePoint::max();    // When the client learned the outcome.
  std::optional<Outcome> reported_outcome;  // From pg_xact_status().
  std::vector<Write> writes;
  std::vector<Read> reads;
  // If set, its reads may miss the writes that were acknowledged after this, unless it commits a
  // write. Otherwise each read must see those that were acknowledged before it was sent.
  std::optional<TimePoint> snapshot_time;
  SiteId home_site = 0;
  // If set, its statements may speculate. Unless it commits, they may then also miss the writes
  // that other home sites acknowledged after this.
  std::optional<TimePoint> mirror_time;
  bool is_declared_read_only = false;  // Such a block never speculates.
};

struct History {
  std::map<Item, std::int64_t> initial_stocks;
  // The last one began after all others had ended, and read every item.
  std::vector<Transaction> transactions;
};

// Throws Violation unless `history` keeps promises 1, 2 and 5 of docs/guarantees.md, oversells
// nothing, and refuses no sale while the units must have remained.
void check_history(const History& history);

}  // namespace interlock::simulation
