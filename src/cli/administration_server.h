#pragma once

#include <list>
#include <optional>

#include "cli/membership_server.h"
#include "datanode/data_node.h"
#include "manager/manager.h"

namespace snapshard::cli {

// Answers the requests of operators' commands to the member of a group.
class AdministrationServer {
 public:
  // Listens on Service::kAdministration. Either `data_node` or `manager` is null.
  AdministrationServer(NodeEnvironment& environment, ReplicatedLog& log, DataNode* data_node,
                       Manager* manager, const cluster::Config& config);
  ~AdministrationServer();

 private:
  class CommandLink;

  NodeEnvironment& environment_;
  ReplicatedLog& log_;
  DataNode* data_node_;
  Manager* manager_;
  std::optional<MembershipServer> membership_server_;  // Of a manager.
  std::list<CommandLink> links_;
};

}  // namespace snapshard::cli
