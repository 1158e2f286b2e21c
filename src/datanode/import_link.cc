#include "datanode/import_link.h"

namespace snapshard::datanode {

void ImportLink::HandleMessage(std::string_view message) {
  const Result<ImportRecord> record = Decode<ImportRecord>(message);
  if (!record.IsOk() || record->source != link_->GetPeer().group) return link_.reset();
  LogIndex index = 0;
  if (context_.state.GetResizeState().AcceptsImport(*record)) {
    context_.log_writer.Append(*record);
    context_.log_writer.EndEntry();
    index = context_.log_writer.GetLastIndex();
  }
  reply_ = ReplyAfter(index, record->resize_id, record->source);
  reply_.Start();
}

Task<> ImportLink::ReplyAfter(LogIndex index, SnapshotVersion resize_id, GroupId source) {
  co_await context_.WaitForStore();
  while (context_.state.GetAppliedIndex() < index) co_await context_.changed.Wait();
  if (link_ != nullptr) link_->Send(context_.state.GetResizeState().FindCursor(resize_id, source));
}

}  // namespace snapshard::datanode
