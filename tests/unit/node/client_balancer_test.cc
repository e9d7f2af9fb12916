#include "node/client_balancer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

namespace interlock::node {
namespace {

// A site of three nodes, whose clients reconnect at once.
class ClientBalancerTest : public testing::Test {
 protected:
  struct Client {
    std::size_t node_index = 0;
    TimePoint accept_time;
  };

  void SetUp() override {
    for (std::size_t index = 0; index < balancers_.size(); ++index) start_node(index);
  }

  void start_node(std::size_t index) {
    const auto to_node = [](std::size_t node_index) { return NodeId(node_index % 3 + 1); };
    balancers_[index].emplace(ClientBalancer::Callbacks{
        [=] { return std::vector{to_node(index + 1), to_node(index + 2)}; },
        [=, this](NodeId destination, const proto::ClientLoad& load) {
          if (auto& peer = balancers_[destination - 1])
            peer->receive_load(now_, to_node(index), load);
        },
        [=, this](OutageInterval interval, std::size_t count) {
          for (Client& client : clients_) {
            if (count == 0 || client.node_index != index ||
                client.accept_time < interval.start_time || client.accept_time > interval.end_time)
              continue;
            --count;
            ++released_count_;
            reconnect_client(client);
          }
        }});
  }

  void reconnect_client(Client& client) {
    client.node_index = has_fixed_order_ ? 0 : (client.node_index + 1) % 3;
    while (!balancers_[client.node_index]) client.node_index = (client.node_index + 1) % 3;
    client.accept_time = now_;
  }

  void restart_node(std::size_t index) {
    balancers_[index].reset();
    for (Client& client : clients_) {
      if (client.node_index == index) reconnect_client(client);
    }
    run_for(3s);
    start_node(index);
    run_for(3s);
  }

  void connect_clients(std::size_t node_index, std::size_t count) {
    clients_.insert(clients_.end(), count, {node_index, now_});
    run_for(3s);
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 50ms) {
      for (std::size_t index = 0; index < balancers_.size(); ++index) {
        if (balancers_[index]) balancers_[index]->advance_time(now_, true, count_clients(index));
      }
    }
  }

  std::size_t count_clients(std::size_t node_index) const {
    return std::ranges::count(clients_, node_index, &Client::node_index);
  }

  TimePoint now_ = TimePoint(1h);
  std::array<std::optional<ClientBalancer>, 3> balancers_;
  std::vector<Client> clients_;
  std::size_t released_count_ = 0;
  bool has_fixed_order_ = false;
};

TEST_F(ClientBalancerTest, ClientsSpreadAfterRollingRestart) {
  for (std::size_t index = 0; index < 3; ++index) connect_clients(index, 100);
  for (std::size_t index = 0; index < 3; ++index) restart_node(index);
  EXPECT_EQ(count_clients(0), 300);
  run_for(40s);
  for (std::size_t index = 0; index < 3; ++index) EXPECT_NEAR(count_clients(index), 100, 25);
  EXPECT_LE(released_count_, 300);
}

TEST_F(ClientBalancerTest, ClientsThatChoseTheirNodeStay) {
  connect_clients(0, 300);
  restart_node(1);
  connect_clients(2, 20);
  restart_node(2);
  run_for(200s);
  EXPECT_EQ(released_count_, 20);
  EXPECT_EQ(count_clients(0), 300);
}

TEST_F(ClientBalancerTest, StopsIfReleasedClientsComeBack) {
  has_fixed_order_ = true;
  connect_clients(1, 300);
  restart_node(1);
  run_for(200s);
  EXPECT_EQ(count_clients(0), 300);
  EXPECT_EQ(released_count_, 30);
}

}  // namespace
}  // namespace interlock::node
