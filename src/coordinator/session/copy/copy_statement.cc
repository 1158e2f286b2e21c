#include "coordinator/session/copy/copy_statement.h"

#include <algorithm>

#include "coordinator/session/copy/copy_options.h"
#include "coordinator/session/copy/encoding_converter.h"
#include "coordinator/session/copy/restorable_row.h"
#include "coordinator/session/query/query_execution.h"
#include "coordinator/session/query/repeatable_row_source.h"
#include "coordinator/session/query/value_formats.h"
#include "coordinator/session/query/wide_rows.h"
#include "pgwire/copy_reader.h"
#include "pgwire/copy_writer.h"
#include "runtime/computation_scheduler.h"
#include "sql/executor/row_number_map.h"

namespace snapshard {
namespace {

using pgwire::CopyFormat;

pgwire::Format GetValueFormat(const CopyFormat& format) {
  return format.kind == CopyFormat::Kind::kBinary ? pgwire::Format::kBinary : pgwire::Format::kText;
}

// Returns null if the data needs no conversion.
Result<std::unique_ptr<EncodingConverter>> CreateConverter(const sql::ast::Copy& copy,
                                                           const CopyFormat& format) {
  const auto option = std::ranges::find(copy.options, "encoding", &sql::ast::Option::name);
  if (option == copy.options.end()) return nullptr;
  ASSIGN_OR_RETURN(auto converter, EncodingConverter::Create(option->value.value_or("")));
  if (converter == nullptr || (copy.is_from && format.kind != CopyFormat::Kind::kBinary))
    return converter;
  return MakeError(sql_state::kFeatureNotSupported,
                   "COPY TO and binary COPY support only the encoding UTF8");
}

// Turns the client's CopyData messages into rows.
class CopyInput final : public sql::RowSource {
 public:
  CopyInput(SessionState& session, const CopyFormat& format, std::span<const sql::Type> types,
            std::string_view table_name, EncodingConverter* converter)
      : session_(session),
        format_(format),
        types_(types),
        table_name_(table_name),
        converter_(converter),
        settings_(session.GetInputSettings()),
        reader_(format) {}

  Task<Status> ReadRows(sql::RowBatch& batch, size_t max_row_count) override {
    max_batch_row_count_ = max_row_count;
    batch_byte_count_ = 0;
    while (true) {
      CO_RETURN_IF_ERROR(ParseRows(batch));
      if (IsFull(batch)) co_return Status();
      if (!conversion_status_.IsOk())
        co_return AddErrorContext(conversion_status_, DescribeLine(reader_.GetLineNumber()));
      is_at_end_ = has_all_data_;
      if (is_at_end_) co_return Status();
      // Most clients send one message per row, so only an incomplete one starts a coroutine.
      CO_ASSIGN_OR_RETURN(const bool has_message, ConsumeMessage());
      memory_charge_.SetSize(static_cast<int64_t>(reader_.GetMemorySize()));
      AddWork(1);  // Fails if an incomplete row exceeds the statement's share of the memory.
      if (!has_message) CO_RETURN_IF_ERROR(co_await session_.WaitForInput());
    }
  }

  bool IsAtEnd() const override { return is_at_end_; }

  // Consumes the Sync that follows an Execute, which must get no answer even if no row is read.
  Status SkipIgnoredMessages() {
    const ClientConnection& connection = session_.connection;
    for (bool has_message = true; has_message && !connection.GetInput().empty() &&
                                  IsIgnoredMessage(connection.GetInput()[0]);) {
      ASSIGN_OR_RETURN(has_message, ConsumeMessage());
    }
    return {};
  }

  // Adds the line of the row with the 0-based `row_index` to the error, if it is still known.
  Status AddRowContext(const Status& status, uint64_t row_index) const {
    const std::optional<uint64_t> line_number = line_numbers_.FindNumber(row_index);
    if (!line_number) return status;
    std::string context = DescribeLine(*line_number);
    Error error = status.GetError();
    // An error with a context comes from a routine, which can name a column itself.
    if (error.table_name.empty() && error.context.empty()) {
      const std::string domain_column = std::exchange(error.column_name, "");
      if (std::ranges::count(format_.columns, domain_column, &CopyFormat::Column::name) > 0)
        context += ", column " + domain_column;
    }
    return AddErrorContext(error, context);
  }

 private:
  static constexpr size_t kMaxBatchByteCount = size_t{4} << 20;
  static constexpr size_t kMaxShownValueSize = 100;

  static bool IsIgnoredMessage(char type) {
    return type == pgwire::frontend::kFlush || type == pgwire::frontend::kSync;
  }

  bool IsFull(const sql::RowBatch& batch) const {
    return batch.GetRowCount() >= max_batch_row_count_ || batch_byte_count_ >= kMaxBatchByteCount;
  }

  Result<bool> ConsumeMessage() {
    ASSIGN_OR_RETURN(const std::optional<pgwire::Message> message,
                     pgwire::PeekMessage(session_.connection.GetInput(), pgwire::kMaxMessageSize));
    if (!message) return false;
    session_.connection.ConsumeInput(message->GetFramedSize());
    if (message->type == pgwire::frontend::kCopyData && converter_ != nullptr) {
      std::string text;
      conversion_status_ = converter_->ConvertToUtf8(message->body, text);
      reader_.AppendData(text);
    } else if (message->type == pgwire::frontend::kCopyData) {
      reader_.AppendData(message->body);
    } else if (message->type == pgwire::frontend::kCopyDone) {
      reader_.EndData();
      has_all_data_ = true;
    } else if (message->type == pgwire::frontend::kCopyFail) {
      ASSIGN_OR_RETURN(const std::string_view reason, pgwire::DecodeText(message->body));
      return MakeError(sql_state::kQueryCanceled, "COPY from stdin failed: {}", reason);
    } else if (!IsIgnoredMessage(message->type)) {
      return MakeError(sql_state::kProtocolViolation,
                       "unexpected message type {:#04x} during COPY from stdin",
                       static_cast<uint8_t>(message->type));
    }
    return true;
  }

  Status ParseRows(sql::RowBatch& batch) {
    while (!IsFull(batch)) {
      const Result<bool> has_row = reader_.ReadRow();
      if (!has_row.IsOk())
        return AddErrorContext(has_row.GetStatus(), DescribeLine(reader_.GetLineNumber()));
      if (!*has_row) break;
      line_numbers_.AppendRow(reader_.GetLineNumber());
      RETURN_IF_ERROR(ParseFields(batch.AddRow()));
    }
    return {};
  }

  Status ParseFields(std::span<sql::Value> row) {
    for (size_t index = 0; index < row.size(); ++index) {
      const pgwire::CopyReader::Field& field = reader_.GetFields()[index];
      Result<sql::Value> value =
          ParseFormattedValue(types_[index], field, GetValueFormat(format_), settings_);
      if (!value.IsOk()) return AddErrorContext(value.GetStatus(), DescribeField(index, *field));
      row[index] = *std::move(value);
      batch_byte_count_ += sizeof(sql::Value) + (field ? field->size() : 0);
    }
    return {};
  }

  std::string DescribeLine(uint64_t line_number) const {
    return fmt::format("COPY {}, line {}", table_name_, line_number);
  }

  std::string DescribeField(size_t index, std::string_view text) const {
    std::string context = fmt::format("{}, column {}", DescribeLine(reader_.GetLineNumber()),
                                      format_.columns[index].name);
    if (format_.kind == CopyFormat::Kind::kBinary || !sql::ValidateUtf8(text).IsOk())
      return context;
    return fmt::format(R"({}: "{:.{}}{}")", context, text, kMaxShownValueSize,
                       text.size() > kMaxShownValueSize ? "..." : "");
  }

  SessionState& session_;
  const CopyFormat& format_;
  std::span<const sql::Type> types_;
  std::string_view table_name_;
  EncodingConverter* converter_;  // May be null.
  Status conversion_status_;      // Reported once the rows before the failed byte are parsed.
  sql::SessionSettings settings_;
  pgwire::CopyReader reader_;
  MemoryCharge memory_charge_;
  sql::RowNumberMap line_numbers_;
  size_t max_batch_row_count_ = 0;
  size_t batch_byte_count_ = 0;
  bool has_all_data_ = false;
  bool is_at_end_ = false;
};

Task<Result<uint64_t>> RunCopyFrom(SessionState& session, PreparedStatement& prepared,
                                   const CopyFormat& format, std::string_view table_name,
                                   EncodingConverter* converter) {
  CO_RETURN_IF_ERROR(co_await session.PreventRetry());
  // An error must replace CopyInResponse, after which the client expects its Sync to be ignored.
  const TableAccessSet& accesses = sql::GetTableAccesses(*prepared.plan->plan);
  Transaction& transaction = session.block.GetTransaction();
  transaction.SetLockTimeout(session.variables.GetValues().lock_timeout);
  if (!transaction.CanAccessTables(accesses))
    CO_RETURN_IF_ERROR(co_await transaction.WaitForTables(accesses));
  CopyInput input(session, format, prepared.plan->result->types, table_name, converter);
  RepeatableRowSource rows(input, format.columns.size(),
                           session.variables.GetValues().work_memory_bytes);
  CO_ASSIGN_OR_RETURN(const auto execution,
                      co_await StartExecution(session, prepared, {.row_source = &rows}));
  pgwire::WriteCopyResponse(session.connection.GetOutput(), pgwire::backend::kCopyInResponse,
                            GetValueFormat(format), format.columns.size());
  session.connection.Flush();
  CO_RETURN_IF_ERROR(input.SkipIgnoredMessages());
  sql::RowBatch batch;
  while (!execution->IsFinished()) {
    const Status status = co_await execution->ReadBatch(batch);
    if (status.IsOk()) continue;
    const std::optional<uint64_t> row_index = execution->GetFailedRowIndex();
    co_return row_index ? input.AddRowContext(status, *row_index) : status;
  }
  co_return execution->GetAffectedRowCount();
}

// Encodes rows as CopyData messages. A warning follows each row that `checker` rejects.
class CopyOutput {
 public:
  CopyOutput(const CopyFormat& format, std::span<const sql::Type> types,
             sql::SessionSettings settings, std::shared_ptr<const RestorableRowChecker> checker)
      : writer_(format),
        checker_(std::move(checker)),
        value_format_(GetValueFormat(format)),
        types_(types),
        settings_(settings),
        texts_(types.size()),
        fields_(types.size()) {}

  const pgwire::CopyWriter& GetWriter() const { return writer_; }

  void WriteRow(sql::RowView row, bool is_first_row, std::string& output) {
    for (size_t index = 0; index < row.size(); ++index) {
      fields_[index].reset();
      if (row[index].IsNull()) continue;
      texts_[index].clear();
      AppendFormattedValue(types_[index], row[index], value_format_, settings_, texts_[index]);
      fields_[index] = texts_[index];
    }
    const size_t start_size = output.size();
    writer_.WriteRow(fields_, is_first_row, output);
    if (checker_ == nullptr) return;
    const Status status = checker_->CheckRow(row, fields_, output.size() - start_size);
    if (!status.IsOk())
      pgwire::WriteDiagnostic(output, pgwire::Severity::kWarning, status.GetError());
  }

 private:
  pgwire::CopyWriter writer_;
  std::shared_ptr<const RestorableRowChecker> checker_;  // May be null.
  pgwire::Format value_format_;
  std::span<const sql::Type> types_;
  sql::SessionSettings settings_;
  std::vector<std::string> texts_;
  std::vector<pgwire::CopyWriter::Field> fields_;
};

Task<Status> PaceExport(SessionState& session, Duration work_duration) {
  const Duration pause = session.host.GetAdmissionControl().ChargeBulkWork(work_duration);
  EventLoop& loop = session.host.GetLoop();
  co_return co_await session.interrupter.RunInterruptibly(
      pause == Duration::zero() ? loop.GetComputationScheduler().Yield() : Sleep(loop, pause));
}

Task<Result<uint64_t>> RunCopyTo(SessionState& session, PreparedStatement& prepared,
                                 const CopyFormat& format, std::optional<GroupId> only_group,
                                 bool is_backup) {
  std::shared_ptr<const RestorableRowChecker> checker;
  if (const auto& fields = prepared.plan->result->fields; is_backup && !fields.empty()) {
    checker = std::make_shared<RestorableRowChecker>(
        session.GetCatalog().GetTable(fields[0].table_oid), format, session.GetSettings());
  }
  CO_ASSIGN_OR_RETURN(const auto execution,
                      co_await StartExecution(session, prepared, {.only_group = only_group}));
  CopyOutput encoder(format, prepared.plan->result->types, session.GetSettings(), checker);
  std::string& output = session.connection.GetOutput();
  pgwire::WriteCopyResponse(output, pgwire::backend::kCopyOutResponse, GetValueFormat(format),
                            format.columns.size());
  encoder.GetWriter().WriteHeader(output);
  EventLoop& loop = session.host.GetLoop();
  Duration work_duration{};
  uint64_t row_count = 0;
  for (sql::RowBatch batch; !execution->IsFinished(); row_count += batch.GetRowCount()) {
    CO_RETURN_IF_ERROR(co_await execution->ReadBatch(batch));
    for (size_t index = 0; index < batch.GetRowCount();) {
      if (IsWideRow(batch.GetRow(index))) [[unlikely]] {
        auto write = [format, checker, result = prepared.plan->result,
                      is_first_row = row_count + index == 0,
                      settings = session.GetSettings()](sql::RowView row, std::string& row_output) {
          CopyOutput(format, result->types, settings, checker)
              .WriteRow(row, is_first_row, row_output);
          return Status();
        };
        CO_RETURN_IF_ERROR(co_await WriteWideRow(session, batch.GetRow(index++), std::move(write)));
      }
      const TimePoint start_time = loop.GetTime();
      while (index < batch.GetRowCount() && !session.connection.IsOutputFull() &&
             !IsWideRow(batch.GetRow(index))) {
        encoder.WriteRow(batch.GetRow(index), /*is_first_row=*/row_count + index == 0, output);
        ++index;
      }
      work_duration += loop.GetTime() - start_time;
      if (!session.connection.IsOutputFull()) continue;
      CO_RETURN_IF_ERROR(co_await session.DrainOutput());
      CO_RETURN_IF_ERROR(co_await PaceExport(session, std::exchange(work_duration, {})));
    }
  }
  encoder.GetWriter().WriteTrailer(/*has_rows=*/row_count > 0, output);
  pgwire::WriteEmptyMessage(output, pgwire::backend::kCopyDone);
  co_return row_count;
}

}  // namespace

Task<Result<uint64_t>> RunCopy(SessionState& session, std::shared_ptr<ParsedStatement> statement,
                               const sql::ast::Copy& copy) {
  PreparedStatement prepared{std::move(statement)};
  do {
    if (prepared.plan != nullptr)
      CO_RETURN_IF_ERROR(co_await WaitBeforeFirstQuery(session, prepared));
    const PlanningInputs inputs{.catalog = session.block.GetCatalog(),
                                .access = session.GetAccessContext(),
                                .time_zone = session.variables.GetValues().time_zone,
                                .allows_parameters = false};
    CO_ASSIGN_OR_RETURN(prepared.plan, co_await GetPlan(session, prepared.statement, inputs));
  } while (co_await MustWaitBeforeFirstQuery(session, prepared));
  CO_ASSIGN_OR_RETURN(const CopyFormat format,
                      ParseCopyOptions(copy, prepared.plan->result->fields));
  CO_ASSIGN_OR_RETURN(const auto only_group,
                      ParseShardOption(copy, session.block.GetTransaction().GetGroupCount()));
  CO_ASSIGN_OR_RETURN(const auto converter, CreateConverter(copy, format));
  if (copy.is_from)
    co_return co_await RunCopyFrom(session, prepared, format, copy.table.name, converter.get());
  co_return co_await RunCopyTo(session, prepared, format, only_group, copy.is_backup);
}

}  // namespace snapshard
