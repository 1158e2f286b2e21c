#pragma once

// Lets one member remove the chunks of another's attempt at a base backup, although that member may
// still run. All calls block.

#include "archive/layout.h"

namespace snapshard::archive {

// Precedes the first chunk of `attempt`.
Status CreateLease(const GroupArchive& archive, const Manifest& attempt);
// Precedes the manifest. Returns 55006 if the lease has been revoked.
Status ConfirmLease(const GroupArchive& archive, const Manifest& attempt);
// Follows the manifest.
Status RemoveLease(const GroupArchive& archive, const Manifest& attempt);
// Returns the attempts at base backup `number` whose lease is neither revoked nor being confirmed.
Result<std::vector<Manifest>> ListOpenAttempts(const GroupArchive& archive, BackupNumber number);

// Revokes the lease of each attempt without a manifest, and removes its objects unless it has
// begun to confirm that lease. It writes nothing, so it works in a full archive.
Status RemoveUnfinishedAttempts(const GroupArchive& archive);
// Precedes the removal of the manifests below `number`. Their attempts would otherwise appear
// unfinished, although later parts may share their chunks.
Status MakeAttemptsIrrevocable(const GroupArchive& archive, BackupNumber number);

}  // namespace snapshard::archive
