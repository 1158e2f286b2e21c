#include "datanode/claim_order.h"

#include <algorithm>
#include <bit>

namespace snapshard::datanode {
namespace {

constexpr Duration kMaxProposalDelay = std::chrono::milliseconds(100);

// A timestamp is a tick count and the proposing group, so no two are equal. Ticks follow the wall
// clock, because a claim waits less if the groups' proposals are close to each other.
constexpr Duration kTickDuration = std::chrono::microseconds(8);
constexpr int kGroupBitCount = std::bit_width(kBucketCount - 1U);
constexpr uint64_t kMaxClockTickCount = LockOwner::kFirstClaimPosition >> kGroupBitCount;
constexpr size_t kMaxProposalCount = 4096;

}  // namespace

void ClaimOrder::ProposeTimestamp(LocalTransaction& transaction, GroupId group, Duration delay) {
  const auto clock_tick_count =
      static_cast<uint64_t>((loop_.GetWallTime().time_since_epoch() + delay) / kTickDuration);
  uint64_t tick_count = std::max({clock_tick_count % kMaxClockTickCount, agreed_tick_count_ + 1,
                                  (transaction.timestamp >> kGroupBitCount) + 1});
  // Consecutive values are common if another group's clock is far ahead.
  auto proposed = proposed_tick_counts_.lower_bound(tick_count);
  for (; proposed != proposed_tick_counts_.end() && *proposed == tick_count; ++proposed)
    ++tick_count;
  proposed_tick_counts_.insert(proposed, tick_count);
  // Those of aborted transactions would otherwise stay until the next agreement.
  if (proposed_tick_counts_.size() > kMaxProposalCount)
    RecordAgreement(*proposed_tick_counts_.begin());
  transaction.timestamp = tick_count << kGroupBitCount | group;
  locks_.OrderClaims(transaction.claims, transaction.timestamp);
}

void ClaimOrder::RaiseTimestamp(LocalTransaction& transaction,
                                data_protocol::OrderTimestamp timestamp) {
  transaction.timestamp = std::max(transaction.timestamp, timestamp);
  RecordAgreement(transaction.timestamp >> kGroupBitCount);
  if (transaction.HasProposal()) locks_.OrderClaims(transaction.claims, transaction.timestamp);
}

void ClaimOrder::RecordAgreement(uint64_t tick_count) {
  agreed_tick_count_ = std::max(agreed_tick_count_, tick_count);
  proposed_tick_counts_.erase(proposed_tick_counts_.begin(),
                              proposed_tick_counts_.upper_bound(tick_count));
}

void ClaimOrder::RecordChainAbort(const LocalTransaction& member) {
  // Its lifetime is a few round trips.
  const Duration delay = std::min(loop_.GetTime() - member.start_time, kMaxProposalDelay);
  proposal_resume_time_ = std::max(proposal_resume_time_, loop_.GetTime() + delay);
}

}  // namespace snapshard::datanode
