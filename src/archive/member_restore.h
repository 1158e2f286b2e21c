#pragma once

#include "archive/restore_plan.h"
#include "rpc/node_environment.h"
#include "storage/key_value_store.h"

namespace snapshard::archive {

// Writes the store and the log of the member environment.node_id to the empty
// environment.data_directory. It blocks the loop, and does not use the network.
Task<Status> RestoreMember(NodeEnvironment& environment, const ReplicationOptions& options,
                           KeyValueStoreFactory& open_store, ObjectStore& store,
                           const RestorePlan& plan);

struct StoredChunk {
  std::string file_name;
  uint64_t offset = 0;  // In that file.
  std::string key;
  std::string bytes;
};

// Passes each chunk of the files of `manifest` to `visit`. An empty file has one empty chunk,
// without a key. Blocks.
Status VisitChunks(const GroupArchive& archive, const Manifest& manifest,
                   absl::FunctionRef<Status(const StoredChunk&)> visit);

// Creates the store in the data directory of `environment` from one part of a base backup. Blocks.
Status InstallBaseBackup(NodeEnvironment& environment, KeyValueStoreFactory& open_store,
                         const GroupArchive& archive, const Manifest& manifest);

}  // namespace snapshard::archive
