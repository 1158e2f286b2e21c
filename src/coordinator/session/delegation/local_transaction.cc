#include "coordinator/session/delegation/local_transaction.h"

#include "sql/executor/fragment.h"

namespace snapshard::delegation {
namespace {

constexpr size_t kMaxCachedFragmentCount = 4096;

}  // namespace

// Its request runs to its end when this stream, or a later one, is first read.
class LocalTransaction::Stream final : public ResultStream {
 public:
  Stream(LocalTransaction& transaction, FragmentRequest fragment_request)
      : request(std::move(fragment_request)), transaction_(transaction) {}
  ~Stream() override {
    if (transaction_.queued_streams_.remove(this) > 0 && request.acquires_locks)
      std::ignore = transaction_.RecordFailure(MakeDeclinedCallError("a write was not awaited"));
  }

  Task<Result<ResultChunk>> ReadChunk() override {
    CO_RETURN_IF_ERROR(co_await transaction_.RunRequests(*this));
    co_return std::move(chunks[next_chunk_index_++]);
  }

  const FragmentRequest request;
  std::vector<ResultChunk> chunks;  // Empty until the request has succeeded.

 private:
  LocalTransaction& transaction_;
  size_t next_chunk_index_ = 0;
};

Task<Result<bool>> LocalTransaction::FinishQuery(bool may_restart) {
  CO_RETURN_IF_ERROR(failure_);
  const Result<bool> is_valid = co_await access_.FinishQuery(may_restart);
  CO_RETURN_IF_ERROR(RecordFailure(is_valid.GetStatus()));
  co_return *is_valid;
}

std::unique_ptr<ResultStream> LocalTransaction::Execute(FragmentRequest request) {
  if (request.group != access_.GetGroup())
    std::ignore = RecordFailure(MakeDeclinedCallError("it needs rows of another group"));
  auto stream = std::make_unique<Stream>(*this, std::move(request));
  queued_streams_.push_back(stream.get());
  return stream;
}

Task<Status> LocalTransaction::RunRequests(Stream& stream) {
  while (failure_.IsOk() && stream.chunks.empty()) {
    Stream& next = *queued_streams_.front();
    queued_streams_.pop_front();
    Result<std::vector<ResultChunk>> chunks = co_await RunRequest(next.request);
    CO_RETURN_IF_ERROR(RecordFailure(chunks.GetStatus()));
    next.chunks = *std::move(chunks);
  }
  co_return failure_;
}

Task<Result<std::vector<ResultChunk>>> LocalTransaction::RunRequest(
    const FragmentRequest& request) {
  std::shared_ptr<const Fragment> fragment;
  if (const auto entry = fragments_.find(request.code->id); entry != fragments_.end()) {
    fragment = entry->second;
  } else {
    // The plan keeps the shared tables of its fragments registered.
    CO_ASSIGN_OR_RETURN(fragment, sql::DecodeFragment(request.code->bytes));
    if (fragments_.size() >= kMaxCachedFragmentCount) fragments_.clear();
    fragments_.emplace(request.code->id, fragment);
  }
  co_return co_await access_.RunFragment(*fragment, request);
}

Task<Status> LocalTransaction::TakeLatestSnapshot() {
  co_return RecordFailure(MakeDeclinedCallError("it needs a snapshot from the manager"));
}

bool LocalTransaction::CanAccessTables(const TableAccessSet& accesses) {
  return std::ranges::all_of(accesses.GetAccesses(), [&](const TableAccess& access) {
    const auto entry = definition_.access_kinds.find(access.table_id);
    return entry != definition_.access_kinds.end() && (access.kinds & ~entry->second) == 0;
  });
}

Task<Status> LocalTransaction::WaitForTables(const TableAccessSet& /*accesses*/) {
  co_return RecordFailure(MakeDeclinedCallError("its coordinator has not recorded a table access"));
}

Status LocalTransaction::RecordFailure(const Status& status) {
  if (failure_.IsOk()) failure_ = status;
  return failure_;
}

}  // namespace snapshard::delegation
