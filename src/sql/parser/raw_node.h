#pragma once

// Checked access to the raw tree. Internal to the parser: the only header that includes
// PostgreSQL's. Nodes are read, never allocated, because these headers declare thread-local
// variables of libpg_query as plain globals.

#include <ranges>
#include <span>

// clang-format off: PostgreSQL's headers define macros, so they come last, and in this order.
#include <pg_query.h>
extern "C" {
#include <pg_query/pg_query_internal.h>
#include <nodes/parsenodes.h>
#include <common/keywords.h>
}
// clang-format on

namespace snapshard::sql {

// Thrown for a node that PostgreSQL's grammar does not produce in its position. `node` is null if a
// required one is missing. ParseStatements() turns it into an error.
struct UnexpectedNode {
  const Node* node = nullptr;
};

template <typename Target>
constexpr NodeTag GetTagOfType() = delete;

#define DEFINE_NODE_TAG(Target)                \
  template <>                                  \
  constexpr NodeTag GetTagOfType<::Target>() { \
    return T_##Target;                         \
  }
DEFINE_NODE_TAG(A_ArrayExpr)
DEFINE_NODE_TAG(A_Const)
DEFINE_NODE_TAG(A_Expr)
DEFINE_NODE_TAG(A_Indices)
DEFINE_NODE_TAG(A_Indirection)
DEFINE_NODE_TAG(AccessPriv)
DEFINE_NODE_TAG(AlterDatabaseSetStmt)
DEFINE_NODE_TAG(AlterDatabaseStmt)
DEFINE_NODE_TAG(AlterDefaultPrivilegesStmt)
DEFINE_NODE_TAG(AlterDomainStmt)
DEFINE_NODE_TAG(AlterEnumStmt)
DEFINE_NODE_TAG(AlterFunctionStmt)
DEFINE_NODE_TAG(AlterObjectSchemaStmt)
DEFINE_NODE_TAG(AlterOwnerStmt)
DEFINE_NODE_TAG(AlterPolicyStmt)
DEFINE_NODE_TAG(AlterPublicationStmt)
DEFINE_NODE_TAG(AlterRoleSetStmt)
DEFINE_NODE_TAG(AlterRoleStmt)
DEFINE_NODE_TAG(AlterSeqStmt)
DEFINE_NODE_TAG(AlterTableCmd)
DEFINE_NODE_TAG(AlterTableStmt)
DEFINE_NODE_TAG(BoolExpr)
DEFINE_NODE_TAG(Boolean)
DEFINE_NODE_TAG(BooleanTest)
DEFINE_NODE_TAG(CallStmt)
DEFINE_NODE_TAG(CaseExpr)
DEFINE_NODE_TAG(CaseWhen)
DEFINE_NODE_TAG(ClosePortalStmt)
DEFINE_NODE_TAG(CoalesceExpr)
DEFINE_NODE_TAG(CollateClause)
DEFINE_NODE_TAG(ColumnDef)
DEFINE_NODE_TAG(ColumnRef)
DEFINE_NODE_TAG(CommentStmt)
DEFINE_NODE_TAG(CommonTableExpr)
DEFINE_NODE_TAG(CompositeTypeStmt)
DEFINE_NODE_TAG(Constraint)
DEFINE_NODE_TAG(ConstraintsSetStmt)
DEFINE_NODE_TAG(CopyStmt)
DEFINE_NODE_TAG(CreateDomainStmt)
DEFINE_NODE_TAG(CreateEnumStmt)
DEFINE_NODE_TAG(CreateEventTrigStmt)
DEFINE_NODE_TAG(CreateExtensionStmt)
DEFINE_NODE_TAG(CreateFunctionStmt)
DEFINE_NODE_TAG(CreatePolicyStmt)
DEFINE_NODE_TAG(CreatePublicationStmt)
DEFINE_NODE_TAG(CreateRoleStmt)
DEFINE_NODE_TAG(CreateSchemaStmt)
DEFINE_NODE_TAG(CreateSeqStmt)
DEFINE_NODE_TAG(CreateStmt)
DEFINE_NODE_TAG(CreateTableAsStmt)
DEFINE_NODE_TAG(CreateTrigStmt)
DEFINE_NODE_TAG(DeallocateStmt)
DEFINE_NODE_TAG(DeclareCursorStmt)
DEFINE_NODE_TAG(DefElem)
DEFINE_NODE_TAG(CreatedbStmt)
DEFINE_NODE_TAG(DropdbStmt)
DEFINE_NODE_TAG(RefreshMatViewStmt)
DEFINE_NODE_TAG(DeleteStmt)
DEFINE_NODE_TAG(DiscardStmt)
DEFINE_NODE_TAG(DoStmt)
DEFINE_NODE_TAG(DropRoleStmt)
DEFINE_NODE_TAG(DropStmt)
DEFINE_NODE_TAG(ExecuteStmt)
DEFINE_NODE_TAG(ExplainStmt)
DEFINE_NODE_TAG(FetchStmt)
DEFINE_NODE_TAG(Float)
DEFINE_NODE_TAG(FuncCall)
DEFINE_NODE_TAG(FunctionParameter)
DEFINE_NODE_TAG(GrantRoleStmt)
DEFINE_NODE_TAG(GrantStmt)
DEFINE_NODE_TAG(GroupingFunc)
DEFINE_NODE_TAG(GroupingSet)
DEFINE_NODE_TAG(IndexElem)
DEFINE_NODE_TAG(IndexStmt)
DEFINE_NODE_TAG(InsertStmt)
DEFINE_NODE_TAG(Integer)
DEFINE_NODE_TAG(JoinExpr)
DEFINE_NODE_TAG(List)
DEFINE_NODE_TAG(ListenStmt)
DEFINE_NODE_TAG(LockStmt)
DEFINE_NODE_TAG(NotifyStmt)
DEFINE_NODE_TAG(LockingClause)
DEFINE_NODE_TAG(MergeStmt)
DEFINE_NODE_TAG(MergeWhenClause)
DEFINE_NODE_TAG(MinMaxExpr)
DEFINE_NODE_TAG(MultiAssignRef)
DEFINE_NODE_TAG(NamedArgExpr)
DEFINE_NODE_TAG(NullTest)
DEFINE_NODE_TAG(ObjectWithArgs)
DEFINE_NODE_TAG(ParamRef)
DEFINE_NODE_TAG(PartitionCmd)
DEFINE_NODE_TAG(PartitionElem)
DEFINE_NODE_TAG(PrepareStmt)
DEFINE_NODE_TAG(PublicationObjSpec)
DEFINE_NODE_TAG(RangeFunction)
DEFINE_NODE_TAG(RangeSubselect)
DEFINE_NODE_TAG(RangeVar)
DEFINE_NODE_TAG(RawStmt)
DEFINE_NODE_TAG(ReindexStmt)
DEFINE_NODE_TAG(RenameStmt)
DEFINE_NODE_TAG(ReplicaIdentityStmt)
DEFINE_NODE_TAG(ResTarget)
DEFINE_NODE_TAG(RoleSpec)
DEFINE_NODE_TAG(RowExpr)
DEFINE_NODE_TAG(SQLValueFunction)
DEFINE_NODE_TAG(SelectStmt)
DEFINE_NODE_TAG(SetToDefault)
DEFINE_NODE_TAG(SortBy)
DEFINE_NODE_TAG(String)
DEFINE_NODE_TAG(SubLink)
DEFINE_NODE_TAG(TableLikeClause)
DEFINE_NODE_TAG(TransactionStmt)
DEFINE_NODE_TAG(TriggerTransition)
DEFINE_NODE_TAG(TruncateStmt)
DEFINE_NODE_TAG(TypeCast)
DEFINE_NODE_TAG(TypeName)
DEFINE_NODE_TAG(UnlistenStmt)
DEFINE_NODE_TAG(UpdateStmt)
DEFINE_NODE_TAG(VacuumRelation)
DEFINE_NODE_TAG(VacuumStmt)
DEFINE_NODE_TAG(VariableSetStmt)
DEFINE_NODE_TAG(VariableShowStmt)
DEFINE_NODE_TAG(ViewStmt)
DEFINE_NODE_TAG(WindowDef)
#undef DEFINE_NODE_TAG

inline NodeTag GetTag(const void* node) {
  if (node == nullptr) throw UnexpectedNode();
  return static_cast<const Node*>(node)->type;
}

template <typename Target>
const Target& CastNode(const void* node) {
  if (GetTag(node) != GetTagOfType<Target>()) throw UnexpectedNode{static_cast<const Node*>(node)};
  return *static_cast<const Target*>(node);
}

// The elements of a list of nodes, which is null if it is empty. Only a plain Node may be null.
template <typename Element = Node>
auto GetElements(const List* list) {
  const auto cells = list == nullptr ? std::span<ListCell>()
                                     : std::span(list->elements, static_cast<size_t>(list->length));
  return cells | std::views::transform([](const ListCell& cell) {
           if constexpr (std::is_same_v<Element, Node>) {
             return static_cast<const Node*>(cell.ptr_value);
           } else {
             return &CastNode<Element>(cell.ptr_value);
           }
         });
}

}  // namespace snapshard::sql
