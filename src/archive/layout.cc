#include "archive/layout.h"

#include <absl/time/time.h>
#include <re2/re2.h>
#include <xxhash.h>

namespace snapshard::archive {

std::string FormatTimestamp(Timestamp timestamp) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(timestamp),
                          absl::UTCTimeZone());
}

uint64_t ComputeEntryChecksum(const LogEntry& entry) {
  return XXH3_64bits_withSeed(entry.payload.data(), entry.payload.size(), entry.term) | 1;
}

std::string GroupArchive::GetName() const {
  if (incarnation_ != 0) return fmt::format("data-{}.{}", member_.group, incarnation_);
  return member_.role == NodeRole::kManager ? "manager" : fmt::format("data-{}", member_.group);
}

Result<std::vector<uint32_t>> GroupArchive::ListGroupIncarnations(GroupId group_count) const {
  ASSIGN_OR_RETURN(const auto names, store_.List(fmt::format("{:016x}/", cluster_id_)));
  const RE2 pattern(R"(data-(\d+)\.(\d+))");
  std::vector<uint32_t> incarnations(group_count);
  for (const std::string& name : names) {
    GroupId group = 0;
    uint32_t incarnation = 0;
    if (RE2::FullMatch(name, pattern, &group, &incarnation) && group < group_count)
      incarnations[group] = std::max(incarnations[group], incarnation);
  }
  return incarnations;
}

std::string GroupArchive::GetLogKey(IndexRange range) const {
  return fmt::format("{}log/{:020}-{:020}", GetPrefix(), range.last_index, range.first_index);
}

std::string GroupArchive::GetManifestKey(BackupNumber number) const {
  return fmt::format("{}base/{:020}", GetPrefix(), number);
}

std::string GroupArchive::GetChunkKey(const Manifest& manifest, uint64_t chunk_index) const {
  return fmt::format("{}chunks/{:020}-{:016x}-{}", GetPrefix(), manifest.number,
                     manifest.attempt_id, chunk_index);
}

Result<std::vector<IndexRange>> GroupArchive::ListLogRanges(LogIndex previous_index) const {
  ASSIGN_OR_RETURN(const auto names, store_.ListAfter(GetPrefix() + "log/",
                                                      fmt::format("{:020}", previous_index + 1)));
  const RE2 pattern(R"((\d+)-(\d+))");
  std::vector<IndexRange> ranges;
  for (const std::string& name : names) {
    IndexRange range;
    if (RE2::FullMatch(name, pattern, &range.last_index, &range.first_index))
      ranges.push_back(range);
  }
  return ranges;
}

Result<std::vector<Manifest>> GroupArchive::ListManifests(std::vector<Status>* defects) const {
  ASSIGN_OR_RETURN(const auto names, store_.List(GetPrefix() + "base/"));
  const RE2 pattern(R"((\d+))");
  std::vector<Manifest> manifests;
  for (const std::string& name : names) {
    BackupNumber number = 0;
    if (!RE2::FullMatch(name, pattern, &number)) continue;
    // It may have expired since it was listed.
    const auto manifest = FindObject<Manifest>(store_, GetManifestKey(number));
    if (IsDamage(manifest.GetStatus())) {
      if (defects != nullptr) defects->push_back(manifest.GetStatus());
      continue;
    }
    RETURN_IF_ERROR(manifest.GetStatus());
    if (*manifest) manifests.push_back(**manifest);
  }
  return manifests;
}

Status GroupArchive::RemoveObjectsBefore(BackupNumber number, LogIndex index) const {
  for (const auto& [directory, limit] :
       {std::pair("base/", number), {"chunks/", number}, {"log/", index}}) {
    const std::string prefix = GetPrefix() + directory;
    ASSIGN_OR_RETURN(const auto names, store_.List(prefix));
    for (const std::string& name : names) {
      if (name >= fmt::format("{:020}", limit)) break;
      RETURN_IF_ERROR(store_.Remove(prefix + name));
    }
  }
  return {};
}

Result<std::vector<GroupArchive>> ListClusters(ObjectStore& store) {
  ASSIGN_OR_RETURN(const auto names, store.List(""));
  std::vector<GroupArchive> archives;
  for (const std::string& name : names) {
    uint64_t cluster_id = 0;
    if (!RE2::FullMatch(name, "([0-9a-f]{16})", RE2::Hex(&cluster_id))) continue;
    const GroupArchive archive(store, cluster_id, {NodeRole::kManager});
    const Status status = store.Read(archive.GetHeadKey()).GetStatus();
    if (status.HasCode(sql_state::kUndefinedFile)) continue;
    RETURN_IF_ERROR(status);
    archives.push_back(archive);
  }
  return archives;
}

}  // namespace snapshard::archive
