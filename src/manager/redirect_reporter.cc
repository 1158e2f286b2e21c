#include "manager/redirect_reporter.h"

#include "manager/failure_detector.h"
#include "txn/session_protocol.h"

namespace snapshard::manager {
namespace {

using session_protocol::ReportRedirectedNodes;

constexpr uint64_t kReconnectTickCount = std::chrono::seconds(1) / kTickInterval;

}  // namespace

RedirectReporter::IncomingLink::IncomingLink(ReportCallback& handle_report,
                                             std::unique_ptr<Link> link)
    : handle_report(handle_report), link(std::move(link)) {
  this->link->SetHandler(*this);
}

void RedirectReporter::IncomingLink::HandleMessage(std::string_view message) {
  const auto request = Decode<session_protocol::Request>(message);
  const auto* report = request.IsOk() ? std::get_if<ReportRedirectedNodes>(&*request) : nullptr;
  if (report == nullptr) return link.reset();
  handle_report(link->GetPeer().index, report->nodes);
}

RedirectReporter::RedirectReporter(Network& network, uint16_t member_index,
                                   ReportCallback handle_report)
    : network_(network), member_index_(member_index), handle_report_(std::move(handle_report)) {}

void RedirectReporter::AcceptLink(std::unique_ptr<Link> link) {
  const uint16_t peer_index = link->GetPeer().index;
  if (peer_index < kMemberCount)
    incoming_links_[peer_index].emplace(handle_report_, std::move(link));
}

void RedirectReporter::RecordRedirect(NodeId node) {
  if (node.role != NodeRole::kManager) nodes_.insert(node);
}

void RedirectReporter::Tick(std::optional<uint16_t> primary_index) {
  if (tick_count_++ % kReconnectTickCount == 0) {
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      if (index != member_index_) EnsureLink(index);
    }
  }
  const std::set<NodeId> nodes = std::exchange(nodes_, {});
  if (nodes.empty() || !primary_index || primary_index == member_index_) return;
  EnsureLink(*primary_index)
      .Send(session_protocol::Request(ReportRedirectedNodes{{nodes.begin(), nodes.end()}}));
}

Link& RedirectReporter::EnsureLink(uint16_t peer_index) {
  OutgoingLink& outgoing = outgoing_links_[peer_index];
  if (outgoing.link == nullptr) {
    outgoing.link = network_.Connect({.role = NodeRole::kManager, .index = peer_index},
                                     Service::kManagerSession, outgoing);
  }
  return *outgoing.link;
}

}  // namespace snapshard::manager
