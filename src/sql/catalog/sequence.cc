#include "sql/catalog/sequence.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/ascii.h"
#include "base/error.h"
#include "base/serialization.h"
#include "sql/catalog/generated_name.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/sequence_suspension.h"
#include "sql/types/cast.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

using Wide = __int128;

constexpr std::uint32_t sequence_format_version = 1;
// So that the clients of one site see 1, 2, 3 and so on, as in PostgreSQL.
constexpr std::uint64_t default_block_size = 1'000'000;
constexpr Wide min_shared_value_count = Wide{1000} * default_block_size;

const proto::SequenceOrigin& get_origin(const Sequence& sequence,
                                        const proto::CounterState& counter) {
  return counter.has_origin() ? counter.origin() : sequence.origin;
}

// Returns how many increments after the origin's value that of `position` is.
Wide get_step(const Sequence& sequence, SiteId site, const proto::SequenceOrigin& origin,
              std::uint64_t position) {
  const std::uint64_t site_count = sequence.site_count;
  const std::uint64_t rank = (site + site_count - origin.first_site() % site_count) % site_count;
  const std::uint64_t block_size = sequence.get_block_size(origin);
  Wide turn = position / block_size;
  if (!sequence.counter_sites.empty()) {
    // Those that share a turn also alternate from first_site on, which thus gets the first value.
    const auto get_order = [&](SiteId id) { return std::pair(id < origin.first_site(), id); };
    int sharing_count = 0;
    int sharing_index = 0;
    for (const SiteId other : sequence.counter_sites) {
      if (other % site_count != site % site_count) continue;
      ++sharing_count;
      if (get_order(other) < get_order(site)) ++sharing_index;
    }
    turn = turn * sharing_count + sharing_index;
  }
  const Wide block = turn * site_count + rank;
  return block * block_size + position % block_size + (origin.is_called() ? 1 : 0);
}

// Returns the most increments after the origin's value that stay within the bounds.
Wide get_last_step(const Sequence& sequence, const proto::SequenceOrigin& origin) {
  const std::int64_t end = sequence.increment > 0 ? sequence.max_value : sequence.min_value;
  return (Wide{end} - origin.value()) / sequence.increment;
}

Wide count_values(const Sequence& sequence) {
  const Wide step_count = (Wide{sequence.max_value} - sequence.min_value) / sequence.increment;
  return (step_count < 0 ? -step_count : step_count) + 1;
}

// Requires that `step` is at most get_last_step(), unless the sequence cycles.
std::int64_t get_step_value(const Sequence& sequence, const proto::SequenceOrigin& origin,
                            Wide step) {
  const Wide excess = step - get_last_step(sequence, origin);
  if (excess <= 0) return static_cast<std::int64_t>(origin.value() + step * sequence.increment);
  const std::int64_t first = sequence.increment > 0 ? sequence.min_value : sequence.max_value;
  return static_cast<std::int64_t>(first +
                                   (excess - 1) % count_values(sequence) * sequence.increment);
}

}  // namespace

bool Sequence::is_shared(const Table* owner) const {
  return !is_cycling && !is_temporary_id(id) &&
         ((owner != nullptr && owner->fixed_site == 0) ||
          count_values(*this) >= min_shared_value_count);
}

void Sequence::choose_layout(const Table* owner, SiteSet sites) {
  site_count = is_shared(owner) ? sites.get_max() : SiteId{1};
  counter_sites = is_shared(owner) && sites != SiteSet::from_count(site_count) ? sites : SiteSet();
  block_size = owner != nullptr && owner->fixed_site == 0 ? 1 : default_block_size;
}

proto::SequenceOrigin Sequence::make_origin(std::int64_t value, bool is_called,
                                            SiteId home_site) const {
  proto::SequenceOrigin result;
  result.set_value(value);
  result.set_is_called(is_called);
  result.set_first_site(counter_sites.empty() ? home_site : get_counter_site(home_site));
  if (block_size == 1 && site_count > 1) {
    // With an increment of 1, site s gets the values that are congruent to s.
    const Wide count = static_cast<std::uint32_t>(site_count);
    const Wide first = Wide{value} + (is_called ? increment : 0);
    result.set_first_site(static_cast<std::uint32_t>(((first - 1) % count + count) % count + 1));
  }
  return result;
}

SiteSet Sequence::get_counter_site_set() const {
  if (!counter_sites.empty()) return counter_sites;
  return site_count == 1 ? SiteSet{origin.first_site()} : SiteSet::from_count(site_count);
}

std::vector<SiteId> Sequence::get_counter_sites() const {
  const SiteSet sites = get_counter_site_set();
  return {sites.begin(), sites.end()};
}

SiteId Sequence::get_counter_site(SiteId home_site) const {
  if (!counter_sites.empty())
    return counter_sites.contains(home_site) ? home_site : counter_sites.get_min();
  if (site_count == 1) return origin.first_site();
  return (home_site - 1) % site_count + 1;
}

std::int64_t Sequence::get_value(SiteId site, const proto::CounterState& counter,
                                 std::uint64_t position) const {
  if (position >= suspended_position) {
    Error error(error_code::object_not_in_prerequisite_state,
                fmt::format("nextval: sequence \"{}\" may have lost its position in the forced "
                            "recovery of site {}",
                            name, site));
    error.hint = "Call setval() with a value beyond all that the sequence has handed out.";
    throw error;
  }
  const proto::SequenceOrigin& current = get_origin(*this, counter);
  const Wide step = get_step(*this, site, current, position);
  if (!is_cycling && step > get_last_step(*this, current)) {
    throw_error(error_code::sequence_generator_limit_exceeded,
                "nextval: reached {} value of sequence \"{}\" ({})",
                increment > 0 ? "maximum" : "minimum", name, increment > 0 ? max_value : min_value);
  }
  return get_step_value(*this, current, step);
}

std::uint64_t Sequence::find_position_after(SiteId site, const proto::CounterState& counter,
                                            std::int64_t value) const {
  const proto::SequenceOrigin& current = get_origin(*this, counter);
  if (increment > 0 ? value < current.value() : value > current.value()) return 0;
  const Wide last_step =
      std::min((Wide{value} - current.value()) / increment, get_last_step(*this, current));
  std::uint64_t low = 0;
  for (std::uint64_t high = std::uint64_t{1} << 63; low < high;) {
    const std::uint64_t middle = low + (high - low) / 2;
    if (get_step(*this, site, current, middle) <= last_step) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

proto::SequenceOrigin Sequence::find_last_value(
    const std::vector<proto::CounterState>& counters) const {
  proto::SequenceOrigin last = get_origin(*this, counters.front());
  const std::vector<SiteId> sites = get_counter_sites();
  Wide last_step = -1;
  for (std::size_t index = 0; index < sites.size(); ++index) {
    if (counters[index].position() == 0) continue;
    last_step =
        std::max(last_step, get_step(*this, sites[index], last, counters[index].position() - 1));
  }
  if (last_step < 0) return last;
  if (!is_cycling || has_suspended_counter(counters))
    last_step = std::min(last_step, get_last_step(*this, last));
  last.set_value(get_step_value(*this, last, last_step));
  last.set_is_called(true);
  return last;
}

bool has_suspended_counter(const std::vector<proto::CounterState>& counters) {
  return std::ranges::any_of(counters, [](const proto::CounterState& counter) {
    return counter.position() >= suspended_position;
  });
}

std::uint64_t count_remaining_values(const Sequence& sequence, SiteId site,
                                     const proto::CounterState& counter) {
  if (counter.position() >= suspended_position) return 0;
  if (sequence.is_cycling)
    return static_cast<std::uint64_t>(std::min<Wide>(count_values(sequence), INT64_MAX));
  const std::uint64_t end = sequence.find_position_after(
      site, counter, sequence.increment > 0 ? sequence.max_value : sequence.min_value);
  return end - std::min(end, counter.position());
}

Sequence resolve_site_count(Sequence sequence, SiteId site_count) {
  if (sequence.site_count == 0) sequence.site_count = site_count;
  return sequence;
}

std::string encode_sequence(const Sequence& sequence) {
  proto::Sequence encoded;
  encoded.set_format_version(sequence_format_version);
  encoded.set_id(sequence.id);
  encoded.set_name(sequence.name);
  encoded.set_type_oid(Type(sequence.type).get_oid());
  encoded.set_start(sequence.start);
  encoded.set_increment(sequence.increment);
  encoded.set_min_value(sequence.min_value);
  encoded.set_max_value(sequence.max_value);
  encoded.set_cache_size(sequence.cache_size);
  encoded.set_is_cycling(sequence.is_cycling);
  encoded.set_owner_table_id(sequence.owner_table_id);
  encoded.set_owner_column(sequence.owner_column);
  encoded.set_is_identity(sequence.is_identity);
  encoded.set_counter_key(sequence.counter_key);
  *encoded.mutable_origin() = sequence.origin;
  encoded.set_site_count(sequence.site_count);
  encoded.set_counter_sites(sequence.counter_sites.get_mask());
  encoded.set_block_size(sequence.block_size);
  encoded.set_database_id(static_cast<std::uint32_t>(sequence.database_id));
  return serialize_message(encoded);
}

std::uint64_t get_sequence_id(const Table& table, std::uint32_t column) {
  const std::uint64_t id = table.columns[column].sequence_id;
  return id != 0 ? id : table.id + column + 1;
}

SequenceSet::Pointer SequenceSet::find_by_name(std::string_view name) const {
  const auto entry = by_name_.find(name);
  return entry == by_name_.end() ? nullptr : entry->second;
}

SequenceSet::Pointer SequenceSet::find_by_id(std::uint64_t id) const {
  const auto entry = by_id_.find(id);
  return entry == by_id_.end() ? nullptr : entry->second;
}

Sequence decode_sequence(std::string_view row) {
  proto::Sequence encoded;
  if (!parse_message(row, encoded) || encoded.format_version() != sequence_format_version ||
      !find_type_by_oid(encoded.type_oid()) || encoded.increment() == 0 ||
      encoded.site_count() == 0 || encoded.block_size() == 0) {
    throw_malformed_encoding();
  }
  return {.id = encoded.id(),
          .name = encoded.name(),
          .type = *find_type_by_oid(encoded.type_oid()),
          .start = encoded.start(),
          .increment = encoded.increment(),
          .min_value = encoded.min_value(),
          .max_value = encoded.max_value(),
          .cache_size = encoded.cache_size(),
          .is_cycling = encoded.is_cycling(),
          .owner_table_id = encoded.owner_table_id(),
          .owner_column = encoded.owner_column(),
          .is_identity = encoded.is_identity(),
          .counter_key = encoded.counter_key(),
          .origin = encoded.origin(),
          .site_count = encoded.site_count(),
          .counter_sites = SiteSet::from_mask(encoded.counter_sites()),
          .block_size = encoded.block_size(),
          .defining_key = make_sequence_descriptor_key(encoded.id()),
          .defining_row = std::string(row),
          .database_id = DatabaseId{encoded.database_id()}};
}

void SequenceSet::add_implicit_sequences(const Table& table) {
  for (std::uint32_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    if (column.identity == Identity::none || column.sequence_id != 0) continue;
    Sequence sequence{.id = get_sequence_id(table, position),
                      .name = join_name(table.name, column.name, "seq"),
                      .type = column.type.id,
                      .max_value = get_integer_range(column.type.id).max,
                      .owner_table_id = table.id,
                      .owner_column = position,
                      .is_identity = true,
                      .counter_key = make_sequence_key(table.id, position),
                      .site_count = table.fixed_site == 0 ? SiteId{0} : SiteId{1},
                      .defining_key = make_table_version_key(table.id),
                      .defining_row = encode_version(table.version)};
    sequence.origin.set_value(1);
    sequence.origin.set_first_site(std::max<std::uint32_t>(table.fixed_site, 1));
    implicit_sequences_.insert_or_assign(sequence.id, std::make_shared<const Sequence>(sequence));
  }
}

void SequenceSet::name_implicit_sequences() {
  if (implicit_sequences_.empty()) return;
  by_name_.erase_if(
      [&](const auto& entry) { return implicit_sequences_.contains(entry.second->id); });
  std::vector<Pointer> duplicates;
  for (const auto& [id, sequence] : implicit_sequences_) {
    by_id_.insert_or_assign(id, sequence);
    if (by_name_.contains(sequence->name)) {
      duplicates.push_back(sequence);
    } else {
      by_name_.insert_or_assign(sequence->name, sequence);
    }
  }
  for (const Pointer& duplicate : duplicates) {
    Sequence sequence = *duplicate;
    const std::string prefix = sequence.name.substr(0, sequence.name.rfind('_'));
    for (int number = 1; by_name_.contains(sequence.name); ++number)
      sequence.name = join_name(prefix, "", fmt::format("seq{}", number));
    add_sequence(std::move(sequence));
  }
}

void SequenceSet::add_sequence(Sequence sequence) {
  const auto shared = std::make_shared<const Sequence>(std::move(sequence));
  by_id_.insert_or_assign(shared->id, shared);
  if (!by_name_.contains(shared->name)) by_name_.insert_or_assign(shared->name, shared);
}

void SequenceSet::remove_row(std::string_view key) {
  const auto is_defined = [key](const auto& entry) { return entry.second->defining_key == key; };
  by_id_.erase_if(is_defined);
  by_name_.erase_if(is_defined);
  implicit_sequences_.erase_if(is_defined);
}

}  // namespace interlock::sql
