#include "storage/key_value_store.h"

namespace snapshard {

Status GetWouldBlockStatus() {
  static const Status kStatus = MakeError(sql_state::kObjectInUse, "the read needs disk access");
  return kStatus;
}

Result<std::optional<std::string>> KeyValueStore::Get(Keyspace keyspace, std::string_view key) {
  std::string value;
  ASSIGN_OR_RETURN(const bool is_found, Read(keyspace, key, ReadMode::kBlocking, value));
  if (!is_found) return std::nullopt;
  return value;
}

Status KeyValueStore::WriteSorted(absl::FunctionRef<void(WriteBatch&)> fill) {
  const std::unique_ptr<WriteBatch> batch = CreateBatch();
  fill(*batch);
  return Write(*batch);
}

}  // namespace snapshard
