#include "coordinator/session/cache/statement_cache.h"

#include <algorithm>
#include <atomic>

#include "common/background_destruction.h"
#include "coordinator/session/cache/sql_scanner.h"
#include "sql/parser/parser.h"
#include "sql/planner/planner.h"
#include "sql/types/text.h"

namespace snapshard {
namespace {

constexpr size_t kMaxPlansPerStatement = 8;
// The number of entries bounds the smaller plans.
constexpr int64_t kMaxUncountedPlanSize = int64_t{32} << 10;
constexpr int64_t kMaxCachedPlanSize = int64_t{4} << 20;
constexpr int64_t kMaxTotalCachedPlanSize = int64_t{128} << 20;
// Freeing this much takes about half a millisecond.
constexpr int64_t kMinDeferredPlanSize = int64_t{2} << 20;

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

// The parser cannot be stopped, so the peak of parsing and planning `text` is charged in advance.
// journal/stress-trial.md has the measurements. Returns null for a text that the cache bounds, or
// that the parser refuses.
Result<std::shared_ptr<MemoryCharge>> ChargeStatementMemory(std::string_view text) {
  constexpr size_t kTokenMemorySize = 160;
  constexpr size_t kStatementMemorySize = 1024;
  constexpr size_t kTextCopyCount = 4;
  if (text.size() <= StatementCache::kMaxTextSize || text.size() > sql::kMaxSqlTextSize)
    return nullptr;
  const TokenCounts counts = EstimateTokenCounts(text);
  auto charge = std::make_shared<MemoryCharge>();
  charge->SetSize(static_cast<int64_t>(kTextCopyCount * text.size() +
                                       kTokenMemorySize * counts.token_count +
                                       kStatementMemorySize * counts.semicolon_count));
  if (ExceedsQueryMemoryShare(charge->GetSize())) return MakeQueryMemoryError();
  return charge;
}

}  // namespace

PlanMemory::~PlanMemory() {
  if (cached_size_ > 0) total_cached_plan_size -= cached_size_;
}

void PlanMemory::SetSize(int64_t size, int64_t charged_size, bool is_text_cached) {
  // A script need not keep the plans of the statements that have run.
  is_cacheable_ = is_text_cached;
  if (size <= kMaxUncountedPlanSize) return;
  is_cacheable_ &=
      size <= kMaxCachedPlanSize && total_cached_plan_size + size <= kMaxTotalCachedPlanSize;
  if (is_cacheable_) {
    total_cached_plan_size += cached_size_ = size;
  } else {
    charge_.SetSize(std::max<int64_t>(size - charged_size, 0));
  }
}

bool PlannedStatement::HasRowCounts(const sql::RowCounts& row_counts) const {
  return !follows_row_counts || sql::HasRowCounts(*plan, row_counts);
}

std::shared_ptr<const ResultDescription> ResultDescription::Create(
    std::span<const sql::ResultColumn> columns) {
  auto description = std::make_shared<ResultDescription>();
  for (const sql::ResultColumn& column : columns) {
    description->types.push_back(column.type);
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
  if (const auto* explain = node->GetIf<sql::ast::Explain>()) node = explain->statement.get();
  if (const auto* cursor = node->GetIf<sql::ast::DeclareCursor>()) node = cursor->statement.get();
  return node->GetIf<sql::ast::Query>();
}

const StatementFingerprint& ParsedStatement::GetFingerprint() {
  if (fingerprint_) [[likely]]
    return *fingerprint_;
  const std::string text = NormalizeStatementText(
      sql::TruncateUtf8(std::string_view(*text_).substr(node_->text_offset, node_->text_size),
                        StatementFingerprint::kMaxHashedSize));
  return fingerprint_.emplace(StatementFingerprint{
      std::hash<std::string>()(text),
      std::string(sql::TruncateUtf8(text, StatementFingerprint::kMaxTextSize))});
}

std::shared_ptr<const PlannedStatement> ParsedStatement::FindPlan(const PlanningInputs& inputs) {
  for (auto plan = plans_.begin(); plan != plans_.end(); ++plan) {
    if ((*plan)->IsValidFor(inputs.catalog, inputs.access) &&
        (*plan)->HasRowCounts(inputs.row_counts) &&
        std::ranges::equal((*plan)->declared_types, inputs.declared_types) &&
        (inputs.allows_parameters || (*plan)->parameter_types.empty())) {
      std::rotate(plans_.begin(), plan, plan + 1);
      return plans_.front();
    }
  }
  return nullptr;
}

void ParsedStatement::AddPlan(std::shared_ptr<const PlannedStatement> plan) {
  if (!plan->memory.IsCacheable()) return;
  std::erase_if(plans_, [](const auto& candidate) { return candidate->catalog.expired(); });
  if (plans_.size() == kMaxPlansPerStatement) plans_.pop_back();
  plans_.insert(plans_.begin(), std::move(plan));
}

Result<std::shared_ptr<const PlannedStatement>> ParsedStatement::CreatePlan(
    const PlanningInputs& inputs) const {
  AddWork(sql::kParseCostPerByte * node_->text_size);  // A long statement is not tried on a loop.
  const AllocationMeter meter;
  const sql::BindContext context{.catalog = *inputs.catalog,
                                 .access = inputs.access,
                                 .parameter_types = inputs.declared_types,
                                 .allows_parameters = inputs.allows_parameters};
  const auto* copy = node_->GetIf<sql::ast::Copy>();
  ASSIGN_OR_RETURN(sql::BindResult bound,
                   copy ? sql::BindCopy(*copy, context) : sql::BindQuery(*FindQuery(), context));
  auto planned = std::make_shared<PlannedStatement>();
  planned->catalog = inputs.catalog;
  planned->access = inputs.access;
  planned->declared_types.assign(inputs.declared_types.begin(), inputs.declared_types.end());
  planned->parameter_types = bound.statement.parameter_types;
  if (bound.returns_rows || copy) planned->result = ResultDescription::Create(bound.columns);
  planned->command = bound.command;
  planned->benefits_from_literals = BenefitsFromLiterals(bound.statement);
  ASSIGN_OR_RETURN(planned->plan, sql::PlanStatement(std::move(bound.statement), *inputs.catalog,
                                                     inputs.row_counts));
  planned->acquires_locks = sql::AcquiresLocks(*planned->plan);
  planned->properties = sql::ComputePlanProperties(*planned->plan);
  // A statement relies on MayLockFirst() for its snapshot before its plan can be replaced.
  planned->follows_row_counts = sql::UsesRowCounts(*planned->plan) && !planned->MayLockFirst();
  const int64_t size = meter.GetSize();
  if (size >= kMinDeferredPlanSize) planned->plan = DeferDestruction(std::move(planned->plan));
  planned->memory.SetSize(
      size, size - meter.GetUnchargedSize() + (memory_charge_ ? memory_charge_->GetSize() : 0),
      text_->size() <= StatementCache::kMaxTextSize);
  return planned;
}

Result<std::shared_ptr<const ParsedText>> ParsedText::Create(
    std::shared_ptr<const std::string> text) {
  AddWork(text->size());
  ASSIGN_OR_RETURN(const auto charge, ChargeStatementMemory(*text));
  ASSIGN_OR_RETURN(std::vector<sql::ast::StatementPointer> nodes, sql::ParseStatements(*text));
  auto parsed = std::make_shared<ParsedText>(ParsedText{std::move(text)});
  for (sql::ast::StatementPointer& node : nodes) {
    if (node->text_size > StatementCache::kMaxTextSize) node = DeferDestruction(std::move(node));
    parsed->statements.push_back(
        std::make_shared<ParsedStatement>(parsed->text, std::move(node), charge));
  }
  constexpr size_t kMinDeferredStatementCount = 1024;
  return nodes.size() < kMinDeferredStatementCount ? parsed : DeferDestruction(std::move(parsed));
}

std::shared_ptr<const ParsedText> StatementCache::Find(std::string_view text) {
  if (text.size() > kMaxTextSize) return nullptr;
  const auto entry = entries_by_text_.find(text);
  if (entry == entries_by_text_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, entry->second);
  return entries_.front();
}

Result<std::shared_ptr<const ParsedText>> StatementCache::Parse(std::string_view text) {
  if (auto parsed = Find(text)) return parsed;
  ASSIGN_OR_RETURN(auto parsed, ParsedText::Create(std::make_shared<const std::string>(text)));
  Add(parsed);
  return parsed;
}

void StatementCache::Add(const std::shared_ptr<const ParsedText>& parsed) {
  const std::string_view text = *parsed->text;
  if (text.size() > kMaxTextSize || entries_by_text_.contains(text)) return;
  entries_.push_front(parsed);
  entries_by_text_.emplace(*parsed->text, entries_.begin());
  total_text_size_ += text.size();
  while (entries_.size() > kMaxEntryCount || total_text_size_ > kMaxTotalTextSize) {
    const std::string& evicted_text = *entries_.back()->text;
    total_text_size_ -= evicted_text.size();
    entries_by_text_.erase(evicted_text);
    entries_.pop_back();
  }
}

}  // namespace snapshard
