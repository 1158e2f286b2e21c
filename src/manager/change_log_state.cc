#include "manager/change_log_state.h"

#include <algorithm>

#include "common/codec.h"

namespace snapshard::manager {
namespace {

using change_log_protocol::ChangeSlot;

// The positions that a commit takes besides those of its changes.
constexpr uint64_t kCommitOverhead = 8;
constexpr uint64_t kDefinitionOverhead = 32;
// Beyond this size, the slots that need the oldest DDL are invalidated.
constexpr uint64_t kMaxCatalogUndoSize = uint64_t{128} << 20;

}  // namespace

Lsn ChangeLogState::ComputeRetainedLsn() const {
  Lsn lsn = end_lsn_;
  for (const Slot& slot : slots_) {
    if (!slot.is_lost) lsn = std::min(lsn, slot.confirmed.lsn);
  }
  return lsn;
}

group_protocol::SlotRetention ChangeLogState::ComputeRetention() const {
  std::optional<SnapshotVersion> version;
  for (const Slot& slot : slots_) {
    if (!slot.is_lost) version = std::min(version.value_or(UINT64_MAX), slot.confirmed.version);
  }
  return {epoch_, version};
}

const ChangeLogState::Slot* ChangeLogState::FindSlot(uint64_t slot_id) const {
  const auto slot = std::ranges::find(slots_, slot_id, &Slot::id);
  return slot == slots_.end() ? nullptr : &*slot;
}

CatalogImage ChangeLogState::RewindCatalog(CatalogImage catalog, Lsn lsn) const {
  for (auto undo = catalog_undos_.rbegin(); undo != catalog_undos_.rend() && undo->end_lsn > lsn;
       ++undo)
    catalog.ApplyDelta(undo->delta);
  return catalog;
}

void ChangeLogState::ApplySlotChange(const ChangeSlot& command, SnapshotVersion version) {
  const auto slot = std::ranges::find(slots_, command.slot_id, &Slot::id);
  if ((slot == slots_.end()) != (command.action == ChangeSlot::Action::kCreate)) return;
  switch (command.action) {
    case ChangeSlot::Action::kCreate:
      if (slots_.size() == kMaxSlotCount ||
          std::ranges::count(slots_, command.name, &Slot::name) > 0)
        return;
      slots_.push_back({.id = command.slot_id,
                        .name = command.name,
                        .confirmed = {end_lsn_, version, time_us_}});
      break;
    case ChangeSlot::Action::kAdvance:
      if (slot->is_lost || command.position.lsn > end_lsn_) return;
      slot->confirmed = {std::max(slot->confirmed.lsn, command.position.lsn),
                         std::max(slot->confirmed.version, command.position.version),
                         std::max(slot->confirmed.time_us, command.position.time_us)};
      break;
    case ChangeSlot::Action::kPersist:
      slot->is_temporary = false;
      break;
    case ChangeSlot::Action::kInvalidate:
      slot->is_lost = true;
      break;
    case ChangeSlot::Action::kDrop:
      slots_.erase(slot);
      break;
  }
  HandleSlotChange();
}

void ChangeLogState::HandleSlotChange() {
  if (std::ranges::all_of(slots_, &Slot::is_lost) == IsActive()) ++epoch_;
  const Lsn retained_lsn = ComputeRetainedLsn();
  while (!catalog_undos_.empty() && catalog_undos_.front().end_lsn <= retained_lsn) {
    catalog_undo_size_ -= catalog_undos_.front().size;
    catalog_undos_.pop_front();
  }
}

void ChangeLogState::AddCommit(const session_protocol::Commit& commit, SnapshotVersion version,
                               std::string& entries) {
  change_log_protocol::CommitEntry entry{end_lsn_, end_lsn_ + kCommitOverhead,
                                         commit.transaction_id, version, time_us_};
  for (const auto& position : commit.write_positions) {
    if (position.change_size == 0) continue;
    entry.write_positions.push_back(position);
    entry.end_lsn += position.change_size;
  }
  entry.catalog_change = commit.catalog_change;
  if (entry.write_positions.empty() && entry.catalog_change == nullptr) return;
  end_lsn_ = entry.end_lsn;
  Encoder(entries).Write(entry);
}

void ChangeLogState::AddCatalogUndo(CatalogDelta undo, const CatalogChange& change) {
  uint64_t size = kDefinitionOverhead;
  for (const auto& [id, definition] : undo.definitions)
    size += kDefinitionOverhead + (definition == nullptr ? 0 : definition->bytes.size());
  for (const auto& [id, bytes] : change.definitions) size += bytes ? bytes->size() : 0;
  for (const auto& catalog : change.intermediate_catalogs) size += catalog->ComputeSize();
  catalog_undos_.push_back({end_lsn_, size, std::move(undo)});
  catalog_undo_size_ += size;
  while (catalog_undo_size_ > kMaxCatalogUndoSize) {
    for (Slot& slot : slots_) slot.is_lost |= slot.confirmed.lsn < catalog_undos_.front().end_lsn;
    HandleSlotChange();
  }
}

// Otherwise writes to unpublished tables would count as the backlog of an idle slot.
void ChangeLogState::FinishStep(SnapshotVersion version) {
  for (Slot& slot : slots_) {
    if (slot.confirmed.lsn == end_lsn_) slot.confirmed = {end_lsn_, version, time_us_};
  }
}

}  // namespace snapshard::manager
