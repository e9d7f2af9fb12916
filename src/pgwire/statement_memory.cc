// The methods of CommandProcessor that account for the memory of statements and portals.

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "kv/query_meter.h"
#include "pgwire/command_processor.h"
#include "pgwire/connection_memory.h"
#include "sql/parse/parse_tree.h"

namespace interlock::pgwire {

MemoryReservation CommandProcessor::reserve_named_object(std::size_t byte_count) {
  MemoryReservation memory(named_object_memory_);
  if (memory.try_resize(byte_count)) return memory;
  throw_error(error_code::program_limit_exceeded,
              "the prepared statements and portals of a connection can use at most {} MiB",
              named_object_memory_.get_limit() >> 20);
}

MemoryReservation CommandProcessor::reserve_node_memory(std::string_view subject,
                                                        std::size_t byte_count,
                                                        bool is_named) const {
  MemoryBudget& budget = stream_.get_memory_budget();
  if (!can_take_memory(budget, is_named ? named_object_memory_.get_used_bytes() : 0, byte_count,
                       true))
    throw make_connection_memory_error(budget, subject, byte_count);
  MemoryReservation memory(budget);
  memory.resize(byte_count);
  return memory;
}

void CommandProcessor::reserve_statement(PreparedStatement& prepared, bool is_named) {
  sql::CachedStatement& statement = *prepared.statement;
  const sql::ParsedStatement& parsed = statement.get_parsed();
  const std::size_t plan_bytes = statement.get_plan_bytes();
  if (!is_named && parsed.owned_bytes + plan_bytes <= guaranteed_connection_bytes) {
    prepared.node_memory.reset();
    prepared.node_tree_memory.reset();
    return;
  }
  // The node's budget counts each plan and each tree once, however many statements keep it.
  const auto* tree = static_cast<const sql::ParseTree*>(parsed.owner.get());
  std::shared_ptr<MemoryReservation> plan_memory = statement.get_shared_memory().lock();
  std::shared_ptr<MemoryReservation> tree_memory =
      tree != nullptr ? tree->shared_memory.lock() : nullptr;
  const bool is_new_tree = tree != nullptr && !tree_memory;
  if (!plan_memory || is_new_tree) {
    MemoryReservation added = reserve_node_memory(
        "the statement", (plan_memory ? 0 : plan_bytes) + (is_new_tree ? parsed.owned_bytes : 0),
        is_named);
    const auto split_off = [&](std::size_t byte_count) {
      auto part = std::make_shared<MemoryReservation>(stream_.get_memory_budget());
      part->resize(byte_count);
      added.resize(added.get_size() - byte_count);
      return part;
    };
    if (!plan_memory) statement.get_shared_memory() = plan_memory = split_off(plan_bytes);
    if (is_new_tree) tree->shared_memory = tree_memory = split_off(parsed.owned_bytes);
  }
  if (is_named) {
    const std::size_t own_tree_bytes =
        parsed.owned_bytes * parsed.text.size() / std::max<std::size_t>(parsed.query.size(), 1);
    if (!prepared.script_memory && own_tree_bytes != parsed.owned_bytes)
      prepared.script_memory = reserve_script(tree, parsed.owned_bytes - own_tree_bytes);
    if (!prepared.memory || prepared.memory->get_size() < own_tree_bytes + plan_bytes)
      prepared.memory = reserve_named_object(own_tree_bytes + plan_bytes);
  }
  prepared.node_memory = std::move(plan_memory);
  prepared.node_tree_memory = std::move(tree_memory);
}

std::shared_ptr<MemoryReservation> CommandProcessor::reserve_script(const void* tree,
                                                                    std::size_t byte_count) {
  if (const auto entry = script_reservations_.find(tree); entry != script_reservations_.end())
    return entry->second.lock();
  std::shared_ptr<MemoryReservation> memory(new MemoryReservation(reserve_named_object(byte_count)),
                                            [this, tree](MemoryReservation* released) {
                                              script_reservations_.erase(tree);
                                              delete released;
                                            });
  script_reservations_.emplace(tree, memory);
  return memory;
}

void CommandProcessor::reserve_portal(Portal& portal, bool is_named) {
  // A named portal keeps even an unnamed statement.
  if (is_named && !portal.prepared->memory) reserve_statement(*portal.prepared, true);
  const std::size_t byte_count = sql::estimate_row_bytes(portal.parameters);
  if (!is_named && byte_count <= guaranteed_connection_bytes) return;
  portal.node_memory = reserve_node_memory("the portal", byte_count, is_named);
  if (is_named) portal.memory = reserve_named_object(byte_count);
}

void CommandProcessor::run_with_batch_memory(absl::FunctionRef<void()> work) {
  const std::size_t byte_count = kv::QueryMeter::measure_retained_bytes(work);
  batch_byte_count_ += byte_count;
  if (batch_byte_count_ <= guaranteed_connection_bytes) return;
  const MemoryBudget& budget = stream_.get_memory_budget();
  const std::size_t held_bytes = batch_memory_.get_size();
  if (!can_take_memory(budget, held_bytes, batch_byte_count_ - held_bytes, true))
    throw make_connection_memory_error(budget, "the query", batch_byte_count_);
  batch_memory_.resize(batch_byte_count_);
}

void CommandProcessor::release_batch_memory() {
  batch_byte_count_ = 0;
  batch_memory_.resize(0);
  if (deferred_output_.capacity() > guaranteed_connection_bytes) deferred_output_.shrink_to_fit();
  if (deferred_notices_.capacity() > guaranteed_connection_bytes) deferred_notices_.shrink_to_fit();
  if (const auto& portal = portals_.find(""); portal && !is_open(*portal)) {
    portals_.assign("", nullptr);
    portals_.commit();
  }
  // Idle connections of a pool must not fill the budget with statements that no client will bind
  // again. revalidate_statement() parses the text if one does.
  const MemoryBudget& budget = stream_.get_memory_budget();
  const std::shared_ptr<PreparedStatement>& unnamed = statements_.find("");
  if (!unnamed || !unnamed->plan || !unnamed->node_memory || unnamed->source ||
      !unnamed->time_zone || unnamed.use_count() != 1 ||
      budget.get_used_bytes() < budget.get_limit() / 4) {
    return;
  }
  unnamed->source =
      std::make_unique<StatementSource>(std::string(unnamed->statement->get_parsed().query),
                                        unnamed->statement->get_declared_types());
  unnamed->plan = sql::make_description_only(unnamed->get_description());
  unnamed->statement.reset();
  unnamed->memory.reset();
  unnamed->script_memory.reset();
  unnamed->node_tree_memory.reset();
  unnamed->node_memory = std::make_shared<MemoryReservation>(stream_.get_memory_budget());
  unnamed->node_memory->resize(unnamed->source->text.size());
}

}  // namespace interlock::pgwire
