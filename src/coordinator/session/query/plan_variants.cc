#include "coordinator/session/query/plan_variants.h"

#include <algorithm>

#include "common/stoppable_job.h"
#include "coordinator/session/query/query_execution.h"
#include "sql/executor/executable_plan.h"
#include "sql/planner/statistics.h"

namespace snapshard {
namespace {

constexpr size_t kMaxVariantCount = 16;
constexpr int64_t kMaxValueTestCost = int64_t{1} << 18;

using Tables = std::vector<sql::ScannedTable>;

// Whether a session that has acted on the properties of `generic` may run `variant`.
bool CanReplace(const PlannedStatement& variant, const PlannedStatement& generic) {
  const auto list_promises = [](const PlannedStatement& plan) {
    return std::array{plan.locks_all_reads,
                      plan.request_pattern.allows_early_successor,
                      plan.request_pattern.can_start_early,
                      plan.request_pattern.is_single_round,
                      plan.request_pattern.is_pure_read,
                      plan.KeepsOneShot()};
  };
  const auto list_properties = [](const PlannedStatement& plan) {
    return std::tuple(plan.acquires_locks, plan.has_ordered_locks, plan.has_non_waiting_lock,
                      plan.routine_use, plan.plan->reads_system_tables);
  };
  return std::ranges::equal(list_promises(variant), list_promises(generic), std::greater_equal()) &&
         list_properties(variant) == list_properties(generic) &&
         variant.parameter_types == generic.parameter_types;
}

// Discards the variants of outdated samples. Returns false unless each table has a sample.
bool CheckSamples(SampleCache& cache, const PlannedStatement& generic) {
  PlanVariants& variants = generic.variants;
  variants.samples.resize(generic.scanned_tables.size());
  bool is_complete = true;
  for (size_t index = 0; index < generic.scanned_tables.size(); ++index) {
    if (!generic.row_counts.empty())
      cache.CompareRowCounts(generic.scanned_tables[index], generic.row_counts);
    const auto& sample = cache.GetSample(generic.scanned_tables[index]);
    is_complete &= sample != nullptr;
    std::weak_ptr<const sql::TableSample>& used_sample = variants.samples[index];
    if (!used_sample.owner_before(sample) && !sample.owner_before(used_sample)) continue;
    used_sample = sample;
    variants.entries.clear();
  }
  return is_complete;
}

Result<PlanVariant> CreateVariant(const ParsedStatement& statement, const PlannedStatement& generic,
                                  const PlanningInputs& inputs, const sql::PlannerOptions& options,
                                  sql::Specialization specialization) {
  ASSIGN_OR_RETURN(auto planned, statement.CreatePlan(inputs, {}, options, &specialization));
  return PlanVariant{.tests = std::move(specialization.tests),
                     .min_parallel_row_count = options.min_parallel_row_count,
                     .planned = CanReplace(*planned, generic) ? std::move(planned) : nullptr};
}

// Returns nothing if the statement cannot wait for a thread.
Task<std::optional<Result<PlanVariant>>> PlanVariantForValues(SessionState& session,
                                                              const PreparedStatement& prepared,
                                                              sql::RowView parameters) {
  Tables tables = prepared.plan->scanned_tables;
  for (sql::ScannedTable& table : tables)
    table.sample = session.host.GetSampleCache().GetSample(table);
  auto job = [statement = prepared.statement, generic = prepared.plan,
              catalog = prepared.plan->catalog.lock(), tables = std::move(tables),
              time_zone =
                  prepared.plan->time_zone.value_or(session.variables.GetValues().time_zone),
              options = GetPlannerOptions(session), settings = session.GetSettings(),
              values = sql::Row(parameters.begin(), parameters.end())] {
    return CreateVariant(*statement, *generic,
                         {catalog, generic->access, generic->declared_types, time_zone}, options,
                         {tables, {.parameters = values, .settings = settings}});
  };
  std::optional<Result<PlanVariant>> variant;
  if (prepared.statement->GetNode().text_size < BackgroundThread::kMinTextSize &&
      TryWithBoundedCost(kMaxOnLoopPlanningCost, [&] { variant = job(); }))
    co_return variant;
  if (session.is_starting_early) co_return std::nullopt;
  co_return co_await session.interrupter.RunInterruptibly(
      session.host.GetBackgroundThread().Run(std::move(job)));
}

}  // namespace

Task<Result<std::shared_ptr<const sql::ExecutablePlan>>> ChoosePlanVariant(
    SessionState& session, const PreparedStatement& prepared, sql::RowView parameters) {
  const std::shared_ptr<const PlannedStatement> generic = prepared.plan;
  // The generic plan uses every applicable index.
  const auto& variables = session.variables.GetValues().texts;
  if (const auto entry = variables.find("enable_seqscan");
      entry != variables.end() && entry->second == "off")
    co_return generic->plan;

  SampleCache& cache = session.host.GetSampleCache();
  if (!CheckSamples(cache, *generic)) {
    if (session.is_starting_early) co_return generic->plan;
    CO_RETURN_IF_ERROR(co_await session.interrupter.RunInterruptibly(
        cache.WaitForFirstSamples(generic->scanned_tables)));
    if (!CheckSamples(cache, *generic)) co_return generic->plan;
  }
  // While all tables are small, every plan is fast, and the generic one tolerates growth.
  const sql::PlannerOptions options = GetPlannerOptions(session);
  if (std::ranges::none_of(generic->variants.samples, [&](const auto& sample) {
        return options.IsLarge(sample.lock()->GetRowCount());
      }))
    co_return generic->plan;

  std::vector<PlanVariant>& variants = generic->variants.entries;
  const sql::EvaluationContext context{.parameters = parameters, .settings = session.GetSettings()};
  const auto is_matching = [&](const PlanVariant& variant) {
    return variant.min_parallel_row_count == options.min_parallel_row_count &&
           variant.tests.HaveSameResults(context);
  };
  const auto get_plan = [&](const PlanVariant& variant) {
    return (variant.planned != nullptr ? variant.planned : generic)->plan;
  };
  // Costly tests are left to the planning of a new variant, which can use a thread.
  auto match = variants.end();
  TryWithBoundedCost(kMaxValueTestCost,
                     [&] { match = std::ranges::find_if(variants, is_matching); });
  if (match != variants.end()) {
    std::rotate(variants.begin(), match, match + 1);
    co_return get_plan(variants.front());
  }

  std::optional<Result<PlanVariant>> variant =
      co_await PlanVariantForValues(session, prepared, parameters);
  CO_RETURN_IF_ERROR(session.interrupter.GetReason());
  if (!variant) co_return generic->plan;
  // Statistics fail no statement, even if they lead to a plan that is too large.
  if (!variant->IsOk()) co_return generic->plan;
  const PlannedStatement* planned = (*variant)->planned.get();
  if (planned != nullptr && planned->memory != nullptr && !planned->memory->IsCacheable())
    co_return planned->plan;
  if (variants.size() == kMaxVariantCount) variants.pop_back();
  co_return get_plan(*variants.insert(variants.begin(), **std::move(variant)));
}

Task<Status> DiscardStatistics(SessionState& session, std::vector<StorageId> storage_ids) {
  session.host.GetRowCountCache().ClearCounts();
  if (GetActiveClusterVersion() < 6) co_return Status();
  // The samples of an unreachable coordinator expire by themselves.
  co_return (
      co_await session.interrupter.RunInterruptibly(session.host.GetDirectory().SendRequest(
          {.kind = SessionRequest::Kind::kClearSamples, .storage_ids = std::move(storage_ids)})))
      .GetStatus();
}

}  // namespace snapshard
