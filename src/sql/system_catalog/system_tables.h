#pragma once

#include <initializer_list>
#include <span>
#include <string_view>

#include "common/query_memory.h"
#include "sql/functions/function_set.h"
#include "sql/system_catalog/system_catalog.h"

namespace snapshard::sql {

// PostgreSQL's OIDs.
inline constexpr ObjectId kTypeTableId = 1247;
inline constexpr ObjectId kRoutineTableId = 1255;
inline constexpr ObjectId kClassTableId = 1259;
inline constexpr ObjectId kDefaultTableId = 2604;
inline constexpr ObjectId kConstraintTableId = 2606;
inline constexpr ObjectId kNamespaceTableId = 2615;
inline constexpr ObjectId kRuleTableId = 2618;
inline constexpr ObjectId kTriggerTableId = 2620;
inline constexpr ObjectId kExtensionTableId = 3079;
inline constexpr ObjectId kPolicyTableId = 3256;
inline constexpr ObjectId kEventTriggerTableId = 3466;
inline constexpr ObjectId kPublicationTableId = 6104;
inline constexpr ObjectId kPublishedRelationTableId = 6106;
inline constexpr ObjectId kPublishedNamespaceTableId = 6237;
inline constexpr ObjectId kHeapMethodId = 2;
inline const std::map<std::string, ObjectId> kIndexMethodIds = {
    {"btree", 403}, {"hash", 405}, {"gin", 2742}, {"brin", 3580}};
inline constexpr ObjectId kArrayInputFunctionId = 750;

inline constexpr PrivilegeMask kAllTablePrivileges = kUsagePrivilege - 1;
inline constexpr PrivilegeMask kAllSequencePrivileges =
    kSelectPrivilege | kUpdatePrivilege | kUsagePrivilege;
inline constexpr PrivilegeMask kAllSchemaPrivileges = kUsagePrivilege | kCreatePrivilege;

// The value of one column, by name.
struct Cell {
  Cell(std::string_view column, Value value) : column(column), value(std::move(value)) {}
  Cell(std::string_view column, std::string_view text) : Cell(column, Value::FromString(text)) {}
  template <std::integral Integer>
  Cell(std::string_view column, Integer number)
      : Cell(column, std::same_as<Integer, bool>
                         ? Value::FromBool(number != 0)
                         : Value::FromInteger(static_cast<int64_t>(number))) {}

  std::string_view column;
  Value value;
};

// Collects the rows of one system table.
class RowWriter {
 public:
  RowWriter(SystemCatalogHost& host, const Catalog& catalog, const SessionSettings& settings,
            std::span<const NamedColumn> columns, const Row& defaults)
      : host_(host),
        catalog_(catalog),
        settings_(settings),
        columns_(columns),
        defaults_(defaults) {}

  SystemCatalogHost& GetHost() const { return host_; }
  const SessionSettings& GetSettings() const { return settings_; }
  const Catalog& GetCatalog() const { return catalog_; }

  // The other columns get their defaults. Requires: the table has each named column.
  void AddRow(std::initializer_list<Cell> cells);
  std::vector<Row> TakeRows() { return std::move(rows_); }

 private:
  SystemCatalogHost& host_;
  const Catalog& catalog_;
  const SessionSettings& settings_;
  std::span<const NamedColumn> columns_;
  const Row& defaults_;
  std::vector<Row> rows_;
  MemoryCharge memory_charge_;
};

struct SystemTable {
  ObjectId id;
  std::string_view name;
  void (*write_rows)(RowWriter& writer);  // Null for a feature that does not exist: no rows.
  // Words of the form name:type or name:type=default. Without a default, an integer is 0, a boolean
  // is false, a name or "char" is empty, and anything else is NULL.
  std::string_view columns;
};

std::span<const SystemTable> GetSystemTables();

// A name that is not in the catalog is the administrator's.
ObjectId GetRoleId(const Catalog& catalog, std::string_view name);
// An aclitem[], which is NULL while an object that a user created has no grants.
Value FormatAccessList(SystemCatalogHost& host, const OwnedObject& object,
                       PrivilegeMask owner_privileges);
// An empty `name` stands for the default collation of `type`.
ObjectId GetCollationId(Type type, std::string_view name = "");
bool IsCollationId(int64_t id);

// A row of pg_attrdef. `id` is unique among those of one Catalog.
struct ColumnDefault {
  ObjectId id;
  const TableDefinition* table;
  ColumnPosition position;
};

// In relation_tables.cc.
std::vector<ColumnDefault> ListColumnDefaults(const Catalog& catalog);
void WriteAttributes(RowWriter& writer);
void WriteClasses(RowWriter& writer);
void WriteConstraints(RowWriter& writer);
void WriteDefaults(RowWriter& writer);
// Only those that an index uses.
void WriteOperatorClasses(RowWriter& writer);
// The OID of the class of the key at `key_index`.
ObjectId GetOperatorClassId(const IndexDefinition& index, size_t key_index);
void WriteDescriptions(RowWriter& writer);
void WriteDistribution(RowWriter& writer);
void WriteIndexes(RowWriter& writer);
void WritePolicies(RowWriter& writer);
void WriteSequences(RowWriter& writer);
// The rows of pg_attribute for `relation`, by position.
std::vector<ColumnDefinition> ListColumns(const Relation& relation);

// In dependency_tables.cc.
void WriteDependencies(RowWriter& writer);
void WriteMaterializedViews(RowWriter& writer);
void WriteRules(RowWriter& writer);

// In cluster_tables.cc.
void WriteAccessMethods(RowWriter& writer);
void WriteCollations(RowWriter& writer);
void WriteDatabases(RowWriter& writer);
void WriteDefaultPrivileges(RowWriter& writer);
void WriteExtensions(RowWriter& writer);
void WriteInitialPrivileges(RowWriter& writer);
void WriteNamespaces(RowWriter& writer);
void WriteRoleMembers(RowWriter& writer);
void WriteRoleSettings(RowWriter& writer);
void WriteRoles(RowWriter& writer);
void WriteTablespaces(RowWriter& writer);

// In publication_catalog.cc. A row of pg_publication_rel, or of pg_publication_namespace.
struct PublicationMember {
  ObjectId id;
  ObjectId publication_id;
  ObjectId object_id;
};
std::vector<PublicationMember> ListPublicationMembers(const Catalog& catalog, bool lists_schemas);

// In routine_catalog.cc.
// The overloads of those functions of extensions whose grants have been changed. pg_dump finds
// these grants in pg_proc.
std::vector<RoutineDefinition> ListExtensionRoutines(SystemCatalogHost& host,
                                                     const Catalog& catalog);
// Resolves the OID of a routine of `catalog`, or of a function of one of its extensions.
std::optional<RoutineDefinition> FindRoutine(SystemCatalogHost& host, const Catalog& catalog,
                                             int64_t id);
void WriteLanguages(RowWriter& writer);
void WriteRoutines(RowWriter& writer);
void WriteEventTriggers(RowWriter& writer);
void WriteTriggers(RowWriter& writer);
void AddRoutineReaders(FunctionSet& set);
// These convert a regproc or a regprocedure, whichever `call` returns.
std::optional<std::string> FormatRoutineReference(int64_t id, const FunctionCall& call);
Result<ObjectId> ParseRoutineReference(std::string_view text, const FunctionCall& call);

// In partition_catalog.cc.
void WriteInheritance(RowWriter& writer);
void WritePartitionedTables(RowWriter& writer);
void AddPartitionReaders(FunctionSet& set);

// In publication_catalog.cc.
void WritePublications(RowWriter& writer);
void WritePublicationSchemas(RowWriter& writer);
void WritePublicationTables(RowWriter& writer);
void AddPublicationReaders(FunctionSet& set);

// In type_tables.cc.
void WriteDomainConstraints(RowWriter& writer);
void WriteEnumLabels(RowWriter& writer);
void WriteTypes(RowWriter& writer);

}  // namespace snapshard::sql
