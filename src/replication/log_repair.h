#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "common/task.h"
#include "replication/log_store.h"
#include "replication/raft.h"

namespace snapshard::replication {

// Unlike Raft's log, the files also have the entries before a gap, for the log's holders.
inline LogIndex GetRetainedBaseIndex(const Raft& raft, const LogStore& store) {
  return std::min(raft.GetLog().GetBase().index, store.GetIndex().GetBaseIndex());
}

class LogRepairHost {
 public:
  virtual void SendMessage(MemberIndex receiver, const Message& message) = 0;
  // Whether the archive or a slot has not released the entry at `index`.
  virtual bool IsEntryHeld(LogIndex index) const = 0;
  // Returns whether the state machine is durable up to `index`, and requests a flush otherwise.
  virtual bool PollDurableIndex(LogIndex index) = 0;

 protected:
  ~LogRepairHost() = default;
};

// Replaces each damaged segment by a new file with the intact entries of all three members, and
// answers the peers' requests for such entries.
class LogRepair {
 public:
  // The gaps of `store` count as damage.
  LogRepair(NodeEnvironment& environment, Raft& raft, LogStore& store, LogRepairHost& host);

  // Returns whether the damage is new. Requires: `extent` has a committed entry.
  bool AddDamage(const Extent& extent);
  bool IsLogDamaged() const { return !damaged_indexes_.empty() || store_.IsReplacingSegment(); }
  // Called periodically.
  void Poll();
  // Returns false if `message` is for Raft.
  bool HandleMessage(MemberIndex sender, const Message& message);

 private:
  // The entries of one segment that have been found so far.
  struct Salvage {
    void AddEntries(std::vector<SalvagedEntry> new_entries);
    LogIndex FindMissingIndex(LogIndex min_index) const;
    // Returns the index after which no entry is missing.
    LogIndex FindLastMissingIndex() const;

    LogIndex first_index = 0;
    LogIndex last_index = 0;
    std::map<LogIndex, SalvagedEntry> entries;
    size_t size = 0;
    bool is_conclusive = true;  // No member has a missing entry.
  };

  Task<> RepairAllSegments();
  // Returns false if the repair must be repeated later.
  Task<bool> RepairSegment(LogIndex damaged_index);
  Task<> CollectEntries(MemberIndex source, Salvage& salvage);
  Task<std::optional<SalvageReply>> RequestEntries(MemberIndex source, SalvageRequest request);
  void ReadEntries(SalvageRequest request, Function<void(SalvageReply)> done);
  void ForgetDiscardedDamage();

  NodeEnvironment& environment_;
  Raft& raft_;
  LogStore& store_;
  LogRepairHost& host_;
  std::set<LogIndex> damaged_indexes_;  // The first retained index of each damaged extent.
  bool is_running_ = false;
  // The source and the first index of the outstanding request, and its reply.
  std::pair<MemberIndex, LogIndex> awaited_request_;
  std::optional<SalvageReply> reply_;
  Task<> task_;
  std::unique_ptr<Worker> worker_;  // Created on first use, because most members never need it.
};

}  // namespace snapshard::replication
