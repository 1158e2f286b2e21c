#include "datanode/resize_state.h"

namespace snapshard::datanode {

bool ResizeState::ApplyLayout(BucketLayout new_layout, GroupId group, LogIndex index) {
  const std::optional<Resize>& resize = new_layout.resize;
  const bool is_new_resize = resize && (layout == nullptr || layout->revision < resize->id);
  if (is_new_resize) {
    *this = {};
    for (const GroupId source : resize->ListSources(group)) import_cursors[source] = {};
    if (!resize->ListTargets(group).empty()) hold_index = index;
  }
  if (!resize || !resize->IsTransferring())
    *this = {.seal_index = seal_index, .purge_position = resize ? purge_position : ""};
  const bool discards_rows = group >= new_layout.GetActiveGroupCount() ||
                             (is_new_resize && group >= resize->old_map.group_count);
  layout = std::make_shared<BucketLayout>(std::move(new_layout));
  return discards_rows;
}

void ResizeState::AdvanceHold(LogIndex index) {
  if (!hold_index) return;
  hold_index = std::max(*hold_index, index);
  std::erase_if(committed_loads,
                [&](const CommittedLoad& load) { return load.decision_index <= index; });
}

const ImportCursor* ResizeState::FindCursor(SnapshotVersion resize_id, GroupId source) const {
  const auto entry = import_cursors.find(source);
  if (entry == import_cursors.end() || layout->resize->id != resize_id) return nullptr;
  return &entry->second;
}

bool ResizeState::AcceptsImport(const ImportRecord& record) const {
  const ImportCursor* const cursor = FindCursor(record.resize_id, record.source);
  return cursor != nullptr && record.cursor.sequence == cursor->sequence + 1;
}

bool ResizeState::AreImportsComplete() const {
  return std::ranges::all_of(import_cursors, [](const auto& entry) {
    return entry.second.state == ImportCursor::State::kComplete;
  });
}

}  // namespace snapshard::datanode
