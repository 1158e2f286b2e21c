#pragma once

#include <memory>
#include <vector>

#include "sql/catalog/catalog.h"
#include "txn/transaction.h"

namespace snapshard {

// The committed temporary tables and sequences of one session, and the locks of their IDs.
class TemporaryObjects {
 public:
  using CatalogPointer = std::shared_ptr<const sql::Catalog>;

  explicit TemporaryObjects(TransactionService& service) : service_(service) {}
  TemporaryObjects(const TemporaryObjects&) = delete;

  // `terminate` ends the session when the objects are lost, because their names could then denote
  // permanent tables.
  void SetLossHandler(Function<void(const Error&)> terminate) { terminate_ = std::move(terminate); }

  bool IsEmpty() const { return catalog_ == nullptr; }
  // Returns `shared` with the objects. The result is the same while neither changes.
  // Requires: !IsEmpty().
  Result<CatalogPointer> AddToCatalog(CatalogPointer shared);
  // A sql::TemporaryIdSource. The IDs stay locked until the end of the transaction, and afterwards
  // for as long as an object uses one of them.
  Task<Result<ObjectId>> ReserveIds(uint32_t id_count);
  // `catalog` has the uncommitted change of a transaction whose commit has returned `outcome`.
  void RecordCommit(CatalogPointer catalog, const Status& outcome);
  // Follows the end of each transaction.
  void ReleaseUnusedIds() {
    if (may_have_unused_ids_) [[unlikely]]
      ReleaseIds();
  }

 private:
  struct LockedIds {
    ObjectId first_id = 0;
    uint32_t id_count = 0;
    std::unique_ptr<SessionLock> lock;
  };

  void ReleaseIds();
  void RecordLoss(const Error& error);

  TransactionService& service_;
  Function<void(const Error&)> terminate_;
  Status loss_;
  CatalogPointer catalog_;         // Null without objects.
  CatalogPointer shared_catalog_;  // What `catalog_` extends, or null after a commit.
  std::vector<LockedIds> locked_ids_;
  bool may_have_unused_ids_ = false;
};

}  // namespace snapshard
