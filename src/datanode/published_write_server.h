#pragma once

#include <memory>

#include "datanode/group_state.h"
#include "rpc/request_server.h"
#include "txn/change_log_protocol.h"

namespace snapshard::datanode {

// Any member's end of Service::kChangeLog. It extracts published writes from the committed log.
class PublishedWriteServer {
 public:
  PublishedWriteServer(NodeEnvironment& environment, const GroupState& state,
                       const ReplicatedLog& log);

 private:
  using Server = RequestServer<change_log_protocol::ReadWrites, change_log_protocol::WritesReply>;

  void HandleRequest(Server::Caller caller, change_log_protocol::ReadWrites request);
  Status CheckCanRead(LogIndex first_index, LogIndex last_index) const;

  NodeEnvironment& environment_;
  const GroupState& state_;
  const ReplicatedLog& log_;
  Server server_;
  size_t pending_read_count_ = 0;
  std::unique_ptr<Worker> worker_;  // Null until the first read.
};

}  // namespace snapshard::datanode
