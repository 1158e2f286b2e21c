#include "sql/catalog/change_conflicts.h"

#include <xxhash.h>

#include <algorithm>

#include "common/cluster_version.h"
#include "sql/catalog/temporary_objects.h"
#include "txn/catalog_limit.h"

namespace snapshard::sql {
namespace {

// The keys are in the manager's state, so their hashes are part of the format.
enum class KeyKind : uint8_t { kAnyChange, kGeneralChange, kRelationName };

template <typename Definition>
const Definition* GetIf(const CatalogObject* object) {
  return std::get_if<Definition>(object);
}

// Whether `table` still has everything of `old` on which another object or a privilege can rest.
bool IsExtensionOf(const TableDefinition& table, const TableDefinition& old) {
  const auto get_access = [](const TableDefinition& definition) {
    return std::tuple(definition.schema_id, definition.name, definition.owner, definition.grants,
                      definition.column_grants, definition.has_row_security,
                      definition.forces_row_security, Encode(definition.policies),
                      Encode(definition.query));
  };
  const auto is_same_column = [](const ColumnDefinition& left, const ColumnDefinition& right) {
    return left.name == right.name && left.type == right.type &&
           left.domain_id == right.domain_id && left.is_dropped == right.is_dropped &&
           left.collation == right.collation;
  };
  const auto is_kept = [&](const IndexDefinition& old_index) {
    const auto index = std::ranges::find(table.indexes, old_index.id, &IndexDefinition::id);
    return index == table.indexes.end() ? old_index.builder_id != kInvalidTransactionId
                                        : index->name == old_index.name;
  };
  return get_access(table) == get_access(old) && table.columns.size() >= old.columns.size() &&
         std::equal(old.columns.begin(), old.columns.end(), table.columns.begin(),
                    is_same_column) &&
         std::ranges::all_of(old.indexes, is_kept);
}

// Classifies the objects of one change.
class ChangeProfile {
 public:
  explicit ChangeProfile(ObjectId database_id) : database_id_(database_id) {}

  // Either may be null.
  void AddObject(const CatalogObject* old_object, const CatalogObject* new_object) {
    for (const CatalogObject* object : {old_object, new_object})
      is_global_ |=
          GetIf<RoleDefinition>(object) != nullptr || GetIf<DatabaseDefinition>(object) != nullptr;
    is_empty_ = false;
    const auto* old_table = GetIf<TableDefinition>(old_object);
    const auto* table = GetIf<TableDefinition>(new_object);
    const auto* sequence = GetIf<SequenceDefinition>(new_object);
    if (sequence != nullptr && old_object == nullptr) return AddName(*sequence, sequence->name);
    if (table == nullptr ||
        (old_table == nullptr ? table->IsMaterializedView() : !IsExtensionOf(*table, *old_table))) {
      is_general_ = true;
      return;
    }
    if (old_table == nullptr) AddName(*table, table->name);
    for (const IndexDefinition& index : table->indexes) {
      if (old_table == nullptr ||
          std::ranges::count(old_table->indexes, index.id, &IndexDefinition::id) == 0)
        AddName(*table, index.name);
    }
  }

  bool IsEmpty() const { return is_empty_; }
  bool IsGlobal() const { return is_global_; }

  std::vector<uint64_t> ListReadKeys() const {
    return is_general_ ? std::vector{MakeKey(KeyKind::kAnyChange)}
                       : AddNameKeys(MakeKey(KeyKind::kGeneralChange));
  }

  std::vector<uint64_t> ListWrittenKeys() const {
    if (is_empty_) return {};
    if (is_general_) return {MakeKey(KeyKind::kAnyChange), MakeKey(KeyKind::kGeneralChange)};
    return AddNameKeys(MakeKey(KeyKind::kAnyChange));
  }

 private:
  uint64_t MakeKey(KeyKind kind, ObjectId schema_id = 0, std::string_view name = {}) const {
    const std::string text =
        fmt::format("{} {} {} {}", fmt::underlying(kind), database_id_, schema_id, name);
    return XXH3_64bits(text.data(), text.size());
  }

  void AddName(const OwnedObject& object, std::string_view name) {
    name_keys_.push_back(MakeKey(KeyKind::kRelationName, object.schema_id, name));
  }

  std::vector<uint64_t> AddNameKeys(uint64_t key) const {
    std::vector<uint64_t> keys = name_keys_;
    keys.push_back(key);
    return keys;
  }

  ObjectId database_id_;
  bool is_empty_ = true;
  bool is_global_ = false;
  bool is_general_ = false;
  std::vector<uint64_t> name_keys_;
};

ChangeProfile ProfileUncommittedChange(const Catalog& catalog) {
  ChangeProfile profile(catalog.GetDatabaseId());
  catalog.VisitUncommittedObjects(std::bind_front(&ChangeProfile::AddObject, &profile));
  return profile;
}

}  // namespace

CatalogChange MakeCommittableChange(const Catalog& catalog) {
  CatalogChange change = catalog.GetUncommittedChange();
  if (GetActiveClusterVersion() < 6) return change;
  std::erase_if(change.definitions, [](const auto& entry) { return IsTemporaryId(entry.first); });
  for (auto* ids :
       {&change.dropped_storage_ids, &change.consumed_table_ids, &change.compatible_table_ids})
    std::erase_if(*ids, IsTemporaryId);
  const ChangeProfile profile = ProfileUncommittedChange(catalog);
  if (profile.IsGlobal()) return change;
  change.read_keys = profile.ListReadKeys();
  change.written_keys = profile.ListWrittenKeys();
  return change;
}

bool CanRebase(const Catalog& catalog, const Catalog& newer) {
  if (catalog.GetVersion() == newer.GetVersion()) return true;
  if (LacksTemporaryOwner(catalog, newer) ||
      !RemoveDroppedGrantees(catalog, newer).definitions.empty())
    return false;
  ChangeProfile others(catalog.GetDatabaseId());
  if (!catalog.VisitConcurrentObjects(newer, std::bind_front(&ChangeProfile::AddObject, &others)))
    return false;
  const ChangeProfile own = ProfileUncommittedChange(catalog);
  if (own.IsEmpty()) return true;
  if (newer.GetEncodedSize() + catalog.ComputeUnsharedSize(nullptr) > kMaxCatalogSize) return false;
  std::vector<uint64_t> written_keys = others.ListWrittenKeys();
  std::ranges::sort(written_keys);
  return !own.IsGlobal() && !others.IsGlobal() &&
         std::ranges::none_of(own.ListReadKeys(), [&](uint64_t key) {
           return std::ranges::binary_search(written_keys, key);
         });
}

Result<std::shared_ptr<const Catalog>> RebaseChange(const Catalog& catalog,
                                                    std::shared_ptr<const Catalog> newer) {
  if (!catalog.HasUncommittedChange() && !catalog.HasTemporaryObjects()) return newer;
  if (!CanRebase(catalog, *newer)) return MakeConcurrentSchemaChangeError();
  return catalog.Rebase(*newer);
}

}  // namespace snapshard::sql
