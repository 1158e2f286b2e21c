#pragma once

#include <list>

#include "common/hash_map.h"
#include "coordinator/session/cache/call_format.h"
#include "txn/call_access.h"

namespace snapshard::delegation {

// The decoded fragments of the plans that a data node has made, by FragmentCode::id.
using FragmentCache = HashMap<uint64_t, std::shared_ptr<const Fragment>>;

// The transaction of a delegated call, as its plans see it. It runs their requests on its own
// group, and declines the call at any other.
class LocalTransaction final : public StatementTransaction {
 public:
  // The arguments outlive it.
  LocalTransaction(CallAccess& access, const std::shared_ptr<const CallDefinition>& definition,
                   FragmentCache& fragments)
      : access_(access),
        definition_(*definition),
        map_(definition, &definition->bucket_map),
        fragments_(fragments) {}

  void StartQuery(bool acquires_locks) { access_.StartQuery(acquires_locks); }
  // As in CallAccess. It follows the destruction of the query's execution.
  Task<Result<bool>> FinishQuery(bool may_restart);
  // The first error of the data node or of the routing, which no plan can drop.
  const Status& GetFailure() const { return failure_; }

  TransactionId GetId() const override { return access_.GetTransactionId(); }
  std::shared_ptr<const BucketMap> GetBucketMap(const RetainedSnapshot*) const override {
    return map_;
  }
  GroupId ChooseReplicaGroup(GroupId) const override { return access_.GetGroup(); }
  CommandId StartCommand() override { return access_.StartCommand(); }
  std::unique_ptr<ResultStream> Execute(FragmentRequest request) override;
  Task<Status> TakeLatestSnapshot() override;
  bool CanAccessTables(const TableAccessSet& accesses) override;
  Task<Status> WaitForTables(const TableAccessSet& accesses) override;
  void RecordTableAccess(const TableAccess&) override {}
  // The request is a computation already.
  Task<Status> RunComputation(Task<Status> task) override { return task; }

 private:
  class Stream;

  // Runs the queued requests in order, up to that of `stream`.
  Task<Status> RunRequests(Stream& stream);
  Task<Result<std::vector<ResultChunk>>> RunRequest(const FragmentRequest& request);
  Status RecordFailure(const Status& status);

  CallAccess& access_;
  const CallDefinition& definition_;
  std::shared_ptr<const BucketMap> map_;
  FragmentCache& fragments_;
  std::list<Stream*> queued_streams_;  // Oldest first.
  Status failure_;
};

}  // namespace snapshard::delegation
