#include "sql/session/private_plans.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_private_plan_bytes = std::size_t{16} << 20;

}  // namespace

CachedStatement& PrivatePlans::get_copy(const CachedStatement& statement,
                                        const std::shared_ptr<const Catalog>& catalog) {
  const ParsedStatement& parsed = statement.get_parsed();
  const auto entry = copies_.find(parsed.node);
  if (catalog == catalog_ && entry != copies_.end() && entry->second->has_same_plans(statement))
    return *entry->second;
  if (catalog != catalog_ || is_too_large()) {
    copies_.clear();
    memory_.resize(0);
    catalog_ = catalog;
  }
  add_bytes(parsed.owned_bytes);
  return *(copies_[parsed.node] = statement.fix_parameter_types(statement.get_declared_types()));
}

// Plans can be made again, so they leave half of the budget to cursors and definitions.
bool PrivatePlans::is_too_large() const {
  return memory_.get_size() > max_private_plan_bytes ||
         budget_.get_used_bytes() > budget_.get_limit() / 2;
}

}  // namespace interlock::sql
