#include "sql/session/name_lookups.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.h"
#include "sql/session/catalog_tables.h"
#include "sql/session/session.h"
#include "sql/system/system_functions.h"

namespace interlock::sql {
namespace {

bool has_stable_catalog(TransactionState& transaction) {
  return transaction.get_catalog() || transaction.get_read_catalog() ||
         transaction.get_pinned_catalog();
}

[[noreturn]] void throw_outdated_lookup() {
  throw Error(error_code::stale_catalog, "an object was created or dropped during the statement");
}

}  // namespace

Task<Value> NameLookups::record_lookup(Session& session, std::string function_name,
                                       std::string name, Task<Value> call, bool follows_round) {
  if (has_stable_catalog(session.get_transaction())) co_return co_await call;
  if (follows_round && is_empty()) co_await session.confirm_catalog();
  Value result = co_await call;
  const Catalog& catalog = get_catalog_snapshot(session).get_catalog();
  versions_.insert(catalog.get_version());
  if (byte_count_ <= max_byte_count) {
    const std::size_t size = sizeof(Lookup) + name.size();
    Lookup lookup(std::move(function_name), std::move(name), !result.is_null());
    if (lookups_[catalog.get_search_path()].insert(std::move(lookup)).second) byte_count_ += size;
  }
  co_return result;
}

Task<> NameLookups::validate_lookups(Session& session) const {
  co_await session.confirm_catalog();
  const std::shared_ptr<const Catalog> current = session.get_catalog();
  if (versions_ == std::set{current->get_version()} && !session.is_catalog_in_doubt()) co_return;
  if (byte_count_ > max_byte_count) throw_outdated_lookup();
  for (const auto& [path, lookups] : lookups_) {
    const auto snapshot = make_catalog_snapshot(session, *current, path);
    for (const auto& [function_name, name, was_found] : lookups) {
      const auto function =
          std::ranges::find(get_system_functions(), function_name, &SystemFunction::name);
      if (function->call(*snapshot, {Value(name)}).is_null() == was_found) throw_outdated_lookup();
    }
  }
}

}  // namespace interlock::sql
