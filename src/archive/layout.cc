#include "archive/layout.h"

#include <absl/time/time.h>
#include <re2/re2.h>
#include <xxhash.h>

#include <set>

#include "common/logging.h"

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

Result<std::vector<GroupArchive>> GroupArchive::ListDataArchives() const {
  ASSIGN_OR_RETURN(const auto names, store_.List(fmt::format("{:016x}/", cluster_id_)));
  const RE2 first_pattern(R"(data-(\d+))");
  const RE2 later_pattern(R"(data-(\d+)\.(\d+))");
  std::vector<GroupArchive> archives;
  for (const std::string& name : names) {
    GroupId group = 0;
    uint32_t incarnation = 0;
    if (RE2::FullMatch(name, first_pattern, &group) ||
        RE2::FullMatch(name, later_pattern, &group, &incarnation))
      archives.push_back(GetDataArchive(group, incarnation));
  }
  return archives;
}

Result<std::vector<uint32_t>> GroupArchive::ListGroupIncarnations(GroupId group_count) const {
  ASSIGN_OR_RETURN(const auto archives, ListDataArchives());
  std::vector<uint32_t> incarnations(group_count);
  for (const GroupArchive& archive : archives) {
    const GroupId group = archive.GetGroup();
    if (group < group_count)
      incarnations[group] = std::max(incarnations[group], archive.incarnation_);
  }
  return incarnations;
}

std::string GroupArchive::GetLogKey(IndexRange range) const {
  return fmt::format("{}log/{:020}-{:020}", GetPrefix(), range.last_index, range.first_index);
}

std::string GroupArchive::GetManifestKey(BackupNumber number) const {
  return fmt::format("{}base/{:020}", GetPrefix(), number);
}

std::string GroupArchive::GetChunkPrefix(const Manifest& manifest) const {
  return fmt::format("{}{:020}-{:016x}-", GetChunkDirectory(), manifest.number,
                     manifest.attempt_id);
}

std::string GroupArchive::GetChunkKey(const Manifest& manifest, uint64_t chunk_index) const {
  return fmt::format("{}{}", GetChunkPrefix(manifest), chunk_index);
}

Error GroupArchive::MakeGapError(IndexRange missing_range) const {
  return MakeError(sql_state::kDataCorrupted,
                   "the archive has a gap: the log of {} lacks indexes {} to {}", GetName(),
                   missing_range.first_index, missing_range.last_index);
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

Result<std::optional<Manifest>> GroupArchive::FindLastPart(BackupNumber max_number,
                                                           LogIndex cut_index) const {
  ASSIGN_OR_RETURN(const std::vector<Manifest> parts, ListManifests());
  std::optional<Manifest> last_part;
  for (const Manifest& part : parts) {
    if (part.required_index <= cut_index && (part.number <= max_number || !last_part))
      last_part = part;
  }
  return last_part;
}

Result<std::vector<std::string>> GroupArchive::ListChunkKeys(BackupNumber number) const {
  const std::string prefix = GetChunkDirectory();
  const std::string number_text = fmt::format("{:020}", number);
  ASSIGN_OR_RETURN(const auto names, store_.ListAfter(prefix, number_text));
  const RE2 pattern(number_text + R"(-[0-9a-f]+-.+)");
  std::vector<std::string> keys;
  for (const std::string& name : names) {
    if (RE2::FullMatch(name, pattern)) keys.push_back(prefix + name);
  }
  return keys;
}

std::vector<std::string> GroupArchive::ListChunkKeys(const Manifest::FileChunks& chunks) const {
  const Manifest attempt{.number = chunks.backup_number, .attempt_id = chunks.attempt_id};
  std::vector<std::string> keys;
  keys.reserve(chunks.count);
  while (keys.size() < chunks.count)
    keys.push_back(GetChunkKey(attempt, chunks.first_index + keys.size()));
  return keys;
}

Status GroupArchive::RemoveObjectsBefore(BackupNumber number, LogIndex index,
                                         const std::vector<Manifest>& retained_parts) const {
  std::set<std::string> shared_keys;
  for (const Manifest& part : retained_parts) {
    for (const Manifest::File& file : part.files) {
      if (!file.chunks || file.chunks->backup_number >= number) continue;
      for (std::string& key : ListChunkKeys(*file.chunks)) shared_keys.insert(std::move(key));
    }
  }
  std::vector<std::pair<std::string, std::string>> key_ranges;  // As in RemoveOldVersions().
  for (const auto& [directory, limit] :
       {std::pair("base/", number), {"chunks/", number}, {"log/", index}}) {
    const std::string prefix = GetPrefix() + directory;
    const std::string end_key = fmt::format("{}{:020}", prefix, limit);
    ASSIGN_OR_RETURN(const auto names, store_.List(prefix));
    for (const std::string& name : names) {
      const std::string key = prefix + name;
      if (key >= end_key) break;
      if (!shared_keys.contains(key)) RETURN_IF_ERROR(store_.Remove(key));
    }
    key_ranges.emplace_back(prefix, end_key);
  }
  key_ranges.emplace_back(GetHeadKey(), "");
  if (IsManagerArchive()) key_ranges.emplace_back(GetSourceStateKey(cluster_id_), "");
  // A bucket's Object Lock or policy may forbid it, which must not stop the base backups.
  for (const auto& [prefix, end_key] : key_ranges) {
    if (const Status status = store_.RemoveOldVersions(prefix, end_key); !status.IsOk())
      LogWarning("the archive keeps expired versions of {}: {}", prefix, status.ToString());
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
