#pragma once

#include "datanode/deadlock_detector.h"
#include "datanode/group_state.h"
#include "datanode/history_guard.h"
#include "datanode/open_cursors.h"
#include "datanode/request_meter.h"
#include "datanode/task_throttle.h"
#include "datanode/transaction_table.h"
#include "rpc/node_environment.h"
#include "txn/shard_access.h"
#include "txn/snapshot_mirror.h"

namespace snapshard::datanode {

class CommandHandler;
class GroupResizer;

// The parts of a primary that its links and requests share. Off the loop's thread, a request may
// use only the row store. A demotion destroys the other parts while the request may still be there.
struct PrimaryContext {
  NodeEnvironment& environment;
  Term term;
  const ReplicatedLog& log;
  const GroupState& state;
  TransactionTable& transactions;
  DeadlockDetector& deadlock_detector;
  SnapshotMirror& mirror;  // Only the snapshots that the RecentWriters do not cover.
  FragmentDecoder& fragment_decoder;
  Worker& read_worker;  // Repeats the reads that would have blocked.
  Worker& scan_worker;  // Runs large scans at a low priority.
  GroupResizer& resizer;
  CommandHandler& command_handler;
  OpenCursors open_cursors;
  HistoryGuard history_guard;
  std::shared_ptr<TaskThrottle> task_throttle = std::make_shared<TaskThrottle>(environment.loop);
  TransactionId max_xmin = kInvalidTransactionId;  // Of the requests so far.
  RequestMeter request_meter{environment.loop.GetTime()};
};

}  // namespace snapshard::datanode
