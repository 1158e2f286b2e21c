// Plants logical damage, with valid block checksums, in the store of a stopped data node.
//
//   edit_store STORE_DIRECTORY EDIT...
//
// The edit TEXT deletes each record whose key contains TEXT. The edit OLD=NEW replaces OLD in each
// value that contains it. Prints the edit once for each record that it has changed.

#include <fmt/core.h>

#include <span>

#include "files/system_file_system.h"
#include "storage/key_range.h"
#include "storage/rocksdb_store.h"

namespace snapshard {
namespace {

bool ApplyEdit(std::string_view edit, std::string_view key, std::string_view value,
               WriteBatch& batch) {
  const size_t separator = edit.find('=');
  const bool deletes = separator == std::string_view::npos;
  const size_t offset = (deletes ? key : value).find(edit.substr(0, separator));
  if (offset == std::string_view::npos) return false;
  if (deletes) {
    batch.Delete(Keyspace::kRows, key);
  } else {
    batch.Put(Keyspace::kRows, key,
              std::string(value).replace(offset, separator, edit.substr(separator + 1)));
  }
  return true;
}

Status EditStore(const Path& directory, std::span<char*> edits) {
  KeyValueStoreFactory factory = CreateRocksDbFactory(GetSystemFileSystem());
  ASSIGN_OR_RETURN(const auto store, factory(directory));
  const std::unique_ptr<WriteBatch> batch = store->CreateBatch();
  RETURN_IF_ERROR(store->Scan(Keyspace::kRows, GetFullRange(), ReadMode::kBlocking,
                              [&](std::string_view key, std::string_view value) {
                                for (const std::string_view edit : edits) {
                                  if (ApplyEdit(edit, key, value, *batch)) fmt::print("{}\n", edit);
                                }
                                return true;
                              }));
  RETURN_IF_ERROR(store->Write(*batch));
  return store->Flush();
}

}  // namespace
}  // namespace snapshard

int main(int argument_count, char** arguments) {
  CHECK_GT(argument_count, 2);
  CHECK_OK(snapshard::EditStore(arguments[1], std::span(arguments, argument_count).subspan(2)));
}
