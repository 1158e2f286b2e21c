#include "sql/catalog/sequence_state.h"

#include <algorithm>

namespace snapshard::sql {
namespace {

constexpr uint64_t kMaxBlockSize = 16384;
// Keeps the counter, which wraps around, from passing over the end of the range undetected.
constexpr uint64_t kMaxBlockDistance = uint64_t{1} << 40;

// Distances are measured in the direction of the increment, modulo 2^64.
uint64_t GetDistance(const SequenceDefinition& sequence, int64_t from, int64_t to) {
  const uint64_t difference = static_cast<uint64_t>(to) - static_cast<uint64_t>(from);
  return sequence.increment > 0 ? difference : -difference;
}

uint64_t GetStep(const SequenceDefinition& sequence) {
  return GetDistance(sequence, 0, sequence.increment);
}

Result<int64_t> ConvertCounterToValue(const SequenceDefinition& sequence, uint64_t counter) {
  const bool is_ascending = sequence.increment > 0;
  const int64_t first = is_ascending ? sequence.minimum : sequence.maximum;
  const int64_t last = is_ascending ? sequence.maximum : sequence.minimum;
  const uint64_t range = GetDistance(sequence, first, last);
  uint64_t offset = GetDistance(sequence, first, sequence.origin) + counter;
  if (offset > range) {
    if (!sequence.is_cyclic) {
      return MakeError(sql_state::kSequenceGeneratorLimitExceeded,
                       "nextval: reached {} value of sequence \"{}\" ({})",
                       is_ascending ? "maximum" : "minimum", sequence.name, last);
    }
    const uint64_t step = GetStep(sequence);
    offset = (offset - range - 1) / step % (range / step + 1) * step;
  }
  return static_cast<int64_t>(static_cast<uint64_t>(first) + (is_ascending ? offset : -offset));
}

}  // namespace

std::optional<int64_t> GetLastSequenceValue(const SequenceDefinition& sequence, uint64_t counter) {
  const bool is_ascending = sequence.increment > 0;
  const uint64_t next_offset =
      GetDistance(sequence, is_ascending ? sequence.minimum : sequence.maximum, sequence.origin) +
      counter;
  if (counter == 0 || next_offset < GetStep(sequence)) return std::nullopt;
  const Result<int64_t> value = ConvertCounterToValue(sequence, counter - GetStep(sequence));
  // Failed calls can carry the counter past the end.
  return value.IsOk() ? *value : is_ascending ? sequence.maximum : sequence.minimum;
}

Task<Result<std::optional<int64_t>>> SequenceState::ReadLastValue(
    const SequenceDefinition& sequence) {
  CO_ASSIGN_OR_RETURN(const uint64_t counter,
                      co_await service_.AdvanceCounter(sequence.GetCounter(), 0));
  co_return GetLastSequenceValue(sequence, counter);
}

Task<Result<int64_t>> SequenceState::ReadPosition(const SequenceDefinition& sequence) {
  CO_ASSIGN_OR_RETURN(const uint64_t counter,
                      co_await service_.AdvanceCounter(sequence.GetCounter(), 0));
  if (const auto last_value = GetLastSequenceValue(sequence, counter)) co_return *last_value;
  co_return ConvertCounterToValue(sequence, counter);
}

Task<Result<int64_t>> SequenceState::GetNextValue(const SequenceDefinition& sequence) {
  has_drawn_value_ = true;
  const uint64_t step = GetStep(sequence);
  Block block = blocks_[sequence.counter_id];
  if (block.next == block.end || block.step != step) {
    block.counter = sequence.GetCounter();
    block.step = step;
    block.is_cache = sequence.cache_size > 1;
    const uint64_t desired_size = std::max<uint64_t>(
        sequence.cache_size, std::min(block.statement_value_count, kMaxBlockSize));
    const uint64_t amount =
        step * std::max<uint64_t>(1, std::min(desired_size, kMaxBlockDistance / step));
    CO_ASSIGN_OR_RETURN(block.next, co_await service_.AdvanceCounter(block.counter, amount));
    block.end = block.next + amount;
  }
  Result<int64_t> value = ConvertCounterToValue(sequence, block.next);
  if (value.IsOk()) {
    block.next += step;
    ++block.statement_value_count;
    CurrentValues& current = GetMutableCurrentValues();
    current.last_sequence_id = sequence.id;
    current.values[sequence.id] = *value;
  }
  blocks_[sequence.counter_id] = block;
  co_return value;
}

Task<Status> SequenceState::SetValue(const SequenceDefinition& sequence, int64_t value,
                                     bool is_called) {
  if (value < sequence.minimum || value > sequence.maximum) {
    co_return MakeError(sql_state::kNumericValueOutOfRange,
                        "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                        sequence.name, sequence.minimum, sequence.maximum);
  }
  blocks_.erase(sequence.counter_id);
  const uint64_t counter =
      GetDistance(sequence, sequence.origin, value) + (is_called ? GetStep(sequence) : 0);
  CO_RETURN_IF_ERROR(co_await service_.SetCounter(sequence.GetCounter(), counter));
  if (is_called) GetMutableCurrentValues().values[sequence.id] = value;
  co_return Status();
}

std::optional<int64_t> SequenceState::GetCurrentValue(ObjectId sequence_id) const {
  const auto entry = current_values_.values.find(sequence_id);
  if (entry == current_values_.values.end()) return std::nullopt;
  return entry->second;
}

Task<> SequenceState::FinishStatement() {
  has_drawn_value_ = false;
  for (auto [counter_id, block] : std::exchange(blocks_, {})) {
    if (block.next == block.end) continue;
    block.statement_value_count = 0;
    if (block.is_cache) {
      blocks_[counter_id] = block;
      continue;
    }
    // A failure, or another session's use of the counter meanwhile, only leaves a gap.
    std::ignore = co_await service_.SetCounter(block.counter, block.next, block.end);
  }
}

void SequenceState::Discard() {
  blocks_.clear();
  GetMutableCurrentValues() = {};
}

SequenceState::CurrentValues& SequenceState::GetMutableCurrentValues() {
  if (!checkpoint_values_) checkpoint_values_ = current_values_;
  return current_values_;
}

void SequenceState::RewindToCheckpoint() {
  if (checkpoint_values_) current_values_ = *checkpoint_values_;
}

}  // namespace snapshard::sql
