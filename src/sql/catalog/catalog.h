#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/persistent_map.h"
#include "common/status.h"
#include "sql/catalog/definitions.h"
#include "sql/catalog/routine_definition.h"
#include "sql/catalog/stored_settings.h"
#include "txn/catalog_image.h"
#include "txn/temporary_ids.h"

namespace snapshard::sql {

// PostgreSQL's OIDs, where it fixes them.
inline constexpr ObjectId kSystemSchemaId = 11;
inline constexpr ObjectId kPublicSchemaId = 2200;
inline constexpr ObjectId kInformationSchemaId = 13000;
inline constexpr ObjectId kFirstUserObjectId = 16384;

// Each session has its own schema of this name, while it has a temporary table.
inline constexpr std::string_view kTemporarySchemaName = "pg_temp_1";
inline constexpr std::string_view kTemporarySchemaAlias = "pg_temp";

// std::monostate only occupies its ID: that of a sequence's counter, or of the dropped schema
// "public", which otherwise exists without being stored.
using CatalogObject =
    std::variant<std::monostate, SchemaDefinition, TableDefinition, ViewDefinition,
                 SequenceDefinition, RoleDefinition, UserTypeDefinition, DatabaseDefinition,
                 RoutineDefinition, PublicationDefinition>;

inline ObjectId GetPublicSchemaId(ObjectId database_id) {
  return database_id == kDatabaseId ? kPublicSchemaId : database_id + 1;
}

// The stored definition of an object in a created database starts with a tag that names it. Other
// databases have no entry for that object. Roles and databases belong to all databases.
std::string AddDatabaseTag(ObjectId database_id, std::string_view bytes);
// Returns the database of the removed tag, or kDatabaseId if there is none.
ObjectId RemoveDatabaseTag(std::string_view& bytes);

// A system table or view; see virtual_table.h.
struct VirtualTable;

// What a relation name denotes. For an index, `table` is set too; otherwise at most one member is.
struct Relation {
  const TableDefinition* table = nullptr;
  const IndexDefinition* index = nullptr;
  const ViewDefinition* view = nullptr;
  const SequenceDefinition* sequence = nullptr;
  const VirtualTable* virtual_table = nullptr;

  bool Exists() const { return table || view || sequence || virtual_table; }
  bool IsTable() const { return table != nullptr && index == nullptr; }
  bool IsMaterializedView() const { return IsTable() && table->IsMaterializedView(); }
  bool IsWritableTable() const { return IsTable() && !table->IsMaterializedView(); }
  // These require Exists().
  ObjectId GetId() const;
  const std::string& GetName() const;
  const char* GetKindName() const;  // "table", "index", "view" and so on.
  // The object that has the schema, the owner and the grants: for an index, its table.
  const OwnedObject& GetOwnedObject() const;
  // Returns null unless this is a user's table or view that has a column at `position`.
  const std::string* FindColumnName(ColumnPosition position) const;
  std::optional<ColumnPosition> FindColumn(std::string_view name) const;
};

// Calls `visit` on each index, check and foreign key of `table`.
template <typename Table, typename Visitor>
void VisitMembers(Table& table, Visitor visit) {
  for (auto& index : table.indexes) visit(index);
  for (auto& check : table.checks) visit(check);
  for (auto& key : table.foreign_keys) visit(key);
}

// The same, without the indexes that are not constraints.
template <typename Table, typename Visitor>
void VisitConstraints(Table& table, Visitor visit) {
  VisitMembers(table, [&](auto& member) {
    if constexpr (requires { member.constraint; }) {
      if (member.constraint == IndexConstraint::kNone) return;
    }
    visit(member);
  });
}

// How a publication, or a stream of several, sends the changes of a table.
struct PublishedRoute {
  ObjectId target_id = 0;  // The table itself, its parent, or 0 if it is unpublished.
  uint8_t actions = 0;
};

// How a transaction's DDL has affected its logged writes to a table.
struct LoggedWriteState {
  bool is_logged = false;  // The table has been published at some time in the transaction.
  bool is_written = false;
  // These describe what followed a write, since the last truncation.
  bool is_rewritten = false;
  bool has_other_identity = false;
  bool may_lack_identity = false;  // An update or a deletion may have had no replica identity.
  bool is_split = false;           // It is among the `split_table_ids` of an IntermediateCatalog.
  std::set<ColumnPosition> key_positions;  // The columns of its earlier unique indexes.
};

// The decoded catalog of one database in one snapshot, possibly with a transaction's uncommitted
// DDL. A shared Catalog is immutable. A copy takes constant time. Returned pointers live as long as
// the Catalog, and are null if there is no such object.
class Catalog {
 public:
  // Decodes only what differs from `previous`, which may be null, older or newer. The result has
  // its database, or else `database_id`, and no temporary object.
  static Result<std::shared_ptr<const Catalog>> Decode(const CatalogImage& image,
                                                       const Catalog* previous = nullptr,
                                                       ObjectId database_id = kDatabaseId);
  // Returns the committed catalog of another database. It decodes all of its definitions.
  Result<std::shared_ptr<const Catalog>> DecodeDatabase(ObjectId database_id) const {
    return Decode(image_, nullptr, database_id);
  }
  ObjectId GetDatabaseId() const { return database_id_; }

  // Applies `change`, and adds it to the uncommitted change. For DDL, on a private copy: it
  // invalidates the pointers to the changed objects. The time depends only on the size of `change`.
  Status Apply(const CatalogChange& change);

  // CatalogImage::version. It identifies the contents only if !HasUncommittedChange().
  SnapshotVersion GetVersion() const { return image_.version; }
  bool HasUncommittedChange() const;
  // The encoded size of the uncommitted definitions that it does not share with `base`, which may
  // be null.
  size_t ComputeUnsharedSize(const Catalog* base) const;
  // The bytes of all definitions and intermediate catalogs, with an upper bound on their overhead
  // in a message.
  size_t GetEncodedSize() const { return encoded_size_ + intermediate_size_; }
  // Whether the object existed before the uncommitted change, and is not temporary.
  bool IsCommitted(ObjectId id) const { return image_.GetDefinitionVersion(id) != 0; }
  // To roll DDL back to a savepoint, keep the earlier Catalog.
  CatalogChange GetUncommittedChange() const;
  // These three serve change_conflicts.h. A visitor gets an object before and after a change, or
  // null where this database lacks it. None of those objects is temporary.
  using ObjectVisitor = absl::FunctionRef<void(const CatalogObject*, const CatalogObject*)>;
  void VisitUncommittedObjects(ObjectVisitor visit) const;
  // Visits this database's objects that the committed catalog `newer` has changed. Returns false if
  // one of them is also in the uncommitted change, or if a temporary object uses it.
  bool VisitConcurrentObjects(const Catalog& newer, ObjectVisitor visit) const;
  // Returns a copy that has those objects of `newer`, and its version.
  std::shared_ptr<const Catalog> Rebase(const Catalog& newer) const;
  bool HasTemporaryObjects() const { return !temporary_ids_.IsEmpty(); }
  std::vector<ObjectId> ListTemporaryIds() const { return temporary_ids_.ListKeys(); }
  // Returns a copy that has the temporary objects of `source`, outside its uncommitted change.
  // Requires: !HasTemporaryObjects().
  std::shared_ptr<const Catalog> AddTemporaryObjects(const Catalog& source) const;
  // The objects of which the existing object `id` is a dependent.
  const std::vector<ObjectId>& GetReferencedIds(ObjectId id) const {
    return (*entries_.Find(id))->referenced_ids;
  }
  // Like the uncommitted change, it lasts until the next Decode().
  LoggedWriteState GetLoggedWriteState(ObjectId table_id) const {
    return logged_write_states_.FindOrDefault(table_id);
  }
  void SetLoggedWriteState(ObjectId table_id, LoggedWriteState state) {
    logged_write_states_.Set(table_id, std::move(state));
  }
  // The objects whose uncommitted definitions differ from those in `earlier`, of which this catalog
  // is an edited copy.
  std::vector<ObjectId> ListChangesSince(const Catalog& earlier) const {
    return changed_definitions_.ListDifferences(earlier.changed_definitions_);
  }
  // The number of intermediate catalogs up to the last one with `is_split`.
  uint32_t GetSplitIndex() const { return split_index_; }
  // Adds `intermediate`, with the definitions of `earlier`, to the uncommitted change.
  void AddIntermediateCatalog(const Catalog& earlier, IntermediateCatalog intermediate);
  // Keeps the changes since `earlier`, those of a TRUNCATE, out of later intermediate catalogs.
  void OmitFromIntermediateCatalogs(const Catalog& earlier);
  // Returns the change that gives this catalog the roles, owners and grants of `newer`. It omits
  // the objects of the uncommitted change.
  CatalogChange ComputePrivilegeChange(const Catalog& newer) const;

  template <typename Definition>
  const Definition* Find(ObjectId id) const {
    const auto* entry = entries_.Find(id);
    return entry == nullptr ? nullptr : std::get_if<Definition>(&(*entry)->object);
  }
  // In order of ID.
  template <typename Definition>
  std::vector<const Definition*> List() const {
    std::vector<const Definition*> definitions;
    entries_.VisitAll([&](ObjectId, const auto& entry) {
      if (const auto* found = std::get_if<Definition>(&entry->object)) definitions.push_back(found);
    });
    return definitions;
  }

  // Keeps the object `id` alive beyond the Catalog.
  std::shared_ptr<const void> Retain(ObjectId id) const;
  // The result may outlive the Catalog.
  std::shared_ptr<const TableDefinition> GetTable(ObjectId id) const;
  const SchemaDefinition* FindSchema(std::string_view name) const;
  const RoleDefinition* FindRole(std::string_view name) const;
  const PublicationDefinition* FindPublication(std::string_view name) const;
  std::vector<const PublicationDefinition*> ListPublications() const;
  const UserTypeDefinition* FindType(ObjectId schema_id, std::string_view name) const;
  // Those of all schemas.
  std::vector<const RoutineDefinition*> ListRoutines(std::string_view name) const;
  Relation FindRelation(ObjectId id) const;
  Relation FindRelation(ObjectId schema_id, std::string_view name) const;

  // The views that read the relation `id`, the sequences that it owns, and the tables whose
  // defaults name it, or the objects that use the type `id`, in order of ID.
  template <typename Definition>
  std::vector<const Definition*> ListDependents(ObjectId id) const {
    std::vector<const Definition*> definitions;
    dependencies_.VisitRange({id, 0}, {id, ~ObjectId{0}}, [&](const auto& edge, std::monostate) {
      if (const auto* found = Find<Definition>(edge.second)) definitions.push_back(found);
    });
    return definitions;
  }
  // The tables of which an index or a constraint has a `builder_id`, in order of ID.
  std::vector<const TableDefinition*> ListTablesWithBuilds() const;
  // Whether a table or an index has its rows in that storage.
  bool IsStorageUsed(StorageId id) const { return used_storage_ids_.Find(id) != nullptr; }
  std::vector<ObjectId> ListIndexesToRebuild() const { return rebuild_index_ids_.ListKeys(); }
  // The views that are text, or have an unresolved literal.
  std::vector<ObjectId> ListUnresolvedViews() const { return unresolved_view_ids_.ListKeys(); }

 private:
  struct Entry {
    CatalogObject object;
    std::vector<ObjectId> referenced_ids;  // The objects of which it is a dependent.
    size_t encoded_size = 0;
  };

  // Requires: there is no object `id`.
  Status AddEntry(ObjectId id, std::string_view bytes);
  void RemoveEntry(ObjectId id);
  // The part of GetEncodedSize() for the object `id`, of any database. 0 if there is none.
  size_t GetDefinitionSize(ObjectId id) const;
  void UpdateIndexes(ObjectId id, const Entry& entry, bool is_added);
  // Requires: the object `id` has its committed definition.
  void RecordCommittedPartitions(ObjectId id);

  CatalogImage image_;
  ObjectId database_id_ = kDatabaseId;
  // The uncommitted change.
  PersistentMap<ObjectId, std::shared_ptr<const std::optional<std::string>>> changed_definitions_;
  // What those definitions replace. It is null for a new object.
  PersistentMap<ObjectId, std::shared_ptr<const Entry>> committed_entries_;
  PersistentSet<StorageId> dropped_storage_ids_;
  PersistentSet<ObjectId> consumed_table_ids_;
  PersistentSet<ObjectId> compatible_table_ids_;
  // The committed parent of each partition of a changed table. It remains after DETACH PARTITION.
  PersistentMap<ObjectId, ObjectId> committed_parent_ids_;
  PersistentSet<std::pair<ObjectId, ObjectId>> stored_partition_ids_;  // Parent, then partition.
  PersistentMap<ObjectId, LoggedWriteState> logged_write_states_;
  PersistentMap<uint32_t, std::shared_ptr<const IntermediateCatalog>> intermediate_catalogs_;
  uint32_t intermediate_count_ = 0;
  uint32_t split_index_ = 0;
  size_t intermediate_size_ = 0;
  // Those that the next intermediate catalog need not repeat.
  decltype(changed_definitions_) intermediate_definitions_;

  PersistentMap<ObjectId, std::shared_ptr<const Entry>> entries_;  // Omits other databases.
  size_t encoded_size_ = 0;
  // The views and pointers point into `entries_`.
  PersistentMap<std::string_view, const SchemaDefinition*> schemas_;
  PersistentMap<std::string_view, const RoleDefinition*> roles_;
  PersistentMap<std::string_view, const PublicationDefinition*> publications_;
  PersistentMap<std::pair<ObjectId, std::string_view>, Relation> relations_by_name_;
  PersistentMap<std::pair<ObjectId, std::string_view>, const UserTypeDefinition*> types_;
  PersistentMap<ObjectId, Relation> relations_by_id_;
  PersistentMap<std::pair<std::string_view, ObjectId>, const RoutineDefinition*> routines_;
  PersistentSet<std::pair<ObjectId, ObjectId>> dependencies_;  // Referenced object, then dependent.
  PersistentSet<StorageId> used_storage_ids_;
  PersistentSet<ObjectId> temporary_ids_;
  PersistentSet<ObjectId> building_table_ids_;
  PersistentSet<ObjectId> rebuild_index_ids_;
  PersistentSet<ObjectId> unresolved_view_ids_;
};

std::vector<const OwnedObject*> ListOwnedObjects(const Catalog& catalog);

}  // namespace snapshard::sql
