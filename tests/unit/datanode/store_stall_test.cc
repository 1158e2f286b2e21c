// A store that hangs while the log still flushes. Times are simulated.

#include <gtest/gtest.h>

#include "storage/monitored_worker.h"
#include "unit/datanode/test_group.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHangTime = 60s;
constexpr Duration kHandoverBound = 6s;

// Commits `script` until a request waits. Returns whether one did.
bool CommitUntilBlocked(TestGroup& group, std::string_view script) {
  for (int count = 0; count < 20; ++count) {
    TestTransaction transaction = group.GetManager().Begin();
    const auto request_id =
        group.Send(transaction, fmt::format(fmt::runtime(script), count, std::string(1000, 'x')),
                   {.prepares = true});
    if (group.Await(request_id, 100ms) == "waiting") return true;
    group.Commit(transaction);
    group.GetManager().AdvanceHorizon();
    group.GetSimulation().RunFor(100ms);
  }
  return false;
}

TEST(StoreStallTest, PrimaryHandsOverIfRequestsWaitAndAStandbyIsNotStalled) {
  constexpr std::string_view kInsert = "insert k{} {}";
  const struct {
    std::string_view name;
    std::string_view hung_worker;
    std::vector<int> hung_members;
    DataNodeOptions options;
    std::string_view script;
    bool is_blocked;
    int expected_primary;
  } kTestCases[] = {
      {"reads", "read", {0, 1}, {}, kInsert, true, 1},
      {"backlog", "write-back", {0, 1}, {.max_backlog_size = 10'000}, kInsert, true, 2},
      {"spills", "write-back", {0, 1}, {.spill_threshold = 0}, "load k{} 50 {}", true, 2},
      {"all members", "write-back", {0, 1, 2}, {.max_backlog_size = 10'000}, kInsert, true, 0},
      {"no request waits", "write-back", {0}, {}, kInsert, false, 0},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    TestGroup group({}, test_case.options);
    group.GetSimulation().RunFor(1s);
    ASSERT_EQ(group.GetManager().primary_index, 0);
    for (const int index : test_case.hung_members) {
      group.GetMember(index).GetLoop().HangWorker(test_case.hung_worker, kHangTime);
    }
    ASSERT_EQ(CommitUntilBlocked(group, test_case.script), test_case.is_blocked);
    group.GetSimulation().RunFor(kHandoverBound);
    EXPECT_EQ(group.GetManager().primary_index, test_case.expected_primary);
  }
}

TEST(StoreStallTest, NewPrimaryDelaysOnlyRequestsForSpilledRowsThatItHasNotStored) {
  for (const bool is_committed : {true, false}) {
    TestGroup group({}, {.spill_threshold = 0, .spill_batch_size = 100});
    group.RunAlone("insert a 1");
    group.GetSimulation().RunFor(1s);
    group.GetMember(1).GetLoop().HangWorker("write-back", 3500ms);
    TestTransaction load = group.GetManager().Begin();
    ASSERT_EQ(group.Run(load, "load k 50 v", {.prepares = true}), "50");
    if (is_committed) group.Commit(load);
    group.Promote(group.GetMember(1));
    EXPECT_EQ(group.RunAlone("update a 2; lock k00010x update; count a b"), "1 none 1");
    ASSERT_EQ(group.CountStoredKeys(1, Keyspace::kRows), 1);

    const std::pair<std::string_view, std::string_view> test_cases[] = {
        {"read k00049", is_committed ? "v" : "none"},
        {"count k00040 l", is_committed ? "10" : "0"},
        {"rscan k00048 l", is_committed ? "k00049=v,k00048=v" : ""},
        {"insert k00020 w", is_committed ? "exists" : "ok"},
        {"update k00021 w", is_committed ? "v" : "none"},
    };
    std::vector<std::pair<TestGroup::RequestId, std::string_view>> requests;
    for (const auto& [script, expected_result] : test_cases) {
      TestTransaction transaction = group.GetManager().Begin();
      requests.emplace_back(group.Send(transaction, script), expected_result);
      EXPECT_EQ(group.Await(requests.back().first, 50ms), "waiting") << script;
    }
    if (!is_committed) group.Abort(load);
    for (const auto& [request_id, expected_result] : requests)
      EXPECT_EQ(group.Await(request_id, 5s), expected_result);
  }
}

TEST(StoreStallTest, AJobIsStalledOnlyWhileNoAwaitedFileOperationCompletes) {
  TestGroup group;
  simulation::SimulatedLoop& loop = group.GetMember(0).GetLoop();
  uint64_t io_count = 0;
  MonitoredWorker worker(loop, {"test"}, [&] { return io_count; });
  loop.HangWorker("test", kHangTime);
  worker.Submit([] {}, [] {});
  for (io_count = 1; io_count < 10; ++io_count) group.GetSimulation().RunFor(2s);
  EXPECT_LE(worker.GetStallTime(), 2s);
  group.GetSimulation().RunFor(5s);
  EXPECT_GE(worker.GetStallTime(), 4s);
}

}  // namespace
}  // namespace snapshard::datanode
