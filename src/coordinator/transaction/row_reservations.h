#pragma once

#include <memory>
#include <vector>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/control_call.h"

namespace snapshard::coordinator {

// The rows on which the attempts of a transaction have conflicted, and their reservations for the
// next attempt. A snapshot that is taken while a row is reserved sees its newest version, so that
// attempt cannot conflict there again. Destroying this object releases the reservations.
class RowReservations {
 public:
  // Older conflicts are forgotten.
  static constexpr size_t kMaxRowCount = 1024;

  // `cluster` and `context` outlive this object.
  RowReservations(const ClusterAccess& cluster, WaitContext& context)
      : cluster_(cluster), context_(context) {}
  RowReservations(const RowReservations&) = delete;
  ~RowReservations() { Release(); }

  // The latest conflict first.
  const std::vector<ContendedRow>& GetRows() const { return rows_; }
  void AddRow(ContendedRow row);

  // Queues on each row until it is reserved for `age`. After a failover there is no queue to join,
  // so it returns OK without reservations. Fails with 55P03 after the context's lock timeout.
  // Requires: the transaction holds no lock. `is_revocable` is as in data_protocol::ReserveRow.
  Task<Status> Acquire(TransactionId age, bool is_revocable);
  // Waits until `lock` is available, or for at most `timeout`. Nothing is reserved afterwards.
  Task<Status> WaitForLock(TransactionId age, const AwaitedLock& lock,
                           std::chrono::milliseconds timeout);
  // Records that rows may be reserved for `age` on the group of `client`.
  void AddGroup(TransactionId age, GroupClient& client);
  void Release();
  void ReleaseAfter(Duration delay);

 private:
  Task<Status> ReserveRow(GroupClient& client, data_protocol::ReserveRow message);
  // The expiry of a manager session frees its locks, but not its reservations.
  void ReleaseIfManagerIsUnreachable();

  const ClusterAccess& cluster_;
  WaitContext& context_;
  TransactionId age_ = kInvalidTransactionId;
  std::vector<ContendedRow> rows_;
  std::vector<GroupClient*> clients_;  // The groups on which rows may be reserved.
  std::unique_ptr<Timer> release_timer_;
  std::unique_ptr<Timer> manager_check_timer_;  // Null while `clients_` is empty.
  ControlCall* pending_call_ = nullptr;
};

}  // namespace snapshard::coordinator
