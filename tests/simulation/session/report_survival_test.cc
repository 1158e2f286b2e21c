// A report across a failure of its own coordinator.

#include "common/cluster_version.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kReportQuery = "SELECT sum(balance) FROM accounts";
constexpr std::string_view kReportResult = "200;SELECT 1;Z;";
constexpr std::string_view kRefusedImport = "BEGIN;error 22023;Z;";

class ReportSurvivalTest : public ContentionFixture {
 protected:
  ReportSurvivalTest() {
    RunSuccessfully(*other_client_, "CREATE ROLE auditor");
    RunSuccessfully(*client_, "BEGIN READ ONLY");
    EXPECT_EQ(client_->RunQuery(kReportQuery), kReportResult);
  }

  void RunUpdates(Duration duration) {
    for (const Duration end_time = simulation_.GetTime() + duration;
         simulation_.GetTime() < end_time; simulation_.RunFor(200ms))
      RunSuccessfully(*other_client_, "UPDATE accounts SET balance = balance + 1");
  }

  // Returns the statements that import it.
  std::string ExportSnapshot() {
    const std::string replies = client_->RunQuery("SELECT pg_export_snapshot()");
    return fmt::format("BEGIN READ ONLY; SET TRANSACTION SNAPSHOT '{}'",
                       replies.substr(0, replies.find(';')));
  }

  std::unique_ptr<SqlClient> LogInElsewhere() { return cluster_.LogIn(GetCoordinatorId(1)); }

  SimulatedNode& report_coordinator_ = cluster_.GetNode(GetCoordinatorId(0));
};

TEST_F(ReportSurvivalTest, NewSnapshotSurvivesPauses) {
  for (const Duration duration : {3s, 30s}) {
    report_coordinator_.Pause();
    RunUpdates(duration);
    report_coordinator_.Resume();
    RunUpdates(8s);
    EXPECT_EQ(client_->RunQuery(kReportQuery), kReportResult);
  }
}

TEST_F(ReportSurvivalTest, StatementSurvivesAPartitionAndAFailover) {
  for (SimulatedNode& node : simulation_.GetNodes()) {
    if (node.GetId().role != NodeRole::kCoordinator)
      simulation_.Partition(report_coordinator_, node);
  }
  client_->SendQuery(kReportQuery);
  RunUpdates(15s);
  cluster_.deployment.FindPrimary(GetDataNodeId(0, 0))->Kill();
  RunUpdates(15s);
  simulation_.HealNetwork();
  RunUpdates(5s);
  EXPECT_EQ(client_->TakeReplies(), kReportResult);
}

TEST_F(ReportSurvivalTest, WriteThatWaitedBehindTheReportForALongPauseDoesNotRun) {
  report_coordinator_.Pause();
  client_->SendQuery("COMMIT; INSERT INTO accounts VALUES (3, 1)");
  simulation_.RunFor(30s);
  report_coordinator_.Resume();
  simulation_.RunFor(5s);
  EXPECT_FALSE(client_->IsOpen());
  EXPECT_EQ(other_client_->RunQuery(kReportQuery), kReportResult);
}

TEST_F(ReportSurvivalTest, ImporterKeepsTheSnapshotOfACrashedCoordinator) {
  const std::string import_query = ExportSnapshot();
  report_coordinator_.Kill();
  RunSuccessfully(*LogInElsewhere(), import_query);
  RunUpdates(10s);
  CHECK_OK(report_coordinator_.Start());
  RunUpdates(10s);
  const auto auditor = LogInElsewhere();
  RunSuccessfully(*auditor, "SET ROLE auditor");
  EXPECT_EQ(auditor->RunQuery(import_query), kRefusedImport);
  const auto importer = LogInElsewhere();
  RunSuccessfully(*importer, import_query);
  RunUpdates(70s);
  EXPECT_EQ(importer->RunQuery(kReportQuery), kReportResult);
  EXPECT_EQ(LogInElsewhere()->RunQuery(import_query), kRefusedImport);
}

TEST_F(ReportSurvivalTest, ImportersKeepTheCatalogThroughARollingRestartAndDdl) {
  if (GetActiveClusterVersion() < 6) GTEST_SKIP();
  RunSuccessfully(*other_client_, "CREATE TABLE earlier (id int)");
  std::string import_query = ExportSnapshot();
  for (uint16_t round = 0; round < 4; ++round) {
    SimulatedNode& coordinator = cluster_.GetNode(GetCoordinatorId(round % 2));
    const NodeId other_id = GetCoordinatorId(1 - round % 2);
    coordinator.Kill();
    SimulatedNode& manager = *cluster_.deployment.FindPrimary(GetManagerId(0));
    manager.Kill();
    CHECK_OK(manager.Start());
    simulation_.RunFor(5s);
    client_ = cluster_.LogIn(other_id);
    constexpr std::array kChanges = {"CREATE TABLE later (id int)",
                                     "ALTER TABLE accounts RENAME balance TO amount",
                                     "TRUNCATE accounts", "DROP TABLE accounts"};
    RunSuccessfully(*client_, kChanges[round]);
    CHECK_OK(coordinator.Start());
    simulation_.RunFor(10s);
    RunSuccessfully(*client_, import_query);
    EXPECT_EQ(client_->RunQuery(kReportQuery), kReportResult) << round;
    EXPECT_EQ(
        client_->RunQuery("SELECT count(*) FROM pg_class WHERE relname IN ('earlier', 'later')"),
        "0;SELECT 1;Z;");
    import_query = ExportSnapshot();
  }
  RunSuccessfully(*client_, "COMMIT; SELECT * FROM earlier, later");
}

TEST_F(ReportSurvivalTest, AnExportKeepsItsCatalogWhateverTheMomentOfAChange) {
  if (GetActiveClusterVersion() < 6) GTEST_SKIP();
  for (int round = 0; round < 40; ++round) {
    RunSuccessfully(*client_, "COMMIT; BEGIN READ ONLY; SELECT sum(balance) FROM accounts");
    const auto changer = LogInElsewhere();
    changer->SendQuery("ALTER TABLE accounts RENAME TO renamed");
    simulation_.RunFor(round * 200us);
    const std::string import_query = ExportSnapshot();
    simulation_.RunFor(1s);
    const auto importer = LogInElsewhere();
    RunSuccessfully(*importer, import_query);
    EXPECT_EQ(importer->RunQuery(kReportQuery), kReportResult) << round;
    RunSuccessfully(*importer, "COMMIT; ALTER TABLE renamed RENAME TO accounts");
  }
}

TEST_F(ReportSurvivalTest, AnImporterHasNoPrivilegeThatWasRevokedSinceTheExport) {
  if (GetActiveClusterVersion() < 6) GTEST_SKIP();
  RunSuccessfully(*other_client_, "GRANT SELECT ON accounts TO auditor");
  RunSuccessfully(*client_, "COMMIT; BEGIN READ ONLY");
  const std::string import_query = ExportSnapshot();
  RunSuccessfully(*other_client_, "REVOKE SELECT ON accounts FROM auditor");
  const auto importer = LogInElsewhere();
  RunSuccessfully(*importer, import_query + "; SET LOCAL ROLE auditor");
  EXPECT_EQ(importer->RunQuery(kReportQuery), "error 42501;Z;");
}

TEST_F(ReportSurvivalTest, ASessionThatNeedsALaterObjectCannotImport) {
  const std::string import_query = ExportSnapshot();
  RunSuccessfully(*other_client_, "CREATE ROLE later SUPERUSER; CREATE TYPE mood AS ENUM ('ok')");
  for (const char* query : {"SET ROLE later", "CREATE TEMPORARY TABLE moods (value mood)"}) {
    const auto importer = LogInElsewhere();
    RunSuccessfully(*importer, query);
    EXPECT_EQ(importer->RunQuery(import_query), "BEGIN;error 40001;Z;") << query;
  }
}

TEST_F(ReportSurvivalTest, IdentifierEndsWithItsTransaction) {
  const std::string import_query = ExportSnapshot();
  RunSuccessfully(*client_, "COMMIT");
  EXPECT_EQ(LogInElsewhere()->RunQuery(import_query), kRefusedImport);
}

}  // namespace
}  // namespace snapshard::simulation
