#pragma once

// Internal to the parser.

#include <map>
#include <ranges>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "sql/parser/ast.h"
#include "sql/parser/tokens.h"

// clang-format off: it defines PostgreSQL's macros, so it comes last.
#include "sql/parser/raw_node.h"
// clang-format on

namespace snapshard::sql {

inline std::string ToText(const char* text) { return text == nullptr ? "" : text; }
// An unknown location is -1.
inline ast::Position ToPosition(int location) { return static_cast<ast::Position>(location + 1); }

ast::NameList ConvertNames(const List* names);
// The text of an Integer, Float, Boolean, String, A_Star or A_Const node. Throws UnexpectedNode for
// any other.
std::string ConvertScalar(const Node* node);

// Converts one statement. After the first error it continues with placeholders, which are
// discarded, so that the methods need no error paths.
class TreeConverter {
 public:
  // `clauses` are those within the statement.
  TreeConverter(std::string_view text, uint32_t text_offset, uint32_t text_size,
                std::span<const DistributionClause> clauses)
      : text_(text.substr(text_offset, text_size)), text_offset_(text_offset), clauses_(clauses) {}

  // Throws UnexpectedNode.
  ast::StatementPointer ConvertRoot(const Node* node);

 private:
  using StatementNode = decltype(ast::Statement::node);
  using ExpressionNode = decltype(ast::Expression::node);

  // Counts one level of nesting while it lives.
  class NestingGuard {
   public:
    explicit NestingGuard(TreeConverter& converter);
    NestingGuard(const NestingGuard&) = delete;
    ~NestingGuard() { --converter_.depth_; }

   private:
    TreeConverter& converter_;
  };

  bool HasFailed() const { return !status_.IsOk(); }
  void Fail(SqlState code, std::string message, int location = -1);
  // Fails with 0A000, naming `feature`.
  void Refuse(std::string_view feature, int location = -1);
  void RefuseIf(bool is_used, std::string_view feature, int location = -1) {
    if (is_used) Refuse(feature, location);
  }

  // convert_expression.cc. A null node gives a null expression.
  ast::ExpressionPointer ConvertExpression(const void* node);
  ast::ExpressionList ConvertExpressions(const List* nodes);
  void ConvertExpressionNode(const Node* node, ast::Expression& output);
  void ConvertLiteral(const A_Const& node, ast::Expression& output);
  void ConvertColumnReference(const ColumnRef& node, ast::Expression& output);
  void ConvertOperator(const A_Expr& node, ast::Expression& output);
  void ConvertFunctionCall(const FuncCall& node, ast::Expression& output);
  void ConvertCase(const CaseExpr& node, ast::Expression& output);
  size_t AssignEquivalenceId(const SubLink& node);
  void ConvertSubquery(const SubLink& node, ast::Expression& output);
  void ConvertIndirection(const A_Indirection& node, ast::Expression& output);
  std::string ConvertOperatorName(const List* names, int location);
  std::string ConvertCollation(const List* names, int location);
  ast::QualifiedName ConvertQualifiedName(const List* names, int location = -1);
  ast::TypeName ConvertTypeName(const TypeName& node);
  std::vector<ast::SortItem> ConvertSortItems(const List* nodes);
  ast::WindowDefinition ConvertWindow(const WindowDef& node);

  // convert_query.cc
  ast::QueryPointer ConvertQuery(const void* node);
  void ConvertSelectStatement(const SelectStmt& node, ast::Query& output);
  void ConvertSelect(const SelectStmt& node, ast::Select& output);
  // The binder never finds two subqueries equal. So if `key`, which was converted from `node`,
  // repeats an output that has one, this replaces it by the number of that output.
  void ReplaceRepeatedOutput(const SelectStmt& select, const Node* node,
                             ast::ExpressionPointer& key);
  void ConvertSetOperation(const SelectStmt& node, ast::SetOperation& output);
  void ConvertInsert(const InsertStmt& node, ast::Query& output);
  void ConvertUpdate(const UpdateStmt& node, ast::Query& output);
  void ConvertDelete(const DeleteStmt& node, ast::Query& output);
  void ConvertMerge(const MergeStmt& node, ast::Query& output);
  void ConvertInsertColumns(const List* columns, OverridingKind overriding, ast::Insert& output);
  void ConvertModification(const RangeVar& table, const List* returning, ast::Modification& output);
  void ConvertWith(const WithClause* node, ast::Query& output);
  ast::LockingClause ConvertLocking(const LockingClause& node);
  std::unique_ptr<ast::OnConflict> ConvertOnConflict(const OnConflictClause& node);
  std::vector<ast::SelectItem> ConvertSelectItems(const List* nodes);
  std::vector<ast::Assignment> ConvertAssignments(const List* nodes);
  std::vector<ast::IndexElement> ConvertIndexElements(const List* nodes);
  ast::FromList ConvertFromList(const List* nodes);
  ast::FromItemPointer ConvertFromItem(const Node* node);
  void ConvertJoin(const JoinExpr& node, ast::FromItem& output);
  void ConvertTableFunction(const RangeFunction& node, ast::FromItem& output);
  ast::QualifiedName ConvertRelationName(const RangeVar& node);

  // convert_grouping.cc. Keys are appended to `keys`, and a set holds their indexes.
  using GroupingSets = std::vector<std::vector<size_t>>;
  void ConvertGroupBy(const SelectStmt& node, ast::Select& output);
  GroupingSets ConvertGroupingElement(const SelectStmt& select, const Node* node,
                                      ast::ExpressionList& keys);
  GroupingSets MultiplyGroupingSets(GroupingSets left, const GroupingSets& right);
  bool CheckGroupingSetCount(size_t set_count);

  // convert_statement.cc
  StatementNode ConvertStatement(const Node* node);
  ast::StatementPointer ConvertInnerStatement(const Node* node);
  ast::TransactionControl ConvertTransactionControl(const TransactionStmt& node);
  StatementNode ConvertSet(const VariableSetStmt& node);
  ast::Prepare ConvertPrepare(const PrepareStmt& node);
  ast::Copy ConvertCopy(const CopyStmt& node);
  ast::Maintenance ConvertVacuum(const VacuumStmt& node);

  // convert_table.cc
  ast::Ddl ConvertCreateTable(const CreateStmt& node);
  void ConvertPartitionKey(const PartitionSpec& node, ast::CreateTable& table);
  ast::Partition ConvertPartition(const RangeVar& table, const PartitionBoundSpec* bound);
  ast::Ddl ConvertCreateTableAs(const IntoClause& into, const Node* query, bool has_if_not_exists);
  ast::Ddl ConvertCreateIndex(const IndexStmt& node);
  ast::Ddl ConvertAlterTable(const AlterTableStmt& node);
  std::string ConvertOptionValue(const DefElem& option);  // "true" if it has none.
  // Returns nothing unless `reservable` is the only option that `node` sets or resets.
  std::optional<bool> ConvertReservableOption(const AlterTableCmd& node);
  ast::AlterTableAction ConvertAlterAction(const AlterTableCmd& node);
  ast::ColumnDefinition ConvertColumn(const ColumnDef& node,
                                      std::vector<ast::Constraint>& constraints);
  // Applies `attributes` to the last of `constraints`, which has `type`.
  void SetConstraintTiming(ConstrType type, const std::multiset<ConstrType>& attributes,
                           int location, std::vector<ast::Constraint>& constraints);
  ast::Constraint ConvertConstraint(const Constraint& node);
  ast::Identity ConvertIdentity(const Constraint& node);
  void CheckStorageOptions(const List* options, const char* tablespace);
  void CheckStorageOption(const DefElem& option);
  std::optional<ast::Distribution> TakeDistribution();

  // convert_routine.cc. An empty result means that the statement concerns no routine.
  std::optional<ast::Ddl> ConvertRoutineDdl(const Node* node);
  std::optional<ast::Ddl> ConvertGrantExecution(const GrantStmt& node);
  ast::Ddl ConvertCreateRoutine(const CreateFunctionStmt& node);
  ast::RoutineOptions ConvertRoutineOptions(const List* nodes);
  std::vector<ast::RoutineParameter> ConvertRoutineParameters(const List* nodes);
  ast::DeclaredType ConvertDeclaredType(const TypeName& node);
  ast::RoutineName ConvertRoutineName(const std::string& kind, const void* node);
  StatementNode ConvertCall(const CallStmt& node);
  ast::RunJob ConvertRunJob(ast::FunctionCall call);
  StatementNode ConvertDo(const DoStmt& node);

  // convert_trigger.cc
  ast::Ddl ConvertCreateTrigger(const CreateTrigStmt& node);
  // Returns nothing unless `node` is a statement on a trigger.
  std::optional<ast::Ddl> ConvertTriggerDdl(const Node* node);
  // Splits `[schema.]table.member`.
  std::pair<ast::QualifiedName, std::string> ConvertMemberName(const Node* node);

  // convert_publication.cc
  // Returns nothing unless `node` is a statement on a publication.
  std::optional<ast::Ddl> ConvertPublicationDdl(const Node* node);
  ast::PublicationCommand ConvertPublicationClauses(const List* members, const List* options,
                                                    ast::PublicationCommand command);

  // convert_ddl.cc
  ast::Ddl ConvertDdl(const Node* node);
  static std::optional<ast::Ddl> ConvertConditionalDdl(const std::string& body);
  ast::Ddl ConvertCreateDatabase(const CreatedbStmt& node);
  ast::Ddl ConvertCreateMaterializedView(const CreateTableAsStmt& node);
  ast::Ddl ConvertCreateView(const ViewStmt& node);
  ast::Ddl ConvertAlterEnum(const AlterEnumStmt& node);
  ast::Ddl ConvertCreateDomain(const CreateDomainStmt& node);
  ast::Ddl ConvertAlterDomain(const AlterDomainStmt& node);
  ast::Ddl ConvertDrop(const DropStmt& node);
  ast::Ddl ConvertRename(const RenameStmt& node);
  ast::Ddl ConvertComment(const CommentStmt& node);
  ast::Ddl ConvertGrant(const GrantStmt& node);
  ast::Ddl ConvertDefaultPrivileges(const AlterDefaultPrivilegesStmt& node);
  ast::SetVariable ConvertStoredSetting(const VariableSetStmt& node);
  ast::Ddl ConvertGrantRoles(const GrantRoleStmt& node);
  ast::DefineRole ConvertRoleOptions(const List* options, ast::DefineRole role);
  ast::SequenceOptions ConvertSequenceOptions(const List* options);
  int64_t ConvertBigint(const DefElem& option);
  ast::ObjectKind ConvertObjectKind(ObjectType type);
  static std::string ConvertRole(const RoleSpec& node);
  static ast::NameList ConvertRoles(const List* nodes);
  static std::string MakeCommandTag(std::string_view verb, ast::ObjectKind kind);

  std::string_view text_;  // Of the statement.
  uint32_t text_offset_;
  std::span<const DistributionClause> clauses_;  // Those not yet taken.
  const IntoClause* accepted_into_ = nullptr;    // The INTO of the outermost SELECT.
  int depth_ = 0;
  std::multimap<const List*, size_t> outputs_with_subqueries_;  // Indexes, by select list.
  size_t query_count_ = 0;
  size_t parameter_count_ = 0;
  size_t key_comparison_count_ = 0;
  // The different subqueries of the innermost SELECT by their ast::Query::equivalence_id, or null.
  std::map<size_t, const SubLink*>* distinct_subqueries_ = nullptr;
  size_t subquery_comparison_count_ = 0;
  Status status_;
};

}  // namespace snapshard::sql
