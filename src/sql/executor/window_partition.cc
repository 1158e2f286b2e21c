#include "sql/executor/window_partition.h"

#include <algorithm>

#include "sql/functions/range_bounds.h"

namespace snapshard::sql {
namespace {

// A smaller frame is cheaper to aggregate again than to assemble from partial states.
constexpr size_t kMinMovingFrameRowCount = 16;

// Whether the partial state of an aggregate has a size that is independent of its row count.
bool HasSmallState(const BoundFunction& function) {
  const TypeCategory category = function.result_type.GetCategory();
  return category != TypeCategory::kArray && category != TypeCategory::kUser &&
         function.definition->name != "string_agg";
}

Value MakeCount(size_t count) { return Value::FromInteger(static_cast<int64_t>(count)); }

}  // namespace

Result<std::optional<Value>> WindowEvaluator::Evaluate(const CurrentWindowRow& current) {
  const auto* function = std::get_if<WindowFunction>(&call_.function.definition->implementation);
  if (function == nullptr) return EvaluateAggregate(current);
  ASSIGN_OR_RETURN(Value result, EvaluateFunction(*function, current));
  return result;
}

Result<RowRange> WindowEvaluator::FindFrame(const CurrentWindowRow& current) {
  ASSIGN_OR_RETURN(const size_t begin, FindBound(call_.start, false, current));
  ASSIGN_OR_RETURN(const size_t end, FindBound(call_.end, true, current));
  return RowRange{begin, std::max(begin, end)};
}

Result<size_t> WindowEvaluator::FindBound(const physical::Window::Bound& bound, bool is_end,
                                          const CurrentWindowRow& current) {
  const size_t row_count = partition_.GetRowCount();
  if (bound.kind == FrameBoundKind::kUnboundedPreceding) return size_t{0};
  if (bound.kind == FrameBoundKind::kUnboundedFollowing) return row_count;
  size_t unit = (call_.mode == FrameMode::kRows ? current.index : current.group_index) + is_end;
  if (bound.offset) {
    const Value& offset = current.values[*bound.offset];
    const bool is_range = call_.mode == FrameMode::kRange;
    const std::string_view side = is_end ? "ending" : "starting";
    if (offset.IsNull() && !(is_range && current.values[window_.order[0].position].IsNull())) {
      return MakeError(sql_state::kNullValueNotAllowed, "frame {} offset must not be null", side);
    }
    const int direction = bound.kind == FrameBoundKind::kPreceding ? -1 : 1;
    if (is_range) return FindRangeBound(offset, is_end);
    if (offset.AsInteger() < 0) {
      return MakeError(sql_state::kInvalidPrecedingOrFollowingSize,
                       "frame {} offset must not be negative", side);
    }
    const size_t distance = offset.AsInteger();
    unit = direction < 0 ? unit - std::min(unit, distance) : unit + distance;
  }
  return call_.mode == FrameMode::kRows ? std::min(unit, row_count)
                                        : partition_.GetGroupStart(unit);
}

Result<size_t> WindowEvaluator::FindRangeBound(const Value& limit, bool is_end) {
  const OrderedPosition& key = window_.order[0];
  // The bound only moves forward, so a search from its last index reads few distant rows.
  size_t& group = is_end ? range_end_group_ : range_start_group_;
  const auto is_before_bound = [&](size_t group_index) -> Result<bool> {
    state_.AddWork(1);
    if (group_index == partition_.group_starts.size()) return false;
    ASSIGN_OR_RETURN(const RowView row,
                     partition_.rows.GetRow(partition_.GetGroupStart(group_index)));
    return CompareWithRangeBound(row[key.position], limit, key.order) < (is_end ? 1 : 0);
  };
  // Adding months to a timestamp can move it back by part of a day.
  for (; group > 0; --group) {
    ASSIGN_OR_RETURN(const bool is_before, is_before_bound(group - 1));
    if (is_before) break;
  }
  for (;; ++group) {
    ASSIGN_OR_RETURN(const bool is_before, is_before_bound(group));
    if (!is_before) return partition_.GetGroupStart(group);
  }
}

std::array<RowRange, 3> WindowEvaluator::ApplyExclusion(RowRange frame,
                                                        const CurrentWindowRow& current) const {
  if (call_.exclusion == FrameExclusion::kNone) return {frame};
  const auto clip = [&](size_t begin, size_t end) {
    begin = std::clamp(begin, frame.begin, frame.end);
    return RowRange{begin, std::clamp(end, begin, frame.end)};
  };
  const RowRange self = clip(current.index, current.index + 1);
  const RowRange excluded = call_.exclusion == FrameExclusion::kCurrentRow
                                ? self
                                : clip(partition_.GetGroupStart(current.group_index),
                                       partition_.GetGroupStart(current.group_index + 1));
  return {RowRange{frame.begin, excluded.begin},
          call_.exclusion == FrameExclusion::kTies ? self : RowRange{},
          RowRange{excluded.end, frame.end}};
}

Result<Value> WindowEvaluator::EvaluateFunction(WindowFunction function,
                                                const CurrentWindowRow& current) {
  const auto row_count = static_cast<double>(partition_.GetRowCount());
  const size_t group_start = partition_.GetGroupStart(current.group_index);
  switch (function) {
    case WindowFunction::kRowNumber:
      return MakeCount(current.index + 1);
    case WindowFunction::kRank:
      return MakeCount(group_start + 1);
    case WindowFunction::kDenseRank:
      return MakeCount(current.group_index + 1);
    case WindowFunction::kPercentRank:
      return Value::FromFloat(row_count > 1 ? group_start / (row_count - 1) : 0);
    case WindowFunction::kCumeDist:
      return Value::FromFloat(partition_.GetGroupStart(current.group_index + 1) / row_count);
    case WindowFunction::kNtile:
      return EvaluateNtile(current);
    case WindowFunction::kLag:
      return EvaluateShift(-1, current);
    case WindowFunction::kLead:
      return EvaluateShift(1, current);
    default:
      return EvaluateFrameValue(function, current);
  }
}

Result<Value> WindowEvaluator::EvaluateNtile(const CurrentWindowRow& current) {
  if (bucket_count_.IsNull()) bucket_count_ = current.values[call_.arguments[0]];
  if (bucket_count_.IsNull()) return Value();
  if (bucket_count_.AsInteger() <= 0) {
    return MakeError(sql_state::kInvalidArgumentForNtile,
                     "argument of ntile must be greater than zero");
  }
  const size_t small_size = partition_.GetRowCount() / bucket_count_.AsInteger();
  const size_t large_count = partition_.GetRowCount() % bucket_count_.AsInteger();
  const size_t large_end = large_count * (small_size + 1);
  if (current.index < large_end) return MakeCount(current.index / (small_size + 1) + 1);
  return MakeCount(large_count + (current.index - large_end) / small_size + 1);
}

Result<Value> WindowEvaluator::EvaluateShift(int64_t direction, const CurrentWindowRow& current) {
  const Value offset =
      call_.arguments.size() > 1 ? current.values[call_.arguments[1]] : Value::FromInteger(1);
  if (offset.IsNull()) return Value();
  // An index below 0 wraps around to a large one.
  const size_t index = current.index + static_cast<size_t>(direction * offset.AsInteger());
  if (index < partition_.GetRowCount()) return GetFirstArgument(index);
  return call_.arguments.size() > 2 ? current.values[call_.arguments[2]] : Value();
}

Result<Value> WindowEvaluator::EvaluateFrameValue(WindowFunction function,
                                                  const CurrentWindowRow& current) {
  ASSIGN_OR_RETURN(const RowRange frame, FindFrame(current));
  const std::array<RowRange, 3> parts = ApplyExclusion(frame, current);
  size_t ordinal = function == WindowFunction::kFirstValue ? 1 : 0;
  if (function == WindowFunction::kLastValue) {
    for (const RowRange& part : parts) ordinal += part.end - part.begin;
  } else if (function == WindowFunction::kNthValue) {
    const Value& argument = current.values[call_.arguments[1]];
    if (argument.IsNull()) return Value();
    if (argument.AsInteger() <= 0) {
      return MakeError(sql_state::kInvalidArgumentForNthValue,
                       "argument of nth_value must be greater than zero");
    }
    ordinal = argument.AsInteger();
  }
  for (const RowRange& part : parts) {
    if (ordinal == 0) break;
    if (ordinal <= part.end - part.begin) return GetFirstArgument(part.begin + ordinal - 1);
    ordinal -= part.end - part.begin;
  }
  return Value();
}

Result<Value> WindowEvaluator::GetFirstArgument(size_t row_index) {
  ASSIGN_OR_RETURN(const RowView row, partition_.rows.GetRow(row_index));
  return row[call_.arguments[0]];
}

Status WindowEvaluator::AddRow(size_t row_index, Accumulator& accumulator) {
  state_.AddWork(1);
  ASSIGN_OR_RETURN(const RowView row, partition_.rows.GetRow(row_index));
  if (call_.filter && !row[*call_.filter].IsTrue()) return {};
  return accumulator.Add(GatherValues(row, call_.arguments, arguments_));
}

void WindowEvaluator::RestartAccumulator(size_t row_index) {
  accumulator_ = call_.function.CreateAccumulator(state_.context);
  accumulated_ = {row_index, row_index};
  accumulated_result_.reset();
  suffix_states_.clear();
}

Result<bool> WindowEvaluator::ExtendAccumulator(size_t end) {
  while (accumulated_.end < end) {
    accumulated_result_.reset();
    RETURN_IF_ERROR(AddRow(accumulated_.end++, *accumulator_));
    if (state_.ShouldPause()) break;
  }
  return accumulated_.end >= end;
}

Result<std::optional<Value>> WindowEvaluator::EvaluateAggregate(const CurrentWindowRow& current) {
  ASSIGN_OR_RETURN(const RowRange frame, FindFrame(current));
  if (call_.exclusion != FrameExclusion::kNone) return AggregateWithExclusion(frame, current);
  if (!accumulator_ || frame.begin != accumulated_.begin || frame.end < accumulated_.end) {
    if (accumulator_ && frame.end - frame.begin >= kMinMovingFrameRowCount &&
        HasSmallState(call_.function)) {
      return AggregateMovingFrame(frame);
    }
    RestartAccumulator(frame.begin);
  }
  ASSIGN_OR_RETURN(const bool is_complete, ExtendAccumulator(frame.end));
  if (is_complete && !accumulated_result_) {
    ASSIGN_OR_RETURN(accumulated_result_, accumulator_->GetResult());
  }
  return accumulated_result_;
}

Result<std::optional<Value>> WindowEvaluator::AggregateWithExclusion(
    RowRange frame, const CurrentWindowRow& current) {
  if (!accumulator_) RestartAccumulator(0);
  for (const RowRange& part : ApplyExclusion(frame, current)) {
    accumulated_.end = std::max(accumulated_.end, part.begin);
    ASSIGN_OR_RETURN(const bool is_complete, ExtendAccumulator(part.end));
    if (!is_complete) return std::nullopt;
  }
  ASSIGN_OR_RETURN(Value result, std::exchange(accumulator_, nullptr)->GetResult());
  return result;
}

// The frame is a suffix of the rows before `accumulated_`, followed by `accumulated_`. When it has
// moved past that split, the split moves to its end, so each row is added twice in all.
Result<std::optional<Value>> WindowEvaluator::AggregateMovingFrame(RowRange frame) {
  if (frame.begin >= accumulated_.begin || frame.end < accumulated_.end)
    RestartAccumulator(frame.end);
  const size_t suffix_size = accumulated_.begin - frame.begin;
  while (suffix_states_.size() < suffix_size) {
    const auto suffix = call_.function.CreateAccumulator(state_.context);
    RETURN_IF_ERROR(AddRow(accumulated_.begin - suffix_states_.size() - 1, *suffix));
    if (!suffix_states_.empty()) RETURN_IF_ERROR(suffix->Merge(suffix_states_.back()));
    ReserveValues(suffix_states_, suffix_size, memory_charge_);
    suffix_states_.push_back(suffix->GetPartialState());
    if (state_.ShouldPause()) return std::nullopt;
  }
  ASSIGN_OR_RETURN(const bool is_complete, ExtendAccumulator(frame.end));
  if (!is_complete) return std::nullopt;
  const auto total = call_.function.CreateAccumulator(state_.context);
  RETURN_IF_ERROR(total->Merge(suffix_states_[suffix_size - 1]));
  RETURN_IF_ERROR(total->Merge(accumulator_->GetPartialState()));
  ASSIGN_OR_RETURN(Value result, total->GetResult());
  return result;
}

}  // namespace snapshard::sql
