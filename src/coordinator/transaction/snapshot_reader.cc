#include "coordinator/transaction/snapshot_reader.h"

#include "txn/session_protocol.h"

namespace snapshard::coordinator {
namespace {

// How long a silent standby can delay begins.
constexpr std::chrono::milliseconds kRoundTimeout{40};
// A probe has no callers, and may include a connection's handshakes.
constexpr std::chrono::milliseconds kProbeTimeout{500};

}  // namespace

struct SnapshotReader::Round {
  explicit Round(EventLoop& loop) : ended(loop) {}

  void End(std::shared_ptr<const SharedSnapshot> result) {
    snapshot = std::move(result);
    ended.NotifyAll();
  }

  Condition ended;
  std::optional<MemberEpoch> primary_epoch;
  std::optional<MemberEpoch> witness_epoch;
  std::shared_ptr<const SharedSnapshot> snapshot;
};

SnapshotReader::SnapshotReader(NodeEnvironment& environment, PrimaryLink& primary_link,
                               SnapshotCache& snapshots)
    : environment_(environment),
      primary_link_(primary_link),
      snapshots_(snapshots),
      start_round_(environment.loop, TurnPhase::kBatch, [this] { StartRound(); }),
      timeout_timer_(environment.loop.CreateTimer([this] { FailRounds(); })) {}

void SnapshotReader::Probe() {
  if (!is_available_ && !is_primary_reply_pending_ && outstanding_round_ == nullptr) RequestRound();
}

Task<std::shared_ptr<const SharedSnapshot>> SnapshotReader::Read() {
  const std::shared_ptr<Round> round = RequestRound();
  co_await round->ended.Wait();
  co_return round->snapshot;
}

const std::shared_ptr<SnapshotReader::Round>& SnapshotReader::RequestRound() {
  if (next_round_ == nullptr) next_round_ = std::make_shared<Round>(environment_.loop);
  start_round_.Schedule();
  return next_round_;
}

void SnapshotReader::StartRound() {
  if (outstanding_round_ != nullptr || next_round_ == nullptr) return;
  if (is_primary_reply_pending_ || !primary_link_.IsOpen()) return FailRounds();
  if (witness_link_ == nullptr) {
    do {
      witness_.index = (witness_.index + 1) % kMemberCount;
    } while (witness_ == primary_link_.GetPeer());
    witness_link_ = environment_.network.Connect(witness_, Service::kManagerWitness, *this);
  }
  outstanding_round_ = std::exchange(next_round_, nullptr);
  is_primary_reply_pending_ = true;
  primary_link_.Send(session_protocol::Request(
      session_protocol::ReadSnapshot{.known_version = snapshots_.GetLatest().GetVersion()}));
  witness_link_->SendBytes("?");
  timeout_timer_->Start(is_available_ ? kRoundTimeout : kProbeTimeout);
}

void SnapshotReader::HandlePrimaryEpoch(const MemberEpoch& epoch) {
  is_primary_reply_pending_ = false;
  if (outstanding_round_ == nullptr) return;
  outstanding_round_->primary_epoch = epoch;
  CompleteRound();
}

void SnapshotReader::HandleMessage(std::string_view message) {
  const Result<MemberEpoch> epoch = Decode<MemberEpoch>(message);
  if (!epoch.IsOk() || outstanding_round_ == nullptr) return FailRounds();
  outstanding_round_->witness_epoch = *epoch;
  CompleteRound();
}

void SnapshotReader::CompleteRound() {
  const Round& round = *outstanding_round_;
  if (!round.primary_epoch || !round.witness_epoch) return;
  if (round.primary_epoch != round.witness_epoch) return FailRounds();
  is_available_ = true;
  timeout_timer_->Cancel();
  std::exchange(outstanding_round_, nullptr)
      ->End(snapshots_.ShareLatest(environment_.loop.GetTime()));
  start_round_.Schedule();
}

void SnapshotReader::FailRounds() {
  is_available_ = false;
  timeout_timer_->Cancel();
  witness_link_.reset();
  if (outstanding_round_ != nullptr) std::exchange(outstanding_round_, nullptr)->End(nullptr);
  if (next_round_ != nullptr) std::exchange(next_round_, nullptr)->End(nullptr);
}

void SnapshotReader::HandleClose(const Status& /*reason*/) { FailRounds(); }

void SnapshotReader::Reset() {
  is_primary_reply_pending_ = false;
  FailRounds();
}

}  // namespace snapshard::coordinator
