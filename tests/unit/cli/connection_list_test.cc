#include "cli/common/connection_list.h"

#include <gmock/gmock.h>

#include "kv/topology_change.h"

namespace interlock::cli {
namespace {

using testing::ElementsAre;

TEST(ConnectionList, StartsWithTheSitesOwnUrlDespiteGaps) {
  const kv::Topology topology =
      kv::remove_site(kv::Topology::make_founding(std::vector<NodeId>{1, 1, 1}), 1);
  EXPECT_THAT(ConnectionList({"b", "c"}, topology).list_strings(3), ElementsAre("c", "b", "b"));
  EXPECT_THAT(ConnectionList({"a", "b", "c"}, topology).list_strings(2),
              ElementsAre("b", "c", "a"));
}

TEST(ConnectionList, EndsWithTheAddedNodes) {
  const kv::Topology founding = kv::Topology::make_founding(std::vector<NodeId>{1});
  const std::string url = "postgresql://clerk:it's@old.example";
  ConnectionList connections({url}, founding);
  connections.set_topology(
      kv::change_nodes(founding, 1, std::vector<kv::NodeEndpoints>{{"new.example", 7}}, {1}));
  connections.set_topology(founding);
  EXPECT_THAT(connections.list_strings(1),
              ElementsAre(url,
                          "user='clerk' password='it\\'s' host='old.example' hostaddr='' "
                          "host='new.example' port=7"));
}

}  // namespace
}  // namespace interlock::cli
