#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/id_set.h"
#include "proto/sequence.pb.h"
#include "sql/catalog/descriptors.h"
#include "sql/catalog/shared_map.h"

namespace interlock::sql {

// Each site hands out a sequence's values from a counter of its own, so none waits for the WAN. The
// values from `origin` on are dealt in blocks of `block_size` to `site_count` sites in turn. A
// counter's *position* counts the values of its site. A site takes the turn of its number modulo
// `site_count`. An added site thus shares a turn with an earlier one, and they take its blocks
// alternately. So each site's values keep their residue, and with it the site of their entries in a
// global key. A site without a counter uses another's.
struct Sequence {
  // True if every site should have a counter. `owner` is the table of owner_table_id, or null.
  bool is_shared(const Table* owner) const;
  // Chooses the layout of new counters, for the sites that accept rows.
  void choose_layout(const Table* owner, SiteSet sites);
  // Returns the origin whose first value is `value`, or follows it if `is_called`.
  proto::SequenceOrigin make_origin(std::int64_t value, bool is_called, SiteId home_site) const;

  std::uint64_t get_block_size(const proto::SequenceOrigin& current) const {
    return current.block_size() != 0 ? current.block_size() : block_size;
  }
  SiteSet get_counter_site_set() const;
  bool has_several_counters() const { return get_counter_site_set().size() > 1; }
  std::vector<SiteId> get_counter_sites() const;
  SiteId get_counter_site(SiteId home_site) const;
  // `counter` is the state at `site`. Throws Error (2200H) past the end of the sequence.
  std::int64_t get_value(SiteId site, const proto::CounterState& counter,
                         std::uint64_t position) const;
  // Returns the first position at `site` whose value is beyond `value`.
  std::uint64_t find_position_after(SiteId site, const proto::CounterState& counter,
                                    std::int64_t value) const;
  // Returns the origin that continues after every value handed out. `counters` has the state at
  // each of get_counter_sites().
  proto::SequenceOrigin find_last_value(const std::vector<proto::CounterState>& counters) const;

  std::uint64_t id = 0;  // Random.
  std::string name;
  TypeId type = TypeId::bigint;
  std::int64_t start = 1;
  std::int64_t increment = 1;
  std::int64_t min_value = 1;
  std::int64_t max_value = INT64_MAX;
  std::int64_t cache_size = 1;  // Only for display.
  bool is_cycling = false;
  std::uint64_t owner_table_id = 0;  // 0 for none. Dropping the owner's column drops the sequence.
  std::uint32_t owner_column = 0;
  bool is_identity = false;

  // Changes with the layout and the options, so that a rollback restores the old counters.
  std::string counter_key;
  // With one site, first_site has the counter. setval() overrides the origin in each counter.
  proto::SequenceOrigin origin;
  SiteId site_count = 1;  // In an implicit sequence, 0 stands for that of the cluster.
  SiteSet counter_sites;  // Empty for those from 1 to `site_count`, or for a single counter.
  std::uint64_t block_size = 1;

  // The catalog row that defines the sequence, which operations on its counters check.
  std::string defining_key;
  std::string defining_row;
  DatabaseId database_id{};
};

std::string encode_sequence(const Sequence& sequence);
Sequence decode_sequence(std::string_view row);  // Throws Error.
// Returns the id of the sequence of an identity column.
std::uint64_t get_sequence_id(const Table& table, std::uint32_t column);

// The sequences of a Catalog. An identity column of cluster version 1 has no sequence_id and no
// row, but an *implicit* sequence, which uses the column's counters as they are.
class SequenceSet {
 public:
  using Pointer = std::shared_ptr<const Sequence>;

  // These return null if there is none.
  Pointer find_by_name(std::string_view name) const;
  Pointer find_by_id(std::uint64_t id) const;
  const SharedMap<std::uint64_t, Pointer>& get_all() const { return by_id_; }

  void add_sequence(Sequence sequence);
  void add_implicit_sequences(const Table& table);
  // Makes the implicit sequences visible, each under a name that depends only on the catalog's rows
  // and is unique. Call it after the last change.
  void name_implicit_sequences();
  // Removes the sequences that the catalog row at `key` defines.
  void remove_row(std::string_view key);

 private:
  SharedMap<std::uint64_t, Pointer> by_id_;
  SharedMap<std::string, Pointer> by_name_;
  SharedMap<std::uint64_t, Pointer> implicit_sequences_;  // By id, with their preferred names.
};

// Returns `sequence`, with the cluster's `site_count` if it is implicit.
Sequence resolve_site_count(Sequence sequence, SiteId site_count);

}  // namespace interlock::sql
