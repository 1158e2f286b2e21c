#include "datanode/command_handler.h"

#include "common/cluster_version.h"
#include "datanode/row_sampler.h"
#include "runtime/blocking_call.h"
#include "storage/key_range.h"
#include "storage/lock_marker.h"

namespace snapshard::datanode {
namespace {

constexpr Duration kSampleDuration = std::chrono::seconds(1);
constexpr size_t kMaxSampleSize = size_t{8} << 20;  // Of a longer log, only a prefix is read.
constexpr size_t kMaxHotKeyCount = 100;
constexpr size_t kMaxHotKeySize = 1024;
constexpr size_t kMaxValueCount = 4;  // Of one key.
constexpr size_t kMaxValueSize = 2048;

// `entries` are the first of `entry_count` that were logged in `duration`.
std::vector<HotKey> FindHotKeys(const std::vector<LogEntry>& entries, uint64_t entry_count,
                                std::chrono::duration<double> duration) {
  struct Counts {
    uint32_t write_count = 0;
    uint32_t lock_count = 0;
    std::vector<std::string_view> values;
  };
  HashMap<std::string_view, Counts> counts;
  for (const LogEntry& entry : entries) {
    VisitRecords<LogRecord>(entry.payload, [&](const LogRecord& record) {
      const auto* prepare = std::get_if<PrepareRecord>(&record);
      if (prepare == nullptr) return;
      VisitRecords<RowWrite>(prepare->writes, [&](const RowWrite& write) {
        if (IsLockMarker(write.key)) return;
        Counts& count = counts[write.key];
        // Most keys have only one write.
        if (++count.write_count > 1 && count.values.size() < kMaxValueCount && write.value &&
            write.value->size() <= kMaxValueSize)
          count.values.push_back(*write.value);
      });
      VisitRecords<LoggedLock>(prepare->locks,
                               [&](const LoggedLock& lock) { ++counts[lock.key].lock_count; });
    });
  }
  std::vector<std::pair<uint32_t, std::string_view>> ranking;
  for (const auto& [key, count] : counts) {
    const uint32_t total_count = count.write_count + count.lock_count;
    if (total_count > 1) ranking.emplace_back(total_count, key);
  }
  std::ranges::sort(ranking, std::greater());
  ranking.resize(std::min(ranking.size(), kMaxHotKeyCount));
  const double scale =
      static_cast<double>(entry_count) / static_cast<double>(entries.size()) / duration.count();
  std::vector<HotKey> keys;
  keys.reserve(ranking.size());
  for (const auto& [total_count, key] : ranking) {
    keys.push_back({std::string(key.substr(0, kMaxHotKeySize)), counts[key].write_count * scale,
                    counts[key].lock_count * scale});
    if (GetActiveClusterVersion() >= 6)
      keys.back().values.assign(counts[key].values.begin(), counts[key].values.end());
  }
  return keys;
}

}  // namespace

void CommandHandler::RunCommand(const GroupCommand& command, ReplySender send_reply) {
  std::visit([&](const auto& alternative) { Run(alternative, std::move(send_reply)); }, command);
}

void CommandHandler::Run(const EraseDeletedValues& command, ReplySender send_reply) {
  send_reply(Encode(erasure_driver_.AdvanceErasure(command)));
}

void CommandHandler::Run(const EstimateStorageSize& command, ReplySender send_reply) {
  if (command.storage_id == std::numeric_limits<StorageId>::max()) {
    return send_reply(
        MakeError(sql_state::kProtocolViolation, "storage_id {} is invalid", command.storage_id));
  }
  const KeyRange range = GetStorageRange(command.storage_id);
  RunBlockingCall(
      scan_worker_,
      [&store = state_.GetRowStore(), range,
       changes = overlay_.SampleVersions(range)]() -> Result<std::string> {
        ASSIGN_OR_RETURN(const uint64_t size, store.EstimateSize(range, changes));
        return Encode(size);
      },
      std::move(send_reply));
}

void CommandHandler::Run(const SampleHotKeys& /*command*/, ReplySender send_reply) {
  sample_senders_.push_back(std::move(send_reply));
  if (sample_senders_.size() > 1) return;
  sample_start_index_ = log_.GetBounds().committed_index;
  sample_start_time_ = loop_.GetTime();
  sample_timer_->Start(kSampleDuration);
}

void CommandHandler::Run(const SampleBucketLoad& /*command*/, ReplySender send_reply) {
  bucket_load_meter_.StartSample([send_reply = std::move(send_reply)](const auto& loads) mutable {
    send_reply(Encode(loads));
  });
}

void CommandHandler::Run(const SampleRows& command, ReplySender send_reply) {
  constexpr StorageId kInvalidId = std::numeric_limits<StorageId>::max();
  if (std::ranges::count(command.storage_ids, kInvalidId) > 0) {
    return send_reply(
        MakeError(sql_state::kProtocolViolation, "storage_id {} is invalid", kInvalidId));
  }
  const auto sampler = std::make_shared<RowSampler>(command, overlay_);
  RunBlockingCall(
      sampling_worker_,
      [sampler, &store = state_.GetRowStore()] { return sampler->ReadStore(store); },
      lifetime_.Guard(
          [this, sampler, send_reply = std::move(send_reply)](const Status& status) mutable {
            if (!status.IsOk()) return send_reply(status);
            send_reply(Encode(sampler->BuildReply(overlay_)));
          }));
}

void CommandHandler::FinishSample() {
  const auto send_replies = [this](const Result<std::string>& reply) {
    for (ReplySender& send_reply : std::exchange(sample_senders_, {})) send_reply(reply);
  };
  const LogBounds bounds = log_.GetBounds();
  const LogIndex first_index = std::max(sample_start_index_, bounds.base_index) + 1;
  if (first_index > bounds.committed_index) return send_replies(Encode(SampleHotKeys::Reply()));
  RunBlockingCall(
      scan_worker_,
      [read_entries = log_.PrepareRead(first_index, bounds.committed_index, kMaxSampleSize),
       entry_count = bounds.committed_index - sample_start_index_,
       duration = loop_.GetTime() - sample_start_time_]() mutable -> Result<std::string> {
        ASSIGN_OR_RETURN(const std::vector<LogEntry> entries, read_entries());
        return Encode(FindHotKeys(entries, entry_count, duration));
      },
      lifetime_.Guard([this, send_replies, first_index](const Result<std::string>& reply) {
        const bool is_truncated = !reply.IsOk() && log_.GetBounds().base_index >= first_index;
        is_truncated ? FinishSample() : send_replies(reply);
      }));
}

}  // namespace snapshard::datanode
