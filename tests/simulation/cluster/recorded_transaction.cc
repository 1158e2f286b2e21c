#include "simulation/cluster/recorded_transaction.h"

#include <algorithm>
#include <map>
#include <utility>

#include "common/codec.h"

namespace snapshard::simulation {
namespace {

constexpr ObjectId kTableId = 1;

// The IDs are fixed, because FragmentCode::Create() would make messages depend on earlier runs.
std::shared_ptr<const FragmentCode> GetCode(FragmentType type) {
  return std::make_shared<FragmentCode>(FragmentCode{static_cast<uint64_t>(type), Encode(type)});
}

}  // namespace

Task<Status> RecordedTransaction::Begin() {
  const EventNumber begin_call = client_.history.AddEvent();
  CO_ASSIGN_OR_RETURN(transaction_, co_await client_.service.Begin());
  StartRecord(begin_call);
  co_return Status();
}

Task<Status> RecordedTransaction::Retry() {
  const EventNumber begin_call = client_.history.AddEvent();
  CO_RETURN_IF_ERROR(co_await transaction_->Retry());
  StartRecord(begin_call);
  co_return Status();
}

void RecordedTransaction::StartRecord(EventNumber begin_call) {
  record_ = &client_.history.attempts.emplace_back(
      AttemptRecord{.id = transaction_->GetId(),
                    .snapshot = transaction_->GetSnapshot(),
                    .begin_call = begin_call,
                    .begin_return = client_.history.AddEvent()});
  const auto& definitions = transaction_->GetCatalog()->definitions;
  const auto definition = definitions.find(kTableId);
  RecordRead(kDefinitionKey, definition == definitions.end()
                                 ? std::nullopt
                                 : std::optional(*Decode<Row>(definition->second)));
}

Task<Status> RecordedTransaction::Execute(std::vector<Operation> operations, bool is_final) {
  const CommandId command_id = transaction_->StartCommand();
  std::map<GroupId, std::vector<Operation>> operations_by_group;
  for (const Operation& operation : operations) {
    operations_by_group[operation.key.group].push_back(operation);
  }
  std::vector<std::unique_ptr<ResultStream>> streams;
  for (const auto& [group, group_operations] : operations_by_group) {
    const bool acquires_locks = std::ranges::any_of(
        group_operations,
        [](const Operation& operation) { return operation.type != OperationType::kRead; });
    if (acquires_locks) transaction_->RecordTableWrite(kTableId);
    streams.push_back(transaction_->Execute(
        {.group = group,
         .code = GetCode(FragmentType::kPoint),
         .arguments = Encode(PointArguments{record_->id, command_id, group_operations}),
         .command_id = command_id,
         .acquires_locks = acquires_locks,
         .is_final = is_final && acquires_locks}));
  }
  for (const auto& stream : streams) {
    CO_ASSIGN_OR_RETURN(const ResultChunk chunk, co_await stream->ReadChunk());
    const auto observations = *Decode<std::vector<Observation>>(chunk.bytes);
    for (const Observation& observation : observations) {
      RecordRead(observation.key, observation.row);
      if (observation.is_locked) record_->effects.locked_keys.insert(observation.key);
      if (observation.is_written)
        record_->effects.writes[observation.key] = observation.written_row;
    }
  }
  co_return Status();
}

Task<Result<int64_t>> RecordedTransaction::Scan(GroupId group, ScanOptions options) {
  const std::unique_ptr<ResultStream> stream = transaction_->Execute(
      {.group = group,
       .code = GetCode(options.is_large ? FragmentType::kLargeScan : FragmentType::kSmallScan),
       .arguments = Encode(ScanArguments{group, options.chunk_row_count}),
       .command_id = transaction_->StartCommand()});
  int64_t total = 0;
  RowKey next_key{group, 0};
  for (bool is_last = false; !is_last;) {
    CO_ASSIGN_OR_RETURN(const ResultChunk chunk, co_await stream->ReadChunk());
    is_last = chunk.is_last;
    const auto observations = *Decode<std::vector<Observation>>(chunk.bytes);
    for (const Observation& observation : observations) {
      if (observation.key < next_key) {
        client_.history.violations.push_back(
            fmt::format("P2: transaction {} scanned row {}/{} twice", record_->id, group,
                        observation.key.index));
      }
      for (; next_key < observation.key; ++next_key.index) RecordRead(next_key, std::nullopt);
      RecordRead(observation.key, observation.row);
      ++next_key.index;
      total += observation.row->balance;
    }
    co_await Sleep(client_.loop, options.pause_per_chunk);
  }
  for (; next_key.index < kKeyCountPerGroup; ++next_key.index) RecordRead(next_key, std::nullopt);
  co_return total;
}

void RecordedTransaction::RecordRead(RowKey key, const std::optional<Row>& row) {
  const auto write = record_->effects.writes.find(key);
  if (write == record_->effects.writes.end()) {
    record_->reads.emplace_back(key, row);
  } else if (write->second != row) {
    client_.history.violations.push_back(
        fmt::format("P2: transaction {} read {} from row {}/{}, expected its own {}", record_->id,
                    FormatRow(row), key.group, key.index, FormatRow(write->second)));
  }
}

void RecordedTransaction::ChangeDefinition(bool has_scanned_table) {
  const Row definition{.writer_id = record_->id};
  CatalogChange change{.definitions = {{kTableId, Encode(definition)}}};
  if (has_scanned_table) change.scanned_table_ids = {kTableId};
  transaction_->SetCatalogChange(std::move(change));
  record_->effects.writes[kDefinitionKey] = definition;
  record_->has_scanned_table = has_scanned_table;
}

RecordedTransaction::Savepoint RecordedTransaction::CreateSavepoint() {
  return {transaction_->StartCommand(), record_->effects};
}

Status RecordedTransaction::RollBackTo(const Savepoint& savepoint) {
  record_->effects = savepoint.effects;
  return transaction_->RollBackToCommand(savepoint.command_id);
}

Task<Status> RecordedTransaction::Commit() {
  record_->is_commit_requested = true;
  const Status status = co_await transaction_->Commit();
  if (status.IsOk()) {
    record_->commit_return = client_.history.AddEvent();
    record_->reported_outcomes.insert(TransactionOutcome::kCommitted);
  } else if (!status.HasCode(sql_state::kTransactionResolutionUnknown)) {
    record_->reported_outcomes.insert(TransactionOutcome::kAborted);
  }
  co_return status;
}

Task<Status> QueryOutcome(Client client, AttemptRecord& attempt) {
  const bool was_committed = attempt.reported_outcomes.contains(TransactionOutcome::kCommitted) &&
                             !attempt.effects.writes.empty();
  CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome,
                      co_await client.service.GetOutcome(attempt.id));
  if (outcome == TransactionOutcome::kCommitted || outcome == TransactionOutcome::kAborted) {
    attempt.reported_outcomes.insert(outcome);
    co_return Status();
  }
  if (outcome == TransactionOutcome::kNotAssigned || was_committed) {
    client.history.violations.push_back(
        fmt::format("P1: the manager has forgotten transaction {}", attempt.id));
  }
  co_return MakeError(sql_state::kTransactionResolutionUnknown, "transaction {} is in progress",
                      attempt.id);
}

}  // namespace snapshard::simulation
