#pragma once

// An object is one Zstandard frame with a checksum. It holds the writer's cluster version, the
// object's key, and a value in the encoding of common/codec.h. The store's cipher encrypts that
// frame.

#include <optional>
#include <string>

#include "archive/object_store.h"
#include "common/cluster_version.h"
#include "common/codec.h"

namespace snapshard::archive {

inline bool IsDamage(const Status& status) { return status.HasCode(sql_state::kDataCorrupted); }
inline bool IsDamageOrLoss(const Status& status) {
  return IsDamage(status) || status.HasCode(sql_state::kUndefinedFile);
}

Status WriteObjectBody(ObjectStore& store, const std::string& key, std::string_view body,
                       WriteMode mode, ClusterVersion version = GetActiveClusterVersion());
// Returns XX001 for a damaged object, and 0A000 for one above the active cluster version, unless
// `store` activates that. Returns F0000 for an intact one that does not match the store's cipher.
Result<std::string> ReadObjectBody(ObjectStore& store, const std::string& key);

template <typename T>
Status WriteObject(ObjectStore& store, const std::string& key, const T& value,
                   WriteMode mode = WriteMode::kReplace) {
  return WriteObjectBody(store, key, Encode(value), mode);
}

template <typename T>
Result<T> ReadObject(ObjectStore& store, const std::string& key) {
  ASSIGN_OR_RETURN(const std::string body, ReadObjectBody(store, key));
  return Decode<T>(body);
}

// Returns nothing if the store lacks `key`.
template <typename T>
Result<std::optional<T>> FindObject(ObjectStore& store, const std::string& key) {
  Result<T> value = ReadObject<T>(store, key);
  if (value.GetStatus().HasCode(sql_state::kUndefinedFile)) return std::optional<T>();
  RETURN_IF_ERROR(value.GetStatus());
  return std::optional<T>(*std::move(value));
}

// Writes `value` unless `key` exists, and returns what the store has.
template <typename T>
Result<T> CreateOrReadObject(ObjectStore& store, const std::string& key, const T& value,
                             ClusterVersion version = GetActiveClusterVersion()) {
  const Status status = WriteObjectBody(store, key, Encode(value), WriteMode::kCreate, version);
  if (status.HasCode(sql_state::kDuplicateObject)) return ReadObject<T>(store, key);
  RETURN_IF_ERROR(status);
  return value;
}

}  // namespace snapshard::archive
