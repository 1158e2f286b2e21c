// Explicit interleavings. Most of them lose an entry or elect two primaries in plain Raft, once a
// member can restart with an old or empty disk. RaftModel asserts safety after every step.

#include <gtest/gtest.h>

#include "unit/replication/raft_model.h"

namespace snapshard::replication {
namespace {

using Packet = RaftModel::Packet;

constexpr size_t kA = 0;
constexpr size_t kB = 1;
constexpr size_t kC = 2;

bool IsVoteRequest(const Packet& packet) {
  const Message message = *Decode<Message>(packet.bytes);
  const auto* request = std::get_if<VoteRequest>(&message.body);
  return request != nullptr && !request->is_pre_vote;
}

bool IsAppend(const Packet& packet) { return packet.Holds<AppendRequest>(); }

bool IsHelloFromC(const Packet& packet) { return packet.sender == kC && packet.Holds<Hello>(); }

class RaftTest : public testing::Test {
 protected:
  RaftTest() { model_.Settle(); }

  Raft& GetRaft(size_t machine) { return model_.GetRaft(machine); }

  void DeliverAll(const std::vector<Packet>& packets) {
    for (const Packet& packet : packets) model_.Deliver(packet);
  }

  // Lets `voter` forget its primary without campaigning itself, and then `candidate` campaign.
  void Campaign(size_t candidate, size_t voter, Function<bool(const Packet&)> is_held = nullptr) {
    model_.ExpireElectionTimeout(voter);
    model_.TakePackets(voter, (voter + 1) % kMemberCount);
    model_.TakePackets(voter, (voter + 2) % kMemberCount);
    model_.ExpireElectionTimeout(candidate);
    model_.Settle({candidate, voter}, std::move(is_held));
  }

  // Commits an entry with the primary and one standby. The other one does not receive it.
  void CommitWith(size_t primary, size_t standby, const std::string& payload) {
    model_.Propose(primary, payload);
    model_.Settle({primary, standby});
    model_.TakePackets(primary, kMemberCount - primary - standby);
    ASSERT_TRUE(model_.IsCommitted(payload));
  }

  RaftModel model_;
};

TEST_F(RaftTest, MemberZeroWinsTheFirstElection) {
  EXPECT_TRUE(GetRaft(kA).IsPrimary());
  EXPECT_EQ(GetRaft(kA).GetTerm(), 1);
  EXPECT_FALSE(GetRaft(kB).IsRecovering());
  EXPECT_FALSE(GetRaft(kC).IsRecovering());
}

TEST_F(RaftTest, RecoveringMemberVotesForAPeerThatHasRecoveredFromADiskLoss) {
  const RaftModel::Disk empty_disk{.state = {.required_index = 1}};
  CommitWith(kA, kB, "x");
  model_.Restart(kB, empty_disk);
  model_.Restart(kC, empty_disk);
  model_.Settle({kA, kB, kC}, [](const Packet& packet) { return IsAppend(packet); });
  model_.Settle({kA, kB, kC},
                [](const Packet& packet) { return packet.receiver == kC && IsAppend(packet); });
  ASSERT_FALSE(GetRaft(kB).IsRecovering());
  model_.TakePackets(kA, kC);
  model_.Restart(kA, empty_disk);
  model_.Settle();
  model_.ExpireElectionTimeout(kB);
  model_.Settle();
  EXPECT_TRUE(GetRaft(kB).IsPrimary());
}

TEST_F(RaftTest, SynchronousIndexWaitsForBothStandbysUntilTheTimeout) {
  const auto is_waiting = [&] {
    return GetRaft(kA).GetSynchronousIndex() < GetRaft(kA).GetLog().GetLast().index;
  };
  model_.Propose(kA, "x");
  model_.Settle({kA, kB});
  EXPECT_TRUE(model_.IsCommitted("x"));
  model_.AdvanceTime(kA, kSecondStandbyWait / 2);
  EXPECT_TRUE(is_waiting());
  model_.AdvanceTime(kA, kSecondStandbyWait / 2);
  EXPECT_FALSE(is_waiting());

  model_.Settle();
  model_.Propose(kA, "during the backoff");
  model_.Settle({kA, kB});
  EXPECT_FALSE(is_waiting());

  model_.AdvanceTime(kA, kMinRejoinBackoff);
  model_.Settle();
  model_.Propose(kA, "after rejoining");
  model_.Settle({kA, kB});
  EXPECT_TRUE(is_waiting());
  model_.Settle();
  EXPECT_FALSE(is_waiting());
}

TEST(RaftQuorumTest, CommitsWithTheFirstStandbyAndStillTracksTheSecond) {
  RaftModel model(/*seed=*/1, /*second_standby_wait=*/{});
  model.Settle();
  model.Propose(kA, "x");
  model.Settle({kA});
  EXPECT_FALSE(model.IsCommitted("x"));
  model.Settle({kA, kB});
  EXPECT_TRUE(model.IsCommitted("x"));
  EXPECT_EQ(model.GetRaft(kA).CountSynchronousStandbys(), 2);
  model.AdvanceTime(kA, kMaxSuccessorLag);
  EXPECT_EQ(model.GetRaft(kA).CountSynchronousStandbys(), 1);
  model.Settle();
  EXPECT_EQ(model.GetRaft(kA).CountSynchronousStandbys(), 2);
}

TEST(RaftPipeliningTest, PipelinesOnlyOverALongRoundTrip) {
  using std::chrono::microseconds;
  const struct {
    Duration network_time, flush_time;
    size_t expected_append_count;
  } kTestCases[] = {
      {microseconds(100), microseconds(100), 1},
      {microseconds(100), microseconds(5000), 1},
      {microseconds(2000), microseconds(100), 2},
  };
  for (const auto& [network_time, flush_time, expected_append_count] : kTestCases) {
    RaftModel model;
    model.Settle();
    for (int count = 0; count < 100; ++count) {
      model.Propose(kA, "w");
      for (const Packet& packet : std::exchange(model.GetPackets(), {})) model.Deliver(packet);
      for (const size_t machine : {kA, kB, kC}) model.AdvanceTime(machine, flush_time);
      model.AdvanceTime(kA, network_time);
      model.Settle();
    }
    model.Propose(kA, "x");
    model.FlushLog(kA);
    model.Propose(kA, "y");
    EXPECT_EQ(model.GetPackets().size(), 2 * expected_append_count);
    model.FlushLog(kA);
    EXPECT_EQ(model.GetDisk(kA).entries.back().payload, "x");
    model.AdvanceTime(kA, microseconds(1000));
    model.FlushLog(kA);
    EXPECT_EQ(model.GetDisk(kA).entries.back().payload, expected_append_count == 2 ? "y" : "x");
    EXPECT_EQ(model.TakePackets(kA, kB).size(), expected_append_count) << network_time.count();
  }
}

TEST_F(RaftTest, NeverCommitsWithOneCopy) {
  model_.Propose(kA, "x");
  model_.Settle({kA});
  model_.AdvanceTime(kA, kElectionTimeout / 2);
  EXPECT_FALSE(model_.IsCommitted("x"));
  model_.AdvanceTime(kA, kElectionTimeout / 2);
  EXPECT_FALSE(GetRaft(kA).IsPrimary());
}

TEST_F(RaftTest, StandbyThatLostOnlyItsLinkDoesNotDisturbThePrimary) {
  GetRaft(kB).HandleLinkClosed(kA);
  model_.ExpireElectionTimeout(kB);
  model_.Settle({kB, kC});
  model_.Settle();
  EXPECT_TRUE(GetRaft(kA).IsPrimary());
  EXPECT_EQ(GetRaft(kB).GetTerm(), 1);
}

TEST_F(RaftTest, DelayedAcknowledgementOfAnEarlierIncarnationCommitsNothing) {
  model_.Propose(kA, "x");
  model_.FlushLog(kA);
  model_.TakePackets(kA, kC);
  DeliverAll(model_.TakePackets(kA, kB));
  model_.FlushLog(kB);
  const std::vector<Packet> acknowledgement = model_.TakePackets(kB, kA);

  model_.Restart(kB, {});
  model_.Settle({kA, kB, kC}, IsAppend);
  DeliverAll(acknowledgement);
  model_.AdvanceTime(kA, kSecondStandbyWait);
  EXPECT_FALSE(model_.IsCommitted("x"));
}

TEST_F(RaftTest, RecoveryEndsAtTheLastIndexAndNotAtTheCommitIndex) {
  model_.Propose(kA, "w");
  model_.Settle();
  model_.Propose(kA, "x");
  model_.FlushLog(kA);
  model_.GetPackets().clear();

  model_.Restart(kB, {});
  model_.Settle({kA, kB, kC}, [](const Packet& packet) {
    return IsAppend(packet) && (packet.receiver == kC || packet.bytes.ends_with("\x01x"));
  });
  ASSERT_EQ(model_.GetDisk(kB).entries.size(), model_.GetCommittedEntries().size());
  EXPECT_TRUE(GetRaft(kB).IsRecovering());
  model_.Settle({kA, kB});
  EXPECT_FALSE(GetRaft(kB).IsRecovering());
}

TEST_F(RaftTest, DelayedAppendToAnEarlierIncarnationDoesNotEndRecovery) {
  const RaftModel::Disk old_disk = model_.GetDisk(kC);
  model_.AdvanceTime(kA, kHeartbeatInterval);
  const std::vector<Packet> old_heartbeat = model_.TakePackets(kA, kC);
  CommitWith(kA, kC, "x");

  model_.Restart(kC, old_disk);
  model_.Settle({kA, kB, kC}, IsAppend);
  model_.GetPackets().clear();
  DeliverAll(old_heartbeat);
  EXPECT_TRUE(GetRaft(kC).IsRecovering());
  Campaign(kC, kB);
  EXPECT_FALSE(GetRaft(kC).IsPrimary());
  Campaign(kB, kC);
  EXPECT_FALSE(GetRaft(kB).IsPrimary());
}

TEST_F(RaftTest, VoteForAnEarlierIncarnationDoesNotElectAnEmptyLog) {
  for (const size_t machine : {kA, kC}) model_.ExpireElectionTimeout(machine);
  model_.GetPackets().clear();
  model_.ExpireElectionTimeout(kB);
  DeliverAll(std::exchange(model_.GetPackets(), {}));
  const std::vector<Packet> old_pre_votes = std::exchange(model_.GetPackets(), {});
  DeliverAll(old_pre_votes);
  model_.FlushState(kB);
  ASSERT_EQ(GetRaft(kB).GetTerm(), 2);
  const std::vector<Packet> old_requests = std::exchange(model_.GetPackets(), {});

  model_.Restart(kB, {});
  model_.Settle();
  model_.ExpireElectionTimeout(kB);
  DeliverAll(old_pre_votes);
  model_.FlushState(kB);
  model_.GetPackets().clear();
  DeliverAll(old_requests);
  model_.Settle();
  EXPECT_FALSE(GetRaft(kB).IsPrimary());
}

TEST_F(RaftTest, MemberThatLostItsDiskDoesNotVoteAgainInTheSameTerm) {
  // A and C both campaign for term 2, and A wins with B's vote.
  Campaign(kC, kB, IsVoteRequest);
  ASSERT_EQ(GetRaft(kC).GetTerm(), 2);
  model_.GetPackets().clear();
  model_.ExpireElectionTimeout(kA);
  Campaign(kA, kB, IsAppend);
  ASSERT_TRUE(GetRaft(kA).IsPrimary());
  ASSERT_EQ(GetRaft(kA).GetTerm(), 2);
  model_.GetPackets().clear();

  model_.Restart(kB, {});
  model_.Settle({kA, kB, kC}, IsAppend);
  ASSERT_EQ(GetRaft(kB).GetTerm(), 2);
  Message request = *Decode<Message>(model_.TakePackets(kA, kB).at(0).bytes);
  model_.ExpireElectionTimeout(kC);
  request.sender_incarnation =
      Decode<Message>(model_.TakePackets(kC, kB).at(0).bytes)->sender_incarnation;
  request.body = VoteRequest{.last = GetRaft(kC).GetLog().GetLast()};
  model_.Deliver({kC, kB, Encode(request)});
  const Message reply = *Decode<Message>(model_.TakePackets(kB, kC).at(0).bytes);
  EXPECT_FALSE(std::get<VoteReply>(reply.body).is_granted);
}

TEST_F(RaftTest, PrimaryWithAnOldDiskDoesNotWinItsTermAgain) {
  const RaftModel::Disk old_disk = model_.GetDisk(kC);
  Campaign(kC, kB, IsAppend);
  ASSERT_TRUE(GetRaft(kC).IsPrimary());
  model_.Propose(kC, "old");
  model_.FlushLog(kC);
  const std::vector<Packet> old_appends = model_.TakePackets(kC, kB);
  model_.GetPackets().clear();

  model_.Restart(kC, old_disk);
  model_.Settle();
  model_.ExpireElectionTimeout(kC);
  model_.Settle();
  ASSERT_TRUE(GetRaft(kC).IsPrimary());
  EXPECT_EQ(GetRaft(kC).GetTerm(), 3);
  DeliverAll(old_appends);
  model_.Propose(kC, "new");
  model_.Settle();
  EXPECT_TRUE(model_.IsCommitted("new"));
  EXPECT_FALSE(model_.IsCommitted("old"));
}

TEST_F(RaftTest, ReplacedMemberThatWasOnlyPausedCannotSplitTheGroup) {
  const size_t new_b = model_.Replace(kB);
  model_.Settle({kA, new_b, kC});
  EXPECT_EQ(model_.GetDisk(kC).state.generations[kB], new_b);
  model_.Propose(kA, "x");
  model_.Settle({kA, new_b});
  model_.AdvanceTime(kA, kSecondStandbyWait);
  ASSERT_TRUE(model_.IsCommitted("x"));
  model_.GetPackets().clear();

  Campaign(kC, kB);
  EXPECT_FALSE(GetRaft(kC).IsPrimary());
  // The old machine reconnects, and does not receive the refusal yet.
  GetRaft(kB).HandleLinkOpened(kC);
  model_.Settle({kB, kC}, IsHelloFromC);
  const std::vector<Packet> refusal = model_.TakePackets(kC, kB);
  Campaign(kB, kC, IsHelloFromC);
  EXPECT_FALSE(GetRaft(kB).IsPrimary());
  DeliverAll(refusal);
  EXPECT_TRUE(model_.IsStopped(kB));
}

TEST_F(RaftTest, RestartedMemberStaysSilentUntilBothPeersHaveReportedTheirTerms) {
  // B helps C to term 2, which A does not know.
  Campaign(kC, kB);
  ASSERT_TRUE(GetRaft(kC).IsPrimary());
  model_.GetPackets().clear();
  model_.Restart(kB, {});
  model_.Propose(kA, "x");
  model_.Settle({kA, kB});
  model_.AdvanceTime(kA, kHeartbeatInterval);
  model_.Settle({kA, kB});
  model_.AdvanceTime(kA, kHeartbeatInterval);
  EXPECT_FALSE(model_.IsCommitted("x"));
}

TEST_F(RaftTest, TermThatWasReportedToAnEarlierIncarnationDoesNotCount) {
  GetRaft(kC).HandleLinkOpened(kB);
  const std::vector<Packet> old_hello = model_.TakePackets(kC, kB);
  Campaign(kC, kB);
  model_.GetPackets().clear();
  model_.Restart(kB, {});
  DeliverAll(old_hello);
  model_.Propose(kA, "x");
  model_.Settle({kA, kB});
  model_.AdvanceTime(kA, kHeartbeatInterval);
  EXPECT_FALSE(model_.IsCommitted("x"));
}

TEST_F(RaftTest, StandbyAcknowledgesOnlyWhatItHasFlushed) {
  model_.Propose(kA, "x");
  model_.FlushLog(kA);
  model_.AdvanceTime(kA, kHeartbeatInterval);
  DeliverAll(model_.TakePackets(kA, kB));
  DeliverAll(model_.TakePackets(kB, kA));
  model_.AdvanceTime(kA, kSecondStandbyWait);
  EXPECT_FALSE(model_.IsCommitted("x"));
}

TEST(DelayedAppendTest, StandbysElectASuccessorOnlyIfBothLinksFallBehind) {
  using namespace std::chrono_literals;
  constexpr int kHeartbeatCount = 20;
  const struct {
    std::string_view name;
    Duration interval_at_b, interval_at_c;  // Between the arrivals of the first heartbeats.
    int delayed_heartbeat_count;
    size_t payload_size;
    bool expects_successor;
  } kTestCases[] = {
      {"both links are slow", 1s, 1s, 5, 1, true},
      {"one link is slow", 1s, kHeartbeatInterval, kHeartbeatCount, 1, false},
      {"one gap", 1300ms, 1300ms, 1, 1, false},
      {"the primary's clock is slow", kHeartbeatInterval * 11 / 10, kHeartbeatInterval * 11 / 10,
       kHeartbeatCount, 1, false},
      {"large entries", 1s, 1s, kHeartbeatCount, 50'000, false},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    RaftModel model;
    model.Settle();
    // These silences raise the election timeout to its maximum.
    for (const Duration silence : {600ms, 800ms}) {
      for (const size_t machine : {kA, kB, kC}) model.AdvanceTime(machine, silence);
      model.Settle();
    }
    // A keeps its role through duplicates of one reply, while all of its packets stay queued.
    model.AdvanceTime(kA, kHeartbeatInterval);
    model.Settle({kA, kB, kC}, [](const Packet& packet) { return packet.receiver == kA; });
    const Packet reply = model.TakePackets(kB, kA).at(0);
    std::vector<std::vector<Packet>> queued_batches;
    for (int index = 0; index < kHeartbeatCount; ++index) {
      model.GetPackets().clear();
      model.Deliver(reply);
      model.AdvanceTime(kA, kHeartbeatInterval);
      queued_batches.push_back(std::exchange(model.GetPackets(), {}));
    }
    model.ExpireElectionTimeout(kA);
    ASSERT_FALSE(model.GetRaft(kA).IsPrimary());

    const std::string payload(test_case.payload_size, 'x');
    for (int index = 0; index < kHeartbeatCount; ++index) {
      const bool is_delayed = index < test_case.delayed_heartbeat_count;
      model.AdvanceTime(kB, is_delayed ? test_case.interval_at_b : kHeartbeatInterval);
      model.AdvanceTime(kC, is_delayed ? test_case.interval_at_c : kHeartbeatInterval);
      model.Settle({kB, kC});
      for (const Packet& packet : queued_batches[index]) {
        // The model's send window is too small for these entries, so they are added here.
        Message message = *Decode<Message>(packet.bytes);
        auto& request = std::get<AppendRequest>(message.body);
        request.previous.index += index;
        request.entries = {{message.term, payload}};
        model.Deliver({kA, packet.receiver, Encode(message)});
      }
    }
    EXPECT_EQ(model.GetRaft(kB).IsPrimary() || model.GetRaft(kC).IsPrimary(),
              test_case.expects_successor);
  }
}

// Figure 8 of the Raft paper.
TEST_F(RaftTest, EntryOfAnEarlierTermIsNotCommittedByCountingCopies) {
  model_.Propose(kA, "w");
  model_.Propose(kA, "x");
  model_.Settle({kA});
  model_.GetPackets().clear();
  Campaign(kC, kB, IsAppend);
  ASSERT_TRUE(GetRaft(kC).IsPrimary());
  model_.GetPackets().clear();

  // A wins term 3, and B receives its old entries but not the first one of term 3.
  model_.ExpireElectionTimeout(kA);
  Campaign(kA, kB);
  Campaign(kA, kB, [](const Packet& packet) {
    const Message message = *Decode<Message>(packet.bytes);
    const auto* request = std::get_if<AppendRequest>(&message.body);
    return request != nullptr && request->previous.index == 3 && request->probe_number > 4;
  });
  ASSERT_TRUE(GetRaft(kA).IsPrimary());
  ASSERT_EQ(model_.GetDisk(kB).entries.back().payload, "x");
  model_.AdvanceTime(kA, kSecondStandbyWait);
  EXPECT_FALSE(model_.IsCommitted("x"));
}

}  // namespace
}  // namespace snapshard::replication
