#include "migrate/change_stream.h"
#include "migrate/commands.h"
#include "migrate/reverse_stream.h"
#include "migrate/schema.h"
#include "migrate/source_objects.h"
#include "migrate/table_copy.h"
#include "migrate/write_fence.h"

namespace snapshard::migrate {
namespace {

Status StartMigration(Migration& migration) {
  RETURN_IF_ERROR(CheckTargetIsEmpty(migration.target));
  for (const auto& [statement, entry] : migration.plan.unsupported_statements) {
    if (entry.replacement) continue;
    return MakeError(sql_state::kFeatureNotSupported, "the plan has no replacement for {}: {}",
                     statement.substr(0, statement.find('\n')), entry.error);
  }
  ASSIGN_OR_RETURN(const Lsn position, PrepareSource(migration));
  RETURN_IF_ERROR(CheckNoDdl(migration.source));
  return CreateSchema(migration, position);
}

// Returns when another command requests the ownership.
Status CopyAndStream(Migration& migration) {
  RETURN_IF_ERROR(CheckNoDdl(migration.source));
  ASSIGN_OR_RETURN(const bool is_fenced, IsSourceFenced(migration.source));
  if (is_fenced) {
    RETURN_IF_ERROR(UnfenceSource(migration.source));
    PrintProgress("a cutover was interrupted: the source accepts writes again");
  }
  RETURN_IF_ERROR(RemoveReverseStream(migration));  // Of a cutover that has not completed.
  RETURN_IF_ERROR(migration.LoadTables());
  if (migration.phase == phase::kCopying) {
    const Status status = CopyTables(migration);
    RETURN_IF_ERROR(CheckNoDdl(migration.source));
    RETURN_IF_ERROR(status);
  }
  ASSIGN_OR_RETURN(const auto stream, ChangeStream::Start(migration));
  if (migration.phase == phase::kCopying) {
    RETURN_IF_ERROR(stream->ApplyUntil(stream->GetLastCopyPosition()));
    RETURN_IF_ERROR(RunDeferredStatements(migration));
    RETURN_IF_ERROR(
        migration.UpdateState(migration.target, fmt::format("phase = '{}'", phase::kStreaming)));
    PrintProgress("the copy is complete");
  }
  return stream->ApplyUntilRequested();
}

// `has_started` outlasts the attempts, so that this does not start again after `cleanup`.
Status RunAttempt(Migration& migration, bool& has_started) {
  RETURN_IF_ERROR(migration.ExcludeOtherRuns());
  while (true) {
    RETURN_IF_ERROR(migration.AcquireOwnership());
    ASSIGN_OR_RETURN(const bool is_prepared, migration.IsSourcePrepared());
    if (migration.phase == phase::kNotStarted && !has_started) {
      RETURN_IF_ERROR(StartMigration(migration));
    } else if (migration.phase == phase::kNotStarted || !is_prepared) {
      return MakeError(sql_state::kObjectNotInPrerequisiteState,
                       "`snapshard migrate cleanup` has ended the migration");
    }
    has_started = true;
    if (migration.phase != phase::kCopying && migration.phase != phase::kStreaming) {
      if (migration.phase == phase::kCutOver) RETURN_IF_ERROR(StartReverseStream(migration));
      PrintProgress("the database has been cut over");
      return {};
    }
    if (const Status status = CopyAndStream(migration); !status.IsOk()) {
      // DDL since the last check can fail any step, and is then the cause to report.
      const Status ddl_status = CheckNoDdl(migration.source);
      return ddl_status.HasCode(sql_state::kObjectNotInPrerequisiteState) ? ddl_status : status;
    }
    PrintProgress("another command has the stream");
    RETURN_IF_ERROR(migration.ReleaseOwnership());
  }
}

}  // namespace

Status Run(const Options& options) {
  bool has_started = false;
  return RunAttempts(options.plan_file, options.job_count, SIZE_MAX,
                     [&](Migration& migration) { return RunAttempt(migration, has_started); });
}

}  // namespace snapshard::migrate
