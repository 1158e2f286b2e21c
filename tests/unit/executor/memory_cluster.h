#pragma once

// A cluster in memory that runs one transaction at a time, and checks that the executor keeps its
// side of the contracts in txn/transaction.h and txn/shard_access.h.

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "txn/transaction.h"

namespace snapshard::sql {

struct RequestRecord {
  GroupId group = 0;
  bool is_final = false;
  std::shared_ptr<const FragmentCode> code;
  std::string arguments;
};

class MemoryCluster final : public TransactionService {
 public:
  struct Group {
    std::map<std::string, std::string, std::less<>> rows;
    // Of the open transaction: the values by command.
    std::map<std::string, std::map<CommandId, std::optional<std::string>>, std::less<>> writes;
    std::set<std::string, std::less<>> locked_keys;
    bool has_unfinished_locking_request = false;
    bool has_final_request = false;
  };

  explicit MemoryCluster(GroupId group_count) : groups(group_count) {}

  Task<Result<std::unique_ptr<Transaction>>> Begin() override;
  Task<Result<std::unique_ptr<Transaction>>> BeginClientRetry(ConflictHistory) override {
    Panic("unexpected call");
  }
  std::unique_ptr<Transaction> BeginProvisionally() override { Panic("unexpected call"); }
  const std::shared_ptr<const CatalogImage>& GetCachedCatalog() const override { return catalog_; }
  GroupId GetCachedGroupCount() const override { return groups.size(); }
  Task<Result<TransactionOutcome>> GetOutcome(TransactionId transaction_id) override;
  Task<Status> SkipIds(TransactionId /*end_id*/) override { Panic("unexpected call"); }
  TransactionId GetSkippedEndId() const override { return kInvalidTransactionId; }
  Task<Result<std::unique_ptr<SessionLock>>> TryLockTemporaryIds(
      ObjectId /*first_id*/, uint32_t /*id_count*/, Function<void()> /*on_loss*/) override {
    Panic("MemoryCluster has no temporary IDs");
  }
  Task<Result<GroupActivity>> GetGroupActivity(GroupId) override { co_return GroupActivity(); }
  Task<Result<uint64_t>> EstimateRowCount(GroupId, StorageId) override { Panic("unexpected call"); }
  Task<Result<std::string>> SendGroupCommand(GroupId, GroupCommand) override {
    Panic("unexpected call");
  }
  Task<Result<uint64_t>> AdvanceCounter(ObjectId counter_id, uint64_t amount) override;
  Task<Result<SequencePosition>> UpdateSequence(SequenceOperation operation) override;

  std::vector<Group> groups;
  // Restarts each read after every chunk, as a failover does.
  bool restarts_reads = false;
  // This many further requests fail with 53200 after they have delivered rows.
  size_t memory_error_count = 0;
  // If it is set, it answers every request, and no fragment runs.
  std::optional<ResultChunk> recorded_reply;

  // These describe the latest transaction.
  std::vector<RequestRecord> requests;
  size_t read_row_count = 0;
  size_t received_row_count = 0;
  size_t locked_key_count = 0;

 private:
  friend class MemoryShard;
  friend class MemoryTransaction;

  std::map<std::string, BucketId, std::less<>> key_buckets_;
  TransactionId last_transaction_id_ = 0;
  std::shared_ptr<const CatalogImage> catalog_ = std::make_shared<CatalogImage>();
  std::map<ObjectId, uint64_t> counters_;
  std::map<ObjectId, SequencePosition> sequence_positions_;
};

class MemoryShard final : public ShardAccess {
 public:
  MemoryShard(MemoryCluster& cluster, GroupId group, CommandId command_id)
      : cluster_(cluster), group_(cluster.groups[group]), command_id_(command_id) {}

  Task<Result<std::optional<std::string_view>>> Read(std::string_view key) override;
  std::unique_ptr<RowCursor> OpenCursor(KeyRange range) override;
  Task<Result<std::vector<std::string>>> SampleKeys(KeyRange range, size_t range_count) override;
  Task<Result<LockedRow>> Lock(std::string_view key, LockMode mode, LockWaitPolicy policy) override;
  Task<Result<LockedRow>> ProbeRow(std::string_view key) override;
  Task<Result<bool>> ProbeLock(std::string_view key, LockMode mode) override;
  void UndoLock(std::string_view /*key*/, LockMode /*mode*/) override {}
  Task<Result<bool>> Insert(std::string_view key, std::string_view value, BucketId bucket,
                            RowChange change) override;
  // Aborts if `key` has had another bucket, or if a row is written to the wrong group.
  Status Write(std::string_view key, std::optional<std::string_view> value, BucketId bucket,
               RowChange change) override;

 private:
  friend class MemoryCursor;

  // Sees the writes of the commands below `end_command_id`.
  std::optional<std::string_view> Find(std::string_view key, CommandId end_command_id) const;

  MemoryCluster& cluster_;
  MemoryCluster::Group& group_;
  CommandId command_id_;
};

}  // namespace snapshard::sql
