#pragma once

#include <functional>
#include <string>

#include "kv/row_store.h"

namespace interlock::kv {

// A node's copy of another site's rows. Its owner is the mirrors' thread.
class MirrorStore : public WritableRows {
 public:
  // While this is true, the store remembers each erased key, so that load_rows() cannot bring its
  // row back. Otherwise it may. An erased range is not remembered, and neither are the keys that
  // were erased in it before. It is false in a store that was just opened.
  virtual void set_loading(bool is_loading) = 0;
  // Adds the ascending puts of `batch` as if they preceded all writes, earlier ones too, except
  // that only a later erase_range affects them. No other loaded row is within their range. They
  // are readable when `on_loaded` runs, and part of any later checkpoint.
  virtual void load_rows(std::string batch, std::function<void()> on_loaded) = 0;
};

}  // namespace interlock::kv
