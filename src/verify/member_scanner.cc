#include "verify/member_scanner.h"

#include "storage/key_range.h"

namespace snapshard::verify {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(50);
// A slice runs at the lowest priority, so it can take long on a busy machine.
constexpr Duration kMinRequestTimeout = std::chrono::minutes(2);

}  // namespace

MemberScanner::MemberScanner(SystemEventLoop& loop, const cluster::Config& config,
                             const std::string& cluster_key, Snapshot snapshot, Duration timeout)
    : loop_(loop), snapshot_(std::move(snapshot)), timeout_(timeout) {
  for (const NodeId member : config.GetNodes(NodeRole::kData)) {
    clients_.try_emplace(member, loop, config, cluster_key, member);
  }
}

template <typename Reply>
Task<Result<Reply>> MemberScanner::SendRequest(NodeId member, Request request) {
  const cluster::VerificationRequest message{Encode(request)};
  CO_ASSIGN_OR_RETURN(
      const std::string reply,
      co_await clients_.at(member).SendRequest(message, std::max(timeout_, kMinRequestTimeout)));
  co_return Decode<Reply>(reply);
}

template <typename T>
Task<Result<T>> MemberScanner::RepeatUntilTimeout(Function<Task<Result<T>>()> attempt) {
  const TimePoint start_time = loop_.GetTime();
  while (true) {
    Result<T> result = co_await attempt();
    // A member that answers stores the snapshot's commits once the cleanup horizon passes them.
    const bool is_storing = result.GetStatus().HasCode(sql_state::kObjectNotInPrerequisiteState);
    if (result.IsOk() || result.GetStatus().HasCode(sql_state::kSnapshotTooOld) ||
        IsRefusedForResize(result.GetStatus()) ||
        loop_.GetTime() - start_time >=
            (is_storing ? std::max(timeout_, kMinRequestTimeout) : timeout_)) {
      co_return result;
    }
    co_await Sleep(loop_, kRetryInterval);
  }
}

// A primary votes after it has applied the prepare, and its successors have applied it too. Two
// members are a majority, so their highest term is at least that of any vote before the snapshot.
Task<Result<LogIndex>> MemberScanner::ReadPrimaryIndex(GroupId group) {
  std::vector<PositionReply> replies;
  for (const NodeId member : cluster::GetGroupMembers({NodeRole::kData, group})) {
    const auto reply = co_await SendRequest<PositionReply>(member, PositionRequest());
    if (reply.IsOk()) replies.push_back(*reply);
  }
  std::ranges::sort(replies, {}, [](const PositionReply& reply) {
    return std::pair(reply.term, reply.is_primary);
  });
  if (replies.size() > kMemberCount / 2 && replies.back().is_primary)
    co_return replies.back().applied_index;
  co_return MakeError(sql_state::kCannotConnectNow,
                      "it has no reachable primary; {} of {} members answered", replies.size(),
                      kMemberCount);
}

Task<Status> MemberScanner::FindPreparedIndex(GroupId group) {
  CO_ASSIGN_OR_RETURN(const LogIndex index, co_await RepeatUntilTimeout<LogIndex>(
                                                [&] { return ReadPrimaryIndex(group); }));
  prepared_indexes_[group] = index;
  co_return Status();
}

Task<Result<RecordDigests>> MemberScanner::ScanStorage(NodeId member, sql::StoredTable table,
                                                       StorageId storage_id, RecordFilter filter,
                                                       std::optional<RecordSetId> selected_id) {
  ScanRequest request{snapshot_,  prepared_indexes_.at(member.group), std::move(table),
                      storage_id, GetStorageRange(storage_id),        filter,
                      selected_id};
  RecordDigests digests;
  while (!IsEmpty(request.range)) {
    CO_ASSIGN_OR_RETURN(ScanReply reply, co_await RepeatUntilTimeout<ScanReply>([&] {
                          return SendRequest<ScanReply>(member, request);
                        }));
    for (const auto& [id, digest] : reply.digests) digests[id].AddDigest(digest);
    request.range = std::move(reply.remaining_range);
  }
  co_return digests;
}

}  // namespace snapshard::verify
