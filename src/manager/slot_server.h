#pragma once

#include <map>

#include "manager/manager_store.h"
#include "rpc/request_server.h"
#include "runtime/lifetime.h"

namespace snapshard::manager {

// The manager primary's end of Service::kChangeLog. It knows the owners of the slots, which are not
// replicated: after a failover, each acquires its slot again.
class SlotServer {
 public:
  // `call_after_commit` is as in Manager.
  SlotServer(NodeEnvironment& environment, ManagerStore& store, Function<void(Command)> propose,
             Function<void(Function<void()>)> call_after_commit);

  void AcceptLink(std::unique_ptr<Link> link) { server_.AcceptLink(std::move(link)); }
  // For Heartbeat::slot_overflow_version.
  void InvalidateSlots(GroupId group, SnapshotVersion overflow_version);
  void DropAbandonedSlots();

 private:
  using Server =
      RequestServer<change_log_protocol::ManagerRequest, change_log_protocol::ManagerReply>;

  struct Ownership {
    change_log_protocol::SlotOwner owner;
    uint64_t link_id = 0;
    TimePoint last_active_time;
  };

  void Handle(Server::Caller caller, change_log_protocol::ListSlots request);
  void Handle(Server::Caller caller, const change_log_protocol::AcquireSlot& request);
  void Handle(Server::Caller caller, const change_log_protocol::ReleaseSlot& request);
  void Handle(Server::Caller caller, const change_log_protocol::ReadCommits& request);
  // Returns null unless the slot has an owner whose link is open.
  const change_log_protocol::SlotOwner* FindOwner(uint64_t slot_id) const;
  bool IsAbandoned(const change_log_protocol::Slot& slot) const;
  const ChangeLogState& GetChangeLog() const { return store_.GetState().GetChangeLog(); }

  NodeEnvironment& environment_;
  ManagerStore& store_;
  Function<void(Command)> propose_;
  Function<void(Function<void()>)> call_after_commit_;
  Server server_;
  std::map<uint64_t, Ownership> ownerships_;  // By slot ID.
  Lifetime lifetime_;
};

}  // namespace snapshard::manager
