#include "datanode/import_link.h"

#include <chrono>

namespace snapshard::datanode {
namespace {

constexpr Duration kRefusalDelay = std::chrono::milliseconds(200);

// The rows and each key of the cursor can have half the size of a log entry. A key may be scanned
// twice, so the rows are logged with wider ranges. The scan advances only if its exact position is
// kept, so a second record without rows restores that.
void LogImport(LogWriter& log_writer, ImportRecord record) {
  ImportCursor& cursor = record.cursor;
  const KeyRange exact_range = std::move(cursor.scan_range);
  cursor.scan_range = ShortenBounds(exact_range);
  cursor.next_scan_range = ShortenBounds(cursor.next_scan_range);
  log_writer.Append(record);
  log_writer.EndEntry();
  if (IsEmpty(exact_range) || exact_range.begin == cursor.scan_range.begin) return;
  ++cursor.sequence;
  cursor.scan_range.begin = exact_range.begin;
  record.rows = {};
  log_writer.Append(record);
  log_writer.EndEntry();
}

}  // namespace

void ImportLink::HandleMessage(std::string_view message) {
  const Result<ImportRecord> record = Decode<ImportRecord>(message);
  if (!record.IsOk() || record->source != link_->GetPeer().group) return link_.reset();
  LogIndex& index = context_.proposed_import_indexes[record->source];
  // Behind an unapplied batch, the first record of LogImport() would have no effect, and the second
  // would move the cursor past its rows.
  if (index <= context_.state.GetAppliedIndex() && !context_.LacksFreeSpace() &&
      context_.state.GetResizeState().AcceptsImport(*record)) {
    LogImport(context_.log_writer, *record);
    index = context_.log_writer.GetLastIndex();
    const ImportCursor& previous =
        *context_.state.GetResizeState().FindCursor(record->resize_id, record->source);
    if (previous.state == ImportCursor::State::kEmpty || previous.HasUnscannedKeys())
      context_.required_replicated_index = index;
  }
  reply_ = ReplyAfter(index, record->resize_id, record->source);
  reply_.Start();
}

Task<> ImportLink::ReplyAfter(LogIndex index, SnapshotVersion resize_id, GroupId source) {
  const ImportCursor* cursor = context_.state.GetResizeState().FindCursor(resize_id, source);
  const bool is_scanning = cursor != nullptr && cursor->HasUnscannedKeys();
  co_await context_.WaitForStore(is_scanning ? kMaxEditBacklogSize : 0);
  // The source repeats a batch that was not logged at once.
  if (context_.LacksFreeSpace()) co_await Sleep(context_.environment.loop, kRefusalDelay);
  while (context_.state.GetAppliedIndex() < index) co_await context_.changed.Wait();
  cursor = context_.state.GetResizeState().FindCursor(resize_id, source);
  if (link_ != nullptr) link_->Send(cursor != nullptr ? ImportReply(*cursor) : ImportReply());
}

}  // namespace snapshard::datanode
