#pragma once

// The boundary between a data node and the SQL executor. The data node knows keys, values, locks
// and snapshots; the executor knows what the bytes mean.

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"
#include "common/functional.h"
#include "common/status.h"
#include "common/task.h"
#include "txn/identifiers.h"
#include "txn/row_change.h"

namespace snapshard {

// PostgreSQL's row lock modes, weakest first, with its conflict table.
enum class LockMode : uint8_t { kKeyShare, kShare, kNoKeyUpdate, kUpdate };

enum class LockWaitPolicy : uint8_t { kWait, kFail, kSkip };

struct KeyValue {
  std::string_view key;
  std::string_view value;
};

// The keys in [begin, end). Both start with a StorageId.
struct KeyRange {
  std::string begin;
  std::string end;
  bool is_reverse = false;
};

class RowCursor {
 public:
  virtual ~RowCursor() = default;
  // Returns the next rows in key order, at most `max_row_count`, or none at the end of the range.
  // They are valid until the next call.
  virtual Task<Result<std::span<const KeyValue>>> ReadRows(size_t max_row_count) = 0;
};

struct LockedRow {
  // LockWaitPolicy::kSkip met a conflicting holder, in this call or earlier in the request.
  bool is_skipped = false;
  // The row including all of the transaction's own writes, or nothing if the key has no row.
  std::optional<std::string_view> value;
  bool is_written_by_current_command = false;
  bool is_written_by_transaction = false;
  // The RowChange::catalog_index, if the transaction has spilled the row as a published one.
  std::optional<uint32_t> spill_catalog_index;
};

// An entry of an index.
struct BulkRow {
  std::string_view key;
  std::string_view value;
  BucketId bucket = 0;
};

class IncrementAccess;

// One request's access to the rows of a group. Reads see the transaction's snapshot, and its own
// writes of earlier commands. A returned view is valid until the next Read() or Lock(). One call is
// outstanding at a time, including the calls to cursors.
//
// Each write names the bucket of its key, which never changes. Reads see only the buckets that the
// request's map assigns to the group.
class ShardAccess {
 public:
  virtual Task<Result<std::optional<std::string_view>>> Read(std::string_view key) = 0;
  // Announces the Read() of each of `keys`, which may then wait less for the disk. It has no other
  // effect.
  virtual Task<> PrefetchRows(std::span<const std::string_view> /*keys*/) { co_return; }
  // The cursor must not outlive this object.
  virtual std::unique_ptr<RowCursor> OpenCursor(KeyRange range) = 0;
  // Whether a write to any row that a cursor has returned can fail the transaction's commit. A
  // cursor must then cover only the keys that its plan searches.
  virtual bool RecordsReads() const { return false; }
  // Returns fewer than `range_count` keys that divide `range` into parts of similar sizes. They
  // belong to no snapshot, and need not have rows.
  virtual Task<Result<std::vector<std::string>>> SampleKeys(KeyRange /*range*/,
                                                            size_t /*range_count*/) {
    co_return std::vector<std::string>();
  }
  // These enclose the computation of each chunk of a parallel task, and of each batch of an index
  // build. The first may wait for other tasks of the transaction, or for other builds.
  virtual Task<> AcquireScanThread() { co_return; }
  virtual Task<> ReleaseScanThread() { co_return; }

  // Locks `key`, which need not have a row, until the transaction ends, and returns its row.
  // Fails with 40001 if the newest committed version is not visible to the snapshot; with 40001
  // or 40P01 in a deadlock; with 55P03 under kFail or the lock timeout. kKeyShare fails with 40001
  // only if the row was inserted, deleted or written under kUpdate since the snapshot.
  virtual Task<Result<LockedRow>> Lock(std::string_view key, LockMode mode,
                                       LockWaitPolicy policy) = 0;
  // As Lock() in kKeyShare mode, but it keeps no lock, and does not wait for a transaction that has
  // locked an existing row without writing it.
  virtual Task<Result<LockedRow>> ProbeRow(std::string_view key) = 0;
  // Whether Lock() under kSkip would lock `key`. It keeps no lock.
  virtual Task<Result<bool>> ProbeLock(std::string_view key, LockMode mode) = 0;
  // Undoes the current command's Lock() of `key` in `mode`, if that is its strongest lock and the
  // command has not written the row.
  virtual void UndoLock(std::string_view key, LockMode mode) = 0;
  // Locks `key` in kUpdate mode and writes `value`, unless the key has a row in the newest
  // committed state, visible or not, or among the transaction's writes: then it returns false,
  // and may not have locked `key`.
  virtual Task<Result<bool>> Insert(std::string_view key, std::string_view value, BucketId bucket,
                                    RowChange change) = 0;
  // As Insert() of an unpublished row, but it returns nothing instead of waiting for another
  // transaction's lock, and keeps no new lock unless it inserts. Only an online build uses it.
  virtual Task<Result<std::optional<bool>>> TryInsert(std::string_view key, std::string_view value,
                                                      BucketId bucket) {
    CO_ASSIGN_OR_RETURN(const bool is_inserted, co_await Insert(key, value, bucket, {}));
    co_return std::optional(is_inserted);
  }
  // Returns whether Insert() would find a row, and fails where that would. It writes nothing and
  // keeps no lock. Under LockWaitPolicy::kSkip, it returns nothing instead of waiting.
  virtual Task<Result<std::optional<bool>>> ProbeUniqueKey(std::string_view key,
                                                           LockWaitPolicy /*policy*/) {
    CO_ASSIGN_OR_RETURN(const LockedRow row, co_await ProbeRow(key));
    co_return std::optional(row.value.has_value());
  }
  // As TryInsert() for those of `rows` whose keys no transaction has used, at a fraction of its
  // cost. Returns for each row whether it is inserted now, or was already committed with this
  // value. It may leave any row to the caller. Requires: the keys ascend, and are distinct.
  virtual Task<Result<std::vector<bool>>> InsertUnusedKeys(std::span<const BulkRow> rows) {
    co_return std::vector<bool>(rows.size());
  }
  // Buffers a row, or a deletion for std::nullopt. Returns 54000 past the transaction size limit.
  // Requires: the transaction excludes other writers of `key`, by a lock on it or, for a
  // non-unique index entry, on its row.
  virtual Status Write(std::string_view key, std::optional<std::string_view> value, BucketId bucket,
                       RowChange change) = 0;
  // As Write() of a deletion, for an index entry whose writers all lock its row and detect their
  // conflicts there. So no trace of the deletion is kept for old snapshots that miss the entry.
  virtual Status DeleteUnlockedEntry(std::string_view key, BucketId bucket) {
    return Write(key, std::nullopt, bucket, {});
  }
  // Lets the request's later writes have up to kMaxRestoredRowSize bytes each.
  virtual void RaiseRowSizeLimit() {}
  // Returns null unless the request may increment rows (txn/row_increment.h).
  virtual IncrementAccess* FindIncrementAccess() { return nullptr; }

 protected:
  ~ShardAccess() = default;
};

// A part of a fragment's result, in the executor's encoding.
struct ResultChunk {
  std::string bytes;
  uint32_t row_count = 0;           // The rows in `bytes`.
  uint64_t affected_row_count = 0;  // The rows that were inserted, updated or deleted.
  bool is_last = true;
  std::string access_counts;  // For monitoring, in the executor's encoding.

  SNAPSHARD_FIELDS(bytes, row_count, affected_row_count, is_last)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(access_counts))
};

// One execution of a fragment. The data node may resume it on another thread after any co_await,
// so it shares no mutable state with other executions.
class FragmentExecution {
 public:
  virtual ~FragmentExecution() = default;
  // Returns about 64 KiB of the result. Not called again after an error or the last chunk.
  virtual Task<Result<ResultChunk>> ProduceChunk() = 0;
};

class CallFragment;

// The part of a plan that runs on a data node. Immutable.
class Fragment {
 public:
  virtual ~Fragment() = default;
  // Whether it only reads and is expected to read many rows, and so belongs on a scan thread.
  virtual bool IsLargeScan() const = 0;
  // Omits the first `skipped_row_count` rows of the result, which an earlier execution with the
  // same arguments and snapshot has delivered. The fragment and `access` outlive the result;
  // `arguments` is valid only during the call.
  virtual Result<std::unique_ptr<FragmentExecution>> Start(std::string_view arguments,
                                                           uint64_t skipped_row_count,
                                                           ShardAccess& access) const = 0;
  // Returns null unless it is a delegated call (txn/call_access.h), which replaces Start().
  virtual const CallFragment* FindCall() const { return nullptr; }
};

using FragmentDecoder = Function<Result<std::shared_ptr<const Fragment>>(std::string_view)>;

}  // namespace snapshard
