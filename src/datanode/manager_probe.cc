#include "datanode/manager_probe.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;

// Exceeds the time that a heartbeat can spend on a silent manager member.
constexpr Duration kConfirmationTime = 1200ms;
constexpr Duration kMaxReportGap = 3 * kHeartbeatInterval;

}  // namespace

ManagerProbe::ManagerProbe(NodeEnvironment& environment, uint16_t member_index)
    : loop_(environment.loop),
      link_(environment.network.Connect({NodeRole::kData, environment.node_id.group, member_index},
                                        Service::kData, *this)) {}

bool ManagerProbe::IsManagerReachable() const {
  return first_report_time_ && last_report_time_ - *first_report_time_ >= kConfirmationTime &&
         loop_.GetTime() - last_report_time_ <= kMaxReportGap;
}

void ManagerProbe::HandleMessage(std::string_view) {
  const TimePoint now = loop_.GetTime();
  if (!first_report_time_ || now - last_report_time_ > kMaxReportGap) first_report_time_ = now;
  last_report_time_ = now;
}

ManagerProbeResponder::ManagerProbeResponder(NodeEnvironment& environment,
                                             std::unique_ptr<Link> link)
    : link_(std::move(link)) {
  link_->SetHandler(*this);
  heartbeat_sender_.emplace(
      environment, [] { return group_protocol::Heartbeat(); },
      [this](const group_protocol::HeartbeatReply&) { link_->Send(true); });
}

}  // namespace snapshard::datanode
