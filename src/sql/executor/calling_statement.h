#pragma once

#include "txn/transaction.h"

namespace snapshard::sql {

class Catalog;

struct ExecutablePlan;

// Writes that routines have sent, and whose outcomes are still to be read.
class DeferredWrites {
 public:
  virtual ~DeferredWrites() = default;
  // Returns the error of the first write that has failed, also in later calls.
  virtual Task<Status> AwaitOutcomes() = 0;
};

// An execution, as a routine that it calls sees it.
class CallingStatement {
 public:
  // Determines the rows that a query sees.
  struct ReadView {
    CommandId command_id = 0;
    std::shared_ptr<const RetainedSnapshot> snapshot;  // Null for that of the transaction.
    std::shared_ptr<const Catalog> catalog;            // That of the statement. Null within DDL.
  };

  virtual const ExecutablePlan& GetPlan() const = 0;
  virtual ReadView GetReadView() const = 0;
  // As in ExecutionArguments.
  virtual bool IsLastStatement() const = 0;
  virtual bool IsPartOfDdl() const = 0;
  // Whether it may drop the error of the current call, which must then have no effect.
  virtual bool MayDropError() const = 0;
  // The call has failed, and could not undo its effects.
  virtual void PreventErrorDrop() = 0;
  // Whether it has no request left, and only fires AFTER triggers.
  virtual bool HasFinishedRequests() const = 0;
  // Reads the outcomes of all writes that it has sent.
  virtual Task<Status> AwaitWrites() = 0;
  // Those of its AFTER triggers, or null. It awaits them after the last trigger.
  virtual std::unique_ptr<DeferredWrites>& GetTriggerWrites() = 0;

 protected:
  ~CallingStatement() = default;
};

// The other errors concern the transaction, the session or a node, and not the statement.
bool IsStatementError(SqlState code);

enum class RoutineUse : uint8_t {
  kNone,
  // It calls one routine at most once, and itself uses no table and nothing else of the session.
  kSoleCall,
  kOther,
};

RoutineUse GetRoutineUse(const ExecutablePlan& plan);

}  // namespace snapshard::sql
