#pragma once

// Internal to the binder.

#include <map>
#include <string>
#include <vector>

#include "common/hash_map.h"
#include "common/planning_work.h"
#include "sql/binder/definition_binder.h"
#include "sql/binder/query_record.h"
#include "sql/binder/scope.h"
#include "sql/catalog/routines.h"
#include "sql/expression/resolver.h"

namespace snapshard::sql {

// Binds one statement. It is discarded after an error, so methods do not undo their effects.
class StatementBinder {
 public:
  explicit StatementBinder(const BindContext& context);

  Result<BindResult> BindStatement(const ast::Query& query);
  Result<BindResult> BindCopy(const ast::Copy& copy);
  // Binds the query of a new view, or of `view` if that is not null, only to fill `record`.
  Status RecordQuery(const ast::Query& query, const ViewDefinition* view,
                     const ViewNesting& nesting, QueryRecord& record);
  // Returns its columns, with the collations of its query.
  Result<std::vector<NamedColumn>> BindStoredView(const ViewDefinition& view);
  Result<BindResult> BindViewRows(const ViewDefinition& view);
  // Column IDs are positions in `table`, which may be null.
  Result<ExpressionPtr> BindStandalone(const ast::Expression& expression, Clause clause,
                                       const TableDefinition* table);
  Result<ExpressionPtr> BindTriggerCondition(const ast::Expression& expression,
                                             const TableDefinition& table);
  ExpressionResolver& GetResolver() { return resolver_; }
  const std::vector<ObjectId>& GetCastDomainIds() const { return cast_domain_ids_; }
  void InlineRoutines() { inlines_routines_ = true; }
  void KeepDomainCasts() { keeps_domain_casts_ = true; }

 private:
  enum class ColumnKind : uint8_t { kPlain, kAggregate, kWindow, kSetCall, kSubquery };

  // What the binder knows about a ColumnId.
  struct ColumnInfo {
    ColumnKind kind = ColumnKind::kPlain;
    int level = 0;     // Of the scope in which it is visible.
    size_t index = 0;  // For kSubquery, in BoundStatement::subqueries; for kSetCall, its level.
    // For kSubquery, the part of `references_` that its query made.
    size_t first_reference = 0;
    size_t end_reference = 0;
    ObjectId table_id = 0;
    int16_t column_number = 0;
    ObjectId domain_id = 0;
    ExpressionPtr row;  // For a record: a kRow that has the names and types of its fields.
  };

  struct ColumnUse {
    ColumnId column = 0;
    ast::Position position = 0;
    bool is_aggregated = false;
    bool is_in_whole_row = false;  // Of a table or a view.
    bool is_in_join_row = false;
  };

  // The sizes of `references_` and `columns_` before an expression was bound.
  struct BindingStart {
    size_t first_reference = 0;
    size_t first_column = 0;
  };

  struct Grouping {
    Aggregate aggregate;
    std::vector<ComputedColumn> written_keys;  // Each expression of GROUP BY, with its column.
    bool has_sets = false;
    HashSet<ColumnId> key_columns;
    HashSet<ColumnId> visited_subqueries;
  };

  // A key that denotes an output by its name.
  struct OutputNameUse {
    size_t target_index = 0;
    std::string_view clause_name;
    ast::Position position = 0;
  };

  // The clauses of a SELECT, between binding and the construction of its plan.
  struct SelectClauses {
    TargetList targets;
    std::vector<size_t> group_keys;  // Indexes of targets.
    // Their expressions, of which those of equal outputs are equal.
    std::vector<ExpressionPtr> written_group_keys;
    std::vector<std::vector<bool>> grouping_sets;  // Whether each set has each key.
    ExpressionPtr having;
    std::optional<std::vector<size_t>> distinct_keys;  // Indexes of targets.
    std::vector<SortTarget> order;
    std::vector<OutputNameUse> output_name_uses;
  };

  using ExpressionResult = Result<ExpressionPtr>;
  using Expressions = std::vector<ExpressionPtr>;

  // binder.cc
  Result<BindResult> Finish(BoundQuery& query, CommandKind command, bool returns_rows);
  ExpressionPtr AddColumn(const Scope& scope, std::string name, Type type,
                          ColumnKind kind = ColumnKind::kPlain);
  // Returns a column that `project` computes as `expression`.
  ExpressionPtr AddProjection(const Scope& scope, std::string name, ExpressionPtr expression,
                              Project& project);
  void CopyOrigin(ColumnId source, ColumnInfo& target) const;
  // Turns the columns of `query` into distinct column references that its plan yields.
  Status Materialize(const Scope& scope, BoundQuery& query);
  void RecordUse(const ExpressionPtr& expression, ast::Position position);
  bool IsAnyUsed(std::span<const ColumnId> columns) const;
  bool ContainsKind(const ExpressionPtr& expression, ColumnKind kind, int level) const;
  // Fails with 54001 if `extra_depth` more levels would exceed the nesting limit, or if the plan
  // has too many columns.
  Status CheckDepth(size_t extra_depth = 0);

  // bind_expression.cc
  ExpressionResult BindExpression(Scope& scope, const ast::Expression& expression);
  ExpressionResult BindOptional(Scope& scope, const ast::ExpressionPointer& expression);
  ExpressionResult BindIn(Scope& scope, Clause clause, const ast::Expression& expression);
  // Returns null for a null `expression`.
  ExpressionResult BindCondition(Scope& scope, Clause clause,
                                 const ast::ExpressionPointer& expression);
  ExpressionResult BindBoolean(Scope& scope, const ast::Expression& expression,
                               std::string_view construct);
  Result<Expressions> BindList(Scope& scope, const ast::ExpressionList& list);
  // As BindList(), but `name.*` stands for the columns of that range.
  Result<Expressions> BindExpandedList(Scope& scope, const ast::ExpressionList& list);
  ExpressionResult Bind(Scope& scope, const ast::Literal& node);
  ExpressionResult Bind(Scope& scope, const ast::ColumnReference& node);
  ExpressionResult Bind(Scope& scope, const ast::Constant& node);
  ExpressionResult Bind(Scope& scope, const ast::RangeColumn& node);
  ExpressionResult Bind(Scope& scope, const ast::Parameter& node);
  ExpressionResult Bind(Scope& scope, const ast::Operator& node);
  ExpressionResult Bind(Scope& scope, const ast::Logical& node);
  ExpressionResult Bind(Scope& scope, const ast::IsTest& node);
  ExpressionResult Bind(Scope& scope, const ast::IsDistinct& node);
  ExpressionResult Bind(Scope& scope, const ast::Between& node);
  ExpressionResult Bind(Scope& scope, const ast::InList& node);
  ExpressionResult Bind(Scope& scope, const ast::ArrayComparison& node);
  ExpressionResult Bind(Scope& scope, const ast::Cast& node);
  ExpressionResult Bind(Scope& scope, const ast::Collate& node);
  ExpressionResult Bind(Scope& scope, const ast::ValueFunction& node);
  ExpressionResult Bind(Scope& scope, const ast::Conditional& node);
  ExpressionResult Bind(Scope& scope, const ast::Case& node);
  ExpressionResult Bind(Scope& scope, const ast::ArrayConstructor& node);
  ExpressionResult Bind(Scope& scope, const ast::RowConstructor& node);
  ExpressionResult Bind(Scope& scope, const ast::Subscript& node);
  ExpressionResult Bind(Scope& scope, const ast::FieldSelection& node);
  ExpressionResult Bind(Scope& scope, const ast::DefaultValue& node);
  ExpressionPtr UseColumn(const NamedExpression& column);
  ExpressionResult BindWholeRow(const Range& range);
  // Pops the collations of the fields of `row`, a kRow, keeps them for a field selection, and
  // returns the row that has them.
  ExpressionPtr PopFieldCollations(ExpressionPtr row);
  // Returns a kRow with the fields of `record`, or null if they are unknown.
  ExpressionPtr FindRowStructure(const ExpressionPtr& record) const;
  // Binds an operand of IN, BETWEEN, CASE or NULLIF. Returns null for a null `expression`.
  ExpressionResult BindComparedOperand(Scope& scope, const ast::ExpressionPointer& expression);
  ExpressionResult MakeRangeTest(const ExpressionPtr& operand, const ExpressionPtr& lower,
                                 const ExpressionPtr& upper, bool is_negated);
  // Gives an untyped parameter the type that was inferred since it was bound.
  ExpressionPtr RefreshParameter(const ExpressionPtr& expression) const;
  Result<ExpressionPtr> ResolveObjectName(const ExpressionPtr& expression) const;
  Status RejectSetCalls(const Scope& scope, const ExpressionPtr& expression,
                        std::string_view construct) const;

  // bind_subquery.cc
  ExpressionResult Bind(Scope& scope, const ast::Subquery& node);
  // Binds `query` as a subquery whose `value` is computed from its columns by `make_value`.
  ExpressionResult AddSubquery(Scope& scope, const ast::Query& query, SubqueryKind kind,
                               absl::FunctionRef<ExpressionResult(Expressions)> make_value);
  ExpressionResult BindQuantifiedSubquery(Scope& scope, const ast::Subquery& node);
  // Returns the `column_count` values of the only row of `query`.
  Result<Expressions> BindRowSubquery(Scope& scope, const ast::Query& query, size_t column_count);

  // bind_function.cc
  ExpressionResult Bind(Scope& scope, const ast::FunctionCall& node);
  Result<Expressions> BindArguments(Scope& scope, const ast::FunctionCall& node);
  Result<ResolvedCall> ResolveCall(const ast::FunctionCall& node, Expressions arguments);
  ExpressionResult BindAggregate(Scope& scope, const ast::FunctionCall& node, ResolvedCall call,
                                 const Expressions& arguments, BindingStart start);
  // An aggregate or a GROUPING call belongs to the innermost level whose columns its `inputs` read,
  // directly or in a subquery. Returns that level, and marks those uses as aggregated.
  Result<Scope*> AssignAggregateScope(Scope& scope, const Expressions& inputs, BindingStart start,
                                      std::string_view description);
  // Returns a reference to the result of an aggregate, and logs it.
  ExpressionPtr UseAggregate(ColumnId column);
  ExpressionResult AddSetCall(Scope& scope, ResolvedCall call);
  Status BindSortKeys(Scope& scope, const std::vector<ast::SortItem>& items,
                      std::vector<SortKey>& keys);
  // Types an untyped `key` as text, and fails unless its values can be compared.
  ExpressionResult PrepareKey(ExpressionPtr key, bool is_for_ordering, ast::Position position);

  // bind_routine.cc
  struct RoutineCall {
    const RoutineDefinition* routine = nullptr;  // Null if the name denotes no routine.
    DataType result;
    Expressions inputs;
    std::vector<size_t> output_argument_indexes;  // As in BindResult.
    bool is_ascii_only = false;                   // See IsAsciiCall().
  };
  Result<std::vector<const RoutineDefinition*>> ListNamedRoutines(
      const ast::FunctionCall& node) const;
  Result<RoutineCall> ResolveRoutineCall(const ast::FunctionCall& node, Expressions arguments,
                                         bool is_procedure = false);
  // `values` are the written arguments for `parameter`.
  ExpressionResult MakeRoutineInput(const RoutineParameter& parameter, Expressions values);
  ExpressionResult BindRoutineCall(Scope& scope, RoutineCall call);
  // `fields` belongs above `scan`.
  Status ScanRoutine(const Scope& scope, RoutineCall call, const std::string& name,
                     FunctionScan& scan, Project& fields, NamedExpressions& columns);
  Result<BindResult> BindInvocation(const ast::Query& query);

  // bind_variable.cc. These return null or false unless `names` denotes a variable.
  ExpressionResult FindVariable(const Scope& scope, const ast::NameList& names) const;
  // These two are for `names.*`: within an expression, and in a list.
  ExpressionPtr FindRowVariable(const Scope& scope, const ast::NameList& names) const;
  bool ExpandVariable(const Scope& scope, const ast::NameList& names,
                      NamedExpressions& output) const;

  // Whether `names.*` can only denote a range.
  bool IsVariableHidden(const Scope& scope, const ast::NameList& names) const;

  // row_security.cc. With `reads_columns`, the policies for SELECT apply too.
  bool IsSubjectToRowSecurity(const TableDefinition& table) const;
  // Returns null if row-level security does not apply.
  ExpressionPtr BuildPolicyCondition(const TableReference& source, Privilege command,
                                     bool reads_columns) const;
  // Filters the leftmost leaf of `plan`, which is a TableScan.
  Status HideRows(Privilege command, bool reads_columns, PlanNode& plan);
  Status AddPolicyChecks(bool reads_columns, TableReference& target, OnConflict* conflict);
  // Records the use of `table`. Fails with 42501 if policies apply while row_security is off.
  Status CheckRowSecurityIsAllowed(const TableDefinition& table);
  void RecordRelationUse(ObjectId id) {
    relation_uses_.push_back({id, access_->role, access_->is_administrator});
  }

  // bind_composite.cc
  ExpressionResult CastToComposite(const ExpressionPtr& operand,
                                   const UserTypeDefinition& definition, Type type);
  // If the fields of the elements of `array` are known, they replace the last of `columns`.
  Result<bool> ExpandArrayElement(const Scope& scope, const ast::Expression& node,
                                  const Expression& array, Project& fields,
                                  NamedExpressions& columns);

  // expand_function.cc
  struct FunctionBody {
    std::shared_ptr<const ast::Query> query;
    VariableNames variables;
    std::vector<Type> types;  // Of the variables.
  };
  std::optional<FunctionBody> LoadExpandableBody(const RoutineCall& call) const;
  // Returns nothing unless the body is valid, and has no effect.
  std::optional<BindResult> BindBodyAlone(const FunctionBody& body) const;
  // Returns null if `call` must stay a call.
  ExpressionPtr TryExpandScalarCall(const RoutineCall& call);
  // Returns nothing in that case. `fields` and `columns` are as for ScanRoutine().
  Result<std::optional<PlanNode>> TryExpandSetCall(Scope& scope, const RoutineCall& call,
                                                   const std::string& name, Project& fields,
                                                   NamedExpressions& columns);
  // The name of the only column of a function that returns no row.
  static std::string GetScalarColumnName(const RoutineDefinition& routine,
                                         const std::string& call_name);

  // inline_routine.cc
  ExpressionResult InlineRoutineCall(const RoutineCall& call);

  // bind_trigger.cc
  // Returns false if `name` denotes none.
  bool ScanTransitionTable(Scope& scope, const ast::QualifiedName& name, PlanNode& plan);

  // bind_window.cc
  ExpressionResult BindWindowCall(Scope& scope, const ast::FunctionCall& node, ResolvedCall call);
  // Binds the definitions of the calls, and makes the targets read one column for equal calls.
  Status BindWindows(Scope& scope, TargetList& targets);
  Status BindWindow(Scope& scope, const ast::WindowDefinition& definition, size_t visible_count,
                    TargetList& targets, PendingWindowCall& output);
  Result<size_t> BindWindowKey(Scope& scope, const ast::Expression& key, bool is_for_ordering,
                               TargetList& targets);
  Status BindFrame(Scope& scope, const TargetList& targets, PendingWindowCall& output);
  ExpressionResult BindRangeOffset(Scope& scope, const ast::Expression& node,
                                   const Expression& key);
  Status AddWindowNodes(Scope& scope, const TargetList& targets, PlanNode& plan);

  // bind_from.cc
  // Joins the items to `plan`, or replaces `plan` with their join if `scope` has no range yet.
  Status BindFromList(Scope& scope, const ast::FromList& items, PlanNode& plan);
  // These append the item's ranges to `scope`.
  Status BindFromItem(Scope& scope, const ast::FromItem& item, PlanNode& plan);
  Status BindRelationName(Scope& scope, const ast::FromItem& item, PlanNode& plan);
  Status BindRelation(Scope& scope, const ast::FromItem& item, const Relation& relation,
                      const ast::QualifiedName& name, PlanNode& plan);
  Status BindDerivedTable(Scope& scope, const ast::DerivedTable& table, PlanNode& plan);
  Status BindTableFunction(Scope& scope, const ast::TableFunction& function,
                           const ast::Alias& alias, PlanNode& plan);
  Status BindRecordFunction(Scope& scope, const ast::TableFunction& function, PlanNode& plan);
  Result<ExpressionPtr> BindRecordColumn(const ExpressionPtr& object,
                                         const ast::TableFunction::Column& column);
  // Unless `body` is null, it can receive the body of a function in place of a call in `scan`.
  Status BindFromCall(Scope& scope, const ast::Expression& expression, FunctionScan& scan,
                      Project& project, Project& fields, NamedExpressions& columns,
                      std::optional<PlanNode>* body);
  Status ScanRelation(Scope& scope, const Relation& relation, const std::string& alias,
                      BoundQuery& output);
  // Returns null for a built-in or unknown name.
  Result<const UserTypeDefinition*> FindUserType(const ast::TypeName& name) const;
  // `user_type` is the result of FindUserType().
  Result<Type> ResolveType(const ast::TypeName& name, const UserTypeDefinition* user_type) const;
  Result<std::shared_ptr<const ast::Query>> LoadQuery(const Relation& relation);
  Status ExpandView(Scope& scope, const Relation& relation, BoundQuery& output);
  TableReference MakeTableReference(const Scope& scope, ObjectId table_id, std::string alias);
  static NamedExpressions GetTableColumns(const TableDefinition& table,
                                          std::span<const ColumnId> ids);

  // bind_join.cc
  Status BindJoin(Scope& scope, const ast::Join& join, PlanNode& plan);
  // `ranges` are those of `plan`, a side of an outer join.
  void MarkNullable(const Scope& scope, std::span<Range> ranges, PlanNode& plan);
  void RemoveUnusedRowMarkers(PlanNode& plan) const;
  ExpressionResult MergeJoinColumns(const ast::Join& join, const Range& left, const Range& right,
                                    Range& output);

  // bind_select.cc
  Status BindQuery(Scope* parent, const ast::Query& query, BoundQuery& output);
  Status BindSelect(Scope& scope, const ast::Query& query, const ast::Select& select,
                    BoundQuery& output);
  Status BindValues(Scope& scope, const ast::Values& values, BoundQuery& output);
  Status BindSelectItems(Scope& scope, const std::vector<ast::SelectItem>& items,
                         NamedExpressions& output);
  Status ExpandStar(Scope& scope, const ast::ColumnReference& star, ast::Position position,
                    NamedExpressions& output);
  static void AddSetCallNodes(std::vector<PendingSetCall> calls, PlanNode& plan);
  std::string GetColumnName(const ast::Expression& expression) const;
  static Status CheckOutputCount(size_t column_count);

  // derive_column_type.cc
  ObjectId GetDomainId(const Expression& value) const;
  ObjectId GetDomainId(const ast::Expression* node) const;
  // Sets the entry of `node`, from which `value` was bound, in `domain_ids_`.
  Status DeriveDomain(const ast::Expression& node, const Expression& value);
  // For a value that can be NULL, which CREATE TABLE AS could not store in a column of that domain.
  void ClearDomainIfNotNull(ObjectId& domain_id) const;
  ObjectId FindCommonDomain(const ast::Values& values, size_t column_count, size_t index) const;
  // Gives `node`, the last bound output of a view, COLLATE "C" if its dump would otherwise fail.
  void AddOutputCollation(const ast::Expression& node, Type type);
  // These accept a conflict in stored text.
  Status CheckCollation(Collation collation) const;
  Status CheckViewCollations(const NamedExpressions& columns) const;
  // Whether a call whose operands have `collations_` from `first_index` on uses ASCII variants.
  bool HasAsciiOperands(size_t first_index) const;
  // Returns `call`, an operator, with its ASCII variant if HasAsciiOperands().
  ExpressionPtr ApplyOperandCollation(ExpressionPtr call, size_t first_index) const;
  // Pushes the collation of `variable`, a parameter of a routine's statement, and returns it.
  ExpressionPtr UseVariable(ExpressionPtr variable);
  Collation GetVariableCollation(size_t parameter_index) const;
  // Returns `value`, which is made from `call`, with the mark of RoutineCall::is_ascii_only.
  static ExpressionPtr ApplyCallCollation(const RoutineCall& call, ExpressionPtr value);
  bool IsNewView() const {
    return record_ != nullptr && current_view_ == nullptr && !access_->is_restoring;
  }

  // bind_ordering.cc
  // Resolves an item of ORDER BY, GROUP BY or DISTINCT ON, which may name or number an output.
  // Returns the index of its target.
  Result<size_t> BindKey(Scope& scope, const ast::Expression& key, SelectClauses& clauses);
  // Returns the index of the first target that equals `key`, which is added if there is none.
  Result<size_t> FindOrAddTarget(const Scope& scope, NamedExpression key, bool is_for_ordering,
                                 TargetList& targets);
  Status BindOrderBy(Scope& scope, const ast::Query& query, SelectClauses& clauses);
  Status BindDistinct(Scope& scope, const ast::Select& select, SelectClauses& clauses);
  // These compare targets, so they follow BindWindows().
  static Status CheckOutputNameUses(const SelectClauses& clauses);
  static Status AlignOrderWithDistinct(const ast::Select& select, SelectClauses& clauses);
  Status SortResult(Scope& scope, const ast::Query& query, BoundQuery& output);
  // Also sets the columns of `output`. Returns the keys of the sort.
  std::vector<SortKey> AddSortAndDistinct(const Scope& scope, const SelectClauses& clauses,
                                          bool is_distinct_on, BoundQuery& output);
  Status AddLocking(const Scope& scope, const ast::Query& query, BoundQuery& output);
  Result<Limit> BindLimit(Scope& scope, const ast::Query& query);
  Status AddLimit(const Scope& scope, Limit limit, BoundQuery& output);
  Status ComputeVolatileOutputs(const Scope& scope, const Limit& limit, BoundQuery& output);
  // These bind an argument of `construct` that may not reference the columns of `scope`.
  ExpressionResult BindInvariant(Scope& scope, std::string_view construct,
                                 const ast::Expression& node);
  ExpressionResult BindRowCount(Scope& scope, std::string_view construct,
                                const ast::Expression& node);

  // bind_grouping.cc
  // Also looks into the subqueries of `expression`.
  bool ContainsAggregate(const ExpressionPtr& expression, int level) const;
  Status BindGroupBy(Scope& scope, const ast::Select& select, SelectClauses& clauses);
  Status AddGrouping(Scope& scope, SelectClauses& clauses, PlanNode& plan);
  void AddSetCallsOfKeys(Scope& scope, const Expressions& keys, PlanNode& plan);
  ExpressionResult Bind(Scope& scope, const ast::GroupingMask& node);
  // Aggregates `plan` by all keys, and makes `aggregate` the final step above that.
  void AddPartialAggregate(const Scope& scope, Aggregate& aggregate, PlanNode& plan);
  // Repeats each row once per set, with NULL for the keys outside it. Returns the set's number.
  ExpressionResult ExpandGroupingSets(Scope& scope, const SelectClauses& clauses,
                                      Aggregate& aggregate, PlanNode& plan);
  Status AddGroupingMasks(const Scope& scope, const SelectClauses& clauses,
                          const ExpressionPtr& set_number, PlanNode& plan);
  // Rewrites `expression`, which may be null, to read the output of the aggregation.
  Status ApplyGrouping(const Scope& scope, Grouping& grouping, ExpressionPtr& expression);
  Status CheckGroupedSubquery(const Scope& scope, Grouping& grouping, ColumnId result);
  Status CheckGroupedColumn(const Scope& scope, Grouping& grouping, ColumnId column,
                            bool is_in_subquery);

  // bind_common_table.cc
  Status BindWith(Scope& scope, const ast::Query& query);
  Status BindCommonTable(Scope& scope, CommonTableEntry& entry, bool may_be_recursive);
  Status BindRecursiveUnion(Scope& parent, CommonTableEntry& entry, BoundQuery& output);
  // Returns false if no WITH query has that name.
  Result<bool> ScanCommonTable(Scope& scope, const ast::QualifiedName& name, PlanNode& plan);
  Status CheckSelfReference(CommonTableEntry& entry) const;
  Status BindSetOperands(Scope& scope, const ast::SetOperation& operation, size_t operand_count,
                         BoundQuery& output);
  Status CombineOperands(Scope& scope, const ast::SetOperation& operation,
                         std::span<BoundQuery> operands, BoundQuery& output);
  void BuildSetOperationTree(const Scope& scope, const ast::SetOperation& operation,
                             std::span<BoundQuery> operands);

  // bind_modification.cc
  Result<TableReference> BindTarget(Scope& scope, const ast::Modification& node,
                                    Privilege privilege, bool is_restore = false);
  static void AddTargetRange(Scope& scope, const TableReference& target);
  Status BindUpdate(Scope& scope, const ast::Update& node, BoundQuery& output);
  Status BindDelete(Scope& scope, const ast::Delete& node, BoundQuery& output);
  Status BindTargetRows(Scope& scope, const TableReference& target, const ast::FromList& from,
                        const ast::ExpressionPointer& where, PlanNode& plan);
  Result<std::vector<Assignment>> BindAssignments(Scope& scope, const TableReference& target,
                                                  const std::vector<ast::Assignment>& nodes);
  // An element is null for DEFAULT.
  Result<Expressions> BindAssignedValues(Scope& scope, const ast::Assignment& node);
  Status AddGeneratedAssignments(const TableReference& target,
                                 std::vector<Assignment>& assignments);
  Status BindReturning(Scope& scope, const ast::Modification& node, BoundQuery& output);
  // Reading a column of the target requires SELECT.
  Status CheckTargetReads(const TableDefinition& table, std::span<const ColumnId> columns) const;
  // `value` is null for DEFAULT.
  ExpressionResult PrepareStoredValue(const ExpressionPtr& value, const ColumnDefinition& column,
                                      ast::Position position);
  static Result<ColumnPosition> ResolveTargetColumn(const TableDefinition& table,
                                                    const ast::Identifier& name);

  // bind_merge.cc
  struct MergeInput;
  Status BindMerge(Scope& scope, const ast::Merge& node, BoundQuery& output);
  Result<MergeInput> BindMergeInput(Scope& scope, const ast::Merge& node);
  Status BindMergeAction(Scope& scope, const ast::Merge& node, size_t clause_index,
                         const MergeInput& input, BoundQuery& output);
  // Returns a condition over `plan` that fails for a repeated value of `key`.
  ExpressionResult AddUniquenessCheck(const Scope& scope, const ExpressionPtr& key, PlanNode& plan);

  // bind_insert.cc
  Status BindInsert(Scope& scope, const ast::Insert& node, BoundQuery& output);
  // These set the elements of `values` for `positions`.
  Status BindInsertRows(Scope& scope, const ast::Insert& node, const TableDefinition& table,
                        std::span<const ColumnPosition> positions, Expressions& values,
                        PlanNode& plan);
  Status BindInsertQuery(Scope& scope, const ast::Insert& node, const TableDefinition& table,
                         std::span<const ColumnPosition> positions, Expressions& values,
                         PlanNode& plan);
  // Fills the null elements of `values` with defaults and generated values.
  Status CompleteRow(const Scope& scope, const TableDefinition& table, Expressions& values,
                     PlanNode& plan);
  Result<OnConflict> BindOnConflict(Scope& scope, const ast::OnConflict& node,
                                    const TableReference& target);
  Result<std::vector<ObjectId>> InferArbiters(Scope& scope, const ast::OnConflict& node,
                                              const TableReference& existing);
  Result<std::vector<ColumnPosition>> ResolveCopyColumns(const TableDefinition& table,
                                                         const ast::Copy& copy) const;
  Result<BindResult> BindCopyFrom(const ast::Copy& copy);

  const Catalog& catalog_;
  const AccessContext& statement_access_;
  const AccessContext* access_;  // Within a view, that of its owner.
  bool allows_parameters_;
  const VariableNames* variables_;  // Null within a view.
  bool defines_table_;
  bool sees_routines_ = true;  // False within a view, whose calls are resolved or built in.
  std::map<ExpressionPtr, ExpressionPtr> routine_rows_;  // By call, as ColumnInfo::row.
  BindingScope binding_scope_;
  bool expands_functions_;
  int expansion_depth_ = 0;
  std::vector<ObjectId> expanded_routine_ids_;
  // They stay allocated, because some maps have the addresses of their nodes as keys.
  std::vector<std::shared_ptr<const ast::Query>> expanded_queries_;
  bool keeps_domain_casts_ = false;
  bool inlines_routines_ = false;    // For an expression that data nodes evaluate.
  bool uses_legacy_nullif_ = false;  // See ExpressionResolver::ResolveNullIf().
  bool uses_legacy_in_ = false;      // See ExpressionResolver::ResolveIn().
  bool uses_ascii_variants_ = true;  // False while it looks for an index of release 0.5.0.
  bool has_unknown_domains_ = false;
  std::vector<ObjectId> view_ids_;
  std::vector<ObjectId> cast_domain_ids_;
  std::vector<ObjectId> function_grant_ids_;
  std::vector<RelationUse> relation_uses_;
  // The scanned columns that the role may not read, each with the error of its use.
  HashMap<ColumnId, Status> denied_columns_;
  Status column_denial_;  // That of the first such use. Finish() returns it.
  BoundStatement statement_;
  ExpressionResolver resolver_;
  std::vector<ColumnInfo> columns_;
  std::vector<ColumnUse> references_;  // Every use of a column by name, in order.
  ast::Position position_ = 0;         // Of the innermost expression.
  std::map<const ast::Subquery*, std::string> subquery_names_;
  std::map<const ast::Expression*, ObjectId> domain_ids_;
  // A stack. BindExpression() replaces the entries that its operands push by that of its result.
  std::vector<Collation> collations_;
  std::map<ExpressionPtr, std::vector<Collation>> field_collations_;  // By kRow.

  HashSet<ColumnId> unused_row_markers_;
  int depth_ = 0;
  int max_depth_ = 0;
  int subquery_depth_ = 0;
  bool has_read_working_table_ = false;  // In the WITH query that is being bound.
  const CommonTableEntry* current_common_table_ = nullptr;
  std::string_view recursion_restriction_;  // "an outer join", if a self-reference is in one.

  const ViewDefinition* current_view_ = nullptr;
  ViewNesting view_nesting_;
  std::map<ExpressionPtr, ObjectId> row_relation_ids_;  // By kRow, if `is_view_definition_`.
  int view_expansion_count_ = 0;
  bool checks_view_owners_ = true;
  QueryRecord* record_ = nullptr;                                // Null while a view is expanded.
  QueryRecord::BoundExpression* recorded_expression_ = nullptr;  // The innermost one.
  bool is_view_definition_ = false;  // Also while the views that it reads are expanded.
};

}  // namespace snapshard::sql
