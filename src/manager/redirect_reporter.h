#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>

#include "rpc/network.h"

namespace snapshard::manager {

// Tells the primary which nodes came to this standby in search of it. That is how a primary that
// reaches its standbys, but not its clients, learns to hand over.
class RedirectReporter final : private LinkHandler {
 public:
  explicit RedirectReporter(Network& network) : network_(network) {}

  void RecordRedirect(NodeId node);
  // Sends the nodes that were recorded since the last call.
  void SendReport(std::optional<uint16_t> primary_index);

 private:
  void HandleMessage(std::string_view /*message*/) override {}
  void HandleClose(const Status& /*reason*/) override { link_.reset(); }

  Network& network_;
  std::set<NodeId> nodes_;
  std::unique_ptr<Link> link_;
};

}  // namespace snapshard::manager
