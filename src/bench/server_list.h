#pragma once

#include <deque>
#include <memory>
#include <span>

#include "bench/options.h"
#include "bench/server_chooser.h"
#include "pgclient/connector.h"

namespace snapshard::bench {

// The response timeout of a report or a verification, which may compute for long without output.
Duration GetScanTimeout(const Options& options);

// The servers of a run, for the coroutines of one loop.
class ServerList {
 public:
  ServerList(SystemEventLoop& loop, std::span<const pgclient::ConnectionUrl> urls);

  // Connects to the server `index` modulo the number of servers.
  Task<Result<std::unique_ptr<pgclient::Connection>>> Connect(size_t index, Duration timeout) {
    return connectors_[index % connectors_.size()].Connect(timeout);
  }

  // Returns the index of a random other server, if possible of one that has not failed recently.
  size_t ChooseOtherServer(size_t index);
  // Waits before retry `failure_count` + 1: not at all at first, and at most 200 ms.
  Task<> BackOff(uint32_t failure_count);

 private:
  SystemEventLoop& loop_;
  std::deque<pgclient::Connector> connectors_;
  ServerChooser chooser_;
};

// Fails if the servers that answer belong to different clusters.
Status CheckClusterIdentity(const Options& options);

// True for a serialization failure or a deadlock, after which the transaction has aborted.
bool IsConflict(const Status& status);
// True for the errors that a node failure or an overload can cause.
bool IsUnavailable(const Status& status);

}  // namespace snapshard::bench
