#pragma once

// Several links, called channels, on one connection. A coordinator's loops thereby share one
// connection to each data node, which belongs to one of them.

#include <map>
#include <memory>
#include <vector>

#include "common/hash_map.h"
#include "rpc/event_loop.h"
#include "rpc/loop_queue.h"
#include "rpc/network.h"

namespace snapshard {

// The Network of one loop. Only links of Service::kData are shared.
class SharedLinkNetwork final : public Network {
 public:
  SharedLinkNetwork(EventLoop& loop, Network& direct_network);
  ~SharedLinkNetwork() override;

  // Requires: no loop is running, and all loops get the same `networks`, this one among them.
  void SetPeers(const std::vector<SharedLinkNetwork*>& networks);

  std::unique_ptr<Link> Connect(NodeId peer, Service service, LinkHandler& handler) override;
  void Listen(Service service, Function<void(std::unique_ptr<Link>)> accept) override;

 private:
  class Channel;
  class Connection;
  using ChannelId = uint64_t;  // Its remainder by the loop count is the loop that opened it.

  // Runs `callback` on the loop of `index`, in order, and never within this call.
  template <typename Callback>
  void RunOnLoop(size_t index, Callback callback);

  EventLoop& loop_;
  Network& direct_network_;
  std::vector<SharedLinkNetwork*> networks_;
  std::vector<std::unique_ptr<LoopQueue>> queues_;
  size_t index_ = 0;
  uint64_t channel_count_ = 0;
  HashMap<ChannelId, Channel*> channels_;
  std::map<NodeId, std::unique_ptr<Connection>> connections_;
};

}  // namespace snapshard
