#pragma once

#include <memory>

#include "rpc/event_loop.h"
#include "rpc/loop_queue.h"
#include "txn/transaction.h"

namespace snapshard {

// Gives the sessions of one event loop the DistributedTransactionService of another, the host, so
// that several loops share one manager session, one mirror and one link to each group.
//
// Each direction is one ordered queue. An object on the host is therefore alive for every callback
// that was pushed before the one that destroys it.
class RemoteTransactionService final : public TransactionService {
 public:
  // Requires: neither loop is running.
  RemoteTransactionService(EventLoop& loop, EventLoop& host_loop, TransactionService& host);

  Task<Result<std::unique_ptr<Transaction>>> Begin() override;
  const std::shared_ptr<const CatalogImage>& GetCachedCatalog() const override { return catalog_; }
  Task<Result<TransactionOutcome>> GetOutcome(TransactionId transaction_id) override;
  Task<Result<GroupActivity>> GetGroupActivity(GroupId group) override;
  Task<Result<uint64_t>> AdvanceCounter(ObjectId counter_id, uint64_t amount) override;
  Task<Status> SetCounter(ObjectId counter_id, uint64_t value,
                          std::optional<uint64_t> expected_value) override;

 private:
  class RemoteTransaction;
  class RemoteStream;
  template <typename T>
  struct Call;

  // Returns the result of the task that `start` creates on the host. Destroying the returned task
  // destroys that one.
  template <typename T>
  Task<T> CallHost(Function<Task<T>()> start);
  // These run on the host.
  template <typename T>
  Task<> RunCall(Call<T>& call);
  void ForwardCatalog();

  EventLoop& loop_;
  LoopQueue to_host_;
  std::shared_ptr<const CatalogImage> catalog_;

  // Used on the host's thread, and therefore in a separate cache line.
  alignas(64) TransactionService& host_;
  LoopQueue to_sessions_;
  std::shared_ptr<const CatalogImage> forwarded_catalog_;
  std::unique_ptr<Timer> catalog_timer_;
};

}  // namespace snapshard
