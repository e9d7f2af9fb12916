#include "node/config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "kv/topology_change.h"
#include "storage/io/file.h"
#include "unit/storage/storage_fixture.h"

namespace interlock::node {
namespace {

using testing::HasSubstr;

constexpr const char* valid_file = R"(format_version = 1
cluster_id = "freight"
database = "interlock"
certificate_directory = "certificates"
[administrator]
name = "admin"
verifier = "SCRAM-SHA-256$4096:a$b:c"
[settings]
tuner.mode = "off"
"tuner.initial_timeout_ms" = 2.5
site.2.tuner.mode = "selfish"
retry_backoff.enabled = false
[[sites]]
site = 1
nodes = [{ node = 1, host = "a", sql_port = 1, peer_port = 2, http_port = 3 }]
[[sites]]
site = 2
[[sites.nodes]]
node = 1
host = "b"
sql_port = 1
peer_port = 2
http_port = 3
listen_host = "0.0.0.0"
wan_host = "proxy"
wan_port = 4
)";

class ConfigFile : public storage::StorageFixture {
 protected:
  ClusterConfig load_text(const std::string& text) {
    storage::replace_file(directory / "cluster.toml", text);
    return load_config(directory / "cluster.toml");
  }

  // Returns the error for valid_file with `original` replaced.
  std::string get_error(const std::string& original, const std::string& replacement) {
    return get_error_message(
        [&] { load_text(absl::StrReplaceAll(valid_file, {{original, replacement}})); });
  }
};

TEST_F(ConfigFile, AppliesASiteSettingOverTheGeneralOne) {
  const ClusterConfig config = load_text(valid_file);
  EXPECT_EQ(resolve_settings(config.settings, 1).tuner.mode, tuner::TunerMode::off);
  const tuner::TunerOptions options = resolve_settings(config.settings, 2).tuner;
  EXPECT_EQ(options.mode, tuner::TunerMode::selfish);
  EXPECT_EQ(options.initial_timeout_ms, 2.5);
  EXPECT_FALSE(options.retry_backoff_enabled);
}

TEST_F(ConfigFile, SurvivesSavingAndMoving) {
  ClusterConfig expected = load_text(valid_file);
  expected.database = "quote\" backslash\\ newline\n \xc3\xa9";
  save_config(expected, directory / "cluster.toml");
  std::filesystem::create_directory(directory / "moved");
  std::filesystem::rename(directory / "cluster.toml", directory / "moved" / "cluster.toml");

  const ClusterConfig config = load_config(directory / "moved" / "cluster.toml");
  EXPECT_EQ(config.database, expected.database);
  EXPECT_EQ(config.settings, expected.settings);
  EXPECT_EQ(config.topology, expected.topology);
  EXPECT_EQ(config.get_listen_host({2, 1}), "0.0.0.0");
  EXPECT_EQ(config.certificate_directory, directory / "moved" / "certificates");
}

TEST_F(ConfigFile, AcceptsAByteOrderMarkAndCarriageReturns) {
  EXPECT_EQ(load_text("\xef\xbb\xbf" + absl::StrReplaceAll(valid_file, {{"\n", "\r\n"}})).topology,
            load_text(valid_file).topology);
}

TEST_F(ConfigFile, PlacesASiteInTheRegionOfItsNumberByDefault) {
  EXPECT_TRUE(load_text(valid_file).topology.are_in_different_regions({1, 1}, {2, 1}));
  save_config(load_text(std::string(valid_file) + "region = 1\n"), directory / "cluster.toml");
  const kv::Topology topology = load_config(directory / "cluster.toml").topology;
  EXPECT_EQ(topology.find_node({2, 1})->region, 1);
  EXPECT_FALSE(topology.are_in_different_regions({1, 1}, {2, 1}));
  EXPECT_THAT(get_error("wan_port = 4", "wan_port = 4\nregion = 64"), HasSubstr("from 1 to 63"));
  EXPECT_THAT(
      get_error(
          "3 }]",
          "3 }, { node = 2, region = 2, host = 'c', sql_port = 1, peer_port = 2, http_port = 3 }]"),
      HasSubstr("site 1 has node 1 in region 1 and node 2 in region 2"));
}

TEST_F(ConfigFile, KeepsAChangedTopologyAndRefusesEditsOfIt) {
  ClusterConfig config = load_text(valid_file);
  const std::vector<kv::NewNode> added_nodes = {{{"c", 1, 2, 3}}};
  config.topology = kv::advance_change(kv::change_nodes(config.topology, 1, added_nodes, {1}));
  save_config(config, directory / "cluster.toml");
  const std::string text = storage::read_file(directory / "cluster.toml");
  EXPECT_EQ(load_text(text).topology, config.topology);
  EXPECT_EQ(load_text(absl::StrReplaceAll(text, {{"\"c\"", "\"d\""}})).get_node({1, 2}).host, "d");
  for (const auto& edit : {std::pair{"state = \"removed\", ", ""},
                           {"epoch = 2", "epoch = 3"},
                           {"founding_node_count = 1", ""},
                           {"node = 2,", "node = 2, region = 2,"}}) {
    EXPECT_THAT(get_error_message(
                    [&] { load_text(absl::StrReplaceAll(text, {{edit.first, edit.second}})); }),
                HasSubstr("edited by hand"));
  }
  EXPECT_THAT(get_error("wan_port = 4", "wan_port = 4\nstate = 'joining'"),
              HasSubstr("edited by hand"));
}

TEST_F(ConfigFile, NamesTheCauseOfAnError) {
  EXPECT_THAT(get_error("database", "databse"), HasSubstr("line 3: unknown key databse"));
  EXPECT_THAT(get_error("\"freight\"", "freight"), HasSubstr("cluster.toml: line 2: "));
  EXPECT_THAT(get_error("version = 1", "version = 2"), HasSubstr("format_version must be 1"));
  EXPECT_THAT(get_error("site = 2", "site = 3"), HasSubstr("line 17: site must be 2"));
  EXPECT_THAT(get_error("wan_port = 4", ""), HasSubstr("key wan_port is missing"));
  EXPECT_THAT(get_error("wan_port = 4", "wan_port = 65536"), HasSubstr("from 1 to 65535"));
  EXPECT_THAT(get_error("\"b\"", "\"a\""), HasSubstr("sql_port of site 2 node 1 are both a:1"));
  EXPECT_THAT(get_error("SCRAM", "secret"), HasSubstr("not a password"));
  EXPECT_THAT(get_error("site.2.", "site.3."), HasSubstr("names a site above the last, 2"));
  EXPECT_THAT(get_error("initial_timeout_ms", "mode"), HasSubstr("tuner.mode appears twice"));
}

TEST_F(ConfigFile, RejectsAnInvalidAssignment) {
  const auto get_assignment_error = [](const char* assignment) {
    SettingValues values;
    return get_error_message([&] { assign_setting(values, assignment); });
  };
  EXPECT_EQ(get_assignment_error("site.3.tuner.mode = selfish"), "no error");
  EXPECT_THAT(get_assignment_error("tuner.mode"), HasSubstr("KEY=VALUE"));
  EXPECT_THAT(get_assignment_error("tuner.mod=off"), HasSubstr("unknown setting tuner.mod"));
  EXPECT_THAT(get_assignment_error("tuner.mode=on"), HasSubstr("cooperative, selfish, off"));
  EXPECT_THAT(get_assignment_error("tuner.initial_timeout_ms=nan"), HasSubstr("a number from"));
  EXPECT_THAT(get_assignment_error("site.0.tuner.mode=off"), HasSubstr("from site 1"));
}

}  // namespace
}  // namespace interlock::node
