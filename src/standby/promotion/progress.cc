#include "standby/promotion/progress.h"

#include "storage/key_range.h"
#include "storage/write_set.h"
#include "txn/built_in_fragment_codes.h"
#include "txn/standby_marker.h"

namespace snapshard::standby {
namespace {

std::unique_ptr<ResultStream> SendRequest(const StandbyTransaction& standby, GroupId group,
                                          std::string arguments, bool is_write) {
  // FragmentCode::Create() never reaches these IDs, and would make a simulation depend on earlier
  // ones.
  static const auto kWriteCode = std::make_shared<const FragmentCode>(
      FragmentCode{UINT64_MAX, std::string(kWriteRowsFragment)});
  static const auto kReadCode = std::make_shared<const FragmentCode>(
      FragmentCode{UINT64_MAX - 1, std::string(kReadRowFragment)});
  return standby.transaction->Execute(
      {.group = group,
       .code = is_write ? kWriteCode : kReadCode,
       .arguments = std::move(arguments),
       .command_id = standby.command_id,
       .acquires_locks = is_write,
       .map_version = standby.transaction->GetBucketMap(nullptr)->version});
}

Task<Status> WriteProgressRow(const StandbyTransaction& standby, std::optional<std::string> row) {
  const auto stream = standby.SendWrites(
      0, Encode(RowWrite{.key = standby.progress_key, .value = row, .bucket = kReplicatedBucket}));
  co_return (co_await stream->ReadChunk()).GetStatus();
}

}  // namespace

Task<Result<std::optional<StandbyTransaction>>> StandbyTransaction::Begin(
    TransactionService& service, uint64_t cluster_id) {
  StandbyTransaction standby{.service = &service};
  CO_ASSIGN_OR_RETURN(standby.transaction, co_await service.Begin());
  if (!IsStandby(*standby.transaction->GetCatalog())) co_return std::optional<StandbyTransaction>();
  standby.command_id = standby.transaction->StartCommand();
  // A cluster that was restored from a standby's archive still has that standby's row.
  standby.progress_key = GetStorageRange(kStandbyMarkerId).begin + Encode(cluster_id);
  auto stream = SendRequest(standby, 0, standby.progress_key, /*is_write=*/false);
  CO_ASSIGN_OR_RETURN(const ResultChunk chunk, co_await stream->ReadChunk());
  stream.reset();
  if (chunk.row_count > 0) {
    CO_ASSIGN_OR_RETURN(standby.progress, Decode<Progress>(chunk.bytes));
  }
  co_return std::optional(std::move(standby));
}

std::unique_ptr<ResultStream> StandbyTransaction::SendWrites(GroupId group,
                                                             std::string writes) const {
  return SendRequest(*this, group, std::move(writes), /*is_write=*/true);
}

Task<Status> StandbyTransaction::WriteProgress() const {
  return WriteProgressRow(*this, Encode(progress));
}

Task<Status> StandbyTransaction::DeleteProgress() const {
  return WriteProgressRow(*this, std::nullopt);
}

Task<Status> StandbyTransaction::AssignSequences(const SequencePositions& sequences) const {
  SequenceOperation operation{
      .sequence_id = kStandbyMarkerId,
      .sequence_version = transaction->GetCatalog()->GetDefinitionVersion(kStandbyMarkerId)};
  // Started together, they share their round trips.
  std::vector<std::pair<SequenceOperation, Task<Result<SequencePosition>>>> assignments;
  for (const auto& sequence : sequences) {
    std::tie(operation.counter_id, operation.new_position) = sequence;
    assignments.emplace_back(operation, service->UpdateSequence(operation)).second.Start();
  }
  for (auto& [started_operation, task] : assignments) {
    // A started task cannot be awaited. Its repetition has the same effect, and follows all others.
    if (task.IsDone()) {
      CO_RETURN_IF_ERROR(task.TakeResult().GetStatus());
    } else {
      task = service->UpdateSequence(started_operation);
      CO_RETURN_IF_ERROR((co_await task).GetStatus());
    }
  }
  co_return Status();
}

Task<Status> StandbyTransaction::RaiseObjectCounter() const {
  CO_ASSIGN_OR_RETURN(const uint64_t value, co_await service->AdvanceCounter(kObjectIdCounter, 0));
  if (value >= progress.object_counter) co_return Status();
  co_return (co_await service->AdvanceCounter(kObjectIdCounter, progress.object_counter - value))
      .GetStatus();
}

}  // namespace snapshard::standby
