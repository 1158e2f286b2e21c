// The manager's outcomes on a real store, where a missed abort would read as a commit.

#include "manager/manager_store.h"

#include <boost/endian/conversion.hpp>

#include <map>

#include "manager/abort_set.h"
#include "simulation/environment/simulation.h"
#include "unit/storage/faulty_store.h"

namespace snapshard::manager {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kBeginCount = session_protocol::kMaxBatchBeginCount;
constexpr int kBatchCount = 16;
constexpr uint64_t kBlockIdCount = 4096;
constexpr SessionId kSessionId = 1;

// Each of four saves adds aborts to fewer blocks, so each level has current and outdated blocks.
class ManagerStoreTest : public testing::Test {
 protected:
  ManagerStoreTest() {
    CHECK_OK(Reopen());
    Apply(OpenSession{});
    for (int index = 0; index < kBatchCount; ++index) ApplyBatch({.begin_count = kBeginCount});
    for (const int level : {6, 5, 4, 0}) {
      Batch batch;
      for (TransactionId id = kFirstTransactionId + level; id < kBatchCount * kBeginCount;
           id += 64) {
        const bool is_aborted = std::cmp_less_equal(id / kBlockIdCount % 7, level) &&
                                simulation_.GetRandom().GenerateBelow(2) == 0;
        (is_aborted ? batch.abort_ids : batch.read_only_commit_ids).push_back(id);
        if (id % kBlockIdCount >= 64) continue;
        sample_outcomes_[id] =
            is_aborted ? TransactionOutcome::kAborted : TransactionOutcome::kCommitted;
      }
      ApplyBatch(std::move(batch));
      SaveAndClose();
      if (level > 0) EXPECT_GE(faults_.MoveNewFilesToLevel(level), 3);
      CHECK_OK(Reopen());
    }
    ApplyBatch({.read_only_commit_ids = store_->GetState().BuildSnapshot().ListInFlightIds()});
    SaveAndClose();
    // The states with many IDs in flight would make most of the files.
    const auto database = faults_.OpenDatabase();
    CHECK(database->handle->CompactRange({}, nullptr, nullptr).ok());
  }

  void Apply(const Command& command) { store_->ApplyStep(++last_index_, {&command, 1}); }
  void ApplyBatch(Batch batch) {
    batch.session_id = kSessionId;
    batch.sequence = ++last_sequence_;
    Apply(batch);
  }

  void SaveAndClose() {
    store_->RequestFlush();
    CHECK(simulation_.RunUntil([&] { return store_->GetDurableIndex() == last_index_; }, 1s));
    store_.reset();
  }

  Status Reopen() {
    store_.reset();
    stop_reason_ = {};
    ASSIGN_OR_RETURN(store_, ManagerStore::Open(environment_, faults_.GetFactory()));
    return {};
  }

  // Returns the error for which the node would stop.
  Status CheckOutcomes() {
    for (const auto& [id, expected_outcome] : sample_outcomes_) {
      ASSIGN_OR_RETURN(auto outcome, store_->FindOutcome(id));
      if (!outcome) {
        simulation_.RunFor(1s);
        RETURN_IF_ERROR(stop_reason_);
        ASSIGN_OR_RETURN(outcome, store_->FindOutcome(id));
      }
      EXPECT_EQ(outcome, expected_outcome) << "transaction " << id;
    }
    return {};
  }

  NodeEnvironment CreateEnvironment() {
    auto& node = simulation_.AddNode({}, [](NodeEnvironment&) { return std::make_unique<int>(); });
    CHECK_OK(node.Start());
    return {.loop = node.GetLoop(),
            .network = node.GetEnvironment().network,
            .file_system = GetSystemFileSystem(),
            .data_directory = faults_.GetDataDirectory(),
            .stop_node = [this](const Status& reason) { stop_reason_ = reason; }};
  }

  FaultyStore faults_;
  simulation::Simulation simulation_{{}};
  Status stop_reason_;
  NodeEnvironment environment_ = CreateEnvironment();
  std::unique_ptr<ManagerStore> store_;
  LogIndex last_index_ = 0;
  uint64_t last_sequence_ = 0;
  std::map<TransactionId, TransactionOutcome> sample_outcomes_;
};

TEST_F(ManagerStoreTest, ReadsOnAWorkerWhatThePageCacheLacks) {
  CHECK_OK(Reopen());
  const int read_count = faults_.FailEachRead([&] { EXPECT_TRUE(CheckOutcomes().IsOk()); },
                                              [&] { CHECK_OK(Reopen()); });
  EXPECT_GE(read_count, sample_outcomes_.size());
}

TEST_F(ManagerStoreTest, StopsWhenTheDiskFailsARead) {
  CHECK_OK(Reopen());
  faults_.FailReadAfter(0, /*is_permanent=*/true);
  EXPECT_TRUE(CheckOutcomes().HasCode(sql_state::kIoError));
}

TEST_F(ManagerStoreTest, FailedReadDuringOpenChangesNoOutcome) {
  const int read_count = faults_.FailEachRead([&] { std::ignore = Reopen(); },
                                              [&] {
                                                if (store_ == nullptr) CHECK_OK(Reopen());
                                                EXPECT_TRUE(CheckOutcomes().IsOk());
                                              });
  EXPECT_GE(read_count, 9);
}

TEST_F(ManagerStoreTest, DamageGivesAnErrorAndThenAnEmptyState) {
  faults_.SaveFiles();
  int error_count = 0;
  faults_.DamageEachBlock(GetDamageStride(), [&] {
    Status status = Reopen();
    if (status.IsOk() && store_->GetDurableIndex() != 0) status = CheckOutcomes();
    if (!status.IsOk()) {
      ++error_count;
      EXPECT_TRUE(status.HasCode(sql_state::kDataCorrupted)) << status.ToString();
      CHECK_OK(Reopen());
      EXPECT_EQ(store_->GetDurableIndex(), 0);
    }
    store_.reset();
  });
  EXPECT_GE(error_count, 64);
}

TEST_F(ManagerStoreTest, ForgottenOutcomesStayUnknownAndFreeTheirBlocks) {
  constexpr TransactionId kEndId = 10 * kBlockIdCount + 5;
  const auto original_outcomes = sample_outcomes_;
  CHECK_OK(Reopen());
  Apply(ForgetOutcomes{kEndId});
  for (auto& [id, outcome] : sample_outcomes_) {
    if (id < kEndId) outcome = TransactionOutcome::kForgotten;
  }
  EXPECT_TRUE(CheckOutcomes().IsOk());
  SaveAndClose();
  for (const auto store = *faults_.Open(); const auto& [id, outcome] : original_outcomes) {
    EXPECT_EQ(*abort_set::ContainsId(*store, id, ReadMode::kBlocking),
              outcome == TransactionOutcome::kAborted && id >= 10 * kBlockIdCount);
  }
  CHECK_OK(Reopen());
  EXPECT_TRUE(CheckOutcomes().IsOk());
}

TEST(AbortSetTest, MigrationContinuesAfterAFailure) {
  constexpr TransactionId kEndId = 450'000;
  FaultyStore faults;
  auto store = *faults.Open();
  CHECK_OK(store->WriteSorted([](WriteBatch& batch) {
    for (TransactionId id = 3; id < kEndId; id += 3) {
      const uint64_t key = boost::endian::native_to_big(id);
      batch.Put(Keyspace::kRows, {reinterpret_cast<const char*>(&key), sizeof(key)}, "");
    }
  }));
  const auto save_and_reopen = [&] {
    std::ignore = store->Flush();
    store.reset();
    store = *faults.Open();
  };
  EXPECT_GT(faults.FailEachRead([&] { std::ignore = abort_set::MigrateFromFormat1(*store); },
                                save_and_reopen),
            1);
  for (TransactionId id = kFirstTransactionId; id < kEndId; id += 37) {
    ASSERT_EQ(*abort_set::ContainsId(*store, id, ReadMode::kBlocking), id % 3 == 0) << id;
  }
  EXPECT_FALSE(*store->Get(Keyspace::kRows, std::string(7, '\0') + '\3'));
}

}  // namespace
}  // namespace snapshard::manager
