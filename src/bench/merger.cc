#include "bench/merger.h"

#include <algorithm>

#include "bench/verifier.h"

namespace snapshard::bench {
namespace {

Status AddResult(std::vector<RunResult>& runs, RunResult result, bool separates_runs) {
  for (RunResult& run : runs) {
    if (!separates_runs || run.scenario.start_time_ms == result.scenario.start_time_ms)
      return run.Merge(result);
    if (run.scenario.dataset != result.scenario.dataset) {
      return MakeError(sql_state::kInvalidParameterValue,
                       "the runs differ in --accounts, --key-type or --amount-type");
    }
  }
  runs.push_back(std::move(result));
  return {};
}

void VerifyRuns(const Options& options, std::vector<RunResult>& runs) {
  RunResult all_runs{.scenario = runs.front().scenario};
  std::vector<WriteDigest>& digests = all_runs.verification.write_digests;
  for (const RunResult& run : runs)
    std::ranges::copy(run.verification.write_digests, std::back_inserter(digests));
  VerifyStoredData(options, all_runs);
  digests.clear();
  for (RunResult& run : runs) {
    run.verification.Merge(all_runs.verification);
    run.is_verified = true;
  }
}

}  // namespace

Result<std::vector<RunResult>> MergeResultFiles(const Options& options,
                                                const std::vector<std::string>& paths,
                                                bool separates_runs) {
  std::vector<RunResult> runs;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(RunResult result, ReadResultFile(path));
    if (const Status status = AddResult(runs, std::move(result), separates_runs); !status.IsOk()) {
      return MakeError(status.GetError().code, "cannot merge {}: {}", path,
                       status.GetError().message);
    }
  }
  std::ranges::sort(runs, {}, [](const RunResult& run) { return run.scenario.start_time_ms; });
  if (!options.urls.empty()) VerifyRuns(options, runs);
  return runs;
}

}  // namespace snapshard::bench
