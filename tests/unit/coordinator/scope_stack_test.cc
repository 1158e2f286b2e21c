#include "coordinator/transaction/scope_stack.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {
namespace {

using testing::ElementsAre;

constexpr ObjectId kTableId = 7;
constexpr SnapshotVersion kFirstVersion = 10;
constexpr SnapshotVersion kNewerVersion = 20;

class ScopeStackTest : public testing::Test, private TableUseHistory {
 protected:
  ScopeStackTest() { StartAttempt(/*is_provisional=*/false); }

  static std::shared_ptr<const SharedSnapshot> MakeSnapshot(SnapshotVersion version) {
    auto shared = std::make_shared<SharedSnapshot>();
    shared->snapshot = Snapshot(version, /*xmax=*/100, {});
    shared->catalog = std::make_shared<CatalogImage>();
    shared->bucket_map = std::make_shared<BucketMap>();
    return shared;
  }
  void StartAttempt(bool is_provisional) {
    attempt_ = Attempt(/*first_id=*/1, PlanRetry(), *this);
    scopes_.SetIsolation(isolation_);
    scopes_.Start(MakeSnapshot(kFirstVersion), is_provisional);
  }
  void StartOneShotAttempt(bool is_provisional) {
    StartAttempt(is_provisional);
    scopes_.MarkOneShot(/*validates_tables=*/attempt_.plan.history.used_table_count == 0);
  }
  RetryPlan PlanRetry() const {
    if (scopes_.GetTop().snapshot == nullptr) return {};
    return coordinator::PlanRetry(attempt_, {}, /*contended_row_count=*/0, *this);
  }
  bool NeedsStatementSnapshots() const { return attempt_.plan.mode == AttemptMode::kInteractive; }
  Status CheckReads() { return scopes_.CheckReads({catalog_, 0, *this}); }
  Verdict FinishStatement() {
    return ValidateReads(scopes_.PopStatement(), {catalog_, 0, *this}, /*follows_reads=*/false);
  }
  void RenewSnapshot() {
    ASSERT_TRUE(CheckReads().IsOk());
    scopes_.ReplaceSnapshot(MakeSnapshot(kNewerVersion), scopes_.GetRenewalEpoch());
  }
  FragmentRequest MakeRequest(bool acquires_locks) {
    return {.code = FragmentCode::Create("", {kTableId}),
            .command_id = ++command_id_,
            .acquires_locks = acquires_locks};
  }
  ScopeStack::ResponseEffect RunRequest(const FragmentRequest& request,
                                        const data_protocol::Response& response) {
    return scopes_.RecordResponse(request, scopes_.ChooseReadMode(request), response,
                                  /*has_attempt_failed=*/false);
  }
  ScopeStack::ResponseEffect ScanTable() {
    return RunRequest(MakeRequest(/*acquires_locks=*/false),
                      {.snapshot_use = {.has_unlocked_read = true}});
  }
  ScopeStack::ResponseEffect LockRow(SnapshotVersion required_version) {
    return RunRequest(
        MakeRequest(/*acquires_locks=*/true),
        {.snapshot_use = {.required_version = required_version}, .conflict_key = "row"});
  }
  session_protocol::Commit BuildCommit() const {
    session_protocol::Commit commit;
    scopes_.AddCommitConditions(commit);
    return commit;
  }

  bool is_table_rarely_used_ = false;
  SnapshotVersion table_use_version_ = 0;
  CommandId command_id_ = 0;
  Isolation isolation_ = Isolation::kSnapshot;
  const CatalogImage catalog_;
  Attempt attempt_{/*first_id=*/1, RetryPlan(), *this};
  ScopeStack& scopes_ = attempt_.scopes;

 private:
  bool IsUnusedSince(ObjectId /*table_id*/, SnapshotVersion version) const override {
    return table_use_version_ <= version;
  }
  bool IsRarelyUsed(ObjectId /*table_id*/) const override { return is_table_rarely_used_; }
};

TEST_F(ScopeStackTest, UnlockedReadConflictsWithAMissedHolderInEitherOrder) {
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_TRUE(LockRow(0).status.IsOk());
  EXPECT_TRUE(IsConflict(LockRow(kNewerVersion).status));

  StartAttempt(/*is_provisional=*/false);
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  const auto effect = ScanTable();
  EXPECT_TRUE(IsConflict(effect.status));
  EXPECT_EQ(effect.contended_row.value_or(ContendedRow()).key, "row");
}

TEST_F(ScopeStackTest, OneShotTransactionMovesItsSnapshotPastItsLocks) {
  StartOneShotAttempt(/*is_provisional=*/false);
  const auto epoch = scopes_.GetRenewalEpoch();
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  EXPECT_NE(scopes_.GetRenewalEpoch(), epoch);
  EXPECT_FALSE(scopes_.GetTop().IsConfirmed());
  EXPECT_TRUE(BuildCommit().is_provisional);
  RenewSnapshot();
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_FALSE(BuildCommit().is_provisional);
  EXPECT_TRUE(scopes_.EndOneShot().IsOk());
}

TEST_F(ScopeStackTest, OutdatedOneShotStatementTakesAllItsLocksBeforeItFails) {
  StartOneShotAttempt(/*is_provisional=*/false);
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  EXPECT_TRUE(IsConflict(CheckReads()));
}

TEST_F(ScopeStackTest, AwaitedRequestEndsTheOneShotAttemptsAtReadCommitted) {
  isolation_ = Isolation::kReadCommitted;
  table_use_version_ = kNewerVersion;
  StartOneShotAttempt(/*is_provisional=*/false);
  ScanTable();
  LockRow(0);
  EXPECT_TRUE(CheckReads().IsOk());
  RunRequest(MakeRequest(/*acquires_locks=*/true), {.lock_wait_us = 1});
  EXPECT_TRUE(IsConflict(CheckReads()));
  EXPECT_FALSE(NeedsStatementSnapshots());
  for (int index = 0; index < 2; ++index) {
    StartAttempt(/*is_provisional=*/false);
    EXPECT_TRUE(NeedsStatementSnapshots());
  }
}

TEST_F(ScopeStackTest, ReadAfterALockNeedsAnUnusedTableAtReadCommitted) {
  isolation_ = Isolation::kReadCommitted;
  StartOneShotAttempt(/*is_provisional=*/true);
  EXPECT_TRUE(IsConflict(ScanTable().status));

  StartOneShotAttempt(/*is_provisional=*/false);
  EXPECT_FALSE(NeedsStatementSnapshots());
  const FragmentRequest lock_request = MakeRequest(/*acquires_locks=*/true);
  ScanTable();  // Its response overtakes that of the earlier command.
  RunRequest(lock_request, {});
  EXPECT_TRUE(CheckReads().IsOk());
  EXPECT_THAT(BuildCommit().read_table_ids, ElementsAre(kTableId));
  table_use_version_ = kNewerVersion;
  EXPECT_TRUE(IsConflict(CheckReads()));
  StartAttempt(/*is_provisional=*/false);
  EXPECT_TRUE(NeedsStatementSnapshots());
}

TEST_F(ScopeStackTest, ProvisionalSnapshotAllowsNoUnlockedReadAndNoInteraction) {
  StartOneShotAttempt(/*is_provisional=*/true);
  EXPECT_TRUE(IsConflict(ScanTable().status));
  StartOneShotAttempt(/*is_provisional=*/true);
  EXPECT_TRUE(IsConflict(scopes_.EndOneShot()));
}

TEST_F(ScopeStackTest, RollbackMakesALockedReadUnlocked) {
  EXPECT_TRUE(LockRow(0).status.IsOk());
  scopes_.RecordRollback(command_id_ + 1);
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  scopes_.RecordRollback(command_id_);
  EXPECT_TRUE(IsConflict(LockRow(kNewerVersion).status));
}

TEST_F(ScopeStackTest, RequestThatOutlastsTheOneShotStateCannotMoveTheSnapshot) {
  StartOneShotAttempt(/*is_provisional=*/false);
  const FragmentRequest request = MakeRequest(/*acquires_locks=*/true);
  const auto mode = scopes_.ChooseReadMode(request);
  EXPECT_TRUE(scopes_.EndOneShot().IsOk());
  const auto effect =
      scopes_.RecordResponse(request, mode, {.snapshot_use = {.required_version = kNewerVersion}},
                             /*has_attempt_failed=*/false);
  EXPECT_TRUE(IsConflict(effect.status));
}

TEST_F(ScopeStackTest, ValidatedReadHoldsUntilItsTableIsUsed) {
  is_table_rarely_used_ = true;
  StartOneShotAttempt(/*is_provisional=*/true);
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_TRUE(CheckReads().IsOk());
  EXPECT_THAT(BuildCommit().read_table_ids, ElementsAre(kTableId));
  table_use_version_ = kNewerVersion;
  EXPECT_TRUE(IsConflict(CheckReads()));

  // The next attempt does not rely on the table again.
  StartOneShotAttempt(/*is_provisional=*/true);
  table_use_version_ = 0;
  EXPECT_TRUE(IsConflict(ScanTable().status));
}

TEST_F(ScopeStackTest, UnknownOutcomeConfirmsOnlyAnUnconditionalCommit) {
  StartOneShotAttempt(/*is_provisional=*/true);
  EXPECT_TRUE(
      RunRequest(MakeRequest(/*acquires_locks=*/true), {.predecessor_ids = {50}}).status.IsOk());
  EXPECT_THAT(BuildCommit().predecessor_ids, ElementsAre(50));
  scopes_.RecordUnknownOutcome(scopes_.GetCatalogVersion());
  EXPECT_FALSE(scopes_.GetTop().IsConfirmed());
  scopes_.RecordPredecessorCommit(50);
  scopes_.RecordUnknownOutcome(scopes_.GetCatalogVersion() + 1);
  EXPECT_FALSE(scopes_.GetTop().IsConfirmed());
  scopes_.RecordUnknownOutcome(scopes_.GetCatalogVersion());
  EXPECT_TRUE(scopes_.GetTop().IsConfirmed());
}

TEST_F(ScopeStackTest, StatementIsOutdatedOnlyByItsOwnUnlockedRead) {
  scopes_.PushStatement(nullptr, {});
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  EXPECT_FALSE(CheckReads().IsOk());  // No commit can skip its validation.
  EXPECT_EQ(FinishStatement(), Verdict::kRestartStatement);

  scopes_.PushStatement(MakeSnapshot(kFirstVersion), {});
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_EQ(FinishStatement(), Verdict::kRestartStatement);

  scopes_.PushStatement(MakeSnapshot(kFirstVersion), {});
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  EXPECT_EQ(FinishStatement(), Verdict::kAccept);
}

TEST_F(ScopeStackTest, NewerVersionBesideAnotherKeyNeedsALaterSnapshot) {
  scopes_.PushStatement(nullptr, {});
  RunRequest(MakeRequest(/*acquires_locks=*/true),
             {.snapshot_use = {.required_version = kNewerVersion, .has_several_keys = true}});
  EXPECT_EQ(FinishStatement(), Verdict::kConfirm);
}

TEST_F(ScopeStackTest, ResponseCountsInTheScopeThatHasSentItsRequest) {
  scopes_.PushStatement(nullptr, {});
  ScanTable();
  const FragmentRequest request = MakeRequest(/*acquires_locks=*/true);
  const auto mode = scopes_.ChooseReadMode(request);
  scopes_.PushRoutine();
  RenewSnapshot();
  scopes_.PushStatement(nullptr, {});
  ScanTable();
  scopes_.RecordResponse(request, mode, {.snapshot_use = {.required_version = kNewerVersion}},
                         /*has_attempt_failed=*/false);
  EXPECT_EQ(FinishStatement(), Verdict::kAccept);
  scopes_.PopRoutine();
  EXPECT_EQ(scopes_.GetVersion(), kFirstVersion);
  EXPECT_EQ(FinishStatement(), Verdict::kRestartStatement);
}

TEST_F(ScopeStackTest, CatalogReadIsCheckedAgainstAMissedHolder) {
  scopes_.RecordCatalogRead();
  EXPECT_EQ(scopes_.FindUncheckedCatalogVersion(), std::nullopt);
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  EXPECT_EQ(scopes_.FindUncheckedCatalogVersion(), kNewerVersion);
  EXPECT_TRUE(BuildCommit().is_provisional);
  scopes_.RecordCatalogCheck(kNewerVersion);
  EXPECT_FALSE(BuildCommit().is_provisional);
}

}  // namespace
}  // namespace snapshard::coordinator
