// A report across a failure of its own coordinator.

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

TEST_F(ReportSurvivalTest, IdentifierEndsWithItsTransaction) {
  const std::string import_query = ExportSnapshot();
  RunSuccessfully(*client_, "COMMIT");
  EXPECT_EQ(LogInElsewhere()->RunQuery(import_query), kRefusedImport);
}

}  // namespace
}  // namespace snapshard::simulation
