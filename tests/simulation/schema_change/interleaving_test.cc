// Runs each form of DDL against each kind of table access, in each order of their steps. Whatever
// commits must have the effect of some serial execution.

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>

#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kSetup = R"(
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, note int);
    CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts, amount int);
    CREATE INDEX by_account ON holds (account_id);
    CREATE TABLE tags (id int, account_id int REFERENCES accounts ON DELETE CASCADE);
    CREATE TABLE events (id int);
    INSERT INTO accounts VALUES (1, 100, 0), (2, 0, 0), (3, 0, 0);
    INSERT INTO holds VALUES (1, 3, 5); INSERT INTO tags VALUES (1, 2))";

constexpr std::string_view kStateQueries[] = {
    "SELECT * FROM accounts ORDER BY 1",
    "SELECT * FROM holds ORDER BY 1",
    "SELECT count(*) FROM holds WHERE amount IN (5, 60)",  // Uses an index if there is one.
    "SELECT * FROM tags ORDER BY 1",
    "SELECT * FROM events ORDER BY 1",
};

constexpr std::string_view kSchemaChanges[] = {
    "TRUNCATE holds",
    "TRUNCATE tags",
    "TRUNCATE accounts CASCADE",
    "DROP TABLE holds",
    "INSERT INTO events SELECT amount FROM holds; TRUNCATE holds",
    "INSERT INTO events SELECT amount FROM holds; DROP TABLE holds",
    "ALTER TABLE holds RENAME TO old; CREATE TABLE holds AS TABLE old",
    "ALTER TABLE holds RENAME TO old; CREATE TABLE holds AS TABLE old; DROP TABLE old",
    ("ALTER TABLE holds ADD cents int; UPDATE holds SET cents = amount; "
     "ALTER TABLE holds DROP amount"),
    "DROP INDEX by_account",
    "CREATE INDEX ON holds (amount)",
    "CREATE UNIQUE INDEX ON holds (amount)",
    "ALTER TABLE holds ADD CHECK (amount < 50)",
    "ALTER TABLE holds ADD FOREIGN KEY (id) REFERENCES accounts",
    "ALTER TABLE tags ADD FOREIGN KEY (id) REFERENCES holds",
    "ALTER TABLE accounts ALTER note SET NOT NULL",
    "ALTER TABLE tags ADD PRIMARY KEY (id)",
    "ALTER TABLE holds DROP CONSTRAINT holds_pkey",
    "ALTER TABLE holds DROP CONSTRAINT holds_account_id_fkey",
    "ALTER TABLE holds ADD fee int DEFAULT 1",
    "ALTER TABLE holds ADD twice int GENERATED ALWAYS AS (amount * 2) STORED",
    "ALTER TABLE holds ALTER amount TYPE numeric",
    "ALTER TABLE holds ALTER account_id TYPE int USING account_id - 1",
    "ALTER TABLE accounts ALTER note TYPE text",
    "ALTER TABLE accounts ALTER id TYPE bigint",
    "ALTER TABLE tags DROP id",
};

struct Access {
  std::string_view statements;
  // Runs after the schema change. It must not succeed while `statements` holds its locks.
  std::string_view competitor;
};

constexpr std::string_view kDeleteParent = "DELETE FROM accounts WHERE id = 2";
constexpr std::string_view kInsertChild = "INSERT INTO holds (id, account_id) VALUES (7, 2)";
constexpr std::string_view kUpdateAccount =
    "UPDATE accounts SET balance = balance * 2 WHERE id = 1";
constexpr Access kAccesses[] = {
    {"UPDATE accounts SET balance = 40, note = NULL WHERE id = 1;"
     "INSERT INTO holds (id, account_id, amount) VALUES (7, 1, 60)",
     kUpdateAccount},
    {"INSERT INTO holds (id, amount) VALUES (7, 5) ON CONFLICT (id) DO NOTHING", kInsertChild},
    {"DELETE FROM holds WHERE id = 1", "UPDATE holds SET account_id = 1 WHERE id = 1"},
    {"SELECT FROM accounts WHERE id = 1 FOR UPDATE; INSERT INTO events VALUES (1)", kUpdateAccount},
    {"SELECT FROM accounts WHERE id = 1 FOR SHARE", kUpdateAccount},
    {kInsertChild, kDeleteParent},
    {kDeleteParent, kInsertChild},
    {kDeleteParent, "UPDATE tags SET account_id = 2"},
};

// A is the access, and D the schema change. Each takes its snapshot, runs its statements, and
// commits. With a single D, the change is a lone query, and may be built online.
constexpr std::string_view kSchedules[] = {"ADDDAA", "AADDDA", "DAAADD", "AADDAD",
                                           "DDAAAD", "DDAADA", "ADAA",   "AADA"};

// Sends queries one after the other, and lets the test continue while one is blocked.
class Script {
 public:
  explicit Script(SqlClient& client) : client_(client) {}

  void AddQuery(std::string_view query) { queries_.push_back(query); }
  const std::vector<std::string>& GetReplies() const { return replies_; }

  // Returns whether all queries are answered.
  bool Advance() {
    if (is_waiting_) reply_ += client_.TakeReplies();
    if (is_waiting_ && reply_.ends_with("Z;")) {
      replies_.push_back(std::exchange(reply_, {}));
      is_waiting_ = false;
    }
    if (!is_waiting_ && replies_.size() < queries_.size()) {
      client_.SendQuery(queries_[replies_.size()]);
      is_waiting_ = true;
    }
    return !is_waiting_;
  }

 private:
  SqlClient& client_;
  std::vector<std::string_view> queries_;
  std::vector<std::string> replies_;
  std::string reply_;
  bool is_waiting_ = false;
};

bool IsError(std::string_view reply) { return reply.find("error ") != std::string_view::npos; }

class InterleavingTest : public testing::TestWithParam<std::string_view> {
 protected:
  void ResetDatabase() { CHECK(!IsError(observer_->RunQuery(kSetup))); }

  std::string ReadState() {
    std::string state;
    for (const std::string_view query : kStateQueries) state += observer_->RunQuery(query);
    return state;
  }

  // Returns nothing if one of the transactions fails.
  const std::optional<std::string>& GetSerialState(const std::vector<std::string_view>& order) {
    const auto [entry, is_new] = serial_states_.try_emplace(order);
    if (!is_new) return entry->second;
    ResetDatabase();
    const auto fails = [&](std::string_view query) { return IsError(observer_->RunQuery(query)); };
    if (std::ranges::none_of(order, fails)) entry->second = ReadState();
    return entry->second;
  }

  void CheckSchedule(const Access& access, std::string_view schedule) {
    SCOPED_TRACE(fmt::format("{}: {}", schedule, access.statements));
    ResetDatabase();
    std::deque<std::string_view> access_steps = {"BEGIN; SELECT 1", access.statements, "COMMIT"};
    std::deque<std::string_view> change_steps = {"BEGIN; SELECT 1", GetParam(), "COMMIT"};
    if (std::ranges::count(schedule, 'D') == 1) change_steps = {GetParam()};
    const size_t change_step_count = change_steps.size();
    Script accessor(*accessor_);
    Script changer(*changer_);
    bool is_lock_bypassed = false;
    const auto advance = [&] {
      const bool was_pending = changer.GetReplies().size() == change_step_count;
      const bool is_changer_idle = changer.Advance();
      is_lock_bypassed |= was_pending && is_changer_idle && access_steps.size() == 1 &&
                          accessor.GetReplies().size() == 2 &&
                          changer.GetReplies().back().ends_with(" 1;Z;");
      return accessor.Advance() && is_changer_idle;
    };
    for (const char name : schedule) {
      auto& steps = name == 'A' ? access_steps : change_steps;
      (name == 'A' ? accessor : changer).AddQuery(steps.front());
      steps.pop_front();
      if (name == 'D' && steps.empty()) changer.AddQuery(access.competitor);
      std::ignore = cluster_.simulation.RunUntil(advance, 100ms);
    }
    ASSERT_TRUE(cluster_.simulation.RunUntil(advance, 60s));

    std::vector<std::string_view> committed;
    const std::span replies = changer.GetReplies();
    if (std::ranges::none_of(accessor.GetReplies(), IsError)) {
      committed.push_back(access.statements);
      EXPECT_FALSE(is_lock_bypassed);
    }
    if (std::ranges::none_of(replies.first(change_step_count), IsError)) {
      committed.push_back(GetParam());
    }
    EXPECT_FALSE(committed.empty()) << "each transaction has aborted the other";
    if (!IsError(replies.back())) committed.push_back(access.competitor);

    const std::string state = ReadState();
    std::ranges::sort(committed);
    do {
      if (GetSerialState(committed) == state) return;
    } while (std::ranges::next_permutation(committed).found);
    ADD_FAILURE() << "no serial order of " << testing::PrintToString(committed) << " gives "
                  << state;
  }

  SqlCluster cluster_{/*seed=*/1};
  std::unique_ptr<SqlClient> accessor_ = cluster_.LogIn();
  std::unique_ptr<SqlClient> changer_ = cluster_.LogIn();
  std::unique_ptr<SqlClient> observer_ = cluster_.LogIn();
  std::map<std::vector<std::string_view>, std::optional<std::string>> serial_states_;
};

TEST_P(InterleavingTest, CommittedTransactionsHaveTheEffectOfASerialOrder) {
  for (const Access& access : kAccesses) {
    for (const std::string_view schedule : kSchedules) CheckSchedule(access, schedule);
  }
}

INSTANTIATE_TEST_SUITE_P(SchemaChanges, InterleavingTest, testing::ValuesIn(kSchemaChanges));

}  // namespace
}  // namespace snapshard::simulation
