#include "migrate/change_stream.h"

#include <boost/endian/conversion.hpp>

#include <array>

#include "migrate/source_objects.h"
#include "migrate/table_copy.h"

namespace snapshard::migrate {
namespace {

using namespace std::chrono_literals;

// A batch ends at the first commit after either of these, the first if a connection is idle.
constexpr auto kBatchInterval = 50ms;
constexpr size_t kBatchByteCount = size_t{8} << 20;
// A batch of this size ends within its transaction.
constexpr size_t kMaxBatchByteCount = 2 * kBatchByteCount;

constexpr auto kReadTimeout = 5ms;
constexpr auto kReportInterval = 50ms;
constexpr auto kOwnershipCheckInterval = 250ms;
constexpr auto kPrintInterval = 1s;
constexpr size_t kMaxSampleCount = 100'000;

// The source would silently skip the transactions up to the slot's position.
Status CheckSlot(Migration& migration) {
  ASSIGN_OR_RETURN(
      const std::string position,
      migration.source.ReadValue(
          fmt::format("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '{}' "
                      "AND wal_status IS DISTINCT FROM 'lost'",
                      migration.name)));
  if (!position.empty() && ParseLsn(position) <= migration.position) return {};
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "the source's slot {} no longer has the changes from {} on. Run `snapshard "
                   "migrate cleanup`, and start again with an empty target database",
                   migration.name, FormatLsn(migration.position));
}

}  // namespace

ChangeStream::ChangeStream(Migration& migration, Connection connection,
                           const std::map<uint32_t, Lsn>& copy_positions)
    : migration_(migration),
      connection_(std::move(connection)),
      decoder_(migration.tables, copy_positions, migration.position),
      applier_(migration),
      submitted_position_(migration.position),
      samples_{{Clock::now()}} {
  for (const auto& [id, position] : copy_positions)
    last_copy_position_ = std::max(last_copy_position_, position);
}

Result<std::unique_ptr<ChangeStream>> ChangeStream::Start(Migration& migration) {
  RETURN_IF_ERROR(CheckSlot(migration));
  ASSIGN_OR_RETURN(const auto copy_positions, ReadCopyPositions(migration.target));
  ASSIGN_OR_RETURN(Connection connection, migration.ConnectToSource(/*is_replication=*/true));
  // An earlier owner's sender can take long to notice that its client has left.
  RETURN_IF_ERROR(
      migration.source.Execute(fmt::format("SELECT pg_terminate_backend(active_pid, 10000) FROM "
                                           "pg_replication_slots WHERE slot_name = '{}'",
                                           migration.name)));
  RETURN_IF_ERROR(connection.Execute(fmt::format(
      "START_REPLICATION SLOT {0} LOGICAL {1} (proto_version '1', publication_names '{0}')",
      migration.name, FormatLsn(migration.position))));
  std::unique_ptr<ChangeStream> stream(
      new ChangeStream(migration, std::move(connection), copy_positions));
  RETURN_IF_ERROR(stream->applier_.Connect());
  return stream;
}

Status ChangeStream::Apply(Lsn limit, bool yields_ownership) {
  Clock::time_point report_time;
  Clock::time_point ownership_check_time = Clock::now();
  // A transaction's Begin message raises the decoder's position to that of its commit.
  while (decoder_.GetPosition() < limit) {
    const Clock::time_point now = Clock::now();
    if (now - report_time >= kReportInterval) {
      report_time = now;
      RETURN_IF_ERROR(ReportProgress());
    }
    if (yields_ownership && now - ownership_check_time >= kOwnershipCheckInterval) {
      ownership_check_time = now;
      ASSIGN_OR_RETURN(const bool is_requested, migration_.IsOwnershipRequested());
      if (is_requested) return {};
    }
    const bool is_due = decoder_.IsWithinTransaction()
                            ? batch_.byte_count >= kMaxBatchByteCount
                            : is_transaction_split_ || batch_.byte_count >= kBatchByteCount ||
                                  (decoder_.GetPosition() > submitted_position_ &&
                                   now - submit_time_ >= kBatchInterval &&
                                   // A batch without changes does not take a connection that the
                                   // next one could use.
                                   applier_.CountUncommittedBatches() <
                                       (batch_.tables.empty() ? 1 : migration_.job_count));
    if (is_due) RETURN_IF_ERROR(SubmitBatch(limit));
    RETURN_IF_ERROR(ReceiveMessage());
  }
  RETURN_IF_ERROR(SubmitBatch(limit));
  return applier_.Drain();
}

Status ChangeStream::ReceiveMessage() {
  std::string message;
  ASSIGN_OR_RETURN(const bool is_open, connection_.ReadCopyData(message, kReadTimeout));
  if (!is_open) return MakeError(sql_state::kConnectionFailure, "source: the stream has ended");
  if (message.empty()) return {};
  Status status = decoder_.Decode(std::move(message), batch_);
  if (!status.HasCode(sql_state::kObjectNotInPrerequisiteState)) return status;
  // The sender can be ahead of the commit's visibility, for which this lock waits.
  RETURN_IF_ERROR(migration_.source.Execute(
      fmt::format("BEGIN; LOCK {} IN SHARE MODE; COMMIT", kDdlTableName)));
  RETURN_IF_ERROR(CheckNoDdl(migration_.source));
  return status;
}

Status ChangeStream::SubmitBatch(Lsn limit) {
  is_transaction_split_ = decoder_.IsWithinTransaction();
  if (!is_transaction_split_) {
    submitted_position_ = std::max(submitted_position_, std::min(decoder_.GetPosition(), limit));
    batch_.end_position = submitted_position_;
  }
  submit_time_ = Clock::now();
  return applier_.Submit(std::exchange(batch_, {}));
}

Status ChangeStream::ReportProgress() {
  ASSIGN_OR_RETURN(const BatchApplier::Progress progress, applier_.GetProgress());
  // The written, flushed and applied positions, a time, and the request for a reply.
  std::array<unsigned char, 34> feedback{'r'};
  for (const size_t offset : {1, 9, 17})
    boost::endian::store_big_u64(&feedback[offset], progress.position);
  feedback.back() = 1;
  RETURN_IF_ERROR(
      connection_.WriteCopyData({reinterpret_cast<const char*>(feedback.data()), feedback.size()}));

  const Clock::time_point now = Clock::now();
  ASSIGN_OR_RETURN(const std::string text,
                   migration_.source.ReadValue("SELECT pg_current_wal_flush_lsn()"));
  const Lsn source_position = ParseLsn(text);
  if (samples_.size() == kMaxSampleCount) samples_.pop_back();
  samples_.push_back({now, source_position});
  while (samples_.size() > 1 && samples_[1].source_position <= progress.position)
    samples_.pop_front();
  max_lag_ = std::max(max_lag_, now - samples_.front().time);
  if (now - print_time_ < kPrintInterval) return {};
  using Seconds = std::chrono::duration<double>;
  const bool has_reached_sample = samples_.front().source_position != 0;
  PrintProgress(fmt::format(
      "streaming: lag {}{:.2f} s, {:.1f} MB behind, {:.0f} transactions/s",
      has_reached_sample ? "" : "over ", Seconds(max_lag_).count(),
      static_cast<double>(source_position - std::min(source_position, progress.position)) / 1e6,
      static_cast<double>(progress.transaction_count - printed_transaction_count_) /
          Seconds(now - print_time_).count()));
  print_time_ = now;
  printed_transaction_count_ = progress.transaction_count;
  max_lag_ = {};
  return {};
}

}  // namespace snapshard::migrate
