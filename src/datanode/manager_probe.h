#pragma once

// A primary that cannot reach the manager asks its standbys whether they can. It opens a link of
// Service::kData to each, and the standby sends one byte on it for each reply of the manager.

#include <memory>
#include <optional>

#include "datanode/heartbeat_sender.h"
#include "rpc/network.h"
#include "rpc/node_environment.h"

namespace snapshard::datanode {

// The primary's end.
class ManagerProbe final : private LinkHandler {
 public:
  ManagerProbe(NodeEnvironment& environment, uint16_t member_index);

  bool IsClosed() const { return link_ == nullptr; }
  // Whether the standby has had replies for long enough that the primary would have had one too,
  // if the manager had merely been down.
  bool IsManagerReachable() const;

 private:
  void HandleMessage(std::string_view message) override;
  void HandleClose(const Status&) override { link_.reset(); }

  EventLoop& loop_;
  std::unique_ptr<Link> link_;
  // The current run of reports without a gap.
  std::optional<TimePoint> first_report_time_;
  TimePoint last_report_time_;
};

// The standby's end. It contacts the manager for as long as the link is open.
class ManagerProbeResponder final : private LinkHandler {
 public:
  ManagerProbeResponder(NodeEnvironment& environment, std::unique_ptr<Link> link);

 private:
  void HandleMessage(std::string_view) override {}
  void HandleClose(const Status&) override { heartbeat_sender_.reset(); }

  std::unique_ptr<Link> link_;
  std::optional<HeartbeatSender> heartbeat_sender_;
};

}  // namespace snapshard::datanode
