#include "sql/executor/catalog_bucket_resolver.h"

#include "common/hash_map.h"
#include "sql/catalog/catalog.h"
#include "sql/executor/stored_table.h"
#include "sql/types/comparison.h"
#include "sql/types/key_encoding.h"

namespace snapshard::sql {
namespace {

class CatalogBucketResolver final : public BucketResolver {
 public:
  explicit CatalogBucketResolver(const Catalog& catalog) {
    std::string prefix;
    for (const TableDefinition* definition : catalog.List<TableDefinition>()) {
      const StoredTable table(*definition);
      StartKey(definition->storage_id, prefix);
      storages_[prefix] = {table};
      for (const IndexDefinition& index : table.GetDefinition().indexes) {
        StartKey(index.storage_id, prefix);
        if (!index.is_clustered) storages_[prefix] = {table, &index};
      }
    }
  }

  Result<BucketId> ComputeBucket(KeyValue record, RowLookup read_row) const override {
    const auto storage = storages_.find(std::string(record.key.substr(0, sizeof(StorageId))));
    if (storage == storages_.end()) return kUnknownBucket;
    const auto& [table, index] = storage->second;
    if (index != nullptr && index->is_global) return ComputeGlobalBucket(*index, record.key);
    std::optional<std::string_view> bytes = record.value;
    if (index != nullptr) {
      const auto row_key = Decoder(record.value).Read<Value>();
      ASSIGN_OR_RETURN(bytes, read_row(row_key.AsString()));
    }
    if (!bytes) return kUnknownBucket;
    Row row;
    RETURN_IF_ERROR(table.DecodeDistributionColumn(*bytes, row));
    return table.ComputeBucket(row);
  }

 private:
  struct Storage {
    StoredTable table;
    const IndexDefinition* index = nullptr;  // Null for the rows.
  };

  static Result<BucketId> ComputeGlobalBucket(const IndexDefinition& index, std::string_view key) {
    const std::optional<Value> value =
        DecodeFirstKeyValue(key.substr(sizeof(StorageId)), index.keys.front().order);
    if (value) return GetBucket(*value);
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     R"(index "{0}" has entries of an earlier release: run REINDEX INDEX "{0}")",
                     index.name);
  }

  HashMap<std::string, Storage> storages_;  // By the prefix of their keys.
};

}  // namespace

Result<std::shared_ptr<const BucketResolver>> CreateBucketResolver(const CatalogImage& image) {
  ASSIGN_OR_RETURN(const auto catalog, Catalog::Decode(image));
  return std::make_shared<CatalogBucketResolver>(*catalog);
}

}  // namespace snapshard::sql
