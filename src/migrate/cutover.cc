// The commands that change which side accepts writes.

#include <fmt/ranges.h>

#include "migrate/change_stream.h"
#include "migrate/commands.h"
#include "migrate/reverse_stream.h"
#include "migrate/schema.h"
#include "migrate/source_objects.h"
#include "migrate/write_fence.h"

namespace snapshard::migrate {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// Writes are paused once a round of catching up is this short. After some rounds, half of --timeout
// suffices.
constexpr Seconds kShortRoundDuration{0.5};
constexpr int kRoundCountForShortPause = 10;
constexpr int kMaxRoundCount = 30;
// Of consecutive rounds that each take longer: the stream is then slower than its source.
constexpr int kMaxGrowthCount = 3;
constexpr Seconds kReverseRoundTimeout{120};

// Repeats `drain`, which reaches the other side's current position, until that is quick.
Status CatchUp(Seconds timeout, const std::function<Status()>& drain) {
  Seconds previous_duration = Seconds::max();
  int growth_count = 0;
  for (int round_count = 1;; ++round_count) {
    const Clock::time_point start_time = Clock::now();
    RETURN_IF_ERROR(drain());
    const Seconds duration = Clock::now() - start_time;
    if (duration <= (round_count < kRoundCountForShortPause ? kShortRoundDuration : timeout / 2))
      return {};
    growth_count = duration > std::max(std::exchange(previous_duration, duration), timeout / 2)
                       ? growth_count + 1
                       : 0;
    if (round_count < kMaxRoundCount && growth_count < kMaxGrowthCount) continue;
    return MakeError(
        sql_state::kQueryCanceled,
        "the stream stays {:.1f} s behind, which is over half of --timeout: reduce the load",
        duration.count());
  }
}

Result<std::vector<std::string>> ListSequences(Connection& connection) {
  ASSIGN_OR_RETURN(const Rows rows,
                   connection.ReadRows(fmt::format(
                       "SELECT {} FROM pg_class c, pg_namespace n WHERE relkind = 'S' AND {}",
                       kRelationName, kIsUserRelation)));
  std::vector<std::string> names;
  names.reserve(rows.size());
  for (const auto& row : rows) names.push_back(row[0]);
  return names;
}

Status CopySequences(std::span<const std::string> names, Connection& from, Connection& to) {
  constexpr size_t kSequencesPerQuery = 100;
  while (!names.empty()) {
    std::vector<std::string> queries;
    for (const std::string& name : names.first(std::min(names.size(), kSequencesPerQuery)))
      queries.push_back(
          fmt::format("SELECT {}::text, last_value, is_called FROM {}", QuoteLiteral(name), name));
    names = names.subspan(queries.size());
    ASSIGN_OR_RETURN(const Rows rows,
                     from.ReadRows(fmt::to_string(fmt::join(queries, " UNION ALL "))));
    std::string script;
    for (const auto& row : rows)
      script += fmt::format("SELECT setval({}, '{}', '{}');", QuoteLiteral(row[0]), row[1], row[2]);
    RETURN_IF_ERROR(to.Execute(script));
  }
  return {};
}

Status DrainForwardStream(Migration& migration, ChangeStream& stream) {
  ASSIGN_OR_RETURN(const Lsn position, ReadSourcePosition(migration.source));
  return stream.ApplyUntil(position);
}

// Everything from the start of the pause until before the commit that ends it.
Status PrepareSwitch(Migration& migration, ChangeStream& stream,
                     const std::vector<std::string>& sequences, Seconds timeout) {
  RETURN_IF_ERROR(FenceSource(migration, timeout));
  RETURN_IF_ERROR(DrainForwardStream(migration, stream));
  RETURN_IF_ERROR(CopySequences(sequences, migration.source, migration.target));
  RETURN_IF_ERROR(CreateReverseSlot(migration));
  RETURN_IF_ERROR(migration.target.Execute(
      fmt::format("BEGIN; {}{}", kUnfenceTargetScript,
                  MakeIdentityScript(migration.tables, /*is_always=*/true))));
  return migration.UpdateState(migration.target, fmt::format("phase = '{}'", phase::kCutOver));
}

Status SwitchToTarget(Migration& migration, Seconds timeout) {
  RETURN_IF_ERROR(UnfenceSource(migration.source));  // After an interrupted attempt.
  RETURN_IF_ERROR(CheckNoDdl(migration.source));
  RETURN_IF_ERROR(migration.LoadTables());
  ASSIGN_OR_RETURN(const std::vector<std::string> sequences, ListSequences(migration.source));
  RETURN_IF_ERROR(PrepareReverseStream(migration));
  ASSIGN_OR_RETURN(const auto stream, ChangeStream::Start(migration));
  RETURN_IF_ERROR(CatchUp(timeout, [&] { return DrainForwardStream(migration, *stream); }));
  PrintProgress("pausing writes");
  const Clock::time_point start_time = Clock::now();
  if (Status status = PrepareSwitch(migration, *stream, sequences, timeout); !status.IsOk()) {
    if (UnfenceSource(migration.source).IsOk()) PrintProgress("the source accepts writes again");
    return status;
  }
  // If its outcome is unknown, the source stays fenced until the next owner has read the phase.
  RETURN_IF_ERROR(migration.target.Execute("COMMIT"));
  PrintProgress(
      fmt::format("writes were paused for {:.2f} s", Seconds(Clock::now() - start_time).count()));
  return {};
}

Status MoveIn(Migration& migration, Seconds timeout) {
  RETURN_IF_ERROR(migration.AcquireOwnershipAfterCopy());
  if (migration.phase == phase::kMovingBack) {
    return MakeError(
        sql_state::kObjectNotInPrerequisiteState,
        "the database is moving or has moved back: run `snapshard migrate cutover --back`");
  }
  if (migration.phase == phase::kStreaming) RETURN_IF_ERROR(SwitchToTarget(migration, timeout));
  PrintProgress("the target accepts writes, and the source refuses them");
  RETURN_IF_ERROR(StartReverseStream(migration));
  if (!migration.plan.reverse_connection_string.empty())
    PrintProgress("the stream back has started");
  return {};
}

Status PrepareSwitchBack(Migration& migration, const std::vector<std::string>& sequences,
                         Seconds timeout) {
  RETURN_IF_ERROR(
      migration.UpdateState(migration.target, fmt::format("phase = '{}'", phase::kMovingBack)));
  RETURN_IF_ERROR(FenceTarget(migration, timeout));
  RETURN_IF_ERROR(DrainReverseStream(migration, timeout));
  return CopySequences(sequences, migration.target, migration.source);
}

Status ResumeTarget(Migration& migration) {
  RETURN_IF_ERROR(migration.target.Execute(fmt::format("BEGIN; {}", kUnfenceTargetScript)));
  RETURN_IF_ERROR(
      migration.UpdateState(migration.target, fmt::format("phase = '{}'", phase::kCutOver)));
  return migration.target.Execute("COMMIT");
}

Status SwitchToSource(Migration& migration, Seconds timeout) {
  if (migration.phase == phase::kMovingBack) RETURN_IF_ERROR(ResumeTarget(migration));
  ASSIGN_OR_RETURN(const bool has_subscription, HasSubscription(migration));
  if (!has_subscription)
    return MakeError(sql_state::kObjectNotInPrerequisiteState, "the migration has no stream back");
  RETURN_IF_ERROR(StartReverseStream(migration));
  RETURN_IF_ERROR(migration.LoadTables());
  RETURN_IF_ERROR(CheckTablesArePublished(migration));
  ASSIGN_OR_RETURN(const std::vector<std::string> sequences, ListSequences(migration.target));
  RETURN_IF_ERROR(
      CatchUp(timeout, [&] { return DrainReverseStream(migration, kReverseRoundTimeout); }));
  PrintProgress("pausing writes");
  const Clock::time_point start_time = Clock::now();
  if (Status status = PrepareSwitchBack(migration, sequences, timeout); !status.IsOk()) {
    if (ResumeTarget(migration).IsOk()) PrintProgress("the target accepts writes again");
    return status;
  }
  // This commit is durable, and so makes those of the subscription durable.
  RETURN_IF_ERROR(UnfenceSource(migration.source));
  PrintProgress(
      fmt::format("writes were paused for {:.2f} s", Seconds(Clock::now() - start_time).count()));
  return {};
}

Status MoveBack(Migration& migration, Seconds timeout) {
  RETURN_IF_ERROR(migration.AcquireOwnershipAfterCopy());
  if (migration.phase == phase::kStreaming)
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "the database has not been cut over");
  ASSIGN_OR_RETURN(const bool is_fenced, IsSourceFenced(migration.source));
  if (is_fenced) RETURN_IF_ERROR(SwitchToSource(migration, timeout));
  PrintProgress("the source accepts writes, and the target refuses them");
  return RemoveReverseStream(migration);
}

// The side without the latest writes keeps its fence, so that a forgotten client cannot write
// there.
Status RemoveMigration(Migration& migration) {
  RETURN_IF_ERROR(migration.AcquireOwnership());
  ASSIGN_OR_RETURN(const bool is_prepared, migration.IsSourcePrepared());
  bool is_source_fenced = false;
  if (is_prepared) {
    ASSIGN_OR_RETURN(is_source_fenced, IsSourceFenced(migration.source));
    RETURN_IF_ERROR(StopForwardStream(migration));
  }
  if (is_source_fenced && migration.phase == phase::kMovingBack)
    RETURN_IF_ERROR(ResumeTarget(migration));
  RETURN_IF_ERROR(RemoveReverseStream(migration));
  const bool has_moved_in = migration.phase == phase::kCutOver ||
                            (is_source_fenced && migration.phase != phase::kStreaming);
  if (has_moved_in) {
    PrintProgress(
        "the source refuses writes until you run DROP SCHEMA snapshard_migration CASCADE there");
    return migration.target.Execute("DROP SCHEMA IF EXISTS snapshard_migration CASCADE");
  }
  if (migration.phase != phase::kNotStarted)
    PrintProgress("the target database refuses writes, and can be dropped");
  return is_prepared ? RemoveSourceObjects(migration) : Status();
}

}  // namespace

Status CutOver(const Options& options) {
  return RunAttempts(
      options.plan_file, options.job_count, kMaxAttemptCount, [&](Migration& migration) {
        return (options.is_back ? MoveBack : MoveIn)(migration, Seconds(options.timeout_s));
      });
}

Status CleanUp(const Options& options) {
  return RunAttempts(options.plan_file, options.job_count, kMaxAttemptCount, RemoveMigration);
}

}  // namespace snapshard::migrate
