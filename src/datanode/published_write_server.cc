#include "datanode/published_write_server.h"

#include <functional>

#include "runtime/blocking_call.h"

namespace snapshard::datanode {
namespace {

using change_log_protocol::ReadWrites;
using change_log_protocol::WritePart;
using change_log_protocol::WriteRange;
using change_log_protocol::WritesReply;

constexpr size_t kReadSize = size_t{1} << 20;
constexpr size_t kMaxPendingReadCount = 64;

void AppendPublishedWrites(WritePart part, std::string& buffer, std::string& output) {
  buffer.clear();
  for (Decoder decoder(part.writes); !decoder.IsAtEnd();) {
    const std::string_view bytes = decoder.GetRemainingBytes();
    if (decoder.Read<RowWrite>().change.IsPublished())
      buffer.append(bytes, 0, bytes.size() - decoder.GetRemainingBytes().size());
    CHECK(!decoder.HasFailed());
  }
  part.writes = buffer;
  Encoder(output).Write(part);
}

WritesReply ExtractWrites(const ReadWrites& request, std::span<const LogEntry> entries) {
  HashMap<TransactionId, const WriteRange*> ranges(request.ranges.size());
  for (const WriteRange& range : request.ranges) ranges[range.transaction_id] = &range;

  WritesReply reply{.next_index = request.first_index};
  std::vector<WritePart> parts;  // Of one entry.
  const auto add_record = [&]<typename Record>(const Record& record) {
    if constexpr (requires { record.transaction_id; }) {
      const auto found = ranges.find(record.transaction_id);
      if (found == ranges.end()) return;
      const WriteRange& range = *found->second;
      const uint32_t commit_index = range.commit_index;
      if (reply.next_index < range.first_index || reply.next_index > range.last_index) return;
      if constexpr (std::is_same_v<Record, PrepareRecord>) {
        parts.push_back({.commit_index = commit_index, .writes = record.writes});
      } else if constexpr (std::is_same_v<Record, SpillRecord>) {
        parts.push_back({commit_index, WritePart::Kind::kSpill, record.command_id, 0, record.rows});
      } else if constexpr (std::is_same_v<Record, SpillRollbackRecord>) {
        parts.push_back({commit_index, WritePart::Kind::kSpillRollback, record.first_command_id,
                         record.last_command_id});
      } else if (!record.is_committed) {
        // A withdrawn prepare, which can only share the first entry of the range.
        std::erase_if(parts,
                      [&](const WritePart& part) { return part.commit_index == commit_index; });
      }
    }
  };
  std::string buffer;
  for (const LogEntry& entry : entries) {
    parts.clear();
    VisitRecords<LogRecord>(entry.payload,
                            [&](const LogRecord& record) { std::visit(add_record, record); });
    for (const WritePart& part : parts) AppendPublishedWrites(part, buffer, reply.parts);
    ++reply.next_index;
  }
  return reply;
}

}  // namespace

PublishedWriteServer::PublishedWriteServer(NodeEnvironment& environment, const GroupState& state,
                                           const ReplicatedLog& log)
    : environment_(environment),
      state_(state),
      log_(log),
      server_(std::bind_front(&PublishedWriteServer::HandleRequest, this)) {
  environment.network.Listen(Service::kChangeLog,
                             [this](auto link) { server_.AcceptLink(std::move(link)); });
}

Status PublishedWriteServer::CheckCanRead(LogIndex first_index, LogIndex last_index) const {
  const LogBounds bounds = log_.GetBounds();
  if (first_index <= bounds.base_index) {
    return MakeError(sql_state::kUndefinedFile, "the log of {} starts after index {}",
                     environment_.node_id.GetName(), bounds.base_index);
  }
  if (first_index <= std::min(last_index, bounds.committed_index) &&
      pending_read_count_ < kMaxPendingReadCount)
    return {};
  return MakeError(sql_state::kCannotConnectNow, "{} cannot read log index {} yet",
                   environment_.node_id.GetName(), first_index);
}

void PublishedWriteServer::HandleRequest(Server::Caller caller, ReadWrites request) {
  if (request.ranges.empty()) {
    const SlotHoldRecord& hold = state_.GetSlotHold();
    return server_.SendReply(caller, {.complete_hold_epoch = hold.is_complete ? hold.epoch : 0});
  }
  const LogIndex last_index =
      std::ranges::max(request.ranges, {}, &WriteRange::last_index).last_index;
  if (const Status status = CheckCanRead(request.first_index, last_index); !status.IsOk())
    return server_.SendReply(caller, {.status = status});

  if (worker_ == nullptr) worker_ = environment_.loop.CreateWorker({.name = "change-log"});
  ++pending_read_count_;
  auto read_entries = log_.PrepareRead(request.first_index, last_index, kReadSize);
  RunBlockingCall(
      *worker_,
      [read_entries = std::move(read_entries), request = std::move(request)]() mutable {
        const Result<std::vector<LogEntry>> entries = read_entries();
        return entries.IsOk() ? ExtractWrites(request, *entries) : WritesReply{entries.GetStatus()};
      },
      [this, caller](const WritesReply& reply) {
        --pending_read_count_;
        server_.SendReply(caller, reply);
      });
}

}  // namespace snapshard::datanode
