#include "sql/catalog/sequence_state.h"

#include <algorithm>

#include "sql/catalog/catalog.h"
#include "txn/session_protocol.h"

namespace snapshard::sql {
namespace {

constexpr uint64_t kMaxBlockSize = 16384;
// For a setval()'s first reservation, and for any. Each one that is lost doubles the count.
constexpr uint32_t kMinReservationRetryCount = 4;
constexpr uint32_t kMaxReservationRetryCount = 1024;

using OperationSender = Function<SequenceState::Update(const SequenceOperation&)>;

Error MakeExhaustionError(const SequenceDefinition& sequence) {
  if (sequence.has_uncommitted_cycle) {
    return MakeError(
        sql_state::kFeatureNotSupported,
        "wrapping sequence \"{}\" around before ALTER SEQUENCE has committed is not supported",
        sequence.name);
  }
  const bool is_ascending = sequence.increment > 0;
  return MakeError(sql_state::kSequenceGeneratorLimitExceeded,
                   "nextval: reached {} value of sequence \"{}\" ({})",
                   is_ascending ? "maximum" : "minimum", sequence.name,
                   is_ascending ? sequence.maximum : sequence.minimum);
}

// Returns the definition in `image`, unless it is absent or has the version of `sequence`.
std::optional<SequenceDefinition> DecodeOtherVersion(const SequenceDefinition& sequence,
                                                     const CatalogImage& image) {
  const auto stored = image.definitions.FindOrDefault(sequence.id);
  if (stored == nullptr || stored->version == sequence.committed_version) return std::nullopt;
  std::string_view bytes = stored->bytes;
  RemoveDatabaseTag(bytes);
  Result<CatalogObject> object = Decode<CatalogObject>(bytes);
  if (!object.IsOk()) return std::nullopt;
  auto& newest = std::get<SequenceDefinition>(*object);
  newest.committed_version = stored->version;
  return std::move(newest);
}

// Returns the version of `sequence` in `image` if that differs only in its owner, grants or
// comment, and otherwise the version of `sequence` itself.
SnapshotVersion FindEquivalentVersion(const SequenceDefinition& sequence,
                                      const CatalogImage& image) {
  const auto newest = DecodeOtherVersion(sequence, image);
  return newest && AreSequencesEquivalent(sequence, *newest) ? newest->committed_version
                                                             : sequence.committed_version;
}

// It does not depend on the definition, which SendOperation() validates.
TableAccessSet MakeWriteAccess(const SequenceDefinition& sequence) {
  TableAccessSet accesses;
  accesses.Add({sequence.id, TableAccess::kObjectLock});
  return accesses;
}

// An operation that fails as outdated may have preceded the change, and so have taken effect. A
// repeated draw only leaves a gap, but a repeated assignment could make values repeat, so that
// needs the manager's rejection.
SequenceState::Update SendOperation(TransactionService& service, const SequenceDefinition& sequence,
                                    SequenceOperation operation) {
  const auto find_version = [&] {
    return FindEquivalentVersion(sequence, *service.GetCachedCatalog());
  };
  while (true) {
    operation.sequence_version = find_version();
    Result<SequencePosition> position = co_await service.UpdateSequence(operation);
    if (!position.GetStatus().HasCode(sql_state::kSerializationFailure) ||
        (operation.new_position &&
         position.GetStatus().GetError().detail != session_protocol::kRejectedSequenceDetail) ||
        find_version() <= operation.sequence_version) {
      co_return position;
    }
  }
}

// Repeats `operation` until it has drawn or assigned, and returns the position before that.
SequenceState::Update RunOperation(OperationSender send, SequenceOperation operation) {
  uint64_t blocking_id = 0;
  uint32_t retry_count = 0;
  while (true) {
    CO_ASSIGN_OR_RETURN(const SequencePosition position, co_await send(operation));
    if (operation.IsBlockedAt(position)) {
      if (std::exchange(blocking_id, position.reservation_id) != position.reservation_id)
        retry_count = 0;
      if (++retry_count >= position.reservation_retry_count)
        operation.ended_reservation_id = blocking_id;
    } else if (operation.ReservesAt(position)) {
      operation.ended_reservation_id = position.reservation_id + 1;
      operation.reservation_retry_count =
          std::min(2 * operation.reservation_retry_count, kMaxReservationRetryCount);
    } else {
      co_return position;
    }
  }
}

// Returns a position that no canceled setval() can replace afterwards.
SequenceState::Update RunRead(OperationSender send, SequenceOperation operation) {
  CO_ASSIGN_OR_RETURN(SequencePosition position, co_await send(operation));
  if (position.reservation_retry_count > 0) {
    // A setval() without `new_position` only waits for a reservation, or ends it.
    operation.reservation_retry_count = kMinReservationRetryCount;
    CO_ASSIGN_OR_RETURN(position, co_await RunOperation(std::move(send), operation));
  }
  co_return operation.parameters.ClampPosition(position);
}

OperationSender MakeSender(TransactionService& service, const SequenceDefinition& sequence) {
  return [&](const SequenceOperation& operation) {
    return SendOperation(service, sequence, operation);
  };
}

}  // namespace

bool AreSequencesEquivalent(const SequenceDefinition& left, SequenceDefinition right) {
  right.owner = left.owner;
  right.grants = left.grants;
  right.comment = left.comment;
  return Encode(left) == Encode(right);
}

Task<Result<SequencePosition>> ReadSequencePosition(TransactionService& service,
                                                    SequenceOperation operation) {
  return RunRead([&service](const SequenceOperation& read) { return service.UpdateSequence(read); },
                 operation);
}

Task<Result<SequencePosition>> SequenceState::ReadPosition(const SequenceDefinition& sequence) {
  return run_interruptibly_(RunRead(MakeSender(service_, sequence), sequence.MakeOperation()));
}

bool SequenceState::CanAccessSequence(const SequenceDefinition& sequence) {
  return get_transaction_().CanAccessTables(MakeWriteAccess(sequence));
}

void SequenceState::RecordLock(const SequenceDefinition& sequence) {
  get_transaction_().RecordTableAccess(MakeWriteAccess(sequence).GetAccesses().front());
}

Task<Status> SequenceState::WaitForLockRelease(const SequenceDefinition& sequence) {
  while (!CanAccessSequence(sequence)) {
    const TableAccessSet accesses = MakeWriteAccess(sequence);
    CO_RETURN_IF_ERROR(co_await get_transaction_().WaitForTables(accesses));
    // This fails if the holder has committed another definition.
    CO_RETURN_IF_ERROR((co_await ReadPosition(sequence)).GetStatus());
  }
  RecordLock(sequence);
  co_return Status();
}

std::optional<SequenceDefinition> SequenceState::FindNewerDefinition(
    const SequenceDefinition& sequence, const Status& status) {
  if (!status.HasCode(sql_state::kSerializationFailure) || !can_use_newer_definition_())
    return std::nullopt;
  auto newest = DecodeOtherVersion(sequence, *service_.GetCachedCatalog());
  if (!newest || newest->committed_version < sequence.committed_version ||
      newest->name != sequence.name || newest->schema_id != sequence.schema_id)
    return std::nullopt;
  return newest;
}

Task<Result<int64_t>> SequenceState::GetNextValue(const SequenceDefinition& sequence) {
  has_drawn_value_ = true;
  SequenceOperation operation = sequence.MakeOperation();
  Block block = blocks_[sequence.counter_id];
  if (block.last_used_value != block.last_reserved_value &&
      block.operation.parameters == operation.parameters &&
      block.cache_size == sequence.cache_size) {
    block.last_used_value += sequence.increment;
    if (block.statement_value_count == 0 && CanAccessSequence(sequence)) RecordLock(sequence);
  } else {
    blocks_.erase(sequence.counter_id);
    operation.draw_count = std::max<uint64_t>(sequence.cache_size,
                                              std::min(block.statement_value_count, kMaxBlockSize));
    SequencePosition position;
    // The expiry of the manager session ends the lock, so such a draw may follow the read of DDL.
    do {
      CO_RETURN_IF_ERROR(co_await WaitForLockRelease(sequence));
      CO_ASSIGN_OR_RETURN(position, co_await run_interruptibly_(
                                        RunOperation(MakeSender(service_, sequence), operation)));
    } while (!CanAccessSequence(sequence));
    const auto values = operation.parameters.GetNextValues(position, operation.draw_count);
    if (!values) co_return MakeExhaustionError(sequence);
    operation.sequence_version = FindEquivalentVersion(sequence, *service_.GetCachedCatalog());
    block = {operation, values->first, values->last, block.statement_value_count,
             sequence.cache_size};
  }
  ++block.statement_value_count;
  blocks_[sequence.counter_id] = block;
  CurrentValues& current = GetMutableCurrentValues();
  current.last_sequence_id = sequence.id;
  current.values[sequence.id] = block.last_used_value;
  co_return block.last_used_value;
}

Task<Status> SequenceState::SetValue(const SequenceDefinition& sequence, int64_t value,
                                     bool is_called) {
  if (value < sequence.minimum || value > sequence.maximum) {
    co_return MakeError(sql_state::kNumericValueOutOfRange,
                        "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                        sequence.name, sequence.minimum, sequence.maximum);
  }
  blocks_.erase(sequence.counter_id);
  SequenceOperation operation = sequence.MakeOperation();
  operation.new_position = {value, is_called};
  operation.always_reserves = true;
  operation.reservation_retry_count = kMinReservationRetryCount;
  CO_RETURN_IF_ERROR(
      (co_await run_interruptibly_(RunOperation(MakeSender(service_, sequence), operation)))
          .GetStatus());
  // A lock that was granted meanwhile may belong to a RESTART, which discards the assignment.
  CO_RETURN_IF_ERROR(co_await WaitForLockRelease(sequence));
  if (is_called) GetMutableCurrentValues().values[sequence.id] = value;
  co_return Status();
}

std::optional<int64_t> SequenceState::GetCurrentValue(ObjectId sequence_id) const {
  const auto entry = current_values_->values.find(sequence_id);
  if (entry == current_values_->values.end()) return std::nullopt;
  return entry->second;
}

Task<> SequenceState::FinishStatement() {
  has_drawn_value_ = false;
  for (auto [counter_id, block] : std::exchange(blocks_, {})) {
    if (block.last_used_value == block.last_reserved_value) continue;
    block.statement_value_count = 0;
    if (block.cache_size > 1) {
      blocks_[counter_id] = block;
      continue;
    }
    block.operation.draw_count = 0;
    block.operation.new_position = {block.last_used_value, true};
    block.operation.expected_position = {block.last_reserved_value, true};
    // A failure, or another session's use of the sequence meanwhile, only leaves a gap.
    std::ignore = co_await service_.UpdateSequence(block.operation);
  }
}

void SequenceState::Discard() {
  blocks_.clear();
  GetMutableCurrentValues() = {};
}

SequenceState::CurrentValues& SequenceState::GetMutableCurrentValues() {
  if (current_values_.use_count() > 1)
    current_values_ = std::make_shared<CurrentValues>(*current_values_);
  return *current_values_;
}

}  // namespace snapshard::sql
