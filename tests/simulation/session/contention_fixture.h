#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulation/session/harness/sql_cluster.h"
#include "txn/data_protocol.h"

namespace snapshard::simulation {

inline void RunSuccessfully(SqlClient& client, std::string_view query) {
  const std::string replies = client.RunQuery(query);
  EXPECT_TRUE(replies.ends_with("Z;") && replies.find("error") == std::string::npos)
      << query << ": " << replies;
}

inline std::string FormatAddition(int account_id, int amount) {
  return fmt::format("UPDATE accounts SET balance = balance + {} WHERE id = {} RETURNING balance",
                     amount, account_id);
}

// Two coordinators, and accounts 1 and 2 with a balance of 100, on different groups.
class ContentionFixture : public testing::Test {
 protected:
  static constexpr Duration kStepTime = std::chrono::milliseconds(30);

  ContentionFixture() {
    RunSuccessfully(
        *client_,
        "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0));"
        "INSERT INTO accounts VALUES (1, 100), (2, 100)");
    simulation_.GetNetwork().SetObserver([this](const ObservedMessage& message) {
      if (message.service != Service::kData) return;
      if (data_message_observer_) data_message_observer_(message);
      if (message.sender.role != NodeRole::kData) return;
      const auto reply = *Decode<data_protocol::Reply>(message.bytes);
      if (const auto* response = std::get_if<data_protocol::Response>(&reply)) {
        chained_response_count_ += response->predecessor_ids.empty() ? 0 : 1;
        ++response_count_;
        last_responder_ = message.sender;
      }
    });
  }

  // Makes coordinator 0 keep IDs ahead of use, so that it can begin without the manager.
  void PrefetchIds() {
    for (int count = 0; count < 300; ++count) {
      RunSuccessfully(*client_, "SELECT 1");
      simulation_.RunFor(std::chrono::milliseconds(1));
    }
  }

  // Sends `query`, and lets it run as far as it gets without a timeout.
  void StartQuery(SqlClient& client, std::string_view query) {
    client.SendQuery(query);
    simulation_.RunFor(kStepTime);
  }

  SimulatedNode& FindPrimaryOfAccount(int account_id) {
    RunSuccessfully(*client_, fmt::format("SELECT FROM accounts WHERE id = {}", account_id));
    return cluster_.GetNode(last_responder_);
  }

  // Keeps a session busy with each of `queries` until `is_done`. Returns the number of completions.
  int RunTraffic(const std::vector<std::string>& queries, Function<bool()> is_done) {
    std::vector<std::unique_ptr<SqlClient>> clients;
    while (clients.size() < queries.size())
      clients.push_back(cluster_.LogIn(GetCoordinatorId(clients.size() % 2)));
    for (size_t index = 0; index < queries.size(); ++index)
      clients[index]->SendQuery(queries[index]);
    int completion_count = 0;
    const Duration deadline = simulation_.GetTime() + std::chrono::seconds(2);
    while (!is_done() && !HasFailure()) {
      EXPECT_LT(simulation_.GetTime(), deadline);
      simulation_.RunFor(std::chrono::microseconds(200));
      for (size_t index = 0; index < queries.size(); ++index) {
        const std::string replies = clients[index]->TakeReplies();
        if (replies.empty()) continue;
        EXPECT_EQ(replies.find("error"), std::string::npos) << replies;
        ++completion_count;
        clients[index]->SendQuery(queries[index]);
      }
    }
    for (const auto& client : clients)
      EXPECT_EQ(client->AwaitReplies().find("error"), std::string::npos);
    return completion_count + static_cast<int>(clients.size());
  }

  int response_count_ = 0;  // Of the data primaries.
  int chained_response_count_ = 0;
  NodeId last_responder_;
  Function<void(const ObservedMessage&)> data_message_observer_;
  SqlCluster cluster_{ClusterOptions{}};
  Simulation& simulation_ = cluster_.simulation;
  std::unique_ptr<SqlClient> client_ = cluster_.LogIn(GetCoordinatorId(0));
  std::unique_ptr<SqlClient> other_client_ = cluster_.LogIn(GetCoordinatorId(1));
};

}  // namespace snapshard::simulation
