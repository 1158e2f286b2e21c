#include <gtest/gtest.h>

#include "simulation/environment/seeds.h"
#include "unit/replication/raft_model.h"

namespace snapshard::replication {
namespace {

// Takes random steps. Unlike a link, it reorders and duplicates packets, and delivers them to later
// incarnations.
class RandomWalk {
 public:
  explicit RandomWalk(uint64_t seed) : model_(seed), random_(seed) {}

  void TakeStep() {
    const size_t machine = random_.GenerateBelow(kMemberCount);
    const uint64_t choice = random_.GenerateBelow(100);
    if (choice < 60) return DeliverPacket();
    if (choice < 70) return model_.FlushLog(machine);
    if (choice < 80) return model_.FlushState(machine);
    if (choice < 87) return Propose(machine);
    if (choice < 90) return model_.AdvanceTime(machine, kHeartbeatInterval);
    if (choice < 92) return model_.ExpireElectionTimeout(machine);
    if (choice < 93) return model_.GetRaft(machine).TransferPrimary(std::nullopt);
    if (choice < 94) return model_.GetRaft(machine).HandleLinkOpened((machine + 1) % kMemberCount);
    if (choice < 95) old_disks_[machine] = model_.GetDisk(machine);
    if (choice == 95 && random_.IsOneIn(3)) Restart(machine);
    if (choice == 96) SettleTwoMachines(machine);
    if (choice == 97) SettleWithoutAppends();
  }

  size_t GetCommitCount() const { return model_.GetCommittedEntries().size(); }

 private:
  void DeliverPacket() {
    std::vector<RaftModel::Packet>& packets = model_.GetPackets();
    if (!delayed_packets_.empty() && random_.IsOneIn(10)) {
      return model_.Deliver(random_.Choose(delayed_packets_));
    }
    if (packets.empty()) return;
    const auto next =
        packets.begin() + (random_.IsOneIn(3) ? random_.GenerateBelow(packets.size()) : 0);
    const RaftModel::Packet packet = *next;
    packets.erase(next);
    if (random_.IsOneIn(8)) delayed_packets_.push_back(packet);
    if (delayed_packets_.size() > 10) delayed_packets_.pop_front();
    if (!random_.IsOneIn(8)) model_.Deliver(packet);
  }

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

  void SettleWithoutAppends() {
    model_.Settle({0, 1, 2},
                  [](const RaftModel::Packet& packet) { return packet.Holds<AppendRequest>(); });
  }

  RaftModel model_;
  simulation::Random random_;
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

}  // namespace
}  // namespace snapshard::replication
