#include "sql/types/jsonb_document.h"

#include <absl/container/flat_hash_map.h>

namespace interlock::sql {
namespace {

constexpr std::size_t min_indexed_bytes = 512;
constexpr int max_unindexed_search_count = 8;
// Each level holds another copy of the text.
constexpr int max_shared_member_depth = 3;

}  // namespace

struct JsonbDocument::Index {
  std::vector<JsonMember> members;
  absl::flat_hash_map<const char*, Value> large_members;  // By the start of their text.
};

JsonbDocument::JsonbDocument(std::string text) : text_(std::move(text)) {}

JsonbDocument::~JsonbDocument() { delete index_.load(); }

const std::vector<JsonMember>* JsonbDocument::find_indexed_members() const {
  if (const Index* index = index_.load()) return &index->members;
  // Exactly one caller builds the index. Others scan the text meanwhile.
  if (text_.size() < min_indexed_bytes || search_count_++ != max_unindexed_search_count)
    return nullptr;
  auto index = std::make_unique<Index>(JsonView(text_).list_members());
  for (const JsonMember& member : index->members) {
    const std::string_view text = member.value.get_text();
    if (text.size() < min_indexed_bytes || depth_ == max_shared_member_depth) continue;
    const Value& value = index->large_members[text.data()] = Value(Jsonb{std::string(text)});
    value.get_document().depth_ = depth_ + 1;
  }
  index_ = index.release();
  return &index_.load()->members;
}

Value JsonbDocument::extract_part(JsonView part) const {
  if (const Index* index = index_.load()) {
    const auto member = index->large_members.find(part.get_text().data());
    if (member != index->large_members.end()) return member->second;
  }
  return Value(Jsonb{std::string(part.get_text())});
}

}  // namespace interlock::sql
