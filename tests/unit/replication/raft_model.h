#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/codec.h"
#include "replication/raft.h"
#include "simulation/environment/random.h"

namespace snapshard::replication {

inline constexpr Duration kSecondStandbyWait = std::chrono::milliseconds(10);

// Three Rafts whose every message, flush and timeout is a separate step that the test chooses.
// After each step it asserts that no term has two primaries, that a committed entry never changes,
// and that a new primary has every committed entry.
class RaftModel {
 public:
  struct StoredEntry {
    Term term = 0;
    std::string payload;
    std::optional<VoterRemoval> removal;

    bool operator==(const StoredEntry&) const = default;
  };

  struct Disk {
    DurableState state;
    std::vector<StoredEntry> entries;
  };

  struct Packet {
    size_t sender = 0;
    size_t receiver = 0;
    std::string bytes;

    template <typename Body>
    bool Holds() const {
      return std::holds_alternative<Body>(Decode<Message>(bytes)->body);
    }
  };

  // Machines 0 to 2 run the members of the same index.
  explicit RaftModel(uint64_t seed = 1, Duration second_standby_wait = kSecondStandbyWait,
                     Duration max_batch_interval = {},
                     Duration voter_removal_delay = Duration::max());

  Raft& GetRaft(size_t machine) { return *machines_[machine].raft; }
  const Disk& GetDisk(size_t machine) const { return machines_[machine].disk; }
  bool IsStopped(size_t machine) const { return machines_[machine].is_stopped; }
  const std::vector<StoredEntry>& GetCommittedEntries() const { return committed_entries_; }
  bool IsCommitted(std::string_view payload) const;
  // The packets in flight.
  std::vector<Packet>& GetPackets() { return packets_; }

  // Loses the writes that were not flushed.
  void Restart(size_t machine, Disk disk);
  // Starts the next generation of `member` on a new machine, whose number it returns. Packets for
  // that member go to both machines.
  size_t Replace(MemberIndex member);
  void AdvanceTime(size_t machine, Duration step);
  void ExpireElectionTimeout(size_t machine) { AdvanceTime(machine, 2 * kElectionTimeout); }
  void Propose(size_t machine, std::string payload);
  void FlushLog(size_t machine);
  void FlushState(size_t machine);
  void Deliver(const Packet& packet);

  // Delivers and flushes until nothing happens. Packets that are not between two of `machines` stay
  // in flight, as do those for which `is_held` returns true.
  void Settle(const std::vector<size_t>& machines = {0, 1, 2},
              Function<bool(const Packet&)> is_held = nullptr);
  // Removes the packets in flight from `sender` to `receiver`, and returns them.
  std::vector<Packet> TakePackets(size_t sender, size_t receiver);

 private:
  struct PendingWrite {
    LogIndex previous_index = 0;
    std::vector<StoredEntry> entries;
  };

  struct Machine final : RaftHost {
    Machine(RaftModel& model, size_t number, MemberIndex member_index, uint32_t generation)
        : model(model), number(number), member_index(member_index), generation(generation) {}

    void SendMessage(MemberIndex receiver, const Message& message) override;
    void SaveState(const DurableState& state) override { pending_state = state; }
    void WriteLog(const LogWrite& write) override;
    void ReadEntries(MemberIndex, LogIndex) override { Panic("nothing is evicted"); }
    void FetchCheckpoint(MemberIndex) override { Panic("nothing is discarded"); }
    void HandleReplacement(uint32_t) override { is_stopped = true; }
    void HandleDataLoss(const Status&) override { Panic("a member has every committed entry"); }
    void ReportHandover(std::string_view) override {}
    uint64_t GenerateRandom() override { return model.random_.Generate(); }

    RaftModel& model;
    size_t number;
    MemberIndex member_index;
    uint32_t generation;
    Disk disk;
    std::optional<Raft> raft;
    Duration now{};
    bool is_stopped = false;
    std::optional<DurableState> pending_state;
    std::optional<PendingWrite> pending_write;
    std::vector<Packet> held_packets;
  };

  void FinishStep(Machine& machine);
  void CheckInvariants(Machine& machine);

  const ReplicationOptions options_;
  simulation::Random random_;
  std::deque<Machine> machines_;
  std::vector<Packet> packets_;
  std::vector<StoredEntry> committed_entries_;
  // For each committed entry, the term of the member that first knew it to be committed.
  std::vector<Term> commit_terms_;
  // Identifies the start of the machine that was the primary of each term.
  std::map<Term, uint64_t> primaries_;
  std::map<size_t, uint64_t> start_numbers_;
  uint64_t start_count_ = 0;
};

}  // namespace snapshard::replication
