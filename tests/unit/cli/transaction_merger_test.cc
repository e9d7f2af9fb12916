#include "cli/changes/transaction_merger.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "base/serialization.h"
#include "kv/write_batch.h"
#include "sql/execute/column_update.h"

namespace interlock::cli {
namespace {

constexpr int entry_count = 400;
constexpr std::uint64_t entry_interval_us = 100'000;

using RowsByKey = std::map<std::string, std::string>;
using RowsByStamp = std::map<kv::CommitStamp, RowsByKey>;

std::string encode_integer(std::int64_t number) {
  std::string encoded;
  sql::append_value(encoded, sql::Value(number));
  return encoded;
}

// One site's log. Its transactions add to column 0 and assign column 1 of three rows, and some
// stay in doubt for tens of entries.
class RandomLog {
 public:
  explicit RandomLog(std::uint64_t seed) : generator_(seed) {
    for (int index = 0; index < entry_count || !decisions_.empty(); ++index) {
      const std::uint64_t clock = (index + 1) * entry_interval_us;
      proto::EntryPayload entry;
      entry.set_format_version(3);
      entry.set_closed_timestamp(clock);
      while (auto decision = decisions_.extract(index)) add_decision(decision.mapped(), entry);
      if (index < entry_count) add_transaction(index, clock, entry);
      payloads_.push_back(serialize_message(entry));
    }
  }

  proto::LogPage read_page(const proto::LogPosition& position) {
    proto::LogPage page;
    *page.mutable_start() = position;
    const std::size_t end = std::min(position.index() + 1 + generator_() % 9, payloads_.size());
    for (std::size_t index = position.index(); index < end; ++index) {
      proto::LogPage::Entry& entry = *page.add_entries();
      entry.mutable_position()->set_index(index + 1);
      entry.set_payload(payloads_[index]);
    }
    return page;
  }

  RowsByStamp run_serially() const {
    RowsByKey rows;
    RowsByStamp results;
    for (const auto& [stamp, writes] : commits_) {
      kv::visit_writes(
          resolve_updates(rows, writes, stamp), [&, &stamp = stamp](const auto& write) {
            results[stamp].emplace(write.key, sql::skip_stamps(kv::get_updated_row(write)));
          });
    }
    return results;
  }

 private:
  static std::string resolve_updates(RowsByKey& rows, std::string_view writes,
                                     const kv::CommitStamp& stamp) {
    std::string updated_rows;
    kv::visit_writes(writes, [&](const kv::Write& update) {
      std::string& row =
          rows.emplace(update.key, encode_integer(0) + encode_integer(0)).first->second;
      const std::string previous_row = row;
      sql::apply_column_update(row, update.value, stamp);
      kv::append_updated_row(updated_rows, update.key, previous_row, row);
    });
    return updated_rows;
  }

  void add_decision(const kv::CommitStamp& stamp, proto::EntryPayload& entry) {
    proto::DecisionRecord& decision = *entry.add_records()->mutable_decision();
    decision.set_transaction_id(to_integer(stamp.id));
    if (generator_() % 5 == 0) {
      commits_.erase(stamp);
      return;
    }
    decision.set_is_committed(true);
    decision.set_timestamp(stamp.timestamp);
    decision.set_counter_writes(resolve_updates(rows_, commits_[stamp], stamp));
  }

  void add_transaction(int index, std::uint64_t clock, proto::EntryPayload& entry) {
    using enum kv::ColumnChange::Kind;
    std::string writes;
    for (const char* key : {"a", "b", "c"}) {
      std::string update;
      if (generator_() % 3 == 0) kv::append_column_change(update, {add, 0, {}, index + 1});
      if (generator_() % 3 == 0)
        kv::append_column_change(update, {assign, 1, encode_integer(index)});
      if (!update.empty()) kv::append_write(writes, {kv::WriteKind::update, key, update});
    }
    if (writes.empty()) return;
    kv::CommitStamp stamp{clock, TransactionId{clock}};
    if (generator_() % 3 == 0) {
      proto::CommitRecord& commit = *entry.add_records()->mutable_commit();
      commit.set_transaction_id(to_integer(stamp.id));
      commit.set_timestamp(clock);
      commit.set_writes(writes + resolve_updates(rows_, writes, stamp));
    } else {
      proto::PrepareRecord& prepare = *entry.add_records()->mutable_prepare();
      prepare.set_transaction_id(to_integer(stamp.id));
      prepare.set_vote_time(clock);
      prepare.set_writes(writes);
      const std::uint64_t delay = 1 + generator_() % (generator_() % 20 == 0 ? 80 : 6);
      stamp.timestamp += 1 + generator_() % (delay * entry_interval_us - 1);
      decisions_.emplace(index + delay, stamp);
    }
    commits_[stamp] = writes;
  }

  std::mt19937_64 generator_;
  std::vector<std::string> payloads_;
  std::multimap<int, kv::CommitStamp> decisions_;  // By the index of their entry.
  std::map<kv::CommitStamp, std::string> commits_;
  RowsByKey rows_;  // In log order.
};

TEST(TransactionMerger, GivesTheRowsOfASerialRunThroughResumptionsAndSearches) {
  int rewind_count = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    RandomLog log(seed);
    const RowsByStamp expected = log.run_serially();
    std::mt19937_64 generator(seed);
    proto::ChangeCursor cursor;
    cursor.add_positions();
    std::optional<TransactionMerger> merger;
    for (const auto& [stamp, expected_rows] : expected) {
      if (!merger || generator() % 16 == 0) merger.emplace(cursor, seed % 2 == 0 ? 0 : SIZE_MAX);
      std::optional<CommittedTransaction> transaction;
      while (!(transaction = merger->take_transaction())) {
        const proto::LogPage page = log.read_page(merger->get_site(1).get_read_position());
        ASSERT_FALSE(page.entries().empty()) << "seed=" << seed;
        merger->add_page(1, page);
        if (merger->get_site(1).get_read_position().index() < page.start().index()) ++rewind_count;
      }
      RowsByKey rows;
      kv::visit_writes(transaction->sites.at(0).writes, [&](const kv::Write& put) {
        rows.emplace(put.key, sql::skip_stamps(put.value));
      });
      ASSERT_EQ(transaction->stamp, stamp) << "seed=" << seed;
      ASSERT_EQ(rows, expected_rows) << "seed=" << seed;
      merger->update_cursor(cursor);
    }
  }
  EXPECT_GT(rewind_count, 100);
}

}  // namespace
}  // namespace interlock::cli
