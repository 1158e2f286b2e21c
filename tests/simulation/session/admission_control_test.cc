#include "coordinator/session/host/admission_control.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "simulation/environment/simulation.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;

constexpr size_t kMaxAdmissionsPerTurn = 16;

class AdmissionControlTest : public testing::Test {
 protected:
  void CreateControl(size_t max_turn_admission_count) {
    SimulatedNode& node =
        simulation_.AddNode({}, [](NodeEnvironment&) { return std::make_unique<int>(); });
    CHECK_OK(node.Start());
    control_.emplace(node.GetLoop(), max_turn_admission_count);
  }

  void BeginTransactions(size_t count) {
    for (; count > 0; --count) tasks_.emplace_back(BeginTransaction(tickets_.size())).Start();
  }

  Task<> BeginTransaction(size_t index) {
    AdmissionControl::Ticket& ticket = tickets_.emplace_back(*control_);
    if (!ticket.TryAcquire()) co_await ticket.WaitForAdmission();
    admitted_indexes_.push_back(index);
  }

  Simulation simulation_{{}};
  std::optional<AdmissionControl> control_;
  std::deque<AdmissionControl::Ticket> tickets_;
  std::deque<Task<>> tasks_;
  std::vector<size_t> admitted_indexes_;
};

TEST_F(AdmissionControlTest, AdmitsInOrderAndSkipsACancelledTicket) {
  CreateControl(2);
  BeginTransactions(5);
  tasks_[3] = {};
  tickets_[3].Release();
  // The next statement of an open transaction does not queue.
  tickets_[0].Release();
  tickets_[0].Acquire();
  EXPECT_TRUE(tickets_[0].TryAcquire());
  EXPECT_THAT(admitted_indexes_, ElementsAre(0, 1));
  simulation_.RunFor(milliseconds(10));
  EXPECT_THAT(admitted_indexes_, ElementsAre(0, 1, 2, 4));
}

TEST_F(AdmissionControlTest, ExportsShareABudgetOnlyBesideOtherStatements) {
  constexpr Duration kPause = AdmissionControl::kBulkPauseFactor * milliseconds(1);
  CreateControl(2);
  EXPECT_EQ(control_->ChargeBulkWork(milliseconds(1)), Duration::zero());
  BeginTransactions(1);
  EXPECT_EQ(control_->ChargeBulkWork(milliseconds(1)), kPause);
  EXPECT_EQ(control_->ChargeBulkWork(milliseconds(1)), 2 * kPause);
  EXPECT_EQ(control_->ChargeBulkWork(milliseconds(1000)),
            2 * kPause + AdmissionControl::kMaxBulkPause);
  simulation_.RunFor(AdmissionControl::kContentionWindow);
  EXPECT_EQ(control_->ChargeBulkWork(milliseconds(1)), Duration::zero());
}

TEST_F(AdmissionControlTest, SpreadsABurstOverSeveralTurns) {
  CreateControl(kMaxAdmissionsPerTurn);
  BeginTransactions(1000);
  EXPECT_EQ(admitted_indexes_.size(), kMaxAdmissionsPerTurn);
  simulation_.RunFor(milliseconds(50));
  EXPECT_EQ(admitted_indexes_.size(), 1000);
}

}  // namespace
}  // namespace snapshard::simulation
