#include "site/reader_registry.h"

#include <gtest/gtest.h>

namespace interlock::site {
namespace {

constexpr WallTime start_time{1000h};

proto::LogReader make_reader(proto::LogReader::Kind kind, std::uint32_t id, LogIndex needed_index) {
  proto::LogReader reader;
  reader.set_kind(kind);
  reader.set_id(id);
  reader.set_needed_index(needed_index);
  return reader;
}

TEST(ReaderRegistry, KeepsTheLogForADayAndListsASilentArchiveBeyondIt) {
  ReaderRegistry first_leader{proto::LogReaders()};
  first_leader.update_reader(make_reader(proto::LogReader::FEED, 1, 50), start_time);
  first_leader.update_reader(make_reader(proto::LogReader::ARCHIVE, 2, 70), start_time + 2h);
  ReaderRegistry next_leader(first_leader.take_record(start_time + 2h).value());

  EXPECT_FALSE(next_leader.take_record(start_time + 23h));
  EXPECT_EQ(get_needed_index(next_leader.get_readers()), 50U);
  EXPECT_EQ(get_needed_index(next_leader.take_record(start_time + 25h).value()), 70U);
  EXPECT_EQ(get_needed_index(next_leader.take_record(start_time + 27h).value()), UINT64_MAX);
  const proto::TextTable table = next_leader.get_reader_rows(1, 90, start_time + 27h);
  ASSERT_EQ(table.rows_size(), 1);
  EXPECT_EQ(table.rows(0).values(2), "archive");
  EXPECT_EQ(std::stod(table.rows(0).values(3)), to_milliseconds(25h));
}

TEST(ReaderRegistry, ManyFeedsDoNotEvictAnArchive) {
  ReaderRegistry registry{proto::LogReaders()};
  registry.update_reader(make_reader(proto::LogReader::ARCHIVE, 1, 10), start_time);
  for (std::uint32_t id = 2; id < 200; ++id) {
    registry.update_reader(make_reader(proto::LogReader::FEED, id, 20), start_time + 1s);
  }
  EXPECT_EQ(registry.get_readers().readers_size(), 64);
  EXPECT_EQ(get_needed_index(registry.get_readers()), 10U);
}

TEST(ReaderRegistry, KeepsTheLogForReadersBeyondTheListUntilTheirTimeout) {
  ReaderRegistry registry{proto::LogReaders()};
  registry.update_reader(make_reader(proto::LogReader::FEED, 1, 10), start_time);
  for (std::uint32_t id = 2; id < 200; ++id) {
    registry.update_reader(make_reader(proto::LogReader::FEED, id, 20), start_time + 1s);
  }
  EXPECT_EQ(get_needed_index(registry.take_record(start_time + 23h).value()), 10U);
  EXPECT_EQ(get_needed_index(registry.take_record(start_time + 25h).value()), UINT64_MAX);
}

}  // namespace
}  // namespace interlock::site
