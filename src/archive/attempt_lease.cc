#include "archive/attempt_lease.h"

#include <re2/re2.h>

#include <string>

namespace snapshard::archive {
namespace {

// The suffixes that follow an attempt's chunk prefix.
constexpr const char* kLeaseSuffix = "lease";
constexpr const char* kPublishingSuffix = "publishing";
// It outlasts the lease, so that an interrupted removal is resumed. It sorts after all others.
constexpr const char* kRevocableSuffix = "revocable";

Result<bool> HasObject(ObjectStore& store, const std::string& key) {
  const Status status = store.Read(key).GetStatus();
  if (status.HasCode(sql_state::kUndefinedFile)) return false;
  RETURN_IF_ERROR(status);
  return true;
}

Status RemoveAttempt(const GroupArchive& archive, const Manifest& attempt) {
  ObjectStore& store = archive.GetStore();
  const std::string prefix = archive.GetChunkPrefix(attempt);
  // Listed first: if there is a chunk, its lease has been written before the removal below.
  ASSIGN_OR_RETURN(const auto keys, archive.ListChunkKeys(attempt.number));
  RETURN_IF_ERROR(store.Remove(prefix + kLeaseSuffix));
  // In this order, because the first is removed once the second exists.
  for (const std::string& key :
       {prefix + kPublishingSuffix, archive.GetManifestKey(attempt.number)}) {
    ASSIGN_OR_RETURN(const bool exists, HasObject(store, key));
    if (exists) return {};
  }
  // An expiry removes this object before the manifest.
  ASSIGN_OR_RETURN(const bool is_revocable, HasObject(store, prefix + kRevocableSuffix));
  if (!is_revocable) return {};
  for (const std::string& key : keys) {
    if (key.starts_with(prefix)) RETURN_IF_ERROR(store.Remove(key));
  }
  return {};
}

Result<std::vector<Manifest>> ListRevocableAttempts(const GroupArchive& archive) {
  ASSIGN_OR_RETURN(const auto names, archive.GetStore().List(archive.GetChunkDirectory()));
  const RE2 pattern(std::string(R"((\d+)-([0-9a-f]+)-)") + kRevocableSuffix);
  std::vector<Manifest> attempts;
  for (const std::string& name : names) {
    Manifest attempt;
    if (RE2::FullMatch(name, pattern, &attempt.number, RE2::Hex(&attempt.attempt_id)))
      attempts.push_back(attempt);
  }
  return attempts;
}

}  // namespace

Status CreateLease(const GroupArchive& archive, const Manifest& attempt) {
  for (const char* suffix : {kRevocableSuffix, kLeaseSuffix})
    RETURN_IF_ERROR(
        WriteObject(archive.GetStore(), archive.GetChunkPrefix(attempt) + suffix, true));
  return {};
}

Status ConfirmLease(const GroupArchive& archive, const Manifest& attempt) {
  const std::string prefix = archive.GetChunkPrefix(attempt);
  RETURN_IF_ERROR(WriteObject(archive.GetStore(), prefix + kPublishingSuffix, true));
  ASSIGN_OR_RETURN(const bool has_lease, HasObject(archive.GetStore(), prefix + kLeaseSuffix));
  if (has_lease) return {};
  return MakeError(sql_state::kObjectInUse,
                   "another member has revoked this attempt at base backup {}", attempt.number);
}

Status RemoveLease(const GroupArchive& archive, const Manifest& attempt) {
  for (const char* suffix : {kRevocableSuffix, kLeaseSuffix, kPublishingSuffix})
    RETURN_IF_ERROR(archive.GetStore().Remove(archive.GetChunkPrefix(attempt) + suffix));
  return {};
}

Result<std::vector<Manifest>> ListOpenAttempts(const GroupArchive& archive, BackupNumber number) {
  ASSIGN_OR_RETURN(const auto attempts, ListRevocableAttempts(archive));
  std::vector<Manifest> open_attempts;
  for (const Manifest& attempt : attempts) {
    if (attempt.number != number) continue;
    const std::string prefix = archive.GetChunkPrefix(attempt);
    ASSIGN_OR_RETURN(const bool is_leased, HasObject(archive.GetStore(), prefix + kLeaseSuffix));
    ASSIGN_OR_RETURN(const bool is_publishing,
                     HasObject(archive.GetStore(), prefix + kPublishingSuffix));
    if (is_leased && !is_publishing) open_attempts.push_back(attempt);
  }
  return open_attempts;
}

Status RemoveUnfinishedAttempts(const GroupArchive& archive) {
  ASSIGN_OR_RETURN(const auto attempts, ListRevocableAttempts(archive));
  for (const Manifest& attempt : attempts) RETURN_IF_ERROR(RemoveAttempt(archive, attempt));
  return {};
}

Status MakeAttemptsIrrevocable(const GroupArchive& archive, BackupNumber number) {
  ASSIGN_OR_RETURN(const auto attempts, ListRevocableAttempts(archive));
  for (const Manifest& attempt : attempts) {
    if (attempt.number < number) RETURN_IF_ERROR(RemoveLease(archive, attempt));
  }
  return {};
}

}  // namespace snapshard::archive
