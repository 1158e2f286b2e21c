#include "changelog/write_reader.h"

#include <bitset>

#include "changelog/slot_client.h"
#include "runtime/concurrent_tasks.h"

namespace snapshard::changelog {
namespace {

using change_log_protocol::ReadWrites;
using change_log_protocol::WritePart;
using change_log_protocol::WriteRange;

constexpr Duration kRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kHoldQueryTimeout = std::chrono::seconds(20);
// While a group gives no useful answer, the manager is asked this often whether it still exists.
constexpr Duration kRemovalCheckInterval = std::chrono::seconds(2);

}  // namespace

Error MakeMissingTransactionError(GroupId group, TransactionId transaction_id) {
  return MakeError(sql_state::kDataCorrupted, "the log of group {} lacks committed transaction {}",
                   group, transaction_id);
}

Result<std::vector<CommitBatch::Part>> CommitBatch::SortParts() const {
  std::vector<Part> parts;
  for (const auto& [group, writes] : groups) {
    std::vector<bool> has_record(commits.size());
    for (const std::string& bytes : writes.parts) {
      for (Decoder decoder(bytes); !decoder.IsAtEnd();) {
        const auto part = decoder.Read<WritePart>();
        CHECK(!decoder.HasFailed() && part.commit_index < has_record.size());
        has_record[part.commit_index] = true;
        parts.push_back({part.commit_index, parts.size(), group, part});
      }
    }
    for (const uint32_t commit_index : writes.commit_indexes) {
      if (has_record[commit_index]) continue;
      return MakeMissingTransactionError(group, commits[commit_index].transaction_id);
    }
  }
  std::ranges::sort(parts, {},
                    [](const Part& part) { return std::pair(part.commit_index, part.sequence); });
  return parts;
}

WriteReader::Client& WriteReader::GetClient(GroupId group) {
  return clients_
      .try_emplace(group, environment_.loop, environment_.network, NodeId{NodeRole::kData, group},
                   Service::kChangeLog)
      .first->second;
}

Task<bool> WriteReader::IsGroupRemoved(GroupId group) {
  const Result<change_log_protocol::ManagerReply> reply = co_await slots_.ListSlots();
  co_return reply.IsOk() && group >= reply->active_group_count;
}

Task<Result<std::string>> WriteReader::ReadParts(GroupId group, ReadWrites& request) {
  request.first_index =
      std::max(request.first_index,
               std::ranges::min(request.ranges, {}, &WriteRange::first_index).first_index);
  Client& client = GetClient(group);
  Duration timeout = kRemovalCheckInterval;
  for (std::bitset<kMemberCount> has_removed_entry; !has_removed_entry.all();) {
    auto answer = co_await client.CallMember(request, timeout);
    if (!answer) {
      if (co_await IsGroupRemoved(group)) break;
      timeout += kRemovalCheckInterval;  // A slow read must still finish.
      continue;
    }
    auto& [reply, member_index] = *answer;
    if (reply.status.IsOk()) {
      request.first_index = reply.next_index;
      std::erase_if(request.ranges, [&](const WriteRange& range) {
        return range.last_index < request.first_index;
      });
      co_return std::move(reply.parts);
    }
    has_removed_entry[member_index] = reply.status.HasCode(sql_state::kUndefinedFile);
    client.LeaveMember(member_index);
    co_await Sleep(environment_.loop, kRetryDelay);
  }
  co_return Error{
      .code = sql_state::kUndefinedFile,
      .message = fmt::format("the change log has a gap: no member of group {} has log index {}",
                             group, request.first_index),
      .hint = "Drop the slot, and copy the tables again."};
}

Task<Status> WriteReader::ReadAllParts(GroupId group, ReadWrites request,
                                       std::vector<std::string>& parts) {
  while (!request.ranges.empty()) {
    CO_ASSIGN_OR_RETURN(parts.emplace_back(), co_await ReadParts(group, request));
  }
  co_return Status();
}

Task<Status> WriteReader::ReadBatch(CommitBatch& batch) {
  std::map<GroupId, ReadWrites> requests;
  for (uint32_t commit_index = 0; commit_index < batch.commits.size(); ++commit_index) {
    const auto& commit = batch.commits[commit_index];
    for (const auto& position : commit.write_positions) {
      requests[position.group].ranges.push_back(
          {commit.transaction_id, position.first_index, position.index, commit_index});
      batch.groups[position.group].commit_indexes.push_back(commit_index);
    }
  }
  auto next_request = requests.begin();
  co_return co_await RunConcurrently(environment_.loop, requests.size(), [&](size_t /*index*/) {
    auto& [group, request] = *next_request++;
    return ReadAllParts(group, std::move(request), batch.groups[group].parts);
  });
}

Task<Status> WriteReader::WaitForHold(GroupId group, uint64_t epoch) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(50);
  Client& client = GetClient(group);
  TimePoint removal_check_time = environment_.loop.GetTime() + kRemovalCheckInterval;
  while (true) {
    const auto answer = co_await client.CallMember({}, kHoldQueryTimeout);
    if (answer && answer->reply.complete_hold_epoch >= epoch) co_return Status();
    if (environment_.loop.GetTime() >= removal_check_time) {
      if (co_await IsGroupRemoved(group)) co_return Status();
      removal_check_time = environment_.loop.GetTime() + kRemovalCheckInterval;
    }
    if (!answer)
      co_return MakeError(sql_state::kCannotConnectNow, "group {} does not answer", group);
    client.LeaveMember(answer->member_index);  // It may be cut off from its primary.
    co_await Sleep(environment_.loop, kPollInterval);
  }
}

}  // namespace snapshard::changelog
