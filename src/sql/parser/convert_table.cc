#include "sql/parser/parser.h"
#include "sql/parser/tree_converter.h"

namespace snapshard::sql {
namespace {

ast::ReferentialAction ConvertReferentialAction(char action) {
  using enum ast::ReferentialAction;
  switch (action) {
    case FKCONSTR_ACTION_RESTRICT:
      return kRestrict;
    case FKCONSTR_ACTION_CASCADE:
      return kCascade;
    case FKCONSTR_ACTION_SETNULL:
      return kSetNull;
    case FKCONSTR_ACTION_SETDEFAULT:
      return kSetDefault;
    default:
      return kNoAction;
  }
}

std::string_view GetUnsupportedActionName(AlterTableType type) {
  static constexpr std::pair<AlterTableType, std::string_view> kNamesByLastType[] = {
      {AT_DropExpression, "DROP EXPRESSION"},
      {AT_SetStatistics, "SET STATISTICS"},
      {AT_SetStorage, "SET STORAGE"},
      {AT_SetCompression, "SET COMPRESSION"},
      {AT_AlterColumnGenericOptions, "OPTIONS"},
      {AT_DropCluster, "CLUSTER"},
      {AT_SetUnLogged, "SET LOGGED or UNLOGGED"},
      {AT_DropOids, "SET WITHOUT OIDS"},
      {AT_SetAccessMethod, "SET ACCESS METHOD"},
      {AT_SetTableSpace, "SET TABLESPACE"},
      {AT_ReplaceRelOptions, "with storage parameters"},
      {AT_DisableRule, "ENABLE or DISABLE RULE"},
      {AT_DropInherit, "INHERIT"},
      {AT_DropOf, "OF"},
      {AT_GenericOptions, "OPTIONS"},
      {AT_DetachPartitionFinalize, "DETACH PARTITION FINALIZE"}};
  for (const auto& [last_type, name] : kNamesByLastType) {
    if (type <= last_type) return name;
  }
  return "ALTER COLUMN with identity options";
}

}  // namespace

ast::Ddl TreeConverter::ConvertCreateTable(const CreateStmt& node) {
  RefuseIf(node.inhRelations != nullptr && node.partbound == nullptr, "INHERITS");
  RefuseIf(node.ofTypename != nullptr, "CREATE TABLE OF");
  RefuseIf(node.accessMethod != nullptr, "a table access method");
  ast::CreateTable table{.name = ConvertRelationName(*node.relation),
                         .has_if_not_exists = node.if_not_exists,
                         .distribution = TakeDistribution()};
  if (node.partspec != nullptr) ConvertPartitionKey(*node.partspec, table);
  if (node.partbound != nullptr)
    table.partition_of =
        ConvertPartition(*GetElements<RangeVar>(node.inhRelations)[0], node.partbound);
  table.commit_action = static_cast<ast::CommitAction>(node.oncommit);
  CheckStorageOptions(node.options, node.tablespacename);
  for (const Node* element : GetElements(node.tableElts)) {
    RefuseIf(node.partbound != nullptr && element->type == T_ColumnDef,
             "PARTITION OF with options for a column");
    if (HasFailed()) break;
    if (element->type == T_ColumnDef) {
      table.columns.push_back(ConvertColumn(CastNode<ColumnDef>(element), table.constraints));
    } else if (element->type == T_Constraint) {
      table.constraints.push_back(ConvertConstraint(CastNode<Constraint>(element)));
    } else {
      RefuseIf(table.like.has_value(), "more than one LIKE clause");
      const auto& like = CastNode<TableLikeClause>(element);
      const auto includes = [&](unsigned option) { return (like.options & option) != 0; };
      table.like = {.source = ConvertRelationName(*like.relation),
                    .column_index = table.columns.size(),
                    .includes_comments = includes(CREATE_TABLE_LIKE_COMMENTS),
                    .includes_checks = includes(CREATE_TABLE_LIKE_CONSTRAINTS),
                    .includes_defaults = includes(CREATE_TABLE_LIKE_DEFAULTS),
                    .includes_generation = includes(CREATE_TABLE_LIKE_GENERATED),
                    .includes_identity = includes(CREATE_TABLE_LIKE_IDENTITY),
                    .includes_indexes = includes(CREATE_TABLE_LIKE_INDEXES)};
    }
  }
  return {std::move(table), "CREATE TABLE"};
}

void TreeConverter::ConvertPartitionKey(const PartitionSpec& node, ast::CreateTable& table) {
  const std::string strategy = node.strategy;
  RefuseIf(strategy != "list" && strategy != "range", "PARTITION BY " + strategy);
  const PartitionElem& key = *GetElements<PartitionElem>(node.partParams)[0];
  RefuseIf(list_length(node.partParams) > 1 || key.name == nullptr || key.collation != nullptr ||
               key.opclass != nullptr,
           "a partition key other than one column");
  table.partition_column = ToText(key.name);
  table.is_list_partitioned = strategy == "list";
}

ast::Partition TreeConverter::ConvertPartition(const RangeVar& table,
                                               const PartitionBoundSpec* bound) {
  ast::Partition partition{ConvertRelationName(table)};
  if (bound == nullptr) return partition;
  RefuseIf(bound->strategy == PARTITION_STRATEGY_HASH, "a hash partition");
  partition.is_list = bound->strategy == PARTITION_STRATEGY_LIST;
  for (const List* list : {bound->listdatums, bound->lowerdatums, bound->upperdatums}) {
    for (const Node* value : GetElements(list))
      partition.values.push_back(ConvertExpression(value));
  }
  return partition;
}

ast::Ddl TreeConverter::ConvertCreateTableAs(const IntoClause& into, const Node* query,
                                             bool has_if_not_exists) {
  const size_t earlier_parameter_count = parameter_count_;
  ast::CreateTableAs table{.name = ConvertRelationName(*into.rel),
                           .has_if_not_exists = has_if_not_exists,
                           .column_names = ConvertNames(into.colNames),
                           .query = ConvertQuery(query),
                           .is_without_data = into.skipData,
                           .distribution = TakeDistribution()};
  table.has_parameters = parameter_count_ > earlier_parameter_count;
  table.commit_action = static_cast<ast::CommitAction>(into.onCommit);
  RefuseIf(into.accessMethod != nullptr, "a table access method");
  CheckStorageOptions(into.options, into.tableSpaceName);
  return {std::move(table), "CREATE TABLE AS"};
}

ast::Ddl TreeConverter::ConvertCreateIndex(const IndexStmt& node) {
  const std::string method = node.accessMethod;
  RefuseIf(method != "btree" &&
               (node.unique || (method != "gin" && method != "hash" && method != "brin")),
           fmt::format("index method \"{}\"", node.accessMethod));
  CheckStorageOptions(nullptr, node.tableSpace);
  bool is_global = false;
  for (const DefElem* option : GetElements<DefElem>(node.options)) {
    const std::string_view name = option->defname;
    if (name == "global") {
      const std::string value = ConvertOptionValue(*option);
      is_global = value == "true" || value == "on";
      RefuseIf(!is_global && value != "false" && value != "off",
               fmt::format(R"(value "{}" of storage parameter "global")", value));
    } else {
      CheckStorageOption(*option);
      is_global |= name == "fillfactor" && ConvertOptionValue(*option) == kGlobalIndexFillFactor;
    }
  }
  RefuseIf(is_global && (node.unique || method != "btree"),
           "WITH (global) on a unique index, or with another method than btree,");
  ast::CreateIndex index{.name = ToText(node.idxname),
                         .table = ConvertRelationName(*node.relation),
                         .has_if_not_exists = node.if_not_exists,
                         .is_unique = node.unique,
                         .is_nulls_not_distinct = node.nulls_not_distinct,
                         .is_concurrent = node.concurrent,
                         .is_global = is_global,
                         .method = method,
                         .elements = ConvertIndexElements(node.indexParams),
                         .predicate = ConvertExpression(node.whereClause)};
  for (const ast::IndexElement& element : index.elements) {
    const std::string name = element.operator_class ? element.operator_class->name : "";
    constexpr std::string_view kGinClasses[] = {"array_ops", "gin_trgm_ops", "jsonb_ops",
                                                "jsonb_path_ops", "tsvector_ops"};
    // The classes of the other methods depend on the key's type, so DdlEditor checks them.
    RefuseIf(method == "gin" && !name.empty() && std::ranges::count(kGinClasses, name) == 0,
             fmt::format("operator class \"{}\"", name));
  }
  for (const IndexElem* column : GetElements<IndexElem>(node.indexIncludingParams)) {
    RefuseIf(column->name == nullptr, "an expression in INCLUDE");
    index.included_columns.push_back(ToText(column->name));
  }
  return {std::move(index), "CREATE INDEX"};
}

ast::Ddl TreeConverter::ConvertAlterTable(const AlterTableStmt& node) {
  ast::AlterTable alter{.kind = ConvertObjectKind(node.objtype),
                        .name = ConvertRelationName(*node.relation),
                        .has_if_exists = node.missing_ok};
  for (const AlterTableCmd* action : GetElements<AlterTableCmd>(node.cmds)) {
    if (action->subtype == AT_SetRelOptions || action->subtype == AT_ResetRelOptions) {
      CheckStorageOptions(&CastNode<List>(action->def), nullptr);
    } else if (action->subtype == AT_DropOids && !clauses_.empty()) {  // See tokens.h.
      using enum ast::AlterTableAction::Kind;
      const ast::Distribution distribution = *TakeDistribution();
      alter.actions.push_back(
          {.kind = distribution.is_replicated ? kDistributeByReplication : kDistributeByHash,
           .name = distribution.column.name});
    } else {
      alter.actions.push_back(ConvertAlterAction(*action));
    }
  }
  std::string command_tag = MakeCommandTag("ALTER", alter.kind);
  return {std::move(alter), std::move(command_tag)};
}

std::optional<bool> TreeConverter::ConvertReservableOption(const AlterTableCmd& node) {
  std::optional<bool> is_reservable;
  for (const DefElem* option : GetElements<DefElem>(&CastNode<List>(node.def))) {
    if (ToText(option->defname) != "reservable" || option->defnamespace != nullptr)
      return std::nullopt;
    const std::string value = ConvertOptionValue(*option);
    const bool is_true = value == "true" || value == "on";
    if (!is_true && value != "false" && value != "off") {
      Fail(sql_state::kInvalidParameterValue,
           fmt::format(R"(invalid value for boolean option "reservable": {})", value));
    }
    is_reservable = node.subtype == AT_SetOptions && is_true;
  }
  return is_reservable;
}

ast::AlterTableAction TreeConverter::ConvertAlterAction(const AlterTableCmd& node) {
  using enum ast::AlterTableAction::Kind;
  ast::AlterTableAction action{.name = ToText(node.name),
                               .is_conditional = node.missing_ok,
                               .is_cascade = node.behavior == DROP_CASCADE};
  switch (node.subtype) {
    case AT_AddColumn:
      action.column = ConvertColumn(CastNode<ColumnDef>(node.def), action.constraints);
      break;
    case AT_DropColumn:
      action.kind = kDropColumn;
      break;
    case AT_ColumnDefault:
      action.kind = kSetDefault;
      action.column.default_value = ConvertExpression(node.def);
      break;
    case AT_SetNotNull:
      action.kind = kSetNotNull;
      break;
    case AT_DropNotNull:
      action.kind = kDropNotNull;
      break;
    case AT_AlterColumnType:
      action.kind = kSetType;
      action.column = ConvertColumn(CastNode<ColumnDef>(node.def), action.constraints);
      action.conversion = ConvertExpression(CastNode<ColumnDef>(node.def).raw_default);
      break;
    case AT_AddIdentity:
      action.kind = kAddIdentity;
      action.column.identity = ConvertIdentity(CastNode<Constraint>(node.def));
      break;
    case AT_SetIdentity:
      action.kind = kSetIdentity;
      for (const DefElem* option : GetElements<DefElem>(&CastNode<List>(node.def))) {
        const bool is_kind = ToText(option->defname) == "generated";
        RefuseIf(!is_kind, "ALTER TABLE ALTER COLUMN with identity options");
        action.column.identity = {.is_always =
                                      is_kind && CastNode<Integer>(option->arg).ival == 'a'};
      }
      break;
    case AT_DropIdentity:
      action.kind = kDropIdentity;
      break;
    case AT_AddConstraint:
    case AT_AlterConstraint:
      action.kind = node.subtype == AT_AddConstraint ? kAddConstraint : kAlterConstraint;
      action.constraints.push_back(ConvertConstraint(CastNode<Constraint>(node.def)));
      break;
    case AT_ValidateConstraint:
      action.kind = kValidateConstraint;
      break;
    case AT_DropConstraint:
      action.kind = kDropConstraint;
      break;
    case AT_DisableTrig:
    case AT_DisableTrigAll:
    case AT_DisableTrigUser:
      action.kind = kSetTriggerMode;
      action.trigger_mode = 'D';
      action.includes_foreign_keys = node.subtype == AT_DisableTrigAll;
      break;
    case AT_EnableAlwaysTrig:
    case AT_EnableReplicaTrig:
      action.trigger_mode = node.subtype == AT_EnableAlwaysTrig ? 'A' : 'R';
      [[fallthrough]];
    case AT_EnableTrig:
    case AT_EnableTrigAll:
    case AT_EnableTrigUser:
      action.kind = kSetTriggerMode;
      action.includes_foreign_keys = node.subtype == AT_EnableTrigAll;
      break;
    case AT_AttachPartition:
    case AT_DetachPartition: {
      const auto& command = CastNode<PartitionCmd>(node.def);
      action.kind = node.subtype == AT_AttachPartition ? kAttachPartition : kDetachPartition;
      action.partition = ConvertPartition(*command.name, command.bound);
      action.is_concurrent = command.concurrent;
      break;
    }
    case AT_ReplicaIdentity:
      action.kind = kSetReplicaIdentity;
      action.replica_identity = CastNode<ReplicaIdentityStmt>(node.def).identity_type;
      action.name = ToText(CastNode<ReplicaIdentityStmt>(node.def).name);
      break;
    case AT_EnableRowSecurity:
    case AT_DisableRowSecurity:
      action.kind = node.subtype == AT_EnableRowSecurity ? kEnableRowSecurity : kDisableRowSecurity;
      break;
    case AT_ForceRowSecurity:
    case AT_NoForceRowSecurity:
      action.kind =
          node.subtype == AT_ForceRowSecurity ? kForceRowSecurity : kExemptOwnerFromRowSecurity;
      break;
    case AT_ChangeOwner:
      action.kind = kSetOwner;
      action.name = ConvertRole(*node.newowner);
      break;
    case AT_ResetOptions:
    case AT_SetOptions:
      if (const auto is_reservable = ConvertReservableOption(node)) {
        action.kind = *is_reservable ? kSetReservable : kResetReservable;
        break;
      }
      RefuseIf(node.subtype == AT_ResetOptions, "ALTER TABLE ALTER COLUMN with options");
      for (const DefElem* option : GetElements<DefElem>(&CastNode<List>(node.def))) {
        const auto matches = [&](const DistributionOption& form) {
          return text_.substr(option->location - text_offset_)
                     .starts_with(fmt::format("n_distinct=0 {}", form.comment)) ||
                 (ToText(option->defname) == "n_distinct" && option->arg != nullptr &&
                  option->arg->type == T_Float && ConvertScalar(option->arg) == form.value);
        };
        const bool is_hashed = matches(kHashColumnOption);
        RefuseIf(!is_hashed && !matches(kReplicationColumnOption),
                 "ALTER TABLE ALTER COLUMN with options");
        action.kind = is_hashed ? kDistributeByHash : kDistributeByReplication;
      }
      break;
    default:
      Refuse(fmt::format("ALTER TABLE {}", GetUnsupportedActionName(node.subtype)));
  }
  return action;
}

ast::ColumnDefinition TreeConverter::ConvertColumn(const ColumnDef& node,
                                                   std::vector<ast::Constraint>& constraints) {
  ast::ColumnDefinition column{.name = {ToText(node.colname), ToPosition(node.location)},
                               .type = ConvertTypeName(*node.typeName)};
  RefuseIf(node.fdwoptions != nullptr, "OPTIONS", node.location);
  if (node.collClause != nullptr)
    column.collation = ConvertCollation(node.collClause->collname, node.location);
  bool is_nullable = false;
  int default_count = 0;
  ConstrType last_type = CONSTR_NULL;
  std::multiset<ConstrType> attributes;  // They follow the constraint of `last_type`.
  for (const Constraint* constraint : GetElements<Constraint>(node.constraints)) {
    switch (constraint->contype) {
      case CONSTR_NULL:
        is_nullable = true;
        break;
      case CONSTR_NOTNULL:
        column.is_not_null = true;
        break;
      case CONSTR_DEFAULT:
        ++default_count;
        column.default_value = ConvertExpression(constraint->raw_expr);
        break;
      case CONSTR_GENERATED:
        ++default_count;
        column.generation = ConvertExpression(constraint->raw_expr);
        break;
      case CONSTR_IDENTITY:
        ++default_count;
        column.is_not_null = true;
        column.identity = ConvertIdentity(*constraint);
        break;
      case CONSTR_ATTR_DEFERRABLE:
      case CONSTR_ATTR_DEFERRED:
      case CONSTR_ATTR_NOT_DEFERRABLE:
      case CONSTR_ATTR_IMMEDIATE:
        attributes.insert(constraint->contype);
        SetConstraintTiming(last_type, attributes, constraint->location, constraints);
        continue;
      default:
        constraints.push_back(ConvertConstraint(*constraint));
        constraints.back().columns = {column.name.name};
    }
    last_type = constraint->contype;
    attributes.clear();
    if (default_count > 1 || (is_nullable && column.is_not_null)) {
      Fail(sql_state::kSyntaxError,
           fmt::format("{} for column \"{}\"",
                       default_count > 1 ? "multiple default values specified"
                                         : "conflicting NULL/NOT NULL declarations",
                       column.name.name),
           constraint->location);
    }
  }
  return column;
}

void TreeConverter::SetConstraintTiming(ConstrType type,
                                        const std::multiset<ConstrType>& attributes, int location,
                                        std::vector<ast::Constraint>& constraints) {
  const size_t deferred_count = attributes.count(CONSTR_ATTR_DEFERRED);
  const size_t not_deferrable_count = attributes.count(CONSTR_ATTR_NOT_DEFERRABLE);
  if ((type != CONSTR_FOREIGN && type != CONSTR_UNIQUE && type != CONSTR_PRIMARY) ||
      deferred_count + std::max(attributes.count(CONSTR_ATTR_IMMEDIATE), not_deferrable_count) >
          1 ||
      not_deferrable_count + attributes.count(CONSTR_ATTR_DEFERRABLE) > 1) {
    return Fail(sql_state::kSyntaxError, "misplaced or conflicting DEFERRABLE or INITIALLY clause",
                location);
  }
  ast::Constraint& constraint = constraints.back();
  constraint.is_initially_deferred = deferred_count > 0;
  constraint.is_deferrable = deferred_count > 0 || attributes.contains(CONSTR_ATTR_DEFERRABLE);
}

ast::Constraint TreeConverter::ConvertConstraint(const Constraint& node) {
  using enum ast::Constraint::Kind;
  RefuseIf(node.contype == CONSTR_EXCLUSION, "EXCLUDE", node.location);
  RefuseIf(node.indexname != nullptr && node.contype == CONSTR_PRIMARY, "PRIMARY KEY USING INDEX",
           node.location);
  RefuseIf(node.including != nullptr, "a constraint with INCLUDE", node.location);
  RefuseIf(node.fk_del_set_cols != nullptr, "a column list in ON DELETE", node.location);
  CheckStorageOptions(node.options, node.indexspace);
  ast::Constraint constraint{.name = ToText(node.conname),
                             .columns = ConvertNames(node.keys),
                             .index_name = ToText(node.indexname),
                             .check = ConvertExpression(node.raw_expr),
                             .is_nulls_not_distinct = node.nulls_not_distinct,
                             .is_deferrable = node.deferrable,
                             .is_initially_deferred = node.initdeferred,
                             .is_not_valid = node.skip_validation,
                             .is_no_inherit = node.is_no_inherit,
                             .position = ToPosition(node.location)};
  if (node.contype == CONSTR_PRIMARY) constraint.kind = kPrimaryKey;
  if (node.contype == CONSTR_UNIQUE) constraint.kind = kUnique;
  if (node.pktable != nullptr) {
    constraint.kind = kForeignKey;
    constraint.columns = ConvertNames(node.fk_attrs);
    constraint.referenced_table = ConvertRelationName(*node.pktable);
    constraint.referenced_columns = ConvertNames(node.pk_attrs);
    constraint.is_match_full = node.fk_matchtype == FKCONSTR_MATCH_FULL;
    constraint.on_update = ConvertReferentialAction(node.fk_upd_action);
    constraint.on_delete = ConvertReferentialAction(node.fk_del_action);
  }
  return constraint;
}

ast::Identity TreeConverter::ConvertIdentity(const Constraint& node) {
  return {.is_always = node.generated_when == 'a', .options = ConvertSequenceOptions(node.options)};
}

// Accepts the parameters that tune PostgreSQL's storage and cannot change a result.
void TreeConverter::CheckStorageOptions(const List* options, const char* tablespace) {
  RefuseIf(tablespace != nullptr && ToText(tablespace) != "pg_default", "TABLESPACE");
  for (const DefElem* option : GetElements<DefElem>(options)) CheckStorageOption(*option);
}

void TreeConverter::CheckStorageOption(const DefElem& option) {
  const std::string_view name = option.defname;
  if (name == "fillfactor" || name.starts_with("autovacuum_")) return;
  Refuse(fmt::format("storage parameter \"{}\"", name), option.location);
}

std::optional<ast::Distribution> TreeConverter::TakeDistribution() {
  if (clauses_.empty()) return std::nullopt;
  ast::Distribution distribution = clauses_.front().distribution;
  clauses_ = clauses_.subspan(1);
  return distribution;
}

}  // namespace snapshard::sql
