#pragma once

#include <boost/intrusive/list.hpp>

#include <memory>

#include "runtime/event_loop.h"
#include "sql/catalog/sequence_state.h"

namespace snapshard {

// Orders the statements of a transaction that run before their turn. A group runs a transaction's
// requests in the order in which they were sent, so a statement may start as soon as the previous
// one has sent its last request.
class StatementPipeline {
 public:
  // It is destroyed when the session takes its result, or together with all later members.
  struct Member : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    enum class State : uint8_t { kSending, kSent, kSucceeded, kFailed };

    bool locks_existing_rows = false;
    // It draws sequence values, which must follow those of the earlier holders of such rows.
    bool follows_row_locks = false;
    sql::SequenceState* sequences = nullptr;  // Null unless it uses any.

    State state = State::kSending;
    std::unique_ptr<sql::SequenceState::Position> initial_position;
  };

  explicit StatementPipeline(EventLoop& loop) : changed_(loop) {}

  bool IsEmpty() const { return members_.empty(); }
  void Add(Member& member) { members_.push_back(member); }

  // Whether WaitForStart() has nothing to do.
  bool CanStartAtOnce(const Member& member) const;
  // Fails if an earlier member has.
  Task<Status> WaitForStart(Member& member);
  void SetState(Member& member, Member::State state);
  // Undoes the draws of the members after `member`, which are about to be destroyed.
  void DiscardSuccessors(const Member& member);
  Task<> WaitUntilAllHaveEnded();

 private:
  enum class Readiness : uint8_t { kReady, kWaiting, kSkipped };

  Readiness GetReadiness(const Member& member) const;

  boost::intrusive::list<Member, boost::intrusive::constant_time_size<false>> members_;
  Condition changed_;
};

}  // namespace snapshard
