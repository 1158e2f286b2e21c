#include "archive/layout_records.h"

#include "archive/log_reader.h"
#include "datanode/log_record.h"
#include "storage/write_set.h"

namespace snapshard::archive {

Result<std::optional<BucketLayout>> FindLoggedLayout(
    const GroupArchive& archive, LogIndex previous_index,
    absl::FunctionRef<bool(const BucketLayout&)> predicate) {
  ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive, previous_index));
  std::optional<BucketLayout> layout;
  while (!layout && reader.GetIndex() < reader.GetEndIndex()) {
    ASSIGN_OR_RETURN(const std::string_view payload, reader.ReadEntry());
    VisitRecords<datanode::LogRecord>(payload, [&](const datanode::LogRecord& record) {
      const auto* change = std::get_if<datanode::LayoutRecord>(&record);
      if (!layout && change != nullptr && predicate(change->layout)) layout = change->layout;
    });
  }
  return layout;
}

Result<bool> HasResizeRecord(const GroupArchive& archive, LogIndex previous_index,
                             SnapshotVersion resize_id) {
  const auto is_recent = [&](const BucketLayout& layout) { return layout.revision >= resize_id; };
  ASSIGN_OR_RETURN(const auto layout, FindLoggedLayout(archive, previous_index, is_recent));
  return layout && layout->resize && layout->resize->id == resize_id;
}

}  // namespace snapshard::archive
