// INSERT and COPY FROM.

#include <algorithm>

#include "sql/binder/statement_binder.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/portable_definitions.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/implication.h"
#include "sql/expression/inlined_index_expression.h"
#include "sql/functions/registry.h"
#include "sql/functions/user_type_functions.h"

namespace snapshard::sql {
namespace {

using Overriding = ast::Insert::Overriding;

// Returns the source if it is a bare VALUES list, which may contain DEFAULT.
const ast::Values* GetPlainValues(const ast::Query& source) {
  if (!source.with.empty() || !source.order_by.empty() || source.limit || source.offset ||
      !source.locking.empty()) {
    return nullptr;
  }
  return std::get_if<ast::Values>(&source.body);
}

Status CheckValueCount(const ast::Insert& node, size_t value_count, size_t column_count) {
  if (value_count > column_count) {
    return MakeError(sql_state::kSyntaxError, "INSERT has more expressions than target columns");
  }
  if (value_count == column_count || node.columns.empty()) return {};
  return MakeErrorAt(node.columns[value_count].position, sql_state::kSyntaxError,
                     "INSERT has more target columns than expressions");
}

// Returns whether a value that the statement supplies for `column` is stored.
Result<bool> CheckSuppliedValue(const ColumnDefinition& column, Overriding overriding,
                                const AccessContext& access) {
  if (access.is_restoring && IsDumpedAsPlainColumn(column)) return false;
  if (column.is_generated ||
      (column.identity == IdentityKind::kAlways && overriding == Overriding::kNone)) {
    return Error{
        .code = sql_state::kGeneratedAlways,
        .message = fmt::format("cannot insert a non-DEFAULT value into column \"{}\"", column.name),
        .hint = column.is_generated ? "" : "Use OVERRIDING SYSTEM VALUE to override."};
  }
  return column.identity == IdentityKind::kNone || overriding != Overriding::kUserValue;
}

Status AddDistinctPosition(const TableDefinition& table, ColumnPosition position,
                           std::vector<ColumnPosition>& positions) {
  if (std::ranges::count(positions, position) > 0) {
    return MakeError(sql_state::kDuplicateColumn, "column \"{}\" specified more than once",
                     table.columns[position].name);
  }
  positions.push_back(position);
  return {};
}

// Whether every element of `subset` equals one of `superset`.
bool IsSubset(std::span<const ExpressionPtr> subset, std::span<const ExpressionPtr> superset) {
  return std::ranges::all_of(subset, [&](const ExpressionPtr& element) {
    return std::ranges::any_of(superset, [&](const auto& key) { return IsSameKey(key, element); });
  });
}

// Rewrites the nodes whose text in a backup of format 1 or 2 binds to a different, equivalent tree.
ExpressionPtr NormalizeRestoredNodes(const ExpressionPtr& expression) {
  Expression node = *expression;
  std::vector<ExpressionPtr>& operands = node.arguments;
  for (ExpressionPtr& operand : operands) operand = NormalizeRestoredNodes(operand);
  if (node.kind == ExpressionKind::kCast && node.function.definition != nullptr &&
      node.type.is_array && node.type.modifier == Type::kNoModifier &&
      operands[0]->kind == ExpressionKind::kArray) {
    const Result<ExpressionPtr> array =
        ExpressionResolver().ResolveArray(operands[0]->arguments, node.type.GetElementType());
    if (array.IsOk()) return *array;
  } else if (node.kind == ExpressionKind::kIsDistinct &&
             std::ranges::any_of(operands, IsNullLiteral)) {
    const ExpressionPtr& operand = operands[IsNullLiteral(operands[0]) ? 1 : 0];
    if (!operand->type.Is(TypeId::kRecord)) return MakeIsNotNull(operand);
  }
  return MakeExpression(std::move(node));
}

// Equal text can have other casts in an index than in a statement: an index ignores IntervalStyle,
// and format 1 converted dates and "char" otherwise. The result is only for comparison.
ExpressionPtr NormalizeCasts(const ExpressionPtr& expression) {
  // A domain's check returns its operand, and an index has the checks and names of its creation.
  if (expression->kind == ExpressionKind::kCall &&
      expression->function.definition->name == kCheckDomainFunctionName) {
    return NormalizeCasts(expression->arguments[0]);
  }
  Expression node = *expression;
  for (ExpressionPtr& argument : node.arguments) argument = NormalizeCasts(argument);
  if (node.kind == ExpressionKind::kCast) {
    const Type source = expression->arguments[0]->type;
    if (source.Is(TypeId::kChar) && node.type.Is(TypeId::kText)) return node.arguments[0];
    if (const auto cast = FindCast(source, node.type); cast && node.function.definition != nullptr)
      node.function.definition = cast->function;
  }
  return MakeExpression(std::move(node));
}

ExpressionPtr NormalizeKey(const ExpressionPtr& key) {
  return NormalizeCasts(NormalizeRestoredNodes(FormatDatesWithoutZone(key)));
}

ExpressionPtr NormalizePredicate(const ExpressionPtr& predicate) {
  return NormalizeCasts(FoldConstants(NormalizeRestoredNodes(FormatDatesWithoutZone(predicate))));
}

Result<std::vector<ObjectId>> CheckArbiters(const TableDefinition& table,
                                            std::vector<ObjectId> index_ids) {
  if (std::ranges::none_of(index_ids,
                           [&](ObjectId id) { return table.FindIndex(id)->is_deferrable; }))
    return index_ids;
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "ON CONFLICT does not support deferrable unique constraints as arbiters");
}

bool IsStar(const ast::ExpressionPointer& value) {
  const auto* reference = value->GetIf<ast::ColumnReference>();
  return reference != nullptr && reference->is_star;
}

}  // namespace

Status StatementBinder::BindInsert(Scope& scope, const ast::Insert& node, BoundQuery& output) {
  const auto insert = std::make_unique<Insert>();
  ASSIGN_OR_RETURN(insert->target, BindTarget(scope, node, kInsertPrivilege));
  const TableDefinition& table = *insert->target.table;
  std::vector<ColumnPosition> positions;
  for (const ast::Identifier& name : node.columns) {
    ASSIGN_OR_RETURN(const ColumnPosition position, ResolveTargetColumn(table, name));
    RETURN_IF_ERROR(AddPosition(AddDistinctPosition(table, position, positions), name.position));
  }
  for (ColumnPosition index = 0; index < table.columns.size() && node.columns.empty(); ++index) {
    if (!table.columns[index].is_dropped) positions.push_back(index);
  }

  insert->values.resize(table.columns.size());
  if (node.source == nullptr) {
    output.plan = MakeSingleRow();
  } else if (const auto* values = GetPlainValues(*node.source);
             values != nullptr && std::ranges::none_of(values->rows.front(), IsStar)) {
    RETURN_IF_ERROR(BindInsertRows(scope, node, table, positions, insert->values, output.plan));
  } else {
    RETURN_IF_ERROR(BindInsertQuery(scope, node, table, positions, insert->values, output.plan));
  }
  // Without a list of columns, the statement may supply only the first ones.
  if (node.columns.empty())
    std::erase_if(positions,
                  [&](ColumnPosition index) { return insert->values[index] == nullptr; });
  RETURN_IF_ERROR(
      CheckColumnPrivileges(catalog_, *access_, {.table = &table}, positions, kInsertPrivilege));
  RETURN_IF_ERROR(CompleteRow(scope, table, insert->values, output.plan));
  if (node.on_conflict != nullptr) {
    ASSIGN_OR_RETURN(insert->on_conflict, BindOnConflict(scope, *node.on_conflict, insert->target));
  }
  AddTargetRange(scope, insert->target);
  RETURN_IF_ERROR(BindReturning(scope, node, output));
  RETURN_IF_ERROR(CheckTargetReads(table, insert->target.columns));
  const bool has_conflict_target = node.on_conflict && (!node.on_conflict->target.empty() ||
                                                        !node.on_conflict->constraint_name.empty());
  RETURN_IF_ERROR(AddPolicyChecks(
      table.has_row_security && (has_conflict_target || IsAnyUsed(insert->target.columns)),
      insert->target, insert->on_conflict ? &*insert->on_conflict : nullptr));
  AddParent(output.plan, std::move(*insert));
  return {};
}

Status StatementBinder::BindInsertRows(Scope& scope, const ast::Insert& node,
                                       const TableDefinition& table,
                                       std::span<const ColumnPosition> positions,
                                       Expressions& values, PlanNode& plan) {
  const std::vector<ast::ExpressionList>& rows = GetPlainValues(*node.source)->rows;
  const size_t value_count = rows.front().size();
  RETURN_IF_ERROR(AddPosition(CheckValueCount(node, value_count, positions.size()),
                              rows.front().back()->position));
  scope.clause = {"VALUES"};
  Values source;
  source.rows.reserve(rows.size());
  bool has_stateful_call = false;
  for (const ast::ExpressionList& row : rows) {
    if (row.size() != value_count) {
      return MakeErrorAt(row.front()->position, sql_state::kSyntaxError,
                         "VALUES lists must all be the same length");
    }
    Expressions& cells = source.rows.emplace_back(value_count);
    for (size_t index = 0; index < value_count; ++index) {
      if (row[index]->GetIf<ast::DefaultValue>() != nullptr) continue;
      ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(scope, *row[index]));
      ASSIGN_OR_RETURN(const bool is_stored, CheckSuppliedValue(table.columns[positions[index]],
                                                                node.overriding, *access_));
      has_stateful_call |=
          value->Has(Expression::kVolatile) && value->Has(Expression::kCoordinatorOnly);
      if (is_stored) cells[index] = std::move(value);
    }
    // An explicit cast anywhere in the row decides the type of a parameter first.
    for (size_t index = 0; index < value_count; ++index) {
      ASSIGN_OR_RETURN(
          cells[index],
          PrepareStoredValue(cells[index], table.columns[positions[index]], row[index]->position));
    }
  }
  // A call such as currval() observes the order: the columns of a single row are evaluated in the
  // table's order, and those of several rows as written, before the omitted ones.
  if (has_stateful_call && rows.size() == 1) {
    for (size_t index = 0; index < value_count; ++index) {
      if (!table.columns[positions[index]].is_generated)
        values[positions[index]] = source.rows[0][index];
    }
    plan = MakeSingleRow();
    return {};
  }
  for (const ColumnPosition position : positions.first(value_count)) {
    const ColumnDefinition& column = table.columns[position];
    // CompleteRow() draws from a sequence after the other values have been converted, so that an
    // invalid one leaves no gap.
    const size_t index = source.columns.size();
    const auto is_default = [&](const Expressions& cells) {
      return column.identity == IdentityKind::kNone
                 ? cells[index] == column.default_value
                 : AreEqual(cells[index], MakeDefaultValue(column));
    };
    if ((!has_stateful_call || column.is_generated) &&
        std::ranges::all_of(source.rows, is_default)) {
      for (Expressions& cells : source.rows) cells.erase(cells.begin() + index);
      continue;
    }
    values[position] = AddColumn(scope, column.name, column.type);
    source.columns.push_back(values[position]->index);
  }
  plan.operation = std::move(source);
  return {};
}

Status StatementBinder::BindInsertQuery(Scope& scope, const ast::Insert& node,
                                        const TableDefinition& table,
                                        std::span<const ColumnPosition> positions,
                                        Expressions& values, PlanNode& plan) {
  const auto source = std::make_unique<BoundQuery>();
  RETURN_IF_ERROR(BindQuery(&scope, *node.source, *source));
  RETURN_IF_ERROR(CheckValueCount(node, source->columns.size(), positions.size()));
  for (size_t index = 0; index < source->columns.size(); ++index) {
    NamedExpression& value = source->columns[index];
    ASSIGN_OR_RETURN(
        value.expression,
        PrepareStoredValue(value.expression, table.columns[positions[index]], value.position));
  }
  RETURN_IF_ERROR(Materialize(scope, *source));
  for (size_t index = 0; index < source->columns.size(); ++index) {
    ASSIGN_OR_RETURN(const bool is_stored, CheckSuppliedValue(table.columns[positions[index]],
                                                              node.overriding, *access_));
    if (is_stored) values[positions[index]] = source->columns[index].expression;
  }
  plan = std::move(source->plan);
  return {};
}

Status StatementBinder::CompleteRow(const Scope& scope, const TableDefinition& table,
                                    Expressions& values, PlanNode& plan) {
  const bool has_generated = std::ranges::any_of(table.columns, &ColumnDefinition::is_generated);
  Project project;
  for (ColumnPosition position = 0; position < values.size(); ++position) {
    ExpressionPtr& value = values[position];
    if (value == nullptr) {
      ASSIGN_OR_RETURN(value, PrepareStoredValue(nullptr, table.columns[position], 0));
    }
    // A generated column must see the value that is stored, not a second evaluation.
    if (has_generated && value->Has(Expression::kVolatile)) {
      value = AddProjection(scope, table.columns[position].name, value, project);
    }
  }
  if (!project.columns.empty()) AddParent(plan, std::move(project));
  for (ColumnPosition position = 0; position < values.size(); ++position) {
    const ColumnDefinition& column = table.columns[position];
    if (column.is_generated) values[position] = SubstituteColumns(column.default_value, values);
  }
  return {};
}

Result<OnConflict> StatementBinder::BindOnConflict(Scope& scope, const ast::OnConflict& node,
                                                   const TableReference& target) {
  const TableDefinition& table = *target.table;
  const TableReference existing = MakeTableReference(scope, table.id, target.alias);
  const TableReference excluded = MakeTableReference(scope, table.id, "excluded");
  OnConflict result{.existing_columns = existing.columns, .excluded_columns = excluded.columns};
  AddTargetRange(scope, existing);
  Result<std::vector<ObjectId>> arbiters = InferArbiters(scope, node, existing);
  if (arbiters.GetStatus().HasCode(sql_state::kInvalidColumnReference)) {
    // The target may repeat the text with which an earlier release created the index.
    const ScopedValue legacy_nullif(uses_legacy_nullif_, true);
    const ScopedValue legacy_in(uses_legacy_in_, true);
    if (auto legacy_arbiters = InferArbiters(scope, node, existing); legacy_arbiters.IsOk())
      arbiters = std::move(legacy_arbiters);
  }
  ASSIGN_OR_RETURN(result.arbiter_indexes, std::move(arbiters));
  if (!node.assignments.empty()) {
    AddTargetRange(scope, excluded);
    ASSIGN_OR_RETURN(result.assignments, BindAssignments(scope, existing, node.assignments));
    ASSIGN_OR_RETURN(result.condition, BindCondition(scope, {"WHERE"}, node.where));
  }
  scope.ranges.clear();
  scope.tables.clear();
  RETURN_IF_ERROR(CheckTargetReads(table, existing.columns));
  // It has the defaults, and the values that triggers have set.
  RETURN_IF_ERROR(CheckTargetReads(table, excluded.columns));
  return result;
}

Result<std::vector<ObjectId>> StatementBinder::InferArbiters(Scope& scope,
                                                             const ast::OnConflict& node,
                                                             const TableReference& existing) {
  const TableDefinition& table = *existing.table;
  for (const IndexDefinition& index : table.indexes) RETURN_IF_ERROR(index.CheckAcceptsKeys());
  std::vector<ObjectId> arbiters;
  if (!node.constraint_name.empty()) {
    const auto index =
        std::ranges::find(table.indexes, node.constraint_name, &IndexDefinition::name);
    if (index != table.indexes.end() && index->constraint != IndexConstraint::kNone &&
        index->state == BuildState::kValid) {
      for (const IndexKey& key : index->keys)
        RecordUse(SubstituteColumns(key.expression, statement_.MakeReferences(existing.columns)),
                  0);
      return CheckArbiters(table, {index->id});
    }
    return MakeError(sql_state::kUndefinedObject,
                     "constraint \"{}\" for table \"{}\" does not exist", node.constraint_name,
                     table.name);
  }
  if (node.target.empty()) {
    if (!node.assignments.empty()) {
      return MakeErrorAt(
          node.position, sql_state::kSyntaxError,
          "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    for (const TableDefinition& partition : table.partitions) {
      if (std::ranges::any_of(partition.indexes, [](const auto& index) {
            return index.is_unique && index.parent_id == 0;
          }))
        return MakeError(
            sql_state::kFeatureNotSupported,
            R"(ON CONFLICT without a target is not supported, because partition "{}" has its own unique index)",
            partition.name);
    }
    for (const IndexDefinition& index : table.indexes) {
      if (index.is_unique || index.is_deferrable) arbiters.push_back(index.id);
    }
    return CheckArbiters(table, std::move(arbiters));
  }

  const ScopedValue clause(scope.clause, {"index expressions", 0});
  const ScopedValue inlines_routines(inlines_routines_, true);
  Expressions keys;
  for (const ast::IndexElement& element : node.target) {
    ASSIGN_OR_RETURN(keys.emplace_back(),
                     element.expression != nullptr
                         ? BindExpression(scope, *element.expression)
                         : Bind(scope, ast::ColumnReference{.names = {element.column}}));
    keys.back() = NormalizeKey(keys.back());
  }
  ASSIGN_OR_RETURN(const ExpressionPtr predicate,
                   BindCondition(scope, {"index predicates", 0}, node.target_predicate));
  const Expressions columns = statement_.MakeReferences(existing.columns);
  for (const IndexDefinition& index : table.indexes) {
    if (!(index.is_unique || index.is_deferrable) || index.state != BuildState::kValid) continue;
    Expressions index_keys;
    for (size_t key_index = 0; key_index < index.keys.size(); ++key_index) {
      index_keys.push_back(NormalizeKey(SubstituteColumns(index.GetQueryKey(key_index), columns)));
    }
    const bool is_predicate_implied =
        index.predicate == nullptr ||
        ImpliesPredicate(SplitConjuncts(predicate ? NormalizePredicate(predicate) : nullptr),
                         NormalizePredicate(SubstituteColumns(index.GetQueryPredicate(), columns)));
    if (is_predicate_implied && IsSubset(keys, index_keys) && IsSubset(index_keys, keys)) {
      arbiters.push_back(index.id);
    }
  }
  if (!arbiters.empty()) return CheckArbiters(table, std::move(arbiters));
  if (uses_ascii_variants_) {
    const ScopedValue uses_ascii_variants(uses_ascii_variants_, false);
    return InferArbiters(scope, node, existing);
  }
  return MakeError(sql_state::kInvalidColumnReference,
                   "there is no unique or exclusion constraint matching the ON CONFLICT "
                   "specification");
}

Result<std::vector<ColumnPosition>> StatementBinder::ResolveCopyColumns(
    const TableDefinition& table, const ast::Copy& copy) const {
  if (copy.is_backup && !IsSuperuser(catalog_, *access_))
    return MakeError(sql_state::kInsufficientPrivilege, "must be a superuser to use COPY BACKUP");
  const ast::NameList& names = copy.columns;
  std::vector<ColumnPosition> positions;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const ColumnPosition position, ResolveTargetColumn(table, {name}));
    const ColumnDefinition& column = table.columns[position];
    // CompleteRow() replaces a dumped value.
    const bool is_dumped =
        copy.is_from ? access_->is_restoring && IsDumpedAsPlainColumn(column) : access_->is_dumping;
    if (column.is_generated && !copy.is_backup && !is_dumped) {
      return MakeError(sql_state::kInvalidColumnReference, "column \"{}\" is a generated column",
                       name);
    }
    RETURN_IF_ERROR(AddDistinctPosition(table, position, positions));
  }
  for (ColumnPosition position = 0; position < table.columns.size() && names.empty(); ++position) {
    const ColumnDefinition& column = table.columns[position];
    if (!column.is_dropped && !column.is_generated) positions.push_back(position);
  }
  return positions;
}

Result<BindResult> StatementBinder::BindCopyFrom(const ast::Copy& copy) {
  Scope scope(nullptr);
  Insert insert;
  ASSIGN_OR_RETURN(insert.target,
                   BindTarget(scope, {.table = copy.table}, kInsertPrivilege, copy.is_backup));
  ASSIGN_OR_RETURN(const auto positions, ResolveCopyColumns(*insert.target.table, copy));
  RETURN_IF_ERROR(CheckColumnPrivileges(catalog_, *access_, {.table = insert.target.table.get()},
                                        positions, kInsertPrivilege));
  RETURN_IF_ERROR(CheckRowSecurityIsAllowed(*insert.target.table));
  if (IsSubjectToRowSecurity(*insert.target.table))
    return MakeError(sql_state::kFeatureNotSupported,
                     "COPY FROM not supported with row-level security");
  if (copy.is_backup) {
    auto target = std::make_shared<TableDefinition>(*insert.target.table);
    target->is_restore_target = true;
    // As in REFRESH: an outer join can yield NULL for a domain that rejects it.
    if (target->IsMaterializedView()) target->domain_checks.clear();
    for (const ColumnPosition position : positions) target->columns[position].is_generated = false;
    insert.target.table = std::move(target);
  }
  const TableDefinition& table = *insert.target.table;
  insert.values.resize(table.columns.size());
  SourceScan source;
  std::vector<ResultColumn> input_columns;
  for (const ColumnPosition position : positions) {
    const ColumnDefinition& column = table.columns[position];
    insert.values[position] = AddColumn(scope, column.name, column.type);
    source.columns.push_back(insert.values[position]->index);
    input_columns.push_back(
        {column.name, column.type, table.id, static_cast<int16_t>(position + 1)});
  }
  BoundQuery query{.plan = {std::move(source)}};
  if (copy.where != nullptr) {
    // The condition sees the defaults, so a rejected row also draws its sequence values.
    Range& range = scope.ranges.emplace_back(Range{table.name});
    Project defaults;
    HashSet<ColumnId> generated_columns;
    for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
      const ColumnDefinition& column = table.columns[position];
      if (column.is_dropped) continue;
      ExpressionPtr value = insert.values[position];
      if (column.is_generated) {
        value = AddProjection(scope, column.name, MakeConstant({}, column.type), defaults);
        generated_columns.insert(value->index);
      } else if (value == nullptr) {
        ASSIGN_OR_RETURN(value, PrepareStoredValue(nullptr, column, 0));
        insert.values[position] = value = AddProjection(scope, column.name, value, defaults);
      }
      range.columns.push_back({.name = column.name,
                               .expression = std::move(value),
                               .collation = {FindCollationId(column.collation)}});
    }
    ASSIGN_OR_RETURN(ExpressionPtr condition,
                     BindCondition(scope, {"COPY FROM WHERE conditions", 0}, copy.where));
    if (std::ranges::any_of(references_, [&](const ColumnUse& use) {
          return generated_columns.contains(use.column);
        })) {
      return MakeError(sql_state::kInvalidColumnReference,
                       "the WHERE condition of COPY FROM cannot read a generated column");
    }
    if (!defaults.columns.empty()) AddParent(query.plan, std::move(defaults));
    AddParent(query.plan, Limit{});  // Keeps the condition above the defaults.
    AddParent(query.plan, Filter{std::move(condition)});
  }
  RETURN_IF_ERROR(CompleteRow(scope, table, insert.values, query.plan));
  AddParent(query.plan, std::move(insert));
  ASSIGN_OR_RETURN(BindResult result, Finish(query, CommandKind::kInsert, false));
  result.columns = std::move(input_columns);
  return result;
}

}  // namespace snapshard::sql
