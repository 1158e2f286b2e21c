#include "sql/catalog/row_policies.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "common/codec.h"
#include "sql/catalog/routine_calls.h"

namespace snapshard::sql {
namespace {

AccessContext MakeAccessContext(const RelationUse& use) {
  return {.role = use.role, .is_administrator = use.is_administrator};
}

// The encoded conditions of the policies that apply to one role.
struct AppliedPolicies {
  std::set<std::string> permissive;
  std::set<std::string> restrictive;
  std::vector<ObjectId> routine_ids;
};

AppliedPolicies ListAppliedPolicies(const Catalog& catalog, const AccessContext& access,
                                    const TableDefinition& table) {
  AppliedPolicies applied;
  for (const PolicyDefinition& policy : table.policies) {
    if (!IsPolicyForRole(catalog, access, policy)) continue;
    (policy.is_permissive ? applied.permissive : applied.restrictive)
        .insert(Encode(std::tie(policy.command, policy.condition, policy.check)));
    for (const ExpressionPtr& expression : {policy.condition, policy.check})
      std::ranges::copy(ListCalledRoutines(expression), std::back_inserter(applied.routine_ids));
  }
  return applied;
}

// The objects that `view` names, directly or through other views.
std::set<ObjectId> ListNestedDependencies(const ViewDefinition& view, const Catalog& catalog) {
  std::set<ObjectId> ids;
  for (std::vector<const ViewDefinition*> pending = {&view}; !pending.empty();) {
    const ViewDefinition* current = pending.back();
    pending.pop_back();
    for (const QueryDependency& dependency : current->query.dependencies) {
      const auto* nested = catalog.Find<ViewDefinition>(dependency.object_id);
      if (ids.insert(dependency.object_id).second && nested != nullptr) pending.push_back(nested);
    }
  }
  return ids;
}

bool IsViewQueryReplaced(const ViewDefinition& view, const Catalog& newest) {
  const auto* latest = newest.Find<ViewDefinition>(view.id);
  return latest != nullptr && !view.IsText() &&
         (latest->query.tree != view.query.tree ||
          latest->is_security_barrier > view.is_security_barrier);
}

// A view restricts only a role that cannot read all rows of the view's relations itself.
bool CanRestrictRole(const ViewDefinition& view, const AccessContext& access,
                     const Catalog& privileges, const Catalog& newest) {
  if (HasRole(privileges, access, privileges.Find<ViewDefinition>(view.id)->owner)) return false;
  return std::ranges::any_of(view.query.dependencies, [&](const QueryDependency& dependency) {
    const Relation relation = privileges.FindRelation(dependency.object_id);
    const auto* table = newest.Find<TableDefinition>(dependency.object_id);
    return relation.Exists() &&
           (!HasPrivilege(privileges, access, relation.GetOwnedObject(), kSelectPrivilege) ||
            (table != nullptr && IsSubjectToRowSecurity(privileges, access, *table)));
  });
}

bool IsViewRestricted(const ViewDefinition& view, const AccessContext& access,
                      const Catalog& catalog, const Catalog& privileges, const Catalog& newest) {
  const auto is_replaced = [&](ObjectId id) {
    if (const auto* nested = catalog.Find<ViewDefinition>(id))
      return IsViewQueryReplaced(*nested, newest);
    if (const auto* type = catalog.Find<UserTypeDefinition>(id))
      return IsDomainTightened(*type, newest);
    const auto* routine = catalog.Find<RoutineDefinition>(id);
    return routine != nullptr && IsRoutineReplaced(*routine, newest);
  };
  return CanRestrictRole(view, access, privileges, newest) &&
         (IsViewReplaced(view, newest) ||
          std::ranges::any_of(ListNestedDependencies(view, catalog), is_replaced));
}

}  // namespace

bool IsSubjectToRowSecurity(const Catalog& catalog, const AccessContext& access,
                            const TableDefinition& table) {
  const bool is_forced = table.forces_row_security && !access.ignores_forced_row_security;
  return table.has_row_security &&
         !(is_forced ? IsSuperuser(catalog, access) : HasRole(catalog, access, table.owner));
}

bool IsPolicyForRole(const Catalog& catalog, const AccessContext& access,
                     const PolicyDefinition& policy) {
  return std::ranges::any_of(policy.roles, [&](const std::string& role) {
    return role == kPublicRole || HasRole(catalog, access, role);
  });
}

bool IsRowAccessRestricted(const RelationUse& use, const Catalog& catalog,
                           const RelationUse& latest_use, const Catalog& privileges,
                           const Catalog& newest) {
  const AccessContext latest_access = MakeAccessContext(latest_use);
  if (const auto* view = catalog.Find<ViewDefinition>(use.relation_id))
    return IsViewRestricted(*view, latest_access, catalog, privileges, newest);
  const TableDefinition& table = *catalog.Find<TableDefinition>(use.relation_id);
  const auto* latest = newest.Find<TableDefinition>(table.id);
  if (latest == nullptr) latest = privileges.Find<TableDefinition>(table.id);
  if (!IsSubjectToRowSecurity(privileges, latest_access, *latest)) return false;
  const AccessContext access = MakeAccessContext(use);
  if (!IsSubjectToRowSecurity(catalog, access, table)) return true;
  const AppliedPolicies old_policies = ListAppliedPolicies(catalog, access, table);
  const AppliedPolicies new_policies = ListAppliedPolicies(privileges, latest_access, *latest);
  return !std::ranges::includes(new_policies.permissive, old_policies.permissive) ||
         !std::ranges::includes(old_policies.restrictive, new_policies.restrictive) ||
         std::ranges::any_of(old_policies.routine_ids, [&](ObjectId id) {
           return IsRoutineReplaced(*catalog.Find<RoutineDefinition>(id), newest);
         });
}

bool DoRoutinesRestrictRows(std::span<const ObjectId> routine_ids, const RelationUse& use,
                            const Catalog& privileges, const Catalog& newest) {
  const AccessContext access = MakeAccessContext(use);
  const auto has_routine = [&](const auto& ids) {
    return std::ranges::find_first_of(ids, routine_ids) != ids.end();
  };
  if (const auto* view = privileges.Find<ViewDefinition>(use.relation_id)) {
    return has_routine(ListNestedDependencies(*view, privileges)) &&
           CanRestrictRole(*view, access, privileges, newest);
  }
  const auto* table = privileges.Find<TableDefinition>(use.relation_id);
  return table != nullptr && IsSubjectToRowSecurity(privileges, access, *table) &&
         has_routine(ListAppliedPolicies(privileges, access, *table).routine_ids);
}

bool IsViewReplaced(const ViewDefinition& view, const Catalog& newest) {
  const Relation successor = newest.FindRelation(view.schema_id, view.name);
  return (successor.Exists() && successor.GetId() != view.id) || IsViewQueryReplaced(view, newest);
}

bool HasOtherOverloads(const RoutineDefinition& routine, const Catalog& catalog,
                       const Catalog& newest) {
  const auto list_overloads = [&](const Catalog& source) {
    std::map<ObjectId, std::string_view> schema_names;
    for (const RoutineDefinition* overload : source.ListRoutines(routine.name)) {
      const auto* schema = source.Find<SchemaDefinition>(overload->schema_id);
      schema_names[overload->id] = schema != nullptr ? std::string_view(schema->name) : "";
    }
    return schema_names;
  };
  return list_overloads(catalog) != list_overloads(newest);
}

bool IsRoutineReplaced(const RoutineDefinition& routine, const Catalog& newest) {
  const auto* latest = newest.Find<RoutineDefinition>(routine.id);
  return latest != nullptr &&
         (latest->body != routine.body || latest->is_strict != routine.is_strict ||
          Encode(latest->parameters) != Encode(routine.parameters) ||
          latest->is_security_definer != routine.is_security_definer ||
          (routine.is_security_definer && latest->owner != routine.owner) ||
          Encode(latest->settings) != Encode(routine.settings));
}

bool IsDomainTightened(const UserTypeDefinition& domain, const Catalog& newest) {
  const auto* latest = newest.Find<UserTypeDefinition>(domain.id);
  if (latest == nullptr) return false;
  // A condition changes with the constraints of a domain to which it casts.
  const auto is_known = [&](const CheckDefinition& check) {
    return std::ranges::any_of(domain.checks, [&](const CheckDefinition& other) {
      return *other.condition == *check.condition;
    });
  };
  return latest->is_not_null > domain.is_not_null || !std::ranges::all_of(latest->checks, is_known);
}

}  // namespace snapshard::sql
