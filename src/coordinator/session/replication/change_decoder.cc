#include "coordinator/session/replication/change_decoder.h"

#include <boost/endian/conversion.hpp>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <utility>

#include "sql/catalog/publications.h"

namespace snapshard {
namespace {

using change_log_protocol::WritePart;

// Beyond this count, every update of a unique key is split.
constexpr size_t kMaxTakenKeyCount = size_t{1} << 20;
constexpr size_t kMaxReplacedSpillCount = 25'000'000;  // About 570 MiB.
constexpr uint64_t kNoKey = 0;

uint8_t GetAdditionAction(bool is_added_by_update) {
  return is_added_by_update ? sql::kPublishUpdate : sql::kPublishInsert;
}

uint8_t GetRemovalAction(bool is_removed_by_update) {
  return is_removed_by_update ? sql::kPublishUpdate : sql::kPublishDelete;
}

// Whether a write with a value that replaces a committed row is sent as an update, given `actions`.
// Otherwise its removal and its addition are each sent if their own action is published.
bool IsSentAsUpdate(const RowChange& change, uint8_t actions) {
  return !change.is_reinserted || ((actions & sql::kPublishUpdate) != 0 &&
                                   (actions & GetAdditionAction(change.is_added_by_update)) != 0);
}

// Makes a write that precedes the join marker `join_index` of its new table a part of one net
// change, which inserts the rows that the table had at the join. `replacing_index` is the
// `catalog_index` of the write that has replaced it, if any. Returns false if it contributes
// nothing.
bool MergeWriteBeforeJoin(uint32_t join_index, std::optional<uint32_t> replacing_index,
                          RowWrite& write) {
  RowChange& change = write.change;
  if (change.catalog_index > join_index) return true;
  change.catalog_index = join_index;
  // The table is new, so the old row is from this transaction, and may be in a spill.
  if (change.kind == RowChange::Kind::kCommittedRow) change.kind = RowChange::Kind::kSpilledRow;
  if (!replacing_index || *replacing_index > join_index) return true;
  write.value.reset();
  return change.kind == RowChange::Kind::kSpilledRow;
}

// Also frees the memory.
template <typename Container>
void ResetContainer(Container& container) {
  if (!container.empty()) container = Container();
}

// An index that the transaction has created after the write may fail on the logged columns.
uint64_t HashUniqueKey(const sql::StoredTable& table, const sql::IndexDefinition& index,
                       sql::RowView row) {
  const auto entry = table.ComputeEntry(index, row, /*row_key=*/"", {});
  if (!entry.IsOk() || !*entry || !(*entry)->is_unique) return kNoKey;
  return XXH3_64bits((*entry)->key.data(), (*entry)->key.size()) | 1;
}

void VisitUniqueKeys(const sql::StoredTable& table, sql::RowView row,
                     absl::FunctionRef<void(uint64_t hash)> visit) {
  for (const sql::IndexDefinition& index : table.GetDefinition().indexes) {
    const uint64_t hash = index.is_unique ? HashUniqueKey(table, index, row) : kNoKey;
    if (hash != kNoKey) visit(hash);
  }
}

// Returns `table` with the unique indexes that it has lost since `old_catalog`, which a subscriber
// may still have, or nothing if there are none.
std::optional<sql::TableDefinition> AddDroppedIndexes(const sql::Catalog& old_catalog,
                                                      const sql::TableDefinition& table) {
  std::optional<sql::TableDefinition> result;
  const auto* old_table = old_catalog.Find<sql::TableDefinition>(table.id);
  if (old_table == nullptr) return result;
  for (const sql::IndexDefinition& index : old_table->indexes) {
    if (!index.is_unique || index.is_clustered || table.FindIndex(index.id) != nullptr) continue;
    bool has_same_columns = true;
    sql::VisitIndexColumns(index, [&](sql::ColumnPosition position) {
      has_same_columns &= position < std::min(table.columns.size(), old_table->columns.size()) &&
                          !table.columns[position].is_dropped &&
                          table.columns[position].type == old_table->columns[position].type;
    });
    if (!has_same_columns) continue;
    if (!result) result = table;
    // As a constraint, it could count as the replica identity.
    result->indexes.emplace_back(index).constraint = sql::IndexConstraint::kNone;
    if (result->identity_index_id == index.id) result->identity_index_id = 0;
  }
  return result;
}

}  // namespace

ChangeDecoder::KeyHash ChangeDecoder::HashRowKey(std::string_view key) {
  return std::bit_cast<KeyHash>(XXH3_128bits(key.data(), key.size()));
}

ChangeDecoder::Table ChangeDecoder::MakeTable(const sql::StoredTable& stored, StreamRoute route) {
  const sql::TableDefinition& definition = stored.GetDefinition();
  if (!HasReplicaIdentity(definition)) route.actions &= sql::kPublishInsert;
  Table table = {std::move(route), stored};
  table.is_identity_column.assign(definition.columns.size(),
                                  definition.replica_identity == sql::ReplicaIdentity::kFull);
  for (const sql::ColumnPosition position : ListIdentityKeyColumns(definition))
    table.is_identity_column[position] = true;
  return table;
}

void ChangeDecoder::AddTable(const sql::TableDefinition& definition) {
  StreamRoute route = FindStreamRoute(filter_, *catalog_, definition);
  if (route.target == nullptr || definition.IsPartitioned()) return;
  tables_[definition.storage_id] = MakeTable(sql::StoredTable(definition), std::move(route));
}

const ChangeDecoder::Table* ChangeDecoder::FindTable(StorageId storage_id,
                                                     const RowChange& change) const {
  if (const auto former = former_tables_.find(storage_id); former != former_tables_.end()) {
    for (const Table& table : former->second) {
      if (change.catalog_index <= table.catalog_index) return &table;
    }
  }
  const auto table = tables_.find(storage_id);
  return table == tables_.end() ? nullptr : &table->second;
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
  const CatalogImage old_image = image_;
  CatalogImage image = image_;
  image.ApplyChange(change, version);
  RETURN_IF_ERROR(LoadCatalog(std::move(image)));

  for (const auto& [id, bytes] : change.definitions) {
    const auto* old_table = old_catalog->Find<sql::TableDefinition>(id);
    const auto* table = catalog_->Find<sql::TableDefinition>(id);
    if (old_table == nullptr || table == nullptr ||
        old_table->truncation_id != table->truncation_id)
      continue;
    if ((old_table->storage_id != table->storage_id ||
         (HasReplicaIdentity(*old_table) && !HasReplicaIdentity(*table))) &&
        FindStreamRoute(filter_, *catalog_, *table).target != nullptr)
      undecodable_tables_[old_table->storage_id] = table;
  }

  ASSIGN_OR_RETURN(CommitRoutes routes,
                   ComputeCommitRoutes(filter_, old_image, old_catalog, change, catalog_));
  // The storages of repeated truncations share a definition.
  HashMap<const sql::TableDefinition*, sql::StoredTable> stored_tables;
  for (const EndedRoute& ended : routes.ended_routes) {
    writer_.AddFormerTable(*ended.route.target, ended.catalog);
    const auto [stored, is_new] = stored_tables.try_emplace(ended.table);
    if (is_new) {
      stored->second =
          sql::StoredTable(AddDroppedIndexes(*old_catalog, *ended.table).value_or(*ended.table));
    }
    Table& table =
        former_tables_[ended.storage_id].emplace_back(MakeTable(stored->second, ended.route));
    table.catalog_index = ended.catalog_index;
    table.is_in_first_round = ended.is_in_first_round;
  }
  for (const auto& [id, bytes] : change.definitions) {
    const auto* definition = catalog_->Find<sql::TableDefinition>(id);
    const auto table = definition == nullptr ? tables_.end() : tables_.find(definition->storage_id);
    if (table == tables_.end()) continue;
    if (auto extended = AddDroppedIndexes(*old_catalog, *definition)) {
      former_tables_[table->first].push_back(
          MakeTable(sql::StoredTable(*std::move(extended)), table->second.route));
    }
  }
  rounds_ = std::move(routes.rounds);
  std::vector<const sql::TableDefinition*> truncated_tables;
  for (const auto& [id, catalog] : routes.truncations) {
    truncated_tables.push_back(catalog->Find<sql::TableDefinition>(id));
    writer_.AddFormerTable(*truncated_tables.back(), catalog);
  }
  if (!truncated_tables.empty()) writer_.WriteTruncate(truncated_tables);
  return {};
}

void ChangeDecoder::StartRound(size_t round) {
  round_ = round;
  next_round_ = SIZE_MAX;
  pass_ = Pass::kDeletions;
  required_passes_ = 0;
  RequirePass(Pass::kFinished);
}

Status ChangeDecoder::StartCommit(const change_log_protocol::CommitEntry& commit) {
  StartRound(0);
  writer_.StartTransaction(commit);
  return commit.catalog_change ? ApplyCatalogChange(*commit.catalog_change, commit.version)
                               : Status();
}

void ChangeDecoder::AdvancePass() {
  const auto is_required = [&](int pass) { return (required_passes_ >> pass & 1) != 0; };
  if (is_required(static_cast<int>(Pass::kTransientRows)) && !key_update_table_ids_.empty()) {
    RequirePass(Pass::kTransientKeys);
    RequirePass(Pass::kSplitUpdates);
  }
  // The last round alone is not worth a pass.
  if (next_round_ < rounds_.GetLastRound()) RequirePass(Pass::kLaterRounds);
  int next_pass = static_cast<int>(pass_) + 1;
  while (!is_required(next_pass)) ++next_pass;
  pass_ = static_cast<Pass>(next_pass);
  if (IsInCommit()) return;
  spill_rollbacks_.clear();
  ResetContainer(replaced_spills_);
  ResetContainer(taken_key_hashes_);
  ResetContainer(transient_key_hashes_);
  ResetContainer(key_update_table_ids_);
}

Status ChangeDecoder::DecodeBufferedRounds() {
  const RoundBuffer buffer = std::exchange(round_buffer_, {});
  for (const auto& [round_index, round] : buffer.GetRounds()) {
    for (StartRound(round_index); IsInCommit(); AdvancePass()) {
      for (const auto& [is_spilled, writes] : round.parts) {
        // The buffer has no spill that was rolled back, so the group and the command do not matter.
        const auto kind = is_spilled ? WritePart::Kind::kSpill : WritePart::Kind::kPrepare;
        RETURN_IF_ERROR(DecodePart(/*group=*/0, {.kind = kind, .writes = writes}));
      }
    }
  }
  next_round_ = buffer.GetFirstOmittedRound();
  return {};
}

Status ChangeDecoder::FinishPass() {
  const bool has_filled_buffer = pass_ == Pass::kLaterRounds;
  AdvancePass();
  if (IsInCommit()) return {};
  if (has_filled_buffer) RETURN_IF_ERROR(DecodeBufferedRounds());
  if (next_round_ != SIZE_MAX) {
    StartRound(next_round_);
    return {};
  }
  writer_.FinishTransaction();
  if (!rounds_.split_indexes.empty()) rounds_ = {};
  ResetContainer(undecodable_tables_);
  ResetContainer(former_tables_);
  return {};
}

Status ChangeDecoder::DecodeBatch(const changelog::CommitBatch& batch) {
  ASSIGN_OR_RETURN(const auto parts, batch.SortParts());
  auto end = parts.begin();
  for (uint32_t commit_index = 0; commit_index < batch.commits.size(); ++commit_index) {
    const auto begin = end;
    while (end != parts.end() && end->commit_index == commit_index) ++end;
    RETURN_IF_ERROR(StartCommit(batch.commits[commit_index]));
    while (IsInCommit()) {
      for (const auto& part : std::span(begin, end))
        RETURN_IF_ERROR(DecodePart(part.group, part.part));
      RETURN_IF_ERROR(FinishPass());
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
  if (is_spilled) {
    const bool may_be_transient = pass_ == Pass::kTransientKeys || pass_ == Pass::kTransientRows;
    if ((pass_ != Pass::kInsertions && pass_ != Pass::kLaterRounds && !may_be_transient) ||
        std::ranges::any_of(spill_rollbacks_, discards_part))
      return {};
  }

  for (Decoder decoder(part.writes); !decoder.IsAtEnd();) {
    std::string_view encoded_write = decoder.GetRemainingBytes();
    auto write = decoder.Read<RowWrite>();
    encoded_write.remove_suffix(decoder.GetRemainingBytes().size());
    std::optional<uint32_t> replacing_index;
    if (write.change.kind == RowChange::Kind::kReplacedWrite) {
      replacing_index = write.change.catalog_index;
      ASSIGN_OR_RETURN(write, Decode<RowWrite>(write.change.old_row));
    }
    CHECK(!decoder.HasFailed() && write.key.size() >= sizeof(StorageId));
    const StorageId storage_id =
        boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(write.key.data()));
    if (!undecodable_tables_.empty()) RETURN_IF_ERROR(CheckIsDecodable(storage_id, write));
    const Table* table = FindTable(storage_id, write.change);
    // It is of another publication, precedes a sent truncation, or is in a new table's earlier
    // storage.
    if (table == nullptr || table->route.actions == 0) continue;
    const sql::TableDefinition& definition = table->stored.GetDefinition();
    if (rounds_.PrecedesRoute(definition.id, write.change.catalog_index)) continue;
    if (rounds_.IsUnrouted(definition.id, write.change.catalog_index)) {
      if (write.change.kind == RowChange::Kind::kTransientRow) continue;
      write.change.is_removed_unpublished = true;
    }
    if (const auto join = rounds_.join_indexes.find(definition.id);
        join != rounds_.join_indexes.end() &&
        !MergeWriteBeforeJoin(join->second, replacing_index, write))
      continue;
    const size_t round =
        table->is_in_first_round
            ? 0
            : rounds_.GetRound(definition, write.change.catalog_index, table->catalog_index);
    if (pass_ == Pass::kLaterRounds) {
      if (round > round_) round_buffer_.Add(round, is_spilled, encoded_write);
      continue;
    }
    if (round > round_) next_round_ = std::min(next_round_, round);
    if (round != round_) continue;
    RETURN_IF_ERROR(pass_ == Pass::kDeletions ? AnalyzeWrite(*table, write)
                    : is_spilled              ? DecodeSpilledWrite(*table, write)
                                              : DecodeWrite(*table, write));
  }
  return {};
}

Status ChangeDecoder::CheckIsDecodable(StorageId storage_id, const RowWrite& write) const {
  const auto entry = undecodable_tables_.find(storage_id);
  if (entry == undecodable_tables_.end()) return {};
  const sql::TableDefinition& table = *entry->second;
  const bool is_rewritten = table.storage_id != storage_id;
  const uint8_t action = write.value ? uint8_t{sql::kPublishUpdate}
                                     : GetRemovalAction(write.change.is_removed_by_update);
  if (!is_rewritten && (write.change.kind != RowChange::Kind::kCommittedRow ||
                        (FindStreamRoute(filter_, *catalog_, table).actions & action) == 0))
    return {};
  return Error{
      .code = sql_state::kObjectNotInPrerequisiteState,
      .message = fmt::format(R"(cannot decode a change of table "{}": its transaction has then {})",
                             table.name,
                             is_rewritten ? "rewritten the table" : "removed the replica identity"),
      .hint = "Drop the slot, and copy the tables again."};
}

Status ChangeDecoder::AnalyzeWrite(const Table& table, const RowWrite& write) {
  const RowChange& change = write.change;
  if (change.kind == RowChange::Kind::kTransientRow) {
    RequirePass(Pass::kTransientRows);
    return {};
  }
  if (change.kind != RowChange::Kind::kCommittedRow) {
    if (write.value) RequirePass(Pass::kInsertions);
    if (change.kind != RowChange::Kind::kSpilledRow) return {};
    const bool is_transient =
        (!write.value || change.is_reinserted) && !change.is_removed_unpublished;
    if (is_transient) RequirePass(Pass::kTransientRows);
    replaced_spills_[HashRowKey(write.key)] = {is_transient, change.is_removed_by_update};
    if (replaced_spills_.size() <= kMaxReplacedSpillCount) return {};
    return MakeError(sql_state::kProgramLimitExceeded,
                     "cannot decode a transaction that has changed over {} of its own new rows",
                     kMaxReplacedSpillCount);
  }
  if (!write.value || !IsSentAsUpdate(change, table.route.actions)) {
    if (write.value) RequirePass(Pass::kInsertions);
    return DecodeDeletion(table, change.old_row, change.is_removed_by_update);
  }
  RequirePass(Pass::kUpdates);
  if (change.old_row.empty()) return {};
  key_update_table_ids_.insert(table.stored.GetDefinition().id);
  return VisitChangedKeys(table, write, [&](uint64_t /*old_hash*/, uint64_t new_hash) {
    if (new_hash == kNoKey || taken_key_hashes_.size() == kMaxTakenKeyCount) return;
    taken_key_hashes_.insert(new_hash);
    RequirePass(Pass::kSplitUpdates);
  });
}

Status ChangeDecoder::DecodeWrite(const Table& table, const RowWrite& write) {
  const RowChange& change = write.change;
  if (change.kind == RowChange::Kind::kTransientRow)
    return DecodeTransientRow(table, change.old_row, change);
  if (!write.value || pass_ == Pass::kTransientKeys || pass_ == Pass::kTransientRows) return {};
  if (change.kind == RowChange::Kind::kCommittedRow && IsSentAsUpdate(change, table.route.actions))
    return DecodeUpdate(table, write);
  if (pass_ != Pass::kInsertions) return {};
  const bool updates_spill = change.kind == RowChange::Kind::kSpilledRow && !change.is_reinserted;
  return DecodeInsertion(table, *write.value,
                         updates_spill ? replaced_spills_[HashRowKey(write.key)].is_added_by_update
                                       : change.is_added_by_update);
}

Status ChangeDecoder::DecodeSpilledWrite(const Table& table, const RowWrite& write) {
  const bool is_added_by_update = write.change.is_added_by_update;
  const auto entry = replaced_spills_.empty() ? replaced_spills_.end()
                                              : replaced_spills_.find(HashRowKey(write.key));
  if (entry == replaced_spills_.end()) {
    return pass_ == Pass::kInsertions ? DecodeInsertion(table, *write.value, is_added_by_update)
                                      : Status();
  }
  ReplacedSpill& spill = entry->second;
  spill.is_added_by_update = is_added_by_update;
  if (!spill.is_transient || (is_added_by_update && spill.is_removed_by_update)) return {};
  return DecodeTransientRow(table, *write.value,
                            {.is_removed_by_update = spill.is_removed_by_update,
                             .is_added_by_update = is_added_by_update});
}

Status ChangeDecoder::DecodeTransientRow(const Table& table, std::string_view value,
                                         const RowChange& change) {
  if (pass_ == Pass::kTransientRows) {
    RETURN_IF_ERROR(DecodeInsertion(table, value, change.is_added_by_update));
    return DecodeDeletion(table, value, change.is_removed_by_update);
  }
  if (pass_ != Pass::kTransientKeys ||
      !key_update_table_ids_.contains(table.stored.GetDefinition().id))
    return {};
  RETURN_IF_ERROR(table.stored.DecodeRow(value, row_));
  VisitUniqueKeys(table.stored, row_, [&](uint64_t hash) {
    if (transient_key_hashes_.size() < kMaxTakenKeyCount) transient_key_hashes_.insert(hash);
  });
  return {};
}

Status ChangeDecoder::DecodeInsertion(const Table& table, std::string_view value,
                                      bool is_added_by_update) {
  if ((table.route.actions & GetAdditionAction(is_added_by_update)) == 0) return {};
  RETURN_IF_ERROR(table.stored.DecodeRow(value, row_));
  writer_.WriteInsert(*table.route.target, row_);
  return {};
}

Status ChangeDecoder::DecodeDeletion(const Table& table, std::string_view value,
                                     bool is_removed_by_update) {
  if ((table.route.actions & GetRemovalAction(is_removed_by_update)) == 0) return {};
  RETURN_IF_ERROR(table.stored.DecodeRow(value, old_row_));
  ClearNonIdentityColumns(table);
  writer_.WriteDelete(*table.route.target, old_row_);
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
  if (!transient_key_hashes_.empty()) {
    VisitUniqueKeys(table.stored, old_row_, [&](uint64_t hash) {
      is_split |=
          transient_key_hashes_.contains(hash) || transient_key_hashes_.size() == kMaxTakenKeyCount;
    });
  }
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
