#include "sql/binder/call_privileges.h"

#include <algorithm>
#include <map>
#include <set>

#include "sql/catalog/extensions.h"
#include "sql/catalog/format.h"
#include "sql/catalog/triggers.h"
#include "sql/catalog/user_types.h"
#include "sql/plan/visit_fields.h"

namespace snapshard::sql {
namespace {

class CallCollector {
 public:
  explicit CallCollector(const Catalog& catalog) : catalog_(catalog) {}

  void AddExpression(const ExpressionPtr& expression) {
    if (expression == nullptr) return;
    const FunctionDefinition* function = expression->function.definition;
    if (function != nullptr && FindFunctionExtension(function->name) != nullptr)
      names_.insert(function->name);
    const RoutineDefinition* routine = FindInlinedRoutine(*expression);
    if (routine != nullptr) routines_.emplace(routine->id, routine);
    const bool has_definer_body = routine != nullptr && routine->is_security_definer;
    for (size_t index = 0; index < expression->arguments.size(); ++index) {
      if (index != 1 || !has_definer_body) AddExpression(expression->arguments[index]);
    }
  }

  void AddTree(const PlanNode& node) {
    for (const PlanNode& child : node.children) AddTree(child);
    VisitFields<ExpressionPtr>(node.operation,
                               [&](const ExpressionPtr& expression) { AddExpression(expression); });
    if (const auto* insert = std::get_if<Insert>(&node.operation)) {
      AddExpression(insert->target.table->insertion_check);
      AddWrite(*insert->target.table, TriggerDefinition::kInsert, {});
      if (insert->on_conflict && !insert->on_conflict->assignments.empty())
        AddUpdate(*insert->target.table, insert->on_conflict->assignments);
    } else if (const auto* update = std::get_if<Update>(&node.operation)) {
      AddUpdate(*update->target.table, update->assignments);
    } else if (const auto* deletion = std::get_if<Delete>(&node.operation)) {
      AddTriggers(*deletion->target.table, TriggerDefinition::kDelete, {});
    }
  }

  Status CheckPrivileges(const AccessContext& access, std::vector<ObjectId>& grant_ids) const {
    for (const std::string& name : names_) {
      const SchemaDefinition* schema = FindFunctionSchema(catalog_, {.name = name});
      if (schema == nullptr) continue;
      RETURN_IF_ERROR(CheckPrivilege(catalog_, access, DescribeExtensionFunction(*schema, name),
                                     kExecutePrivilege, "function"));
      if (std::ranges::count(grant_ids, schema->id) == 0) grant_ids.push_back(schema->id);
    }
    // A body cannot change while it is inlined, so only the grants of a routine matter.
    if (access.is_administrator) return {};
    for (const auto& [id, routine] : routines_) {
      RETURN_IF_ERROR(CheckPrivilege(catalog_, access, *routine, kExecutePrivilege, "function"));
      if (std::ranges::count(grant_ids, id) == 0) grant_ids.push_back(id);
    }
    return {};
  }

 private:
  const RoutineDefinition* FindInlinedRoutine(const Expression& node) const {
    if (!IsInlinedCall(node)) return nullptr;
    return catalog_.Find<RoutineDefinition>(
        static_cast<ObjectId>(node.arguments[0]->value.AsInteger()));
  }

  void AddUpdate(const TableDefinition& table, std::span<const Assignment> assignments) {
    AddExpression(table.update_check);
    std::vector<ColumnPosition> positions;
    for (const Assignment& assignment : assignments) positions.push_back(assignment.position);
    AddWrite(table, TriggerDefinition::kUpdate, positions);
  }

  // `positions` are the assigned columns of an update.
  void AddWrite(const TableDefinition& table, TriggerDefinition::Flag event,
                std::span<const ColumnPosition> positions) {
    const auto is_written = [&](ColumnPosition position) {
      return event == TriggerDefinition::kInsert || std::ranges::count(positions, position) > 0;
    };
    AddTriggers(table, event, positions);
    for (const ExpressionPtr& check : table.domain_checks) {
      if (is_written(GetCheckedColumn(*check))) AddExpression(check);
    }
    const auto add_members = [&](const TableDefinition& owner) {
      for (const CheckDefinition& check : owner.checks) AddExpression(check.condition);
      for (const IndexDefinition& index : owner.indexes) {
        if (event == TriggerDefinition::kUpdate &&
            std::ranges::none_of(positions, std::bind_front(IsIndexedColumn, std::cref(index))))
          continue;
        AddExpression(index.GetQueryPredicate());
        for (size_t key_index = 0; key_index < index.keys.size(); ++key_index)
          AddExpression(index.GetQueryKey(key_index));
      }
    };
    add_members(table);
    std::ranges::for_each(table.partitions, add_members);
  }

  void AddTriggers(const TableDefinition& table, TriggerDefinition::Flag event,
                   std::span<const ColumnPosition> positions) {
    using enum TriggerDefinition::Flag;
    for (const unsigned timing :
         std::initializer_list<unsigned>{0, kRow, kBefore, kBefore | kRow}) {
      for (const TriggerDefinition* trigger : ListTriggers(table, timing, event, positions))
        AddExpression(trigger->condition);
    }
  }

  const Catalog& catalog_;
  std::set<std::string> names_;
  std::map<ObjectId, const RoutineDefinition*> routines_;
};

}  // namespace

Status CheckCallPrivileges(const Catalog& catalog, const AccessContext& access,
                           const ExpressionPtr& expression, std::vector<ObjectId>& grant_ids) {
  CallCollector collector(catalog);
  collector.AddExpression(expression);
  return collector.CheckPrivileges(access, grant_ids);
}

Status CheckCallPrivileges(const Catalog& catalog, const AccessContext& access,
                           const BoundStatement& statement, std::vector<ObjectId>& grant_ids) {
  CallCollector collector(catalog);
  collector.AddTree(statement.root);
  for (const CommonTable& table : statement.common_tables) collector.AddTree(table.plan);
  for (const Subquery& subquery : statement.subqueries) {
    collector.AddTree(subquery.plan);
    collector.AddExpression(subquery.value);
  }
  return collector.CheckPrivileges(access, grant_ids);
}

}  // namespace snapshard::sql
