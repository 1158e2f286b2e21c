#pragma once

#include <list>

#include "datanode/data_node.h"

namespace snapshard::cli {

// Answers the requests of operators' commands to the member of a group.
class AdministrationServer {
 public:
  // Listens on Service::kAdministration. `data_node` is null on a manager.
  AdministrationServer(NodeEnvironment& environment, ReplicatedLog& log, DataNode* data_node);
  ~AdministrationServer();

 private:
  class CommandLink;

  NodeEnvironment& environment_;
  ReplicatedLog& log_;
  DataNode* data_node_;
  std::list<CommandLink> links_;
};

}  // namespace snapshard::cli
