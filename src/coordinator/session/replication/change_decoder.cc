#include "coordinator/session/replication/change_decoder.h"

#include <boost/endian/conversion.hpp>
#include <xxhash.h>

#include "sql/catalog/publications.h"

namespace snapshard {
namespace {

using change_log_protocol::WritePart;

// Beyond this count, every update of a unique key is split.
constexpr size_t kMaxTakenKeyCount = size_t{1} << 20;
constexpr size_t kMaxReplacedSpillCount = 25'000'000;  // About 550 MiB.
constexpr uint64_t kNoKey = 0;

std::pair<uint64_t, uint64_t> HashRowKey(std::string_view key) {
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return {hash.high64, hash.low64};
}

// An index that the transaction has created after the write may fail on the logged columns.
uint64_t HashUniqueKey(const sql::StoredTable& table, const sql::IndexDefinition& index,
                       sql::RowView row) {
  const auto entry = table.ComputeEntry(index, row, /*row_key=*/"", {});
  if (!entry.IsOk() || !*entry || !(*entry)->is_unique) return kNoKey;
  return XXH3_64bits((*entry)->key.data(), (*entry)->key.size()) | 1;
}

}  // namespace

ChangeDecoder::Route ChangeDecoder::FindRoute(const sql::TableDefinition& table) const {
  Route route;
  for (const sql::PublicationDefinition* publication : catalog_->ListPublications()) {
    if (std::ranges::count(filter_.names, publication->name) == 0 &&
        std::ranges::count(filter_.ids, publication->id) == 0)
      continue;
    const sql::TableDefinition* target = FindPublishedTable(*catalog_, *publication, table);
    if (target == nullptr) continue;
    route.actions |= publication->actions;
    if (route.target == nullptr || target != &table) route.target = target;
  }
  return route;
}

void ChangeDecoder::AddTable(const sql::TableDefinition& definition) {
  Route route = FindRoute(definition);
  if (route.target == nullptr || definition.IsPartitioned()) return;
  if (!HasReplicaIdentity(definition)) route.actions &= sql::kPublishInsert;
  Table& table = tables_[definition.storage_id] = {route, sql::StoredTable(definition)};
  table.is_identity_column.assign(definition.columns.size(),
                                  definition.replica_identity == sql::ReplicaIdentity::kFull);
  for (const sql::ColumnPosition position : ListIdentityKeyColumns(definition))
    table.is_identity_column[position] = true;
}

Status ChangeDecoder::LoadCatalog(CatalogImage image) {
  const std::vector<ObjectId> changed_ids = image.definitions.ListDifferences(image_.definitions);
  const std::shared_ptr<const sql::Catalog> old_catalog = catalog_;
  image_ = std::move(image);
  ASSIGN_OR_RETURN(catalog_, sql::Catalog::Decode(image_, old_catalog.get()));
  writer_.SetCatalog(catalog_, changed_ids);
  if (old_catalog == nullptr || old_catalog->ListPublications() != catalog_->ListPublications()) {
    tables_.clear();
    for (const auto* table : catalog_->List<sql::TableDefinition>()) AddTable(*table);
    return {};
  }
  for (const ObjectId id : changed_ids) {
    if (const auto* table = old_catalog->Find<sql::TableDefinition>(id)) {
      tables_.erase(table->storage_id);
      for (const auto& partition : table->partitions) tables_.erase(partition.storage_id);
    }
  }
  for (const ObjectId id : changed_ids) {
    if (const auto* table = catalog_->Find<sql::TableDefinition>(id)) {
      AddTable(*table);
      for (const auto& partition : table->partitions)
        AddTable(*catalog_->Find<sql::TableDefinition>(partition.id));
    }
  }
  return {};
}

Status ChangeDecoder::ApplyCatalogChange(const CatalogChange& change, SnapshotVersion version) {
  const std::shared_ptr<const sql::Catalog> old_catalog = catalog_;
  CatalogImage image = image_;
  image.ApplyChange(change, version);
  RETURN_IF_ERROR(LoadCatalog(std::move(image)));

  std::vector<const sql::TableDefinition*> truncated_tables;
  for (const auto& [id, bytes] : change.definitions) {
    const auto* old_table = old_catalog->Find<sql::TableDefinition>(id);
    const auto* table = catalog_->Find<sql::TableDefinition>(id);
    if (old_table == nullptr || table == nullptr ||
        old_table->truncation_id == table->truncation_id)
      continue;
    const Route route = FindRoute(*table);
    if (route.target == table && (route.actions & sql::kPublishTruncate) != 0)
      truncated_tables.push_back(table);
  }
  if (!truncated_tables.empty()) writer_.WriteTruncate(truncated_tables);
  return {};
}

Status ChangeDecoder::StartCommit(const change_log_protocol::CommitEntry& commit) {
  pass_ = Pass::kDeletions;
  required_passes_ = 0;
  RequirePass(Pass::kFinished);
  writer_.StartTransaction(commit);
  return commit.catalog_change ? ApplyCatalogChange(*commit.catalog_change, commit.version)
                               : Status();
}

void ChangeDecoder::FinishPass() {
  int next_pass = static_cast<int>(pass_) + 1;
  while ((required_passes_ >> next_pass & 1) == 0) ++next_pass;
  pass_ = static_cast<Pass>(next_pass);
  if (IsInCommit()) return;
  writer_.FinishTransaction();
  spill_rollbacks_.clear();
  if (!replaced_spill_hashes_.empty()) replaced_spill_hashes_ = decltype(replaced_spill_hashes_)();
  if (!taken_key_hashes_.empty()) taken_key_hashes_ = HashSet<uint64_t>();
}

Status ChangeDecoder::DecodeBatch(const changelog::CommitBatch& batch) {
  ASSIGN_OR_RETURN(const auto parts, batch.SortParts());
  auto end = parts.begin();
  for (uint32_t commit_index = 0; commit_index < batch.commits.size(); ++commit_index) {
    const auto begin = end;
    while (end != parts.end() && end->commit_index == commit_index) ++end;
    RETURN_IF_ERROR(StartCommit(batch.commits[commit_index]));
    for (; IsInCommit(); FinishPass()) {
      for (const auto& part : std::span(begin, end))
        RETURN_IF_ERROR(DecodePart(part.group, part.part));
    }
  }
  return {};
}

Status ChangeDecoder::DecodePart(GroupId group, const WritePart& part) {
  const bool is_spilled = part.kind == WritePart::Kind::kSpill;
  if (part.kind != WritePart::Kind::kPrepare && pass_ == Pass::kDeletions) {
    RequirePass(Pass::kInsertions);
    if (!is_spilled)
      spill_rollbacks_.push_back({group, part.first_command_id, part.last_command_id});
  }
  const auto discards_part = [&](const SpillRollback& rollback) {
    return rollback.group == group && rollback.first_command_id <= part.first_command_id &&
           part.first_command_id <= rollback.last_command_id;
  };
  if (is_spilled &&
      (pass_ != Pass::kInsertions || std::ranges::any_of(spill_rollbacks_, discards_part)))
    return {};

  for (Decoder decoder(part.writes); !decoder.IsAtEnd();) {
    const auto write = decoder.Read<RowWrite>();
    CHECK(!decoder.HasFailed() && write.key.size() >= sizeof(StorageId));
    const auto table = tables_.find(
        boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(write.key.data())));
    if (table == tables_.end()) continue;  // Of another publication, or truncated or dropped since.
    RETURN_IF_ERROR(pass_ == Pass::kDeletions ? AnalyzeWrite(table->second, write)
                                              : DecodeWrite(table->second, write, is_spilled));
  }
  return {};
}

Status ChangeDecoder::AnalyzeWrite(const Table& table, const RowWrite& write) {
  if (write.change.kind != RowChange::Kind::kCommittedRow) {
    RequirePass(Pass::kInsertions);
    if (write.change.kind == RowChange::Kind::kSpilledRow)
      replaced_spill_hashes_.insert(HashRowKey(write.key));
    if (replaced_spill_hashes_.size() <= kMaxReplacedSpillCount) return {};
    return MakeError(sql_state::kProgramLimitExceeded,
                     "cannot decode a transaction that has changed over {} of its own new rows",
                     kMaxReplacedSpillCount);
  }
  if (!write.value) {
    if ((table.route.actions & sql::kPublishDelete) == 0) return {};
    RETURN_IF_ERROR(table.stored.DecodeRow(write.change.old_row, old_row_));
    ClearNonIdentityColumns(table);
    writer_.WriteDelete(*table.route.target, old_row_);
    return {};
  }
  RequirePass(Pass::kUpdates);
  if (write.change.old_row.empty()) return {};
  return VisitChangedKeys(table, write, [&](uint64_t /*old_hash*/, uint64_t new_hash) {
    if (new_hash == kNoKey || taken_key_hashes_.size() == kMaxTakenKeyCount) return;
    taken_key_hashes_.insert(new_hash);
    RequirePass(Pass::kSplitUpdates);
  });
}

Status ChangeDecoder::DecodeWrite(const Table& table, const RowWrite& write, bool is_spilled) {
  if (!write.value) return {};
  if (write.change.kind == RowChange::Kind::kCommittedRow) return DecodeUpdate(table, write);
  if (pass_ != Pass::kInsertions || (table.route.actions & sql::kPublishInsert) == 0) return {};
  if (is_spilled && !replaced_spill_hashes_.empty() &&
      replaced_spill_hashes_.contains(HashRowKey(write.key)))
    return {};
  RETURN_IF_ERROR(table.stored.DecodeRow(*write.value, row_));
  writer_.WriteInsert(*table.route.target, row_);
  return {};
}

Status ChangeDecoder::DecodeUpdate(const Table& table, const RowWrite& write) {
  if ((table.route.actions & sql::kPublishUpdate) == 0) return {};
  const sql::TableDefinition& target = *table.route.target;
  if (write.change.old_row.empty()) {
    if (pass_ != Pass::kUpdates) return {};
    RETURN_IF_ERROR(table.stored.DecodeRow(*write.value, row_));
    writer_.WriteUpdate(target, nullptr, row_);
    return {};
  }

  bool is_split = false;
  RETURN_IF_ERROR(VisitChangedKeys(table, write, [&](uint64_t old_hash, uint64_t /*new_hash*/) {
    is_split |=
        taken_key_hashes_.contains(old_hash) || taken_key_hashes_.size() == kMaxTakenKeyCount;
  }));
  ClearNonIdentityColumns(table);
  if (is_split && pass_ == Pass::kSplitUpdates) {
    RequirePass(Pass::kInsertions);
    writer_.WriteDelete(target, old_row_);
  } else if (is_split && pass_ == Pass::kInsertions) {
    writer_.WriteInsert(target, row_);
  } else if (!is_split && pass_ == Pass::kUpdates) {
    const bool is_full =
        table.stored.GetDefinition().replica_identity == sql::ReplicaIdentity::kFull;
    writer_.WriteUpdate(target, is_full || HasChangedIdentity(table) ? &old_row_ : nullptr, row_);
  }
  return {};
}

Status ChangeDecoder::VisitChangedKeys(const Table& table, const RowWrite& write,
                                       absl::FunctionRef<void(uint64_t, uint64_t)> visit) {
  RETURN_IF_ERROR(table.stored.DecodeRow(write.change.old_row, old_row_));
  RETURN_IF_ERROR(table.stored.DecodeRow(*write.value, row_));
  for (const sql::IndexDefinition& index : table.stored.GetDefinition().indexes) {
    if (!index.is_unique || index.is_clustered) continue;
    const uint64_t old_hash = HashUniqueKey(table.stored, index, old_row_);
    const uint64_t new_hash = HashUniqueKey(table.stored, index, row_);
    if (old_hash != new_hash) visit(old_hash, new_hash);
  }
  return {};
}

void ChangeDecoder::ClearNonIdentityColumns(const Table& table) {
  for (size_t position = 0; position < old_row_.size(); ++position) {
    if (!table.is_identity_column[position]) old_row_[position] = {};
  }
}

bool ChangeDecoder::HasChangedIdentity(const Table& table) const {
  for (size_t position = 0; position < old_row_.size(); ++position) {
    if (table.is_identity_column[position] && Encode(old_row_[position]) != Encode(row_[position]))
      return true;
  }
  return false;
}

}  // namespace snapshard
