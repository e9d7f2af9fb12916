#include "sql/bind/scope_predictor.h"

#include <algorithm>
#include <utility>

#include "base/ascii.h"

namespace interlock::sql {
namespace {

std::optional<std::string> find_constant_text(const Expression& expression) {
  if (expression.kind != ExpressionKind::constant || expression.value.is_null())
    return std::nullopt;
  return expression.value.get_string();
}

}  // namespace

PathFrameId ScopePredictor::add_frame(PathFrame frame) {
  changes_.frames.push_back(std::move(frame));
  return changes_.frames.size() - 1;
}

std::optional<std::size_t> ScopePredictor::add_change(PathFrameId frame, const Expression& name,
                                                      const Expression& value) {
  std::optional<std::string> constant_search_path;
  if (const std::optional<std::string> text = find_constant_text(name)) {
    const std::string setting = to_lower_case(*text);
    if (setting == "search_path") {
      constant_search_path = find_constant_text(value);
    } else if (setting != "role" && setting != "session_authorization") {
      return std::nullopt;
    }
  }
  const std::size_t index = changes_.changes.size();
  changes_.changes.push_back(frame);
  if (!apply_observation({index})) {
    // A computed value often restores the initial one.
    for (;; frame = changes_.frames[frame].caller) {
      predictions_[frame] = {constant_search_path, true};
      if (frame == session_path_frame || changes_.frames[frame].is_restored) break;
    }
  }
  return index;
}

void ScopePredictor::bind_conditionally(absl::FunctionRef<void()> bind_body) {
  std::map<PathFrameId, Prediction> previous_predictions = predictions_;
  bind_body();
  for (auto& [frame, prediction] : predictions_) {
    if (prediction.is_uncertain) prediction.setting = previous_predictions[frame].setting;
  }
}

ScopePoint ScopePredictor::add_statement() {
  const ScopePoint point{changes_.changes.size(), ++statement_count_};
  apply_observation(point);
  return point;
}

bool ScopePredictor::apply_observation(ScopePoint point) {
  const auto entry = changes_.observed.find(point);
  if (entry == changes_.observed.end()) return false;
  for (const auto& [id, setting] : entry->second.search_paths) predictions_[id] = {setting};
  if (entry->second.role_schema) {
    role_schema_ = entry->second.role_schema;
    unusable_schemas_ = entry->second.unusable_schemas;
  }
  return true;
}

std::optional<std::string> ScopePredictor::get_setting(PathFrameId frame) const {
  const auto entry = predictions_.find(frame);
  if (entry != predictions_.end() && entry->second.setting) return entry->second.setting;
  if (frame == session_path_frame) return std::nullopt;
  return changes_.frames[frame].initial_setting;
}

std::optional<SearchPath> ScopePredictor::get_search_path(
    PathFrameId frame, const Catalog& catalog, const std::optional<std::string>& definer_role,
    bool is_filtered) const {
  std::optional<SearchPath> path;
  if (const std::optional<std::string> setting = get_setting(frame)) {
    RoleSchemas schemas = catalog.get_role_schemas();
    if (role_schema_) schemas.current_role = *role_schema_;
    path = catalog.resolve_search_path(*setting, get_role_schema(schemas, definer_role));
    if (is_filtered && definer_role) {
      remove_unusable_schemas(catalog, *definer_role, *path);
    } else if (is_filtered) {
      const auto& unusable = role_schema_ ? unusable_schemas_ : schemas.unusable_schemas;
      std::erase_if(*path, [&](const std::string& schema) {
        return std::ranges::count(unusable, schema) != 0;
      });
    }
  }
  const auto entry = predictions_.find(frame);
  if (entry == predictions_.end() || !entry->second.is_uncertain) return path;
  // Any object of the right name lets binding go on. No statement runs with it unverified.
  if (!path) path = catalog.get_search_path();
  path->emplace_back(public_schema);
  path->insert(path->end(), catalog.get_schemas().begin(), catalog.get_schemas().end());
  return path;
}

}  // namespace interlock::sql
