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
  // If not 0, the step that many later is a ROLLBACK TO that undoes this one, or its error.
  std::size_t rollback_distance = 0;
  Duration idle_time{};  // Before it is sent, if it starts a batch.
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
  // Inserts savepoints into `steps`, and writes that are rolled back.
  void add_savepoints(SiteId home_site, std::vector<Step>& steps);
  // Returns a write or a read of the audited row at each of its sites.
  std::vector<Step> make_audit_steps(TransactionNumber number, bool is_writer);
  // Returns reads of some of the items that `writer` wrote.
  std::vector<Step> make_probe_steps(TransactionNumber number, TransactionNumber writer);
  // Returns reads that lock everything, and cover each item through every access path.
  // One statement whose second write depends on its first, so that the first site can vote early.
  Step make_chained_write(TransactionNumber number, SiteId home_site);
  std::vector<Step> make_final_steps(TransactionNumber number);

 private:
  // The items that one SELECT covers: those of a kind, narrowed by a site and an id if present.
  struct Selection {
    ItemKind kind;
    std::optional<SiteId> site;
    std::optional<int> id;
    bool is_for_update = false;
    bool is_descending = false;
    bool uses_secondary_column = false;  // For buckets; it may have an index.
  };

  // When a read was sent, and how many of its transaction's writes precede it.
  struct ReadPosition {
    TimePoint send_time;
    std::size_t write_count = 0;
  };

  Item draw_item(SiteId home_site);
  std::vector<Item> draw_items(SiteId home_site, bool is_multisite);
  Step make_read(TransactionNumber number, const Selection& selection);
  void add_list_write(TransactionNumber number, Item item, std::vector<Step>& steps);
  Step make_counter_write(TransactionNumber number, Item item);
  Step make_bucket_write(TransactionNumber number, Item item);
  Step make_pool_write(TransactionNumber number, Item item);
  Statement draw_undone_write(TransactionNumber number, SiteId home_site);
  // Appends to every list of `site` but the audited one.
  Step make_range_write(TransactionNumber number, SiteId site);
  // Makes `update`, a step that changes `item`, also return and record the item's row.
  Step add_returning_clause(TransactionNumber number, Item item, Step update);

  void record_write(TransactionNumber number, Write write);
  Write* find_write(TransactionNumber number, Item item);
  ReadPosition get_read_position(TransactionNumber number) const;
  void record_rows(TransactionNumber number, const Selection& selection, ReadPosition position,
                   const std::vector<Row>& rows);
  void decode_rows(const std::vector<const Row*>& rows, Read& read);

  Context& context_;
  const Scenario& scenario_;
  History history_;
  // The transaction that each bit of a counter's masks, or each row of a pool, identifies.
  std::map<Item, std::vector<TransactionNumber>> token_owners_;
};

}  // namespace interlock::simulation
