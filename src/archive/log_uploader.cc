#include "archive/log_uploader.h"

#include <algorithm>

#include "archive/archive_end.h"
#include "archive/awaited_call.h"
#include "archive/failure_reporter.h"

namespace snapshard::archive {
namespace {

// The poll intervals of a stall after which a standby uploads, and after which a primary that lacks
// the next entry stops waiting for that.
constexpr int kTakeoverPollCount = 3;
constexpr int kGapPollCount = 12;
constexpr Duration kFinishPollInterval = std::chrono::milliseconds(20);
constexpr Duration kFinishRetryDelay = std::chrono::milliseconds(200);
constexpr LogIndex kHistorySearchEntryCount = 100'000;

Gauge lag_gauge("archive_lag_seconds",
                "On a primary, the time since the archive last had its whole committed log.");

// Whether the managers' head has `id`, or with `searches_log` one of their recent objects does.
Result<bool> IsHistoryIdArchived(const GroupArchive& archive, HistoryId id, bool searches_log) {
  ASSIGN_OR_RETURN(const auto head, FindObject<LogHead>(archive.GetStore(), archive.GetHeadKey()));
  if (!head || id == 0) return false;
  if (head->history_id == id || !searches_log) return head->history_id == id;
  ASSIGN_OR_RETURN(auto ranges,
                   archive.ListLogRanges(head->last_index -
                                         std::min(head->last_index, kHistorySearchEntryCount)));
  for (; !ranges.empty(); ranges.pop_back()) {
    ASSIGN_OR_RETURN(const auto object,
                     ReadObject<LogObject>(archive.GetStore(), archive.GetLogKey(ranges.back())));
    if (object.history_id == id) return true;
    for (const LogEntry& entry : object.entries) {
      for (const manager::Command& command : manager::DecodeStep(entry.payload)) {
        const auto* record = std::get_if<manager::RecordHistoryId>(&command);
        if (record != nullptr && record->history_id == id) return true;
      }
    }
  }
  return false;
}

// Returns nothing if the managers have no head.
Result<std::optional<group_protocol::ArchivedPosition>> ReadArchivedPosition(
    const GroupArchive& archive) {
  ASSIGN_OR_RETURN(const auto head, FindObject<LogHead>(archive.GetStore(), archive.GetHeadKey()));
  std::optional<group_protocol::ArchivedPosition> position;
  if (!head) return position;
  position = {{head->history_id, head->version}, head->last_index};
  if (head->last_index == head->start_index) return position;
  ASSIGN_OR_RETURN(const auto ranges, archive.ListLogRanges(head->last_index - 1));
  if (ranges.empty() || ranges.front().last_index != head->last_index) return position;
  const auto object = ReadObject<LogObject>(archive.GetStore(), archive.GetLogKey(ranges.front()));
  if (IsDamageOrLoss(object.GetStatus())) return position;
  RETURN_IF_ERROR(object.GetStatus());
  position->term = object->entries.back().term;
  return position;
}

}  // namespace

LogUploader::LogUploader(NodeEnvironment& environment, ReplicatedLog& log,
                         const manager::ManagerState* manager_state, const GroupArchive& archive,
                         const ArchiveOptions& options)
    : environment_(environment),
      loop_(environment.loop),
      member_index_(environment.node_id.index),
      log_(log),
      manager_state_(manager_state),
      archive_(archive),
      options_(options),
      sampler_([this] {
        const bool is_primary = log_.GetState() == MemberState::kPrimary;
        lag_gauge.Set(is_primary ? loop_.GetTime() - archived_time_ : Duration::zero());
      }),
      task_(Run()),
      worker_(loop_.CreateWorker({.name = "archive-log"})) {
  log_.HoldEntries(LogHolder::kArchive, 0, options_.max_backlog_size);
  task_.Start();
}

Task<> LogUploader::Run() {
  FailureReporter reporter("archive the log");
  for (TimePoint start_time = loop_.GetTime();;) {
    co_await Sleep(
        loop_, std::max(start_time + options_.upload_interval - loop_.GetTime(), Duration::zero()));
    start_time = loop_.GetTime();
    is_in_round_ = true;
    status_ = co_await RunRound();
    is_in_round_ = false;
    if (status_.IsOk()) progress_time_ = loop_.GetTime();
    reporter.RecordResult(status_, loop_.GetTime());
    if (is_finishing_) co_return;
  }
}

bool LogUploader::MayArchiveBeFull() const {
  return status_.HasCode(sql_state::kDiskFull) ||
         (HasFailed() && !IsTransient(status_) &&
          loop_.GetTime() - progress_time_ >= kGapPollCount * options_.GetPollInterval());
}

LogIndex LogUploader::GetUploadableIndex() const {
  const LogBounds bounds = log_.GetBounds();
  // An object's HistoryId is that of the applied state, which must therefore include its entries.
  LogIndex index = std::min(bounds.committed_index, bounds.applied_index);
  // Until its registration, a term may continue a log that has lost committed entries.
  const Term term = is_finishing_ && manager_state_ == nullptr ? options_.get_logged_term() : 0;
  while (term != 0 && index > bounds.base_index && !log_.MayContainEntry(index, term)) --index;
  return index;
}

Task<> LogUploader::FinishUploads() {
  is_finishing_ = true;
  LogIndex target_index = log_.GetBounds().committed_index;
  while (is_in_round_) co_await Sleep(loop_, kFinishPollInterval);
  task_ = {};
  while (true) {
    RequestHeadWrite();
    status_ = co_await RunRound();
    if (status_.IsOk()) status_ = co_await SynchronizeHead();
    if (log_.GetState() == MemberState::kPrimary) target_index = log_.GetBounds().committed_index;
    // Without a head, the archive has no base backup that the entries could continue.
    const LogIndex last_index = log_.GetBounds().applied_index >= target_index
                                    ? std::min(target_index, GetUploadableIndex())
                                    : target_index;
    if (status_.IsOk() && (!stored_head_ || stored_head_->last_index >= last_index)) break;
    co_await Sleep(loop_,
                   status_.IsOk() && is_uploading_ ? kFinishPollInterval : kFinishRetryDelay);
  }
  has_finished_ = true;
}

Status LogUploader::GetFinishStatus() const {
  if (has_finished_) return {};
  return MakeError(sql_state::kIoError, "the archive may lack the log of {} up to index {}: {}",
                   archive_.GetName(), log_.GetBounds().committed_index,
                   status_.IsOk() ? "the upload has not ended within drain_timeout_ms"
                                  : status_.GetError().message);
}

Task<Status> LogUploader::RunRound() {
  has_known_primary_ |= log_.GetPrimaryIndex().has_value();
  const TimePoint start_time = loop_.GetTime();
  const LogIndex target_index = GetUploadableIndex();
  const SnapshotVersion overdue_version = UpdateOverdueVersion();
  do {
    if (loop_.GetTime() >= next_poll_time_) CO_RETURN_IF_ERROR(co_await SynchronizeHead());
    const Result<bool> has_history = co_await CheckHistory();
    if (!has_history.IsOk() || !*has_history) {
      is_uploading_ = false;
      stall_start_time_ = loop_.GetTime();
      CO_RETURN_IF_ERROR(has_history.GetStatus());
      if (!continues_archive_) co_return co_await StartHistoryQuery();
      history_query_.reset();
      // The managers may have failed over or restarted, and lack the archive.
      co_return co_await ReportOverdueVersion(overdue_version);
    }
    history_query_.reset();
    const bool is_primary = log_.GetState() == MemberState::kPrimary;
    if (is_primary && !head_) StartLog();
    if (!head_) co_return Status();
    const LogBounds bounds = log_.GetBounds();
    const int64_t stalled_poll_count =
        (loop_.GetTime() - stall_start_time_) / options_.GetPollInterval();
    is_uploading_ |=
        is_primary || is_finishing_ || stalled_poll_count >= kTakeoverPollCount + 2 * member_index_;
    uploads_for_primary_ =
        is_uploading_ && !is_primary && !is_finishing_ && log_.GetPrimaryIndex().has_value();
    if (is_primary && head_->last_index > bounds.committed_index) {
      co_return MakeError(sql_state::kDataCorrupted,
                          "the archive has index {}, but this primary's log ends at index {}",
                          head_->last_index, bounds.committed_index);
    }
    if (head_->last_index < bounds.base_index)
      co_return co_await SkipMissingEntries(stalled_poll_count);
    if (head_->last_index >= GetUploadableIndex()) break;
    if (!is_uploading_) co_return Status();
    CO_RETURN_IF_ERROR(co_await UploadEntries());
    if (manager_state_ != nullptr) CO_RETURN_IF_ERROR(co_await SynchronizeHead());
  } while (head_->last_index < target_index);
  archived_time_ = start_time;
  stall_start_time_ = loop_.GetTime();
  co_return co_await ReportOverdueVersion(overdue_version);
}

SnapshotVersion LogUploader::UpdateOverdueVersion() {
  const TimePoint now = loop_.GetTime();
  const SnapshotVersion version = options_.get_commit_version();
  if (version > commit_versions_.back().first) commit_versions_.emplace_back(version, now);
  // A commit ages only while the managers are known to run, because their log ends when they stop.
  // A standby gets no replies, so one that uploads for its primary assumes that they run.
  const bool uploads_for_primary = is_uploading_ && uploads_for_primary_ &&
                                   log_.GetState() != MemberState::kPrimary &&
                                   log_.GetPrimaryIndex().has_value();
  const TimePoint manager_time = uploads_for_primary ? now
                                                     : std::max(commit_versions_.back().second,
                                                                options_.get_manager_reply_time());
  while (commit_versions_.size() > 1 &&
         manager_time - commit_versions_[1].second > kMaxUploadDelay + options_.upload_interval)
    commit_versions_.pop_front();
  return commit_versions_.front().first;
}

Task<Status> LogUploader::ReportOverdueVersion(SnapshotVersion version) {
  if (!head_ || !IsHeadWriter() || version <= head_->version) co_return Status();
  head_->version = version;
  if (version <= archived_version_) co_return Status();
  const auto read_head = [this] {
    return ReadObject<LogHead>(archive_.GetStore(), archive_.GetManagerArchive().GetHeadKey());
  };
  const Result<LogHead> manager_head = co_await AwaitBlockingCall(loop_, *worker_, read_head);
  if (manager_head.IsOk()) archived_version_ = manager_head->version;
  if (version <= archived_version_) co_return Status();
  co_return co_await SynchronizeHead();
}

Task<Status> LogUploader::SkipMissingEntries(int64_t stalled_poll_count) {
  if (log_.GetState() != MemberState::kPrimary) co_return Status();
  CO_RETURN_IF_ERROR(co_await CheckArchiveIsWritable());
  if (stalled_poll_count >= kGapPollCount) StartLog();
  co_return Status();
}

Task<Status> LogUploader::SynchronizeHead() {
  const auto read_head = [this] {
    return FindObject<LogHead>(archive_.GetStore(), archive_.GetHeadKey());
  };
  const Result<std::optional<LogHead>> result =
      co_await AwaitBlockingCall(loop_, *worker_, read_head);
  if (!result.IsOk() && !IsDamage(result.GetStatus())) {
    stall_start_time_ = loop_.GetTime();
    co_return result.GetStatus();
  }
  const std::optional<LogHead> stored_head = result.IsOk() ? *result : std::nullopt;
  if (stored_head && stored_head != stored_head_) AdoptHead(*stored_head);
  if (result.IsOk() && !stored_head && stored_head_)
    head_.reset();  // The archive has been emptied.
  has_head_regressed_ |=
      stored_head && stored_head_ && stored_head->last_index < stored_head_->last_index;
  stored_head_ = stored_head;
  if (head_ && (!stored_head || head_->last_index > stored_head->last_index ||
                head_->start_index > stored_head->start_index ||
                (IsHeadWriter() && head_->version > stored_head->version))) {
    head_->member_index = member_index_;
    head_->upload_interval_ms = options_.upload_interval / std::chrono::milliseconds(1);
    CO_RETURN_IF_ERROR(co_await AwaitBlockingCall(loop_, *worker_, [this] {
      return WriteObject(archive_.GetStore(), archive_.GetHeadKey(), *head_);
    }));
    stored_head_ = head_;
  }
  // A successor resumes at the stored head, so the hold does not follow head_.
  log_.HoldEntries(LogHolder::kArchive, stored_head_ ? stored_head_->last_index : 0,
                   options_.max_backlog_size);
  next_poll_time_ = loop_.GetTime() + options_.GetPollInterval();
  co_return Status();
}

Task<Result<bool>> LogUploader::CheckHistory() {
  if (manager_state_ != nullptr) {
    if (!head_ || manager_state_->MayContainPosition({head_->history_id, head_->version}))
      co_return true;
    if (log_.GetState() != MemberState::kPrimary) co_return false;
    co_return MakeError(
        sql_state::kDataCorrupted,
        "the archive has another history of the managers; set a new archive_location");
  }
  // A stop can start a term that no manager registers any more, and a group that stops soon after
  // its start has logged none of the managers' latest IDs.
  const auto& get_history_id =
      is_finishing_ ? options_.get_last_history_id : options_.get_history_id;
  if (const HistoryId id = get_history_id(); id != archived_history_id_) {
    const auto find_id = [&, searches_log = is_finishing_] {
      return IsHistoryIdArchived(archive_.GetManagerArchive(), id, searches_log);
    };
    CO_ASSIGN_OR_RETURN(const bool is_archived,
                        co_await AwaitBlockingCall(loop_, *worker_, find_id));
    if (is_archived) archived_history_id_ = id;
  }
  co_return archived_history_id_ != 0 && get_history_id() == archived_history_id_;
}

Task<Status> LogUploader::StartHistoryQuery() {
  if (manager_state_ != nullptr || !head_ || !IsHeadWriter() || history_query_) co_return Status();
  const auto read_position = [this] { return ReadArchivedPosition(archive_.GetManagerArchive()); };
  CO_ASSIGN_OR_RETURN(const auto position,
                      co_await AwaitBlockingCall(loop_, *worker_, read_position));
  if (!position) co_return Status();
  history_query_.emplace(
      environment_, [position] { return group_protocol::Heartbeat{.archived_position = position}; },
      [this](const group_protocol::HeartbeatReply& reply) {
        // A manager forgets the terms of old entries, so its first answer is the most exact.
        if (!reply.has_archived_position) refusing_history_id_ = reply.history.history_id;
        continues_archive_ |= reply.history.history_id != refusing_history_id_;
      });
  co_return Status();
}

Task<Status> LogUploader::CheckArchiveIsWritable() {
  const Status status = co_await AwaitBlockingCall(loop_, *worker_, [this] {
    return WriteObject(archive_.GetStore(), archive_.GetProbeKey(), member_index_);
  });
  if (!status.IsOk()) stall_start_time_ = loop_.GetTime();
  co_return status;
}

void LogUploader::AdoptHead(const LogHead& stored_head) {
  if (stored_head.member_index != member_index_) {
    is_uploading_ = false;
    progress_time_ = loop_.GetTime();
  }
  const LogIndex start_index = std::max(stored_head.start_index, head_ ? head_->start_index : 0);
  if (!head_ || stored_head.last_index > head_->last_index) {
    SetHead(stored_head);
    // A standby's head always lags by a poll interval, which must not add up until a promotion.
    if (log_.GetState() != MemberState::kPrimary) archived_time_ = loop_.GetTime();
  }
  head_->start_index = start_index;
}

void LogUploader::StartLog() {
  const LogBounds bounds = log_.GetBounds();
  LogIndex index =
      std::max(bounds.base_index, std::min(bounds.durable_index, bounds.committed_index));
  // A restore across a switch can start an added group from an empty store.
  const bool is_added_group =
      manager_state_ == nullptr &&
      (options_.group_incarnation != 0 || archive_.GetGroup() >= environment_.group_count);
  if (is_added_group && !head_ && bounds.base_index == 0) index = 0;
  if (head_) ReportGap(archive_.MakeGapError({head_->last_index + 1, index}));
  SetHead({.start_index = index, .last_index = index, .history_id = archived_history_id_});
  next_poll_time_ = loop_.GetTime();
}

Task<Status> LogUploader::UploadEntries() {
  const size_t max_entry_count = GetUploadableIndex() - head_->last_index;
  // Old copies of all the group's directories would continue its log with other entries.
  const bool has_previous_entry = head_->last_index > log_.GetBounds().base_index;
  auto read_previous = has_previous_entry && head_->last_checksum != verified_checksum_
                           ? log_.PrepareRead(head_->last_index, UINT64_MAX, 1)
                           : nullptr;
  auto read_entries = log_.PrepareRead(head_->last_index + 1, UINT64_MAX, options_.object_size);
  LogHead head = *head_;
  head.history_id = archived_history_id_;
  if (manager_state_ != nullptr) {
    head.history_id = manager_state_->GetHistoryId();
    head.version = manager_state_->GetVersion();
  }
  CO_RETURN_IF_ERROR(co_await AwaitBlockingCall(loop_, *worker_, [&]() -> Status {
    if (read_previous && head.last_checksum != 0) {
      ASSIGN_OR_RETURN(const auto previous, read_previous());
      if (ComputeEntryChecksum(previous.front()) != head.last_checksum) {
        return MakeError(
            sql_state::kDataCorrupted,
            "the archive has another history of {} at index {}; set a new archive_location",
            archive_.GetName(), head.last_index);
      }
    }
    LogObject object{.previous_checksum = head.last_checksum, .history_id = head.history_id};
    ASSIGN_OR_RETURN(object.entries, read_entries());
    object.entries.resize(std::min(object.entries.size(), max_entry_count));
    const IndexRange range{head.last_index + 1, head.last_index + object.entries.size()};
    head.last_index = range.last_index;
    head.last_checksum = ComputeEntryChecksum(object.entries.back());
    return WriteObject(archive_.GetStore(), archive_.GetLogKey(range), object);
  }));
  verified_checksum_ = head.last_checksum;
  continues_archive_ = true;
  SetHead(head);
  co_return Status();
}

void LogUploader::SetHead(const LogHead& head) {
  head_ = head;
  stall_start_time_ = loop_.GetTime();
}

}  // namespace snapshard::archive
