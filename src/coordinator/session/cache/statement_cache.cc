#include "coordinator/session/cache/statement_cache.h"

#include <algorithm>
#include <atomic>

#include "common/planning_work.h"
#include "sql/catalog/audited_tables.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_scanner.h"
#include "sql/planner/planner.h"

namespace snapshard {
namespace {

constexpr size_t kMaxPlansPerStatement = 8;
constexpr int64_t kMaxCachedPlanSize = int64_t{4} << 20;
constexpr int64_t kMaxTotalCachedPlanSize = int64_t{128} << 20;

std::atomic<int64_t> total_cached_plan_size;

bool HasIndexWithExpression(const sql::PlanNode& node) {
  const auto has_expression = [](const sql::IndexDefinition& index) {
    return index.predicate != nullptr ||
           std::ranges::any_of(index.keys, [](const auto& key) { return !key.GetColumn(); });
  };
  const auto* scan = std::get_if<sql::TableScan>(&node.operation);
  return scan != nullptr ? std::ranges::any_of(scan->source.table->indexes, has_expression)
                         : std::ranges::any_of(node.children, HasIndexWithExpression);
}

bool BenefitsFromLiterals(const sql::BoundStatement& statement) {
  return HasIndexWithExpression(statement.root) ||
         std::ranges::any_of(statement.common_tables, HasIndexWithExpression,
                             &sql::CommonTable::plan);
}

// The peak of parsing and planning `text`. journal/stress-trial.md has the measurements.
int64_t EstimateMemorySize(std::string_view text) {
  constexpr size_t kTokenMemorySize = 160;
  constexpr size_t kStatementMemorySize = 1024;
  constexpr size_t kTextCopyCount = 4;
  const TokenCounts counts = EstimateTokenCounts(text);
  return static_cast<int64_t>(kTextCopyCount * text.size() + kTokenMemorySize * counts.token_count +
                              kStatementMemorySize * counts.semicolon_count);
}

// The parser cannot be stopped, so its memory is charged in advance. Returns null for a text that
// the cache bounds, or that the parser refuses.
Result<std::shared_ptr<MemoryCharge>> ChargeStatementMemory(std::string_view text) {
  if (text.size() <= StatementCache::kMaxTextSize || text.size() > sql::kMaxSqlTextSize)
    return nullptr;
  auto charge = std::make_shared<MemoryCharge>();
  charge->SetSize(EstimateMemorySize(text));
  if (ExceedsQueryMemoryShare(charge->GetSize())) return MakeQueryMemoryError();
  return charge;
}

}  // namespace

PlanMemory::PlanMemory(int64_t size, int64_t uncharged_size, bool is_text_cached) {
  if (is_text_cached && size <= kMaxCachedPlanSize &&
      total_cached_plan_size + size <= kMaxTotalCachedPlanSize) {
    cached_size_ = size;
    total_cached_plan_size += size;
  } else {
    charge_.SetSize(uncharged_size);
  }
}

PlanMemory::~PlanMemory() { total_cached_plan_size -= cached_size_; }

std::shared_ptr<const ResultDescription> ResultDescription::Create(
    std::span<const sql::ResultColumn> columns) {
  auto description = std::make_shared<ResultDescription>();
  for (const sql::ResultColumn& column : columns) {
    if (column.is_ascii_only) description->ascii_only_indexes.push_back(description->types.size());
    description->types.push_back(column.type);
    description->domain_ids.push_back(column.domain_id);
    description->fields.push_back({.name = column.name,
                                   .table_oid = column.table_id,
                                   .column_number = column.column_number,
                                   .type_oid = column.type.GetOid(),
                                   .type_size = column.type.GetSize(),
                                   .type_modifier = column.type.modifier});
  }
  return description;
}

bool ResultDescription::HasSameNamesAndTypes(const ResultDescription& other) const {
  constexpr auto kName = &pgwire::FieldDescription::name;
  return types == other.types && std::ranges::equal(fields, other.fields, {}, kName, kName);
}

const sql::ast::Query* ParsedStatement::FindQuery() const {
  const sql::ast::Statement* node = node_.get();
  if (const auto* ddl = node->GetIf<sql::ast::Ddl>()) {
    // Its plan only supplies the parameter types.
    const auto* table = std::get_if<sql::ast::CreateTableAs>(&ddl->node);
    return table != nullptr && table->has_parameters ? table->query.get() : nullptr;
  }
  if (const auto* explain = node->GetIf<sql::ast::Explain>()) node = explain->statement.get();
  if (const auto* cursor = node->GetIf<sql::ast::DeclareCursor>()) node = cursor->statement.get();
  if (const auto* job = node->GetIf<sql::ast::RunJob>()) node = job->arguments.get();
  return node->GetIf<sql::ast::Query>();
}

int64_t ParsedStatement::GetMemorySize() {
  if (memory_size_ == 0) {
    memory_size_ =
        EstimateMemorySize(std::string_view(*text_).substr(node_->text_offset, node_->text_size));
  }
  return memory_size_;
}

std::shared_ptr<const MemoryCharge> ParsedStatement::AcquireMemoryCharge() {
  if (memory_charge_ != nullptr) return memory_charge_;
  if (auto charge = prepared_charge_.lock()) return charge;
  auto charge = std::make_shared<MemoryCharge>();
  charge->SetSize(GetMemorySize());
  prepared_charge_ = charge;
  return charge;
}

std::shared_ptr<const PlannedStatement> ParsedStatement::FindPlan(const PlanningInputs& inputs) {
  const auto is_matching = [&](const std::shared_ptr<const PlannedStatement>& plan) {
    return plan->IsValidFor(inputs.catalog, inputs.access) &&
           std::ranges::equal(plan->declared_types, inputs.declared_types) &&
           plan->time_zone.value_or(inputs.time_zone) == inputs.time_zone &&
           (inputs.allows_parameters || plan->parameter_types.empty());
  };
  if (const auto plan = std::ranges::find_if(plans_, is_matching); plan != plans_.end()) {
    std::rotate(plans_.begin(), plan, plan + 1);
    return plans_.front();
  }
  for (const auto& reference : uncached_plans_) {
    if (auto plan = reference.lock(); plan != nullptr && is_matching(plan)) return plan;
  }
  return nullptr;
}

void ParsedStatement::StorePlan(std::shared_ptr<const PlannedStatement> plan) {
  std::erase_if(plans_, [](const auto& candidate) { return candidate->catalog.expired(); });
  // The text is not cached, and a script need not keep the plans of the statements that have run.
  if (text_->size() > StatementCache::kMaxTextSize) return;
  if (plan->memory != nullptr && !plan->memory->IsCacheable()) {
    if (uncached_plans_.size() == kMaxPlansPerStatement) uncached_plans_.pop_back();
    uncached_plans_.insert(uncached_plans_.begin(), plan);
    return;
  }
  if (plans_.size() == kMaxPlansPerStatement) {
    // The plans for sessions with temporary tables displace one another before a shared one.
    const auto victim = std::ranges::find_if(plans_.rbegin(), plans_.rend(), [](const auto& other) {
      const auto catalog = other->catalog.lock();
      return catalog == nullptr || catalog->HasTemporaryObjects();
    });
    plans_.erase(std::prev(victim == plans_.rend() ? plans_.end() : victim.base()));
  }
  plans_.insert(plans_.begin(), std::move(plan));
}

Result<std::shared_ptr<const PlannedStatement>> ParsedStatement::CreatePlan(
    const PlanningInputs& inputs, const sql::RowCounts& row_counts,
    const sql::PlannerOptions& options, sql::Specialization* specialization) const {
  // The charge of a large text includes a part for the plan of each statement.
  PlanningScope scope(memory_charge_ != nullptr
                          ? memory_charge_->GetSize() * node_->text_size / std::ssize(*text_)
                          : 0);
  const sql::BindContext context{.catalog = *inputs.catalog,
                                 .access = inputs.access,
                                 .parameter_types = inputs.declared_types,
                                 .allows_parameters = inputs.allows_parameters,
                                 .time_zone = inputs.time_zone,
                                 .variables = variable_names_.get(),
                                 .expands_functions = true};
  const auto* copy = node_->GetIf<sql::ast::Copy>();
  ASSIGN_OR_RETURN(sql::BindResult bound,
                   copy ? sql::BindCopy(*copy, context) : sql::BindQuery(*FindQuery(), context));
  auto planned = std::make_shared<PlannedStatement>(PlannedStatement{
      .catalog = inputs.catalog,
      .access = inputs.access,
      .declared_types = {inputs.declared_types.begin(), inputs.declared_types.end()},
      .time_zone = bound.uses_time_zone ? std::optional(inputs.time_zone) : std::nullopt,
      .parameter_types = bound.statement.parameter_types,
      .result = bound.returns_rows || copy ? ResultDescription::Create(bound.columns) : nullptr,
      .command = bound.command,
      .benefits_from_literals = BenefitsFromLiterals(bound.statement),
      .has_unknown_domains = bound.has_unknown_domains,
      .view_ids = std::move(bound.view_ids),
      .domain_ids = std::move(bound.domain_ids),
      .function_grant_ids = std::move(bound.function_grant_ids),
      .expanded_routine_ids = std::move(bound.expanded_routine_ids),
      .relation_uses = std::move(bound.relation_uses),
      .row_counts = sql::SelectRowCounts(bound.statement, row_counts),
      .min_parallel_row_count = options.min_parallel_row_count});
  if (specialization == nullptr && !copy && GetActiveClusterVersion() >= 6)
    planned->scanned_tables =
        sql::ListScannedTables(bound.statement, *inputs.catalog, inputs.access);
  ASSIGN_OR_RETURN(
      planned->plan,
      sql::PlanStatement(std::move(bound.statement), *inputs.catalog, planned->row_counts, options,
                         specialization, /*has_variants=*/GetActiveClusterVersion() >= 6));
  planned->acquires_locks = sql::AcquiresLocks(*planned->plan);
  planned->output_argument_indexes = std::move(bound.output_argument_indexes);
  planned->routine_use = sql::GetRoutineUse(*planned->plan);
  // Each query of the routine confirms the snapshot if it needs to.
  planned->locks_all_reads =
      sql::LocksAllReads(*planned->plan) || planned->routine_use == sql::RoutineUse::kSoleCall;
  planned->has_non_waiting_lock = sql::HasNonWaitingLock(*planned->plan);
  const sql::ast::Query* ordered_query = FindQuery();
  planned->has_ordered_locks = ordered_query != nullptr && !ordered_query->order_by.empty() &&
                               !planned->has_non_waiting_lock &&
                               sql::HasOnDemandVariant(*planned->plan);
  planned->may_have_audited_access =
      inputs.catalog->HasUncommittedChange() ||
      !sql::ListAuditedAccesses(*inputs.catalog, sql::GetTableAccesses(*planned->plan)).empty();
  // A delegated call takes no increment locks, so it would wait for all their holders. Only a
  // session checks and records the use of an expanded routine, or writes the audit log.
  planned->is_delegable =
      variable_names_ != nullptr && planned->routine_use != sql::RoutineUse::kOther &&
      sql::IsSelfContained(*planned->plan) && !sql::HasIncrementPlan(*planned->plan) &&
      planned->expanded_routine_ids.empty() && !planned->may_have_audited_access;
  // No other message is handled while a routine runs.
  if (planned->routine_use == sql::RoutineUse::kNone)
    planned->request_pattern = sql::GetRequestPattern(*planned->plan);
  // A session acts on these properties before StartQuery(), so no other plan may take over there.
  if (planned->locks_all_reads || planned->KeepsOneShot() ||
      planned->request_pattern.can_start_early)
    planned->row_counts.clear();
  if (const int64_t size = scope.GetAllocatedSize(); size >= PlanMemory::kMinSize) {
    planned->memory = std::make_unique<PlanMemory>(size, scope.ReleaseCharge(),
                                                   text_->size() <= StatementCache::kMaxTextSize);
  }
  return planned;
}

Result<std::shared_ptr<const ParsedText>> ParsedText::Create(
    std::shared_ptr<const std::string> text) {
  ASSIGN_OR_RETURN(const auto charge, ChargeStatementMemory(*text));
  ASSIGN_OR_RETURN(std::vector<sql::ast::StatementPointer> nodes, sql::ParseStatements(*text));
  auto parsed = std::make_shared<ParsedText>(ParsedText{std::move(text)});
  for (sql::ast::StatementPointer& node : nodes) {
    parsed->statements.push_back(
        std::make_shared<ParsedStatement>(parsed->text, std::move(node), charge));
  }
  return parsed;
}

Result<std::shared_ptr<const ParsedText>> StatementCache::Parse(std::string_view text) {
  if (const auto entry = entries_by_text_.find(text); entry != entries_by_text_.end()) {
    entries_.splice(entries_.begin(), entries_, entry->second);
    return entries_.front();
  }
  ASSIGN_OR_RETURN(auto parsed, ParsedText::Create(std::make_shared<const std::string>(text)));
  if (text.size() > kMaxTextSize) return parsed;

  entries_.push_front(parsed);
  entries_by_text_.emplace(*parsed->text, entries_.begin());
  total_text_size_ += text.size();
  while (entries_.size() > kMaxEntryCount || total_text_size_ > kMaxTotalTextSize) {
    const std::string& evicted_text = *entries_.back()->text;
    total_text_size_ -= evicted_text.size();
    entries_by_text_.erase(evicted_text);
    entries_.pop_back();
  }
  return parsed;
}

}  // namespace snapshard
