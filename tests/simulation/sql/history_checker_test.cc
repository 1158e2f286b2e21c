// Each test records a history in two variants that differ in one detail, and expects that the
// checker accepts one and rejects the other.

#include "simulation/sql/history_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace snapshard::simulation {
namespace {

using enum StatementType;
using enum Table;
using Rows = std::vector<std::vector<std::string>>;

struct Step {
  Statement statement;
  StatementResult result{.row_count = statement.written_rows.size()};
};
using Steps = std::vector<Step>;

Step Return(Statement statement, Rows rows) { return {std::move(statement), {std::move(rows), 1}}; }

Step Fail(Statement statement, SqlState code, std::string detail = "") {
  return {std::move(statement), {.status = Error{.code = code, .detail = std::move(detail)}}};
}

Step UpdateAccount(int64_t id, Token token, int64_t amount = 0) {
  return {MakeAccountUpdate({id, amount, token}, false)};
}

Step ReadAccount(int64_t id, const std::string& tokens, int64_t balance = kInitialBalance,
                 StatementType type = kReadAccounts) {
  return Return(MakeAccountRead({&Row::id, id}, type),
                {{std::to_string(id), std::to_string(balance), tokens}});
}

Step LockAccount(StatementType type) { return ReadAccount(1, "", kInitialBalance, type); }

Step InsertRow(Table table, Row row) { return {MakeInsert(table, row)}; }

Step DeleteRow(Table table, Row row) {
  return Return(MakeDelete(table, {&Row::id, row.id}), {{std::to_string(row.token)}});
}

Step ReadRows(Table table, const std::vector<Row>& rows, Filter filter = {}) {
  Step step{MakeRead(table, filter)};
  for (const auto& [id, reference, token] : rows) {
    step.result.rows.push_back(
        {std::to_string(id), std::to_string(reference), std::to_string(token)});
  }
  return step;
}

Steps DropAndRollBack(const SchemaObject& object) {
  return {{{.text = "SAVEPOINT s", .type = kSavepoint}},
          {object.MakeDrop()},
          {{.text = "ROLLBACK TO s", .type = kRollBackToSavepoint}}};
}

constexpr SchemaObject kConstraint{SchemaObject::Type::kCheck, kAccounts, 3};
constexpr Row kRow1{1, 0, 1};
constexpr Row kRow2{2, 1, 2};  // Can be a child of kRow1.

class SqlHistoryTest : public testing::TestWithParam<bool> {
 protected:
  template <typename T>
  static T Select(T valid, T invalid) {
    return GetParam() ? std::move(invalid) : std::move(valid);
  }

  void AddSteps(TransactionRecord& transaction, const Steps& steps) {
    for (const auto& [statement, result] : steps)
      transaction.AddStatement(statement, result, history_.AddEvent());
  }

  TransactionRecord& Begin(const Steps& steps) {
    TransactionRecord& transaction = history_.AddTransaction();
    AddSteps(transaction, steps);
    return transaction;
  }

  TransactionRecord& BeginReadCommitted() {
    TransactionRecord& transaction = history_.AddTransaction();
    transaction.is_read_committed = true;
    return transaction;
  }

  // Sends `steps` in one request.
  void AddRequest(TransactionRecord& transaction, const Steps& steps) {
    transaction.last_request_event = history_.AddEvent();
    for (const auto& [statement, result] : steps)
      transaction.AddStatement(statement, result, history_.AddEvent());
  }

  TransactionRecord& RequestCommit(TransactionRecord& transaction,
                                   Outcome outcome = Outcome::kCommitted) {
    transaction.commit_request_event = history_.AddEvent();
    transaction.outcome = outcome;
    return transaction;
  }

  void End(TransactionRecord& transaction) { transaction.end_event = history_.AddEvent(); }

  void AddTransaction(const Steps& steps, Outcome outcome = Outcome::kCommitted) {
    End(RequestCommit(Begin(steps), outcome));
  }

  void ExpectVerdict(const Steps& final_reads, const std::string& category) {
    AddTransaction(final_reads);
    EXPECT_THAT(CheckHistory(history_).ToString(),
                testing::StartsWith(GetParam() ? "XX000: " + category + ":" : "OK"));
  }

  History history_;
};

INSTANTIATE_TEST_SUITE_P(ValidAndInvalid, SqlHistoryTest, testing::Bool());

TEST_P(SqlHistoryTest, ReadCommittedStatementMissesAnAcknowledgedCommit) {
  TransactionRecord& reader = BeginReadCommitted();
  AddRequest(reader, {ReadAccount(1, "")});
  AddTransaction({UpdateAccount(1, 1)});
  AddRequest(reader, {ReadAccount(1, Select("1 ", ""))});
  End(RequestCommit(reader));
  ExpectVerdict({ReadAccount(1, "1 ")}, "real time");
}

TEST_P(SqlHistoryTest, ReadCommittedStatementSeesAPartOfATransaction) {
  TransactionRecord& writer =
      RequestCommit(Begin({InsertRow(kHolds, kRow1), InsertRow(kHolds, kRow2)}));
  TransactionRecord& reader = BeginReadCommitted();
  AddRequest(reader, {ReadRows(kHolds, {}),
                      ReadRows(kHolds, Select<std::vector<Row>>({kRow1, kRow2}, {kRow1}))});
  End(RequestCommit(reader));
  End(writer);
  ExpectVerdict({ReadRows(kHolds, {kRow1, kRow2})}, "isolation");
}

TEST_P(SqlHistoryTest, ReadCommittedSnapshotGoesBackward) {
  TransactionRecord& writer = RequestCommit(Begin({UpdateAccount(1, 1)}));
  TransactionRecord& reader = BeginReadCommitted();
  AddRequest(reader, {ReadAccount(1, Select("", "1 ")), ReadAccount(1, Select("1 ", ""))});
  End(RequestCommit(reader));
  End(writer);
  ExpectVerdict({ReadAccount(1, "1 ")}, "isolation");
}

TEST_P(SqlHistoryTest, ReadCommittedLockReturnsAnUndecidedUpdate) {
  TransactionRecord& writer = RequestCommit(Begin({UpdateAccount(1, 1)}));
  TransactionRecord& successor = BeginReadCommitted();
  AddRequest(successor, {ReadAccount(1, "1 ", kInitialBalance, kLockAccountExclusive)});
  AddTransaction({ReadAccount(1, Select("1 ", ""))});
  End(writer);
  End(RequestCommit(successor));
  ExpectVerdict({ReadAccount(1, "1 ")}, "real time");
}

TEST_P(SqlHistoryTest, ReadCommittedUpdatePrecedesTheCommitOfTheEarlierWriter) {
  TransactionRecord& writer = RequestCommit(Begin({UpdateAccount(1, 1)}));
  TransactionRecord& successor = BeginReadCommitted();
  AddRequest(successor, {UpdateAccount(1, 2)});
  AddTransaction({ReadAccount(1, Select("1 ", ""))});
  End(writer);
  End(RequestCommit(successor));
  ExpectVerdict({ReadAccount(1, "2 1 ")}, "real time");
}

TEST_P(SqlHistoryTest, ReadCommittedLockPrecedesTheCommitOfTheEarlierHolder) {
  const Step lock = LockAccount(kLockAccountExclusive);
  TransactionRecord& holder = RequestCommit(Begin({lock, InsertRow(kEntries, kRow1)}));
  TransactionRecord& successor = BeginReadCommitted();
  AddRequest(successor, {lock, InsertRow(kEntries, kRow2)});
  AddTransaction({Select(ReadRows(kEntries, {kRow1}), ReadRows(kEntries, {}))});
  End(holder);
  End(RequestCommit(successor));
  ExpectVerdict({ReadAccount(1, ""), ReadRows(kEntries, {kRow1, kRow2})}, "real time");
}

TEST_P(SqlHistoryTest, ReadCommittedUpdatePrecedesTheCommitOfTheEarlierHolder) {
  const Step lock = LockAccount(kLockAccountExclusive);
  TransactionRecord& holder = RequestCommit(Begin({lock, InsertRow(kEntries, kRow1)}));
  TransactionRecord& successor = BeginReadCommitted();
  AddRequest(successor, {UpdateAccount(1, 3), InsertRow(kEntries, kRow2)});
  AddTransaction({Select(ReadRows(kEntries, {kRow1}), ReadRows(kEntries, {}))});
  End(holder);
  End(RequestCommit(successor));
  ExpectVerdict({ReadAccount(1, "3 "), ReadRows(kEntries, {kRow1, kRow2})}, "real time");
}

TEST_P(SqlHistoryTest, ReadCommittedDeleteReturnsAnUndecidedRow) {
  TransactionRecord& writer = RequestCommit(Begin({UpdateAccount(1, 2), InsertRow(kHolds, kRow1)}));
  TransactionRecord& successor = BeginReadCommitted();
  AddRequest(successor, {DeleteRow(kHolds, kRow1)});
  AddTransaction({ReadAccount(1, Select("2 ", ""))});
  End(writer);
  End(RequestCommit(successor));
  ExpectVerdict({ReadAccount(1, "2 ")}, "real time");
}

TEST_P(SqlHistoryTest, ReadCommittedUpdateCommitsBeforeTheEarlierWriter) {
  TransactionRecord& writer = RequestCommit(Begin({UpdateAccount(1, 3), InsertRow(kHolds, kRow1)}));
  TransactionRecord& successor = BeginReadCommitted();
  AddRequest(successor, {UpdateAccount(1, 4), InsertRow(kHolds, kRow2)});
  RequestCommit(successor);
  AddTransaction({ReadRows(kHolds, {Select(kRow1, kRow2)})});
  End(writer);
  End(successor);
  ExpectVerdict({ReadAccount(1, "4 3 "), ReadRows(kHolds, {kRow1, kRow2})}, "real time");
}

TEST_P(SqlHistoryTest, ReadCommittedReadMissesTheEarlierWriterOfAnOwnRow) {
  TransactionRecord& writer = RequestCommit(Begin({UpdateAccount(1, 1), UpdateAccount(2, 3)}));
  TransactionRecord& successor = BeginReadCommitted();
  AddRequest(successor, {UpdateAccount(1, 2)});
  AddRequest(successor, {ReadAccount(2, Select("3 ", ""))});
  End(writer);
  End(RequestCommit(successor));
  ExpectVerdict({ReadAccount(1, "2 1 "), ReadAccount(2, "3 ")}, "real time");
}

TEST_P(SqlHistoryTest, ReadCommittedStatementFailsOnAConcurrentUpdate) {
  Step update = Fail(MakeAccountUpdate({1, 0, 1}, false), sql_state::kSerializationFailure);
  update.result.status = MakeError(sql_state::kSerializationFailure, "due to concurrent update");
  TransactionRecord& writer = Select(false, true) ? BeginReadCommitted() : Begin({});
  AddRequest(writer, {update});
  End(writer);
  ExpectVerdict({ReadAccount(1, "")}, "unexpected error");
}

TEST_P(SqlHistoryTest, SnapshotIsRenewedAfterAQuery) {
  AddTransaction({{kConstraint.MakeCreate()}});
  TransactionRecord& updater = Begin(DropAndRollBack(kConstraint));
  AddRequest(updater, Select<Steps>({}, {ReadAccount(2, "")}));
  updater.last_request_event = history_.AddEvent();
  AddTransaction({{kConstraint.MakeDrop()}, UpdateAccount(1, 1)});
  AddSteps(updater, {UpdateAccount(1, 2)});
  End(RequestCommit(updater));
  ExpectVerdict({ReadAccount(1, "2 1 ")}, "real time");
}

TEST_P(SqlHistoryTest, SnapshotOfDdlIsRenewedWithoutAWaitForATable) {
  AddTransaction({{kConstraint.MakeCreate()}});
  TransactionRecord& updater = Begin(DropAndRollBack(kConstraint));
  const EventNumber early_event = history_.AddEvent();
  AddTransaction({{kConstraint.MakeDrop()}, UpdateAccount(1, 1)});
  updater.last_request_event = Select(early_event, history_.AddEvent());
  AddSteps(updater, {UpdateAccount(1, 2)});
  End(RequestCommit(updater));
  ExpectVerdict({ReadAccount(1, "2 1 ")}, "isolation");
}

TEST_P(SqlHistoryTest, SnapshotOfDdlIsRenewedWithoutFurtherDdl) {
  AddTransaction({{kConstraint.MakeCreate()}});
  TransactionRecord& updater = Begin(DropAndRollBack(kConstraint));
  AddTransaction({{kConstraint.MakeDrop()}, UpdateAccount(1, 1)});
  AddRequest(updater, Select<Steps>({{MakeRewrite(kHolds)}}, {}));
  AddRequest(updater, {UpdateAccount(1, 2)});
  End(RequestCommit(updater));
  ExpectVerdict({ReadAccount(1, "2 1 ")}, "isolation");
}

TEST_P(SqlHistoryTest, SnapshotOfTheFirstQueryPrecedesThatOfDdl) {
  TransactionRecord& creator =
      RequestCommit(Begin({{kConstraint.MakeCreate()}, UpdateAccount(1, 1)}));
  TransactionRecord& reader = Begin(DropAndRollBack(kConstraint));
  AddRequest(reader, {ReadAccount(1, Select("1 ", ""))});
  End(RequestCommit(reader));
  End(creator);
  ExpectVerdict({ReadAccount(1, "1 ")}, "isolation");
}

TEST_P(SqlHistoryTest, LostUpdate) {
  AddTransaction({UpdateAccount(1, 1)}, Select(Outcome::kUnknown, Outcome::kCommitted));
  ExpectVerdict({ReadAccount(1, "")}, "lost or repeated update");
}

TEST_P(SqlHistoryTest, RepeatedUpdate) {
  AddTransaction({UpdateAccount(1, 1)});
  ExpectVerdict({ReadAccount(1, Select("1 ", "1 1 "))}, "lost or repeated update");
}

TEST_P(SqlHistoryTest, PartialCommitOfAnUnknownOutcome) {
  AddTransaction({UpdateAccount(1, 1), UpdateAccount(2, 2)}, Outcome::kUnknown);
  ExpectVerdict({ReadAccount(1, "1 "), ReadAccount(2, Select("2 ", ""))},
                "lost or repeated update");
}

TEST_P(SqlHistoryTest, PartiallyVisibleCommit) {
  TransactionRecord& writer = RequestCommit(Begin({UpdateAccount(1, 1), UpdateAccount(2, 2)}));
  AddTransaction({ReadAccount(1, "1 "), ReadAccount(2, Select("2 ", ""))});
  End(writer);
  ExpectVerdict({ReadAccount(1, "1 "), ReadAccount(2, "2 ")}, "isolation");
}

TEST_P(SqlHistoryTest, SnapshotMissesAnAcknowledgedCommit) {
  AddTransaction({UpdateAccount(1, 1)}, Select(Outcome::kUnknown, Outcome::kCommitted));
  AddTransaction({ReadAccount(1, "")});
  ExpectVerdict({ReadAccount(1, "1 ")}, "real time");
}

TEST_P(SqlHistoryTest, SnapshotFollowsALostConnectionOnlyWithoutAResult) {
  TransactionRecord& first_writer = RequestCommit(Begin({UpdateAccount(1, 1)}));
  Step second_update = UpdateAccount(1, 2);
  second_update.result.is_lost = Select(true, false);
  AddTransaction({second_update}, Outcome::kUnknown);
  AddTransaction({ReadAccount(1, "")});
  End(first_writer);
  ExpectVerdict({ReadAccount(1, "2 1 ")}, "real time");
}

TEST_P(SqlHistoryTest, SnapshotFollowsAnUnknownOutcomeOnlyWithoutAResponse) {
  TransactionRecord& first_writer = RequestCommit(Begin({UpdateAccount(1, 1)}));
  Step second_update = Select(UpdateAccount(1, 2), Fail(UpdateAccount(1, 2).statement,
                                                        sql_state::kTransactionResolutionUnknown));
  second_update.result.is_lost = true;
  AddTransaction({second_update}, Outcome::kUnknown);
  AddTransaction({ReadAccount(1, "")});
  End(first_writer);
  ExpectVerdict({ReadAccount(1, "2 1 ")}, "real time");
}

TEST_P(SqlHistoryTest, SnapshotGoesBackward) {
  AddTransaction({InsertRow(kEntries, kRow1)}, Outcome::kUnknown);
  AddTransaction({ReadRows(kEntries, Select({}, std::vector{kRow1}))});
  AddTransaction({ReadRows(kEntries, {})});
  ExpectVerdict({ReadRows(kEntries, {kRow1})}, "real time");
}

TEST_P(SqlHistoryTest, ReadPrecedesTheCommitRequest) {
  TransactionRecord& writer = Begin({UpdateAccount(1, 1)});
  AddTransaction({ReadAccount(1, Select("", "1 "))});
  End(RequestCommit(writer));
  ExpectVerdict({ReadAccount(1, "1 ")}, "real time");
}

TEST_P(SqlHistoryTest, ConcurrentWritersOfAnAccount) {
  TransactionRecord& first = RequestCommit(Begin({UpdateAccount(1, 1)}));
  AddTransaction({ReadAccount(1, Select("1 ", "")), UpdateAccount(1, 2)});
  End(first);
  ExpectVerdict({ReadAccount(1, "2 1 ")}, "isolation");
}

TEST_P(SqlHistoryTest, ReadOfAnAttemptThatWasRetried) {
  AddTransaction({UpdateAccount(1, 1)}, Outcome::kUnknown);
  AddTransaction({UpdateAccount(1, 2)}, Outcome::kUnknown);
  AddTransaction({ReadAccount(1, Select("1 ", "2 "))});
  ExpectVerdict({ReadAccount(1, "2 1 ")}, "aborted read");
}

TEST_P(SqlHistoryTest, WrongBalance) {
  AddTransaction({UpdateAccount(1, 1, -30)});
  ExpectVerdict({ReadAccount(1, "1 ", Select(70, 71))}, "wrong result");
}

TEST_P(SqlHistoryTest, MissingAccount) {
  ExpectVerdict({Select(ReadAccount(1, ""), Step{MakeAccountRead({&Row::id, 1})})}, "wrong result");
}

TEST_P(SqlHistoryTest, WrongRowCount) {
  AddTransaction({{MakeInsert(kHolds, kRow1), {.row_count = Select(1U, 0U)}}}, Outcome::kAborted);
  ExpectVerdict({}, "wrong result");
}

TEST_P(SqlHistoryTest, TemporaryOverdraft) {
  TransactionRecord& debit = RequestCommit(Begin({UpdateAccount(1, 1, -101)}));
  AddTransaction({UpdateAccount(1, 2, 101)});
  End(debit);
  ExpectVerdict({ReadAccount(1, Select("1 2 ", "2 1 "))}, "constraint");
}

TEST_P(SqlHistoryTest, CheckViolationThatAnAbortedTransactionCaused) {
  AddTransaction({UpdateAccount(1, 1, -60)}, Select(Outcome::kCommitted, Outcome::kAborted));
  AddTransaction({Fail(UpdateAccount(1, 2, -60).statement, sql_state::kCheckViolation,
                       "Failing row contains (1, -20, 2 1 , null).")},
                 Outcome::kAborted);
  ExpectVerdict({Select(ReadAccount(1, "1 ", 40), ReadAccount(1, ""))}, "aborted read");
}

TEST_P(SqlHistoryTest, CheckViolationWithoutANegativeBalance) {
  AddTransaction(
      {Fail(UpdateAccount(1, 1, Select(-101, -100)).statement, sql_state::kCheckViolation,
            Select("(1, -1, 1 , null)", "(1, 0, 1 , null)"))},
      Outcome::kAborted);
  ExpectVerdict({}, "constraint");
}

TEST_P(SqlHistoryTest, UpdateSurvivesARollbackToASavepoint) {
  AddTransaction({{{.type = kSavepoint}},
                  UpdateAccount(1, 1),
                  {{.type = kRollBackToSavepoint}},
                  ReadAccount(1, Select("", "1 "))});
  ExpectVerdict({ReadAccount(1, "")}, "own writes");
}

TEST_P(SqlHistoryTest, UpdateCommitsDuringALock) {
  TransactionRecord& locker =
      Begin({LockAccount(Select(kReadAccounts, kLockAccountShared)), InsertRow(kEntries, kRow1)});
  AddTransaction({UpdateAccount(1, 2)});
  End(RequestCommit(locker));
  ExpectVerdict({ReadAccount(1, "2 ")}, "real time");
}

TEST_P(SqlHistoryTest, ExclusiveLockersMissEachOther) {
  const Step lock = LockAccount(Select(kLockAccountShared, kLockAccountExclusive));
  TransactionRecord& first =
      RequestCommit(Begin({lock, ReadRows(kEntries, {}), InsertRow(kEntries, kRow1)}));
  AddTransaction({lock, ReadRows(kEntries, {}), InsertRow(kEntries, kRow2)});
  End(first);
  ExpectVerdict({ReadRows(kEntries, {kRow1, kRow2})}, "lock");
}

TEST_P(SqlHistoryTest, UpdaterMissesAnEarlierLocker) {
  TransactionRecord& locker =
      RequestCommit(Begin({LockAccount(kLockAccountShared), InsertRow(kEntries, kRow1)}));
  AddTransaction({UpdateAccount(1, 2), ReadRows(kEntries, Select(std::vector{kRow1}, {}))});
  End(locker);
  ExpectVerdict({ReadAccount(1, "2 ")}, "isolation");
}

TEST_P(SqlHistoryTest, FailedStatementHasAnEffect) {
  AddTransaction({Fail(SchemaObject{.token = 1}.MakeCreate(), sql_state::kQueryCanceled)},
                 Outcome::kAborted);
  ExpectVerdict({ReadRows(kSchemaObjects, Select({}, std::vector{kRow1}))}, "aborted read");
}

TEST_P(SqlHistoryTest, RowThatNobodyWrote) {
  AddTransaction({InsertRow(Select(kHolds, kBatches), kRow1)});
  ExpectVerdict({ReadRows(kHolds, {kRow1})}, "wrong result");
}

TEST_P(SqlHistoryTest, RowWithOtherValues) {
  AddTransaction({InsertRow(kHolds, kRow1)});
  ExpectVerdict({ReadRows(kHolds, {{1, Select(0, 7), 1}})}, "wrong result");
}

TEST_P(SqlHistoryTest, RepeatedRow) {
  AddTransaction({InsertRow(kHolds, kRow1)});
  ExpectVerdict({ReadRows(kHolds, std::vector(Select(1, 2), kRow1))}, "wrong result");
}

TEST_P(SqlHistoryTest, RowThatNobodyDeletedIsMissing) {
  AddTransaction({InsertRow(kHolds, kRow1)});
  AddTransaction({{MakeDelete(kHolds, {&Row::id, Select(1, 2)}), {.is_lost = true}}},
                 Outcome::kUnknown);
  ExpectVerdict({ReadRows(kHolds, {})}, "real time");
}

TEST_P(SqlHistoryTest, DeletedRowReappears) {
  AddTransaction({InsertRow(kHolds, kRow1)});
  AddTransaction({DeleteRow(kHolds, kRow1)}, Select(Outcome::kUnknown, Outcome::kCommitted));
  ExpectVerdict({ReadRows(kHolds, {kRow1})}, "real time");
}

TEST_P(SqlHistoryTest, PartiallyVisibleDeletion) {
  AddTransaction({InsertRow(kHolds, kRow1), InsertRow(kHolds, kRow2)});
  TransactionRecord& deleter =
      RequestCommit(Begin({DeleteRow(kHolds, kRow1), DeleteRow(kHolds, kRow2)}));
  AddTransaction({ReadRows(kHolds, Select({}, std::vector{kRow1}))});
  End(deleter);
  ExpectVerdict({ReadRows(kHolds, {})}, "real time");
}

TEST_P(SqlHistoryTest, RowIsDeletedTwice) {
  AddTransaction({InsertRow(kHolds, kRow1)});
  TransactionRecord& first = Begin({DeleteRow(kHolds, kRow1)});
  AddTransaction({DeleteRow(kHolds, kRow1)});
  End(RequestCommit(first, Select(Outcome::kAborted, Outcome::kCommitted)));
  ExpectVerdict({ReadRows(kHolds, {})}, "isolation");
}

TEST_P(SqlHistoryTest, OwnInsertIsMissing) {
  AddTransaction({InsertRow(kHolds, kRow1), ReadRows(kHolds, Select(std::vector{kRow1}, {}))});
  ExpectVerdict({ReadRows(kHolds, {kRow1})}, "own writes");
}

TEST_P(SqlHistoryTest, OwnDeletionIsMissing) {
  AddTransaction({InsertRow(kHolds, kRow1)});
  AddTransaction({DeleteRow(kHolds, kRow1), ReadRows(kHolds, Select({}, std::vector{kRow1}))});
  ExpectVerdict({ReadRows(kHolds, {})}, "own writes");
}

TEST_P(SqlHistoryTest, DuplicateUniqueKeyThatNobodyRead) {
  AddTransaction({InsertRow(kAliases, kRow1)});
  AddTransaction({InsertRow(kAliases, {2, Select(1, 0), 2})});
  AddTransaction({DeleteRow(kAliases, kRow1)});
  ExpectVerdict({}, "constraint");
}

TEST_P(SqlHistoryTest, UniqueViolationThatAnAbortedTransactionCaused) {
  AddTransaction({InsertRow(kAliases, kRow1)}, Select(Outcome::kCommitted, Outcome::kAborted));
  AddTransaction({Fail(MakeInsert(kAliases, {2, 0, 2}), sql_state::kUniqueViolation)},
                 Outcome::kAborted);
  ExpectVerdict({}, "false conflict");
}

TEST_P(SqlHistoryTest, Orphan) {
  AddTransaction({InsertRow(kParents, kRow1), InsertRow(Select(kDependents, kChildren), kRow2)});
  AddTransaction({DeleteRow(kParents, kRow1)});
  ExpectVerdict({ReadRows(kDependents, {})}, "constraint");
}

TEST_P(SqlHistoryTest, TemporaryOrphanThatNobodyRead) {
  AddTransaction({InsertRow(kParents, kRow1), InsertRow(kChildren, kRow2)});
  const Steps deletions = {DeleteRow(kChildren, kRow2), DeleteRow(kParents, kRow1)};
  AddTransaction({deletions[Select(0, 1)]});
  AddTransaction({deletions[Select(1, 0)]});
  ExpectVerdict({}, "real time");
}

TEST_P(SqlHistoryTest, ForeignKeyViolationDespiteAParent) {
  AddTransaction({InsertRow(kParents, kRow1)}, Select(Outcome::kAborted, Outcome::kCommitted));
  AddTransaction({Fail(MakeInsert(kChildren, kRow2), sql_state::kForeignKeyViolation)},
                 Outcome::kAborted);
  ExpectVerdict({}, "real time");
}

TEST_P(SqlHistoryTest, ForeignKeyViolationAfterARewrite) {
  AddTransaction({InsertRow(kParents, kRow1)});
  TransactionRecord& rewriter = Begin({ReadRows(kParents, {kRow1})});
  AddTransaction({DeleteRow(kParents, kRow1)}, Select(Outcome::kCommitted, Outcome::kAborted));
  for (const auto& [statement, result] :
       Steps{{MakeRewrite(kParents)},
             Fail(MakeInsert(kChildren, kRow2), sql_state::kForeignKeyViolation)})
    rewriter.AddStatement(statement, result, history_.AddEvent());
  End(RequestCommit(rewriter, Outcome::kAborted));
  ExpectVerdict({}, "real time");
}

TEST_P(SqlHistoryTest, DeletionCommitsAfterARewrite) {
  AddTransaction({InsertRow(kParents, kRow1)});
  TransactionRecord& deleter = RequestCommit(Begin({DeleteRow(kParents, kRow1)}));
  AddTransaction({{MakeRewrite(kParents)},
                  Fail(MakeInsert(kChildren, kRow2), sql_state::kForeignKeyViolation)},
                 Outcome::kAborted);
  AddTransaction({ReadRows(kParents, Select<std::vector<Row>>({}, {kRow1}))});
  End(deleter);
  ExpectVerdict({}, "real time");
}

TEST_P(SqlHistoryTest, InsertionAndDeletionCommitAfterARewrite) {
  TransactionRecord& inserter = RequestCommit(Begin({InsertRow(kParents, kRow1)}));
  TransactionRecord& deleter = RequestCommit(Begin({DeleteRow(kParents, kRow1)}));
  deleter.statements.front().response_event = kNever;
  AddTransaction({ReadRows(kParents, Select<std::vector<Row>>({}, {kRow1}))});
  AddTransaction({{MakeRewrite(kParents)},
                  Fail(MakeInsert(kChildren, kRow2), sql_state::kForeignKeyViolation)},
                 Outcome::kAborted);
  End(inserter);
  AddTransaction({ReadRows(kParents, {kRow1})});
  End(deleter);
  ExpectVerdict({}, "real time");
}

TEST_P(SqlHistoryTest, RewriteMissesAParentThatIsNewerThanItsSnapshot) {
  TransactionRecord& rewriter = Begin({ReadAccount(1, "")});
  TransactionRecord& inserter = RequestCommit(Begin({InsertRow(kParents, kRow1)}));
  if (Select(false, true)) End(inserter);
  TransactionRecord& deleter = RequestCommit(Begin({DeleteRow(kParents, kRow1)}));
  deleter.statements.front().response_event = kNever;
  AddRequest(rewriter, {{MakeRewrite(kParents)},
                        Fail(MakeInsert(kChildren, kRow2), sql_state::kForeignKeyViolation)});
  End(rewriter);
  if (Select(true, false)) End(inserter);
  AddTransaction({ReadRows(kParents, {kRow1})});
  End(deleter);
  ExpectVerdict({}, "real time");
}

TEST_P(SqlHistoryTest, RewriteMissesAParentWhoseInserterItHasAwaited) {
  TransactionRecord& rewriter = Begin({ReadAccount(1, "")});
  TransactionRecord& inserter = RequestCommit(Begin({InsertRow(kParents, kRow1)}));
  const EventNumber rewrite_request_event = history_.AddEvent();
  if (Select(false, true)) End(inserter);
  TransactionRecord& deleter = RequestCommit(Begin({DeleteRow(kParents, kRow1)}));
  deleter.statements.front().response_event = kNever;
  AddRequest(rewriter, {{MakeRewrite(kParents)},
                        Fail(MakeInsert(kChildren, kRow2), sql_state::kForeignKeyViolation)});
  std::next(rewriter.statements.begin())->request_event = rewrite_request_event;
  End(rewriter);
  if (Select(true, false)) End(inserter);
  AddTransaction({ReadRows(kParents, {kRow1})});
  End(deleter);
  ExpectVerdict({}, "real time");
}

TEST_P(SqlHistoryTest, ParentReappearsAfterARewriteAndUnknownDeletions) {
  AddTransaction({InsertRow(kParents, kRow1)});
  for (int count = 0; count < 2; ++count)
    AddTransaction({DeleteRow(kParents, kRow1)}, Outcome::kUnknown);
  AddTransaction({{MakeRewrite(kParents)},
                  Fail(MakeInsert(kChildren, kRow2), sql_state::kForeignKeyViolation)},
                 Outcome::kAborted);
  ExpectVerdict({ReadRows(kParents, Select<std::vector<Row>>({}, {kRow1}))}, "real time");
}

// The second rewrite copies the rows of the first, so it misses a deletion between them.
TEST_P(SqlHistoryTest, DeletionCommitsBetweenTwoRewrites) {
  AddTransaction({InsertRow(kParents, kRow1)});
  TransactionRecord& rewriter =
      Begin({ReadRows(kParents, {kRow1}), {MakeRewrite(Select(kEntries, kParents))}});
  AddTransaction({DeleteRow(kParents, kRow1)});
  AddSteps(rewriter, {{MakeRewrite(kParents)},
                      Fail(MakeInsert(kChildren, kRow2), sql_state::kForeignKeyViolation)});
  End(RequestCommit(rewriter, Outcome::kAborted));
  ExpectVerdict({}, "real time");
}

TEST_P(SqlHistoryTest, ForeignKeyViolationDespiteAnOwnParentAfterARewrite) {
  TransactionRecord& deleter = RequestCommit(
      Begin({{MakeDelete(kParents, {&Row::id, kRow1.id}), {.is_lost = true}}}), Outcome::kUnknown);
  AddTransaction({InsertRow(kParents, kRow1),
                  {MakeRewrite(kParents)},
                  Select(DeleteRow(kParents, kRow1), Step{}),
                  {{.type = kSavepoint}},
                  Fail(MakeInsert(kChildren, kRow2), sql_state::kForeignKeyViolation),
                  {{.type = kRollBackToSavepoint}}});
  End(deleter);
  ExpectVerdict({}, "own writes");
}

TEST_P(SqlHistoryTest, ForeignKeyViolationWithoutAChild) {
  AddTransaction({InsertRow(kParents, kRow1)});
  AddTransaction({InsertRow(kChildren, kRow2)}, Select(Outcome::kCommitted, Outcome::kAborted));
  AddTransaction({Fail(MakeDelete(kParents, {&Row::id, 1}), sql_state::kForeignKeyViolation)},
                 Outcome::kAborted);
  ExpectVerdict({}, "false conflict");
}

TEST_P(SqlHistoryTest, ViolationQueryReturnsARow) {
  ExpectVerdict({Return(MakeViolationQueries().front(), Select({}, Rows{{"1"}}))}, "constraint");
}

TEST_P(SqlHistoryTest, RepeatedSequenceValue) {
  AddTransaction({Return(MakeSequenceDraw(1), {{"1"}})}, Outcome::kAborted);
  ExpectVerdict({Return(MakeSequenceDraw(1), {{Select("2", "1")}})}, "sequence");
}

TEST_P(SqlHistoryTest, UnexpectedError) {
  AddTransaction({Fail({}, Select(sql_state::kSerializationFailure,
                                  sql_state::kInvalidSavepointSpecification))},
                 Outcome::kAborted);
  ExpectVerdict({}, "unexpected error");
}

}  // namespace
}  // namespace snapshard::simulation
