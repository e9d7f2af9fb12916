#include <gtest/gtest.h>

#include "sql/catalog/pending_change.h"
#include "sql/execute/update_plan.h"
#include "unit/sql_site/test_site.h"

namespace interlock::sql {
namespace {

class CatalogTest : public testing::Test, protected TestSite {
 protected:
  proto::OperationResult run_operation(const proto::Operation& operation) {
    return executor->execute_operation(operation, view);
  }
  Catalog load_catalog() { return decode_catalog(run_operation(make_catalog_read_operation())); }
};

TEST_F(CatalogTest, AppliedChangeEqualsReloadedCatalog) {
  const Catalog before = load_catalog();
  Table replacement = table;
  replacement.id = 3;
  replacement.columns.push_back(make_hidden_key_column());
  CatalogChange change{.version = 99};
  change.drop_table(table);
  change.put_table(replacement);
  change.put_user({"alice", "verifier"});
  change.put_routine({"book", true, {{"price", TypeId::bigint}}, "CREATE PROCEDURE"});
  run_operation(make_catalog_change_operation(before.get_version(), change));

  for (const Catalog& catalog : {before.apply_change(change), load_catalog()}) {
    EXPECT_EQ(catalog.get_version(), 99);
    EXPECT_EQ(encode_table(*catalog.find_table("slots")), encode_table(replacement));
    EXPECT_EQ(catalog.find_indexed_table("slots_pkey")->id, 3);
    EXPECT_EQ(catalog.find_user("alice")->password_verifier, "verifier");
    EXPECT_EQ(catalog.find_routine("book")->parameters.at(0).type, TypeId::bigint);
    EXPECT_EQ(catalog.find_table("wagons"), nullptr);
  }
}

TEST_F(CatalogTest, RefusesTableWhoseKeyNamesAMissingColumn) {
  const auto decode_copy = [&] { decode_table(encode_table(table)); };
  table.indexes.front().columns.back() = table.columns.size();
  EXPECT_EQ(get_error_code(decode_copy), error_code::data_corrupted);
  table.indexes.clear();
  EXPECT_EQ(get_error_code(decode_copy), error_code::data_corrupted);
}

TEST_F(CatalogTest, ImplicitSequencesHaveUniqueNames) {
  const auto make_table = [](std::uint64_t id, const char* name, const char* column_name) {
    return Table{.id = id,
                 .name = name,
                 .columns = {{.name = column_name,
                              .type = TypeId::integer,
                              .identity = Identity::by_default}},
                 .indexes = {{.columns = {0}}}};
  };
  CatalogChange first;
  first.put_table(make_table(200, "booking", "item_id"));
  CatalogChange second;
  second.put_table(make_table(100, "booking_item", "id"));

  for (const Catalog& catalog : {Catalog().apply_change(first).apply_change(second),
                                 Catalog().apply_change(second).apply_change(first)}) {
    const SequenceSet& sequences = catalog.get_sequences();
    ASSERT_NE(sequences.find_by_name("booking_item_id_seq1"), nullptr);
    EXPECT_EQ(sequences.find_by_name("booking_item_id_seq")->owner_table_id, 100);
    EXPECT_EQ(sequences.find_by_name("booking_item_id_seq1")->owner_table_id, 200);
  }
}

TEST_F(CatalogTest, ChangeOfAnOlderVersionFails) {
  EXPECT_EQ(
      get_error_code([&] { run_operation(make_catalog_change_operation(0, {.version = 5})); }),
      error_code::stale_catalog);
}

TEST_F(CatalogTest, DroppingATableRemovesItsRowsAndSequences) {
  run_program({.kind = ProgramKind::insert},
              {.rows = std::vector<Row>{{Value(1), Value(), Value(1)}}});
  run_operation(make_put_operation({{make_sequence_key(table.id, 0), "counter"}}));
  CatalogChange change{.version = 5};
  change.drop_table(table);
  run_operation(make_catalog_change_operation(table.version, change));
  ASSERT_EQ(view.rows.size(), 1);
  EXPECT_EQ(view.rows.begin()->first, make_catalog_version_key());
}

TEST_F(CatalogTest, DescribesKeysAndRangeBounds) {
  const auto describe_key = [&](std::string_view key) {
    const kv::KeyDescription description = executor->describe_key(key, view);
    return description.table_name + description.key_text;
  };
  EXPECT_EQ(describe_key(make_point(1042).begin), "slots(1042)");
  EXPECT_EQ(describe_key(make_full_span().end), "slots(...)");
  EXPECT_EQ(describe_key(make_table_version_key(table.id)), "slots(schema)");
  EXPECT_EQ(describe_key(get_catalog_range().begin), "catalog(schema)");
  EXPECT_EQ(describe_key("ab"), "system(0x6162)");
  EXPECT_EQ(describe_key(make_key_prefix(make_key_space(0))), "dropped table(0x0200000000000000)");
}

TEST_F(CatalogTest, DescribesKeysOfAShadowTable) {
  ShadowTable shadow{.table = table, .key_map = make_key_space(1 << 20)};
  shadow.table.indexes.resize(1);
  shadow.table.indexes[0].key_space = make_key_space(2 << 20);
  table.pending = std::make_shared<const PendingChange>(PendingChange{.shadow = shadow});
  publish_table();
  for (const KeySpace key_space : {shadow.key_map, shadow.table.indexes[0].key_space}) {
    const kv::KeyDescription description = executor->describe_key(
        make_key_prefix(key_space) + make_point(1042).begin.substr(kv::key_space_size), view);
    EXPECT_EQ(description.table_name + description.key_text, "slots(1042)");
  }
}

TEST_F(CatalogTest, UpdateDuringARewriteExcludesAChunkBeforeItReserves) {
  const ProgramDefinition definition{
      .kind = ProgramKind::update,
      .assignments = {make_assignment(2, make_call("-", get_column(2), make_integer(1)))}};
  table.pending =
      std::make_shared<const PendingChange>(PendingChange{.shadow = ShadowTable{.table = table}});
  const UpdatePlan plan(table, definition);
  ASSERT_TRUE(plan.reserving);
  const kv::Access access = plan.get_initial_access();
  EXPECT_TRUE(access.omit_reservation().conflicts_with(kv::Access::for_update));
  EXPECT_FALSE(access.conflicts_with(access));
}

}  // namespace
}  // namespace interlock::sql
