#pragma once

// An operator's side of a change of the number of data groups.

#include <optional>
#include <string>
#include <vector>

#include "cluster/config.h"
#include "runtime/event_loop.h"
#include "txn/bucket_layout.h"

namespace snapshard::cluster {

// Returns the members of the data groups in [`first_group`, `end_group`).
std::vector<NodeId> ListGroupMembers(const Config& config, GroupId first_group,
                                     GroupId end_group = kMaxGroupCount);

// These change only `config`. Each of `hosts` is HOST or HOST@ZONE; none stands for the loopback
// host of a local cluster.
Status AddGroups(Config& config, int group_count, std::vector<std::string> hosts,
                 std::optional<uint16_t> first_port);
void RemoveGroups(Config& config, GroupId first_group);

// Returns once each of `members` has recovered.
Status WaitForMembers(const Config& config, const std::vector<NodeId>& members, Duration timeout);

// The number of groups after the running resize, if any.
GroupId GetFinalGroupCount(const BucketLayout& layout);
// Returns one line.
std::string FormatResizeStatus(const ResizeStatus& status);

// Sends requests to the manager primary, and repeats them for up to `timeout` while there is none.
class ResizeClient {
 public:
  ResizeClient(const Config& config, Duration timeout) : config_(config), timeout_(timeout) {}

  // The reply is from a member that a majority has followed since the call, so it is current.
  Result<ResizeStatus> SendRequest(const ResizeRequest& request) const;
  // Returns once the layout has left request.base_revision.
  Result<ResizeStatus> ChangeLayout(const ResizeRequest& request) const;

 private:
  const Config& config_;
  Duration timeout_;
};

}  // namespace snapshard::cluster
