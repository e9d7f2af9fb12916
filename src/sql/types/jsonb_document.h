#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "sql/types/json.h"
#include "sql/types/value.h"

namespace interlock::sql {

// The text of a jsonb value, which all copies of that value share. Thread-safe.
//
// Finding a member scans the text. A large document that is searched repeatedly, as by a loop over
// its elements, builds an index of its members instead.
class JsonbDocument {
 public:
  explicit JsonbDocument(std::string text);
  ~JsonbDocument();

  const std::string& get_text() const { return text_; }

  // Returns JsonView::list_members() if the document is worth an index by now, otherwise nullptr.
  const std::vector<JsonMember>* find_indexed_members() const;
  // Returns `part`, a view into the text, as a jsonb. A large member of an indexed document is the
  // same value each time, so it can have its own index.
  Value extract_part(JsonView part) const;

 private:
  struct Index;

  std::string text_;
  mutable std::atomic<int> search_count_ = 0;
  mutable std::atomic<int> depth_ = 0;  // The number of indexes that own it, directly or not.
  mutable std::atomic<const Index*> index_ = nullptr;  // Owned.
};

}  // namespace interlock::sql
