#include "datanode/built_in_fragments.h"

#include "storage/lock_marker.h"
#include "storage/write_set.h"
#include "txn/built_in_fragment_codes.h"

namespace snapshard::datanode {
namespace {

using Procedure = Task<Result<ResultChunk>> (*)(ShardAccess& access, std::string_view arguments);

Task<Result<ResultChunk>> WriteRows(ShardAccess& access, std::string_view writes) {
  access.RaiseRowSizeLimit();
  for (Decoder decoder(writes); !decoder.IsAtEnd();) {
    const auto write = decoder.Read<RowWrite>();
    if (decoder.HasFailed() || write.key.size() < sizeof(StorageId))
      co_return MakeError(sql_state::kProtocolViolation, "malformed RowWrite in a request");
    if (IsLockMarker(write.key)) continue;
    // Only Insert() spills, which a bulk load needs.
    if (write.value && write.predecessor <= RowWrite::kNoPredecessor) {
      CO_ASSIGN_OR_RETURN(const bool is_inserted,
                          co_await access.Insert(write.key, *write.value, write.bucket, {}));
      if (is_inserted) continue;
    }
    CO_RETURN_IF_ERROR(
        (co_await access.Lock(write.key, LockMode::kUpdate, LockWaitPolicy::kWait)).GetStatus());
    CO_RETURN_IF_ERROR(access.Write(write.key, write.value, write.bucket, {}));
  }
  co_return ResultChunk();
}

Task<Result<ResultChunk>> ReadRow(ShardAccess& access, std::string_view key) {
  CO_ASSIGN_OR_RETURN(const auto row, co_await access.Read(key));
  co_return ResultChunk{.bytes = std::string(row.value_or("")), .row_count = row ? 1U : 0U};
}

class ProcedureExecution final : public FragmentExecution {
 public:
  ProcedureExecution(Procedure procedure, std::string_view arguments, ShardAccess& access)
      : procedure_(procedure), arguments_(arguments), access_(access) {}

  Task<Result<ResultChunk>> ProduceChunk() override { return procedure_(access_, arguments_); }

 private:
  const Procedure procedure_;
  const std::string arguments_;
  ShardAccess& access_;
};

class ProcedureFragment final : public Fragment {
 public:
  explicit ProcedureFragment(Procedure procedure) : procedure_(procedure) {}

  bool IsLargeScan() const override { return false; }
  // The result is one chunk, so no row of it has been delivered.
  Result<std::unique_ptr<FragmentExecution>> Start(std::string_view arguments,
                                                   uint64_t /*skipped_row_count*/,
                                                   ShardAccess& access) const override {
    return std::make_unique<ProcedureExecution>(procedure_, arguments, access);
  }

 private:
  const Procedure procedure_;
};

}  // namespace

FragmentDecoder AddBuiltInFragments(FragmentDecoder decoder) {
  return [decoder = std::move(decoder)](
             std::string_view code) mutable -> Result<std::shared_ptr<const Fragment>> {
    if (code == kWriteRowsFragment) return std::make_shared<const ProcedureFragment>(WriteRows);
    if (code == kReadRowFragment) return std::make_shared<const ProcedureFragment>(ReadRow);
    return decoder(code);
  };
}

}  // namespace snapshard::datanode
