// The manager forgets an outcome only after the group has reported that its log has the decision.

#include <gtest/gtest.h>

#include "unit/datanode/test_group.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;

TEST(DecisionReportTest, ExcludesATransactionUntilItsDecisionIsReplicated) {
  for (const std::string_view script : {"insert k 1", "load k 50 1"}) {
    SCOPED_TRACE(script);
    TestGroup group({}, {.spill_threshold = script.starts_with("load") ? 0U : 100U});
    simulation::Simulation& simulation = group.GetSimulation();
    TestTransaction transaction = group.GetManager().Begin();
    simulation.RunFor(1s);
    EXPECT_EQ(group.GetManager().decided_before_id, transaction.id);

    group.Run(transaction, script, {.prepares = true});
    for (const int index : {1, 2}) simulation.Block(group.GetPrimary(), group.GetMember(index));
    group.Commit(transaction);
    simulation.RunFor(800ms);
    EXPECT_EQ(group.GetManager().decided_before_id, transaction.id);

    simulation.HealNetwork();
    simulation.RunFor(5s);
    EXPECT_EQ(group.GetManager().decided_before_id, transaction.id + 1);
  }
}

}  // namespace
}  // namespace snapshard::datanode
