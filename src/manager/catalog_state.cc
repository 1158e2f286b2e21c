#include "manager/catalog_state.h"

#include <algorithm>
#include <utility>

namespace snapshard::manager {

using session_protocol::Commit;
using session_protocol::RejectionReason;

std::optional<RejectionReason> CatalogState::ApplyCommit(const Commit& commit,
                                                         SnapshotVersion version) {
  if (const auto reason = Validate(commit)) return reason;
  if (commit.catalog_change) ApplyChange(*commit.catalog_change, version);
  for (const ObjectId table_id : commit.written_table_ids) {
    const auto table = object_versions_.find(table_id);
    if (table != object_versions_.end()) table->second.last_write = version;
  }
  return std::nullopt;
}

std::optional<RejectionReason> CatalogState::Validate(const Commit& commit) const {
  if (image_->version > commit.snapshot_version) {
    const auto is_outdated = [&](ObjectId table_id) {
      const auto table = object_versions_.find(table_id);
      return table == object_versions_.end() || table->second.definition > commit.snapshot_version;
    };
    if (commit.catalog_change || std::ranges::any_of(commit.written_table_ids, is_outdated)) {
      return RejectionReason::kCatalogChanged;
    }
  }
  const auto is_written = [&](ObjectId table_id) {
    const auto table = object_versions_.find(table_id);
    return table != object_versions_.end() && table->second.last_write > commit.snapshot_version;
  };
  if (commit.catalog_change &&
      std::ranges::any_of(commit.catalog_change->scanned_table_ids, is_written)) {
    return RejectionReason::kTableWritten;
  }
  return std::nullopt;
}

void CatalogState::ApplyChange(const CatalogChange& change, SnapshotVersion version) {
  auto image = std::make_shared<CatalogImage>(*image_);
  image->version = version;
  for (const auto& [object_id, definition] : change.definitions) {
    if (definition) {
      image->definitions[object_id] = *definition;
      object_versions_[object_id].definition = version;
    } else {
      image->definitions.erase(object_id);
      object_versions_.erase(object_id);
      counters_.erase(object_id);
    }
  }
  image_ = std::move(image);
  if (!change.dropped_storage_ids.empty()) dropped_storage_[version] = change.dropped_storage_ids;
}

uint64_t CatalogState::ApplyCounterOperation(const session_protocol::CounterOperation& operation) {
  uint64_t& value = counters_[operation.counter_id];
  if (operation.expected_value.value_or(value) != value) return value;
  return std::exchange(value, operation.operand + (operation.is_assignment ? 0 : value));
}

void CatalogState::ForgetDroppedStorage(SnapshotVersion through_version) {
  dropped_storage_.erase(dropped_storage_.begin(), dropped_storage_.upper_bound(through_version));
}

}  // namespace snapshard::manager
