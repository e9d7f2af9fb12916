#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "simulation/history.h"
#include "simulation/sql_client.h"

namespace interlock::simulation {

// One statement of a transaction, and how it enters the history.
struct Step {
  // Called when the statement is sent. It records the statement's write.
  std::function<Statement()> start;
  // Either may be null.
  std::function<void(const StatementResult&)> on_result;
  std::function<void()> on_check_violation;
  bool needs_earlier_results = false;
};

// The schema and the statements of the clients, which record what they see in a History.
class Workload {
 public:
  Workload(Context& context, const Scenario& scenario);

  History& get_history() { return history_; }
  std::vector<std::string> get_setup_statements() const;

  // Adds an empty transaction to the history.
  TransactionNumber add_transaction();
  // Returns random reads and writes for transaction `number`.
  std::vector<Step> draw_steps(TransactionNumber number, SiteId home_site);
  // Returns reads that lock everything, and cover each item through every access path.
  std::vector<Step> make_final_steps(TransactionNumber number);

 private:
  // The items that one SELECT covers: those of a kind, narrowed by a site and an id if present.
  struct Selection {
    ItemKind kind;
    std::optional<SiteId> site;
    std::optional<int> id;
    bool is_for_update = false;
    bool uses_secondary_column = false;  // For buckets; it may have an index.
  };

  // When a read was sent, and how many of its transaction's writes precede it.
  struct ReadPosition {
    TimePoint send_time;
    std::size_t write_count = 0;
  };

  Item draw_item(SiteId home_site);
  Step make_read(TransactionNumber number, const Selection& selection);
  void add_list_write(TransactionNumber number, Item item, std::vector<Step>& steps);
  Step make_counter_write(TransactionNumber number, Item item);
  Step make_bucket_write(TransactionNumber number, Item item);

  void record_write(TransactionNumber number, Write write);
  Write* find_write(TransactionNumber number, Item item);
  ReadPosition get_read_position(TransactionNumber number) const;
  void record_rows(TransactionNumber number, const Selection& selection, ReadPosition position,
                   const std::vector<Row>& rows);
  void decode_row(const Row& row, Read& read);

  Context& context_;
  const Scenario& scenario_;
  History history_;
  // For each counter, the transaction that each bit of its mask columns identifies.
  std::map<Item, std::vector<TransactionNumber>> mask_owners_;
};

}  // namespace interlock::simulation
