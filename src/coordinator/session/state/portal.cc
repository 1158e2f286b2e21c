#include "coordinator/session/state/portal.h"

#include <algorithm>

namespace snapshard {

template <typename Predicate>
void Portals::CloseIf(Predicate predicate) {
  const auto close_if_selected = [&](Portal& portal) {
    if (!predicate(portal)) return false;
    portal.rows.reset();
    return true;
  };
  if (unnamed_portal_ != nullptr && close_if_selected(*unnamed_portal_)) unnamed_portal_.reset();
  std::erase_if(named_portals_, [&](auto& entry) { return close_if_selected(*entry.second); });
}

template <typename Visitor>
void Portals::VisitRows(Visitor visit) {
  if (unnamed_portal_ != nullptr && unnamed_portal_->rows != nullptr) visit(*unnamed_portal_->rows);
  for (const auto& [name, portal] : named_portals_) {
    if (portal->rows != nullptr) visit(*portal->rows);
  }
}

Result<std::shared_ptr<Portal>> Portals::Get(std::string_view name, std::string_view kind) const {
  if (name.empty() && unnamed_portal_ != nullptr) [[likely]]
    return unnamed_portal_;
  const auto entry = named_portals_.find(name);
  if (entry != named_portals_.end()) return entry->second;
  return MakeError(sql_state::kInvalidCursorName, R"({} "{}" does not exist)", kind, name);
}

Status Portals::Add(std::string_view name, std::shared_ptr<Portal> portal) {
  portal->serial_number = next_serial_number_++;
  if (name.empty()) {
    unnamed_portal_ = std::move(portal);
    return {};
  }
  if (named_portals_.contains(name)) {
    return MakeError(sql_state::kDuplicateCursor, R"(cursor "{}" already exists)", name);
  }
  const ParsedStatement* statement = portal->prepared->statement.get();
  ASSIGN_OR_RETURN(portal->charge, quota_.Acquire(name.size() + portal->bind_message_size,
                                                  statement ? statement->GetText() : nullptr));
  named_portals_.emplace(name, std::move(portal));
  return {};
}

void Portals::Close(std::string_view name) {
  if (name.empty()) return unnamed_portal_.reset();
  if (const auto entry = named_portals_.find(name); entry != named_portals_.end()) {
    entry->second->rows.reset();
    named_portals_.erase(entry);
  }
}

void Portals::CloseNamedPortals() {
  CloseIf([&](const Portal& portal) { return &portal != unnamed_portal_.get(); });
}

bool Portals::HasUnheldNamedPortals() const {
  return std::ranges::any_of(named_portals_,
                             [](const auto& entry) { return !entry.second->is_held; });
}

void Portals::VisitUnstartedPortals(absl::FunctionRef<void(Portal&)> visit) {
  if (unnamed_portal_ != nullptr && !unnamed_portal_->is_started) visit(*unnamed_portal_);
  for (const auto& [name, portal] : named_portals_) {
    if (!portal->is_started) visit(*portal);
  }
}

uint64_t Portals::RecordSavepoint() {
  VisitRows([&](PortalRows& rows) { rows.RecordSavepoint(next_serial_number_); });
  return next_serial_number_++;
}

void Portals::RollBackTo(uint64_t serial_number) {
  CloseIf([&](const Portal& portal) {
    return portal.serial_number >= serial_number && !portal.is_held;
  });
  VisitRows([&](PortalRows& rows) { rows.RollBackTo(serial_number); });
}

Task<Status> Portals::MaterializeCursors(size_t memory_budget_bytes) {
  for (const auto& [name, portal] : named_portals_) {
    if (!portal->is_with_hold) continue;
    CO_RETURN_IF_ERROR(co_await portal->rows->Materialize(
        portal->result->types.size(), std::min(memory_budget_bytes, kMaxHeldCursorMemorySize)));
  }
  co_return Status();
}

void Portals::CloseUnlessWithHold() {
  CloseIf([](const Portal& portal) { return !portal.is_with_hold; });
}

void Portals::HoldCursors() {
  for (const auto& [name, portal] : named_portals_) portal->is_held = true;
}

}  // namespace snapshard
