#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "rpc/network.h"

namespace snapshard::manager {

// Tells the primary which nodes came to this standby in search of it. That is how a primary that
// reaches its standbys, but not its clients, learns to hand over.
//
// Each member keeps a link to both others, whatever their roles. A path that loses full-sized
// packets keeps replicating small entries, but a link that is opened on demand would fail on it.
class RedirectReporter {
 public:
  using ReportCallback = Function<void(uint16_t standby_index, std::span<const NodeId> nodes)>;

  // `handle_report` receives the reports of the other members.
  RedirectReporter(Network& network, uint16_t member_index, ReportCallback handle_report);

  // Takes a link of Service::kManagerSession from another member, and closes its previous one.
  void AcceptLink(std::unique_ptr<Link> link);
  void RecordRedirect(NodeId node);
  // Called every kTickInterval. Reopens closed links, and sends the nodes that were recorded since
  // the last call.
  void Tick(std::optional<uint16_t> primary_index);

 private:
  struct OutgoingLink final : LinkHandler {
    void HandleMessage(std::string_view /*message*/) override {}
    void HandleClose(const Status& /*reason*/) override { link.reset(); }

    std::unique_ptr<Link> link;
  };

  struct IncomingLink final : LinkHandler {
    IncomingLink(ReportCallback& handle_report, std::unique_ptr<Link> link);

    void HandleMessage(std::string_view message) override;
    void HandleClose(const Status& /*reason*/) override { link.reset(); }

    ReportCallback& handle_report;
    std::unique_ptr<Link> link;
  };

  // Returns the link to that member, which it opens if necessary.
  Link& EnsureLink(uint16_t peer_index);

  Network& network_;
  const uint16_t member_index_;
  ReportCallback handle_report_;
  uint64_t tick_count_ = 0;
  std::set<NodeId> nodes_;
  std::array<OutgoingLink, kMemberCount> outgoing_links_;
  std::array<std::optional<IncomingLink>, kMemberCount> incoming_links_;
};

}  // namespace snapshard::manager
