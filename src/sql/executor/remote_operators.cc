// The operators that run a fragment on data nodes.

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "sql/executor/operator_factories.h"
#include "sql/executor/remote_call.h"
#include "sql/executor/row_limits.h"

namespace snapshard::sql {
namespace {

using physical::ApplyKind;

// Whether the execution omits the rows that `sender` reads on `group`. The entries of a global
// index lead to rows of any group, and each group has all rows of a replicated table.
bool IsGroupExcluded(const PhysicalNode& sender, const Route& route, GroupId group,
                     const ExecutionState& state) {
  if (state.coordinator->only_group.value_or(group) == group ||
      route.kind == RouteKind::kAnyReplica || route.kind == RouteKind::kFirstReplica)
    return false;
  const PhysicalNode* leaf = &sender.children.back();
  while (!leaf->children.empty()) leaf = leaf->children.data();
  const auto* scan = std::get_if<physical::Scan>(&leaf->operation);
  return scan == nullptr || scan->index == nullptr || !scan->index->is_global;
}

class RemoteOperator : public NodeOperator<physical::Remote> {
 public:
  using NodeOperator::NodeOperator;

  // Takes one chunk from each group in turn, so that all of them keep working.
  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    if (streams_.empty()) {
      CO_RETURN_IF_ERROR(SendRequests(row_count_hint));
      if (operation_.call.acquires_locks) CO_RETURN_IF_ERROR(co_await ReceiveAll());
    }
    if (!streams_.empty()) {
      GroupStream& stream = streams_[next_stream_];
      if (stream.NeedsChunk()) CO_RETURN_IF_ERROR(co_await stream.ReadChunk(state_));
      while (stream.HasRow() && !batch.IsFull(kBatchRowCount)) {
        CO_RETURN_IF_ERROR(stream.ReadRow(batch.AddRow()));
      }
      if (stream.IsAtEnd()) {
        streams_.erase(streams_.begin() + next_stream_);
      } else if (!stream.HasRow()) {
        ++next_stream_;
      }
      if (next_stream_ == streams_.size()) next_stream_ = 0;
    }
    is_finished_ = streams_.empty();
    co_return {};
  }

 protected:
  Status SendRequests(size_t row_count_hint) {
    const physical::RemoteCall& call = operation_.call;
    RETURN_IF_ERROR(AdmitRowEncoding(state_.parameters));
    // A caller that needs few rows should not wait for a full chunk of each group.
    first_chunk_row_count_ = row_count_hint < kBatchRowCount ? row_count_hint : 0;
    if (call.route.kind == RouteKind::kKeyArray) return SendKeyArrayRequests();
    ASSIGN_OR_RETURN(const GroupRange groups, EvaluateRoute(call.route, state_));
    if (operation_.divides_first_chunk && !state_.coordinator->only_group) {
      // With this margin, few groups need a second chunk if the rows are spread at random.
      const double share =
          static_cast<double>(first_chunk_row_count_) / (groups.end - groups.begin);
      first_chunk_row_count_ = std::min(
          first_chunk_row_count_, static_cast<size_t>(std::ceil(share + 1.5 * std::sqrt(share))));
    }
    for (GroupId group = groups.begin; group < groups.end; ++group) Send(group);
    return {};
  }

  Task<Status> ReceiveAll() {
    FinishRequests(operation_.call, *state_.coordinator);
    return GroupStream::ReceiveAll(streams_, file_, state_);
  }

  std::vector<GroupStream> streams_;

 private:
  Status SendKeyArrayRequests() {
    const Route& route = operation_.call.route;
    ASSIGN_OR_RETURN(std::vector<Row> keys_by_group, PartitionKeyArray(route, state_));
    Value unused_parameter;
    Value& parameter =
        operation_.partitions_key_array ? state_.parameters[(*route.key)->index] : unused_parameter;
    Value whole_array = std::move(parameter);
    for (size_t group = 0; group < keys_by_group.size(); ++group) {
      if (keys_by_group[group].empty()) continue;
      parameter = Value::FromArray(std::move(keys_by_group[group]));
      Send(group);
    }
    parameter = std::move(whole_array);
    return {};
  }

  void Send(GroupId group) {
    const physical::RemoteCall& call = operation_.call;
    if (IsGroupExcluded(node_, call.route, group, state_)) return;
    std::string arguments = EncodeSharedArguments(call, first_chunk_row_count_, state_);
    AddWork(arguments.size());
    streams_.emplace_back(SendRequest(node_, call, group, std::move(arguments), true, state_),
                          IsResultUsed(call.route, group));
  }

  std::unique_ptr<SpillFile> file_;
  size_t first_chunk_row_count_ = 0;
  size_t next_stream_ = 0;
};

// Merges the sorted results of the groups.
class MergingRemoteOperator final : public RemoteOperator {
 public:
  using RemoteOperator::RemoteOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    if (streams_.empty()) {
      CO_RETURN_IF_ERROR(SendRequests(row_count_hint));
      if (operation_.call.acquires_locks) CO_RETURN_IF_ERROR(co_await ReceiveAll());
      heads_.Reset(GetColumnCount());
      heads_.Resize(streams_.size());
      for (size_t index = streams_.size(); index > 0; --index)
        pending_streams_.push_back(index - 1);
    }
    const auto is_after = [this](size_t left, size_t right) {
      const int order =
          CompareRows(heads_.GetRow(left), heads_.GetRow(right), operation_.merge_keys);
      return order != 0 ? order > 0 : left > right;
    };
    while (!batch.IsFull(row_count_hint) && !(heap_.empty() && pending_streams_.empty())) {
      if (pending_streams_.empty()) {
        std::ranges::pop_heap(heap_, is_after);
        batch.MoveRow(heads_.GetRow(heap_.back()));
        pending_streams_.push_back(heap_.back());
        heap_.pop_back();
        continue;
      }
      const size_t index = pending_streams_.back();
      GroupStream& stream = streams_[index];
      if (stream.NeedsChunk()) {
        CO_RETURN_IF_ERROR(co_await stream.ReadChunk(state_));
        // While a group has no row yet, the others must not wait for it to finish.
        if (stream.NeedsChunk()) std::ranges::rotate(pending_streams_, pending_streams_.end() - 1);
        continue;
      }
      pending_streams_.pop_back();
      if (stream.IsAtEnd()) continue;
      CO_RETURN_IF_ERROR(stream.ReadRow(heads_.GetRow(index)));
      heap_.push_back(index);
      std::ranges::push_heap(heap_, is_after);
    }
    is_finished_ = heap_.empty() && pending_streams_.empty();
    co_return {};
  }

 private:
  RowBatch heads_;                       // The first row of each stream.
  std::vector<size_t> heap_;             // The streams that have a head.
  std::vector<size_t> pending_streams_;  // The streams whose head must be read.
};

// Works in rounds: it sends the parameters of a batch of left rows, and joins the results.
class RemoteApplyOperator final : public ReadingOperator<physical::RemoteApply> {
 public:
  using ReadingOperator::ReadingOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    if (operation_.apply.kind == ApplyKind::kEffect) return ProduceEffects(batch);
    return ProduceJoinedRows(batch, row_count_hint);
  }

 private:
  static constexpr size_t kMaxRequestSizeBytes = 256 << 10;
  static constexpr size_t kEffectRowCountPerGroup = 1024;
  static constexpr size_t kMaxEffectRowCount = 16384;
  // The window of writes whose outcomes have not been read. It bridges a group's pauses.
  static constexpr size_t kPendingWriteCountPerGroup = 16;
  static constexpr size_t kPendingWriteSizeBytesPerGroup = 1 << 20;

  struct Request {
    GroupId group = 0;
    std::string arguments;
  };

  // The outcomes are read later, so that the next rounds and the operators above overlap them.
  Task<Status> ProduceEffects(RowBatch& batch) {
    CoordinatorState& coordinator = *state_.coordinator;
    const size_t group_count = coordinator.bucket_map->group_count;
    const size_t row_count = std::min(kMaxEffectRowCount, kEffectRowCountPerGroup * group_count);
    if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch(row_count));
    while (coordinator.pending_writes.size() > kPendingWriteCountPerGroup * group_count ||
           coordinator.pending_write_size_bytes > kPendingWriteSizeBytesPerGroup * group_count) {
      CO_RETURN_IF_ERROR(
          co_await AwaitPendingWrites(state_, coordinator.pending_writes.size() - 1));
    }
    CO_RETURN_IF_ERROR(EncodeRequests(row_count, batch));
    for (Request& request : requests_) {
      const size_t size_bytes = request.arguments.size();
      coordinator.pending_write_size_bytes += size_bytes;
      coordinator.pending_writes.push_back(
          {.stream = Send(request),
           .is_counted = IsResultUsed(operation_.call.route, request.group),
           .sender = &node_,
           .first_row_index = sent_row_count_,
           .size_bytes = size_bytes});
    }
    sent_row_count_ += batch.GetRowCount();
    is_finished_ = input_.IsAtEnd();
    co_return {};
  }

  Task<Status> ProduceJoinedRows(RowBatch& batch, size_t row_count_hint) {
    if (next_left_row_ == left_rows_.GetRowCount()) {
      // Without locks, a caller that returns for more rows gets larger rounds.
      round_row_count_ =
          operation_.call.acquires_locks || operation_.apply.avoids_read_ahead
              ? row_count_hint
              : std::max(row_count_hint, std::min(4 * round_row_count_, kBatchRowCount));
      if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch(round_row_count_));
      CO_RETURN_IF_ERROR(StartRound());
      if (input_.IsAtEnd()) FinishRequests(operation_.call, *state_.coordinator);
      if (operation_.call.acquires_locks) {
        CO_RETURN_IF_ERROR(co_await GroupStream::ReceiveAll(streams_, file_, state_));
      }
    }
    while (next_left_row_ < left_rows_.GetRowCount() && !batch.IsFull(kBatchRowCount)) {
      const GroupRange groups = row_groups_[next_left_row_];
      next_group_ = std::max(next_group_, groups.begin);
      if (next_group_ >= groups.end) {
        FinishLeftRow(groups.begin == groups.end, batch);
        continue;
      }
      GroupStream& stream = streams_[request_indexes_[next_group_]];
      if (stream.NeedsChunk()) {
        CO_RETURN_IF_ERROR(co_await stream.ReadChunk(state_));
      } else if (stream.HasRow() && stream.PeekOrdinal() == next_left_row_) {
        CO_RETURN_IF_ERROR(JoinRightRow(stream, batch));
      } else {
        ++next_group_;
      }
    }
    is_finished_ = next_left_row_ == left_rows_.GetRowCount() && input_.IsAtEnd();
    co_return {};
  }

  Status StartRound() {
    left_rows_.Reset(GetInputColumnCount());
    next_left_row_ = 0;
    streams_.clear();
    file_.reset();
    RETURN_IF_ERROR(EncodeRequests(round_row_count_, left_rows_));
    for (Request& request : requests_) {
      const Route& route = operation_.call.route;
      streams_.emplace_back(Send(request),
                            IsResultUsed(route, request.group) &&
                                !IsGroupExcluded(node_, route, request.group, state_));
    }
    return {};
  }

  // Moves the rows of a round from the input to `rows`, and fills `requests_`.
  Status EncodeRequests(size_t max_row_count, RowBatch& rows) {
    RETURN_IF_ERROR(AdmitRowEncoding(state_.parameters));
    MemoryCharge request_charge;  // Until the streams take it over.
    requests_.clear();
    row_groups_.clear();
    max_row_count = std::min(max_row_count, input_.GetBufferedRowCount());
    const std::optional<Position> key_position = FindRoutingColumn();
    uint64_t ordinal = 0;
    for (bool is_full = false; ordinal < max_row_count && !is_full; ++ordinal) {
      const RowView row = input_.PeekRow(ordinal);
      GroupRange groups;
      if (key_position) {
        groups.begin = GetGroupOfKey(row[*key_position], *state_.coordinator);
        groups.end = groups.begin + 1;
      } else {
        ASSIGN_OR_RETURN(groups, RouteRow(row));
      }
      if (operation_.apply.kind != ApplyKind::kEffect) row_groups_.push_back(groups);
      for (GroupId group = groups.begin; group < groups.end; ++group) {
        RETURN_IF_ERROR(AdmitRowEncoding(row));
        std::string& arguments = GetRequest(group).arguments;
        Encoder encoder(arguments);
        encoder.WriteVarint(ordinal);
        for (const ParameterBinding& binding : operation_.apply.bindings) {
          encoder.Write(row[binding.source]);
        }
        if (arguments.size() < kMaxRequestSizeBytes) continue;
        is_full = true;
        request_charge.AddSize(std::ssize(arguments));
      }
    }
    input_.TakeRows(ordinal, rows);
    return {};
  }

  // Returns the input column that alone decides the group of a row, if there is one.
  std::optional<Position> FindRoutingColumn() const {
    const Route& route = operation_.call.route;
    if (operation_.apply.guard || route.kind != RouteKind::kKey ||
        (*route.key)->kind != ExpressionKind::kParameter) {
      return std::nullopt;
    }
    const auto& bindings = operation_.apply.bindings;
    const auto binding =
        std::ranges::find(bindings, (*route.key)->index, &ParameterBinding::parameter);
    return binding == bindings.end() ? std::nullopt : std::optional(binding->source);
  }

  Result<GroupRange> RouteRow(RowView row) {
    ASSIGN_OR_RETURN(const bool passes_guard, BindParameters(operation_.apply, row, state_));
    return passes_guard ? EvaluateRoute(operation_.call.route, state_) : GroupRange();
  }

  Request& GetRequest(GroupId group) {
    if (group >= request_indexes_.size()) request_indexes_.resize(group + 1);
    uint32_t& index = request_indexes_[group];
    if (index >= requests_.size() || requests_[index].group != group) {
      index = requests_.size();
      requests_.push_back({group, EncodeSharedArguments(operation_.call, 0, state_)});
    }
    return requests_[index];
  }

  std::unique_ptr<ResultStream> Send(Request& request) {
    return SendRequest(node_, operation_.call, request.group, std::move(request.arguments),
                       input_.IsAtEnd(), state_);
  }

  Status JoinRightRow(GroupStream& stream, RowBatch& batch) {
    is_matched_ = true;
    stream.SkipOrdinal();
    right_row_.resize(node_.children[1].columns.size());
    RETURN_IF_ERROR(stream.ReadRow(right_row_));
    const ApplyKind kind = operation_.apply.kind;
    if (kind == ApplyKind::kCollect) collected_rows_.push_back(Value::FromArray(right_row_));
    if (kind == ApplyKind::kInner || kind == ApplyKind::kLeft) {
      const std::span<Value> columns =
          batch.CopyRow(left_rows_.GetRow(next_left_row_)).subspan(GetInputColumnCount());
      std::ranges::move(std::span(right_row_).first(columns.size()), columns.begin());
    }
    return {};
  }

  void FinishLeftRow(bool has_failed_guard, RowBatch& batch) {
    if (operation_.apply.kind == ApplyKind::kCollect) {
      batch.MoveRow(left_rows_.GetRow(next_left_row_)).back() =
          Value::FromArray(std::exchange(collected_rows_, {}));
    } else if (has_failed_guard ||
               physical::YieldsLeftRowAlone(operation_.apply.kind, is_matched_)) {
      batch.MoveRow(left_rows_.GetRow(next_left_row_));
    }
    ++next_left_row_;
    next_group_ = 0;
    is_matched_ = false;
  }

  absl::InlinedVector<Request, 2> requests_;
  absl::InlinedVector<uint32_t, 16> request_indexes_;  // By group. Stale unless it matches.
  uint64_t sent_row_count_ = 0;

  size_t round_row_count_ = 0;
  RowBatch left_rows_;
  std::vector<GroupRange> row_groups_;  // By left row. Empty if the row has failed the guard.
  std::vector<GroupStream> streams_;    // By request.
  std::unique_ptr<SpillFile> file_;
  size_t next_left_row_ = 0;
  GroupId next_group_ = 0;
  bool is_matched_ = false;
  Row right_row_;
  Row collected_rows_;
};

}  // namespace

OperatorPtr MakeOperator(const physical::Remote& operation, OperatorSetup& setup) {
  if (operation.merge_keys.empty()) return std::make_unique<RemoteOperator>(operation, setup);
  return std::make_unique<MergingRemoteOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::RemoteApply& operation, OperatorSetup& setup) {
  return std::make_unique<RemoteApplyOperator>(operation, setup);
}

}  // namespace snapshard::sql
