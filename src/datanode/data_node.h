#pragma once

#include <memory>

#include "common/status.h"
#include "datanode/data_node_options.h"
#include "replication/replicated_log.h"
#include "rpc/node_environment.h"
#include "storage/key_value_store.h"
#include "txn/history_position.h"
#include "txn/shard_access.h"

namespace snapshard {
namespace datanode {
class ReplicaReader;
}  // namespace datanode

// One member of a data group. Owned by the thread of environment.loop.
class DataNode {
 public:
  // Opens the store and the log under environment.data_directory, and listens on Service::kData.
  static Result<std::unique_ptr<DataNode>> Open(NodeEnvironment& environment,
                                                const ReplicationOptions& options,
                                                KeyValueStoreFactory& store_factory,
                                                FragmentDecoder fragment_decoder,
                                                const DataNodeOptions& node_options = {});

  virtual ~DataNode() = default;

  virtual ReplicatedLog& GetLog() = 0;
  virtual LogIndex GetAppliedIndex() const = 0;
  // The last one that the group has logged in the current term, or 0.
  virtual HistoryId GetHistoryId() const = 0;
  virtual HistoryId GetLastHistoryId() const = 0;  // The same for any term.
  // The last term whose registration the group has logged, or 0.
  virtual Term GetLoggedTerm() const = 0;
  // Of the last commit of any group that this group has logged.
  virtual SnapshotVersion GetCommitVersion() const = 0;
  // Of the managers' last reply to this member as the current primary, or TimePoint::min().
  virtual TimePoint GetManagerReplyTime() const = 0;
  virtual datanode::ReplicaReader& GetReplicaReader() = 0;
};

}  // namespace snapshard
