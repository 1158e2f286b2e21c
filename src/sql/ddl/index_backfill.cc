#include "sql/ddl/index_backfill.h"

#include <algorithm>

#include "runtime/concurrent_tasks.h"
#include "sql/planner/planner.h"
#include "sql/types/key_encoding.h"

namespace snapshard::sql {
namespace {

// Each range must look for its keys among the entries of the earlier ones, so more ranges cost
// more.
constexpr uint32_t kMaxRangeCount = 32;
constexpr size_t kConcurrentRangeCount = 4;
constexpr size_t kMaxBoundSize = 256;  // In bytes. Any keys give adjacent ranges.
// Each record is a change of the catalog, after which all statements are planned again.
constexpr Duration kMinRecordInterval = std::chrono::seconds(10);

class IndexBackfill {
 public:
  IndexBackfill(const DdlContext& context, BackfillOptions options)
      : context_(context), options_(std::move(options)) {}

  Task<Status> Run() {
    CO_RETURN_IF_ERROR(co_await RunStep([&](Transaction& transaction, CatalogPointer& catalog) {
      return PrepareRanges(transaction, catalog);
    }));
    unstarted_ranges_.assign(progress_.pending_ranges.rbegin(), progress_.pending_ranges.rend());
    if (unstarted_ranges_.size() > 1) {
      CO_RETURN_IF_ERROR(co_await RunConcurrently(*context_.loop, kConcurrentRangeCount,
                                                  [this](size_t) { return FillRanges(); }));
    } else {
      CO_RETURN_IF_ERROR(co_await FillRanges());
    }
    // A writer that waited for the entries of another range would delay the lock of these passes.
    StepRunner locking_runner(context_.service, catalog_);
    locking_runner.lock_tables = options_.lock_tables;
    for (int pass_count = kMaxUnlockedPassCount; !progress_.pending_ranges.empty(); ++pass_count) {
      for (const RowKeyRange& range : std::vector(progress_.pending_ranges)) {
        CO_RETURN_IF_ERROR(co_await locking_runner.Run(options_.max_attempt_count, SkipStep));
        CO_RETURN_IF_ERROR((co_await RunPass(range, pass_count)).GetStatus());
      }
    }
    co_return Status();
  }

 private:
  // An idle writer can hold the entries that a pass skips, so each later pass first waits for the
  // running writers.
  static constexpr int kMaxUnlockedPassCount = 3;

  static Task<Status> SkipStep(Transaction& /*transaction*/, CatalogPointer& /*catalog*/) {
    co_return Status();
  }

  Task<Status> RunStep(StepRunner::Step step) {
    StepRunner runner(context_.service, catalog_);
    co_return co_await runner.Run(options_.max_attempt_count, step);
  }

  // Runs the checks that need the whole table, and sets `progress_`.
  Task<Status> PrepareRanges(Transaction& transaction, CatalogPointer catalog) {
    CO_RETURN_IF_ERROR(options_.check_catalog(*catalog));
    catalog_ = catalog;
    const TableDefinition& table = *catalog->FindRelation(options_.index_id).table;
    for (RowWork& work : PlanIndexChecks(catalog, table.id, options_.index_id))
      CO_RETURN_IF_ERROR((co_await RunRowWork(std::move(work), transaction, context_)).GetStatus());
    if (options_.progress) {
      progress_ = *options_.progress;
      co_return Status();
    }
    std::vector<std::string> bounds;
    if (const uint32_t count = co_await ChooseRangeCount(table, transaction); count > 1) {
      CO_ASSIGN_OR_RETURN(bounds, co_await SampleBounds(*catalog, table, count, transaction));
    }
    bounds.emplace_back(1, kKeyUpperBound);
    progress_ = {.range_count = static_cast<uint32_t>(bounds.size())};
    for (std::string begin; const std::string& end : bounds)
      progress_.pending_ranges.push_back({std::exchange(begin, end), end});
    co_return Status();
  }

  Task<Status> AddRowCounts(const TableDefinition& table, GroupId group, uint64_t& row_count) {
    for (const TableDefinition& part :
         table.IsPartitioned() ? std::span(table.partitions) : std::span(&table, 1)) {
      if (row_count >= kMaxRangeCount * GetRangeRowCount()) break;
      CO_ASSIGN_OR_RETURN(const uint64_t count,
                          co_await context_.service.EstimateRowCount(group, part.storage_id));
      row_count += count;
    }
    co_return Status();
  }

  // A shorter range would gain nothing from being resumable.
  uint64_t GetRangeRowCount() const { return uint64_t{16} * context_.min_parallel_row_count; }

  Task<uint32_t> ChooseRangeCount(const TableDefinition& table, Transaction& transaction) {
    if (context_.min_parallel_row_count == 0) co_return 1;
    const GroupId group_count = table.IsReplicated() ? 1 : transaction.GetGroupCount();
    uint64_t row_count = 0;
    // During a failover the table may be large, and the sample waits for the new primary.
    const Status status = co_await RunConcurrently(*context_.loop, group_count, [&](size_t group) {
      return AddRowCounts(table, group, row_count);
    });
    if (!status.IsOk()) co_return kMaxRangeCount;
    if (row_count < context_.min_parallel_row_count) co_return 1;
    const uint64_t count = row_count / GetRangeRowCount();
    co_return std::clamp<uint64_t>(count / kConcurrentRangeCount * kConcurrentRangeCount,
                                   kConcurrentRangeCount, kMaxRangeCount);
  }

  // Returns fewer than `range_count` ascending keys.
  Task<Result<std::vector<std::string>>> SampleBounds(const Catalog& catalog,
                                                      const TableDefinition& table,
                                                      uint32_t range_count,
                                                      Transaction& transaction) {
    CO_ASSIGN_OR_RETURN(auto plan, PlanKeySample(table, range_count, catalog));
    const auto execution = Execution::Start(
        std::move(plan), {transaction, context_.virtual_tables, context_.evaluation});
    std::vector<std::string> keys;
    for (RowBatch batch; !execution->IsFinished();) {
      CO_RETURN_IF_ERROR(co_await execution->ReadBatch(batch));
      for (size_t index = 0; index < batch.GetRowCount(); ++index)
        keys.emplace_back(batch.GetRow(index)[0].AsString().substr(0, kMaxBoundSize));
    }
    std::ranges::sort(keys);
    std::vector<std::string> bounds;
    for (size_t index = 1; index < range_count && !keys.empty(); ++index) {
      const std::string& key = keys[(2 * index - 1) * keys.size() / (2 * (range_count - 1))];
      if (key > (bounds.empty() ? "" : bounds.back()) && key < std::string(1, kKeyUpperBound))
        bounds.push_back(key);
    }
    co_return bounds;
  }

  Task<Status> FillRanges() {
    while (!unstarted_ranges_.empty()) {
      const RowKeyRange range = std::move(unstarted_ranges_.back());
      unstarted_ranges_.pop_back();
      bool is_finished = false;
      for (int pass_count = 0; pass_count < kMaxUnlockedPassCount && !is_finished; ++pass_count) {
        CO_ASSIGN_OR_RETURN(is_finished, co_await RunPass(range, pass_count));
      }
    }
    co_return Status();
  }

  Task<Status> FillRange(Transaction& transaction, CatalogPointer catalog, const RowKeyRange& range,
                         int earlier_pass_count, uint64_t& skipped_row_count) {
    CO_RETURN_IF_ERROR(options_.check_catalog(*catalog));
    const ObjectId table_id = catalog->FindRelation(options_.index_id).table->id;
    RowWork work = PlanIndexFill(catalog, table_id, options_.index_id, range, earlier_pass_count);
    if (progress_.range_count > 1) work.memory_budget_divisor = kConcurrentRangeCount;
    CO_ASSIGN_OR_RETURN(skipped_row_count,
                        co_await RunRowWork(std::move(work), transaction, context_));
    co_return Status();
  }

  // A pass commits its entries, and later passes skip only rows that still have none. Returns
  // whether the range is finished.
  Task<Result<bool>> RunPass(const RowKeyRange& range, int earlier_pass_count) {
    uint64_t skipped_row_count = 0;
    CO_RETURN_IF_ERROR(co_await RunStep([&](Transaction& transaction, CatalogPointer& catalog) {
      return FillRange(transaction, catalog, range, earlier_pass_count, skipped_row_count);
    }));
    if (skipped_row_count > 0) co_return false;
    std::erase(progress_.pending_ranges, range);
    if (!options_.record_progress || progress_.pending_ranges.empty() ||
        context_.loop->GetTime() < next_record_time_)
      co_return true;
    next_record_time_ = TimePoint::max();
    CO_RETURN_IF_ERROR(co_await options_.record_progress(progress_));
    next_record_time_ = context_.loop->GetTime() + kMinRecordInterval;
    co_return true;
  }

  const DdlContext& context_;
  const BackfillOptions options_;
  CatalogPointer catalog_ = context_.catalog;
  BuildProgress progress_;
  std::vector<RowKeyRange> unstarted_ranges_;  // The next one is last.
  TimePoint next_record_time_ = TimePoint::min();
};

}  // namespace

Task<Status> BackfillIndex(const DdlContext& context, BackfillOptions options) {
  IndexBackfill backfill(context, std::move(options));
  co_return co_await backfill.Run();
}

}  // namespace snapshard::sql
