#include "datanode/lock_table.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <map>
#include <sstream>

#include "common/metrics.h"
#include "unit/datanode/script_fragment.h"

namespace snapshard::datanode {
namespace {

// Runs steps separated by commas. An owner is a digit, which is its ID and age, or R and an age for
// a reservation. Returns every result, including those of the waiters that a step completes.
//
//   1 lock KEY MODE [nowait]
//   1 release [COUNT]            COUNT: the acquisitions that it keeps
//   1 withdraw
class LockScenario {
 public:
  std::string Run(std::string_view steps) {
    for (const absl::string_view step : absl::StrSplit(std::string(steps), ',')) {
      std::istringstream words{std::string(step)};
      std::string name, action;
      words >> name >> action;
      RunStep(GetActor(name), action, words);
    }
    return fmt::format("{}", fmt::join(events_, " "));
  }

  size_t ReleaseAllAndCountLocks() {
    for (auto& [name, actor] : actors_) actor.request.unlink();
    for (auto& [name, actor] : actors_) table_.ReleaseAfter(actor.owner, 0);
    return table_.CountLocks();
  }

 private:
  struct Actor {
    LockOwner owner;
    LockRequest request;
  };

  Actor& GetActor(const std::string& name) {
    const auto [entry, is_new] = actors_.try_emplace(name);
    Actor& actor = entry->second;
    if (!is_new) return actor;
    actor.owner.age = name.back() - '0';
    actor.owner.is_reservation = name.front() == 'R';
    if (!actor.owner.is_reservation) actor.owner.transaction_id = actor.owner.age;
    actor.request.owner = &actor.owner;

    actor.request.handle_result = [this, name, &actor] {
      constexpr std::array kNames = {"granted", "waits", "unavailable"};
      events_.push_back(name + ":" + kNames[static_cast<size_t>(actor.request.result)]);
    };
    return actor;
  }

  void RunStep(Actor& actor, std::string_view action, std::istream& words) {
    if (action == "lock") {
      AcquireLock(actor, words);
    } else if (action == "release") {
      size_t kept_count = 0;
      words >> kept_count;
      table_.ReleaseAfter(actor.owner, kept_count);
    } else {
      CHECK_EQ(action, "withdraw");
      actor.request.unlink();
    }
  }

  void AcquireLock(Actor& actor, std::istream& words) {
    std::string key, mode, option;
    words >> key >> mode >> option;
    actor.request.mode = ParseLockMode(mode);
    actor.request.may_wait = option != "nowait";
    table_.Acquire(key, actor.request);
    actor.request.handle_result();
  }

  std::map<std::string, Actor> actors_;
  LockTable table_;
  std::vector<std::string> events_;
};

TEST(LockTableTest, FollowsPostgresConflictTable) {
  const std::array kModes = {"keyshare", "share", "nokey", "update"};
  const std::array<std::string_view, 4> kConflicts = {"...X", "..XX", ".XXX", "XXXX"};
  for (size_t held = 0; held < kModes.size(); ++held) {
    for (size_t requested = 0; requested < kModes.size(); ++requested) {
      const std::string steps =
          fmt::format("2 lock a {}, 1 lock a {}", kModes[held], kModes[requested]);
      EXPECT_EQ(LockScenario().Run(steps),
                kConflicts[held][requested] == 'X' ? "2:granted 1:waits" : "2:granted 1:granted")
          << steps;
    }
  }
}

TEST(LockTableTest, ServesWaiters) {
  const struct {
    std::string_view name, steps, expected_events;
  } kTestCases[] = {
      {"nowait does not wait", "1 lock a update, 2 lock a update nowait",
       "1:granted 2:unavailable"},
      {"oldest first, across modes",
       "1 lock a update, 4 lock a share, 3 lock a update, 2 lock a update, 1 release, 2 release",
       "1:granted 4:waits 3:waits 2:waits 2:granted 3:granted"},
      {"compatible waiters are granted together",
       "1 lock a update, 2 lock a share, 3 lock a nokey, 4 lock a share, 1 release",
       "1:granted 2:waits 3:waits 4:waits 2:granted 4:granted"},
      {"upgrade passes an older waiter that its own lock blocks",
       "2 lock a share, 3 lock a share, 1 lock a update, 3 lock a update, 2 release",
       "2:granted 3:granted 1:waits 3:waits 3:granted"},
      {"withdrawn waiter is passed over",
       "3 lock a update, 1 lock a update, 2 lock a update, 1 withdraw, 3 release",
       "3:granted 1:waits 2:waits 2:granted"},
      {"rollback undoes an upgrade only",
       "3 lock a share, 3 lock a update, 1 lock a share, 2 lock a update, 3 release 1",
       "3:granted 3:granted 1:waits 2:waits 1:granted"},
      {"reservation blocks only the writers of other ages",
       "R3 lock a nokey, 2 lock a nokey, 1 lock a keyshare, 3 lock a nokey, R3 release, 3 release",
       "R3:granted 2:waits 1:granted 3:granted 2:granted"},
      {"attempt passes an older waiter that its reservation blocks",
       "R3 lock a nokey, 2 lock a keyshare, 1 lock a update, 3 lock a update, 2 release",
       "R3:granted 2:granted 1:waits 3:waits 3:granted"},
      {"upgrade passes a waiter that has lost its reservation",
       "R1 lock a nokey, 2 lock a keyshare, 1 lock a update, 2 lock a update, R1 release",
       "R1:granted 2:granted 1:waits 2:waits 2:granted"},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    LockScenario scenario;
    EXPECT_EQ(scenario.Run(test_case.steps), test_case.expected_events);
    EXPECT_EQ(scenario.ReleaseAllAndCountLocks(), 0);
  }
}

uint64_t GetWaiterCheckCount() {
  const std::string metrics = FormatMetrics(std::array<std::string_view, 1>{"data"});
  constexpr std::string_view kPrefix = "\nsnapshard_data_lock_waiter_checks_total ";
  return std::stoull(metrics.substr(metrics.find(kPrefix) + kPrefix.size()));
}

TEST(LockTableTest, CostOfAGrantDoesNotGrowWithTheWaiters) {
  constexpr size_t kOwnerCount = 3000;
  std::vector<LockOwner> owners(kOwnerCount);
  std::vector<LockRequest> requests(kOwnerCount);
  LockTable table;
  for (size_t index = 0; index < kOwnerCount; ++index) {
    owners[index].transaction_id = owners[index].age = index + 1;
    requests[index].owner = &owners[index];
    requests[index].handle_result = [] {};
    for (const LockMode mode : {LockMode::kKeyShare, LockMode::kNoKeyUpdate}) {
      requests[index].mode = mode;
      table.Acquire("parent", requests[index]);
    }
  }
  const uint64_t initial_check_count = GetWaiterCheckCount();
  for (size_t index = 1; index < kOwnerCount; ++index) {
    ASSERT_EQ(requests[index].result, LockResult::kWaiting);
    table.ReleaseAfter(owners[index - 1], 0);
    ASSERT_EQ(requests[index].result, LockResult::kGranted);
    ASSERT_LE(GetWaiterCheckCount() - initial_check_count, 3 * index);
  }
}

// A late request of an ended transaction has the ID of locks that are still being released.
TEST(LockTableTest, OwnersWithTheSameIdShareALock) {
  std::array<LockOwner, 2> owners;
  LockTable table;
  for (LockOwner& owner : owners) {
    owner.transaction_id = owner.age = 1;
    LockRequest request;
    request.owner = &owner;
    request.mode = LockMode::kShare;
    ASSERT_EQ(table.Acquire("key", request), LockResult::kGranted);
  }
  table.ReleaseAfter(owners[1], 0);
  EXPECT_EQ(owners[0].acquisitions[0].lock->holders.begin()->owner, owners.data());
  table.ReleaseAfter(owners[0], 0);
  EXPECT_EQ(table.CountLocks(), 0);
}

TEST(LockTableTest, AnAcquisitionDoesNotMoveAllEarlierOnes) {
  LockOwner owner;
  LockTable table;
  const void* first_address = nullptr;
  for (int index = 0; index < 100'000; ++index) {
    table.Restore(std::to_string(index), owner, LockMode::kShare);
    if (index == 20'000) first_address = &owner.acquisitions[0];
  }
  EXPECT_EQ(&owner.acquisitions[0], first_address);
  table.ReleaseAfter(owner, 0);
}

}  // namespace
}  // namespace snapshard::datanode
