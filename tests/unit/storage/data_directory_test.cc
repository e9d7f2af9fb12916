#include "storage/data_directory.h"

#include <gmock/gmock.h>

#include "storage/log/segmented_log_store.h"
#include "unit/storage/storage_fixture.h"

namespace interlock::storage {
namespace {

using testing::HasSubstr;

class DataDirectoryTest : public StorageFixture {
 protected:
  bool is_log_initialized() {
    const DataDirectory opened(directory, identity);
    return open_log_store(opened.get_log_path(), {}, get_post_function())
        ->take_recovered_log()
        .hard_state.is_initialized;
  }

  std::string get_open_error(const NodeIdentity& opener) {
    return get_error_message([&] { const DataDirectory opened(directory, opener); });
  }

  const NodeIdentity identity{"cluster-a", {2, 3}};
};

TEST_F(DataDirectoryTest, EmptyDirectoryDoesNotBootstrap) {
  EXPECT_FALSE(is_log_initialized());
  EXPECT_FALSE(is_log_initialized());
}

TEST_F(DataDirectoryTest, InitializationBootstrapsOnce) {
  initialize_data_directory(directory, identity);
  EXPECT_TRUE(is_log_initialized());
  EXPECT_THAT(get_error_message([&] { initialize_data_directory(directory, identity); }),
              HasSubstr("already holds"));
}

TEST_F(DataDirectoryTest, RefusesSecondUser) {
  const DataDirectory first(directory, identity);
  EXPECT_THAT(get_open_error(identity), HasSubstr("in use by another process"));
}

TEST_F(DataDirectoryTest, RefusesOtherIdentity) {
  initialize_data_directory(directory, identity);
  EXPECT_THAT(get_open_error({"cluster-b", {2, 3}}),
              HasSubstr("belongs to cluster_id=cluster-a site=2 node=3, but"));
  EXPECT_THAT(get_open_error({"cluster-a", {2, 1}}), HasSubstr("site=2 node=1"));
}

TEST_F(DataDirectoryTest, RecordsTopologyOfDirectoryWithoutOne) {
  initialize_data_directory(directory, identity);
  std::filesystem::remove(directory / "topology");
  EXPECT_NO_THROW(DataDirectory(directory, {"cluster-a", {2, 3}, 8, 3}));
  EXPECT_THAT(get_open_error({"cluster-a", {2, 3}, 8, 5}), HasSubstr("site_count=8 node_count=3"));
  EXPECT_THROW(DataDirectory(directory, {"cluster-a", {2, 3}, 8, 5}, true), Error);
}

TEST_F(DataDirectoryTest, FailedRestoreIsRefusedAndRepeatable) {
  const InitialSnapshot failing{
      [](const ChunkConsumer&) { throw Error(error_code::io_error, "interrupted"); }};
  EXPECT_THROW(initialize_data_directory(directory, identity, failing), Error);
  EXPECT_THAT(get_open_error(identity), HasSubstr("did not finish"));
  initialize_data_directory(directory, identity);
  EXPECT_TRUE(is_log_initialized());
}

TEST_F(DataDirectoryTest, RefusesLaterFormatVersion) {
  replace_file(directory / "identity", "format_version=2\nnew fields\n");
  EXPECT_THAT(get_open_error(identity), HasSubstr("format_version=2"));
}

TEST_F(DataDirectoryTest, RefusesDataWithoutIdentity) {
  initialize_data_directory(directory, identity);
  std::filesystem::remove(directory / "identity");
  EXPECT_THAT(get_open_error(identity), HasSubstr("identity\" is missing"));
}

}  // namespace
}  // namespace interlock::storage
