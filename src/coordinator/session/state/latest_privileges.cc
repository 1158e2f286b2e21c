#include "coordinator/session/state/latest_privileges.h"

#include <algorithm>

#include "sql/catalog/extensions.h"
#include "sql/functions/registry.h"

namespace snapshard {
namespace {

Task<CatalogCache::CatalogResult> LoadNewerCatalog(SessionState& session, SnapshotVersion version,
                                                   const TableAccessSet& accesses) {
  const auto make_early_error = [] {
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "statement needs the latest catalog, and cannot start early");
  };
  TransactionBlock& block = session.block;
  if (block.NeedsLatestPrivileges(accesses)) {
    if (session.is_starting_early) co_return make_early_error();
    // The reply brings the latest catalog.
    CO_RETURN_IF_ERROR(
        co_await session.interrupter.RunInterruptibly(block.GetTransaction().TakeLatestSnapshot()));
  }
  const auto& image = session.host.GetTransactionService().GetCachedCatalog();
  if (image->version == version) co_return nullptr;
  CatalogCache& cache = block.GetCatalogCache();
  CO_ASSIGN_OR_RETURN(auto catalog, cache.FindCatalog(*image));
  if (catalog != nullptr) co_return catalog;
  if (session.is_starting_early) co_return make_early_error();
  co_return co_await session.interrupter.RunInterruptibly(cache.LoadCatalog(image));
}

}  // namespace

Task<Result<LatestPrivileges>> LoadLatestPrivileges(SessionState& session,
                                                    std::shared_ptr<const sql::Catalog> catalog,
                                                    const TableAccessSet& accesses) {
  CO_ASSIGN_OR_RETURN(auto newest,
                      co_await LoadNewerCatalog(session, catalog->GetVersion(), accesses));
  if (newest != nullptr) {
    CO_ASSIGN_OR_RETURN(catalog, session.block.GetCatalogCache().ApplyPrivileges(catalog, *newest));
  }
  co_return LatestPrivileges{std::move(catalog), std::move(newest)};
}

Task<Result<LatestPrivileges>> LoadLatestPrivileges(SessionState& session) {
  TableAccessSet accesses;
  accesses.Add({session.roles.GetLoginRoleId(), TableAccess::kRole});
  co_return co_await LoadLatestPrivileges(session, session.block.GetCatalog(), accesses);
}

bool IsWithinRowRestriction(SessionState& session, const LatestPrivileges& latest) {
  return !session.running_routine_ids.empty() &&
         std::ranges::any_of(session.block.GetRelationUses(), [&](const sql::RelationUse& use) {
           return sql::DoRoutinesRestrictRows(session.running_routine_ids, use, *latest.catalog,
                                              *latest.newest);
         });
}

bool IsWithinAccessControl(SessionState& session, const LatestPrivileges& latest) {
  return session.definer_role != nullptr || IsWithinRowRestriction(session, latest);
}

bool HasNewBuiltInOverload(SessionState& session, const LatestPrivileges& latest) {
  const auto is_new_overload = [&](const sql::RoutineDefinition* routine) {
    return routine != nullptr && !sql::FindOverloads(sql::GetBuiltInName(routine->name)).empty() &&
           sql::HasOtherOverloads(*routine, *latest.catalog, *latest.newest);
  };
  const auto adds_overload = [&](ObjectId id) {
    const auto* old_schema = latest.catalog->Find<sql::SchemaDefinition>(id);
    const auto* schema = latest.newest->Find<sql::SchemaDefinition>(id);
    if (old_schema != nullptr && schema != nullptr && old_schema->name != schema->name)
      return std::ranges::any_of(latest.newest->List<sql::RoutineDefinition>(), is_new_overload);
    return is_new_overload(latest.newest->Find<sql::RoutineDefinition>(id));
  };
  return std::ranges::any_of(
      session.block.GetTransaction().GetCatalog()->definitions.ListDifferences(
          session.host.GetTransactionService().GetCachedCatalog()->definitions),
      adds_overload);
}

bool IsRelationNameRebound(SessionState& session, const LatestPrivileges& latest,
                           ObjectId relation_id) {
  const sql::Relation relation = latest.catalog->FindRelation(relation_id);
  if (!relation.Exists() || !latest.catalog->IsCommitted(relation_id)) return false;
  const auto is_rebound = [&](const sql::ast::QualifiedName& name) {
    const auto find_id = [&](const sql::Catalog& catalog) -> ObjectId {
      const auto found = sql::LookUpRelation(catalog, session.GetAccessContext(), name);
      return found.IsOk() && found->Exists() ? found->GetId() : 0;
    };
    return find_id(*latest.catalog) != find_id(*latest.newest);
  };
  sql::ast::QualifiedName name;
  name.name = relation.GetName();
  if (is_rebound(name)) return true;
  const auto* schema =
      latest.catalog->Find<sql::SchemaDefinition>(relation.GetOwnedObject().schema_id);
  if (schema == nullptr) return false;
  name.schema = schema->name;
  return is_rebound(name);
}

Task<Result<bool>> IsCurrentSuperuser(SessionState& session) {
  if (session.GetAccessContext().is_administrator) co_return true;
  if (!sql::IsSuperuser(session.GetCatalog(), session.GetAccessContext())) co_return false;
  CO_ASSIGN_OR_RETURN(const LatestPrivileges latest, co_await LoadLatestPrivileges(session));
  co_return sql::IsSuperuser(*latest.catalog, session.GetAccessContext());
}

Task<Status> CheckSuperuser(SessionState& session, std::string_view message) {
  CO_ASSIGN_OR_RETURN(const bool is_superuser, co_await IsCurrentSuperuser(session));
  co_return is_superuser ? Status() : MakeError(sql_state::kInsufficientPrivilege, "{}", message);
}

Task<Result<bool>> HasCurrentRole(SessionState& session, std::string_view role) {
  if (session.GetAccessContext().is_administrator) co_return true;
  if (!sql::HasRole(session.GetCatalog(), session.GetAccessContext(), role)) co_return false;
  CO_ASSIGN_OR_RETURN(const LatestPrivileges latest, co_await LoadLatestPrivileges(session));
  co_return sql::HasRole(*latest.catalog, session.GetAccessContext(), role);
}

Task<Status> CheckDdlPrivileges(SessionState& session, const sql::ast::Ddl& statement) {
  // DDL renews an unused snapshot after each wait.
  if (session.GetAccessContext().is_administrator || session.block.IsSnapshotUnused())
    co_return Status();
  CO_ASSIGN_OR_RETURN(const LatestPrivileges latest, co_await LoadLatestPrivileges(session));
  const bool runs_query =
      std::holds_alternative<sql::ast::CreateTableAs>(statement.node) ||
      std::holds_alternative<sql::ast::CreateMaterializedView>(statement.node) ||
      std::holds_alternative<sql::ast::RefreshMaterializedView>(statement.node);
  if (latest.newest != nullptr && (runs_query || latest.catalog != session.block.GetCatalog()))
    co_return MakeConcurrentSchemaChangeError();
  co_return Status();
}

}  // namespace snapshard
