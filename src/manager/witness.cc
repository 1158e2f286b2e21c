#include "manager/witness.h"

namespace snapshard::manager {

void Witness::AcceptLink(std::unique_ptr<Link> link) {
  Connection& connection = connections_.emplace_back(*this, std::move(link));
  connection.link->SetHandler(connection);
}

void Witness::Connection::HandleMessage(std::string_view /*message*/) {
  // A recovering member may have forgotten a vote or be no voter, and the primary cannot confirm
  // itself.
  if (witness.log_.GetState() != MemberState::kStandby) return HandleClose({});
  link->Send(witness.log_.GetEpoch());
}

void Witness::Connection::HandleClose(const Status& /*reason*/) {
  witness.connections_.remove_if([this](const Connection& other) { return &other == this; });
}

}  // namespace snapshard::manager
