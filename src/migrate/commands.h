#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "files/file_system.h"

namespace snapshard::migrate {

// See docs/migration.md for the commands.
struct Options {
  Path plan_file;
  std::string source_url;  // For `assess`, like `target_urls`. They replace those of the plan.
  std::vector<std::string> target_urls;
  size_t job_count = 8;
  double timeout_s = 5;  // For `cutover`: how long it waits for running writers.
  bool is_back = false;  // For `cutover`: from the target to the source.
};

// How often a command other than `run` starts again after a transient error.
inline constexpr size_t kMaxAttemptCount = 40;

Status Assess(const Options& options);
// Returns only after the cutover, or with an error that a new attempt would have too.
Status Run(const Options& options);
Status Verify(const Options& options);
Status CutOver(const Options& options);
Status CleanUp(const Options& options);

}  // namespace snapshard::migrate
