#pragma once

#include <memory>

#include "manager/manager_metrics.h"
#include "manager/manager_primary.h"
#include "manager/manager_store.h"
#include "manager/redirect_reporter.h"
#include "manager/witness.h"
#include "replication/replicated_log.h"
#include "rpc/node_environment.h"
#include "storage/key_value_store.h"

namespace snapshard {

// One member of the manager group.
class Manager final : private ReplicatedStateMachine {
 public:
  static Result<std::unique_ptr<Manager>> Open(
      NodeEnvironment& environment, const ReplicationOptions& options,
      KeyValueStoreFactory& open_store,
      uint64_t retained_outcome_count = manager::kDefaultRetainedOutcomeCount);

  ReplicatedLog& GetLog() { return *log_; }
  const manager::ManagerState& GetState() const { return store_->GetState(); }
  // Calls `callback` once this member has committed a further step as the primary, which shows that
  // its state is current. Otherwise it never does.
  void CallAfterCommit(Function<void()> callback) {
    if (primary_ != nullptr) primary_->CallAfterCommit(std::move(callback));
  }
  // Fails with 57P03 unless this member is the primary.
  Result<ResizeStatus> HandleResizeRequest(const ResizeRequest& request);
  // From the next promotion on, each step starts with a RecordRestoreBounds.
  void EnableRestoreBounds() { logs_restore_bounds_ = true; }

 private:
  Manager(NodeEnvironment& environment, std::unique_ptr<manager::ManagerStore> store,
          uint64_t retained_outcome_count);

  void AcceptLink(Service service, std::unique_ptr<Link> link);
  void Tick();
  // Whether a stalled save prevents the truncation of a log that has grown far beyond it.
  bool HasSaveBacklog() const;

  void Apply(LogIndex index, std::string_view payload) override;
  void HandlePromotion(Term term) override;
  void HandleDemotion() override;
  bool IsBacklogged() const override;
  bool IsStalled() const override { return store_->GetStallTime() >= kStandbyStallTime; }
  LogIndex GetDurableIndex() const override { return store_->GetDurableIndex(); }
  Status ScrubFiles(uint64_t max_bytes_per_second) override {
    return store_->ScrubFiles(max_bytes_per_second);
  }
  void RequestFlush() override { store_->RequestFlush(); }
  void CreateCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done) override;
  void InstallCheckpoint(const Path& directory, Function<void(Status)> done) override;

  NodeEnvironment& environment_;
  const uint64_t retained_outcome_count_;
  bool logs_restore_bounds_ = false;
  std::unique_ptr<manager::ManagerStore> store_;
  size_t save_backlog_size_ = 0;  // The bytes that were applied during the running save.
  std::unique_ptr<ReplicatedLog> log_;
  std::unique_ptr<manager::ManagerPrimary> primary_;  // Null on a standby.
  std::optional<manager::Witness> witness_;
  manager::RedirectReporter redirect_reporter_;
  manager::ManagerMetrics metrics_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace snapshard
