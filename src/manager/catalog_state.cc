#include "manager/catalog_state.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "txn/catalog_limit.h"
#include "txn/temporary_ids.h"

namespace snapshard::manager {
namespace {

using session_protocol::Commit;
using session_protocol::RejectionReason;

// An idle proxy asks ten times a second, which this covers at any rate of DDL.
constexpr size_t kRecentImageCount = 256;
constexpr size_t kMaxKeyCount = 16'384;
constexpr size_t kMaxTotalReplacedSize = size_t{64} << 20;

struct StoredObjectVersions {
  ObjectId id = 0;
  SnapshotVersion definition = 0;
  SnapshotVersion last_use = 0;
  SnapshotVersion incompatible_change = 0;

  SNAPSHARD_FIELDS(id, definition, last_use)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(incompatible_change))
};

// The stored form of a CatalogImage and its use versions.
struct StoredCatalog {
  bool has_image = true;
  SnapshotVersion version = 0;
  std::vector<std::pair<ObjectId, std::string_view>> definitions;
  std::vector<StoredObjectVersions> object_versions;
  HashMap<ObjectId, SequencePosition> sequence_positions;
  std::map<uint64_t, SnapshotVersion> key_versions;
  SnapshotVersion keys_start_version = 0;

  SNAPSHARD_FIELDS(has_image, version, definitions, object_versions)
  SNAPSHARD_ADDED_FIELDS(sequence_positions, AddedIn<6>(key_versions),
                         AddedIn<6>(keys_start_version))
};

size_t ComputeDefinitionSize(const CatalogChange& change) {
  size_t size = 0;
  for (const auto& [id, bytes] : change.definitions) size += bytes ? bytes->size() : 0;
  return size;
}

}  // namespace

std::shared_ptr<const CatalogDelta> CatalogState::BuildDelta(SnapshotVersion known_version) const {
  if (image_.version <= known_version) [[likely]]
    return nullptr;
  const auto base = std::ranges::find_if(
      recent_images_, [&](const CatalogImage& image) { return image.version <= known_version; });
  return std::make_shared<CatalogDelta>(
      image_.ComputeDelta(base == recent_images_.end() ? CatalogImage() : *base));
}

std::optional<RejectionReason> CatalogState::ApplyCommit(const Commit& commit,
                                                         SnapshotVersion version) {
  if (const auto reason = Validate(commit)) return reason;
  if (commit.catalog_change) ApplyChange(*commit.catalog_change, version);
  for (const ObjectId table_id : commit.used_table_ids) {
    const auto table = last_use_versions_.find(table_id);
    if (table == last_use_versions_.end() || table->second == version) continue;
    uses_by_version_.erase({std::exchange(table->second, version), table_id});
    uses_by_version_.emplace(version, table_id);
  }
  return std::nullopt;
}

std::optional<RejectionReason> CatalogState::Validate(const Commit& commit) const {
  const auto is_redefined = [&](ObjectId table_id) {
    // HasConflict() covers these, which include the tables that the transaction has created.
    if (commit.catalog_change && commit.catalog_change->definitions.contains(table_id))
      return false;
    return image_.HasChangedIncompatiblySince(table_id, commit.base_version);
  };
  if (image_.version > commit.base_version &&
      ((commit.catalog_change && HasConflict(*commit.catalog_change, commit.base_version)) ||
       commit.is_provisional || std::ranges::any_of(commit.read_table_ids, is_redefined) ||
       std::ranges::any_of(commit.used_table_ids, is_redefined))) {
    return RejectionReason::kCatalogChanged;
  }
  const auto is_used = [&](ObjectId table_id) {
    return GetLastUseVersion(table_id) > commit.base_version;
  };
  if (commit.catalog_change &&
      std::ranges::any_of(commit.catalog_change->consumed_table_ids, is_used)) {
    return RejectionReason::kTableWritten;
  }
  if (std::ranges::any_of(commit.read_table_ids, is_used)) return RejectionReason::kReadTableUsed;
  return std::nullopt;
}

bool CatalogState::HasConflict(const CatalogChange& change, SnapshotVersion base_version) const {
  if (change.written_keys.empty() || key_versions_.empty() || keys_start_version_ > base_version)
    return true;
  if (definition_size_ + ComputeDefinitionSize(change) > kMaxCatalogSize) return true;
  const auto is_written = [&](uint64_t key) {
    const auto entry = key_versions_.find(key);
    return entry != key_versions_.end() && entry->second > base_version;
  };
  const auto is_replaced = [&](const auto& definition) {
    return image_.GetDefinitionVersion(definition.first) > base_version;
  };
  return std::ranges::any_of(change.read_keys, is_written) ||
         std::ranges::any_of(change.definitions, is_replaced);
}

void CatalogState::RecordWrittenKeys(const CatalogChange& change, SnapshotVersion version) {
  if (change.written_keys.empty() ||
      key_versions_.size() + change.written_keys.size() > kMaxKeyCount) {
    key_versions_.clear();
    keys_start_version_ = 0;
    return;
  }
  if (key_versions_.empty()) keys_start_version_ = image_.version;
  for (const uint64_t key : change.written_keys) key_versions_[key] = version;
}

SnapshotVersion CatalogState::GetLastUseVersion(ObjectId table_id) const {
  const auto table = last_use_versions_.find(table_id);
  return table == last_use_versions_.end() ? 0 : table->second;
}

SnapshotVersion CatalogState::GetLastCommitVersion() const {
  return std::max(image_.version, uses_by_version_.empty() ? 0 : uses_by_version_.rbegin()->first);
}

void CatalogState::ApplyChange(const CatalogChange& change, SnapshotVersion version) {
  size_t& replaced_size = replaced_sizes_.emplace_front();
  for (const auto& [object_id, definition] : change.definitions) {
    if (const auto replaced = image_.definitions.FindOrDefault(object_id))
      replaced_size += replaced->bytes.size();
  }
  definition_size_ += ComputeDefinitionSize(change) - replaced_size;
  recent_images_.push_front(image_);
  while (recent_images_.size() > kRecentImageCount ||
         std::reduce(std::next(replaced_sizes_.begin()), replaced_sizes_.end()) >
             kMaxTotalReplacedSize) {
    recent_images_.pop_back();
    replaced_sizes_.pop_back();
  }
  RecordWrittenKeys(change, version);
  image_.ApplyChange(change, version);
  for (const auto& [object_id, definition] : change.definitions) {
    if (definition) {
      last_use_versions_.try_emplace(object_id);
    } else {
      uses_by_version_.erase({GetLastUseVersion(object_id), object_id});
      last_use_versions_.erase(object_id);
      counters_.erase(object_id);
      sequence_positions_.erase(object_id);
    }
  }
  for (const StorageId id : change.dropped_storage_ids) dropped_storage_[version].push_back(id);
}

uint64_t CatalogState::GetCounter(ObjectId counter_id) const {
  const auto entry = counters_.find(counter_id);
  return entry == counters_.end() ? 0 : entry->second;
}

std::optional<SequencePosition> CatalogState::FindSequencePosition(ObjectId counter_id) const {
  const auto entry = sequence_positions_.find(counter_id);
  return entry == sequence_positions_.end() ? std::nullopt : std::optional(entry->second);
}

uint64_t CatalogState::ApplyCounterOperation(const session_protocol::CounterOperation& operation) {
  if (!operation.IsValidIn(image_)) return 0;
  uint64_t& value = counters_[operation.counter_id];
  if (operation.expected_value.value_or(value) != value) return value;
  return std::exchange(value, operation.operand + (operation.is_assignment ? 0 : value));
}

std::optional<SequencePosition> CatalogState::ApplySequenceOperation(
    const SequenceOperation& operation) {
  if (!operation.IsValidIn(image_)) return std::nullopt;
  const ObjectId id = operation.counter_id;
  auto entry = sequence_positions_.find(id);
  if (entry == sequence_positions_.end()) {
    const SequencePosition position =
        operation.parameters.ConvertCounter(counters_.contains(id) ? counters_[id] : 0);
    if (operation.sequence_id == 0) return position;
    counters_.erase(id);
    entry = sequence_positions_.emplace(id, position).first;
  }
  return std::exchange(entry->second, operation.ApplyTo(entry->second));
}

void CatalogState::SetLastSequenceValue(ObjectId counter_id, int64_t value) {
  const auto entry = sequence_positions_.find(counter_id);
  if (entry != sequence_positions_.end()) entry->second.last_value = value;
}

void CatalogState::DropTemporaryStorage(StorageId id, SnapshotVersion version) {
  dropped_storage_[version].push_back(id);
  dropped_temporary_ids_.insert(id);
  sequence_positions_.erase(id);
}

void CatalogState::ForgetDroppedStorage(SnapshotVersion through_version) {
  while (!dropped_storage_.empty() && dropped_storage_.begin()->first <= through_version) {
    for (const StorageId id : dropped_storage_.begin()->second) {
      // A draw that was interrupted can have arrived after the drop.
      if (dropped_temporary_ids_.erase(id) > 0) sequence_positions_.erase(id);
    }
    dropped_storage_.erase(dropped_storage_.begin());
  }
}

void CatalogState::EncodeTo(Encoder& encoder) const {
  StoredCatalog stored{.version = image_.version,
                       .sequence_positions = sequence_positions_,
                       .key_versions = key_versions_,
                       .keys_start_version = keys_start_version_};
  image_.definitions.VisitAll([&](ObjectId id, const auto& definition) {
    stored.definitions.emplace_back(id, definition->bytes);
    stored.object_versions.push_back(
        {id, definition->version, GetLastUseVersion(id), definition->incompatible_version});
  });
  encoder.Write(std::tie(stored, counters_, dropped_storage_));
}

void CatalogState::DecodeFrom(Decoder& decoder) {
  const auto stored = decoder.Read<StoredCatalog>();
  sequence_positions_ = stored.sequence_positions;
  key_versions_ = stored.key_versions;
  keys_start_version_ = stored.keys_start_version;
  decoder.Read(counters_);
  decoder.Read(dropped_storage_);
  for (const auto& [version, ids] : dropped_storage_) {
    std::ranges::copy_if(ids, std::inserter(dropped_temporary_ids_, dropped_temporary_ids_.end()),
                         IsTemporaryId);
  }
  HashMap<ObjectId, StoredObjectVersions> object_versions;
  for (const StoredObjectVersions& object : stored.object_versions) {
    object_versions[object.id] = object;
    last_use_versions_[object.id] = object.last_use;
    if (object.last_use > 0) uses_by_version_.emplace(object.last_use, object.id);
  }
  image_.version = stored.version;
  for (const auto& [id, bytes] : stored.definitions) {
    const StoredObjectVersions& versions = object_versions[id];
    definition_size_ += bytes.size();
    image_.definitions.Set(
        id, std::make_shared<StoredDefinition>(StoredDefinition{
                versions.definition, std::string(bytes), versions.incompatible_change}));
  }
}

}  // namespace snapshard::manager
