#include "datanode/erasure_driver.h"

namespace snapshard::datanode {
namespace {

// Bounds those that were abandoned. One that is forgotten starts again at its next request.
constexpr size_t kMaxErasureCount = 256;
constexpr const char* kSnapshotObstacle = "an older snapshot is in use; see snapshard_snapshots";

std::vector<TransactionId> ListUndecidedIds(const GroupState& state) {
  std::vector<TransactionId> ids;
  for (const auto& [id, transaction] : state.GetPreparedTransactions()) ids.push_back(id);
  for (const auto& [id, load] : state.GetBulkLoads().ExportLoads()) ids.push_back(id);
  return ids;
}

SnapshotVersion FindMaxCommitVersion(const GroupState& state) {
  SnapshotVersion version = state.GetStoredCommitVersion();
  for (const auto& transaction : state.GetCommittedTransactions())
    version = std::max(version, transaction->write_set.commit_version);
  return version;
}

}  // namespace

EraseDeletedValues::Reply ErasureDriver::AdvanceErasure(const EraseDeletedValues& command) {
  if (erasures_.size() > kMaxErasureCount) erasures_.erase(erasures_.begin());
  auto obstacle = RunSteps(command.version, erasures_[command.erasure_id]);
  if (!obstacle) erasures_.erase(command.erasure_id);
  return obstacle;
}

EraseDeletedValues::Reply ErasureDriver::RunSteps(SnapshotVersion version, Erasure& erasure) {
  if (!erasure.index) {
    if (retention_.GetOldestVersion() < version) return kSnapshotObstacle;

    if (!erasure.undecided_ids) erasure.undecided_ids = ListUndecidedIds(state_);
    std::vector<TransactionId>& ids = *erasure.undecided_ids;
    std::erase_if(ids, [&](TransactionId id) { return state_.GetWriteIndex(id) == 0; });
    if (!ids.empty())
      return fmt::format("transaction {} has undecided writes", std::ranges::min(ids));

    // A logged commit version is an upper bound, so a later snapshot can pin a deleted value too.
    if (!erasure.commit_version) erasure.commit_version = FindMaxCommitVersion(state_);
    if (retention_.GetOldestVersion() < *erasure.commit_version) return kSnapshotObstacle;

    if (!erasure.dropped_through_version)
      erasure.dropped_through_version = dropped_through_version_;
    if (state_.GetDroppedThroughVersion() < *erasure.dropped_through_version)
      return "dropped tables are being removed";

    log_writer_.Append(CleanupRecord{retention_});
    log_writer_.EndEntry();
    erasure.index = log_writer_.GetLastIndex();
  }
  // A record without effect. Members start a segment, and readers release one, only at a new entry.
  log_writer_.Append(CommitVersionRecord{});
  has_waited_for_files_ = true;
  return log_.EraseThrough(*erasure.index);
}

}  // namespace snapshard::datanode
