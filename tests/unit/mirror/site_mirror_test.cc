// A mirror on the real row store, against a model of its source.
#include "mirror/site_mirror.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "kv/write_batch.h"
#include "proto/records.pb.h"
#include "site/copy_server.h"
#include "storage/runs/run_store.h"
#include "support/memory_row_store.h"
#include "unit/storage/storage_fixture.h"

namespace interlock::mirror {
namespace {

using Rows = std::vector<std::pair<std::string, std::string>>;

constexpr SiteId source_site = 2;
constexpr std::uint64_t first_key_space = std::uint64_t{2} << 56;
constexpr std::uint64_t key_count = 2000;

std::string make_key(std::uint64_t key_space, std::uint64_t number) {
  return kv::encode_key_space(key_space) + fmt::format("{:06}", number);
}

Rows scan_rows(const kv::RowReader& reader, std::uint64_t key_space, kv::ScanOrder order) {
  Rows rows;
  reader.scan_rows(kv::get_key_space_range(key_space), order,
                   [&](std::string_view key, std::string_view row) {
                     rows.emplace_back(key, row);
                     return true;
                   });
  return rows;
}

// Acts as the mirror's node and as its source.
class SiteMirrorTest : public storage::StorageFixture, public MirrorEnvironment {
 public:
  void post_task(std::function<void()> task) override { task(); }
  TimePoint get_time() const override { return {}; }
  void log_event(std::string_view) override {}
  void relay_batch(NodeId, const proto::ChangeBatch&) override {}
  void discard_store(SiteId) override { is_discarded_ = true; }
  bool is_store_discarded(SiteId) const override { return is_discarded_; }

  std::shared_ptr<kv::MirrorStore> open_store(SiteId, bool) override {
    if (!store_) {
      store_ = storage::open_run_store(directory / "mirror", {.memory_bytes = 32 << 20},
                                       get_post_function());
    }
    return store_;
  }

  void send_stream_message(NodeAddress, proto::StreamMessage message) override {
    if (message.has_copy_request()) {
      copy_request_ = message.copy_request();
    } else if (message.subscription().subscription_id() != subscription_.subscription_id()) {
      subscription_ = message.subscription();
      batch_count_ = 0;
      start_index_ = log_.size();
      sent_index_ = subscription_.position().index();
      if (sent_index_ == 0) sent_index_ = log_.size();
    }
  }

 protected:
  void restart_mirror() {
    views_.publish_view(source_site, {});
    mirror_.reset();
    store_.reset();
    mirror_.emplace(source_site, options_, views_, *this, id_random_);
    configure_mirror();
  }

  void configure_mirror() {
    mirror_->configure_mirror({.key_spaces = key_spaces, .source_nodes = {0, 0, 1}});
  }

  void commit_writes(const std::string& writes) { log_.push_back(writes); }

  // The batch is empty if the mirror has the whole log.
  void deliver_batch() {
    proto::StreamMessage message;
    proto::ChangeBatch& batch = *message.mutable_batch();
    if (start_index_ == sent_index_) {
      start_index_.reset();
      batch.set_kind(proto::ChangeBatch::LAST_PREPARES);
      batch.set_has_gap(subscription_.position().index() == 0);
    } else if (sent_index_ < log_.size()) {
      proto::EntryPayload entry;
      proto::CommitRecord& commit = *entry.add_records()->mutable_commit();
      kv::visit_writes(log_[sent_index_++], [&](const kv::Write& write) {
        if (kv::covers_keys(key_spaces, write.key))
          kv::append_write(*commit.mutable_writes(), write);
      });
      commit.set_transaction_id(sent_index_);
      commit.set_timestamp(sent_index_);
      if (!commit.writes().empty()) batch.set_entry(serialize_message(entry));
    }
    batch.set_subscription_id(subscription_.subscription_id());
    batch.set_sequence(++batch_count_);
    batch.set_max_timestamp(sent_index_);
    batch.set_log_bytes(batch.entry().size());
    batch.mutable_position()->set_index(sent_index_);
    mirror_->receive_message(message);
  }

  // Delivers the page that the previous call has read, or else reads the requested one.
  void advance_copy() {
    if (auto message = std::exchange(copy_reply_, std::nullopt)) {
      mirror_->receive_message(*message);
    } else if (const auto request = std::exchange(copy_request_, std::nullopt)) {
      proto::CopyReply& reply = *copy_reply_.emplace().mutable_copy_reply();
      // Most pages are as old as the request allows, like those of an earlier reader.
      const std::size_t index = id_random_.draw_chance(0.9) ? request->min_index() : log_.size();
      while (page_index_ < index) page_rows_.apply_writes(log_[page_index_++]);
      site::copy_rows(page_rows_, *request, {}, reply);
      reply.set_request_id(request->request_id());
      reply.set_max_index(page_index_);
    }
  }

  void run_store_callbacks() { wait_for_callback(get_post_function()); }

  kv::KeySpaceSet get_ready_key_spaces() const {
    const MirrorStatus status = views_.get_status(source_site);
    return status.is_ready() ? *status.ready_key_spaces : kv::KeySpaceSet();
  }

  void finish_copy() {
    while (start_index_ || sent_index_ < log_.size() || get_ready_key_spaces() != key_spaces) {
      deliver_batch();
      run_store_callbacks();
      configure_mirror();
      advance_copy();
    }
  }

  void check_ready_rows() {
    Random random(sent_index_);
    for (const std::uint64_t key_space : get_ready_key_spaces()) {
      while (expected_index_ < sent_index_) expected_rows_.apply_writes(log_[expected_index_++]);
      const std::vector<std::shared_ptr<const kv::RowReader>> readers = {store_,
                                                                         store_->pin_rows()};
      for (const auto& reader : readers) {
        for (const kv::ScanOrder order : {kv::ScanOrder::ascending, kv::ScanOrder::descending}) {
          ASSERT_TRUE(scan_rows(*reader, key_space, order) ==
                      scan_rows(expected_rows_, key_space, order));
        }
        for (int count = 0; count < 100; ++count) {
          const std::string key = make_key(key_space, random.draw_below(key_count));
          std::string row;
          std::string expected_row;
          const bool is_present = expected_rows_.read_row(key, expected_row);
          ASSERT_EQ(reader->read_row(key, row), is_present);
          ASSERT_TRUE(!is_present || row == expected_row);
        }
      }
    }
  }

  kv::KeySpaceSet key_spaces = {first_key_space};

 private:
  const MirrorOptions options_{
      .own_site = 1, .checkpoint_log_bytes = 4 << 20, .max_copy_bytes = 1 << 20};
  MirrorSet views_{1, {1, 2}};
  Random id_random_{1};
  std::shared_ptr<kv::MirrorStore> store_;
  bool is_discarded_ = false;
  std::optional<SiteMirror> mirror_;

  std::vector<std::string> log_ = {""};  // The write batch of each entry.
  support::RowContents empty_disk_;
  support::DiskEnvironment disk_environment_{nullptr, nullptr, id_random_};
  support::MemoryRowStore page_rows_{empty_disk_, disk_environment_};  // As of page_index_.
  std::size_t page_index_ = 0;
  support::MemoryRowStore expected_rows_{empty_disk_, disk_environment_};  // As of expected_index_.
  std::size_t expected_index_ = 0;

  proto::Subscription subscription_;
  std::uint64_t batch_count_ = 0;
  std::optional<std::size_t> start_index_;  // Until the start point is sent.
  std::size_t sent_index_ = 0;
  std::optional<proto::CopyRequest> copy_request_;
  std::optional<proto::StreamMessage> copy_reply_;
};

// Returns a commit of over 1 MiB, a run of deletions, an erased range, or a few scattered writes.
std::string draw_writes(Random& random) {
  const std::uint64_t key_space = first_key_space + (random.draw_chance(0.8) ? 1 : 0);
  const std::uint64_t first = random.draw_chance(0.3) ? 0 : random.draw_below(key_count);
  const auto byte = static_cast<char>(random.draw_bits());
  std::string writes;
  if (random.draw_chance(0.12)) {
    for (std::uint64_t number = first; number < first + 1000; ++number) {
      kv::append_write(writes, {kv::WriteKind::put, make_key(key_space, number % key_count),
                                std::string(1100, byte)});
    }
  } else if (random.draw_chance(0.1)) {
    for (std::uint64_t number = first; number < first + 400; ++number) {
      kv::append_write(writes, {kv::WriteKind::erase, make_key(key_space, number)});
    }
  } else if (random.draw_chance(0.03)) {
    kv::append_write(writes, {kv::WriteKind::erase_range, make_key(key_space, first),
                              make_key(key_space, first + 400)});
  } else {
    for (int count = 0; count < 20; ++count) {
      const std::string key = make_key(key_space, random.draw_below(key_count));
      const std::string row(random.draw_below(3) * 20, byte);
      kv::append_write(writes, {row.empty() ? kv::WriteKind::erase : kv::WriteKind::put, key, row});
    }
  }
  return writes;
}

class SeededSiteMirrorTest : public SiteMirrorTest, public testing::WithParamInterface<int> {};

TEST_P(SeededSiteMirrorTest, ReadyKeySpacesMatchTheSource) {
  Random random(GetParam());
  restart_mirror();
  for (int step = 1; step <= 900; ++step) {
    const std::uint64_t action = random.draw_below(100);
    if (action < 25) {
      commit_writes(draw_writes(random));
    } else if (action < 60) {
      deliver_batch();
    } else if (action < 80) {
      advance_copy();
    } else if (action < 92) {
      run_store_callbacks();
    } else if (action < 97) {
      ASSERT_NO_FATAL_FAILURE(check_ready_rows()) << "step=" << step;
    } else if (action < 98 && random.draw_chance(0.3)) {
      if (key_spaces.erase(first_key_space + 1) == 0) key_spaces.insert(first_key_space + 1);
      configure_mirror();
    } else if (random.draw_chance(0.3)) {
      restart_mirror();
    }
    if (step % 100 != 0) continue;
    finish_copy();
    ASSERT_NO_FATAL_FAILURE(check_ready_rows()) << "step=" << step;
    // The next steps run during a copy, over the erased rows of the previous one.
    key_spaces.erase(first_key_space + 1);
    configure_mirror();
    key_spaces.insert(first_key_space + 1);
    configure_mirror();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededSiteMirrorTest, testing::Range(1, 5));

TEST_F(SiteMirrorTest, DeletionBeforeACopyDoesNotHideItsRow) {
  const std::uint64_t key_space = first_key_space + 1;
  const auto commit_write = [&](kv::WriteKind kind, std::string_view row) {
    std::string writes;
    kv::append_write(writes, {kind, make_key(key_space, 1), row});
    commit_writes(writes);
    finish_copy();
  };
  key_spaces.insert(key_space);
  restart_mirror();
  commit_write(kv::WriteKind::put, "first");
  commit_write(kv::WriteKind::erase, "");
  key_spaces.erase(key_space);
  configure_mirror();
  commit_write(kv::WriteKind::put, "second");
  key_spaces.insert(key_space);
  configure_mirror();
  finish_copy();
  check_ready_rows();
}

TEST_F(SiteMirrorTest, DiscardsTheStoreOfAnEarlierRelease) {
  proto::MirrorState state;
  state.set_format_version(1);
  state.add_copies()->set_key_space(first_key_space);
  wait_for_callback([&](const auto& on_done) {
    open_store(source_site, true)->save_checkpoint({1, 1, serialize_message(state)}, on_done);
  });
  restart_mirror();
  EXPECT_TRUE(is_store_discarded(source_site));
}

}  // namespace
}  // namespace interlock::mirror
