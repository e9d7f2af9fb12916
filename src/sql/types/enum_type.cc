#include "sql/types/enum_type.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>

#include "base/error.h"

namespace interlock::sql {
namespace {

struct Entry {
  const EnumType* definition = nullptr;
  std::string array_name;
  std::array<TypeInfo, 2> infos{};  // Of the enum and of its array.
};

// Entries never move, and whoever has an id has synchronized with its creation, so reading needs no
// lock.
struct Registry {
  static constexpr std::size_t block_size = 1024;

  std::mutex mutex;
  std::map<EnumType, TypeId> ids;
  std::array<std::unique_ptr<std::array<Entry, block_size>>, block_size> blocks;
};

Registry& get_registry() {
  static auto* registry = new Registry;
  return *registry;
}

constexpr auto first_id = static_cast<std::uint32_t>(TypeId::first_user_type);

Entry& get_entry(TypeId id) {
  const std::size_t index = (static_cast<std::uint32_t>(id) - first_id) / 2;
  return (*get_registry().blocks.at(index / Registry::block_size))[index % Registry::block_size];
}

}  // namespace

Value EnumType::parse_label(std::string_view label) const {
  const auto match = std::ranges::find(labels, label);
  if (match != labels.end()) return Value(values[match - labels.begin()]);
  throw_error(error_code::invalid_text_representation, "invalid input value for enum {}: \"{}\"",
              name, label);
}

const std::string& EnumType::get_label(const Value& value) const {
  const auto match = std::ranges::lower_bound(values, value.get_integer());
  if (match != values.end() && *match == value.get_integer()) return labels[match - values.begin()];
  throw_error(error_code::data_corrupted, "enum {} has no value {}", name, value.get_integer());
}

TypeId intern_enum_type(EnumType definition) {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  if (const auto known = registry.ids.find(definition); known != registry.ids.end())
    return known->second;
  const std::size_t index = registry.ids.size();
  if (index / Registry::block_size == registry.blocks.size()) {
    throw_error(error_code::program_limit_exceeded,
                "the node has seen {} enum definitions, and must restart", index);
  }
  auto& block = registry.blocks[index / Registry::block_size];
  if (!block) block = std::make_unique<std::array<Entry, Registry::block_size>>();
  const auto id = static_cast<TypeId>(first_id + 2 * index);
  Entry& entry = get_entry(id);
  entry.definition = &registry.ids.emplace(std::move(definition), id).first->first;
  const std::string& name = entry.definition->name;
  entry.array_name = name + "[]";
  entry.infos[0] = {id, name, name, 4, TypeCategory::enumeration};
  entry.infos[1] = {
      get_array_type(id), entry.array_name, entry.array_name, -1, TypeCategory::array, id};
  return id;
}

const EnumType& get_enum_type(TypeId id) { return *get_entry(id).definition; }

const TypeInfo& get_user_type_info(TypeId id) {
  return get_entry(id).infos[static_cast<std::uint32_t>(id) % 2];
}

}  // namespace interlock::sql
