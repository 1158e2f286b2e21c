#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "common/functional.h"
#include "manager/catalog_state.h"
#include "manager/command.h"

namespace snapshard::manager {

// Lets the primary issue the values of a busy sequence without the log. The replicated position of
// such a sequence is the end of a block, and only this object knows the last issued value. A state
// machine without I/O. The caller appends each returned command to the next step, unless it is
// empty.
class SequenceBlocks {
 public:
  // They enclose a batch within one step, so that its operations see the last issued values.
  struct EnclosingCommands {
    AssignSequences before;
    AssignSequences after;
  };

  explicit SequenceBlocks(Function<const CatalogState&() const> get_applied_state)
      : get_applied_state_(std::move(get_applied_state)) {}

  bool HasBlock(ObjectId counter_id) const;
  // For the operations of a batch that joins the next step.
  EnclosingCommands HandleLoggedOperations(std::span<const SequenceOperation> operations);
  // Returns the position before `operation`, or nothing unless it is a draw within an applied
  // block. Adds to `extensions` if that block is running out.
  std::optional<SequencePosition> DrawValues(const SequenceOperation& operation,
                                             AssignSequences& extensions);
  // Called every kTickInterval. Returns the unused values of the sequences that have become idle.
  AssignSequences Tick();

  void RecordProposedStep() { ++next_step_number_; }
  void RecordAppliedStep() { ++applied_step_number_; }

 private:
  struct Block {
    int64_t issued_value = 0;  // Includes the draws of all proposed steps.
    int64_t end_value = 0;     // The position after all proposed steps.
  };

  struct LoggedDraw {
    uint64_t step_number = 0;
    uint64_t value_count = 0;
  };

  struct Demand {
    uint64_t draw_count = 0;
    uint64_t value_count = 0;
  };

  // A run is a series of draws with the same parameters, and without any other operation.
  struct Run {
    SequenceParameters parameters;
    uint64_t start_step_number = 0;       // Of the operation before it.
    std::deque<LoggedDraw> logged_draws;  // Without a block. Includes all that are not applied.
    Demand demand;                        // In this tick.
    Demand previous_demand;
    std::optional<Block> block;
  };

  bool ContinuesRun(const SequenceOperation& operation, const Run& run) const;
  void StartBlock(ObjectId counter_id, Run& run) const;
  // Returns whether `run.block->end_value` has changed.
  static bool ExtendBlock(Run& run);

  Function<const CatalogState&() const> get_applied_state_;
  std::map<ObjectId, Run> runs_;  // By counter ID. Has each sequence with an unapplied command.
  uint64_t next_step_number_ = 1;
  uint64_t applied_step_number_ = 0;
};

}  // namespace snapshard::manager
