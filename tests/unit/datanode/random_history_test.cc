// Random interleavings of transactions, cleanup and faults, compared with a map per snapshot.

#include <gtest/gtest.h>

#include <cstdlib>
#include <list>
#include <ranges>

#include "unit/datanode/test_group.h"
#include "unit/storage/temporary_directory.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;
namespace protocol = data_protocol;

// Gives a reader of a transaction's snapshot an ID that no transaction has.
constexpr TransactionId kReaderIdOffset = 1'000'000;

using Rows = std::map<std::string, std::string>;

// The state of one transaction in the model. A rollback restores an earlier copy.
struct ModelState {
  Rows rows;
  std::set<std::string> written_keys;
  std::set<std::string> locked_keys;
};

struct ModelTransaction {
  TestTransaction transaction;
  ModelState state;
  Rows snapshot_rows = state.rows;
  std::optional<std::pair<CommandId, ModelState>> savepoint;
  bool is_prepared = false;
};

class RandomHistory {
 public:
  RandomHistory(uint64_t seed, const std::optional<Path>& rocksdb_directory)
      : group_({.seed = seed},
               {.spill_threshold = seed % 4,
                .spill_batch_size = 1 + seed % 50,
                .prepare_part_size = 1 + seed % 70,
                .lock_slice_count = 1 + seed % 9,
                .removal_slice_size = 1 + seed % 30,
                .max_backlog_size = seed % 2 == 0 ? 1 + seed % 1000 : 1'000'000},
               rocksdb_directory),
        uses_rocksdb_(rocksdb_directory.has_value()),
        random_(group_.GetSimulation().GetRandom()) {}

  void Run() {
    for (int step = 0; step < 400 && !testing::Test::HasFailure(); ++step) RunStep();
    while (!transactions_.empty()) Finish(transactions_.begin(), false);
    group_.GetSimulation().RunFor(2s);
    group_.GetManager().AdvanceHorizon();
    group_.GetSimulation().RunFor(5s);
    EXPECT_EQ(group_.RunAlone("scan a z"), FormatRows(committed_rows_));
    for (int index = 0; index < kMemberCount; ++index) {
      EXPECT_EQ(*group_.ReadReplica(index, group_.GetManager().Begin().snapshot), committed_rows_);
      EXPECT_EQ(group_.CountStoredKeys(index, Keyspace::kRows), committed_rows_.size());
      EXPECT_EQ(group_.CountStoredKeys(index, Keyspace::kHistory), 0);
    }
  }

 private:
  using Position = std::list<ModelTransaction>::iterator;

  template <typename Range>
  static std::string FormatRows(const Range& rows) {
    std::string text;
    for (const auto& [key, value] : rows) {
      text += fmt::format("{}{}={}", text.empty() ? "" : ",", key, value);
    }
    return text;
  }

  uint64_t Draw(uint64_t count) { return random_.GenerateBelow(count); }
  // The keys that start with "k" overlap with the rows of a bulk load.
  std::string DrawKey() {
    return Draw(3) == 0 ? fmt::format("k{:05}", 2 * Draw(8))
                        : std::string(1 + Draw(2) * 20, static_cast<char>('a' + Draw(5)));
  }

  void RunStep() {
    const uint64_t kind = Draw(100);
    if (kind < 2) return InjectFault();
    if (kind < 4) return CrashAndPromoteMember();
    if (kind < 12) return RunCleanup();
    if (transactions_.size() < 2 || (kind < 22 && transactions_.size() < 6)) {
      transactions_.push_back({group_.GetManager().Begin(), {committed_rows_}});
      return;
    }
    // Young transactions are chosen more often, so that some snapshots become old.
    const uint64_t index = std::max(Draw(transactions_.size()), Draw(transactions_.size()));
    const auto position = std::next(transactions_.begin(), static_cast<int>(index));
    if (position->is_prepared) return Finish(position, Draw(5) > 0);
    if (kind < 28) return CheckReplicas(*position);
    if (kind < 45) return CheckRead(*position);
    if (kind < 69) return CheckWrite(*position, DrawKey(), /*may_delete=*/Draw(3) == 0);
    if (kind < 73) return DeleteLoadedRows(*position);
    if (kind < 80) return CheckLoad(*position);
    if (kind < 85) return UseSavepoint(*position);
    if (kind < 88) return Finish(position, false);
    EXPECT_EQ(group_.Await(group_.SendPrepare(position->transaction), 30s), "");
    position->is_prepared = true;
  }

  void CheckRead(ModelTransaction& model) {
    const Rows& rows = model.state.rows;
    const std::string key = DrawKey();
    const auto [begin, end] = std::minmax({DrawKey(), DrawKey()});
    const std::ranges::subrange range(rows.lower_bound(begin), rows.lower_bound(end));
    EXPECT_EQ(group_.Run(model.transaction,
                         fmt::format("read {0}; scan {1} {2}; rscan {1} {2}", key, begin, end),
                         {.fragment_id = Draw(2)}),
              fmt::format("{} {} {}", rows.contains(key) ? rows.at(key) : "none", FormatRows(range),
                          FormatRows(range | std::views::reverse)));
  }

  // A member either has the snapshot's rows, or reports that it has not stored them yet.
  void CheckReplicas(const ModelTransaction& model) {
    for (int index = 0; index < kMemberCount; ++index) {
      const Result<Rows> rows = group_.ReadReplica(index, model.transaction.snapshot);
      if (rows.GetStatus().HasCode(sql_state::kObjectNotInPrerequisiteState)) continue;
      ASSERT_TRUE(rows.IsOk()) << rows.GetStatus().ToString();
      EXPECT_EQ(*rows, model.snapshot_rows) << "member " << index;
    }
  }

  bool IsLockedByOther(const ModelTransaction& model, const std::string& key) const {
    return std::ranges::any_of(transactions_, [&](const ModelTransaction& other) {
      return &other != &model && other.state.locked_keys.contains(key);
    });
  }

  bool IsChangedSinceSnapshot(const ModelTransaction& model, const std::string& key) const {
    return last_writers_.contains(key) &&
           !model.transaction.snapshot.IsVisible(last_writers_.at(key));
  }

  void CheckWrite(ModelTransaction& model, const std::string& key, bool may_delete) {
    if (IsLockedByOther(model, key)) return;
    ModelState& state = model.state;
    const bool exists = state.rows.contains(key);
    const bool deletes = exists && may_delete;
    const std::string value = std::to_string(Draw(1000));
    const char* operation = deletes ? "delete" : exists ? "update" : "insert";
    const std::string result =
        group_.Run(model.transaction, fmt::format("{} {} {}", operation, key, value));
    if (IsChangedSinceSnapshot(model, key)) {
      EXPECT_EQ(result, !exists && committed_rows_.contains(key) ? "exists" : "40001 " + key);
      group_.SendMessage(
          protocol::RollBackToCommand{model.transaction.id, model.transaction.next_command_id - 1});
      return;
    }
    EXPECT_EQ(result, exists ? state.rows[key] : "ok");
    state.rows[key] = value;
    if (deletes) state.rows.erase(key);
    state.written_keys.insert(key);
    state.locked_keys.insert(key);
  }

  void DeleteLoadedRows(ModelTransaction& model) {
    const Rows rows(model.state.rows.lower_bound("l"), model.state.rows.end());
    for (const auto& [key, value] : rows) CheckWrite(model, key, /*may_delete=*/true);
  }

  void CheckLoad(ModelTransaction& model) {
    const int row_count = 1 + static_cast<int>(Draw(30));
    const std::string prefix = Draw(2) == 0 ? "k" : "l";
    std::vector<std::string> keys;
    for (int index = 0; index < row_count; ++index) {
      keys.push_back(fmt::format("{}{:05}", prefix, index));
      if (IsLockedByOther(model, keys.back()) || IsChangedSinceSnapshot(model, keys.back())) return;
    }
    const std::string value = std::to_string(Draw(1000));
    size_t inserted_count = 0;
    for (const std::string& key : keys) {
      model.state.locked_keys.insert(key);
      if (!model.state.rows.emplace(key, value).second) continue;
      model.state.written_keys.insert(key);
      ++inserted_count;
    }
    EXPECT_EQ(group_.Run(model.transaction, fmt::format("load {} {} {}", prefix, row_count, value)),
              std::to_string(inserted_count));
  }

  void UseSavepoint(ModelTransaction& model) {
    if (!model.savepoint) {
      model.savepoint.emplace(model.transaction.next_command_id, model.state);
      return;
    }
    group_.SendMessage(protocol::RollBackToCommand{model.transaction.id, model.savepoint->first});
    model.state = std::exchange(model.savepoint, std::nullopt)->second;
    // A read returns only once the rollback is complete.
    CheckRead(model);
  }

  void Finish(Position position, bool is_committed) {
    const TransactionId id = position->transaction.id;
    const SnapshotVersion version = group_.GetManager().Finish(id, is_committed);
    // Older snapshots would die on the locks of a lost decision, so the model waits for it.
    const bool is_decision_lost = Draw(6) == 0;
    if (!is_decision_lost) group_.SendMessage(protocol::Decide{id, is_committed, version});
    for (const std::string& key : position->state.written_keys) {
      if (!is_committed) break;
      last_writers_[key] = id;
      committed_rows_.erase(key);
      committed_rows_.insert(position->state.rows.extract(key));
    }
    transactions_.erase(position);
    if (is_decision_lost) {
      EXPECT_EQ(group_.RunAlone("scan a z"), FormatRows(committed_rows_));
      group_.GetSimulation().RunFor(1s);
    }
  }

  void AdvanceHorizon() {
    std::vector<const TestTransaction*> pinned_transactions;
    for (const ModelTransaction& model : transactions_) {
      pinned_transactions.push_back(&model.transaction);
    }
    group_.GetManager().AdvanceHorizon(pinned_transactions);
  }

  void RunCleanup() {
    AdvanceHorizon();
    group_.GetSimulation().RunFor(std::chrono::milliseconds(Draw(600)));
  }

  void InjectFault() {
    const uint64_t kind = Draw(3);
    simulation::SimulatedNode& primary = group_.GetPrimary();
    for (int index = 0; index < kMemberCount; ++index) {
      if (kind == 0 || &group_.GetMember(index) == &primary) group_.GetMember(index).LosePower();
    }
    if (kind == 1 && !uses_rocksdb_) primary.GetDisk().Erase();
    for (int index = 0; index < kMemberCount; ++index) CHECK_OK(group_.GetMember(index).Start());
    group_.Connect();
    CheckNewPrimary();
  }

  // The crash follows a cleanup by a random number of events, so that it interrupts write-backs,
  // sweeps and flushes. The member is promoted while its replay may still be writing to the store.
  void CrashAndPromoteMember() {
    simulation::SimulatedNode& member = group_.GetMember(static_cast<int>(Draw(kMemberCount)));
    AdvanceHorizon();
    std::ignore = group_.GetSimulation().RunUntil(
        [event_count = Draw(200)]() mutable { return event_count-- == 0; }, 1s);
    Draw(2) == 0 ? member.Kill() : member.LosePower();
    CHECK_OK(member.Start());
    member.HangStore(std::chrono::milliseconds(Draw(500)));
    group_.Promote(member);
    CheckNewPrimary();
  }

  // Reads all rows under a new snapshot, and under every retained one.
  void CheckNewPrimary() {
    for (auto position = transactions_.begin(); position != transactions_.end();) {
      if (position->is_prepared || position->transaction.locking_request_count == 0) {
        ++position;
      } else {
        group_.Abort(position->transaction);
        position = transactions_.erase(position);
      }
    }
    EXPECT_EQ(group_.RunAlone("scan a z"), FormatRows(committed_rows_));
    for (ModelTransaction& model : transactions_) {
      TestTransaction reader{model.transaction.id + kReaderIdOffset, model.transaction.snapshot};
      EXPECT_EQ(group_.Run(reader, "scan a z"), FormatRows(model.snapshot_rows));
    }
    group_.GetSimulation().RunFor(5s);
  }

  TestGroup group_;
  const bool uses_rocksdb_;
  simulation::Random& random_;
  Rows committed_rows_;
  std::map<std::string, TransactionId> last_writers_;
  std::list<ModelTransaction> transactions_;
};

// SNAPSHARD_SEED_COUNT selects a longer run.
void RunHistories(uint64_t default_seed_count, bool uses_rocksdb) {
  const char* seed_count_text = std::getenv("SNAPSHARD_SEED_COUNT");
  const uint64_t seed_count =
      seed_count_text != nullptr ? std::stoull(seed_count_text) : default_seed_count;
  for (uint64_t seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const TemporaryDirectory directory;
    RandomHistory(seed, uses_rocksdb ? std::optional(directory.GetPath()) : std::nullopt).Run();
  }
}

TEST(RandomHistoryTest, MatchesModel) { RunHistories(200, /*uses_rocksdb=*/false); }

TEST(RandomHistoryTest, MatchesModelOnRocksDb) { RunHistories(3, /*uses_rocksdb=*/true); }

}  // namespace
}  // namespace snapshard::datanode
