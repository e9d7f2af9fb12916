#include "support/memory_mirror_store.h"

#include "kv/write_batch.h"

namespace interlock::support {

void MemoryMirrorStore::apply_writes(std::string batch) {
  kv::visit_stored_writes(batch, [this](const kv::Write& write) {
    if (write.kind == kv::WriteKind::erase && (is_loading_ || random_.draw_chance(0.5)))
      erased_keys_.emplace(write.key);
    if (write.kind != kv::WriteKind::erase_range || write.key >= write.value) return;
    add_pages(pending_pages_.size());
    erased_keys_.erase(erased_keys_.lower_bound(write.key), erased_keys_.lower_bound(write.value));
  });
  rows_.apply_writes(std::move(batch));
}

void MemoryMirrorStore::save_checkpoint(kv::Checkpoint checkpoint,
                                        std::function<void()> on_durable) {
  add_pages(pending_pages_.size());
  rows_.save_checkpoint(std::move(checkpoint), std::move(on_durable));
}

void MemoryMirrorStore::set_loading(bool is_loading) {
  is_loading_ = is_loading;
  if (is_loading) return;
  add_pages(pending_pages_.size());
  if (random_.draw_chance(0.5)) erased_keys_.clear();
}

void MemoryMirrorStore::load_rows(std::string batch, std::function<void()> on_loaded) {
  pending_pages_.push_back(std::move(batch));
  load_queue_.add_operation(
      [this] {
        add_pages(1);
        pending_pages_.pop_front();
      },
      std::move(on_loaded));
}

void MemoryMirrorStore::add_pages(std::size_t page_count) {
  for (std::size_t index = 0; index < page_count; ++index) {
    std::string puts;
    kv::visit_writes(std::exchange(pending_pages_[index], {}), [&](const kv::Write& write) {
      if (!get_rows().contains(write.key) && !erased_keys_.contains(write.key))
        kv::append_write(puts, write);
    });
    if (!puts.empty()) rows_.apply_writes(std::move(puts));
  }
}

}  // namespace interlock::support
