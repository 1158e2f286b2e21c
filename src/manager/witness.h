#pragma once

#include <list>
#include <memory>

#include "replication/replicated_log.h"
#include "rpc/network.h"

namespace snapshard::manager {

// Serves Service::kManagerWitness: tells proxies this standby's epoch, so that they can accept a
// snapshot that the primary has read without its log.
class Witness {
 public:
  explicit Witness(const ReplicatedLog& log) : log_(log) {}

  void AcceptLink(std::unique_ptr<Link> link);

 private:
  struct Connection final : LinkHandler {
    Connection(Witness& witness, std::unique_ptr<Link> link)
        : witness(witness), link(std::move(link)) {}

    void HandleMessage(std::string_view message) override;
    void HandleClose(const Status& reason) override;

    Witness& witness;
    std::unique_ptr<Link> link;
  };

  const ReplicatedLog& log_;
  std::list<Connection> connections_;
};

}  // namespace snapshard::manager
