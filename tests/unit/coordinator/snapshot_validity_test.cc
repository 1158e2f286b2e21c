#include "coordinator/transaction/snapshot_validity.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace snapshard::coordinator {
namespace {

using testing::ElementsAre;

constexpr ObjectId kTableId = 7;
constexpr SnapshotVersion kFirstVersion = 10;
constexpr SnapshotVersion kNewerVersion = 20;

class SnapshotValidityTest : public testing::Test, private TableUseHistory {
 protected:
  SnapshotValidityTest() { StartAttempt(/*is_provisional=*/false); }

  static std::shared_ptr<const SharedSnapshot> MakeSnapshot(SnapshotVersion version) {
    auto shared = std::make_shared<SharedSnapshot>();
    shared->snapshot = Snapshot(version, /*xmax=*/100, {});
    shared->catalog = std::make_shared<CatalogImage>();
    return shared;
  }
  void StartAttempt(bool is_provisional) {
    validity_.StartAttempt(MakeSnapshot(kFirstVersion), is_provisional);
  }
  void StartWholeAttempt(bool is_provisional) {
    StartAttempt(is_provisional);
    validity_.MarkWhole();
  }
  void RenewSnapshot() {
    ASSERT_TRUE(validity_.CheckReads().IsOk());
    validity_.ReplaceSnapshot(MakeSnapshot(kNewerVersion), validity_.GetRenewalEpoch());
  }
  FragmentRequest MakeRequest(bool acquires_locks) {
    return {.code = FragmentCode::Create("", {kTableId}),
            .command_id = ++command_id_,
            .acquires_locks = acquires_locks};
  }
  SnapshotValidity::ResponseEffect RunRequest(const FragmentRequest& request,
                                              const data_protocol::Response& response) {
    return validity_.RecordResponse(request, validity_.ChooseReadMode(request), response,
                                    /*has_attempt_failed=*/false);
  }
  SnapshotValidity::ResponseEffect ScanTable() {
    return RunRequest(MakeRequest(/*acquires_locks=*/false),
                      {.snapshot_use = {.has_unlocked_read = true}});
  }
  SnapshotValidity::ResponseEffect LockRow(SnapshotVersion required_version) {
    return RunRequest(
        MakeRequest(/*acquires_locks=*/true),
        {.snapshot_use = {.required_version = required_version}, .conflict_key = "row"});
  }
  session_protocol::Commit BuildCommit() const {
    session_protocol::Commit commit;
    validity_.AddCommitConditions(commit);
    return commit;
  }

  bool is_table_rarely_used_ = false;
  SnapshotVersion table_use_version_ = 0;
  CommandId command_id_ = 0;
  SnapshotValidity validity_{*this};

 private:
  bool IsUnusedSince(ObjectId /*table_id*/, SnapshotVersion version) const override {
    return table_use_version_ <= version;
  }
  bool IsRarelyUsed(ObjectId /*table_id*/) const override { return is_table_rarely_used_; }
};

TEST_F(SnapshotValidityTest, UnlockedReadConflictsWithAMissedHolderInEitherOrder) {
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_TRUE(LockRow(0).status.IsOk());
  EXPECT_TRUE(IsConflict(LockRow(kNewerVersion).status));

  StartAttempt(/*is_provisional=*/false);
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  const auto effect = ScanTable();
  EXPECT_TRUE(IsConflict(effect.status));
  EXPECT_EQ(effect.contended_row.value_or(ContendedRow()).key, "row");
}

TEST_F(SnapshotValidityTest, WholeTransactionMovesItsSnapshotPastItsLocks) {
  StartWholeAttempt(/*is_provisional=*/false);
  const auto epoch = validity_.GetRenewalEpoch();
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  EXPECT_NE(validity_.GetRenewalEpoch(), epoch);
  EXPECT_FALSE(validity_.IsConfirmed());
  EXPECT_TRUE(BuildCommit().is_provisional);
  RenewSnapshot();
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_FALSE(BuildCommit().is_provisional);
  EXPECT_TRUE(validity_.EndWhole().IsOk());
}

TEST_F(SnapshotValidityTest, OutdatedWholeStatementTakesAllItsLocksBeforeItFails) {
  StartWholeAttempt(/*is_provisional=*/false);
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  EXPECT_TRUE(IsConflict(validity_.CheckReads()));
}

TEST_F(SnapshotValidityTest, AwaitedRequestEndsTheWholeAttemptsAtReadCommitted) {
  validity_.SetReadCommitted(true);
  table_use_version_ = kNewerVersion;
  StartWholeAttempt(/*is_provisional=*/false);
  ScanTable();
  LockRow(0);
  EXPECT_TRUE(validity_.CheckReads().IsOk());
  RunRequest(MakeRequest(/*acquires_locks=*/true), {.lock_wait_us = 1});
  EXPECT_TRUE(IsConflict(validity_.CheckReads()));
  EXPECT_FALSE(validity_.NeedsStatementSnapshots());
  for (int index = 0; index < 2; ++index) {
    StartAttempt(/*is_provisional=*/false);
    EXPECT_TRUE(validity_.NeedsStatementSnapshots());
  }
}

TEST_F(SnapshotValidityTest, ReadAfterALockNeedsAnUnusedTableAtReadCommitted) {
  validity_.SetReadCommitted(true);
  StartWholeAttempt(/*is_provisional=*/true);
  EXPECT_TRUE(IsConflict(ScanTable().status));

  StartWholeAttempt(/*is_provisional=*/false);
  EXPECT_FALSE(validity_.NeedsStatementSnapshots());
  const FragmentRequest lock_request = MakeRequest(/*acquires_locks=*/true);
  ScanTable();  // Its response overtakes that of the earlier command.
  RunRequest(lock_request, {});
  EXPECT_TRUE(validity_.CheckReads().IsOk());
  EXPECT_THAT(BuildCommit().read_table_ids, ElementsAre(kTableId));
  table_use_version_ = kNewerVersion;
  EXPECT_TRUE(IsConflict(validity_.CheckReads()));
  StartAttempt(/*is_provisional=*/false);
  EXPECT_TRUE(validity_.NeedsStatementSnapshots());
}

TEST_F(SnapshotValidityTest, ProvisionalSnapshotAllowsNoUnlockedReadAndNoInteraction) {
  StartWholeAttempt(/*is_provisional=*/true);
  EXPECT_TRUE(IsConflict(ScanTable().status));
  StartWholeAttempt(/*is_provisional=*/true);
  EXPECT_TRUE(IsConflict(validity_.EndWhole()));
}

TEST_F(SnapshotValidityTest, RollbackMakesALockedReadUnlocked) {
  EXPECT_TRUE(LockRow(0).status.IsOk());
  validity_.RecordRollback(command_id_ + 1);
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  validity_.RecordRollback(command_id_);
  EXPECT_TRUE(IsConflict(LockRow(kNewerVersion).status));
}

TEST_F(SnapshotValidityTest, RequestThatOutlastsTheWholeStateCannotMoveTheSnapshot) {
  StartWholeAttempt(/*is_provisional=*/false);
  const FragmentRequest request = MakeRequest(/*acquires_locks=*/true);
  const auto mode = validity_.ChooseReadMode(request);
  EXPECT_TRUE(validity_.EndWhole().IsOk());
  const auto effect =
      validity_.RecordResponse(request, mode, {.snapshot_use = {.required_version = kNewerVersion}},
                               /*has_attempt_failed=*/false);
  EXPECT_TRUE(IsConflict(effect.status));
}

TEST_F(SnapshotValidityTest, StableReadHoldsUntilItsTableIsUsed) {
  is_table_rarely_used_ = true;
  StartWholeAttempt(/*is_provisional=*/true);
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_TRUE(validity_.CheckReads().IsOk());
  EXPECT_THAT(BuildCommit().read_table_ids, ElementsAre(kTableId));
  table_use_version_ = kNewerVersion;
  EXPECT_TRUE(IsConflict(validity_.CheckReads()));

  // The next attempt does not rely on the table again.
  StartWholeAttempt(/*is_provisional=*/true);
  table_use_version_ = 0;
  EXPECT_TRUE(IsConflict(ScanTable().status));
}

TEST_F(SnapshotValidityTest, UnknownOutcomeConfirmsOnlyAnUnconditionalCommit) {
  StartWholeAttempt(/*is_provisional=*/true);
  EXPECT_TRUE(
      RunRequest(MakeRequest(/*acquires_locks=*/true), {.predecessor_ids = {50}}).status.IsOk());
  EXPECT_THAT(BuildCommit().predecessor_ids, ElementsAre(50));
  validity_.RecordUnknownOutcome(validity_.GetCatalogVersion());
  EXPECT_FALSE(validity_.IsConfirmed());
  validity_.RecordPredecessorCommit(50);
  validity_.RecordUnknownOutcome(validity_.GetCatalogVersion() + 1);
  EXPECT_FALSE(validity_.IsConfirmed());
  validity_.RecordUnknownOutcome(validity_.GetCatalogVersion());
  EXPECT_TRUE(validity_.IsConfirmed());
}

TEST_F(SnapshotValidityTest, RunIsOutdatedOnlyByItsOwnUnlockedRead) {
  validity_.StartRun(nullptr);
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  EXPECT_FALSE(validity_.CheckReads().IsOk());  // No commit can skip EndRun().
  EXPECT_TRUE(validity_.EndRun().has_outdated_read);

  validity_.StartRun(MakeSnapshot(kFirstVersion));
  EXPECT_TRUE(ScanTable().status.IsOk());
  EXPECT_TRUE(validity_.EndRun().has_outdated_read);

  validity_.StartRun(MakeSnapshot(kFirstVersion));
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  const auto summary = validity_.EndRun();
  EXPECT_FALSE(summary.has_outdated_read || summary.needs_later_snapshot);
}

TEST_F(SnapshotValidityTest, NewerVersionBesideAnotherKeyNeedsALaterSnapshot) {
  validity_.StartRun(nullptr);
  RunRequest(MakeRequest(/*acquires_locks=*/true),
             {.snapshot_use = {.required_version = kNewerVersion, .has_several_keys = true}});
  EXPECT_TRUE(validity_.EndRun().needs_later_snapshot);
}

TEST_F(SnapshotValidityTest, CatalogReadIsCheckedAgainstAMissedHolder) {
  validity_.RecordCatalogRead();
  EXPECT_EQ(validity_.FindUncheckedCatalogVersion(), std::nullopt);
  EXPECT_TRUE(LockRow(kNewerVersion).status.IsOk());
  EXPECT_EQ(validity_.FindUncheckedCatalogVersion(), kNewerVersion);
  EXPECT_TRUE(BuildCommit().is_provisional);
  validity_.RecordCatalogCheck(kNewerVersion);
  EXPECT_FALSE(BuildCommit().is_provisional);
}

}  // namespace
}  // namespace snapshard::coordinator
