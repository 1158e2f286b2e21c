#include "txn/sequence_operation.h"

#include <algorithm>

namespace snapshard {
namespace {

// Distances are measured in the direction of the increment, modulo 2^64.
struct Direction {
  explicit Direction(const SequenceParameters& parameters)
      : is_ascending(parameters.increment > 0),
        first(is_ascending ? parameters.minimum : parameters.maximum),
        last(is_ascending ? parameters.maximum : parameters.minimum),
        step(GetDistance(0, parameters.increment)) {}

  uint64_t GetDistance(int64_t from, int64_t to) const {
    const uint64_t difference = static_cast<uint64_t>(to) - static_cast<uint64_t>(from);
    return is_ascending ? difference : -difference;
  }
  int64_t AddDistance(int64_t value, uint64_t distance) const {
    return static_cast<int64_t>(static_cast<uint64_t>(value) +
                                (is_ascending ? distance : -distance));
  }

  bool is_ascending;
  int64_t first;
  int64_t last;
  uint64_t step;
};

}  // namespace

SequencePosition SequenceParameters::ClampPosition(SequencePosition position) const {
  if (position.last_value > maximum) return {maximum, increment > 0};
  if (position.last_value < minimum) return {minimum, increment < 0};
  return position;
}

std::optional<SequenceRange> SequenceParameters::GetNextValues(SequencePosition position,
                                                               uint64_t max_count) const {
  if (max_count == 0) return std::nullopt;
  const Direction direction(*this);
  position = ClampPosition(position);
  int64_t value = position.last_value;
  if (position.is_called) {
    const bool is_at_end = direction.GetDistance(value, direction.last) < direction.step;
    if (is_at_end && !is_cyclic) return std::nullopt;
    value = is_at_end ? direction.first : value + increment;
  }
  const uint64_t step_count =
      std::min(max_count - 1, direction.GetDistance(value, direction.last) / direction.step);
  return SequenceRange{value, direction.AddDistance(value, step_count * direction.step)};
}

SequencePosition SequenceParameters::ConvertCounter(uint64_t counter) const {
  const Direction direction(*this);
  const uint64_t step = direction.step;
  const uint64_t next_offset = direction.GetDistance(direction.first, origin) + counter;
  if (counter == 0 || next_offset < step) return {direction.AddDistance(origin, counter), false};
  const uint64_t range = direction.GetDistance(direction.first, direction.last);
  uint64_t offset = next_offset - step;
  if (offset > range)
    offset = is_cyclic ? (offset - range - 1) / step % (range / step + 1) * step : range;
  return {direction.AddDistance(direction.first, offset), true};
}

bool SequenceParameters::IsBehind(SequencePosition position, SequencePosition other) const {
  if (position.last_value == other.last_value) return !position.is_called && other.is_called;
  return (position.last_value < other.last_value) == (increment > 0);
}

SequencePosition SequenceParameters::GetPeakPosition(SequencePosition position) const {
  const SequencePosition peak{position.rewind->peak_value, position.rewind->is_peak_called};
  return IsBehind(position, peak) ? peak : position;
}

bool SequenceOperation::IsBlockedAt(const SequencePosition& position) const {
  return (draw_count > 0 || IsSetval()) && position.reservation_retry_count > 0 &&
         position.reservation_id != ended_reservation_id;
}

bool SequenceOperation::ReservesAt(const SequencePosition& position) const {
  return IsSetval() && position.reservation_retry_count == 0 && new_position &&
         (always_reserves || parameters.IsBehind(*new_position, position));
}

SequencePosition SequenceOperation::ApplyTo(const SequencePosition& position) const {
  if (IsBlockedAt(position)) return position;
  SequencePosition result = position;
  if (draw_count > 0 || IsSetval()) result.reservation_retry_count = 0;
  if (ReservesAt(position)) {
    ++result.reservation_id;
    result.reservation_retry_count = reservation_retry_count;
  } else if (new_position && expected_position.value_or(position) == position) {
    result.last_value = new_position->last_value;
    result.is_called = new_position->is_called;
  } else if (const auto values = parameters.GetNextValues(position, draw_count)) {
    result.last_value = values->last;
    result.is_called = true;
  }
  if (IsSetval() && parameters.IsBehind(result, position)) {
    const bool keeps_peak = position.rewind && position.rewind->xmax > context.xmin;
    const SequencePosition peak = keeps_peak ? parameters.GetPeakPosition(position) : position;
    result.rewind = {context.version, context.xmax, peak.last_value, peak.is_called};
  }
  return result;
}

}  // namespace snapshard
