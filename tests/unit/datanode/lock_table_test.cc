#include "datanode/lock_table.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <map>
#include <sstream>

#include "unit/datanode/script_fragment.h"

namespace snapshard::datanode {
namespace {

// Runs steps separated by commas. An owner is a digit, which is its ID and age, or R and an age for
// a reservation. Returns every result, including those of the waiters that a step completes.
//
//   1 lock KEY MODE [first] [nowait] [watch] [seesN]    first: it has no lock on another group
//   1 release [COUNT] | withdraw | finish | declare     COUNT: the acquisitions that it keeps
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
    return table_.GetLockCount();
  }

 private:
  struct Actor {
    LockOwner owner;
    LockRequest request;
    Snapshot snapshot;
  };

  Actor& GetActor(const std::string& name) {
    const auto [entry, is_new] = actors_.try_emplace(name);
    Actor& actor = entry->second;
    if (!is_new) return actor;
    actor.owner.age = name.back() - '0';
    if (name.front() != 'R') actor.owner.transaction_id = actor.owner.age;
    actor.request.owner = &actor.owner;
    actor.request.snapshot = &actor.snapshot;
    actor.request.handle_result = [this, name, &actor] {
      constexpr std::array kNames = {"granted", "waits", "dies", "unavailable"};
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
    } else if (action == "withdraw") {
      actor.request.unlink();
    } else if (action == "finish") {
      actor.owner.is_finished = true;
    } else {
      CHECK_EQ(action, "declare");
      actor.owner.has_no_other_locks = false;
      table_.ReviewRequest(actor.request);
    }
  }

  void AcquireLock(Actor& actor, std::istream& words) {
    std::string key, mode, option;
    words >> key >> mode;
    actor.request.mode = ParseLockMode(mode);
    while (words >> option) {
      if (option == "first") actor.owner.has_no_other_locks = true;
      if (option == "nowait") actor.request.may_wait = false;
      if (option == "watch") actor.request.takes_lock = false;
      if (option.starts_with("sees")) actor.snapshot = Snapshot(1, option.back() - '0' + 1, {});
    }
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

TEST(LockTableTest, AppliesWaitDie) {
  const struct {
    std::string_view name, steps, expected_events;
  } kTestCases[] = {
      {"older request waits", "2 lock a update, 1 lock a update, 2 release",
       "2:granted 1:waits 1:granted"},
      {"younger request dies", "1 lock a update, 2 lock a update", "1:granted 2:dies"},
      {"younger request without locks waits", "1 lock a update, 2 lock a update first, 1 release",
       "1:granted 2:waits 2:granted"},
      {"local lock forbids waiting for an older holder",
       "1 lock a update, 2 lock b update first, 2 lock a update", "1:granted 2:granted 2:dies"},
      {"parallel request on another group ends the wait",
       "1 lock a update, 2 lock a update first, 2 declare", "1:granted 2:waits 2:dies"},
      {"waiter dies when an older transaction takes over",
       "2 lock r1 update, 3 lock r0 update, 1 lock r0 update, 2 lock r0 update, 3 release",
       "2:granted 3:granted 1:waits 2:waits 1:granted 2:dies"},
      {"waiter dies when an older holder joins", "3 lock a share, 2 lock a update, 1 lock a share",
       "3:granted 2:waits 2:dies 1:granted"},
      {"one of two upgrades dies",
       "1 lock a share, 2 lock a share, 1 lock a update, 2 lock a update, 2 release",
       "1:granted 2:granted 1:waits 2:dies 1:granted"},
      {"holder has finished in the snapshot", "1 lock a update, 2 lock a update sees1, 1 release",
       "1:granted 2:waits 2:granted"},
      {"holder is releasing its locks", "1 lock a update, 1 finish, 2 lock a update",
       "1:granted 2:waits"},
      {"nowait neither waits nor dies", "1 lock a update, 2 lock a update nowait",
       "1:granted 2:unavailable"},
      {"waiters are served oldest first",
       "1 lock a update, 3 lock a update first, 2 lock a update first, 1 release, 2 release",
       "1:granted 3:waits 2:waits 2:granted 3:granted"},
      {"withdrawn waiter is passed over",
       "3 lock a update, 1 lock a update, 2 lock a update, 1 withdraw, 3 release",
       "3:granted 1:waits 2:waits 2:granted"},
      {"rollback undoes an upgrade only",
       "3 lock a share, 3 lock a update, 1 lock a share, 2 lock a update first, 3 release 1",
       "3:granted 3:granted 1:waits 2:waits 1:granted"},
      {"reservation passes to its attempt ahead of the queue",
       "1 lock a update, R3 lock a update first, 1 release, 2 lock a update first, 3 lock a nokey",
       "1:granted R3:waits R3:granted 2:waits 3:granted"},
      {"reservation counts as a lock of its attempt",
       "1 lock a update, R2 lock b update first, 2 lock a update first",
       "1:granted R2:granted 2:dies"},
      {"watcher does not become a holder",
       "3 lock a update, R1 lock a update first watch, 2 lock a update, 3 release",
       "3:granted R1:waits 2:waits R1:granted 2:granted"},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    LockScenario scenario;
    EXPECT_EQ(scenario.Run(test_case.steps), test_case.expected_events);
    EXPECT_EQ(scenario.ReleaseAllAndCountLocks(), 0);
  }
}

}  // namespace
}  // namespace snapshard::datanode
