#include "coordinator/session/cache/program_hosting.h"

#include "sql/binder/call_privileges.h"

namespace snapshard {
namespace {

// As QueryResult::lacks_domains. The tables of a view are among the plan's relations.
bool LacksDomains(const sql::Catalog& catalog, const PlannedStatement& plan) {
  const auto has_domain = [&](const sql::RelationUse& use) {
    const auto* table = catalog.Find<sql::TableDefinition>(use.relation_id);
    return table != nullptr && !table->domain_checks.empty();
  };
  return plan.routine_use == sql::RoutineUse::kNone && plan.domain_ids.empty() &&
         std::ranges::none_of(plan.relation_uses, has_domain);
}

}  // namespace

sql::DataType GetExpectedResultType(const sql::Catalog& catalog,
                                    const sql::RoutineDefinition& routine,
                                    const sql::Value& null_row) {
  // The caller's plan can be older than the columns of a row type, so its fields count.
  return null_row.IsNull() ? sql::GetDataType(catalog, routine.result_type_id)
                           : sql::DataType::FromRow(sql::TypeId::kRecord, null_row);
}

void RestoreRowTypeId(const sql::Catalog& caller_catalog, const sql::RoutineDefinition& routine,
                      sql::DataType& result_type) {
  if (routine.result_type_id < sql::kFirstUserObjectId || !result_type.IsRow()) return;
  // A stored call can be older than its statement's catalog.
  const sql::DataType declared = sql::GetDataType(caller_catalog, routine.result_type_id);
  constexpr auto kName = &sql::DataType::name;
  if (std::ranges::equal(declared.fields, result_type.fields, {}, kName, kName))
    result_type.row_type_id = declared.row_type_id;
}

bool CanNestInDelegatedCall(const sql::RoutineDefinition& routine,
                            const sql::RoutineDefinition& caller) {
  return !routine.is_security_definer && routine.settings.empty() &&
         routine.has_strict_body == caller.has_strict_body &&
         (routine.volatility != sql::Volatility::kVolatile ||
          caller.volatility == sql::Volatility::kVolatile);
}

Status CheckDomainPrivileges(const sql::Catalog& catalog, const sql::Catalog& privileges,
                             const sql::AccessContext& access, ObjectId domain_id,
                             std::vector<ObjectId>& grant_ids) {
  const auto* domain = catalog.Find<sql::UserTypeDefinition>(domain_id);
  if (domain == nullptr || access.is_administrator) return {};
  for (const sql::CheckDefinition& check : domain->checks)
    RETURN_IF_ERROR(sql::CheckCallPrivileges(privileges, access, check.condition, grant_ids));
  return {};
}

sql::program::QueryResult CreateQueryResult(const ResultDescription* description,
                                            const sql::program::QueryRequest& request,
                                            size_t memory_budget_bytes) {
  sql::program::QueryResult result{.returns_rows = description != nullptr};
  if (!result.returns_rows || !request.keeps_rows) return result;
  result.types = description->types;
  result.domain_ids = description->domain_ids;
  result.ascii_only_indexes = description->ascii_only_indexes;
  for (const pgwire::FieldDescription& field : description->fields)
    result.names.push_back(field.name);
  result.rows = sql::RowBuffer(result.types.size(), memory_budget_bytes);
  return result;
}

void DescribePlan(const sql::Catalog& catalog, const PlannedStatement& plan,
                  const sql::program::QueryRequest& request, sql::program::QueryResult& result) {
  result.command = plan.command;
  result.output_argument_indexes = plan.output_argument_indexes;
  result.lacks_domains = result.returns_rows && request.keeps_rows && LacksDomains(catalog, plan);
  result.has_unknown_domains = plan.has_unknown_domains;
}

}  // namespace snapshard
