#include "archive/attempt_progress.h"

#include <algorithm>
#include <set>

#include "archive/attempt_lease.h"

namespace snapshard::archive {
namespace {

std::string GetProgressKey(const GroupArchive& archive, const Manifest& attempt) {
  return archive.GetChunkPrefix(attempt) + "progress";
}

}  // namespace

Status ResumeAttempt(const GroupArchive& archive, Manifest& attempt, AttemptProgress& progress) {
  ASSIGN_OR_RETURN(const auto candidates, ListOpenAttempts(archive, attempt.number));
  for (const Manifest& candidate : candidates) {
    const auto stored_progress =
        ReadObject<AttemptProgress>(archive.GetStore(), GetProgressKey(archive, candidate));
    if (IsDamageOrLoss(stored_progress.GetStatus())) continue;
    RETURN_IF_ERROR(stored_progress.GetStatus());
    if (stored_progress->member_index != progress.member_index ||
        stored_progress->member_generation != progress.member_generation)
      continue;
    attempt.attempt_id = candidate.attempt_id;
    progress = *stored_progress;
    ++progress.restart_count;
    ASSIGN_OR_RETURN(const auto keys, archive.ListChunkKeys(attempt.number));
    const auto is_stored = [&](const std::string& key) {
      return std::ranges::binary_search(keys, key);
    };
    std::erase_if(progress.files, [&](const Manifest::File& file) {
      return !std::ranges::all_of(archive.ListChunkKeys(*file.chunks), is_stored);
    });
    return WriteProgress(archive, attempt, progress);
  }
  return {};
}

Status WriteProgress(const GroupArchive& archive, const Manifest& attempt,
                     const AttemptProgress& progress) {
  return WriteObject(archive.GetStore(), GetProgressKey(archive, attempt), progress);
}

Status RemoveProgress(const GroupArchive& archive, const Manifest& attempt) {
  return archive.GetStore().Remove(GetProgressKey(archive, attempt));
}

Status RemoveUnusedChunks(const GroupArchive& archive, const Manifest& part) {
  std::set<std::string> used_keys = {archive.GetChunkKey(part, 0)};
  for (const Manifest::File& file : part.files) {
    for (std::string& key : archive.ListChunkKeys(*file.chunks)) used_keys.insert(std::move(key));
  }
  ASSIGN_OR_RETURN(const auto keys, archive.ListChunkKeys(part.number));
  const std::string prefix = archive.GetChunkPrefix(part);
  for (const std::string& key : keys) {
    if (key.starts_with(prefix) && !used_keys.contains(key))
      RETURN_IF_ERROR(archive.GetStore().Remove(key));
  }
  return {};
}

}  // namespace snapshard::archive
