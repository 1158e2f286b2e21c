#include "manager/redirect_reporter.h"

#include "txn/session_protocol.h"

namespace snapshard::manager {

void RedirectReporter::RecordRedirect(NodeId node) {
  if (node.role != NodeRole::kManager) nodes_.insert(node);
}

void RedirectReporter::SendReport(std::optional<uint16_t> primary_index) {
  const std::set<NodeId> nodes = std::exchange(nodes_, {});
  if (nodes.empty() || !primary_index) return;
  const NodeId primary{.role = NodeRole::kManager, .index = *primary_index};
  if (link_ == nullptr || link_->GetPeer() != primary) {
    link_ = network_.Connect(primary, Service::kManagerSession, *this);
  }
  link_->Send(session_protocol::Request(
      session_protocol::ReportRedirectedNodes{{nodes.begin(), nodes.end()}}));
}

}  // namespace snapshard::manager
