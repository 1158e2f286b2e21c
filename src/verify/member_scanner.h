#pragma once

#include <map>

#include "cluster/administration_client.h"
#include "verify/messages.h"

namespace snapshard::verify {

// Such a scan needs a new snapshot, and the resize can wait for the release of the old one.
inline bool IsRefusedForResize(const Status& status) {
  return status.HasCode(sql_state::kObjectInUse);
}

// Scans the stores of the data nodes under one snapshot. It repeats a failed request until
// `timeout` has passed, so a scan continues across a restart of its member.
class MemberScanner {
 public:
  MemberScanner(SystemEventLoop& loop, const cluster::Config& config,
                const std::string& cluster_key, Snapshot snapshot, Duration timeout);

  // Finds the log index that a member of `group` must have applied before it is scanned.
  Task<Status> FindPreparedIndex(GroupId group);
  // Requires: FindPreparedIndex() has succeeded for its group, and no other scan of `member` runs.
  Task<Result<RecordDigests>> ScanStorage(NodeId member, sql::StoredTable table,
                                          StorageId storage_id, RecordFilter filter,
                                          std::optional<RecordSetId> selected_id = {});

 private:
  template <typename Reply>
  Task<Result<Reply>> SendRequest(NodeId member, Request request);
  Task<Result<LogIndex>> ReadPrimaryIndex(GroupId group);
  template <typename T>
  Task<Result<T>> RepeatUntilTimeout(Function<Task<Result<T>>()> attempt);

  SystemEventLoop& loop_;
  const Snapshot snapshot_;
  const Duration timeout_;
  std::map<NodeId, cluster::AdministrationClient> clients_;
  std::map<GroupId, LogIndex> prepared_indexes_;
};

}  // namespace snapshard::verify
