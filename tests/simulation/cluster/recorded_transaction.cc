#include "simulation/cluster/recorded_transaction.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>
#include <ranges>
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

Task<Status> RecordedTransaction::BeginProvisionally(std::vector<Operation> operations) {
  const EventNumber begin_call = client_.history.AddEvent();
  transaction_ = client_.service.BeginProvisionally();
  if (transaction_ == nullptr) co_return co_await Begin();
  const CommandId command_id = transaction_->StartCommand();
  std::map<GroupId, PointArguments> arguments;
  for (const Operation& operation : operations) {
    arguments.try_emplace(operation.key.group, PointArguments{transaction_->GetId(), command_id})
        .first->second.operations.push_back(operation);
  }
  std::vector<std::unique_ptr<ResultStream>> streams;
  streams.reserve(arguments.size());
  for (const auto& entry : arguments) streams.push_back(SendRequest(entry.second, false));
  CO_RETURN_IF_ERROR(co_await transaction_->ConfirmSnapshot());
  StartRecord(begin_call);
  if ((co_await ReadObservations(streams)).IsOk()) co_return Status();
  streams.clear();
  co_return RollBackTo({.command_id = command_id});
}

Task<Status> RecordedTransaction::Retry() {
  const EventNumber begin_call = client_.history.AddEvent();
  CO_RETURN_IF_ERROR(co_await transaction_->Retry());
  StartRecord(begin_call);
  co_return Status();
}

Task<Status> RecordedTransaction::RetryAsClient() {
  ConflictHistory history = transaction_->GetConflictHistory();

  transaction_->Abort();
  const EventNumber begin_call = client_.history.AddEvent();
  CO_ASSIGN_OR_RETURN(transaction_, co_await client_.service.BeginClientRetry(std::move(history)));
  StartRecord(begin_call);
  co_return Status();
}

void RecordedTransaction::StartRecord(EventNumber begin_call) {
  record_ = &client_.history.attempts.emplace_back(
      AttemptRecord{.id = transaction_->GetId(),
                    .snapshot = transaction_->GetSnapshot(),
                    .begin_call = begin_call,
                    .begin_return = client_.history.AddEvent()});
  const auto definition = transaction_->GetCatalog()->definitions.FindOrDefault(kTableId);
  const std::optional<Row> row =
      definition == nullptr ? std::nullopt : std::optional(*Decode<Row>(definition->bytes));
  RecordRead(kDefinitionKey, row);
  item_storage_id_ = row ? row->balance : kAccountStorageId + 1;
}

Task<Status> RecordedTransaction::Execute(std::vector<Operation> operations, bool is_final) {
  PointArguments arguments{record_->id, transaction_->StartCommand(), item_storage_id_};
  std::ranges::sort(operations, {}, &Operation::key);
  std::vector<std::unique_ptr<ResultStream>> streams;
  // After an error, half of the transactions cancel their last request first.
  const absl::Cleanup order_cancellations = [&] {
    if (arguments.transaction_id % 2 == 0) std::ranges::reverse(streams);
  };
  const auto get_owner = [map = transaction_->GetBucketMap(nullptr)](const Operation& operation) {
    return map->GetGroup(GetTestBucket(operation.key.group));
  };
  for (size_t index = 0; index < operations.size(); ++index) {
    arguments.operations.push_back(operations[index]);
    const bool is_last_of_group = index + 1 == operations.size() ||
                                  operations[index + 1].key.group != operations[index].key.group;
    if (!is_last_of_group && !splits_requests_) continue;
    const bool is_last_of_owner = std::ranges::count(operations | std::views::drop(index + 1),
                                                     get_owner(operations[index]), get_owner) == 0;
    streams.push_back(SendRequest(arguments, is_final && is_last_of_owner));
    arguments.operations.clear();
  }
  co_return co_await ReadObservations(streams);
}

Task<Status> RecordedTransaction::ReadObservations(
    const std::vector<std::unique_ptr<ResultStream>>& streams) {
  for (const auto& stream : streams) {
    for (ResultChunk chunk{.is_last = false}; !chunk.is_last;) {
      CO_ASSIGN_OR_RETURN(chunk, co_await stream->ReadChunk());
      RecordObservations(chunk);
    }
  }
  co_return Status();
}

std::unique_ptr<ResultStream> RecordedTransaction::SendRequest(const PointArguments& arguments,
                                                               bool is_final) {
  const bool acquires_locks = std::ranges::any_of(
      arguments.operations,
      [](const Operation& operation) { return operation.type != OperationType::kRead; });
  if (acquires_locks) {
    transaction_->RecordTableAccess(
        {kTableId, TableAccess::kWrite, transaction_->GetCatalog()->version});
  }
  return RouteRequest({.group = arguments.operations.front().key.group,
                       .code = GetCode(FragmentType::kPoint),
                       .arguments = Encode(arguments),
                       .command_id = arguments.command_id,
                       .acquires_locks = acquires_locks,
                       .is_final = is_final && acquires_locks});
}

std::unique_ptr<ResultStream> RecordedTransaction::RouteRequest(FragmentRequest request) {
  const std::shared_ptr<const BucketMap> map = transaction_->GetBucketMap(nullptr);
  request.group = map->GetGroup(GetTestBucket(request.group));
  request.map_version = map->version;
  return transaction_->Execute(std::move(request));
}

void RecordedTransaction::RecordObservations(const ResultChunk& chunk) {
  const auto observations = *Decode<std::vector<Observation>>(chunk.bytes);
  for (const Observation& observation : observations) {
    RecordRead(observation.key, observation.row);
    if (observation.is_locked) record_->effects.locked_keys.insert(observation.key);
    record_->has_unlocked_read |= !record_->effects.locked_keys.contains(observation.key);
    if (observation.is_locked && !observation.is_lock_shared) {
      record_->effects.exclusively_locked_keys.insert(observation.key);
    }
    if (observation.is_written && !observation.row)
      record_->effects.inserted_keys.insert(observation.key);
    if (observation.is_written) record_->effects.writes[observation.key] = observation.written_row;
  }
}

Task<Result<int64_t>> RecordedTransaction::Scan(GroupId group, ScanOptions options) {
  std::map<RowKey, Row> rows;
  CO_RETURN_IF_ERROR(co_await ScanStorage(group, kAccountStorageId, options, rows));
  CO_RETURN_IF_ERROR(co_await ScanStorage(group, item_storage_id_, options, rows));
  record_->has_unlocked_read = true;
  int64_t total = 0;
  for (RowKey key{group, 0}; key.index < kKeyCountPerGroup; ++key.index) {
    if (!rows.contains(key)) RecordRead(key, std::nullopt);
    total += rows[key].balance;
  }
  co_return total;
}

Task<Status> RecordedTransaction::ScanStorage(GroupId group, StorageId storage_id,
                                              ScanOptions options, std::map<RowKey, Row>& rows) {
  const std::unique_ptr<ResultStream> stream = RouteRequest(
      {.group = group,
       .code = GetCode(options.is_large ? FragmentType::kLargeScan : FragmentType::kSmallScan),
       .arguments =
           Encode(ScanArguments{group, storage_id, options.chunk_row_count, options.is_reverse}),
       .command_id = transaction_->StartCommand()});
  while (true) {
    CO_ASSIGN_OR_RETURN(const ResultChunk chunk, co_await stream->ReadChunk());
    const auto observations = *Decode<std::vector<Observation>>(chunk.bytes);
    for (const Observation& observation : observations) {
      RecordRead(observation.key, observation.row);
      if (rows.emplace(observation.key, *observation.row).second) continue;
      client_.history.violations.push_back(fmt::format("P2: transaction {} scanned row {}/{} twice",
                                                       record_->id, group, observation.key.index));
    }
    if (chunk.is_last) co_return Status();
    co_await Sleep(client_.loop, options.pause_per_chunk);
  }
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

void RecordedTransaction::ChangeSchema(SchemaChange type) {
  Row definition{.balance = item_storage_id_, .writer_id = record_->id};
  CatalogChange change;
  // A truncation is recorded as the deletion of every item, which no write may be concurrent with.
  record_->has_scanned_table = type != SchemaChange::kDefinitionOnly;
  if (record_->has_scanned_table) change.consumed_table_ids = {kTableId};
  if (type == SchemaChange::kTruncateItems) {
    change.dropped_storage_ids = {item_storage_id_};
    ++definition.balance;
    for (GroupId group = 0;
         group < client_.history.initial_group_count.value_or(transaction_->GetGroupCount());
         ++group) {
      for (uint8_t index = kAccountCountPerGroup; index < kKeyCountPerGroup; ++index) {
        record_->effects.writes[{group, index}] = std::nullopt;
      }
    }
  }
  change.definitions[kTableId] = Encode(definition);
  transaction_->SetCatalogChange(std::move(change));
  record_->effects.writes[kDefinitionKey] = definition;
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
