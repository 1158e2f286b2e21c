#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "replication/replicated_log.h"
#include "simulation/environment/deployment.h"

namespace snapshard::replication {

inline constexpr size_t kTableFileSize = 10'000;

// What all members of all times have applied. A member that disagrees fails an assertion.
struct GroupHistory {
  // Element i is the hash of the payloads up to index i.
  std::vector<uint64_t> state_hashes{0};
  std::vector<Term> promoted_terms;
  int install_count = 0;
  // Each checkpoint holds the empty state, although its creator reports the applied index.
  bool are_checkpoints_outdated = false;
  // Of a checkpoint. The last one changes with each entry, and the others never.
  int table_file_count = 2;
  // This member's checkpoints have a damaged table file, until it installs one.
  std::optional<uint16_t> damaged_member;
  Duration install_duration{};
  uint64_t store_size = 0;  // As each member reports it, in bytes.
};

// A member whose replicated state is the hash of its payloads.
class HashingMember final : public simulation::Application, private ReplicatedStateMachine {
 public:
  static Result<std::unique_ptr<Application>> Open(NodeEnvironment& environment,
                                                   const ReplicationOptions& options,
                                                   GroupHistory& history);
  HashingMember(NodeEnvironment& environment, GroupHistory& history);

  ReplicatedLog* GetLog() override { return log_.get(); }
  LogIndex GetAppliedIndex() const { return state_.index; }
  void SetBacklogged(bool is_backlogged) { is_backlogged_ = is_backlogged; }

 private:
  struct State {
    LogIndex index = 0;
    uint64_t hash = 0;

    SNAPSHARD_FIELDS(index, hash)
  };

  void Apply(LogIndex index, std::string_view payload) override;
  void HandlePromotion(Term term) override;
  void HandleDemotion() override;
  bool IsBacklogged() const override { return is_backlogged_; }
  LogIndex GetDurableIndex() const override { return durable_index_; }
  void RequestFlush() override;
  Status ScrubFiles(uint64_t max_bytes_per_second) override;
  uint64_t GetFileSize() override { return history_.store_size; }
  void CreateCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done) override;
  Status VerifyCheckpointFile(FileSystem& file_system, const std::string& name,
                              const Path& path) const override;
  void InstallCheckpoint(const Path& directory, Function<void(Status)> done) override;

  void InstallState(const Path& directory, Function<void(Status)> done);
  Status WriteTableFiles(const Path& directory, LogIndex index);
  Status CheckTableFiles(const Path& directory);
  Status SaveState(const Path& directory, State state);
  Result<State> LoadState(const Path& directory);

  NodeEnvironment& environment_;
  GroupHistory& history_;
  State state_;
  LogIndex durable_index_ = 0;
  bool is_primary_ = false;
  bool is_installing_ = false;
  bool is_backlogged_ = false;
  std::unique_ptr<Timer> install_timer_;
  std::unique_ptr<Worker> worker_;
  std::unique_ptr<ReplicatedLog> log_;
};

// Three running HashingMembers in a simulation.
class TestGroup {
 public:
  explicit TestGroup(const simulation::SimulationOptions& simulation_options = {},
                     const ReplicationOptions& options = GetSmallOptions());

  static ReplicationOptions GetSmallOptions();

  simulation::SimulatedNode& GetNode(uint16_t index) const {
    return deployment.GetNode(GetId(index));
  }
  HashingMember* GetMember(uint16_t index) const;
  std::optional<MemberState> GetState(uint16_t index) const;
  std::optional<uint16_t> FindPrimary() const;
  LogIndex GetCommitIndex() const { return history.state_hashes.size() - 1; }

  // Proposes `size` random bytes on every member that acts as a primary.
  void Propose(size_t size = 50);
  // Proposes entries until `entry_count` more have been applied somewhere.
  [[nodiscard]] bool Commit(int entry_count, Duration timeout = std::chrono::seconds(20));
  // Waits until there is a primary, no member is recovering, and all have applied everything.
  [[nodiscard]] bool WaitUntilConverged(Duration timeout = std::chrono::seconds(10));

  GroupHistory history;
  simulation::Simulation simulation;
  simulation::Deployment deployment;

 private:
  static NodeId GetId(uint16_t index) { return {NodeRole::kManager, 0, index}; }
};

}  // namespace snapshard::replication
