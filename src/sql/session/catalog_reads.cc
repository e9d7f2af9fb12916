#include "sql/session/catalog_reads.h"

#include <algorithm>
#include <utility>

#include "sql/catalog/temporary_objects.h"
#include "sql/session/engine.h"
#include "sql/session/system_catalog.h"
#include "sql/system/system_functions.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_catalog_read_bytes = std::size_t{4} << 20;
constexpr std::size_t max_scope_count = 4096;
constexpr std::size_t max_listed_plan_count = 32;

std::string encode_call_result(const Value* result) {
  std::string encoded;
  if (result != nullptr) append_value(encoded, *result);
  return encoded;
}

}  // namespace

void CatalogReads::clear() {
  groups_.clear();
  byte_count_ = 0;
}

CatalogReads::Group* CatalogReads::find_group(const Scope& scope) {
  if (byte_count_ > max_catalog_read_bytes) return nullptr;
  if (!groups_.empty() && groups_.back().scope == scope) return &groups_.back();
  const auto has_scope = [&](const Group& group) {
    return group.scope->catalog == scope->catalog && group.scope->path == scope->path;
  };
  const auto group = std::ranges::find_if(groups_, has_scope);
  if (group != groups_.end()) return &*group;
  byte_count_ += max_catalog_read_bytes / max_scope_count;
  return &groups_.emplace_back(Group{scope});
}

void CatalogReads::add_names(const Scope& scope, std::shared_ptr<const PlanNames> names) {
  Group* group = find_group(scope);
  if (group == nullptr || std::ranges::count(group->plans, names) != 0) return;
  group->plans.push_back(std::move(names));
  if (group->plans.size() < max_listed_plan_count) return;
  for (const std::shared_ptr<const PlanNames>& plan : std::exchange(group->plans, {})) {
    for (const NameRead& read : plan->reads) {
      if (group->names.insert(read).second) byte_count_ += sizeof(read) + read.name.size();
    }
  }
}

void CatalogReads::add_unchecked_name(const Scope& scope, const NameRead& read) {
  Group* group = find_group(scope);
  if (group != nullptr && group->unchecked_names.insert(read).second)
    byte_count_ += sizeof(read) + read.name.size();
}

void CatalogReads::add_whole_catalog(const Scope& scope) {
  if (Group* group = find_group(scope)) group->has_whole_catalog = true;
}

void CatalogReads::add_call(const Scope& scope, const SystemFunction& function,
                            const Row& arguments, const Value* result) {
  Call call(&function, "", encode_call_result(result));
  append_row(std::get<1>(call), arguments);
  add_encoded_call(scope, std::move(call));
}

void CatalogReads::add_encoded_call(const Scope& scope, Call call) {
  Group* group = find_group(scope);
  if (group == nullptr) return;
  const std::size_t size = sizeof(call) + std::get<1>(call).size() + std::get<2>(call).size();
  if (group->calls.insert(std::move(call)).second) byte_count_ += size;
}

void CatalogReads::add_statement(const Scope& scope, std::string_view text) {
  Group* group = find_group(scope);
  if (group != nullptr && group->statements.emplace(text).second) byte_count_ += text.size();
}

void CatalogReads::merge(CatalogReads& other) {
  for (const Group& source : other.groups_) {
    if (source.has_whole_catalog) add_whole_catalog(source.scope);
    for (const NameRead& read : source.unchecked_names) add_unchecked_name(source.scope, read);
    for (const Call& call : source.calls) add_encoded_call(source.scope, call);
    for (const std::string& text : source.statements) add_statement(source.scope, text);
  }
  if (other.byte_count_ > max_catalog_read_bytes) byte_count_ = other.byte_count_;
  other.clear();
}

bool CatalogReads::holds_in(Engine& engine, const std::shared_ptr<const Catalog>& catalog) const {
  return std::ranges::all_of(groups_, [&](const Group& group) {
    const Catalog& before = *group.scope->catalog;
    if (before.get_version() == catalog->get_version()) return true;
    if (byte_count_ > max_catalog_read_bytes || group.has_whole_catalog) return false;
    const auto has_any_change = [&](const NameRead& read) {
      return compare_name(read, group.scope->path, before, *catalog) != NameChange::none;
    };
    const auto has_changed = [&](const NameRead& read) {
      return compare_name(read, group.scope->path, before, *catalog) == NameChange::meaning;
    };
    const auto has_changed_plan = [&](const std::shared_ptr<const PlanNames>& plan) {
      return std::ranges::any_of(plan->reads, has_changed);
    };
    const auto has_changed_statement = [&](const std::string& text) {
      return mentions_changed_name(text, before, *catalog);
    };
    return std::ranges::none_of(group.plans, has_changed_plan) &&
           std::ranges::none_of(group.names, has_changed) &&
           std::ranges::none_of(group.unchecked_names, has_any_change) &&
           std::ranges::none_of(group.statements, has_changed_statement) &&
           has_same_calls(group, engine, catalog);
  });
}

bool CatalogReads::has_same_calls(const Group& group, Engine& engine,
                                  const std::shared_ptr<const Catalog>& catalog) {
  if (group.calls.empty()) return true;
  const SessionPath& path = group.scope->path;
  std::shared_ptr<const Catalog> later = engine.search_path_cache.apply_search_path(
      catalog, path.setting, {path.role_name, path.administrator_name});
  if (const Catalog& earlier = *group.scope->catalog; earlier.has_temporary_objects()) {
    later = std::make_shared<const Catalog>(attach_temporary_objects(
        *later, {earlier.get_temporary_rows(),
                 std::make_shared<const Catalog>(earlier.remove_temporary_objects())}));
  }
  const CatalogSnapshot snapshot(later, *make_prepare_environment(nullptr).system_objects,
                                 engine.database_name);
  return std::ranges::all_of(group.calls, [&](const Call& call) {
    const auto& [function, encoded_arguments, encoded_result] = call;
    std::string_view input = encoded_arguments;
    Row arguments;
    consume_row(input, arguments);
    try {
      const Value result = function->call(snapshot, arguments);
      return encode_call_result(&result) == encoded_result;
    } catch (const Error&) {
      return encoded_result.empty();
    }
  });
}

}  // namespace interlock::sql
