#pragma once

// The keys and values of an archive's objects. README.md shows the layout.

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "archive/object_codec.h"
#include "replication/replicated_log.h"
#include "txn/history_position.h"
#include "txn/identifiers.h"

namespace snapshard::archive {

// Microseconds since the Unix epoch, on the clock of a manager primary.
using Timestamp = int64_t;
using BackupNumber = uint64_t;  // From 1.

inline Timestamp ConvertToTimestamp(std::chrono::system_clock::time_point time) {
  return time.time_since_epoch() / std::chrono::microseconds(1);
}
std::string FormatTimestamp(Timestamp timestamp);

// Never 0, which stands for an unknown checksum.
uint64_t ComputeEntryChecksum(const LogEntry& entry);

// The archive has all entries after `start_index` up to `last_index`, unless they have expired. It
// may also have later ones.
struct LogHead {
  LogIndex start_index = 0;
  LogIndex last_index = 0;
  uint64_t last_checksum = 0;
  uint16_t member_index = 0;  // Of the writer.
  // In the managers' head, the HistoryPosition of their state at the last upload. A data group's
  // has the `history_id` of its last LogObject, and the `version` of a commit that its writer has
  // known for so long that the managers should have archived it, or 0.
  HistoryId history_id = 0;
  SnapshotVersion version = 0;
  uint32_t upload_interval_ms = 0;  // Of the writer. 0 if it is unknown.

  bool operator==(const LogHead&) const = default;
  SNAPSHARD_FIELDS(start_index, last_index, last_checksum, member_index, history_id, version)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(upload_interval_ms))
};

struct LogObject {
  uint64_t previous_checksum = 0;  // Of the entry before the first.
  std::vector<LogEntry> entries;
  HistoryId history_id = 0;  // The last one that the writer had applied.

  SNAPSHARD_FIELDS(previous_checksum, entries, history_id)
};

struct IndexRange {
  LogIndex first_index = 0;
  LogIndex last_index = 0;
};

// One group's part of a base backup.
struct Manifest {
  // Consecutive chunks of this part or of an earlier one.
  struct FileChunks {
    BackupNumber backup_number = 0;
    uint64_t attempt_id = 0;
    uint64_t first_index = 0;
    uint64_t count = 0;
    uint64_t checksum = 0;  // Of their checksums.
    SNAPSHARD_FIELDS(backup_number, attempt_id, first_index, count, checksum)
  };

  struct File {
    std::string name;
    uint64_t size = 0;
    std::optional<FileChunks> chunks;  // Below cluster version 6, they follow the previous file's.
    SNAPSHARD_FIELDS(name, size)
    SNAPSHARD_ADDED_FIELDS(AddedIn<6>(chunks))
  };

  BackupNumber number = 0;
  uint64_t attempt_id = 0;  // Separates the chunks of concurrent and repeated attempts.
  // As in Checkpoint.
  LogIndex index = 0;
  LogIndex required_index = 0;
  std::vector<File> files;  // Each starts a new chunk. Chunk 0 is reserved for the ManagerState.
  Timestamp time = 0;
  GroupId group_count = 0;
  std::string database_name;
  SnapshotVersion map_version = 0;           // Of the BucketMap before the checkpoint.
  std::vector<uint32_t> group_incarnations;  // Only in the managers' manifest. By group.

  SNAPSHARD_FIELDS(number, attempt_id, index, required_index, files, time, group_count,
                   database_name, map_version, group_incarnations)
};

// The objects of one data group, or of the manager group. Its calls block.
class GroupArchive {
 public:
  GroupArchive(ObjectStore& store, uint64_t cluster_id, NodeId member, uint32_t incarnation = 0)
      : store_(store), cluster_id_(cluster_id), member_(member), incarnation_(incarnation) {}

  ObjectStore& GetStore() const { return store_; }
  uint64_t GetClusterId() const { return cluster_id_; }
  GroupId GetGroup() const { return member_.group; }
  // Whether this data group is one of `incarnations`, which are by group.
  bool IsAmong(const std::vector<uint32_t>& incarnations) const {
    return member_.group < incarnations.size() && incarnations[member_.group] == incarnation_;
  }
  bool IsManagerArchive() const { return member_.role == NodeRole::kManager; }
  // Returns "manager", "data-12", or with an incarnation "data-12.3".
  std::string GetName() const;
  GroupArchive GetManagerArchive() const { return {store_, cluster_id_, {NodeRole::kManager}}; }
  GroupArchive GetDataArchive(GroupId group, uint32_t incarnation) const {
    return {store_, cluster_id_, {NodeRole::kData, group}, incarnation};
  }
  // Returns each incarnation of each data group that has objects.
  Result<std::vector<GroupArchive>> ListDataArchives() const;
  // Returns the highest archived incarnation of each group below `group_count`.
  Result<std::vector<uint32_t>> ListGroupIncarnations(GroupId group_count) const;

  // Of the BackupNumber that the cluster was last asked for.
  std::string GetRequestKey() const { return fmt::format("{:016x}/request", cluster_id_); }
  // Of the last BackupNumber that may share chunks with its predecessor.
  std::string GetIncrementalKey() const { return fmt::format("{:016x}/incremental", cluster_id_); }
  std::string GetHeadKey() const { return GetPrefix() + "head"; }
  std::string GetProbeKey() const { return GetPrefix() + "probe"; }
  std::string GetLogKey(IndexRange range) const;
  std::string GetManifestKey(BackupNumber number) const;
  std::string GetChunkDirectory() const { return GetPrefix() + "chunks/"; }
  std::string GetChunkPrefix(const Manifest& manifest) const;
  std::string GetChunkKey(const Manifest& manifest, uint64_t chunk_index) const;
  Error MakeGapError(IndexRange missing_range) const;

  // Ordered by last_index. They may overlap. Omits those that end at or before `previous_index`.
  Result<std::vector<IndexRange>> ListLogRanges(LogIndex previous_index = 0) const;
  // Ordered by number. Those of the managers stand for the complete base backups.
  // Damaged ones are omitted, and are added to `defects` unless that is null.
  Result<std::vector<Manifest>> ListManifests(std::vector<Status>* defects = nullptr) const;
  // Returns a data group's last part up to base backup `max_number` that precedes or ends at log
  // index `cut_index`, or else the first such part of a later base backup, if any.
  Result<std::optional<Manifest>> FindLastPart(BackupNumber max_number, LogIndex cut_index) const;
  // Returns the keys of the chunks and leases of all attempts at base backup `number`.
  Result<std::vector<std::string>> ListChunkKeys(BackupNumber number) const;
  std::vector<std::string> ListChunkKeys(const Manifest::FileChunks& chunks) const;
  // Removes the base backups below `number`, except for the chunks that `retained_parts` share, and
  // the log objects that end below `index`.
  Status RemoveObjectsBefore(BackupNumber number, LogIndex index,
                             const std::vector<Manifest>& retained_parts = {}) const;

 private:
  std::string GetPrefix() const { return fmt::format("{:016x}/{}/", cluster_id_, GetName()); }

  ObjectStore& store_;
  uint64_t cluster_id_;
  NodeId member_;
  uint32_t incarnation_;
};

// Of the RestorePlan from which the cluster was created.
inline std::string GetOriginKey(uint64_t cluster_id) {
  return fmt::format("{:016x}/origin", cluster_id);
}

// Of the state of a standby's source, which its followers store.
inline std::string GetSourceStateKey(uint64_t cluster_id) {
  return fmt::format("{:016x}/source-state", cluster_id);
}

// Returns the manager archive of each cluster that has started to archive its log.
Result<std::vector<GroupArchive>> ListClusters(ObjectStore& store);

}  // namespace snapshard::archive
