#include "unit/executor/memory_cluster.h"

#include "common/query_memory.h"
#include "sql/executor/fragment.h"
#include "storage/key_sampling.h"

namespace snapshard::sql {

class MemoryCursor final : public RowCursor {
 public:
  MemoryCursor(MemoryShard& shard, KeyRange range) : shard_(shard), range_(std::move(range)) {}

  Task<Result<std::span<const KeyValue>>> ReadRows(size_t max_row_count) override {
    CHECK(max_row_count > 0);
    rows_.clear();
    while (rows_.size() < max_row_count) {
      const std::string* key = FindNextKey(shard_.group_.rows);
      const std::string* written_key = FindNextKey(shard_.group_.writes);
      if (key == nullptr || (written_key != nullptr && (*written_key < *key) != range_.is_reverse))
        key = written_key;
      if (key == nullptr) break;
      if (const auto value = shard_.Find(*key, shard_.command_id_)) rows_.push_back({*key, *value});
      if (range_.is_reverse) {
        range_.end = *key;
      } else {
        range_.begin = *key + '\0';
      }
    }
    shard_.cluster_.read_row_count += rows_.size();
    co_return std::span<const KeyValue>(rows_);
  }

 private:
  const std::string* FindNextKey(const auto& entries) const {
    auto entry = entries.lower_bound(range_.is_reverse ? range_.end : range_.begin);
    if (entry == (range_.is_reverse ? entries.begin() : entries.end())) return nullptr;
    if (range_.is_reverse) --entry;
    return entry->first >= range_.begin && entry->first < range_.end ? &entry->first : nullptr;
  }

  MemoryShard& shard_;
  KeyRange range_;
  std::vector<KeyValue> rows_;
};

std::optional<std::string_view> MemoryShard::Find(std::string_view key,
                                                  CommandId end_command_id) const {
  if (const auto entry = group_.writes.find(key); entry != group_.writes.end()) {
    auto version = entry->second.lower_bound(end_command_id);
    if (version != entry->second.begin()) return (--version)->second;
  }
  const auto row = group_.rows.find(key);
  return row == group_.rows.end() ? std::nullopt : std::optional<std::string_view>(row->second);
}

Task<Result<std::optional<std::string_view>>> MemoryShard::Read(std::string_view key) {
  ++cluster_.read_row_count;
  co_return Find(key, command_id_);
}

std::unique_ptr<RowCursor> MemoryShard::OpenCursor(KeyRange range) {
  return std::make_unique<MemoryCursor>(*this, std::move(range));
}

Task<Result<std::vector<std::string>>> MemoryShard::SampleKeys(KeyRange range, size_t range_count) {
  KeySampler sampler(range_count);
  const auto end = group_.rows.lower_bound(range.end);
  for (auto row = group_.rows.lower_bound(range.begin); row != end; ++row)
    sampler.AddKey(row->first, row->second.size());
  co_return sampler.SelectKeys();
}

Task<Result<LockedRow>> MemoryShard::Lock(std::string_view key, LockMode, LockWaitPolicy) {
  cluster_.locked_key_count += group_.locked_keys.emplace(key).second;
  return ProbeRow(key);
}

Task<Result<bool>> MemoryShard::ProbeLock(std::string_view, LockMode) { co_return true; }

Task<Result<LockedRow>> MemoryShard::ProbeRow(std::string_view key) {
  const auto entry = group_.writes.find(key);
  co_return LockedRow{.value = Find(key, UINT32_MAX),
                      .is_written_by_current_command =
                          entry != group_.writes.end() && entry->second.contains(command_id_)};
}

Task<Result<bool>> MemoryShard::Insert(std::string_view key, std::string_view value,
                                       BucketId bucket, RowChange /*change*/) {
  cluster_.locked_key_count += group_.locked_keys.emplace(key).second;
  if (Find(key, UINT32_MAX)) co_return false;
  CO_RETURN_IF_ERROR(Write(key, value, bucket, {}));
  co_return true;
}

Status MemoryShard::Write(std::string_view key, std::optional<std::string_view> value,
                          BucketId bucket, RowChange /*change*/) {
  CHECK_EQ(cluster_.key_buckets_.emplace(key, bucket).first->second, bucket);
  CHECK(!value || bucket == kReplicatedBucket ||
        &cluster_.groups[bucket % cluster_.groups.size()] == &group_);
  group_.writes[std::string(key)][command_id_] = value;
  return {};
}

namespace {

// Produces the first chunk at once and the others on demand, as a data node does.
class MemoryStream final : public ResultStream {
 public:
  MemoryStream(MemoryCluster& cluster, FragmentRequest request)
      : cluster_(cluster),
        request_(std::move(request)),
        fragment_(*DecodeFragment(request_.code->bytes)),
        shard_(cluster, request_.group, request_.command_id),
        execution_(*fragment_->Start(request_.arguments, 0, shard_)),
        next_chunk_(ProduceChunk()) {}

  Task<Result<ResultChunk>> ReadChunk() override {
    if (!next_chunk_ && row_count_ > 0 && cluster_.memory_error_count > 0) {
      --cluster_.memory_error_count;
      co_return MakeQueryMemoryError();
    }
    if (!next_chunk_) next_chunk_ = ProduceChunk();
    co_return *std::exchange(next_chunk_, std::nullopt);
  }

 private:
  Result<ResultChunk> ProduceChunk() {
    Result<ResultChunk> chunk = RunSynchronously(execution_->ProduceChunk());
    const bool is_unfinished = chunk.IsOk() && !chunk->is_last;
    if (request_.acquires_locks)
      cluster_.groups[request_.group].has_unfinished_locking_request = is_unfinished;
    if (!chunk.IsOk()) return chunk;
    row_count_ += chunk->row_count;
    cluster_.received_row_count += chunk->row_count;
    if (is_unfinished && chunk->row_count > 0 && cluster_.restarts_reads &&
        !request_.acquires_locks) {
      execution_ = *fragment_->Start(request_.arguments, row_count_, shard_);
    }
    return chunk;
  }

  MemoryCluster& cluster_;
  FragmentRequest request_;
  uint64_t row_count_ = 0;
  std::shared_ptr<const Fragment> fragment_;
  MemoryShard shard_;
  std::unique_ptr<FragmentExecution> execution_;
  std::optional<Result<ResultChunk>> next_chunk_;
};

class RecordedStream final : public ResultStream {
 public:
  explicit RecordedStream(const ResultChunk& reply) : reply_(reply) {}
  Task<Result<ResultChunk>> ReadChunk() override { co_return reply_; }

 private:
  const ResultChunk& reply_;
};

}  // namespace

class MemoryTransaction final : public Transaction {
 public:
  explicit MemoryTransaction(MemoryCluster& cluster)
      : cluster_(cluster), id_(++cluster.last_transaction_id_) {}
  ~MemoryTransaction() override { Abort(); }

  const Snapshot& GetSnapshot() const override { return snapshot_; }
  const std::shared_ptr<const CatalogImage>& GetCatalog() const override {
    return cluster_.catalog_;
  }
  TransactionId GetId() const override { return id_; }
  std::shared_ptr<const BucketMap> GetBucketMap(const RetainedSnapshot*) const override {
    return std::make_shared<BucketMap>(BucketMap::CreateInitial(cluster_.groups.size()));
  }
  CommandId StartCommand() override { return ++last_command_id_; }
  void SetCatalogChange(CatalogChange change) override { change_ = std::move(change); }

  std::unique_ptr<ResultStream> Execute(FragmentRequest request) override {
    if (cluster_.recorded_reply) return std::make_unique<RecordedStream>(*cluster_.recorded_reply);
    MemoryCluster::Group& group = cluster_.groups[request.group];
    CHECK(!group.has_final_request);
    // On a real group, this request would wait until that result has been read.
    CHECK(!request.acquires_locks || !group.has_unfinished_locking_request);
    group.has_final_request = request.is_final;
    cluster_.requests.push_back({request.group, request.is_final, request.code, request.arguments});
    return std::make_unique<MemoryStream>(cluster_, std::move(request));
  }

  Task<Status> Commit() override {
    for (MemoryCluster::Group& group : cluster_.groups) {
      CHECK(!group.has_unfinished_locking_request);
      for (const auto& [key, versions] : group.writes) {
        group.rows.erase(key);
        if (versions.rbegin()->second) group.rows[key] = *versions.rbegin()->second;
      }
    }
    if (!change_.definitions.empty()) {
      auto catalog = std::make_shared<CatalogImage>(*cluster_.catalog_);
      catalog->ApplyChange(change_, id_);
      cluster_.catalog_ = std::move(catalog);
    }
    co_return {};
  }

  void Abort() override {
    for (MemoryCluster::Group& group : cluster_.groups) group = {.rows = std::move(group.rows)};
  }

  // Without concurrent transactions and timers, these have nothing to do.
  Task<Status> TakeLatestSnapshot() override { co_return {}; }
  Task<Status> RunComputation(Task<Status> task) override { return task; }
  void ExposeId() override {}
  void SetLockTimeout(std::chrono::milliseconds) override {}
  void ImportSnapshot(Snapshot, std::shared_ptr<const CatalogImage>) override {}
  bool CanAccessTables(const TableAccessSet&) override { return true; }
  Task<Status> WaitForTables(const TableAccessSet&) override { co_return {}; }
  Task<Status> AcquireTransactionLock(GlobalLockRequest) override { co_return {}; }
  void RecordTableAccess(const TableAccess&) override {}
  void MarkOneShot() override {}
  Status EndOneShot() override { return {}; }
  Task<Status> WaitForLockingRequests() override { Panic("unexpected call"); }
  std::unique_ptr<RestartableStatement> StartRestartableStatement() override { return nullptr; }
  std::shared_ptr<const RetainedSnapshot> RetainSnapshot() const override { return nullptr; }
  void EndStatement() override {}
  void RecordCatalogRead() override {}
  bool IsSnapshotConfirmed() const override { return true; }
  WaitTimes GetWaitTimes() const override { return {}; }
  bool CanRetry(const Status&) const override { return false; }

  // Only sessions call these.
  std::vector<GlobalLockDescription> ListGlobalLocks(uint32_t /*client_id*/) const override {
    Panic("unexpected call");
  }
  Task<Result<std::unique_ptr<SessionLock>>> AcquireSessionLock(GlobalLockRequest,
                                                                Function<void()>) override {
    Panic("unexpected call");
  }
  Task<Status> ConfirmSnapshot(CatalogLoader /*load_catalog*/) override {
    Panic("unexpected call");
  }
  Task<Status> ConfirmSnapshotAndCatalog() override { Panic("unexpected call"); }
  Status RollBackToCommand(CommandId) override { Panic("unexpected call"); }
  void Interrupt(Status) override { Panic("unexpected call"); }
  void ClearInterrupt() override { Panic("unexpected call"); }

  ConflictHistory GetConflictHistory() const override { Panic("unexpected call"); }
  Task<Status> Retry() override { Panic("unexpected call"); }

 private:
  MemoryCluster& cluster_;
  TransactionId id_;
  Snapshot snapshot_;
  CommandId last_command_id_ = 0;
  CatalogChange change_;
};

Task<Result<std::unique_ptr<Transaction>>> MemoryCluster::Begin() {
  requests.clear();
  read_row_count = received_row_count = locked_key_count = 0;
  co_return std::make_unique<MemoryTransaction>(*this);
}

Task<Result<TransactionOutcome>> MemoryCluster::GetOutcome(TransactionId) {
  Panic("unexpected call");
}

Task<Result<uint64_t>> MemoryCluster::AdvanceCounter(ObjectId counter_id, uint64_t amount) {
  uint64_t& counter = counters_[counter_id];
  co_return std::exchange(counter, counter + amount);
}

Task<Result<SequencePosition>> MemoryCluster::UpdateSequence(SequenceOperation operation) {
  SequencePosition& position =
      sequence_positions_
          .try_emplace(operation.counter_id, SequencePosition{operation.parameters.origin})
          .first->second;
  co_return std::exchange(position, operation.ApplyTo(position));
}

}  // namespace snapshard::sql
