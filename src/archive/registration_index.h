#pragma once

#include <map>
#include <span>

#include "manager/manager_state.h"
#include "replication/replicated_log.h"

namespace snapshard::archive {

// Maps the indexes of each data group's log to the managers' step that has registered the primary
// of their term. It follows a replay of the managers' log.
class RegistrationIndex {
 public:
  struct Registration {
    SnapshotVersion version = 0;  // Of the registering step, or of a later one.
    LogIndex last_index = 0;      // The next registration follows it.
  };

  // Requires: `state` precedes the step of `commands`.
  void RecordStep(std::span<const manager::Command> commands, const manager::ManagerState& state);
  // Requires: `state` follows the last recorded step.
  Registration FindRegistration(GroupId group, LogIndex index,
                                const manager::ManagerState& state) const;

  SNAPSHARD_FIELDS(versions_)

 private:
  // By group, and then by the index that the primary had applied at its registration.
  std::map<GroupId, std::map<LogIndex, SnapshotVersion>> versions_;
};

}  // namespace snapshard::archive
