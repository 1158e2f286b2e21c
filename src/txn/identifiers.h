#pragma once

#include <cstdint>

namespace snapshard {

// Assigned by the manager in increasing order, and never reused.
using TransactionId = uint64_t;
inline constexpr TransactionId kInvalidTransactionId = 0;
inline constexpr TransactionId kFirstTransactionId = 1;

// Counts the manager's deltas. It names a snapshot, and plays no part in visibility.
using SnapshotVersion = uint64_t;

// Orders the commands of a transaction. A command sees the writes of lower commands only.
using CommandId = uint32_t;

// Identifies a catalog object: a table, an index, a sequence.
using ObjectId = uint32_t;

// Identifies the rows of one table or index. Every key starts with it, in 4 big-endian bytes.
// TRUNCATE assigns a new one.
using StorageId = uint32_t;

// Rows hash to buckets, and buckets map to groups.
using BucketId = uint16_t;
inline constexpr BucketId kBucketCount = 4096;
// Each row and index entry is tagged with its bucket, or with one of these.
inline constexpr BucketId kReplicatedBucket = kBucketCount;
inline constexpr BucketId kUnknownBucket = kBucketCount + 1;  // Written in data formats 1 to 3.

enum class TransactionOutcome : uint8_t {
  kInProgress,
  kCommitted,
  kAborted,
  kNotAssigned,
  kForgotten,  // Finished, and older than the outcomes that the manager retains.
};

}  // namespace snapshard
