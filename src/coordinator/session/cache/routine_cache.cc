#include "coordinator/session/cache/routine_cache.h"

#include "sql/binder/call_privileges.h"
#include "sql/expression/evaluator.h"
#include "sql/routine/validation.h"

namespace snapshard {
namespace {

constexpr int64_t kMemorySizePerBodyByte = 100;
constexpr size_t kEntryOverhead = 256;  // In bytes of a body.

// Such a call must not see the writes of the earlier one, and only a query gives it an older read
// view. `has_volatile_call` is set once a volatile routine has been called.
bool CallsStableRoutineAfterVolatile(const sql::Expression& node, bool& has_volatile_call) {
  if (!node.Has(sql::Expression::kAsync)) return false;
  for (const sql::ExpressionPtr& argument : node.arguments) {
    if (CallsStableRoutineAfterVolatile(*argument, has_volatile_call)) return true;
  }
  if (!sql::IsRoutineCall(node)) return false;
  if (node.function.definition->volatility != sql::Volatility::kVolatile) return has_volatile_call;
  has_volatile_call = true;
  return false;
}

}  // namespace

Result<std::shared_ptr<CompiledRoutine>> CompiledRoutine::Create(
    std::shared_ptr<const sql::RoutineDefinition> definition) {
  auto routine = std::make_shared<CompiledRoutine>();
  if (definition->body.size() > RoutineCache::kMaxBodySize ||
      definition->id == sql::kInlineRoutineId) {
    routine->memory_charge_.SetSize(
        kMemorySizePerBodyByte *
        static_cast<int64_t>(std::min(definition->body.size(), sql::program::kMaxBodySize)));
  }
  ASSIGN_OR_RETURN(
      routine->program_,
      sql::program::ParseProgram(definition->body, sql::program::GetSignature(*definition)));
  routine->queries_.resize(routine->program_.queries.size());
  routine->definition_ = std::move(definition);
  return routine;
}

CompiledRoutine::CachedQuery& CompiledRoutine::GetCachedQuery(
    sql::program::QueryIndex index, const sql::program::QueryInputs& inputs) {
  CachedQuery& cached = queries_[index];
  if (cached.expanded_names != inputs.expanded_names ||
      cached.ascii_only_indexes != inputs.ascii_only_indexes)
    cached = {inputs.expanded_names, inputs.ascii_only_indexes};
  return cached;
}

std::shared_ptr<ParsedStatement> CompiledRoutine::GetStatement(
    sql::program::QueryIndex index, const sql::program::QueryInputs& inputs) {
  CachedQuery& cached = GetCachedQuery(index, inputs);
  if (cached.statement == nullptr) {
    const sql::program::Query& query = program_.queries[index];
    cached.statement = std::make_shared<ParsedStatement>(query.text, query.node);
    cached.statement->SetVariableNames(ListVariableNames(program_, query, inputs));
  }
  return cached.statement;
}

const CompiledRoutine::BoundExpression& CompiledRoutine::FindExpression(
    sql::program::QueryIndex index, const sql::program::QueryInputs& inputs,
    const std::shared_ptr<const sql::Catalog>& catalog, const sql::AccessContext& access) {
  constexpr size_t kMaxExpressionCount = 8;
  for (const BoundExpression& bound : GetCachedQuery(index, inputs).expressions) {
    if (!bound.catalog.owner_before(catalog) && !catalog.owner_before(bound.catalog) &&
        bound.types == inputs.types && bound.access == access)
      return bound;
  }
  const sql::program::Query& query = program_.queries[index];
  const auto* node = query.node->GetIf<sql::ast::Query>();
  static const BoundExpression kNoExpression;
  if (node == nullptr) return kNoExpression;
  const sql::VariableNames names = ListVariableNames(program_, query, inputs);
  // After an error, the query's run reports it. Other sessions can run during the binding.
  std::vector<ObjectId> domain_ids;
  const auto result = sql::BindSimpleQuery(
      *node,
      {.catalog = *catalog, .access = access, .parameter_types = inputs.types, .variables = &names},
      &domain_ids);
  std::vector<ObjectId> grant_ids;
  bool has_volatile_call = false;
  sql::ExpressionPtr expression =
      result.IsOk() && *result != nullptr && sql::UsesSessionOnlyForRoutines(**result) &&
              !CallsStableRoutineAfterVolatile(**result, has_volatile_call) &&
              sql::CheckCallPrivileges(*catalog, access, *result, grant_ids).IsOk()
          ? sql::FoldConstants(*result)
          : nullptr;
  std::vector<BoundExpression>& expressions = GetCachedQuery(index, inputs).expressions;
  if (expressions.size() == kMaxExpressionCount) expressions.pop_back();
  return *expressions.insert(expressions.begin(),
                             {catalog, access, inputs.types, std::move(expression),
                              std::move(domain_ids), std::move(grant_ids)});
}

std::shared_ptr<CallProfile> CompiledRoutine::GetProfile(
    const std::shared_ptr<const sql::Catalog>& catalog, const sql::AccessContext& access) {
  constexpr size_t kMaxProfileCount = 8;
  for (const auto& profile : profiles_) {
    if (profile->IsValidFor(catalog, access)) return profile;
  }
  std::erase_if(profiles_, [](const auto& profile) { return profile->IsExpired(); });
  if (profiles_.size() == kMaxProfileCount) profiles_.pop_back();
  return *profiles_.insert(profiles_.begin(), std::make_shared<CallProfile>(catalog, access));
}

std::shared_ptr<const FragmentCode> RoutineCache::GetCatalogCode(const sql::Catalog& catalog,
                                                                 const CatalogImage& image) {
  if (catalog.GetEncodedSize() > kMaxCallCatalogSize) return nullptr;
  if (std::exchange(catalog_code_version_, image.version) != image.version) catalog_codes_.clear();
  const auto [entry, is_new] = catalog_codes_.try_emplace(catalog.GetDatabaseId());
  if (!is_new) return entry->second;
  std::string bytes = std::string(kCallCatalogMarker) +
                      Encode(CallCatalog{catalog.GetDatabaseId(), image.ComputeDelta({})});
  if (bytes.size() <= kMaxCallCatalogSize)
    entry->second = FragmentCode::Create(std::move(bytes), /*scanned_table_ids=*/{});
  return entry->second;
}

Result<std::shared_ptr<CompiledRoutine>> RoutineCache::Compile(
    const sql::Catalog& catalog, const sql::RoutineDefinition& definition) {
  if (const auto entry = entries_.find(&definition); entry != entries_.end()) return entry->second;
  ASSIGN_OR_RETURN(auto routine,
                   CompiledRoutine::Create({catalog.Retain(definition.id), &definition}));
  if (definition.body.size() > kMaxBodySize) return routine;
  if (total_size_ > kMaxTotalBodySize) *this = {};
  total_size_ += definition.body.size() + kEntryOverhead;
  return entries_[&definition] = std::move(routine);
}

}  // namespace snapshard
