#include "coordinator/transaction/snapshot_reader.h"

#include <algorithm>

#include "txn/session_protocol.h"

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;

// How long begins wait when no standby answers. It also covers a connection's handshakes.
constexpr Duration kRoundTimeout = 250ms;
// How far a witness may lag behind the primary before the other standby is asked.
constexpr Duration kLateWitnessDelay = 3ms;
// Beyond this many outstanding rounds, further ones are kMinRoundInterval apart. A fixed limit
// alone is used up in a burst, after which begins wait for most of a long round trip.
constexpr size_t kMaxUnpacedRoundCount = 4;
constexpr Duration kMinRoundInterval = 1500us;
constexpr size_t kMaxOutstandingRoundCount = 16;

}  // namespace

struct SnapshotReader::Round {
  explicit Round(EventLoop& loop) : ended(loop) {}

  void End(std::shared_ptr<const SharedSnapshot> result) {
    snapshot = std::move(result);
    ended.NotifyAll();
  }

  uint64_t number = 0;
  TimePoint start_time;
  Condition ended;
  std::shared_ptr<const SharedSnapshot> snapshot;
  std::vector<SequenceOperation> sequence_draws;  // Until it starts.
  std::vector<std::optional<SequencePosition>> sequence_positions;
};

SnapshotReader::SnapshotReader(NodeEnvironment& environment, PrimaryLink& primary_link,
                               SnapshotCache& snapshots)
    : environment_(environment),
      primary_link_(primary_link),
      snapshots_(snapshots),
      start_round_(environment, [this] { StartRound(); }),
      late_witness_timer_(environment.loop.CreateTimer([this] { SwitchWitness(); })),
      timeout_timer_(environment.loop.CreateTimer([this] { FailRounds(); })) {
  for (Witness& witness : witnesses_) witness.reader = this;
}

void SnapshotReader::Probe() {
  if (!is_available_ && outstanding_rounds_.empty()) RequestRound();
}

Task<std::shared_ptr<const SharedSnapshot>> SnapshotReader::Read() {
  const std::shared_ptr<Round> round = RequestRound();
  co_await round->ended.Wait();
  co_return round->snapshot;
}

Task<std::optional<SequencePosition>> SnapshotReader::DrawValues(SequenceOperation operation) {
  const std::shared_ptr<Round> round = RequestRound();
  const size_t index = round->sequence_draws.size();
  if (index == session_protocol::ReadSnapshot::kMaxDrawCount) co_return std::nullopt;
  round->sequence_draws.push_back(operation);
  co_await round->ended.Wait();
  if (round->snapshot == nullptr || index >= round->sequence_positions.size())
    co_return std::nullopt;
  co_return round->sequence_positions[index];
}

const std::shared_ptr<SnapshotReader::Round>& SnapshotReader::RequestRound() {
  if (next_round_ == nullptr) next_round_ = std::make_shared<Round>(environment_.loop);
  start_round_.Schedule();
  return next_round_;
}

void SnapshotReader::StartRound() {
  if (next_round_ == nullptr || outstanding_rounds_.size() >= kMaxOutstandingRoundCount) return;
  const TimePoint now = environment_.loop.GetTime();
  // The next begin or reply tries again.
  if (outstanding_rounds_.size() >= kMaxUnpacedRoundCount &&
      now - outstanding_rounds_.back()->start_time < kMinRoundInterval) {
    return;
  }
  const bool is_primary_late = primary_reply_.round_number < last_failed_round_number_;
  if (is_primary_late || !primary_link_.IsOpen()) return FailRounds();
  if (outstanding_rounds_.empty()) timeout_timer_->Start(kRoundTimeout);
  next_round_->number = ++last_round_number_;
  next_round_->start_time = now;
  outstanding_rounds_.push_back(std::exchange(next_round_, nullptr));
  primary_link_.Send(session_protocol::Request(session_protocol::ReadSnapshot{
      .known_version = snapshots_.GetLatest().GetVersion(),
      .sequence_draws = std::move(outstanding_rounds_.back()->sequence_draws)}));
  primary_index_ = primary_link_.GetPeer().index;
  QueryWitness();
}

uint16_t SnapshotReader::GetOtherWitnessIndex() const {
  const uint16_t index = (witness_index_ + 1) % kMemberCount;
  return index == primary_index_ ? (index + 1) % kMemberCount : index;
}

void SnapshotReader::QueryWitness() {
  // A primary that has stepped down is a standby of the same term, and would confirm itself.
  if (witness_index_ == primary_index_) witness_index_ = GetOtherWitnessIndex();
  Witness& witness = witnesses_[witness_index_];
  if (witness.link == nullptr) {
    witness.link = environment_.network.Connect(
        {.role = NodeRole::kManager, .index = witness_index_}, Service::kManagerWitness, witness);
  }
  witness.unanswered_round_numbers.push_back(last_round_number_);
  witness.link->SendBytes("?");
}

void SnapshotReader::SwitchWitness() {
  witness_index_ = GetOtherWitnessIndex();
  if (!outstanding_rounds_.empty()) QueryWitness();
}

void SnapshotReader::HandlePrimaryEpoch(
    const MemberEpoch& epoch, std::vector<std::optional<SequencePosition>> sequence_positions) {
  primary_reply_ = {primary_reply_.round_number + 1, epoch};
  const auto round =
      std::ranges::find(outstanding_rounds_, primary_reply_.round_number, &Round::number);
  if (round != outstanding_rounds_.end())
    (*round)->sequence_positions = std::move(sequence_positions);
  CompleteRounds();
}

void SnapshotReader::Witness::HandleMessage(std::string_view message) {
  const Result<MemberEpoch> epoch = Decode<MemberEpoch>(message);
  if (!epoch.IsOk() || unanswered_round_numbers.empty()) return reader->HandleWitnessClose(*this);
  reply = {unanswered_round_numbers.front(), *epoch};
  unanswered_round_numbers.pop_front();
  reader->CompleteRounds();
}

void SnapshotReader::Witness::HandleClose(const Status& /*reason*/) {
  reader->HandleWitnessClose(*this);
}

void SnapshotReader::Witness::Disconnect() {
  link.reset();
  unanswered_round_numbers.clear();
}

void SnapshotReader::HandleWitnessClose(Witness& witness) {
  witness.Disconnect();
  if (&witness != &witnesses_[witness_index_]) return;
  if (witnesses_[GetOtherWitnessIndex()].link == nullptr) return FailRounds();
  SwitchWitness();
}

void SnapshotReader::CompleteRounds() {
  if (outstanding_rounds_.empty()) return;
  const MemberReply& witness_reply =
      std::ranges::max_element(witnesses_, {}, [](const Witness& witness) {
        return witness.reply.round_number;
      })->reply;
  const uint64_t answered_number =
      std::min(primary_reply_.round_number, witness_reply.round_number);
  const auto is_next_round_within = [&](uint64_t round_number) {
    return !outstanding_rounds_.empty() && outstanding_rounds_.front()->number <= round_number;
  };
  if (is_next_round_within(answered_number)) {
    if (primary_reply_.epoch != witness_reply.epoch) return FailRounds();
    const auto snapshot = snapshots_.ShareLatest(environment_.loop.GetTime());
    for (; is_next_round_within(answered_number); outstanding_rounds_.pop_front()) {
      outstanding_rounds_.front()->End(snapshot);
    }
    is_available_ = true;
    is_witness_late_ = false;
    late_witness_timer_->Cancel();
    timeout_timer_->Cancel();
    if (!outstanding_rounds_.empty()) timeout_timer_->Start(kRoundTimeout);
    start_round_.Schedule();
  }
  if (is_next_round_within(primary_reply_.round_number) && !std::exchange(is_witness_late_, true)) {
    late_witness_timer_->Start(kLateWitnessDelay);
  }
}

void SnapshotReader::FailRounds() {
  is_available_ = false;
  is_witness_late_ = false;
  last_failed_round_number_ = last_round_number_;
  late_witness_timer_->Cancel();
  timeout_timer_->Cancel();
  if (!outstanding_rounds_.empty()) witness_index_ = GetOtherWitnessIndex();
  for (Witness& witness : witnesses_) witness.Disconnect();
  for (const auto& round : std::exchange(outstanding_rounds_, {})) round->End(nullptr);
  if (next_round_ != nullptr) std::exchange(next_round_, nullptr)->End(nullptr);
}

void SnapshotReader::Reset() {
  primary_reply_.round_number = last_round_number_;  // The old connection's replies are lost.
  FailRounds();
}

}  // namespace snapshard::coordinator
