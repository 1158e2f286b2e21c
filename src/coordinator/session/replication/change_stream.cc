#include "coordinator/session/replication/change_stream.h"

#include "coordinator/session/replication/change_decoder.h"
#include "coordinator/session/replication/slot_access.h"
#include "coordinator/session/state/audit_records.h"
#include "pgwire/message_writer.h"
#include "runtime/bounded_channel.h"
#include "runtime/concurrent_tasks.h"

namespace snapshard {
namespace {

using namespace std::chrono_literals;
using change_log_protocol::CommitEntry;
using changelog::CommitBatch;

// The bytes of changes in one batch. A larger commit is read in parts, once for each pass.
constexpr uint64_t kMaxBatchSize = uint64_t{4} << 20;
// The manager is asked at most this often, unless its last answer had kBacklogCommitCount commits.
constexpr Duration kPollInterval = 20ms;
constexpr size_t kBacklogCommitCount = 4096;
constexpr Duration kConfirmationInterval = 100ms;
constexpr Duration kKeepaliveInterval = 1s;
// The consumer is asked for a reply after this much output. Time would not do as a measure, because
// the sockets can hold more than it applies within wal_sender_timeout.
constexpr size_t kReplyRequestSpacing = size_t{64} << 10;
constexpr size_t kMaxFeedbackSize = 1024;

struct StreamOptions {
  PublicationFilter filter;
  pgwire::Format format = pgwire::Format::kText;
};

Result<std::vector<ObjectId>> ResolvePublications(const sql::Catalog& catalog,
                                                  const std::vector<std::string>& names) {
  std::vector<ObjectId> ids;
  for (const std::string& name : names) {
    const sql::PublicationDefinition* publication = catalog.FindPublication(name);
    if (publication == nullptr)
      return MakeError(sql_state::kUndefinedObject, R"(publication "{}" does not exist)", name);
    ids.push_back(publication->id);
  }
  return ids;
}

// The options messages, streaming and two_phase only permit messages that are never needed here.
Result<StreamOptions> ParseStreamOptions(const ReplicationCommand& command,
                                         const sql::Catalog& catalog) {
  for (const char* name : {"proto_version", "publication_names"}) {
    if (!command.options.contains(name))
      return MakeError(sql_state::kInvalidParameterValue, "{} parameter missing", name);
  }
  StreamOptions options;
  for (const auto& [name, text] : command.options) {
    if (name == "proto_version") {
      if (text == "1" || text == "2" || text == "3") continue;
      return MakeError(sql_state::kFeatureNotSupported,
                       "proto_version {} is not supported: expected 1 to 3", text);
    }
    if (name == "publication_names") {
      ASSIGN_OR_RETURN(options.filter.names, ParsePublicationNames(text));
    } else if (name == "binary" || name == "messages" || name == "streaming" ||
               name == "two_phase") {
      ASSIGN_OR_RETURN(const sql::Value value, sql::ParseText(sql::TypeId::kBool, text, {}));
      if (name == "binary" && value.AsBool()) options.format = pgwire::Format::kBinary;
    } else {
      return MakeError(sql_state::kInvalidParameterValue, "unrecognized pgoutput option: {}", name);
    }
  }
  ASSIGN_OR_RETURN(options.filter.ids, ResolvePublications(catalog, options.filter.names));
  return options;
}

bool IsLarge(const CommitEntry& commit) {
  return commit.end_lsn - commit.start_lsn > kMaxBatchSize;
}

// Relation and Type messages have position 0, and a change always follows them. No keepalive may
// come in between: psycopg2 confirms its position if that of the preceding message is confirmed.
bool HasPosition(const pgwire::Message& data_message) {
  pgwire::MessageReader reader(data_message.body);
  reader.ReadBytes(1);
  return reader.ReadInteger<uint64_t>() != 0;
}

// A pipeline of three stages: reading from the cluster, decoding on a thread, and sending.
class ChangeStream {
 public:
  ChangeStream(SessionState& session, changelog::OwnedSlot& slot, const StreamOptions& options,
               Lsn start_lsn)
      : session_(session),
        slot_(slot),
        publication_names_(options.filter.names),
        decoder_(std::make_shared<ChangeDecoder>(
            options.filter, PgoutputWriter(options.format, session.GetSettings()))),
        read_lsn_(start_lsn),
        sent_lsn_(start_lsn) {}

  Task<Status> Run() {
    CO_ASSIGN_OR_RETURN(const CatalogImage image, co_await slot_.ReadCatalog(read_lsn_));
    CO_RETURN_IF_ERROR(co_await RunDecoder(
        read_lsn_, [image](ChangeDecoder& decoder) { return decoder.LoadCatalog(image); }));
    pgwire::WriteCopyResponse(connection_.GetOutput(), pgwire::backend::kCopyBothResponse,
                              pgwire::Format::kText, /*column_count=*/0);
    static constexpr std::array kTasks = {
        &ChangeStream::SendOutput,         &ChangeStream::DecodeBatches,
        &ChangeStream::ReadBatches,        &ChangeStream::ReceiveFeedback,
        &ChangeStream::StoreConfirmations, &ChangeStream::MonitorConsumer};
    const Status status = co_await RunConcurrently(
        loop_, kTasks.size(), [&](size_t index) { return (this->*kTasks[index])(); });
    // The log after `sent_lsn_` is no longer kept if another connection has confirmed it.
    if (status.HasCode(sql_state::kUndefinedFile) || status.HasCode(sql_state::kDataCorrupted))
      CO_RETURN_IF_ERROR(co_await slot_.CheckIsUnconfirmed(sent_lsn_));
    if (status.HasCode(sql_state::kUndefinedFile))
      CO_RETURN_IF_ERROR(
          co_await slot_.ApplyAction(change_log_protocol::ChangeSlot::Action::kInvalidate));
    if (!is_copy_done_) co_return status;
    CO_RETURN_IF_ERROR(co_await slot_.StoreConfirmation());
    pgwire::WriteEmptyMessage(connection_.GetOutput(), pgwire::backend::kCopyDone);
    pgwire::WriteCommandComplete(connection_.GetOutput(), "COPY 0");
    co_return Status();
  }

 private:
  struct Output {
    std::string messages;
    Lsn end_lsn = 0;  // With them, all commits up to this position have been sent.
  };

  Task<Status> ReadBatches() {
    while (true) {
      const TimePoint next_poll_time = loop_.GetTime() + kPollInterval;
      CO_ASSIGN_OR_RETURN(std::vector<CommitEntry> commits, co_await slot_.ReadCommits(read_lsn_));
      for (auto begin = commits.begin(); begin != commits.end();) {
        const auto end = std::ranges::upper_bound(
            begin + 1, commits.end(), begin->start_lsn + kMaxBatchSize, {}, &CommitEntry::end_lsn);
        const auto batch = std::make_shared<CommitBatch>();
        batch->commits.assign(std::make_move_iterator(begin), std::make_move_iterator(end));
        if (!IsLarge(batch->commits.front()))
          CO_RETURN_IF_ERROR(co_await reader_.ReadBatch(*batch));
        read_lsn_ = batch->commits.back().end_lsn;
        co_await batches_.SendValue(batch);
        begin = end;
      }
      if (commits.size() < kBacklogCommitCount)
        co_await Sleep(loop_, std::max<Duration>(next_poll_time - loop_.GetTime(), {}));
    }
  }

  Task<Status> DecodeBatches() {
    while (true) {
      const std::shared_ptr<const CommitBatch> batch = co_await batches_.ReceiveValue();
      if (IsLarge(batch->commits.front())) {
        CO_RETURN_IF_ERROR(co_await DecodeLargeCommit({batch, batch->commits.data()}));
      } else {
        CO_RETURN_IF_ERROR(co_await RunDecoder(
            batch->commits.back().end_lsn,
            [batch](ChangeDecoder& decoder) { return decoder.DecodeBatch(*batch); }));
      }
    }
  }

  // Each job keeps `commit` alive for the decoder.
  Task<Status> DecodeLargeCommit(std::shared_ptr<const CommitEntry> commit) {
    CO_RETURN_IF_ERROR(co_await RunDecoder(
        0, [commit](ChangeDecoder& decoder) { return decoder.StartCommit(*commit); }));
    while (decoder_->IsInCommit()) {
      for (const auto& position : commit->write_positions) {
        change_log_protocol::ReadWrites request{
            .ranges = {{commit->transaction_id, position.first_index, position.index}}};
        bool has_record = false;
        while (!request.ranges.empty()) {
          CO_ASSIGN_OR_RETURN(std::string parts,
                              co_await reader_.ReadParts(position.group, request));
          has_record |= !parts.empty();
          auto decode_parts = [commit, group = position.group,
                               parts = std::move(parts)](ChangeDecoder& decoder) {
            for (Decoder input(parts); !input.IsAtEnd();)
              RETURN_IF_ERROR(
                  decoder.DecodePart(group, input.Read<change_log_protocol::WritePart>()));
            return Status();
          };
          CO_RETURN_IF_ERROR(co_await RunDecoder(0, std::move(decode_parts)));
        }
        if (!has_record)
          co_return changelog::MakeMissingTransactionError(position.group, commit->transaction_id);
      }
      CO_RETURN_IF_ERROR(co_await RunDecoder(
          commit->end_lsn, [commit](ChangeDecoder& decoder) { return decoder.FinishPass(); }));
    }
    co_return Status();
  }

  // Queues the messages of `job`. They reach `end_lsn` unless the decoder is left within a commit.
  template <typename Job>
  Task<Status> RunDecoder(Lsn end_lsn, Job job) {
    decoder_->GetWriter().SetSendTime(session_.host.GetTimestamp());
    auto decode = [decoder = decoder_, job = std::move(job)]() -> Result<std::string> {
      RETURN_IF_ERROR(job(*decoder));
      return decoder->GetWriter().TakeOutput();
    };
    CO_ASSIGN_OR_RETURN(std::string messages,
                        co_await session_.host.GetDecodingThread().Run(std::move(decode)));
    if (const auto ids = decoder_->GetWriter().TakeDescribedIds(); !ids.empty()) {
      for (const ObjectId id : ids) is_audited_by_table_.try_emplace(id, false);
      CO_ASSIGN_OR_RETURN(const auto catalog, co_await LoadLatestCatalog());
      AuditSentTables(*catalog);
    }
    co_await outputs_.SendValue({std::move(messages), decoder_->IsInCommit() ? 0 : end_lsn});
    co_return Status();
  }

  Task<CatalogCache::CatalogResult> LoadLatestCatalog() const {
    SessionHost& host = session_.host;
    co_return co_await host.GetCatalogCache().LoadCatalog(
        host.GetTransactionService().GetCachedCatalog());
  }

  // A table can join a publication, or be chosen for the audit log, while the stream runs.
  void AuditSentTables(const sql::Catalog& catalog) {
    for (auto& [id, is_audited] : is_audited_by_table_)
      is_audited = is_audited || AuditStreamedTable(session_, catalog, id);
  }

  Task<Status> SendOutput() {
    while (true) {
      const Output output = co_await outputs_.ReceiveValue();
      CO_RETURN_IF_ERROR(WriteMessages(output.messages));
      if (output.end_lsn != 0) {
        sent_lsn_ = output.end_lsn;
        WriteKeepalive(loop_.GetTime() - last_feedback_time_ >= kKeepaliveInterval);
      }
      is_sending_ = true;
      co_await connection_.DrainOutput();
      is_sending_ = false;
    }
  }

  Status WriteMessages(std::string_view messages) {
    while (!messages.empty()) {
      size_t size = 0;
      for (bool may_end = true; size < messages.size() &&
                                (!may_end || size_since_request_ + size < kReplyRequestSpacing);) {
        ASSIGN_OR_RETURN(const auto message,
                         pgwire::PeekMessage(messages.substr(size), messages.size()));
        size += message->GetFramedSize();
        may_end = HasPosition(*message);
      }
      connection_.GetOutput() += messages.substr(0, size);
      messages.remove_prefix(size);
      size_since_request_ += size;
      if (size_since_request_ < kReplyRequestSpacing) break;
      size_since_request_ = 0;
      WriteKeepalive(/*requests_reply=*/true);
    }
    return {};
  }

  void WriteKeepalive(bool requests_reply) {
    pgwire::MessageWriter(connection_.GetOutput(), pgwire::backend::kCopyData)
        .WriteBytes("k")
        .WriteInteger<uint64_t>(sent_lsn_)
        .WriteInteger<int64_t>(session_.host.GetTimestamp())
        .WriteInteger<uint8_t>(requests_reply ? 1 : 0);
  }

  void SendKeepalive(bool requests_reply) {
    if (is_sending_ || connection_.IsCongested()) return;
    WriteKeepalive(requests_reply);
    connection_.Flush();
  }

  Task<Status> ReceiveFeedback() {
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto message,
                          pgwire::PeekMessage(connection_.GetInput(), kMaxFeedbackSize));
      if (message) {
        connection_.ConsumeInput(message->GetFramedSize());
        last_feedback_time_ = loop_.GetTime();
        CO_RETURN_IF_ERROR(HandleFeedback(*message));
      } else if (!connection_.ExtendInput()) {
        co_await connection_.WaitForInput();
      }
    }
  }

  Status HandleFeedback(const pgwire::Message& message) {
    if (message.type != pgwire::frontend::kCopyData) {
      is_copy_done_ = message.type == pgwire::frontend::kCopyDone;
      if (message.type == pgwire::frontend::kTerminate) session_.Close();
      return MakeError(sql_state::kProtocolViolation, "message type {} ends the replication stream",
                       static_cast<uint8_t>(message.type));
    }
    pgwire::MessageReader reader(message.body);
    const std::string_view type = reader.ReadBytes(1);
    if (type == "h") return {};  // Hot standby feedback concerns only physical replication.
    if (type != "r")
      return MakeError(sql_state::kProtocolViolation, "expected a standby status update");
    reader.ReadInteger<uint64_t>();
    const auto flushed_lsn = reader.ReadInteger<uint64_t>();
    reader.ReadBytes(2 * sizeof(uint64_t));
    const bool requests_reply = reader.ReadInteger<uint8_t>() != 0;
    RETURN_IF_ERROR(reader.CheckEnd());
    slot_.RecordConfirmation(std::min(flushed_lsn, sent_lsn_));
    if (requests_reply) SendKeepalive(/*requests_reply=*/false);
    return {};
  }

  Task<Status> StoreConfirmations() {
    for (int64_t round = 1;; ++round) {
      co_await Sleep(loop_, kConfirmationInterval);
      CO_RETURN_IF_ERROR(co_await slot_.StoreConfirmation());
      // The stream of an invalidated slot could otherwise wait for a group that is down.
      if (round % (kKeepaliveInterval / kConfirmationInterval) == 0)
        CO_RETURN_IF_ERROR((co_await slot_.ReadCommits(read_lsn_, /*max_size=*/0)).GetStatus());
    }
  }

  Task<Status> MonitorConsumer() {
    SessionHost& host = session_.host;
    const Duration timeout = session_.variables.GetValues().wal_sender_timeout;
    const bool has_timeout = timeout > Duration::zero();
    const Duration interval =
        has_timeout ? std::min(kKeepaliveInterval, timeout / 4) : kKeepaliveInterval;
    while (true) {
      co_await Sleep(loop_, interval);
      const Duration silence = loop_.GetTime() - last_feedback_time_;
      if (host.IsDraining() || (has_timeout && silence > timeout)) {
        const Error error =
            host.IsDraining()
                ? MakeError(sql_state::kAdminShutdown,
                            "terminating connection because the coordinator is shutting down")
                : MakeError(sql_state::kConnectionFailure,
                            "terminating connection due to replication timeout");
        session_.Terminate(error);
        co_return error;
      }
      if (silence >= interval) SendKeepalive(/*requests_reply=*/true);
      CO_ASSIGN_OR_RETURN(const auto catalog, co_await LoadLatestCatalog());
      AuditSentTables(*catalog);
      CO_RETURN_IF_ERROR(CheckCanReplicate(session_, *catalog));
      CO_RETURN_IF_ERROR(ResolvePublications(*catalog, publication_names_).GetStatus());
    }
  }

  SessionState& session_;
  EventLoop& loop_ = session_.host.GetLoop();
  ClientConnection& connection_ = session_.connection;
  changelog::OwnedSlot& slot_;
  const std::vector<std::string> publication_names_;
  changelog::WriteReader reader_{session_.host.GetEnvironment(), session_.host.GetSlotClient()};
  const std::shared_ptr<ChangeDecoder> decoder_;  // A running job can outlive the stream.
  BoundedChannel<std::shared_ptr<const CommitBatch>> batches_{loop_};
  BoundedChannel<Output> outputs_{loop_};
  std::map<ObjectId, bool> is_audited_by_table_;  // Those whose changes it has decoded.
  Lsn read_lsn_;
  Lsn sent_lsn_;
  TimePoint last_feedback_time_ = loop_.GetTime();
  size_t size_since_request_ = 0;  // Of WriteMessages().
  bool is_sending_ = false;
  bool is_copy_done_ = false;
};

}  // namespace

Task<Status> StreamChanges(SessionState& session, const sql::Catalog& catalog,
                           changelog::OwnedSlot& slot, const ReplicationCommand& command) {
  CO_ASSIGN_OR_RETURN(const StreamOptions options, ParseStreamOptions(command, catalog));
  session.StopStatementTimeout();
  ChangeStream stream(session, slot, options,
                      std::max(command.start_lsn, slot.GetSlot().confirmed.lsn));
  co_return co_await session.interrupter.RunInterruptibly(stream.Run());
}

}  // namespace snapshard
