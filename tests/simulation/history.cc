#include "simulation/history.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "simulation/context.h"

namespace interlock::simulation {
namespace {

std::string format_item(Item item) {
  constexpr std::array<std::string_view, 4> names = {"list", "counter", "bucket", "pool"};
  return fmt::format("{} ({}, {})", names.at(static_cast<std::size_t>(item.kind)), item.site,
                     item.id);
}

bool contains(const std::vector<TransactionNumber>& numbers, TransactionNumber number) {
  return std::ranges::find(numbers, number) != numbers.end();
}

class HistoryChecker {
 public:
  explicit HistoryChecker(const History& history)
      : history_(history), transactions_(history.transactions), edges_(transactions_.size()) {
    for (const Read& read : transactions_.back().reads)
      final_writers_.emplace(read.item, read.writers);
    for (TransactionNumber number = 0; number < transactions_.size(); ++number) {
      for (const Write& write : transactions_[number].writes) writes_[write.item][number] = &write;
    }
  }

  void check_all() {
    for (TransactionNumber number = 0; number < transactions_.size(); ++number) {
      check_atomicity(number);
    }
    for (TransactionNumber number = 0; number < transactions_.size(); ++number) {
      for (const Read& read : transactions_[number].reads) check_read(number, read);
      for (const Write& write : transactions_[number].writes) {
        if (write.state == Write::State::refused) check_refusal(number, write);
      }
    }
    for (const auto& [item, writers] : final_writers_) {
      for (std::size_t index = 1; item.kind == ItemKind::list && index < writers.size(); ++index) {
        edges_[writers[index - 1]].push_back({writers[index], item, "is overwritten by"});
      }
    }
    std::vector<VisitState> states(transactions_.size());
    std::vector<std::pair<TransactionNumber, const Edge*>> path;
    for (TransactionNumber number = 0; number < transactions_.size(); ++number) {
      find_cycle(number, states, path);
    }
  }

 private:
  struct Edge {
    TransactionNumber successor;
    Item item;
    std::string_view relation;
  };
  enum class VisitState { unvisited, on_path, finished };

  // Either every write of the transaction is in the final state or none is, as its client was told.
  void check_atomicity(TransactionNumber number) {
    const Transaction& transaction = transactions_[number];
    const Write* present = nullptr;
    const Write* missing = nullptr;
    for (const Write& write : transaction.writes) {
      if (contains(final_writers_.at(write.item), number)) {
        present = &write;
        if (write.state == Write::State::refused) {
          throw Violation("resurrected write: T{} was refused by {}, but changed it", number,
                          format_item(write.item));
        }
      } else if (write.state == Write::State::applied) {
        missing = &write;
      }
    }
    if (transaction.outcome != Outcome::unknown &&
        transaction.reported_outcome.value_or(transaction.outcome) != transaction.outcome) {
      throw Violation("wrong status: pg_xact_status() contradicts the outcome of T{}", number);
    }
    const Outcome outcome = transaction.reported_outcome.value_or(transaction.outcome);
    if (missing != nullptr && outcome == Outcome::committed) {
      throw Violation("lost write: T{} committed, but {} lacks its write", number,
                      format_item(missing->item));
    }
    if (present != nullptr && outcome == Outcome::aborted) {
      throw Violation("resurrected write: T{} aborted, but {} has its write", number,
                      format_item(present->item));
    }
    if (present != nullptr && missing != nullptr) {
      throw Violation("half-applied transaction: T{} changed {} but not {}", number,
                      format_item(present->item), format_item(missing->item));
    }
  }

  // An aborted transaction takes part as a reader, since it must not see partial writes either.
  void check_read(TransactionNumber reader, const Read& read) {
    const std::string item_name = format_item(read.item);
    const std::vector<TransactionNumber>& final_writers = final_writers_.at(read.item);
    if (contains(read.writers, reader) != read.follows_own_write) {
      throw Violation("own write: T{} has a wrong view of its write to {}", reader, item_name);
    }
    std::vector<bool> is_observed(transactions_.size());
    std::int64_t delta_sum = 0;
    for (std::size_t index = 0; index < read.writers.size(); ++index) {
      const TransactionNumber writer = read.writers[index];
      if (!writes_[read.item].contains(writer) || is_observed[writer]) {
        throw Violation("invented write: T{} saw a repeated or unsent write of T{} in {}", reader,
                        writer, item_name);
      }
      is_observed[writer] = true;
      delta_sum += writes_[read.item][writer]->delta;
      if (writer == reader) continue;
      if (!contains(final_writers, writer)) {
        throw Violation("dirty read: T{} saw a write of T{} that {} lacks in the end", reader,
                        writer, item_name);
      }
      if (read.item.kind == ItemKind::list &&
          (index >= final_writers.size() || final_writers[index] != writer)) {
        throw Violation("reordered writes: T{} saw T{} at another position of {}", reader, writer,
                        item_name);
      }
      edges_[writer].push_back({reader, read.item, "is read by"});
    }
    const Transaction& transaction = transactions_[reader];
    const bool has_committed_write =
        transaction.outcome == Outcome::committed && !transaction.writes.empty();
    const TimePoint freshness_time =
        has_committed_write ? read.send_time : transaction.snapshot_time.value_or(read.send_time);
    for (const TransactionNumber writer : final_writers) {
      if (writer >= transactions_.size() || is_observed[writer] || writer == reader) continue;
      const bool may_lag = transaction.mirror_time && transaction.outcome != Outcome::committed &&
                           transactions_[writer].home_site != transaction.home_site;
      if (is_acknowledged_before(writer, may_lag
                                             ? std::min(freshness_time, *transaction.mirror_time)
                                             : freshness_time)) {
        throw Violation("stale read: T{} missed the acknowledged write of T{} to {}", reader,
                        writer, item_name);
      }
      edges_[reader].push_back({writer, read.item, "does not see"});
    }
    if (read.item.kind != ItemKind::counter) return;
    if (read.stock != history_.initial_stocks.at(read.item) + delta_sum) {
      throw Violation("wrong sum: T{} saw stock={} in {}, which its writes do not add up to",
                      reader, read.stock, item_name);
    }
    if (read.stock < 0) {
      throw Violation("oversold: T{} saw stock={} in {}", reader, read.stock, item_name);
    }
  }

  // The refusal needs a serial position at which too few units remain. The fewest possible are
  // those left by every sale sent before the answer, with only the returns acknowledged before it.
  void check_refusal(TransactionNumber number, const Write& refused) {
    std::int64_t min_stock = history_.initial_stocks.at(refused.item);
    for (const TransactionNumber writer : final_writers_.at(refused.item)) {
      const auto entry = writes_[refused.item].find(writer);
      if (entry == writes_[refused.item].end()) continue;  // check_read() reports it.
      const Write& write = *entry->second;
      if (write.delta < 0 ? write.send_time <= refused.answer_time
                          : is_acknowledged_before(writer, refused.send_time)) {
        min_stock += write.delta;
      }
    }
    if (min_stock + refused.delta >= 0) {
      throw Violation("false sold out: T{} was refused {} units of {}, which had at least {}",
                      number, -refused.delta, format_item(refused.item), min_stock);
    }
  }

  bool is_acknowledged_before(TransactionNumber number, TimePoint time) const {
    const Transaction& transaction = transactions_[number];
    return transaction.outcome == Outcome::committed && transaction.end_time < time;
  }

  void find_cycle(TransactionNumber number, std::vector<VisitState>& states,
                  std::vector<std::pair<TransactionNumber, const Edge*>>& path) const {
    if (states[number] == VisitState::finished) return;
    if (states[number] == VisitState::on_path) {
      std::string text;
      for (const auto& [source, edge] : path) {
        if (source != number && text.empty()) continue;
        text += fmt::format("T{} {} T{} in {}; ", source, edge->relation, edge->successor,
                            format_item(edge->item));
      }
      throw Violation("dependency cycle: {}", text);
    }
    states[number] = VisitState::on_path;
    for (const Edge& edge : edges_[number]) {
      path.emplace_back(number, &edge);
      find_cycle(edge.successor, states, path);
      path.pop_back();
    }
    states[number] = VisitState::finished;
  }

  const History& history_;
  const std::vector<Transaction>& transactions_;
  std::map<Item, std::vector<TransactionNumber>> final_writers_;
  std::map<Item, std::map<TransactionNumber, const Write*>> writes_;
  std::vector<std::vector<Edge>> edges_;  // To the transactions that must follow in a serial order.
};

}  // namespace

void check_history(const History& history) { HistoryChecker(history).check_all(); }

}  // namespace interlock::simulation
