#pragma once

#include "archive/base_backup_writer.h"
#include "manager/manager.h"

namespace snapshard::archive {

// A member's part of the continuous backup. It is created before the member's loop runs.
class Archiver {
 public:
  // `manager` is null on a data node.
  Archiver(NodeEnvironment& environment, ReplicatedLog& log, Manager* manager, ObjectStore& store,
           const ArchiveOptions& options)
      : archive_(store, environment.cluster_id, environment.node_id, options.group_incarnation),
        uploader_(environment, log, manager != nullptr ? &manager->GetState() : nullptr, archive_,
                  options),
        backup_writer_(environment, log, manager != nullptr ? &manager->GetState() : nullptr,
                       uploader_, archive_, options) {
    if (manager != nullptr) manager->EnableRestoreBounds();
  }

  LogUploader& GetUploader() { return uploader_; }
  const LogUploader& GetUploader() const { return uploader_; }

 private:
  GroupArchive archive_;
  LogUploader uploader_;
  BaseBackupWriter backup_writer_;
};

}  // namespace snapshard::archive
