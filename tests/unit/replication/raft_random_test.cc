#include <gtest/gtest.h>

#include "simulation/environment/seeds.h"
#include "unit/replication/raft_model.h"

namespace snapshard::replication {
namespace {

// Takes random steps. Unlike a link, it reorders and duplicates packets, and delivers them to later
// incarnations.
class RandomWalk {
 public:
  // Each seed has its own weights, so that some runs dwell on elections and others on restarts.
  explicit RandomWalk(uint64_t seed, bool removes_voters = false)
      : model_(seed, seed % 3 == 0 ? kSecondStandbyWait : Duration::zero(), {},
               removes_voters ? 3 * kHeartbeatInterval : Duration::max()),
        random_(seed) {
    const std::array<std::pair<Step, uint64_t>, 12> max_weights = {{
        {&RandomWalk::DeliverPacket, 100},
        {&RandomWalk::DeliverDelayedPacket, 15},
        {&RandomWalk::Flush, 40},
        {&RandomWalk::Propose, 12},
        {&RandomWalk::SendHeartbeats, 6},
        {&RandomWalk::ExpireElectionTimeout, 6},
        {&RandomWalk::TransferPrimary, 2},
        {&RandomWalk::SaveOldDisk, 2},
        {&RandomWalk::Restart, 2},
        {&RandomWalk::MovePartition, 2},
        {&RandomWalk::SettleTwoMachines, 4},
        {&RandomWalk::SettleWithoutAppends, 2},
    }};
    for (const auto& [step, max_weight] : max_weights) {
      steps_.insert(steps_.end(), random_.GenerateBetween(1 + max_weight / 5, max_weight), step);
    }
    if (!removes_voters) return;
    steps_.insert(steps_.end(), random_.GenerateBetween(2, 20), &RandomWalk::RunTwoMachines);
    steps_.insert(steps_.end(), random_.GenerateBetween(0, 6), &RandomWalk::Restart);
  }

  void TakeStep() { (this->*random_.Choose(steps_))(random_.GenerateBelow(kMemberCount)); }

  size_t GetCommitCount() const { return model_.GetCommittedEntries().size(); }

  size_t CountVoterChanges() const {
    const auto& entries = model_.GetCommittedEntries();
    size_t change_count = 0;
    for (size_t index = 1; index < entries.size(); ++index)
      change_count += entries[index].removal != entries[index - 1].removal ? 1 : 0;
    return change_count;
  }

  // Ends the faults. Returns whether the group then commits with three voters.
  bool Recover() {
    const size_t commit_count = GetCommitCount();
    for (size_t machine = 0; machine < kMemberCount; ++machine) {
      model_.Settle();
      model_.GetRaft(machine).HandleLinkOpened((machine + 1) % kMemberCount);
    }
    for (size_t step = 0; step < 300; ++step) {
      SendHeartbeats(step % kMemberCount);
      Propose(step % kMemberCount);
      model_.Settle();
      if (GetCommitCount() > commit_count && !model_.GetCommittedEntries().back().removal)
        return true;
    }
    return false;
  }

 private:
  using Step = void (RandomWalk::*)(size_t machine);

  void DeliverPacket(size_t /*machine*/) {
    std::vector<RaftModel::Packet>& packets = model_.GetPackets();
    if (packets.empty()) return;
    const auto next =
        packets.begin() + (random_.IsOneIn(3) ? random_.GenerateBelow(packets.size()) : 0);
    const RaftModel::Packet packet = std::move(*next);
    packets.erase(next);
    if (random_.IsOneIn(8)) delayed_packets_.push_back(packet);
    if (delayed_packets_.size() > 10) delayed_packets_.pop_front();
    if (!IsCutOff(packet) && !random_.IsOneIn(10)) model_.Deliver(packet);
  }

  void DeliverDelayedPacket(size_t /*machine*/) {
    if (!delayed_packets_.empty()) model_.Deliver(random_.Choose(delayed_packets_));
  }

  // Cuts the path between the two other machines, or none.
  void MovePartition(size_t machine) {
    bridge_machine_ = random_.IsOneIn(3) ? std::nullopt : std::optional(machine);
    model_.GetRaft(machine).HandleLinkOpened((machine + 1) % kMemberCount);
  }

  bool IsCutOff(const RaftModel::Packet& packet) const {
    return bridge_machine_ == kMemberCount - packet.sender - packet.receiver;
  }

  void Flush(size_t machine) {
    random_.IsOneIn(2) ? model_.FlushLog(machine) : model_.FlushState(machine);
  }
  void SendHeartbeats(size_t machine) { model_.AdvanceTime(machine, kHeartbeatInterval); }
  void ExpireElectionTimeout(size_t machine) {
    if (!model_.GetRaft(machine).IsPrimary() || random_.IsOneIn(3))
      model_.ExpireElectionTimeout(machine);
  }
  void TransferPrimary(size_t machine) { model_.GetRaft(machine).TransferPrimary(std::nullopt); }
  void SaveOldDisk(size_t machine) { old_disks_[machine] = model_.GetDisk(machine); }

  void Propose(size_t machine) {
    if (model_.GetRaft(machine).IsPrimary()) model_.Propose(machine, std::to_string(++payload_));
  }

  // A member loses data only after the last one that did has recovered.
  void Restart(size_t machine) {
    if (machine_missing_data_ && !model_.GetRaft(*machine_missing_data_).IsRecovering()) {
      machine_missing_data_.reset();
    }
    if (machine_missing_data_.value_or(machine) != machine || random_.IsOneIn(4)) {
      return model_.Restart(machine, model_.GetDisk(machine));
    }
    machine_missing_data_ = machine;
    model_.Restart(machine, random_.IsOneIn(3) ? RaftModel::Disk() : old_disks_[machine]);
  }

  void SettleTwoMachines(size_t machine) { model_.Settle({machine, (machine + 1) % kMemberCount}); }

  // The third machine is absent, for up to the delay of its removal.
  void RunTwoMachines(size_t machine) {
    for (uint64_t count = random_.GenerateBetween(1, 4); count > 0; --count) {
      SettleTwoMachines(machine);
      SendHeartbeats(machine);
    }
    if (random_.IsOneIn(2)) model_.TakePackets(machine, (machine + 2) % kMemberCount);
  }

  void SettleWithoutAppends(size_t /*machine*/) {
    model_.Settle({0, 1, 2},
                  [](const RaftModel::Packet& packet) { return packet.Holds<AppendRequest>(); });
  }

  RaftModel model_;
  simulation::Random random_;
  std::vector<Step> steps_;
  std::optional<size_t> bridge_machine_;
  std::deque<RaftModel::Packet> delayed_packets_;
  std::array<RaftModel::Disk, kMemberCount> old_disks_;
  std::optional<size_t> machine_missing_data_;
  int payload_ = 0;
};

TEST(RaftRandomTest, StaysSafeUnderArbitraryInterleavings) {
  size_t commit_count = 0;
  simulation::ForEachSeed(3000, [&](uint64_t seed) {
    RandomWalk walk(seed);
    for (int step = 0; step < 3000; ++step) walk.TakeStep();
    commit_count += walk.GetCommitCount();
  });
  EXPECT_GT(commit_count, 0);
}

TEST(RaftRandomTest, StaysSafeAndRecoversWhileVotersChange) {
  ASSERT_TRUE(ActivateClusterVersion(6).IsOk());
  size_t change_count = 0;
  simulation::ForEachSeed(1500, [&](uint64_t seed) {
    RandomWalk walk(seed, /*removes_voters=*/true);
    for (int step = 0; step < 1500; ++step) walk.TakeStep();
    change_count += walk.CountVoterChanges();
    EXPECT_TRUE(walk.Recover()) << "seed " << seed;
  });
  EXPECT_GT(change_count, 0);
}

}  // namespace
}  // namespace snapshard::replication
