#pragma once

// An object is one Zstandard frame with a checksum. It holds the writer's cluster version, the
// object's key, and a value in the encoding of common/codec.h.

#include <optional>
#include <string>

#include "archive/object_store.h"
#include "common/codec.h"

namespace snapshard::archive {

inline bool IsDamage(const Status& status) { return status.HasCode(sql_state::kDataCorrupted); }

Status WriteObjectBody(ObjectStore& store, const std::string& key, std::string_view body,
                       WriteMode mode);
// Returns XX001 for a damaged object, and 0A000 for one of an unsupported cluster version.
// Otherwise it activates that version, as the receiver of a message does.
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
Result<T> CreateOrReadObject(ObjectStore& store, const std::string& key, const T& value) {
  const Status status = WriteObject(store, key, value, WriteMode::kCreate);
  if (status.HasCode(sql_state::kDuplicateObject)) return ReadObject<T>(store, key);
  RETURN_IF_ERROR(status);
  return value;
}

}  // namespace snapshard::archive
