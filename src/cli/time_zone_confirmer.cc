#include "cli/time_zone_confirmer.h"

#include "common/logging.h"
#include "files/whole_file.h"
#include "runtime/blocking_call.h"
#include "sql/types/time_zone_database.h"

namespace snapshard::cli {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);

}  // namespace

TimeZoneConfirmer::TimeZoneConfirmer(NodeEnvironment& environment, const ReplicatedLog& log)
    : environment_(environment),
      log_(log),
      timer_(environment.loop.CreateTimer([this] { ConfirmCurrentRules(); })),
      worker_(environment.loop.CreateWorker({.name = "time-zones"})) {
  if (const auto version = ReadWholeFile(environment.file_system, path_); version.IsOk())
    sql::ConfirmTimeZoneVersion(recorded_version_ = *version);
  timer_->Start(kPollInterval);
}

void TimeZoneConfirmer::ConfirmCurrentRules() {
  timer_->Start(kPollInterval);
  if (log_.GetState() == MemberState::kRecovering) return;
  sql::ConfirmTimeZoneVersion(sql::GetTimeZoneDatabase().version);
  const std::string& version = sql::GetTimeZoneDatabase().version;
  if (std::exchange(recorded_version_, version) == version) return;
  RunBlockingCall(
      *worker_, [this, version] { return ReplaceFile(environment_.file_system, path_, version); },
      [](const Status& status) {
        if (!status.IsOk())
          LogWarning("cannot record the time zone version: {}", status.ToString());
      });
}

}  // namespace snapshard::cli
