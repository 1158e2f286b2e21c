#pragma once

// Lets a member continue its own attempt at a base backup after a restart. All calls block, and
// require cluster version 6.

#include "archive/layout.h"

namespace snapshard::archive {

struct AttemptProgress {
  // No two processes of an attempt write the same chunk, because a write can outlast its process.
  uint64_t GetFirstChunkIndex() const { return (restart_count << 32) + 1; }

  uint16_t member_index = 0;
  uint32_t member_generation = 0;
  uint64_t restart_count = 0;
  std::vector<Manifest::File> files;  // Those whose chunks are all stored.
  SNAPSHARD_FIELDS(member_index, member_generation, restart_count, files)
};

// If the member of `progress` has left an attempt at base backup `attempt.number` that is neither
// revoked nor being published, sets `attempt.attempt_id` and `progress` to continue it. Requires:
// that member does not run the attempt.
Status ResumeAttempt(const GroupArchive& archive, Manifest& attempt, AttemptProgress& progress);
Status WriteProgress(const GroupArchive& archive, const Manifest& attempt,
                     const AttemptProgress& progress);
// Precedes the removal of the chunks by their writer.
Status RemoveProgress(const GroupArchive& archive, const Manifest& attempt);
// Removes the progress of a published attempt, and those of its chunks that `part` does not use.
Status RemoveUnusedChunks(const GroupArchive& archive, const Manifest& part);

}  // namespace snapshard::archive
