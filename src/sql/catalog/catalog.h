#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/status.h"
#include "sql/catalog/definitions.h"
#include "txn/catalog_image.h"

namespace snapshard::sql {

// PostgreSQL's OIDs, where it fixes them.
inline constexpr ObjectId kSystemSchemaId = 11;
inline constexpr ObjectId kPublicSchemaId = 2200;
inline constexpr ObjectId kInformationSchemaId = 13000;
inline constexpr ObjectId kFirstUserObjectId = 16384;

// std::monostate only occupies its ID: that of a sequence's counter, or of the dropped schema
// "public", which otherwise exists without being stored.
using CatalogObject = std::variant<std::monostate, SchemaDefinition, TableDefinition,
                                   ViewDefinition, SequenceDefinition, RoleDefinition>;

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
  // These require Exists().
  ObjectId GetId() const;
  const std::string& GetName() const;
  const char* GetKindName() const;  // "table", "index", "view" or "sequence".
  // The object that has the schema, the owner and the grants: for an index, its table.
  const OwnedObject& GetOwnedObject() const;
};

// The decoded catalog of one snapshot, possibly with a transaction's uncommitted DDL. A shared
// Catalog is immutable.
// Returned pointers live as long as the Catalog, and are null if there is no such object.
class Catalog {
 public:
  // Shares the definitions that `previous`, which may be null, has in the same encoding.
  static Result<std::shared_ptr<const Catalog>> Decode(const CatalogImage& image,
                                                       const Catalog* previous = nullptr);

  // Applies `change`, and adds it to the uncommitted change. For DDL, on a private copy: it
  // invalidates the pointers to the changed objects. The time depends only on the size of `change`.
  Status Apply(const CatalogChange& change);

  // CatalogImage::version. It identifies the contents only if !HasUncommittedChange().
  SnapshotVersion GetVersion() const { return version_; }
  bool HasUncommittedChange() const;
  // For Transaction::SetCatalogChange(). To roll DDL back to a savepoint, keep the earlier Catalog.
  const CatalogChange& GetUncommittedChange() const { return uncommitted_change_; }

  template <typename Definition>
  const Definition* Find(ObjectId id) const {
    const auto entry = entries_.find(id);
    return entry == entries_.end() ? nullptr : std::get_if<Definition>(&entry->second->object);
  }
  // In order of ID.
  template <typename Definition>
  std::vector<const Definition*> List() const {
    std::vector<const Definition*> definitions;
    for (const auto& [id, entry] : entries_) {
      if (const auto* found = std::get_if<Definition>(&entry->object)) definitions.push_back(found);
    }
    return definitions;
  }

  // Keeps the object `id` alive beyond the Catalog.
  std::shared_ptr<const void> Retain(ObjectId id) const;
  // The result may outlive the Catalog.
  std::shared_ptr<const TableDefinition> GetTable(ObjectId id) const;
  const SchemaDefinition* FindSchema(std::string_view name) const;
  const RoleDefinition* FindRole(std::string_view name) const;
  Relation FindRelation(ObjectId id) const;
  Relation FindRelation(ObjectId schema_id, std::string_view name) const;

  // The views that read the relation `id`, the sequences that it owns, and the tables whose
  // defaults name it, in order of ID.
  template <typename Definition>
  std::vector<const Definition*> ListDependents(ObjectId id) const {
    std::vector<const Definition*> definitions;
    for (auto edge = dependencies_.lower_bound({id, 0});
         edge != dependencies_.end() && edge->first == id; ++edge) {
      if (const auto* found = Find<Definition>(edge->second)) definitions.push_back(found);
    }
    return definitions;
  }

 private:
  struct Entry {
    std::string bytes;
    CatalogObject object;
    std::vector<ObjectId> referenced_ids;  // The objects of which it is a dependent.
  };

  static Result<std::shared_ptr<const Entry>> DecodeEntry(const std::string& bytes);
  // A null `entry` removes the object.
  void SetEntry(ObjectId id, std::shared_ptr<const Entry> entry);
  void UpdateIndexes(ObjectId id, const Entry& entry, bool is_added);

  SnapshotVersion version_ = 0;
  CatalogChange uncommitted_change_;
  std::map<ObjectId, std::shared_ptr<const Entry>> entries_;
  // The views point into `entries_`.
  std::map<std::string_view, const SchemaDefinition*> schemas_;
  std::map<std::string_view, const RoleDefinition*> roles_;
  std::map<std::pair<ObjectId, std::string_view>, Relation> relations_by_name_;
  std::map<ObjectId, Relation> relations_by_id_;
  std::set<std::pair<ObjectId, ObjectId>> dependencies_;  // Referenced object, then dependent.
};

}  // namespace snapshard::sql
