#pragma once

// Sends the requests of a physical::RemoteCall, and reads their results.

#include <cstdint>
#include <list>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/coordinator_state.h"
#include "sql/executor/spill_file.h"

namespace snapshard::sql {

// The groups in [begin, end).
struct GroupRange {
  GroupId begin = 0;
  GroupId end = 0;
};

// Every key that routes a request must pass through this, which updates `source_groups`.
GroupId GetGroupOfKey(const Value& key, CoordinatorState& coordinator);
// Evaluates `route` for the current parameters. A kKeyArray route gives all groups.
Result<GroupRange> EvaluateRoute(const Route& route, const ExecutionState& state);
// Returns the non-null elements of a kKeyArray route by group.
Result<std::vector<Row>> PartitionKeyArray(const Route& route, const ExecutionState& state);

// Encodes the part of a request's arguments that precedes the rows of a batch.
std::string EncodeSharedArguments(const physical::RemoteCall& call, size_t first_chunk_row_count,
                                  const ExecutionState& state);

// `is_last_request` tells whether `node` sends nothing more to `group`.
std::unique_ptr<ResultStream> SendRequest(const PhysicalNode& node,
                                          const physical::RemoteCall& call, GroupId group,
                                          std::string arguments, bool is_last_request,
                                          ExecutionState& state);

// Follows the last SendRequest() of a run of `call`.
inline void FinishRequests(const physical::RemoteCall& call, CoordinatorState& coordinator) {
  // A deferred step or an insertion step can run several times.
  const ExecutablePlan& plan = *coordinator.plan;
  if (call.is_last && call.acquires_locks && plan.deferred_steps.empty() &&
      plan.insertion_steps.empty())
    coordinator.ReportLastRequest();
}

// Whether the result of `group` is not a copy of another group's result.
inline bool IsResultUsed(const Route& route, GroupId group) {
  return route.kind != RouteKind::kEveryReplica || group == 0;
}

// The result of one request, row by row.
class GroupStream {
 public:
  GroupStream(std::unique_ptr<ResultStream> stream, bool is_used)
      : stream_(std::move(stream)), is_used_(is_used) {}

  bool HasRow() const { return chunk_.row_count > 0; }
  bool IsAtEnd() const { return !HasRow() && !stream_ && spilled_chunks_.empty(); }
  bool NeedsChunk() const { return !HasRow() && !IsAtEnd(); }
  // The new chunk may be empty. Requires: NeedsChunk().
  Task<Status> ReadChunk(ExecutionState& state);

  // These require HasRow(). Only the result of a batch has ordinals.
  uint64_t PeekOrdinal() const { return Decoder(GetRemainingBytes()).ReadVarint(); }
  void SkipOrdinal();
  Status ReadRow(std::span<Value> row);

  // Receives all of `streams`, so that their groups can start the next requests that lock rows.
  // What exceeds one chunk per stream is kept in `file`, which is created on demand.
  static Task<Status> ReceiveAll(std::span<GroupStream> streams, std::unique_ptr<SpillFile>& file,
                                 ExecutionState& state);

 private:
  struct SpilledChunk {
    const SpillFile* file = nullptr;
    SpillFile::Extent extent;
    uint32_t row_count = 0;
  };

  std::string_view GetRemainingBytes() const {
    return std::string_view(chunk_.bytes).substr(offset_);
  }
  Result<ResultChunk> AcceptChunk(Result<ResultChunk> chunk, ExecutionState& state);
  void SetChunk(ResultChunk chunk);

  std::unique_ptr<ResultStream> stream_;  // Null after the last chunk.
  bool is_used_;
  ResultChunk chunk_;  // Its row_count counts the rows after `offset_`.
  size_t offset_ = 0;
  MemoryCharge memory_charge_;
  std::list<SpilledChunk> spilled_chunks_;
};

}  // namespace snapshard::sql
