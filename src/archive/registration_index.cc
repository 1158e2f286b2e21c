#include "archive/registration_index.h"

namespace snapshard::archive {

void RegistrationIndex::RecordStep(std::span<const manager::Command> commands,
                                   const manager::ManagerState& state) {
  for (const manager::Command& command : commands) {
    const auto* registration = std::get_if<manager::RegisterPrimary>(&command);
    if (registration == nullptr) continue;
    const GroupId group = registration->route.group;
    if (registration->route.term <= state.GetRegisteredTerm(group)) continue;
    auto& versions = versions_[group];
    if (versions.empty()) versions[0] = state.GetRegistrationVersion(group);
    const LogIndex first_index = registration->applied_index.value_or(0);
    versions.erase(versions.lower_bound(first_index), versions.end());
    versions[first_index] = state.GetVersion() + 1;
    if (versions.size() > manager::WriteIndexes::kMaxTermCount) versions.erase(versions.begin());
  }
}

RegistrationIndex::Registration RegistrationIndex::FindRegistration(
    GroupId group, LogIndex index, const manager::ManagerState& state) const {
  const auto entry = versions_.find(group);
  if (entry == versions_.end()) return {state.GetRegistrationVersion(group), UINT64_MAX};
  const auto& versions = entry->second;
  // The first retained registration also stands for the evicted ones.
  const auto next = versions.upper_bound(std::max(index, versions.begin()->first));
  return {std::prev(next)->second, next == versions.end() ? UINT64_MAX : next->first - 1};
}

}  // namespace snapshard::archive
