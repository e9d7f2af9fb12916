#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/plan/keyed_program.h"

namespace interlock::sql {

struct KeyUpdate {
  Row old_key;
  Row new_key;
};

// The programs that enforce one foreign key. Immutable. Its methods throw Error.
//
// They need no lock of their own kind. A new child reads its parent's key, and whoever removes that
// key writes it and then reads the children, so the ordinary locks order the two.
class ForeignKeyPlan {
 public:
  // `key` is one of child_table->foreign_keys.
  ForeignKeyPlan(const Catalog& catalog, std::shared_ptr<const Table> child_table,
                 const ForeignKey& key, const ActionTriggerMap& triggers = {});

  // Returns the key that `child_row` refers to, or nullopt if it has a NULL and so needs no parent.
  // With MATCH FULL it also returns a key that is only partly NULL, which fails every check.
  std::optional<Row> find_required_key(std::span<const Value> child_row) const;

  // True if no single site can tell whether the parent has a key. Use verify_keys() then, and not
  // the next two.
  bool has_invalid_parent_key() const {
    return parent->indexes[index_position_].state == IndexState::invalid;
  }
  // Returns an operation that fails unless the parent has `key`. Nothing needs its result.
  SiteOperation build_check(const Row& key, Environment& environment, SiteId home_site,
                            const SiteReader& sites) const;
  // Queues such operations.
  void submit_checks(Execution& execution, const KeySet& keys) const;

  std::vector<RequestPointer> submit_parent_lookup(Execution& execution, const KeySet& keys) const;

  // Returns those of `keys` that a child has, after waiting for a round.
  KeySet find_referenced_keys(Execution& execution, const KeySet& keys) const;
  // These two wait for their rounds. The first throws if a child has one of `keys` and the parent
  // does not. `is_removal` selects the message for a change of the parent.
  void verify_keys(Execution& execution, KeySet keys, bool is_removal) const;
  void verify_unreferenced(Execution& execution, const KeySet& keys, bool is_removal) const;

  // Returns the `updates` of one write of the parent in an order in which the children of a key
  // have left it before other children arrive. Throws 23505 if a cascade has no such order, because
  // the keys form a cycle: PostgreSQL, which checks a unique key for each row, refuses that too.
  std::vector<KeyUpdate> sort_updates(std::vector<KeyUpdate> updates) const;
  // True if the cast of a parent's key to the child's columns may change its value.
  bool may_round_key() const;
  // Returns those of `keys` that the SET DEFAULT of a deletion, or else of an update, leaves in
  // their children, as far as the defaults are known in advance.
  KeySet find_default_keys(KeySet keys, bool is_delete, Environment& environment) const;
  // True if ON DELETE SET DEFAULT may give two children conflicting entries in an index.
  bool may_default_to_conflict() const;

  const std::shared_ptr<const Table> child;
  const std::shared_ptr<const Table> parent;
  const ForeignKey& definition;
  // The writes of ON DELETE and ON UPDATE, if any. The parameters of the second are the new key.
  const std::optional<KeyedProgram> delete_program;
  const std::optional<KeyedProgram> update_program;

 private:
  // Removes the keys with a NULL from `keys`, and fails if a child has one.
  void verify_partial_keys(Execution& execution, KeySet& keys) const;
  Error make_violation(std::string message, std::string detail) const;
  Error make_missing_parent_error(const Row& key, const TimeZone& time_zone) const;

  // Returns the values of `key` in the index that the next two programs read.
  Row arrange_key(const Row& key) const;

  const std::uint32_t index_position_;  // Of the parent's unique index.
  const std::shared_ptr<const Table>
      entry_table_;  // If that is a global key, they read this table.
  const KeyedProgram parent_lookup_;
  const Program check_program_;
  const KeyedProgram child_lookup_;
  const std::string child_message_;
};

// Returns the values of `columns`, or nullopt if `row` is empty or one of them is NULL.
std::optional<Row> extract_key(std::span<const Value> row, std::span<const std::uint32_t> columns);

}  // namespace interlock::sql
