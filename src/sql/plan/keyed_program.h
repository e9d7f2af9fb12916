#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/execute/access_path.h"
#include "sql/execute/program.h"
#include "sql/plan/execution.h"

namespace interlock::sql {

// Distinct keys without NULL, by their encoding, so that keys with equal leading values are
// adjacent.
using KeySet = absl::btree_map<std::string, Row>;

std::string encode_key_values(std::span<const Value> key);
void add_key(KeySet& keys, Row key);

// A program for the rows of a table whose `columns` equal one of many keys. It uses an index if
// there is one. Immutable. Its methods throw Error.
class KeyedProgram {
 public:
  // The parameters of `definition` are numbered from columns.size(). A select without outputs
  // returns the keys that it finds.
  KeyedProgram(const std::shared_ptr<const Table>& table, std::span<const std::uint32_t> columns,
               ProgramDefinition definition);

  // Queues the operations for `keys`.
  std::vector<RequestPointer> submit(Execution& execution, const KeySet& keys,
                                     std::span<const Value> parameters = {}) const;

  const Program& get_program() const { return program_; }

 private:
  AccessPath path_;
  Program program_;
};

// `operations` write entries of a global key. Appends the copies that SiteRole::own_keys demands.
void add_entry_copies(const SiteReader& sites, SiteOperations& operations);

// Returns the keys that a select has found. A request that has no results yet has found none.
KeySet get_found_keys(std::span<const RequestPointer> requests);

}  // namespace interlock::sql
