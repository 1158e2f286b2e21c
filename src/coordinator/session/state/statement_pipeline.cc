#include "coordinator/session/state/statement_pipeline.h"

#include <algorithm>

namespace snapshard {

using State = StatementPipeline::Member::State;

StatementPipeline::Readiness StatementPipeline::GetReadiness(const Member& member) const {
  for (auto earlier = members_.begin(); &*earlier != &member; ++earlier) {
    if (earlier->state == State::kFailed) return Readiness::kSkipped;
    const bool needs_result = member.follows_row_locks && earlier->locks_existing_rows;
    if (earlier->state < (needs_result ? State::kSucceeded : State::kSent))
      return Readiness::kWaiting;
  }
  return Readiness::kReady;
}

bool StatementPipeline::CanStartAtOnce(const Member& member) const {
  return &members_.front() == &member ||
         (member.sequences == nullptr && GetReadiness(member) == Readiness::kReady);
}

Task<Status> StatementPipeline::WaitForStart(Member& member) {
  while (GetReadiness(member) == Readiness::kWaiting) co_await changed_.Wait();
  if (member.sequences != nullptr) co_await member.sequences->WaitForPrefetch();
  if (GetReadiness(member) == Readiness::kSkipped)
    co_return MakeError(sql_state::kInFailedSqlTransaction, "an earlier statement has failed");
  if (member.sequences != nullptr) {
    member.initial_position =
        std::make_unique<sql::SequenceState::Position>(member.sequences->GetPosition());
  }
  co_return Status();
}

void StatementPipeline::SetState(Member& member, State state) {
  member.state = state;
  changed_.NotifyAll();
}

void StatementPipeline::DiscardSuccessors(const Member& member) {
  const auto first = std::find_if(std::next(members_.iterator_to(member)), members_.cend(),
                                  [](const Member& later) { return !!later.initial_position; });
  if (first != members_.cend()) first->sequences->RestorePosition(*first->initial_position);
}

Task<> StatementPipeline::WaitUntilAllHaveEnded() {
  const auto is_running = [](const Member& member) { return member.state < State::kSucceeded; };
  while (std::ranges::any_of(members_, is_running)) co_await changed_.Wait();
}

}  // namespace snapshard
