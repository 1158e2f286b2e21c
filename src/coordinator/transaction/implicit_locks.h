#pragma once

#include <boost/intrusive/list.hpp>

#include <map>
#include <set>

#include "common/functional.h"
#include "txn/lock_protocol.h"

namespace snapshard::coordinator {

// The table locks that the writes, row locks and checks of one event loop hold without a request to
// the manager. The manager instead tells every loop of a conflicting request, and awaits its
// acknowledgement.
class ImplicitLocks {
 public:
  // One attempt of a transaction.
  struct Holder : boost::intrusive::list_base_hook<> {
    TransactionId transaction_id = kInvalidTransactionId;
    TableAccessSet accesses;
  };

  explicit ImplicitLocks(Function<void(session_protocol::AcknowledgeLock)> acknowledge)
      : acknowledge_(std::move(acknowledge)) {}

  // Replaces the known table locks.
  void SetTableLocks(std::map<session_protocol::LockSerial, session_protocol::TableLock> locks);

  // Whether a table lock of another transaction excludes one of `accesses` for `holder`.
  bool IsBlocked(const Holder& holder, const TableAccessSet& accesses) const;
  // Whether a table lock waits for `holder`.
  bool IsAwaited(const Holder& holder) const;

  void AddAccess(Holder& holder, const TableAccess& access) {
    holder.accesses.Add(access);
    if (access.DependsOnDefinition() && !holder.is_linked()) holders_.push_back(holder);
  }
  // Clears `holder`. Requires: its commit, if there is one, has been passed to the proxy.
  void Release(Holder& holder);

 private:
  struct KnownLock : session_protocol::TableLock {
    // The holders that delay the acknowledgement of `state`. They may go on using the tables.
    std::set<const Holder*> awaited_holders;

    bool Excludes(const Holder& holder, const TableAccessSet& accesses) const;
  };

  Function<void(session_protocol::AcknowledgeLock)> acknowledge_;
  boost::intrusive::list<Holder, boost::intrusive::constant_time_size<false>> holders_;
  std::map<session_protocol::LockSerial, KnownLock> locks_;
};

}  // namespace snapshard::coordinator
