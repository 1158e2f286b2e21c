#include "manager/manager_state.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "manager/failure_detector.h"
#include "txn/snapshot_mirror.h"

namespace snapshard::manager {
namespace {

using session_protocol::Commit;
using session_protocol::ProxyIdentity;
using session_protocol::RejectionReason;
using testing::ElementsAre;
using testing::IsEmpty;

// Every step also checks that a mirror of the deltas, and a decoded copy, agree with the state.
class ManagerStateTest : public testing::Test {
 protected:
  StepResult Apply(const Command& command) {
    StepResult result = state_.ApplyStep({&command, 1});
    if (result.encoded_delta) deltas_.Append(*result.encoded_delta);
    if (result.has_skipped_ids) {
      deltas_.Reset(state_.GetVersion());
      mirror_.Insert(state_.BuildSnapshot());
    }
    const SnapshotVersion known_version = mirror_.GetLatest().GetVersion();
    CHECK_OK(mirror_.ApplyDeltas(*deltas_.GetRange(known_version, state_.GetVersion())));
    state_ = *Decode<ManagerState>(Encode(state_));
    EXPECT_EQ(Encode(mirror_.GetLatest()), Encode(state_.BuildSnapshot()));
    return result;
  }

  SessionId Open(ProxyIdentity proxy) { return Apply(OpenSession{proxy}).opened_session_ids[0]; }

  BatchResult Submit(Batch batch) {
    batch.sequence = state_.GetSessions().at(batch.session_id).last_sequence + 1;
    Apply(batch);
    return state_.GetSessions().at(batch.session_id).recent_results.back();
  }

  Commit Begin(SessionId session_id) {
    const TransactionId id = Submit({.session_id = session_id, .begin_count = 1}).first_id;
    return {.transaction_id = id, .base_version = state_.GetVersion()};
  }

  std::vector<TransactionId> ListInFlightIds() { return state_.BuildSnapshot().ListInFlightIds(); }

  ManagerState state_;
  DeltaLog deltas_{1 << 20};
  SnapshotMirror mirror_;
};

TEST_F(ManagerStateTest, SkipsIdsAndKeepsThoseInFlight) {
  const SessionId session_id = Open({});
  for (const TransactionId min_xmax : {100, 100, 200, 50}) {
    Submit({.session_id = session_id, .begin_count = 1, .min_xmax = min_xmax});
  }
  EXPECT_THAT(ListInFlightIds(), ElementsAre(1, 100, 101, 200));
  EXPECT_EQ(state_.GetSkippedEndId(), 200);
  for (TransactionId id = kFirstTransactionId; id < state_.GetXmax(); ++id) {
    EXPECT_NE(state_.IsSkipped(id), state_.IsInFlight(id)) << id;
  }
  uint64_t count = 0;
  for (const TransactionId expected_id : {200, 101, 100, 1, 0, 0}) {
    EXPECT_EQ(state_.FindRecentId(++count), expected_id);
  }
}

TEST_F(ManagerStateTest, EvictedHistoryIdIsNoMismatch) {
  Apply(RecordHistoryId{1});
  Begin(Open({}));
  const SnapshotVersion version = state_.GetVersion();
  EXPECT_FALSE(state_.MayContainPosition({2, version}));
  for (HistoryId history_id = 2; history_id <= HistoryIndex::kMaxPrimaryCount + 1; ++history_id) {
    Apply(RecordHistoryId{history_id});
    ASSERT_TRUE(state_.MayContainPosition({1, version}));
    ASSERT_FALSE(state_.MayContainPosition({1, version + 1}));
  }
  EXPECT_FALSE(state_.FindLastVersion(1).has_value());
}

TEST_F(ManagerStateTest, RepeatedBatchHasNoEffect) {
  const Batch batch{.session_id = Open({}),
                    .sequence = 1,
                    .begin_count = 2,
                    .counter_operations = {{.counter_id = 5, .operand = 10}}};
  Apply(batch);
  EXPECT_FALSE(Apply(batch).encoded_delta.has_value());
  EXPECT_THAT(ListInFlightIds(), ElementsAre(1, 2));
  const BatchResult next = Submit(batch);
  EXPECT_EQ(next.first_id, 3U);
  EXPECT_THAT(next.previous_counter_values, ElementsAre(10));
}

TEST_F(ManagerStateTest, CommitIsRejectedIfALaterPrimaryLacksItsTerm) {
  const SessionId session_id = Open({});
  Apply(RegisterPrimary{
      .route = {0, 7}, .applied_index = 50, .last_write_index = 50, .logged_term = 5});
  for (const Term term : {5, 6, 7}) {
    Commit commit = Begin(session_id);
    commit.write_positions = {{.term = term, .index = 20}};
    EXPECT_EQ(Submit({.session_id = session_id, .commits = {commit}}).rejections.empty(), term != 6)
        << term;
  }
}

TEST_F(ManagerStateTest, CommitIsRejectedIfALaterPrimaryHasNoLoggedTerm) {
  const SessionId session_id = Open({});
  Apply(RegisterPrimary{.route = {0, 7}, .applied_index = 50, .last_write_index = 50});
  for (const Term term : {0, 6, 7}) {
    Commit commit = Begin(session_id);
    commit.write_positions = {{.term = term, .index = 20}};
    EXPECT_EQ(Submit({.session_id = session_id, .commits = {commit}}).rejections.empty(), term != 6)
        << term;
  }
}

TEST_F(ManagerStateTest, DeferredCommitsAreValidatedWhenTheirPredecessorFinishes) {
  const SessionId session_id = Open({});
  const Commit first = Begin(session_id);
  Commit second = Begin(session_id);
  Commit provisional = Begin(session_id);
  Commit last = Begin(session_id);
  second.predecessor_ids = {first.transaction_id};
  provisional.predecessor_ids = {second.transaction_id};
  provisional.is_provisional = true;
  last.predecessor_ids = {first.transaction_id, provisional.transaction_id};
  const BatchResult result =
      Submit({.session_id = session_id, .commits = {last, provisional, second}});
  EXPECT_THAT(result.rejections,
              testing::AllOf(testing::SizeIs(3),
                             testing::Each(testing::Field(&session_protocol::Rejection::reason,
                                                          RejectionReason::kDeferred))));

  Commit ddl = Begin(session_id);
  ddl.catalog_change =
      std::make_shared<CatalogChange>(CatalogChange{.definitions = {{7, "table"}}});
  Submit({.session_id = session_id, .commits = {ddl}});
  EXPECT_THAT(ListInFlightIds(), testing::SizeIs(4));
  const uint64_t sequence = state_.GetSessions().at(session_id).last_sequence + 1;
  EXPECT_THAT(
      Apply(Batch{.session_id = session_id, .sequence = sequence, .commits = {first}}).aborted_ids,
      ElementsAre(provisional.transaction_id, last.transaction_id));
  EXPECT_THAT(ListInFlightIds(), IsEmpty());
}

TEST_F(ManagerStateTest, PredecessorWhoseAbortWasForgottenDoesNotCountAsCommitted) {
  const SessionId session_id = Open({});
  Batch aborts{.session_id = session_id,
               .abort_ids = std::vector<TransactionId>(CommitDependencies::kMaxAbortCount + 1)};
  std::ranges::generate(aborts.abort_ids, [id = kFirstTransactionId]() mutable { return id++; });
  Submit({.session_id = session_id, .begin_count = CommitDependencies::kMaxAbortCount});
  Begin(session_id);
  Submit(aborts);
  Commit commit = Begin(session_id);
  commit.predecessor_ids = {kFirstTransactionId};
  EXPECT_EQ(Submit({.session_id = session_id, .commits = {commit}}).rejections.at(0).reason,
            RejectionReason::kPredecessorAborted);
}

TEST_F(ManagerStateTest, ExpiryAbortsOnlyTheUndecidedTransactionsOfItsSession) {
  const SessionId expiring = Open({.coordinator_index = 0});
  const SessionId other = Open({.coordinator_index = 1});
  const Commit committed = Begin(expiring);
  const Commit undecided = Begin(expiring);
  const Commit unrelated = Begin(other);
  EXPECT_THAT(Submit({.session_id = expiring, .commits = {committed}}).rejections, IsEmpty());

  EXPECT_THAT(Apply(ExpireSession{expiring}).aborted_ids, ElementsAre(undecided.transaction_id));
  Submit({.session_id = expiring, .begin_count = 1});
  EXPECT_THAT(ListInFlightIds(), ElementsAre(unrelated.transaction_id));

  const BatchResult resent =
      Submit({.session_id = Open({}), .commits = {committed, undecided, unrelated}});
  ASSERT_EQ(resent.rejections.size(), 3U);
  for (const auto& rejection : resent.rejections) {
    EXPECT_EQ(rejection.reason, RejectionReason::kNotInFlight);
  }
}

TEST_F(ManagerStateTest, RestartEndsTheSessionsOfAllLoopsOfThatCoordinator) {
  Begin(Open({.coordinator_index = 0, .loop_index = 0, .process_incarnation = 1}));
  Begin(Open({.coordinator_index = 0, .loop_index = 1, .process_incarnation = 1}));
  Begin(Open({.coordinator_index = 1, .loop_index = 0, .process_incarnation = 9}));
  EXPECT_THAT(ListInFlightIds(), ElementsAre(1, 2, 3));
  Open({.coordinator_index = 0, .loop_index = 0, .process_incarnation = 2});
  EXPECT_THAT(ListInFlightIds(), ElementsAre(3));
}

TEST_F(ManagerStateTest, GrantsATableLockOnceEachLiveSessionHasAcknowledgedBothRounds) {
  using session_protocol::AcknowledgeLock;
  using enum session_protocol::LockState;
  const SessionId owner = Open({.coordinator_index = 0});
  const SessionId other = Open({.coordinator_index = 1});
  const Commit migration = Begin(owner);
  const session_protocol::AcquireLock lock{{{GlobalLockKey::ForTable(1)}},
                                           migration.transaction_id};
  Submit({.session_id = owner, .lock_operations = {{1, lock}}});
  const auto acknowledge = [&](SessionId session_id, session_protocol::LockState state) {
    Submit({.session_id = session_id, .lock_operations = {{2, AcknowledgeLock{1, state}}}});
    return state_.GetLocks().BuildView(session_id).table_locks.at(1).state;
  };
  EXPECT_EQ(acknowledge(owner, kAnnounced), kAnnounced);
  const SessionId late = Open({.coordinator_index = 2});
  EXPECT_EQ(acknowledge(other, kAnnounced), kDraining);
  EXPECT_EQ(acknowledge(owner, kDraining), kDraining);
  EXPECT_EQ(acknowledge(other, kDraining), kDraining);
  EXPECT_EQ(acknowledge(late, kAnnounced), kDraining);
  Apply(ExpireSession{late});

  Commit write = Begin(other);
  write.used_table_ids = {1};
  const auto rejections = Submit({.session_id = other, .commits = {write}}).rejections;
  ASSERT_EQ(rejections.size(), 1U);
  EXPECT_EQ(rejections[0].reason, RejectionReason::kTableLocked);
  Submit({.session_id = owner, .commits = {migration}});
  EXPECT_TRUE(state_.GetLocks().IsEmpty());
}

TEST_F(ManagerStateTest, OrdersConcurrentSchemaChangesAndWrites) {
  const auto make_change = [](CatalogChange change) {
    return Commit{.catalog_change = std::make_shared<CatalogChange>(std::move(change))};
  };
  const Commit write{.used_table_ids = {1}};
  const Commit alter = make_change({.definitions = {{1, "altered"}}});
  const Commit validate = make_change({.definitions = {{1, "checked"}}, .consumed_table_ids = {1}});
  const Commit drop = make_change({.definitions = {{1, std::nullopt}}});
  const Commit create_other = make_change({.definitions = {{2, "other"}}});
  const struct {
    std::string_view name;
    Commit first, second;
    std::optional<RejectionReason> expected_reason;
  } kTestCases[] = {
      {"two writes", write, write, std::nullopt},
      {"write, then alter", write, alter, std::nullopt},
      {"alter, then write", alter, write, RejectionReason::kCatalogChanged},
      {"drop, then write", drop, write, RejectionReason::kCatalogChanged},
      {"write, then validation", write, validate, RejectionReason::kTableWritten},
      {"other table, then write", create_other, write, std::nullopt},
      {"two schema changes", create_other, alter, RejectionReason::kCatalogChanged},
  };
  const SessionId session_id = Open({});
  const auto begin = [&](Commit commit) {
    commit.transaction_id = Begin(session_id).transaction_id;
    commit.base_version = state_.GetVersion();
    return commit;
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    Submit({.session_id = session_id, .commits = {begin(alter)}});
    const Commit first = begin(test_case.first);
    const Commit second = begin(test_case.second);
    const auto rejections =
        Submit({.session_id = session_id, .commits = {first, second}}).rejections;
    ASSERT_EQ(rejections.size(), test_case.expected_reason ? 1U : 0U);
    if (rejections.empty()) continue;
    EXPECT_EQ(rejections[0].transaction_id, second.transaction_id);
    EXPECT_EQ(rejections[0].reason, test_case.expected_reason);
  }
}

TEST_F(ManagerStateTest, PinSurvivesExpiryButALapsedSnapshotIsNeverPinnedAgain) {
  SessionId session_id = Open({});
  const PinnedSnapshot lapsed{Begin(session_id).base_version, state_.GetXmax()};
  const PinnedSnapshot report{Begin(session_id).base_version, state_.GetXmax()};
  const SnapshotVersion horizon = Begin(session_id).base_version;
  Submit({.session_id = session_id, .retention = {{horizon, {report}}}});
  Submit({.session_id = session_id, .retention = {{0, {lapsed, report}}}});
  EXPECT_EQ(state_.ComputeRetention(), (Retention{horizon, {report}}));

  Apply(ExpireSession{session_id});
  EXPECT_EQ(state_.ComputeRetention(), (Retention{state_.GetVersion(), {report}}));
  session_id = Open({});
  Submit({.session_id = session_id, .retention = {{0, {report}}}});
  EXPECT_EQ(state_.ComputeRetention(), (Retention{state_.GetVersion(), {report}}));

  Apply(ExpireSession{session_id});
  Apply(ForgetSession{session_id});
  EXPECT_THAT(state_.ComputeRetention().pinned_snapshots, IsEmpty());
}

TEST_F(ManagerStateTest, IgnoresThePrimaryOfALowerTerm) {
  const Route current{.group = 3, .term = 5, .member_index = 1};
  Apply(RegisterPrimary{current});
  Apply(RegisterPrimary{{.group = 3, .term = 4, .member_index = 2}});
  EXPECT_THAT(state_.ListRoutesChangedAfter(0), ElementsAre(current));
  EXPECT_THAT(state_.ListRoutesChangedAfter(state_.GetVersion()), IsEmpty());
}

TEST_F(ManagerStateTest, CounterAssignmentComparesTheExpectedValue) {
  const BatchResult result = Submit({.session_id = Open({}),
                                     .counter_operations = {{1, 100},
                                                            {1, 7, true, /*expected_value=*/99},
                                                            {1, 60, true, /*expected_value=*/100},
                                                            {1, 0}}});
  EXPECT_THAT(result.previous_counter_values, ElementsAre(0, 100, 100, 60));
}

TEST_F(ManagerStateTest, SequenceContinuesFromItsCounter) {
  const struct {
    SequenceParameters parameters;
    uint64_t counter;
    SequencePosition expected_position;
    int64_t expected_next_value;
  } kTestCases[] = {
      {{5, 10, 1, 100}, 0, {5, false}, 5},
      {{5, 10, 1, 100}, 30, {25, true}, 35},
      {{5, 10, 1, 100}, ~uint64_t{0}, {4, false}, 4},
      {{5, 10, 1, 100}, 500, {100, true}, 100},  // Exhausted.
      {{-1, -2, -100, -1}, 6, {-5, true}, -7},
      {{2, 3, 1, 9, true}, 9, {8, true}, 1},
      {{2, 3, 1, 9, true}, 15, {4, true}, 7},
  };
  const SessionId session_id = Open({});
  ObjectId id = 0;
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(++id);
    Submit({.session_id = session_id, .counter_operations = {{id, test_case.counter}}});
    const Batch draw{.session_id = session_id,
                     .sequence_operations = {{id, id, 0, test_case.parameters, 1}}};
    EXPECT_THAT(Submit(draw).previous_sequence_positions, ElementsAre(test_case.expected_position));
    EXPECT_THAT(Submit(draw).previous_sequence_positions,
                ElementsAre(SequencePosition{test_case.expected_next_value, true}));
  }
}

TEST_F(ManagerStateTest, FailureDetectorExpiresSessionsByTheirLastSignal) {
  using namespace std::chrono_literals;
  const SessionId silent = Open({.coordinator_index = 0});
  const SessionId disconnected = Open({.coordinator_index = 1});
  const SessionId inherited = Open({.coordinator_index = 2});
  const SessionId active = Open({.coordinator_index = 3});
  FailureDetector detector;
  detector.RecordSessionActivity(silent);
  detector.RecordSessionDisconnect(disconnected);

  std::map<SessionId, std::chrono::milliseconds> expiry_times;
  for (auto time = kTickInterval; time < 10s; time += kTickInterval) {
    detector.RecordSessionActivity(active);
    for (const Command& command : detector.Tick(state_)) {
      if (!std::holds_alternative<RecordOverdueTime>(command))
        expiry_times.emplace(std::get<ExpireSession>(command).session_id, time);
      Apply(command);
    }
  }
  EXPECT_EQ(expiry_times,
            (decltype(expiry_times){{disconnected, 600ms}, {silent, 2100ms}, {inherited, 3200ms}}));
}

TEST_F(ManagerStateTest, FailureDetectorHandsOverOnlyWhenMostCoordinatorsAreCutOff) {
  for (const uint16_t cut_off_count : {1, 2}) {
    FailureDetector detector;
    for (int tick = 0; tick < 50; ++tick) {
      for (uint16_t index = 0; index < 3; ++index) {
        const NodeId node{.role = NodeRole::kCoordinator, .index = index};
        detector.RecordRedirectedNodes(/*standby_index=*/2, {&node, 1});
        if (index >= cut_off_count) detector.RecordContact(node);
      }
      detector.Tick(state_);
    }
    EXPECT_EQ(detector.FindBetterConnectedStandby(),
              cut_off_count == 2 ? std::optional<uint16_t>(2) : std::nullopt);
  }
}

TEST_F(ManagerStateTest, AnAddedGroupDoesNotInheritTheLateReportOfARemovedOne) {
  Apply(ChangeLayout{.group_count = 1, .initial_group_count = 2});
  Apply(RecordRestoreBounds{.applied_indexes = {{0, 40}, {1, 90}}});
  while (state_.GetLayout()->resize) {
    EXPECT_EQ(state_.GetRestoreIndex(1), 90);
    Apply(ChangeLayout{.action = ChangeLayout::Action::kAdvance,
                       .base_revision = state_.GetLayout()->revision});
  }
  Apply(RecordRestoreBounds{.applied_indexes = {{1, 95}}});
  Apply(ChangeLayout{.base_revision = state_.GetLayout()->revision, .group_count = 2});
  ASSERT_EQ(state_.GetLayout()->GetActiveGroupCount(), 2);
  EXPECT_EQ(state_.GetRestoreIndex(0), 40);
  EXPECT_EQ(state_.GetRestoreIndex(1), 0);
}

TEST_F(ManagerStateTest, AnAddedGroupDoesNotInheritTheLateRegistrationOfARemovedOne) {
  Apply(ChangeLayout{.group_count = 1, .initial_group_count = 2});
  while (state_.GetLayout()->resize) {
    Apply(ChangeLayout{.action = ChangeLayout::Action::kAdvance,
                       .base_revision = state_.GetLayout()->revision});
  }
  Apply(RegisterPrimary{.route = {1, 7}, .applied_index = 95, .last_write_index = 90});
  Apply(RegisterPrimary{.route = {1, 8}, .applied_index = 2});
  Apply(ChangeLayout{.base_revision = state_.GetLayout()->revision, .group_count = 2});
  EXPECT_EQ(state_.GetRegisteredTerm(1), 8);
  EXPECT_EQ(state_.GetWriteIndexes(1).untracked_index, 2);
  EXPECT_THAT(state_.GetWriteIndexes(1).initial_indexes, ElementsAre(testing::Pair(8, 0)));
}

}  // namespace
}  // namespace snapshard::manager
