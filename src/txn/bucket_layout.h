#pragma once

// The state of a change of the number of groups. datanode/resizing.md has the protocol.

#include <optional>
#include <string>
#include <vector>

#include "txn/bucket_map.h"

namespace snapshard {

enum class ResizePhase : uint8_t {
  kCopying,    // The sources serve, and export their rows and commits.
  kSwitched,   // The new map is in effect. A target serves once its imports are complete.
  kPurging,    // The sources delete the moved rows, once no snapshot has the old map.
  kCancelled,  // Follows only kCopying. The targets delete the imported rows.
};

struct ResizeOptions {
  uint64_t max_rows_per_second = 1'500'000;  // That one group copies or purges. Positive.
  uint32_t drain_ms = 50;  // No transaction begins for this long before the switch.
  bool operator==(const ResizeOptions&) const = default;
  SNAPSHARD_FIELDS(max_rows_per_second, drain_ms)
};

struct Resize {
  // Returns the tags of the rows that `source` copies to `target`. Group 0 sends the replicated
  // rows to each new group.
  BucketSet ListMovedBuckets(GroupId source, GroupId target) const;
  // No group has both targets and sources.
  std::vector<GroupId> ListTargets(GroupId source) const;
  std::vector<GroupId> ListSources(GroupId target) const;
  bool IsTransferring() const { return phase <= ResizePhase::kSwitched; }

  SnapshotVersion id = 0;  // The revision that started it.
  ResizePhase phase = ResizePhase::kCopying;
  BucketMap old_map;
  BucketMap new_map;  // Its version is set at the switch.
  ResizeOptions options;
  // A target may have removed the storage that was dropped up to this version.
  SnapshotVersion dropped_through_version = 0;
  SNAPSHARD_FIELDS(id, phase, old_map, new_map, options, dropped_through_version)
};

// The manager's log holds it, each data group logs a copy, and each coordinator caches one.
struct BucketLayout {
  // Returns the map of a snapshot, or null if no retained snapshot has that map any more.
  const BucketMap* FindMap(SnapshotVersion version) const;
  // The groups below this count serve requests or import rows.
  GroupId GetActiveGroupCount() const;
  bool IsInPhase(ResizePhase phase) const { return resize && resize->phase == phase; }

  SnapshotVersion revision = 0;  // The version of its last change.
  BucketMap map;
  std::optional<Resize> resize;
  SNAPSHARD_FIELDS(revision, map, resize)
};

// Returns the layout of a cluster that has never been resized.
std::shared_ptr<const BucketLayout> CreateInitialLayout(GroupId group_count);

// A data primary's progress in the phase of a layout.
struct ResizeReport {
  SnapshotVersion revision = 0;  // Of the layout in its applied log.
  std::string pending_work;      // For the operator. Empty if it is ready for the next phase.
  bool expects_switch = false;   // It has received HeartbeatReply::is_switch_imminent.
  uint64_t copied_row_count = 0;
  uint64_t estimated_row_count = 0;  // Of all rows that it has to copy.
  uint64_t purged_row_count = 0;     // By this primary.
  SNAPSHARD_FIELDS(revision, pending_work, expects_switch, copied_row_count, estimated_row_count,
                   purged_row_count)
};

// An operator's request. It has no effect unless the layout still has `base_revision`.
struct ResizeRequest {
  enum class Action : uint8_t { kGetStatus, kStart, kCancel };

  Action action = Action::kGetStatus;
  SnapshotVersion base_revision = 0;
  // For kStart. If a resize to `group_count` is running, only its options change.
  GroupId group_count = 0;
  ResizeOptions options;
  SNAPSHARD_FIELDS(action, base_revision, group_count, options)
};

struct ResizeStatus {
  BucketLayout layout;
  std::vector<ResizeReport> reports;  // Of each active group.
  SNAPSHARD_FIELDS(layout, reports)
};

}  // namespace snapshard
