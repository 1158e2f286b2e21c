#include "manager/slot_server.h"

#include "common/logging.h"
#include "txn/standby_marker.h"

namespace snapshard::manager {
namespace {

using change_log_protocol::ChangeSlot;
using change_log_protocol::ListSlots;
using change_log_protocol::ManagerReply;
using change_log_protocol::Slot;
using change_log_protocol::SlotOwner;

// The owner of a temporary slot has this long to acquire it again.
constexpr Duration kOwnerTimeout = std::chrono::seconds(20);
constexpr size_t kMaxReadSize = size_t{1} << 20;

Status CheckIsReadable(const Slot* slot, Lsn lsn, Lsn end_lsn) {
  if (slot == nullptr)
    return MakeError(sql_state::kUndefinedObject, "the replication slot has been dropped");
  if (slot->is_lost) {
    return Error{
        .code = sql_state::kObjectNotInPrerequisiteState,
        .message = fmt::format(R"(cannot read from logical replication slot "{}")", slot->name),
        .detail =
            "This slot has been invalidated because its backlog exceeded the limit, or "
            "because a group has lost log entries that it needed.",
        .hint = "Drop the slot, and copy the tables again. See the setting slot_backlog_mb."};
  }
  if (lsn <= end_lsn) return change_log_protocol::CheckIsUnconfirmed(*slot, lsn);
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   R"(replication slot "{}" has the positions from {} to {}, but not {})",
                   slot->name, FormatLsn(slot->confirmed.lsn), FormatLsn(end_lsn), FormatLsn(lsn));
}

}  // namespace

SlotServer::SlotServer(NodeEnvironment& environment, ManagerStore& store,
                       Function<void(Command)> propose,
                       Function<void(Function<void()>)> call_after_commit)
    : environment_(environment),
      store_(store),
      propose_(std::move(propose)),
      call_after_commit_(std::move(call_after_commit)),
      server_([this](Server::Caller caller, const change_log_protocol::ManagerRequest& request) {
        std::visit([&](const auto& alternative) { Handle(caller, alternative); }, request);
      }) {}

const SlotOwner* SlotServer::FindOwner(uint64_t slot_id) const {
  const auto entry = ownerships_.find(slot_id);
  if (entry == ownerships_.end() || !server_.IsLinkOpen(entry->second.link_id)) return nullptr;
  return &entry->second.owner;
}

bool SlotServer::IsAbandoned(const Slot& slot) const {
  return slot.is_temporary && FindOwner(slot.id) == nullptr;
}

// The commit shows that this primary's state is current, and includes the request's change.
void SlotServer::Handle(Server::Caller caller, ListSlots /*request*/) {
  call_after_commit_([this, caller] {
    const auto& layout = store_.GetState().GetLayout();
    ManagerReply reply{.end_lsn = GetChangeLog().GetEndLsn(),
                       .hold_epoch = GetChangeLog().ComputeRetention().epoch,
                       .active_group_count = layout != nullptr ? layout->GetActiveGroupCount()
                                                               : environment_.group_count};
    for (const Slot& slot : GetChangeLog().GetSlots()) {
      if (IsAbandoned(slot)) continue;
      const SlotOwner* owner = FindOwner(slot.id);
      reply.slots.push_back(
          {slot, owner != nullptr ? std::optional(owner->process_id) : std::nullopt});
    }
    server_.SendReply(caller, reply);
  });
}

void SlotServer::Handle(Server::Caller caller, const change_log_protocol::AcquireSlot& request) {
  if (IsStandby(store_.GetState().GetCatalog().GetImage())) {
    return server_.SendReply(caller,
                             {MakeError(sql_state::kFeatureNotSupported,
                                        "replication slots are not supported on a standby")});
  }
  const Slot* slot = GetChangeLog().FindSlot(request.slot_id);
  if (const SlotOwner* owner = FindOwner(request.slot_id);
      slot != nullptr && owner != nullptr && owner->token != request.owner.token) {
    return server_.SendReply(
        caller, {MakeError(sql_state::kObjectInUse, R"(replication slot "{}" is active for PID {})",
                           slot->name, owner->process_id)});
  }
  ownerships_[request.slot_id] = {request.owner, caller.link_id, environment_.loop.GetTime()};
  if (request.change) {
    for (const Slot& other : GetChangeLog().GetSlots()) {
      if (other.name == request.change->name && IsAbandoned(other))
        propose_(ChangeSlot{ChangeSlot::Action::kDrop, other.id});
    }
    propose_(*request.change);
  }
  Handle(caller, ListSlots());
}

void SlotServer::Handle(Server::Caller caller, const change_log_protocol::ReleaseSlot& request) {
  const SlotOwner* owner = FindOwner(request.slot_id);
  if (owner == nullptr || owner->token == request.owner.token) {
    ownerships_.erase(request.slot_id);
    const Slot* slot = GetChangeLog().FindSlot(request.slot_id);
    // The creation of an unknown slot may have been proposed.
    if (slot == nullptr || slot->is_temporary)
      propose_(ChangeSlot{ChangeSlot::Action::kDrop, request.slot_id});
  }
  Handle(caller, ListSlots());
}

void SlotServer::Handle(Server::Caller caller, const change_log_protocol::ReadCommits& request) {
  const ChangeLogState& change_log = GetChangeLog();
  const Lsn end_lsn = change_log.GetEndLsn();
  const Status status = CheckIsReadable(change_log.FindSlot(request.slot_id), request.lsn, end_lsn);
  if (!status.IsOk()) {
    // A deposed primary lacks later slots and commits.
    return call_after_commit_([this, caller, status] { server_.SendReply(caller, {status}); });
  }
  if (request.reads_catalog) {
    const CatalogImage catalog =
        change_log.RewindCatalog(store_.GetState().GetCatalog().GetImage(), request.lsn);
    return server_.SendReply(
        caller,
        {.end_lsn = end_lsn, .catalog = std::make_shared<CatalogDelta>(catalog.ComputeDelta({}))});
  }
  ManagerReply reply{.end_lsn = end_lsn,
                     .version = store_.GetState().GetVersion(),
                     .time_us = change_log.GetTimeUs()};
  store_.ReadCommitEntries(request.lsn, std::min<size_t>(request.max_size, kMaxReadSize),
                           lifetime_.Guard([this, caller, reply](std::string entries) mutable {
                             reply.entries = std::move(entries);
                             server_.SendReply(caller, reply);
                           }));
}

void SlotServer::InvalidateSlots(GroupId group, SnapshotVersion overflow_version) {
  for (const Slot& slot : GetChangeLog().GetSlots()) {
    if (slot.is_lost || slot.confirmed.version > overflow_version) continue;
    LogWarning(
        R"(invalidating replication slot "{}": its backlog on group {} exceeds slot_backlog_mb)",
        slot.name, group);
    propose_(ChangeSlot{ChangeSlot::Action::kInvalidate, slot.id});
  }
}

void SlotServer::DropAbandonedSlots() {
  const TimePoint now = environment_.loop.GetTime();
  for (const Slot& slot : GetChangeLog().GetSlots()) {
    const auto [entry, is_new] = ownerships_.try_emplace(slot.id);
    TimePoint& last_active_time = entry->second.last_active_time;
    if (is_new || !IsAbandoned(slot)) last_active_time = now;
    if (now - last_active_time > kOwnerTimeout)
      propose_(ChangeSlot{ChangeSlot::Action::kDrop, slot.id});
  }
  std::erase_if(ownerships_, [&](const auto& entry) {
    return GetChangeLog().FindSlot(entry.first) == nullptr &&
           now - entry.second.last_active_time > kOwnerTimeout;
  });
}

}  // namespace snapshard::manager
