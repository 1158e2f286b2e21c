#pragma once

#include <map>
#include <vector>

#include "rpc/node_environment.h"
#include "rpc/request_client.h"
#include "txn/change_log_protocol.h"

namespace snapshard::changelog {

class SlotClient;

Error MakeMissingTransactionError(GroupId group, TransactionId transaction_id);

// Consecutive commits with their published writes.
struct CommitBatch {
  struct GroupWrites {
    std::vector<uint32_t> commit_indexes;
    std::vector<std::string> parts;  // Of each WritesReply.
  };
  struct Part {
    uint32_t commit_index = 0;
    size_t sequence = 0;
    GroupId group = 0;
    change_log_protocol::WritePart part;
  };

  // Returns views of `groups`, by commit, group and log index. Fails with XX001 if a commit has no
  // record on one of its groups.
  Result<std::vector<Part>> SortParts() const;

  std::vector<change_log_protocol::CommitEntry> commits;
  std::map<GroupId, GroupWrites> groups;
};

// Reads published writes from the logs of the data groups. Its calls wait while a group is down,
// and fail with 58P01 once all its members have removed an entry, or a resize has removed it.
class WriteReader {
 public:
  WriteReader(NodeEnvironment& environment, SlotClient& slots)
      : environment_(environment), slots_(slots) {}

  // Returns the encoded WriteParts of the next entries, and advances `request` past them. It has no
  // ranges at the end. Requires: it has one.
  Task<Result<std::string>> ReadParts(GroupId group, change_log_protocol::ReadWrites& request);
  // Sets `batch.groups`.
  Task<Status> ReadBatch(CommitBatch& batch);
  // Returns once `group` has WritesReply::complete_hold_epoch of at least `epoch`, or has been
  // removed. Fails with 57P03 if no member answers for long.
  Task<Status> WaitForHold(GroupId group, uint64_t epoch);

 private:
  using Client = RequestClient<change_log_protocol::ReadWrites, change_log_protocol::WritesReply>;

  Client& GetClient(GroupId group);
  // False if the manager does not answer.
  Task<bool> IsGroupRemoved(GroupId group);
  Task<Status> ReadAllParts(GroupId group, change_log_protocol::ReadWrites request,
                            std::vector<std::string>& parts);

  NodeEnvironment& environment_;
  SlotClient& slots_;
  std::map<GroupId, Client> clients_;
};

}  // namespace snapshard::changelog
