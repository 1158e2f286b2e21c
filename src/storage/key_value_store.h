#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/functional.h"
#include "common/status.h"
#include "files/file_system.h"
#include "txn/shard_access.h"

namespace snapshard {

// Independent key spaces of one store.
enum class Keyspace : uint8_t { kMetadata, kRows, kHistory };
inline constexpr size_t kKeyspaceCount = 3;

enum class ReadMode : uint8_t {
  kBlocking,
  kNonBlocking,  // Fails with an error that IsWouldBlock() accepts rather than wait for the disk.
  kSequential,   // Blocking, and part of a long scan, so it displaces nothing from a cache.
};

// Does not allocate.
Status GetWouldBlockStatus();
inline bool IsWouldBlock(const Status& status) { return status.HasCode(sql_state::kObjectInUse); }

// Receives views that are valid only during the call, and returns whether the scan continues.
using ScanVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

// Changes that survive a crash together or not at all. A concurrent reader may see a part of them,
// but sees those of kHistory before those of kRows. A batch does not write to a range that it has
// deleted. Used by one thread at a time.
class WriteBatch {
 public:
  virtual ~WriteBatch() = default;
  virtual void Put(Keyspace keyspace, std::string_view key, std::string_view value) = 0;
  virtual void Delete(Keyspace keyspace, std::string_view key) = 0;
  virtual void DeleteRange(Keyspace keyspace, std::string_view begin, std::string_view end) = 0;
};

// An ordered map of byte strings without a write-ahead log: after a crash it holds a prefix of the
// written batches that includes every batch written before the last Flush(). Reads are
// thread-safe, and one thread at a time makes the other calls. Calls may block on the disk.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  Result<std::optional<std::string>> Get(Keyspace keyspace, std::string_view key);
  // Returns whether `key` exists, and if so assigns `value`.
  virtual Result<bool> Read(Keyspace keyspace, std::string_view key, ReadMode mode,
                            std::string& value) = 0;
  // Visits the entries of `range`, each as of some moment of the call. An error can follow some
  // visits. `visitor` must not call the store.
  virtual Status Scan(Keyspace keyspace, const KeyRange& range, ReadMode mode,
                      ScanVisitor visitor) = 0;
  // Truncates `range` to about `row_count` entries, and replaces `records` by them, as CacheRecords
  // in ascending order, which may include deletions. Requires: `range` is not empty, row_count > 0.
  virtual Status ReadChunk(Keyspace keyspace, KeyRange& range, ReadMode mode, size_t row_count,
                           std::string& records);
  // Does not block. For monitoring only.
  virtual uint64_t EstimateKeyCount(Keyspace keyspace) = 0;
  static constexpr size_t kEstimationPrefixSize = size_t{512} << 10;
  // Reads that many bytes of `range`, and scales their count by EstimateByteCount().
  virtual Result<uint64_t> EstimateEntryCount(Keyspace keyspace, const KeyRange& range);
  // Returns fewer than `range_count` keys that divide `range` into parts of similar sizes. They
  // need not exist. It reads a bounded number of entries.
  virtual Result<std::vector<std::string>> SampleKeys(Keyspace keyspace, const KeyRange& range,
                                                      size_t range_count);
  // Counts the completed file operations of flushes and compactions, for which a write can wait.
  // Does not block, and is thread-safe even during InstallCheckpoint().
  virtual uint64_t GetBackgroundIoCount() const { return 0; }
  // Returns the bytes of the store's files, or 0 if that is unknown. Thread-safe even during
  // InstallCheckpoint().
  virtual uint64_t GetFileSize() { return 0; }

  virtual std::unique_ptr<WriteBatch> CreateBatch() = 0;
  virtual Status Write(WriteBatch& batch) = 0;
  // Writes the batch that `fill` builds. For megabytes of changes it can be faster than Write().
  // Requires: `fill` deletes no range, and the keys of each keyspace strictly increase.
  virtual Status WriteSorted(absl::FunctionRef<void(WriteBatch&)> fill);
  virtual Status Flush() = 0;
  // Reads from the disk all that the next start or a checkpoint needs, and returns XX001 if a part
  // is damaged or stays unreadable. The store remains usable. Thread-safe even during
  // InstallCheckpoint().
  virtual Status ScrubFiles(uint64_t max_bytes_per_second) = 0;
  Status VerifyChecksums() { return ScrubFiles(UINT64_MAX); }
  // Starts to remove from the files every key and value that was deleted or overwritten before the
  // last Flush(). Any thread may call `done`. Closing or replacing the store drops it.
  virtual void StartErasure(Function<void(Status)> done) = 0;
  // Flushes, and writes a copy of the store as files in the new directory `directory`.
  virtual Status CreateUnverifiedCheckpoint(const Path& directory) = 0;
  // The same after VerifyChecksums(), so it returns XX001 rather than copy damage.
  Status CreateCheckpoint(const Path& directory);
  // Atomically and durably replaces the contents by the checkpoint in `directory`, and consumes the
  // directory. Requires: no concurrent call.
  virtual Status InstallCheckpoint(const Path& directory) = 0;
  // The same without reading the files again, each of which has passed VerifyCheckpointFile().
  virtual Status InstallVerifiedCheckpoint(const Path& directory) {
    return InstallCheckpoint(directory);
  }
  // Returns XX001 if `path` is a damaged copy of a checkpoint's file `name`. Thread-safe even
  // during InstallCheckpoint().
  virtual Status VerifyCheckpointFile(FileSystem& /*file_system*/, const std::string& /*name*/,
                                      const Path& /*path*/) const {
    return {};
  }

 protected:
  // Returns 0 if the size is unknown.
  virtual uint64_t EstimateByteCount(Keyspace /*keyspace*/, const KeyRange& /*range*/) { return 0; }
};

// Opens or creates the store in a directory: RocksDB in the binary, a model in the simulator. A
// store whose start or an earlier read has met damage is opened empty, so that replication
// restores it as after the loss of a disk.
using KeyValueStoreFactory = Function<Result<std::unique_ptr<KeyValueStore>>(const Path&)>;

}  // namespace snapshard
