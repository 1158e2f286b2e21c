#pragma once

// Runs the statements of a pipeline or of a simple query before their turn, so that they share
// their round trips.
//
// The session still handles every message in order, and finds such a statement's portal already
// started, so results and errors keep their order. Any error rolls the transaction back, and with
// it the statements that were started early.

#include <boost/container/small_vector.hpp>

#include <cstddef>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Collects the current statement and those that follow it, and starts them together.
class EarlyStatements {
 public:
  // `portal` is that of the current statement. It has started, and nothing was read from it.
  EarlyStatements(SessionState& session, Portal& portal);

  bool CanAdd() const { return is_open_ && portals_.size() <= kMaxCount; }
  // Has no effect on `portal` if its plan does not allow an early start, or that fails. Requires:
  // CanAdd().
  void Add(Portal& portal, bool is_last_statement);
  // Called once, after the last Add().
  void StartAll();

 private:
  // Every reply wakes every waiting execution of its transaction, so the cost is quadratic in this.
  static constexpr size_t kMaxCount = 64;

  // Returns false unless `plan` can run beside the collected statements.
  bool AdmitPlan(const PlannedStatement& plan);
  // Returns whether one of the sequences promises increasing values across sessions.
  bool ExpectSequenceValues(const sql::PlanProperties& properties);

  SessionState& session_;
  boost::container::small_vector<Portal*, 8> portals_;
  bool is_open_ = false;
  bool has_locking_plan_ = false;
  bool has_unlocked_read_ = false;
};

}  // namespace snapshard
