#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/functional.h"
#include "common/status.h"
#include "rpc/file_system.h"

namespace snapshard {

// Independent key spaces of one store.
enum class Keyspace : uint8_t { kMetadata, kRows, kHistory };

// Changes that are applied atomically. Used by one thread at a time.
class WriteBatch {
 public:
  virtual ~WriteBatch() = default;
  virtual void Put(Keyspace keyspace, std::string_view key, std::string_view value) = 0;
  virtual void Delete(Keyspace keyspace, std::string_view key) = 0;
  virtual void DeleteRange(Keyspace keyspace, std::string_view begin, std::string_view end) = 0;
};

// An ordered map of byte strings without a write-ahead log: after a crash it holds a prefix of the
// written batches that includes every batch written before the last Flush(). Thread-safe; calls
// may block on the disk.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  virtual Result<std::optional<std::string>> Get(Keyspace keyspace, std::string_view key) = 0;
  virtual std::unique_ptr<WriteBatch> CreateBatch() = 0;
  virtual Status Write(WriteBatch& batch) = 0;
  virtual Status Flush() = 0;
  // Flushes, and writes a copy of the store as files in the new directory `directory`.
  virtual Status CreateCheckpoint(const Path& directory) = 0;
  // Atomically and durably replaces the contents by the checkpoint in `directory`, and consumes the
  // directory. Requires: no concurrent call.
  virtual Status InstallCheckpoint(const Path& directory) = 0;
};

// Opens or creates the store in a directory: RocksDB in the binary, a model in the simulator.
using KeyValueStoreFactory = Function<Result<std::unique_ptr<KeyValueStore>>(const Path&)>;

}  // namespace snapshard
