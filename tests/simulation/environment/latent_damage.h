#pragma once

// Models a damaged block that no request reads, in the stores that the simulator keeps in memory.

#include "files/file_system.h"

namespace snapshard::simulation {

// While this file exists, a verification of the node's store fails.
inline const Path kLatentDamagePath = "/data/latent-damage";

inline Status CheckLatentDamage(FileSystem& file_system) {
  if (!file_system.OpenFile(kLatentDamagePath, OpenMode::kExisting).IsOk()) return {};
  return MakeError(sql_state::kDataCorrupted, "a block of the store has an invalid checksum");
}

inline Status AddLatentDamage(FileSystem& file_system) {
  RETURN_IF_ERROR(file_system.OpenFile(kLatentDamagePath, OpenMode::kCreate).GetStatus());
  return file_system.SyncDirectory(kLatentDamagePath.parent_path());
}

// For the installation of a checkpoint.
inline Status RemoveLatentDamage(FileSystem& file_system) {
  if (CheckLatentDamage(file_system).IsOk()) return {};
  RETURN_IF_ERROR(file_system.Remove(kLatentDamagePath));
  return file_system.SyncDirectory(kLatentDamagePath.parent_path());
}

}  // namespace snapshard::simulation
