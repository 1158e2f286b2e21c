#include "manager/sequence_blocks.h"

#include <algorithm>

#include "common/cluster_version.h"

namespace snapshard::manager {
namespace {

// Of the current and the previous tick. A block that no sequence needs is a gap after a failover.
constexpr uint64_t kMinDrawCount = 16;
constexpr uint64_t kMinBlockSize = 32;
constexpr uint64_t kMaxBlockSize = uint64_t{1} << 20;
// A block ends this many of its sizes before the sequence does, so a gap cannot exhaust that.
constexpr uint64_t kMinRemainingBlockCount = 16;

// Returns how many steps lead from `value` to `later_value`. It is negative for an earlier one.
__int128 CountSteps(const SequenceParameters& parameters, int64_t value, int64_t later_value) {
  return (__int128{later_value} - value) / parameters.increment;
}

// Returns the last of `count` values after `value`, or nothing if the sequence ends before it.
std::optional<int64_t> AdvanceValue(const SequenceParameters& parameters, int64_t value,
                                    uint64_t count) {
  const int64_t bound = parameters.increment > 0 ? parameters.maximum : parameters.minimum;
  if (value < parameters.minimum || value > parameters.maximum ||
      CountSteps(parameters, value, bound) < count)
    return std::nullopt;
  return static_cast<int64_t>(value + __int128{parameters.increment} * count);
}

}  // namespace

bool SequenceBlocks::HasBlock(ObjectId counter_id) const {
  const auto entry = runs_.find(counter_id);
  return entry != runs_.end() && entry->second.block;
}

bool SequenceBlocks::ContinuesRun(const SequenceOperation& operation, const Run& run) const {
  return operation.IsPlainDraw() && operation.draw_count <= kMaxBlockSize &&
         operation.parameters == run.parameters &&
         operation.IsValidIn(get_applied_state_().GetImage());
}

SequenceBlocks::EnclosingCommands SequenceBlocks::HandleLoggedOperations(
    std::span<const SequenceOperation> operations) {
  EnclosingCommands commands;
  for (const SequenceOperation& operation : operations) {
    Run& run = runs_[operation.counter_id];
    if (run.block)
      commands.before.last_values.emplace(operation.counter_id, run.block->issued_value);
    const std::optional<int64_t> issued_value =
        run.block ? AdvanceValue(run.parameters, run.block->issued_value, operation.draw_count)
                  : std::nullopt;
    if (!ContinuesRun(operation, run) || (run.block && !issued_value)) {
      run = {operation.parameters, next_step_number_};
      continue;
    }
    ++run.demand.draw_count;
    run.demand.value_count += operation.draw_count;
    if (run.block) {
      run.block->issued_value = *issued_value;
    } else {
      run.logged_draws.push_back({next_step_number_, operation.draw_count});
    }
  }
  for (const SequenceOperation& operation : operations) {
    Run& run = runs_[operation.counter_id];
    if (!run.block) StartBlock(operation.counter_id, run);
    if (!run.block) continue;
    ExtendBlock(run);
    commands.after.last_values[operation.counter_id] = run.block->end_value;
  }
  return commands;
}

void SequenceBlocks::StartBlock(ObjectId counter_id, Run& run) const {
  while (!run.logged_draws.empty() && run.logged_draws.front().step_number <= applied_step_number_)
    run.logged_draws.pop_front();
  const auto position = get_applied_state_().FindSequencePosition(counter_id);
  if (GetActiveClusterVersion() < 6 ||
      run.demand.draw_count + run.previous_demand.draw_count < kMinDrawCount ||
      run.start_step_number > applied_step_number_ || !position || !position->is_called ||
      position->reservation_retry_count > 0)
    return;
  // A draw that turns out to have no effect leaves a gap.
  uint64_t unapplied_count = 0;
  for (const LoggedDraw& draw : run.logged_draws) unapplied_count += draw.value_count;
  const auto issued_value = AdvanceValue(run.parameters, position->last_value, unapplied_count);
  if (!issued_value) return;
  run.block = {*issued_value, *issued_value};
  if (ExtendBlock(run)) {
    run.logged_draws.clear();
  } else {
    run.block.reset();
  }
}

bool SequenceBlocks::ExtendBlock(Run& run) {
  auto& [issued_value, end_value] = *run.block;
  const uint64_t size = std::clamp(run.demand.value_count + run.previous_demand.value_count,
                                   kMinBlockSize, kMaxBlockSize);
  const __int128 remaining_count = CountSteps(run.parameters, issued_value, end_value);
  if (2 * remaining_count >= size) return false;
  if (AdvanceValue(run.parameters, issued_value, kMinRemainingBlockCount * size)) {
    end_value = *AdvanceValue(run.parameters, issued_value, size);
    return true;
  }
  if (remaining_count < 0) end_value = issued_value;
  return remaining_count < 0;
}

std::optional<SequencePosition> SequenceBlocks::DrawValues(const SequenceOperation& operation,
                                                           AssignSequences& extensions) {
  const auto entry = runs_.find(operation.counter_id);
  const auto applied_position = get_applied_state_().FindSequencePosition(operation.counter_id);
  if (entry == runs_.end() || !applied_position) return std::nullopt;
  Run& run = entry->second;
  if (!run.block || !ContinuesRun(operation, run) ||
      CountSteps(run.parameters, run.block->issued_value, applied_position->last_value) <
          operation.draw_count)
    return std::nullopt;
  const SequencePosition position{run.block->issued_value, /*is_called=*/true};
  run.block->issued_value =
      *AdvanceValue(run.parameters, position.last_value, operation.draw_count);
  ++run.demand.draw_count;
  run.demand.value_count += operation.draw_count;
  if (ExtendBlock(run)) extensions.last_values[operation.counter_id] = run.block->end_value;
  return position;
}

AssignSequences SequenceBlocks::Tick() {
  AssignSequences command;
  for (auto entry = runs_.begin(); entry != runs_.end();) {
    auto& [counter_id, run] = *entry;
    const bool is_idle = run.demand.draw_count + run.previous_demand.draw_count == 0;
    run.previous_demand = std::exchange(run.demand, {});
    if (is_idle && run.block) {
      command.last_values[counter_id] = run.block->issued_value;
      run = {run.parameters, next_step_number_};
    }
    const uint64_t last_step_number =
        run.logged_draws.empty() ? run.start_step_number : run.logged_draws.back().step_number;
    entry =
        is_idle && last_step_number <= applied_step_number_ ? runs_.erase(entry) : std::next(entry);
  }
  return command;
}

}  // namespace snapshard::manager
