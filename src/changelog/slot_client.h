#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "rpc/node_environment.h"
#include "rpc/request_client.h"
#include "txn/change_log_protocol.h"

namespace snapshard::changelog {

class SlotClient;

// The ownership of a replication slot. Destroying it releases the slot in the background, and drops
// a temporary one.
class OwnedSlot {
 public:
  OwnedSlot(SlotClient& client, change_log_protocol::Slot slot,
            change_log_protocol::SlotOwner owner);
  OwnedSlot(const OwnedSlot&) = delete;
  ~OwnedSlot();

  // As of the manager's last reply.
  const change_log_protocol::Slot& GetSlot() const { return slot_; }

  // Returns the commits that end after `lsn`, in a bounded number. None if there is none yet.
  Task<Result<std::vector<change_log_protocol::CommitEntry>>> ReadCommits(
      Lsn lsn, uint32_t max_size = UINT32_MAX);
  // Returns the catalog before those commits.
  Task<Result<CatalogImage>> ReadCatalog(Lsn lsn);

  // Fails with 55006 if another connection owns the slot, or has confirmed a position after `lsn`.
  Task<Status> CheckIsUnconfirmed(Lsn lsn);

  // The consumer needs no commit that ends at or before `lsn`. The release stores that at the
  // latest.
  void RecordConfirmation(Lsn lsn) { unstored_lsn_ = std::max(unstored_lsn_, lsn); }
  Task<Status> StoreConfirmation();
  // Confirms exactly the commits that a snapshot of `version` sees.
  Task<Status> ConfirmThroughVersion(SnapshotVersion version);
  // Requires: `action` is kPersist, kInvalidate or kDrop.
  Task<Status> ApplyAction(change_log_protocol::ChangeSlot::Action action);

 private:
  friend class SlotClient;

  Task<Result<change_log_protocol::ManagerReply>> AcquireAndChange(
      std::optional<change_log_protocol::ChangeSlot> change);

  SlotClient& client_;
  change_log_protocol::Slot slot_;
  const change_log_protocol::SlotOwner owner_;
  Lsn unstored_lsn_ = 0;
  bool is_releasing_ = false;
};

// One loop's access to the replication slots. It outlives its OwnedSlots. Calls fail with 57P03
// when the manager stays unreachable.
class SlotClient {
 public:
  explicit SlotClient(NodeEnvironment& environment);

  // The reply also has the end of the change log.
  Task<Result<change_log_protocol::ManagerReply>> ListSlots();
  // Creates a temporary slot, and waits until it can deliver each commit after a new snapshot.
  Task<Result<std::unique_ptr<OwnedSlot>>> CreateSlot(std::string name, int32_t process_id);
  // Fails with 55006 if the slot keeps another owner for `timeout`.
  Task<Result<std::unique_ptr<OwnedSlot>>> AcquireSlot(std::string name, int32_t process_id,
                                                       Duration timeout);

 private:
  friend class OwnedSlot;

  Task<Result<change_log_protocol::ManagerReply>> CallManager(
      change_log_protocol::ManagerRequest request);
  std::unique_ptr<OwnedSlot> MakeOwnedSlot(change_log_protocol::Slot slot, int32_t process_id);
  Task<> ReleaseSlot(change_log_protocol::Slot slot, change_log_protocol::SlotOwner owner,
                     Lsn unstored_lsn);

  NodeEnvironment& environment_;
  std::map<uint64_t, change_log_protocol::AcquireSlot> ownerships_;  // By the owner's token.
  RequestClient<change_log_protocol::ManagerRequest, change_log_protocol::ManagerReply> manager_;
  std::list<Task<>> releases_;
};

}  // namespace snapshard::changelog
