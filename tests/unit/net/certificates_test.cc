#include <gmock/gmock.h>

#include "base/error.h"
#include "unit/net/network_fixture.h"

namespace interlock::net {
namespace {

namespace fs = std::filesystem;
using Certificates = NetworkFixture;

auto throws_error(const std::string& text) {
  return testing::ThrowsMessage<Error>(testing::HasSubstr(text));
}

TEST_F(Certificates, AreAccessibleOnlyToTheirOwner) {
  create_certificates(directory / "new");
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << entry;
  }
}

TEST_F(Certificates, AreNeverReplaced) {
  EXPECT_THAT([&] { create_authority(directory, cluster_id); }, throws_error("already exists"));
  EXPECT_THAT([&] { create_node_certificate(directory, cluster_id, first_node, loopback); },
              throws_error("already exists"));
}

TEST_F(Certificates, AreCheckedAtStartUp) {
  EXPECT_THAT([&] { load_tls({9, 9}); }, throws_error("site9-node9.crt: No such file"));
  EXPECT_THAT([&] { TlsContext(directory, "other", first_node); },
              throws_error("expected \"other/site1/node1\""));

  fs::rename(get_node_paths(directory, third_node).private_key,
             get_node_paths(directory, second_node).private_key);
  EXPECT_THAT([&] { load_tls(second_node); }, throws_error("site2-node1.key"));

  create_authority(directory / "other", cluster_id);
  fs::rename(directory / "other" / "ca.crt", directory / "ca.crt");
  EXPECT_THAT([&] { load_tls(first_node); }, throws_error("site1-node1.crt is not valid"));
}

}  // namespace
}  // namespace interlock::net
