#include "unit/replication/test_group.h"

#include <algorithm>
#include <utility>

#include "files/whole_file.h"
#include "replication/log_format.h"
#include "runtime/blocking_call.h"
#include "simulation/environment/latent_damage.h"

namespace snapshard::replication {
namespace {

// Makes a checkpoint span several chunks.
constexpr size_t kPaddingSize = 5000;

std::string GetTableFileName(int number) { return fmt::format("{:06}.sst", number); }

// As in real stores, the members' files have equal names and different contents.
std::string BuildTableFile(const GroupHistory& history, uint16_t creator, int number,
                           LogIndex index) {
  const std::string tag =
      fmt::format("{} {} {};", creator, number, number + 1 == history.table_file_count ? index : 0);
  std::string contents;
  while (contents.size() < kTableFileSize) contents += tag;
  contents.resize(kTableFileSize - 16);
  return contents + fmt::format("{:016x}", ComputeChecksum(contents));
}

}  // namespace

Result<std::unique_ptr<simulation::Application>> HashingMember::Open(
    NodeEnvironment& environment, const ReplicationOptions& options, GroupHistory& history) {
  auto member = std::make_unique<HashingMember>(environment, history);
  // A state that is missing or damaged is rebuilt from the group.
  if (const Result<State> state = member->LoadState(environment.data_directory); state.IsOk()) {
    member->state_ = *state;
    member->durable_index_ = state->index;
  }
  ASSIGN_OR_RETURN(member->log_, ReplicatedLog::Open(environment, options, *member));
  return member;
}

HashingMember::HashingMember(NodeEnvironment& environment, GroupHistory& history)
    : environment_(environment), history_(history), worker_(environment.loop.CreateWorker({})) {}

void HashingMember::Apply(LogIndex index, std::string_view payload) {
  CHECK(!is_installing_);
  CHECK_EQ(index, state_.index + 1);
  state_ = {index, ComputeChecksum(payload, state_.hash)};
  if (index == history_.state_hashes.size()) history_.state_hashes.push_back(state_.hash);
  CHECK_EQ(state_.hash, history_.state_hashes.at(index));
}

void HashingMember::HandlePromotion(Term term) {
  CHECK(!std::exchange(is_primary_, true));
  CHECK(log_->GetState() == MemberState::kPrimary);
  CHECK_EQ(std::ranges::count(history_.promoted_terms, term), 0);
  history_.promoted_terms.push_back(term);
}

void HashingMember::HandleDemotion() {
  CHECK(std::exchange(is_primary_, false));
  CHECK(log_->GetState() != MemberState::kPrimary);
}

void HashingMember::RequestFlush() {
  CHECK(!is_installing_);
  RunBlockingCall(
      *worker_, [this, state = state_] { return SaveState(environment_.data_directory, state); },
      [this, index = state_.index](const Status& status) {
        if (!status.IsOk()) return environment_.stop_node(status);
        durable_index_ = index;
      });
}

Status HashingMember::ScrubFiles(uint64_t /*max_bytes_per_second*/) {
  return simulation::CheckLatentDamage(environment_.file_system);
}

void HashingMember::CreateCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done) {
  CHECK(!is_installing_);
  RunBlockingCall(
      *worker_,
      [this, directory, state = state_]() -> Result<LogIndex> {
        RETURN_IF_ERROR(simulation::CheckLatentDamage(environment_.file_system));
        RETURN_IF_ERROR(environment_.file_system.CreateDirectories(directory));
        RETURN_IF_ERROR(
            environment_.file_system.OpenFile(directory / "empty", OpenMode::kCreate).GetStatus());
        RETURN_IF_ERROR(WriteTableFiles(directory, state.index));
        RETURN_IF_ERROR(SaveState(directory, history_.are_checkpoints_outdated ? State() : state));
        return state.index;
      },
      std::move(done));
}

void HashingMember::InstallCheckpoint(const Path& directory, Function<void(Status)> done) {
  CHECK(!is_primary_ && !std::exchange(is_installing_, true));
  install_timer_ =
      environment_.loop.CreateTimer([this, directory, done = std::move(done)]() mutable {
        InstallState(directory, std::move(done));
      });
  install_timer_->Start(history_.install_duration);
}

void HashingMember::InstallState(const Path& directory, Function<void(Status)> done) {
  RunBlockingCall(
      *worker_,
      [this, directory]() -> Result<State> {
        CHECK_OK(environment_.file_system.OpenFile(directory / "empty", OpenMode::kExisting)
                     .GetStatus());
        RETURN_IF_ERROR(CheckTableFiles(directory));
        const State state = *LoadState(directory);
        RETURN_IF_ERROR(SaveState(environment_.data_directory, state));
        RETURN_IF_ERROR(simulation::RemoveLatentDamage(environment_.file_system));
        RETURN_IF_ERROR(environment_.file_system.Remove(directory));
        return state;
      },
      [this, done = std::move(done)](const Result<State>& state) mutable {
        if (state.IsOk()) {
          state_ = *state;
          durable_index_ = state->index;
          ++history_.install_count;
          if (history_.damaged_member == environment_.node_id.index)
            history_.damaged_member.reset();
        }
        is_installing_ = false;
        done(state.GetStatus());
      });
}

Status HashingMember::WriteTableFiles(const Path& directory, LogIndex index) {
  const uint16_t creator = environment_.node_id.index;
  for (int number = 0; number < history_.table_file_count; ++number) {
    std::string contents = BuildTableFile(history_, creator, number, index);
    if (history_.damaged_member == creator && number == history_.table_file_count / 2)
      contents[0] ^= 1;
    RETURN_IF_ERROR(
        ReplaceFile(environment_.file_system, directory / GetTableFileName(number), contents));
  }
  return ReplaceFile(environment_.file_system, directory / "origin",
                     Encode(std::pair(creator, index)));
}

Status HashingMember::VerifyCheckpointFile(FileSystem& file_system, const std::string& name,
                                           const Path& path) const {
  if (!name.ends_with(".sst")) return {};
  ASSIGN_OR_RETURN(const std::string contents, ReadWholeFile(file_system, path));
  const std::string_view body = std::string_view(contents).substr(0, kTableFileSize - 16);
  if (contents.ends_with(fmt::format("{:016x}", ComputeChecksum(body)))) return {};
  return MakeError(sql_state::kDataCorrupted, "{} has an invalid checksum", name);
}

// A fault can damage a file after its verification, but no file may stem from another checkpoint.
Status HashingMember::CheckTableFiles(const Path& directory) {
  FileSystem& file_system = environment_.file_system;
  CHECK_EQ(file_system.ListDirectory(directory)->size(), history_.table_file_count + size_t{3});
  const auto [creator, index] =
      *Decode<std::pair<uint16_t, LogIndex>>(*ReadWholeFile(file_system, directory / "origin"));
  for (int number = 0; number < history_.table_file_count; ++number) {
    const std::string name = GetTableFileName(number);
    RETURN_IF_ERROR(VerifyCheckpointFile(file_system, name, directory / name));
    CHECK(*ReadWholeFile(file_system, directory / name) ==
          BuildTableFile(history_, creator, number, index));
  }
  return {};
}

Status HashingMember::SaveState(const Path& directory, State state) {
  FileSystem& file_system = environment_.file_system;
  const std::string body = Encode(state) + std::string(kPaddingSize, 'x');
  return ReplaceFile(file_system, directory / "hash",
                     Encode(std::pair(ComputeChecksum(body), body)));
}

Result<HashingMember::State> HashingMember::LoadState(const Path& directory) {
  using Contents = std::pair<uint64_t, std::string>;
  ASSIGN_OR_RETURN(const std::string bytes,
                   ReadWholeFile(environment_.file_system, directory / "hash"));
  ASSIGN_OR_RETURN(const Contents contents, Decode<Contents>(bytes));
  if (contents.first != ComputeChecksum(contents.second)) {
    return MakeError(sql_state::kDataCorrupted, "invalid checksum");
  }
  return Decoder(contents.second).Read<State>();
}

TestGroup::TestGroup(const simulation::SimulationOptions& simulation_options,
                     const ReplicationOptions& options)
    : simulation(simulation_options),
      deployment(simulation, options,
                 [this](NodeEnvironment& environment, const ReplicationOptions& member_options) {
                   return HashingMember::Open(environment, member_options, history);
                 }) {
  deployment.AddGroup(NodeRole::kManager, 0);
}

ReplicationOptions TestGroup::GetSmallOptions() {
  return {.initial_segment_size = 1024,
          .max_segment_size = 4096,
          .flush_request_size = 8192,
          .max_retained_size = 64 << 10,
          .max_cache_size = 1024,
          .max_batch_size = 1024};
}

HashingMember* TestGroup::GetMember(uint16_t index) const {
  return deployment.GetApplication<HashingMember>(GetId(index));
}

std::optional<MemberState> TestGroup::GetState(uint16_t index) const {
  return deployment.GetState(GetId(index));
}

std::optional<uint16_t> TestGroup::FindPrimary() const {
  const simulation::SimulatedNode* node = deployment.FindPrimary(GetId(0));
  return node != nullptr ? std::optional(node->GetId().index) : std::nullopt;
}

void TestGroup::Propose(size_t size) {
  for (simulation::SimulatedNode& node : simulation.GetNodes()) {
    if (!node.IsRunning() || node.IsPaused()) continue;
    ReplicatedLog& log = *node.Get<simulation::Application>()->GetLog();
    if (log.GetState() != MemberState::kPrimary) continue;
    log.Propose(Encode(simulation.GetRandom().Generate()) + std::string(size, 'p'));
  }
}

bool TestGroup::Commit(int entry_count, Duration timeout) {
  const LogIndex target_index = GetCommitIndex() + entry_count;
  const Duration deadline = simulation.GetTime() + timeout;
  while (simulation.GetTime() < deadline) {
    Propose();
    if (simulation.RunUntil([&] { return GetCommitIndex() >= target_index; },
                            std::chrono::milliseconds(5))) {
      return true;
    }
  }
  return false;
}

bool TestGroup::WaitUntilConverged(Duration timeout) {
  return simulation.RunUntil(
      [&] {
        for (uint16_t index = 0; index < kMemberCount; ++index) {
          if (GetState(index).value_or(MemberState::kRecovering) == MemberState::kRecovering ||
              GetMember(index)->GetAppliedIndex() < GetCommitIndex()) {
            return false;
          }
        }
        return FindPrimary().has_value();
      },
      timeout);
}

}  // namespace snapshard::replication
