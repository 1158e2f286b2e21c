// The system tables and functions that describe publications.

#include "sql/catalog/publications.h"
#include "sql/system_catalog/system_tables.h"

namespace snapshard::sql {
namespace {

const Catalog& GetCatalog(const FunctionCall& call) {
  return call.GetHost<SystemCatalogHost>().GetCatalog();
}

Result<std::unique_ptr<RowGenerator>> ListPublishedTables(std::string_view name,
                                                          const FunctionCall& call) {
  const Catalog& catalog = GetCatalog(call);
  const PublicationDefinition* publication = catalog.FindPublication(name);
  if (publication == nullptr)
    return MakeError(sql_state::kUndefinedObject, R"(publication "{}" does not exist)", name);
  Row values;
  for (const TableDefinition* table : catalog.List<TableDefinition>()) {
    if (FindPublishedTable(catalog, *publication, *table) == table)
      values.insert(values.end(), {Value::FromInteger(table->id), Value(), Value()});
  }
  return MakeListGenerator(std::move(values));
}

Value GetIdentityIndex(int64_t table_id, const FunctionCall& call) {
  const auto* table = GetCatalog(call).Find<TableDefinition>(table_id);
  const IndexDefinition* index = table == nullptr ? nullptr : FindIdentityIndex(*table);
  if (index == nullptr) return {};
  const AccessContext& access = call.GetHost<SystemCatalogHost>().GetAccessContext();
  return Value::FromNamedOid(index->id,
                             FormatRelationName(GetCatalog(call), access, {table, index}));
}

bool IsRelationPublishable(int64_t id, const FunctionCall& call) {
  const auto* table = GetCatalog(call).Find<TableDefinition>(id);
  return table != nullptr && IsPublishable(*table);
}

}  // namespace

void WritePublications(RowWriter& writer) {
  for (const PublicationDefinition* publication : writer.GetCatalog().ListPublications()) {
    writer.AddRow({{"oid", publication->id},
                   {"pubname", publication->name},
                   {"pubowner", GetRoleId(writer.GetCatalog(), publication->owner)},
                   {"puballtables", publication->is_for_all_tables},
                   {"pubinsert", (publication->actions & kPublishInsert) != 0},
                   {"pubupdate", (publication->actions & kPublishUpdate) != 0},
                   {"pubdelete", (publication->actions & kPublishDelete) != 0},
                   {"pubtruncate", (publication->actions & kPublishTruncate) != 0},
                   {"pubviaroot", publication->is_via_partition_root}});
  }
}

// A membership has no ID, so its OID is a row number.
std::vector<PublicationMember> ListPublicationMembers(const Catalog& catalog, bool lists_schemas) {
  std::vector<PublicationMember> members;
  ObjectId row_id = kFirstUserObjectId;
  for (const PublicationDefinition* publication : catalog.ListPublications()) {
    for (const ObjectId id : publication->member_ids) {
      if (lists_schemas ? catalog.Find<SchemaDefinition>(id) != nullptr
                        : catalog.Find<TableDefinition>(id) != nullptr)
        members.push_back({row_id++, publication->id, id});
    }
  }
  return members;
}

void WritePublicationSchemas(RowWriter& writer) {
  for (const auto& member : ListPublicationMembers(writer.GetCatalog(), /*lists_schemas=*/true))
    writer.AddRow(
        {{"oid", member.id}, {"pnpubid", member.publication_id}, {"pnnspid", member.object_id}});
}

void WritePublicationTables(RowWriter& writer) {
  for (const auto& member : ListPublicationMembers(writer.GetCatalog(), /*lists_schemas=*/false))
    writer.AddRow(
        {{"oid", member.id}, {"prpubid", member.publication_id}, {"prrelid", member.object_id}});
}

void AddPublicationReaders(FunctionSet& set) {
  using enum TypeId;
  set.AddSetReturning<ListPublishedTables>("pg_get_publication_tables", {kText}, kRecord)
      .SetColumns({{"relid", kOid}, {"attrs", kInt2Vector}, {"qual", kPgNodeTree}});
  set.Add<GetIdentityIndex>("pg_get_replica_identity_index", {kRegclass}, kRegclass);
  set.Add<IsRelationPublishable>("pg_relation_is_publishable", {kRegclass}, kBool);
}

}  // namespace snapshard::sql
