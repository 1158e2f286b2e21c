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

}  // namespace snapshard::archive
