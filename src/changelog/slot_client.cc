#include "changelog/slot_client.h"

#include "changelog/write_reader.h"
#include "runtime/concurrent_tasks.h"

namespace snapshard::changelog {
namespace {

namespace protocol = change_log_protocol;
using protocol::ChangeSlot;
using protocol::CommitEntry;
using protocol::ManagerReply;

constexpr Duration kManagerTimeout = std::chrono::seconds(20);
constexpr Duration kAcquisitionRetryDelay = std::chrono::milliseconds(50);
constexpr size_t kMaxNameSize = 63;

const protocol::Slot* FindSlot(const ManagerReply& reply, std::string_view name) {
  for (const protocol::SlotStatus& status : reply.slots) {
    if (status.slot.name == name) return &status.slot;
  }
  return nullptr;
}

Status CheckSlotName(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxNameSize &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos)
    return {};
  return MakeError(
      sql_state::kInvalidName,
      "a replication slot name must have 1 to {} lower case letters, digits and underscores",
      kMaxNameSize);
}

}  // namespace

OwnedSlot::OwnedSlot(SlotClient& client, protocol::Slot slot, protocol::SlotOwner owner)
    : client_(client), slot_(std::move(slot)), owner_(owner) {
  client_.ownerships_[owner_.token] = {slot_.id, owner_};
}

OwnedSlot::~OwnedSlot() {
  client_.ownerships_.erase(owner_.token);
  if (is_releasing_) return;
  client_.releases_.remove_if([](const Task<>& task) { return task.IsDone(); });
  client_.releases_.emplace_back(client_.ReleaseSlot(slot_, owner_, unstored_lsn_)).Start();
}

Task<Result<ManagerReply>> OwnedSlot::AcquireAndChange(std::optional<ChangeSlot> change) {
  CO_ASSIGN_OR_RETURN(ManagerReply reply, co_await client_.CallManager(protocol::AcquireSlot{
                                              slot_.id, owner_, std::move(change)}));
  if (const auto* slot = FindSlot(reply, slot_.name); slot != nullptr && slot->id == slot_.id)
    slot_ = *slot;
  co_return reply;
}

Task<Status> OwnedSlot::ApplyAction(ChangeSlot::Action action) {
  co_return (co_await AcquireAndChange(ChangeSlot{action, slot_.id})).GetStatus();
}

Task<Status> OwnedSlot::CheckIsUnconfirmed(Lsn lsn) {
  // Unlike a read, this request cannot be answered by a deposed primary.
  CO_RETURN_IF_ERROR((co_await AcquireAndChange(std::nullopt)).GetStatus());
  co_return protocol::CheckIsUnconfirmed(slot_, lsn);
}

Task<Result<std::vector<CommitEntry>>> OwnedSlot::ReadCommits(Lsn lsn, uint32_t max_size) {
  CO_ASSIGN_OR_RETURN(const ManagerReply reply,
                      co_await client_.CallManager(protocol::ReadCommits{slot_.id, lsn, max_size}));
  std::vector<CommitEntry> commits;
  for (Decoder decoder(reply.entries); !decoder.IsAtEnd();) {
    auto commit = decoder.Read<CommitEntry>();
    if (decoder.HasFailed() || commit.start_lsn > lsn) break;
    if (commit.end_lsn <= lsn) continue;
    lsn = commit.end_lsn;
    commits.push_back(std::move(commit));
  }
  if (!commits.empty() || lsn == reply.end_lsn) co_return commits;
  co_return MakeError(sql_state::kDataCorrupted, "the manager's commit index lacks position {}",
                      FormatLsn(lsn));
}

Task<Result<CatalogImage>> OwnedSlot::ReadCatalog(Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const ManagerReply reply,
                      co_await client_.CallManager(protocol::ReadCommits{
                          .slot_id = slot_.id, .lsn = lsn, .reads_catalog = true}));
  CatalogImage catalog;
  catalog.ApplyDelta(*reply.catalog);
  co_return catalog;
}

Task<Status> OwnedSlot::StoreConfirmation() {
  protocol::SlotPosition position{.lsn = unstored_lsn_};
  if (position.lsn <= slot_.confirmed.lsn) co_return Status();
  CO_ASSIGN_OR_RETURN(const ManagerReply reply,
                      co_await client_.CallManager(protocol::ReadCommits{slot_.id, position.lsn}));
  position.version = reply.version;
  position.time_us = reply.time_us;
  for (Decoder decoder(reply.entries); !decoder.IsAtEnd();) {
    const auto commit = decoder.Read<CommitEntry>();
    if (commit.end_lsn <= position.lsn) continue;
    position = {position.lsn, commit.version - 1, commit.time_us};
    break;
  }
  co_return (
      co_await AcquireAndChange(ChangeSlot{ChangeSlot::Action::kAdvance, slot_.id, {}, position}))
      .GetStatus();
}

Task<Status> OwnedSlot::ConfirmThroughVersion(SnapshotVersion version) {
  // Unlike a read, this request cannot be answered by a deposed primary.
  CO_ASSIGN_OR_RETURN(const ManagerReply current, co_await client_.ListSlots());
  for (Lsn lsn = slot_.confirmed.lsn; lsn < current.end_lsn;) {
    CO_ASSIGN_OR_RETURN(const std::vector<CommitEntry> commits, co_await ReadCommits(lsn));
    if (commits.empty()) co_await Sleep(client_.environment_.loop, kAcquisitionRetryDelay);
    for (const CommitEntry& commit : commits) {
      lsn = commit.end_lsn;
      if (commit.version <= version) RecordConfirmation(lsn);
    }
  }
  co_return co_await StoreConfirmation();
}

SlotClient::SlotClient(NodeEnvironment& environment)
    : environment_(environment),
      manager_(environment.loop, environment.network, {NodeRole::kManager}, Service::kChangeLog,
               [this] {
                 for (const auto& [token, request] : ownerships_) manager_.SendOnce(request);
               }) {}

Task<Result<ManagerReply>> SlotClient::CallManager(protocol::ManagerRequest request) {
  auto answer = co_await manager_.CallMember(std::move(request), kManagerTimeout);
  if (!answer)
    co_return MakeError(sql_state::kCannotConnectNow,
                        "the manager has not answered a request about a replication slot");
  CO_RETURN_IF_ERROR(answer->reply.status);
  co_return std::move(answer->reply);
}

Task<Result<ManagerReply>> SlotClient::ListSlots() { return CallManager(protocol::ListSlots()); }

std::unique_ptr<OwnedSlot> SlotClient::MakeOwnedSlot(protocol::Slot slot, int32_t process_id) {
  return std::make_unique<OwnedSlot>(
      *this, std::move(slot),
      protocol::SlotOwner{environment_.loop.GenerateRandom() | 1, process_id});
}

Task<Result<std::unique_ptr<OwnedSlot>>> SlotClient::CreateSlot(std::string name,
                                                                int32_t process_id) {
  CO_RETURN_IF_ERROR(CheckSlotName(name));
  const uint64_t slot_id = environment_.loop.GenerateRandom() | 1;
  auto slot = MakeOwnedSlot({slot_id, name}, process_id);
  CO_ASSIGN_OR_RETURN(const ManagerReply reply, co_await slot->AcquireAndChange(ChangeSlot{
                                                    ChangeSlot::Action::kCreate, slot_id, name}));
  const protocol::Slot* created = FindSlot(reply, name);
  if (created == nullptr)
    co_return MakeError(sql_state::kConfigurationLimitExceeded, "all replication slots are in use");
  if (created->id != slot_id)
    co_return MakeError(sql_state::kDuplicateObject, R"(replication slot "{}" already exists)",
                        name);
  WriteReader reader(environment_, *this);
  CO_RETURN_IF_ERROR(co_await RunConcurrently(
      environment_.loop, reply.active_group_count,
      [&](size_t group) { return reader.WaitForHold(group, reply.hold_epoch); }));
  co_return slot;
}

Task<Result<std::unique_ptr<OwnedSlot>>> SlotClient::AcquireSlot(std::string name,
                                                                 int32_t process_id,
                                                                 Duration timeout) {
  const TimePoint start_time = environment_.loop.GetTime();
  const Error missing_error =
      MakeError(sql_state::kUndefinedObject, R"(replication slot "{}" does not exist)", name);
  CO_ASSIGN_OR_RETURN(const ManagerReply list, co_await ListSlots());
  const protocol::Slot* listed = FindSlot(list, name);
  if (listed == nullptr) co_return missing_error;
  auto slot = MakeOwnedSlot(*listed, process_id);
  while (true) {
    const Result<ManagerReply> reply = co_await slot->AcquireAndChange(std::nullopt);
    if (reply.IsOk()) {
      const protocol::Slot* acquired = FindSlot(*reply, name);
      if (acquired == nullptr || acquired->id != listed->id) co_return missing_error;
      co_return slot;
    }
    if (!reply.GetStatus().HasCode(sql_state::kObjectInUse) ||
        environment_.loop.GetTime() - start_time >= timeout)
      co_return reply.GetStatus();
    co_await Sleep(environment_.loop, kAcquisitionRetryDelay);
  }
}

Task<> SlotClient::ReleaseSlot(protocol::Slot slot, protocol::SlotOwner owner, Lsn unstored_lsn) {
  {
    OwnedSlot owned_slot(*this, slot, owner);
    owned_slot.is_releasing_ = true;
    owned_slot.RecordConfirmation(unstored_lsn);
    std::ignore = co_await owned_slot.StoreConfirmation();  // Its loss only repeats transactions.
  }
  // A timeout means that the link has ended, and with it the ownership.
  std::ignore = co_await CallManager(protocol::ReleaseSlot{slot.id, owner});
}

}  // namespace snapshard::changelog
