#include "unit/replication/raft_model.h"

#include <algorithm>
#include <utility>

namespace snapshard::replication {
namespace {

// Two small entries fill a batch.
constexpr size_t kMaxBatchSize = 2 * sizeof(EntryView);
// More steps mean that two members answer each other forever.
constexpr int kMaxSettleStepCount = 100'000;

}  // namespace

void RaftModel::Machine::SendMessage(MemberIndex receiver, const Message& message) {
  for (const Machine& other : model.machines_) {
    if (other.member_index != receiver) continue;
    (pending_state ? held_packets : model.packets_)
        .push_back({number, other.number, Encode(message)});
  }
}

void RaftModel::Machine::WriteLog(const LogWrite& write) {
  CHECK(!pending_write);
  pending_write = PendingWrite{write.previous.index};
  for (const EntryView& entry : write.entries) {
    pending_write->entries.push_back({entry.term, std::string(entry.payload), entry.removal});
  }
}

RaftModel::RaftModel(uint64_t seed, Duration second_standby_wait, Duration max_batch_interval,
                     Duration voter_removal_delay)
    : options_{.second_standby_wait = second_standby_wait,
               .voter_removal_delay = voter_removal_delay,
               .max_batch_interval = max_batch_interval,
               .max_batch_size = kMaxBatchSize},
      random_(seed) {
  for (MemberIndex index = 0; index < kMemberCount; ++index) {
    machines_.emplace_back(*this, index, index, 0);
  }
  for (size_t machine = 0; machine < kMemberCount; ++machine) Restart(machine, {});
}

bool RaftModel::IsCommitted(std::string_view payload) const {
  return std::ranges::count(committed_entries_, payload, &StoredEntry::payload) > 0;
}

void RaftModel::Restart(size_t number, Disk disk) {
  Machine& machine = machines_[number];
  machine.disk = std::move(disk);
  machine.disk.state.generations[machine.member_index] = machine.generation;
  machine.now = {};
  machine.pending_state.reset();
  machine.pending_write.reset();
  machine.held_packets.clear();
  start_numbers_[number] = ++start_count_;

  RecoveredLog recovered{.state = machine.disk.state};
  for (const auto& [term, payload, removal] : machine.disk.entries)
    recovered.log.Append(term, payload, removal);
  recovered.state.term = std::max(recovered.state.term, recovered.log.GetLast().term);
  if (recovered.log.GetLast().index < recovered.state.required_index) {
    recovered.lost_position = recovered.log.GetLast();
  }
  machine.raft.emplace(machine, machine.member_index, std::move(recovered), options_);
  for (MemberIndex index = 0; index < kMemberCount; ++index) {
    if (index != machine.member_index) machine.raft->HandleLinkOpened(index);
  }
}

size_t RaftModel::Replace(MemberIndex member) {
  const size_t number = machines_.size();
  machines_.emplace_back(*this, number, member, number);
  Restart(number, {});
  return number;
}

void RaftModel::AdvanceTime(size_t number, Duration step) {
  Machine& machine = machines_[number];
  machine.now += step;
  machine.raft->SetTime(machine.now);
  FinishStep(machine);
}

void RaftModel::Propose(size_t machine, std::string payload) {
  GetRaft(machine).Propose(std::move(payload));
  FinishStep(machines_[machine]);
}

void RaftModel::FlushLog(size_t number) {
  Machine& machine = machines_[number];
  const std::optional<PendingWrite> write = std::exchange(machine.pending_write, std::nullopt);
  if (!write) return;
  CHECK_LE(write->previous_index, machine.disk.entries.size());
  machine.disk.entries.resize(write->previous_index);
  std::ranges::copy(write->entries, std::back_inserter(machine.disk.entries));
  machine.raft->HandleLogFlushed();
  FinishStep(machine);
}

void RaftModel::FlushState(size_t number) {
  Machine& machine = machines_[number];
  if (!machine.pending_state) return;
  machine.disk.state = *std::exchange(machine.pending_state, std::nullopt);
  std::ranges::move(std::exchange(machine.held_packets, {}), std::back_inserter(packets_));
}

void RaftModel::Deliver(const Packet& packet) {
  Machine& machine = machines_[packet.receiver];
  if (machine.is_stopped) return;
  machine.raft->HandleMessage(machines_[packet.sender].member_index,
                              *Decode<Message>(packet.bytes));
  FinishStep(machine);
}

void RaftModel::Settle(const std::vector<size_t>& machines, Function<bool(const Packet&)> is_held) {
  const auto is_deliverable = [&](const Packet& packet) {
    return std::ranges::count(machines, packet.sender) > 0 &&
           std::ranges::count(machines, packet.receiver) > 0 && !(is_held && is_held(packet));
  };
  for (int step_count = 0;; ++step_count) {
    CHECK_LT(step_count, kMaxSettleStepCount);
    for (const size_t machine : machines) {
      while (machines_[machine].pending_write) FlushLog(machine);
      FlushState(machine);
    }
    const auto next = std::ranges::find_if(packets_, is_deliverable);
    if (next == packets_.end()) return;
    const Packet packet = std::move(*next);
    packets_.erase(next);
    Deliver(packet);
  }
}

std::vector<RaftModel::Packet> RaftModel::TakePackets(size_t sender, size_t receiver) {
  const auto is_selected = [&](const Packet& packet) {
    return packet.sender == sender && packet.receiver == receiver;
  };
  std::vector<Packet> selected;
  std::ranges::copy_if(packets_, std::back_inserter(selected), is_selected);
  std::erase_if(packets_, is_selected);
  return selected;
}

void RaftModel::FinishStep(Machine& machine) {
  if (machine.is_stopped) return;
  CheckInvariants(machine);
  machine.raft->ProduceBatch();
  CheckInvariants(machine);
}

void RaftModel::CheckInvariants(Machine& machine) {
  const Raft& raft = *machine.raft;
  const auto get_entry = [&](LogIndex index) {
    const EntryView entry = raft.GetLog().GetEntry(index);
    return StoredEntry{entry.term, std::string(entry.payload), entry.removal};
  };
  for (LogIndex index = 1; index <= raft.GetApplicableIndex(); ++index) {
    if (index > committed_entries_.size()) {
      committed_entries_.push_back(get_entry(index));
      commit_terms_.push_back(raft.GetTerm());
    }
    CHECK(get_entry(index) == committed_entries_[index - 1]);
  }
  if (!raft.IsPrimary()) return;
  const uint64_t start_number = start_numbers_[machine.number];
  CHECK_EQ(primaries_.emplace(raft.GetTerm(), start_number).first->second, start_number);
  for (LogIndex index = 1; index <= committed_entries_.size(); ++index) {
    if (commit_terms_[index - 1] >= raft.GetTerm()) continue;
    CHECK(raft.GetLog().Contains({committed_entries_[index - 1].term, index}));
  }
}

}  // namespace snapshard::replication
