#include "coordinator/session/session_server.h"

#include "coordinator/session/session_host.h"

namespace snapshard {

void SessionServerGroup::SetHost(uint16_t loop_index, SessionHost* host) {
  const std::lock_guard lock(mutex_);
  hosts_.at(loop_index) = host;
}

bool SessionServerGroup::PostToHost(uint16_t loop_index, Function<void(SessionHost&)> callback) {
  const std::lock_guard lock(mutex_);
  if (hosts_[loop_index] == nullptr) return false;
  hosts_[loop_index]->GetLoop().Post([this, loop_index, callback = std::move(callback)]() mutable {
    // Only this loop's thread writes the element, so it can read it without the lock.
    if (hosts_[loop_index] != nullptr) callback(*hosts_[loop_index]);
  });
  return true;
}

SessionServer::SessionServer(NodeEnvironment& environment, TransactionService& transaction_service,
                             SessionServerGroup& group, SessionServerOptions options)
    : host_(std::make_unique<SessionHost>(environment, transaction_service, group,
                                          std::move(options))) {}

SessionServer::~SessionServer() = default;

void SessionServer::AddConnection(std::unique_ptr<ByteStream> stream) {
  host_->AddConnection(std::move(stream));
}

size_t SessionServer::GetConnectionCount() const { return host_->GetConnectionCount(); }

void SessionServer::Drain(Function<void()> on_drained) { host_->Drain(std::move(on_drained)); }

}  // namespace snapshard
