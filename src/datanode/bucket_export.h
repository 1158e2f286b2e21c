#pragma once

#include <optional>

#include "datanode/export_batch.h"
#include "datanode/resize_context.h"
#include "rpc/primary_link.h"

namespace snapshard::datanode {

// Sends the moved buckets to one target, a batch at a time. It continues from whichever cursor the
// target reports, so it has no state that a failover could lose.
class BucketExport final : private PrimaryLinkHandler {
 public:
  BucketExport(ResizeContext& context, const Resize& resize, GroupId target);

  // The later commits may still have to be exported.
  LogIndex GetExportedIndex() const { return exported_index_; }
  // If too many of them wait, stops holding them until the target's next reply, so that the copy
  // starts again. Requires: the group has a hold.
  void LimitBacklog();
  void AddProgress(ResizeReport& report) const;

 private:
  Task<> Run();
  // Whether the target lacks an applied commit or the seal.
  bool HasUnexportedCommits() const;
  // Whether the target's cursor names an entry that the group has lost with two of its members.
  bool HasLostExportedEntries() const;
  bool IsBatchDue() const;
  bool MayScan() const;
  // Whether the work that remains after the target's last reply would prolong the switch.
  bool HasLargeBacklog() const;
  std::shared_ptr<ExportBatch> CreateBatch(ImportCursor previous) const;
  // Whether `batch`, which follows `previous`, should get a slice.
  bool IsSliceDue(const ImportCursor& previous, const ExportBatch& batch) const;
  // Returns false if the batch must be discarded.
  Task<bool> AddSlice(std::shared_ptr<ExportBatch> batch);
  // Completes and sends `batch`. Scans the next slice while the target logs it, and continues with
  // that for as long as the target confirms each cursor.
  Task<> SendBatches(std::shared_ptr<ExportBatch> batch);
  void SendRecord(const ImportCursor& cursor, std::string_view rows);

  void HandleOpen() override { SendRecord({}, {}); }
  void HandleMessage(std::string_view message) override;
  void HandleClose(const Status& /*reason*/) override { is_current_ = false; }

  ResizeContext& context_;
  const SnapshotVersion resize_id_;
  const GroupId target_;
  const BucketSet buckets_;
  PrimaryLink link_;
  ImportReply cursor_;  // The last reply.
  LogIndex exported_index_ = 0;
  bool is_reply_pending_ = true;
  bool is_current_ = false;  // The last batch has left nothing to export.
  bool has_waited_for_store_ = false;
  std::optional<TimePoint> backlog_start_time_;
  Status scan_status_;
  TimePoint next_scan_time_ = TimePoint::min();  // After a failed scan.
  Task<> task_;                                  // Last, because it refers to the other members.
};

}  // namespace snapshard::datanode
