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

// Passes each chunk of the files of `manifest` to `visit`, with its file's name and its offset. An
// empty file has one empty chunk. Blocks.
Status VisitChunks(const GroupArchive& archive, const Manifest& manifest,
                   absl::FunctionRef<Status(const std::string&, uint64_t, std::string_view)> visit);

}  // namespace snapshard::archive
