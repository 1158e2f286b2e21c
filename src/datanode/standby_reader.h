#pragma once

#include <map>
#include <memory>

#include "datanode/coordinator_link.h"

namespace snapshard::datanode {

// Serves large scans on a standby. The coordinator takes the snapshot, then asks the primary that
// the snapshot's route names for its applied index, and passes that on as Execute::read_index.
// Every commit of the snapshot was prepared at or below it, and a standby applies only committed
// entries.
class StandbyReader {
 public:
  StandbyReader(NodeEnvironment& environment, GroupState& state, ReplicatedLog& log,
                FragmentDecoder& fragment_decoder, const DataNodeOptions& options);
  // Waits for the slices and reads that workers are running.
  ~StandbyReader();

  void AcceptLink(std::unique_ptr<Link> link);

 private:
  void TrimMirror();

  LogWriter log_writer_;  // Never written: a standby's table has no local transactions.
  TransactionTable transactions_;
  SnapshotMirror mirror_;
  std::unique_ptr<Worker> read_worker_;
  std::unique_ptr<Worker> scan_worker_;
  PrimaryContext context_;
  std::map<uint64_t, std::unique_ptr<CoordinatorLink>> links_;
  uint64_t last_link_id_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace snapshard::datanode
