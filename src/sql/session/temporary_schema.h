#pragma once

#include <cstdint>
#include <memory>

#include "sql/catalog/catalog.h"

namespace interlock::sql {

struct Engine;

// The committed temporary objects of one session; see sql/catalog/temporary_objects.h.
class TemporarySchema {
 public:
  TemporarySchema(Engine& engine, std::uint32_t process_id)
      : engine_(engine), process_id_(process_id) {}
  TemporarySchema(const TemporarySchema&) = delete;
  TemporarySchema& operator=(const TemporarySchema&) = delete;
  // Starts erasing the objects at the home site.
  ~TemporarySchema();

  // Returns `shared`, the engine's catalog, with the objects. The result changes only with it.
  const std::shared_ptr<const Catalog>& attach_objects(
      const std::shared_ptr<const Catalog>& shared) {
    if (catalog_ && shared != shared_catalog_) follow_catalog(shared);
    // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): `shared` belongs to the engine.
    return catalog_ ? catalog_ : shared;
  }

  // A transaction with `catalog` is about to commit. It may do so even if it reports an error.
  // The first such call with temporary objects also starts erasing those of sessions whose node has
  // failed, unless the engine has done so recently.
  void prepare_commit(const Catalog& catalog);
  void finish_commit(std::shared_ptr<const Catalog> catalog);

 private:
  void follow_catalog(const std::shared_ptr<const Catalog>& shared);

  Engine& engine_;
  const std::uint32_t process_id_;
  bool needs_cleanup_ = false;
  std::shared_ptr<const Catalog> catalog_;  // Null unless it has temporary objects.
  std::shared_ptr<const Catalog> shared_catalog_;
};

}  // namespace interlock::sql
