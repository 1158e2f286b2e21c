#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <charconv>
#include <map>
#include <set>

#include "sql/parser/parser.h"
#include "sql/parser/tree_converter.h"

namespace snapshard::sql {

ast::Ddl TreeConverter::ConvertDdl(const Node* node) {
  if (auto statement = ConvertRoutineDdl(node)) return *std::move(statement);
  if (auto statement = ConvertTriggerDdl(node)) return *std::move(statement);
  if (auto statement = ConvertPublicationDdl(node)) return *std::move(statement);
  switch (node->type) {
    case T_CreateStmt:
      return ConvertCreateTable(CastNode<CreateStmt>(node));
    case T_CreateTableAsStmt: {
      const auto& raw = CastNode<CreateTableAsStmt>(node);
      if (raw.objtype == OBJECT_MATVIEW) return ConvertCreateMaterializedView(raw);
      return ConvertCreateTableAs(*raw.into, raw.query, raw.if_not_exists);
    }
    case T_RefreshMatViewStmt: {
      const auto& raw = CastNode<RefreshMatViewStmt>(node);  // No query waits for any refresh.
      return {ast::RefreshMaterializedView{ConvertRelationName(*raw.relation), raw.skipData,
                                           raw.concurrent},
              "REFRESH MATERIALIZED VIEW"};
    }
    case T_CreatedbStmt:
      return ConvertCreateDatabase(CastNode<CreatedbStmt>(node));
    case T_DropdbStmt: {
      const auto& raw = CastNode<DropdbStmt>(node);
      return {ast::DropDatabase{raw.dbname, raw.missing_ok, raw.options != nullptr},
              "DROP DATABASE"};
    }
    case T_IndexStmt:
      return ConvertCreateIndex(CastNode<IndexStmt>(node));
    case T_AlterTableStmt:
      return ConvertAlterTable(CastNode<AlterTableStmt>(node));
    case T_ViewStmt:
      return ConvertCreateView(CastNode<ViewStmt>(node));
    case T_CreateSchemaStmt: {
      const auto& raw = CastNode<CreateSchemaStmt>(node);
      RefuseIf(raw.schemaElts != nullptr, "CREATE SCHEMA with schema elements");
      return {ast::CreateSchema{ToText(raw.schemaname),
                                raw.authrole == nullptr ? "" : ConvertRole(*raw.authrole),
                                raw.if_not_exists},
              "CREATE SCHEMA"};
    }
    case T_CreateSeqStmt: {
      const auto& raw = CastNode<CreateSeqStmt>(node);
      return {ast::CreateSequence{ConvertRelationName(*raw.sequence), raw.if_not_exists,
                                  ConvertSequenceOptions(raw.options)},
              "CREATE SEQUENCE"};
    }
    case T_AlterSeqStmt: {
      const auto& raw = CastNode<AlterSeqStmt>(node);
      return {ast::AlterSequence{ConvertRelationName(*raw.sequence), raw.missing_ok,
                                 ConvertSequenceOptions(raw.options)},
              "ALTER SEQUENCE"};
    }
    case T_DropStmt:
      return ConvertDrop(CastNode<DropStmt>(node));
    case T_TruncateStmt: {
      const auto& raw = CastNode<TruncateStmt>(node);
      ast::Truncate truncate{.is_restart_identity = raw.restart_seqs,
                             .is_cascade = raw.behavior == DROP_CASCADE};
      for (const RangeVar* table : GetElements<RangeVar>(raw.relations)) {
        truncate.tables.push_back(ConvertRelationName(*table));
      }
      return {std::move(truncate), "TRUNCATE TABLE"};
    }
    case T_RenameStmt:
      return ConvertRename(CastNode<RenameStmt>(node));
    case T_AlterObjectSchemaStmt: {
      const auto& raw = CastNode<AlterObjectSchemaStmt>(node);
      const ast::ObjectKind kind = ConvertObjectKind(raw.objectType);
      if (HasFailed()) return {};
      return {ast::SetSchema{
                  {kind, ast::IsTypeKind(kind) ? ConvertQualifiedName(&CastNode<List>(raw.object))
                                               : ConvertRelationName(*raw.relation)},
                  raw.newschema,
                  raw.missing_ok},
              MakeCommandTag("ALTER", kind)};
    }
    case T_CommentStmt:
      return ConvertComment(CastNode<CommentStmt>(node));
    case T_CreateRoleStmt: {
      const auto& raw = CastNode<CreateRoleStmt>(node);
      return {ConvertRoleOptions(
                  raw.options,
                  {.name = raw.role, .is_new = true, .can_login = raw.stmt_type == ROLESTMT_USER}),
              "CREATE ROLE"};
    }
    case T_AlterRoleStmt: {
      const auto& raw = CastNode<AlterRoleStmt>(node);
      return {ConvertRoleOptions(raw.options, {.name = ConvertRole(*raw.role)}), "ALTER ROLE"};
    }
    case T_DropRoleStmt: {
      const auto& raw = CastNode<DropRoleStmt>(node);
      return {ast::DropRole{ConvertRoles(raw.roles), raw.missing_ok}, "DROP ROLE"};
    }
    case T_GrantStmt:
      return ConvertGrant(CastNode<GrantStmt>(node));
    case T_AlterDefaultPrivilegesStmt:
      return ConvertDefaultPrivileges(CastNode<AlterDefaultPrivilegesStmt>(node));
    case T_AlterDatabaseStmt: {
      const auto& raw = CastNode<AlterDatabaseStmt>(node);
      ast::AlterSetting alteration{.database = raw.dbname, .connection_limit = -1};
      RefuseIf(list_length(raw.options) != 1, "ALTER DATABASE without exactly one option");
      for (const DefElem* option : GetElements<DefElem>(raw.options)) {
        RefuseIf(ToText(option->defname) != "connection_limit",
                 "ALTER DATABASE with " + ToText(option->defname), option->location);
        if (option->arg != nullptr && !HasFailed())
          alteration.connection_limit = ConvertBigint(*option);
      }
      return {std::move(alteration), "ALTER DATABASE"};
    }
    case T_GrantRoleStmt:
      return ConvertGrantRoles(CastNode<GrantRoleStmt>(node));
    case T_AlterRoleSetStmt: {
      const auto& raw = CastNode<AlterRoleSetStmt>(node);
      return {ast::AlterSetting{
                  raw.role == nullptr ? std::nullopt : std::optional(ConvertRole(*raw.role)),
                  ToText(raw.database), ConvertStoredSetting(*raw.setstmt)},
              "ALTER ROLE"};
    }
    case T_AlterDatabaseSetStmt: {
      const auto& raw = CastNode<AlterDatabaseSetStmt>(node);
      return {ast::AlterSetting{std::nullopt, raw.dbname, ConvertStoredSetting(*raw.setstmt)},
              "ALTER DATABASE"};
    }
    case T_AlterOwnerStmt: {
      const auto& raw = CastNode<AlterOwnerStmt>(node);
      if (raw.objectType == OBJECT_SCHEMA) {
        return {ast::SetSchemaOwner{ConvertScalar(raw.object), ConvertRole(*raw.newowner)},
                "ALTER SCHEMA"};
      }
      RefuseIf(raw.objectType != OBJECT_TYPE && raw.objectType != OBJECT_DOMAIN,
               GetStatementName(text_) + " OWNER TO");
      if (HasFailed()) return {};
      const ast::ObjectKind kind = ConvertObjectKind(raw.objectType);
      return {ast::SetTypeOwner{{kind, ConvertQualifiedName(&CastNode<List>(raw.object))},
                                ConvertRole(*raw.newowner)},
              MakeCommandTag("ALTER", kind)};
    }
    case T_CreateEnumStmt: {
      const auto& raw = CastNode<CreateEnumStmt>(node);
      return {ast::CreateEnum{ConvertQualifiedName(raw.typeName), ConvertNames(raw.vals)},
              "CREATE TYPE"};
    }
    case T_CompositeTypeStmt: {
      const auto& raw = CastNode<CompositeTypeStmt>(node);
      ast::CreateCompositeType type{ConvertRelationName(*raw.typevar)};
      std::vector<ast::Constraint> no_constraints;
      for (const ColumnDef* field : GetElements<ColumnDef>(raw.coldeflist))
        type.fields.push_back(ConvertColumn(*field, no_constraints));
      return {std::move(type), "CREATE TYPE"};
    }
    case T_CreateExtensionStmt: {
      const auto& raw = CastNode<CreateExtensionStmt>(node);
      ast::ExtensionCommand command{.names = {raw.extname}, .is_conditional = raw.if_not_exists};
      for (const DefElem* option : GetElements<DefElem>(raw.options)) {
        if (ToText(option->defname) == "schema") command.schema = ConvertScalar(option->arg);
      }
      return {std::move(command), "CREATE EXTENSION"};
    }
    case T_CreatePolicyStmt: {
      const auto& raw = CastNode<CreatePolicyStmt>(node);
      return {ast::PolicyCommand{ast::PolicyCommand::Kind::kCreate, raw.policy_name,
                                 ConvertRelationName(*raw.table), false, ConvertRoles(raw.roles),
                                 ConvertExpression(raw.qual), ConvertExpression(raw.with_check),
                                 raw.cmd_name, raw.permissive},
              "CREATE POLICY"};
    }
    case T_AlterPolicyStmt: {
      const auto& raw = CastNode<AlterPolicyStmt>(node);
      return {ast::PolicyCommand{ast::PolicyCommand::Kind::kAlter, raw.policy_name,
                                 ConvertRelationName(*raw.table), false, ConvertRoles(raw.roles),
                                 ConvertExpression(raw.qual), ConvertExpression(raw.with_check)},
              "ALTER POLICY"};
    }
    case T_ReindexStmt: {
      const auto& raw = CastNode<ReindexStmt>(node);
      RefuseIf(raw.relation == nullptr || raw.params != nullptr,
               "REINDEX of a schema or a database, or with CONCURRENTLY or another option");
      if (HasFailed()) return {};
      return {ast::Reindex{{raw.kind == REINDEX_OBJECT_INDEX ? ast::ObjectKind::kIndex
                                                             : ast::ObjectKind::kTable,
                            ConvertRelationName(*raw.relation)}},
              "REINDEX"};
    }
    case T_AlterEnumStmt:
      return ConvertAlterEnum(CastNode<AlterEnumStmt>(node));
    case T_CreateDomainStmt:
      return ConvertCreateDomain(CastNode<CreateDomainStmt>(node));
    case T_AlterDomainStmt:
      return ConvertAlterDomain(CastNode<AlterDomainStmt>(node));
    default:
      Refuse(GetStatementName(text_));
      return {};
  }
}

// Migration tools use this DO block where IF NOT EXISTS is missing. As DDL, it can run online.
std::optional<ast::Ddl> TreeConverter::ConvertConditionalDdl(const std::string& body) {
  static const LazyRE2 kBlockPattern = {
      R"((?i)\s*BEGIN\s+((?:CREATE\s+(?:TYPE|DOMAIN|ROLE|USER)|ALTER\s+TABLE)\b[^;]*;)\s*)"
      R"(EXCEPTION\s+WHEN\s+duplicate_object\s+THEN\s+NULL\s*;\s*END\s*;?\s*)"};
  std::string inner_text;
  if (!RE2::FullMatch(body, *kBlockPattern, &inner_text)) return std::nullopt;
  const auto statements = ParseStatements(inner_text);
  if (const auto* inner = statements.IsOk() ? statements->front()->GetIf<ast::Ddl>() : nullptr) {
    return ast::Ddl{ast::DoBlock{{statements->front(), inner}}, "DO"};
  }
  return std::nullopt;
}

ast::Ddl TreeConverter::ConvertCreateDatabase(const CreatedbStmt& node) {
  // These values describe every database.
  static const LazyRE2 kFixedOptions = {
      R"((?i)encoding (utf-?8|unicode)|template template[01]|)"
      R"((lc_collate|locale|lc_ctype) C\.utf-?8|lc_collate (C|POSIX)|locale_provider libc)"};
  ast::CreateDatabase database{node.dbname};
  for (const DefElem* option : GetElements<DefElem>(node.options)) {
    if (option->arg == nullptr) continue;  // DEFAULT.
    const std::string text = fmt::format("{} {}", option->defname, ConvertScalar(option->arg));
    if (text.starts_with("owner ")) {
      database.owner = ConvertScalar(option->arg);
    } else if (text.starts_with("connection_limit ")) {
      database.connection_limit = ConvertBigint(*option);
    } else {
      RefuseIf(!RE2::FullMatch(text, *kFixedOptions), "CREATE DATABASE with " + text,
               option->location);
    }
  }
  return {std::move(database), "CREATE DATABASE"};
}

ast::Ddl TreeConverter::ConvertCreateMaterializedView(const CreateTableAsStmt& node) {
  const IntoClause& into = *node.into;
  const auto options = GetElements<DefElem>(into.options);
  const bool is_restored = options.size() == 1 && ToText(options[0]->defname) == "restored";
  CheckStorageOptions(is_restored ? nullptr : into.options, into.tableSpaceName);
  RefuseIf(into.accessMethod != nullptr, "a table access method");
  return {ast::CreateMaterializedView{{.name = ConvertRelationName(*into.rel),
                                       .column_names = ConvertNames(into.colNames),
                                       .query = ConvertQuery(node.query)},
                                      node.if_not_exists,
                                      into.skipData,
                                      is_restored},
          "CREATE MATERIALIZED VIEW"};
}

ast::Ddl TreeConverter::ConvertCreateView(const ViewStmt& node) {
  RefuseIf(node.withCheckOption != NO_CHECK_OPTION, "WITH CHECK OPTION");
  bool has_legacy_nullif = false;
  bool has_legacy_syntax = false;
  bool is_security_barrier = false;
  for (const DefElem* option : GetElements<DefElem>(node.options)) {
    const std::string_view name = option->defname;
    if (name == "security_barrier") {
      const std::string value = option->arg == nullptr ? "true" : ConvertScalar(option->arg);
      is_security_barrier = value == "true" || value == "on";
      RefuseIf(!is_security_barrier && value != "false" && value != "off",
               "this value of security_barrier");
      continue;
    }
    has_legacy_syntax = true;
    has_legacy_nullif |= name == "legacy_nullif";
    RefuseIf((name != "legacy_nullif" && name != "legacy_syntax") ||
                 option->defnamespace != nullptr || option->arg != nullptr,
             "CREATE VIEW with options");
  }
  RefuseIf(IsRecursiveView(text_), "CREATE RECURSIVE VIEW");
  if (HasFailed()) return {};
  return {ast::CreateView{.name = ConvertRelationName(*node.view),
                          .has_or_replace = node.replace,
                          .column_names = ConvertNames(node.aliases),
                          .query = ConvertQuery(node.query),
                          .has_legacy_syntax = has_legacy_syntax,
                          .is_security_barrier = is_security_barrier,
                          .has_legacy_nullif = has_legacy_nullif},
          "CREATE VIEW"};
}

ast::Ddl TreeConverter::ConvertDrop(const DropStmt& node) {
  if (node.removeType == OBJECT_POLICY) {
    const auto [table, name] = ConvertMemberName(GetElements(node.objects)[0]);
    return {ast::PolicyCommand{ast::PolicyCommand::Kind::kDrop, name, table, node.missing_ok},
            "DROP POLICY"};
  }
  if (node.removeType == OBJECT_EXTENSION) {
    RefuseIf(node.behavior == DROP_CASCADE, "DROP EXTENSION with CASCADE");
    return {ast::ExtensionCommand{ast::ExtensionCommand::Kind::kDrop, ConvertNames(node.objects),
                                  node.missing_ok},
            "DROP EXTENSION"};
  }
  ast::Drop drop{.kind = ConvertObjectKind(node.removeType),
                 .has_if_exists = node.missing_ok,
                 .is_cascade = node.behavior == DROP_CASCADE,
                 .is_concurrent = node.concurrent};
  if (HasFailed()) return {};
  for (const Node* object : GetElements(node.objects)) {
    if (object->type == T_TypeName) {
      drop.names.push_back(ConvertTypeName(CastNode<TypeName>(object)).name);
      RefuseIf(CastNode<TypeName>(object).arrayBounds != nullptr, "dropping an array type");
      continue;
    }
    drop.names.push_back(object->type == T_List
                             ? ConvertQualifiedName(&CastNode<List>(object))
                             : ast::QualifiedName{.name = ConvertScalar(object)});
  }
  std::string command_tag = MakeCommandTag("DROP", drop.kind);
  return {std::move(drop), std::move(command_tag)};
}

ast::Ddl TreeConverter::ConvertRename(const RenameStmt& node) {
  using enum ast::ObjectKind;
  ast::Rename rename{.object = {.kind = ConvertObjectKind(node.renameType)},
                     .new_name = node.newname,
                     .has_if_exists = node.missing_ok};
  if (HasFailed()) return {};
  ast::ObjectKind statement_kind = rename.object.kind;
  if (statement_kind == kSchema) {
    rename.object.relation.name = node.subname;
  } else if (ast::IsTypeKind(statement_kind)) {
    rename.object.relation = ConvertQualifiedName(&CastNode<List>(node.object));
  } else {
    rename.object.relation = ConvertRelationName(*node.relation);
    rename.object.member = ToText(node.subname);
  }
  if (statement_kind == kColumn) statement_kind = ConvertObjectKind(node.relationType);
  if (statement_kind == kConstraint) statement_kind = kTable;
  return {std::move(rename), MakeCommandTag("ALTER", statement_kind)};
}

ast::Ddl TreeConverter::ConvertComment(const CommentStmt& node) {
  if (node.objtype == OBJECT_EXTENSION)
    return {
        ast::ExtensionCommand{ast::ExtensionCommand::Kind::kComment, {ConvertScalar(node.object)}},
        "COMMENT"};
  using enum ast::ObjectKind;
  ast::Comment comment{.object = {.kind = ConvertObjectKind(node.objtype)},
                       .text = ToText(node.comment)};
  if (HasFailed()) return {};
  if (ast::IsTypeKind(comment.object.kind)) {
    comment.object.relation = ConvertTypeName(CastNode<TypeName>(node.object)).name;
    return {std::move(comment), "COMMENT"};
  }
  ast::NameList names = node.object->type == T_List ? ConvertNames(&CastNode<List>(node.object))
                                                    : ast::NameList{ConvertScalar(node.object)};
  if (comment.object.kind == kColumn || comment.object.kind == kConstraint) {
    comment.object.member = names.back();
    names.pop_back();
  }
  if (names.empty()) Fail(sql_state::kSyntaxError, "column name must be qualified");
  RefuseIf(names.size() > 2, "a database name in a qualified name");
  if (HasFailed()) return {};
  comment.object.relation = {.schema = names.size() == 2 ? names[0] : "", .name = names.back()};
  return {std::move(comment), "COMMENT"};
}

ast::Ddl TreeConverter::ConvertGrant(const GrantStmt& node) {
  RefuseIf(node.grant_option, "GRANT OPTION");
  RefuseIf(node.grantor != nullptr, "GRANTED BY");
  RefuseIf(node.objtype == OBJECT_TYPE || node.objtype == OBJECT_DOMAIN, "a privilege on a type");
  ast::GrantPrivileges grant{.is_grant = node.is_grant,
                             .is_all_in_schemas = node.targtype == ACL_TARGET_ALL_IN_SCHEMA,
                             .grantees = ConvertRoles(node.grantees)};
  const bool is_on_databases = node.objtype == OBJECT_DATABASE;
  if (!is_on_databases && node.targtype != ACL_TARGET_DEFAULTS)
    grant.kind = ConvertObjectKind(node.objtype);
  if (HasFailed()) return {};
  for (const Node* object : GetElements(node.objects)) {
    if (is_on_databases) {
      grant.databases.push_back(ConvertScalar(object));
      continue;
    }
    grant.objects.push_back(object->type == T_RangeVar
                                ? ConvertRelationName(CastNode<RangeVar>(object))
                                : ast::QualifiedName{.name = ConvertScalar(object)});
  }
  for (const AccessPriv* privilege : GetElements<AccessPriv>(node.privileges)) {
    const std::string name = ToText(privilege->priv_name);
    if (privilege->cols == nullptr) {
      grant.privileges.push_back(name == "temp" ? "temporary" : name);
    } else if (node.objtype == OBJECT_TABLE && node.targtype != ACL_TARGET_DEFAULTS) {
      grant.column_privileges.push_back({name, ConvertNames(privilege->cols)});
    } else {
      Fail(sql_state::kInvalidGrantOperation, "column privileges are only valid for relations");
    }
  }
  return {std::move(grant), node.is_grant ? "GRANT" : "REVOKE"};
}

ast::Ddl TreeConverter::ConvertDefaultPrivileges(const AlterDefaultPrivilegesStmt& node) {
  ast::Ddl statement = ConvertGrant(*node.action);
  if (HasFailed()) return {};
  auto& scope = std::get<ast::GrantPrivileges>(statement.node)
                    .default_scope.emplace(ast::GrantPrivileges::DefaultScope());
  const ObjectType type = node.action->objtype;
  scope.object_type = type == OBJECT_TABLE      ? 'r'
                      : type == OBJECT_SEQUENCE ? 'S'
                      : type == OBJECT_SCHEMA   ? 'n'
                                                : 'f';
  for (const DefElem* option : GetElements<DefElem>(node.options)) {
    const bool has_roles = ToText(option->defname) == "roles";
    ast::NameList& names = has_roles ? scope.owners : scope.schemas;
    if (!names.empty())
      Fail(sql_state::kSyntaxError, "conflicting or redundant options", option->location);
    const List* items = &CastNode<List>(option->arg);
    names = has_roles ? ConvertRoles(items) : ConvertNames(items);
  }
  statement.command_tag = "ALTER DEFAULT PRIVILEGES";
  return statement;
}

ast::SetVariable TreeConverter::ConvertStoredSetting(const VariableSetStmt& node) {
  StatementNode statement = ConvertSet(node);
  if (auto* change = std::get_if<ast::SetVariable>(&statement)) return std::move(*change);
  if (const auto* rejected = std::get_if<ast::Rejected>(&statement)) {
    Fail(rejected->error.code, rejected->error.message);
  } else {
    Refuse("SET TRANSACTION as a stored setting");
  }
  return {};
}

ast::Ddl TreeConverter::ConvertGrantRoles(const GrantRoleStmt& node) {
  RefuseIf(node.admin_opt, "ADMIN OPTION");
  RefuseIf(node.grantor != nullptr, "GRANTED BY");
  ast::GrantRoles grant{.is_grant = node.is_grant, .grantees = ConvertRoles(node.grantee_roles)};
  for (const AccessPriv* role : GetElements<AccessPriv>(node.granted_roles)) {
    RefuseIf(role->cols != nullptr, "a column list after a role");
    grant.roles.push_back(ToText(role->priv_name));
  }
  return {std::move(grant), node.is_grant ? "GRANT ROLE" : "REVOKE ROLE"};
}

ast::DefineRole TreeConverter::ConvertRoleOptions(const List* options, ast::DefineRole role) {
  // Each of these is accepted with the value that every role has.
  static constexpr std::pair<std::string_view, std::string_view> kFixedOptions[] = {
      {"createrole", "false"}, {"inherit", "true"}, {"bypassrls", "false"}};
  // The keywords of the refused options that have another name in the parse tree.
  static const std::map<std::string_view, std::string_view> kKeywords = {
      {"inherit", "noinherit"}, {"rolemembers", "role"}, {"adminmembers", "admin"}};
  for (const DefElem* option : GetElements<DefElem>(options)) {
    const std::string_view name = option->defname;
    const bool has_scalar = option->arg != nullptr && option->arg->type != T_List;
    const std::string value = has_scalar ? ConvertScalar(option->arg) : "";
    if (name == "password") {
      role.password = value;
    } else if (name == "superuser") {
      role.is_superuser = value == "true";
    } else if (name == "createdb") {
      role.can_create_databases = value == "true";
    } else if (name == "canlogin") {
      role.can_login = value == "true";
    } else if (name == "isreplication") {
      role.can_replicate = value == "true";
    } else if (name == "connectionlimit") {
      role.connection_limit = ConvertBigint(*option);
    } else if (name == "validUntil") {
      role.valid_until = value;
    } else if (name == "addroleto") {
      role.parent_roles = ConvertRoles(&CastNode<List>(option->arg));
    } else if (std::ranges::count(kFixedOptions, std::pair(name, std::string_view(value))) == 0) {
      const auto keyword = kKeywords.find(name);
      Refuse(fmt::format("role option \"{}\"", keyword == kKeywords.end() ? name : keyword->second),
             option->location);
    }
  }
  return role;
}

ast::SequenceOptions TreeConverter::ConvertSequenceOptions(const List* options) {
  ast::SequenceOptions result;
  std::set<std::string_view> names;
  for (const DefElem* option : GetElements<DefElem>(options)) {
    const std::string_view name = option->defname;
    if (!names.insert(name).second) {
      Fail(sql_state::kSyntaxError, "conflicting or redundant options", option->location);
    }
    if (name == "as") {
      result.type = ConvertTypeName(CastNode<TypeName>(option->arg));
    } else if (name == "cycle") {
      result.is_cyclic = ConvertScalar(option->arg) == "true";
    } else if (name == "owned_by") {
      result.owned_by = ConvertNames(&CastNode<List>(option->arg));
    } else if (name == "sequence_name") {
      result.name = ConvertQualifiedName(&CastNode<List>(option->arg), option->location);
    } else {
      std::optional<int64_t> value;
      if (option->arg != nullptr) value = ConvertBigint(*option);
      if (name == "increment") result.increment = value;
      if (name == "start") result.start = value;
      if (name == "cache") result.cache = value;
      if (name == "minvalue") result.minimum.emplace(value);
      if (name == "maxvalue") result.maximum.emplace(value);
      if (name == "restart") result.restart.emplace(value);
    }
  }
  return result;
}

int64_t TreeConverter::ConvertBigint(const DefElem& option) {
  const std::string text = ConvertScalar(option.arg);
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc::result_out_of_range) {
    Fail(sql_state::kNumericValueOutOfRange,
         fmt::format("value \"{}\" is out of range for type bigint", text));
  } else if (end != text.data() + text.size()) {
    Fail(sql_state::kInvalidTextRepresentation,
         fmt::format("invalid input syntax for type bigint: \"{}\"", text));
  }
  return value;
}

ast::ObjectKind TreeConverter::ConvertObjectKind(ObjectType type) {
  using enum ast::ObjectKind;
  static constexpr std::pair<ObjectType, ast::ObjectKind> kKinds[] = {
      {OBJECT_TABLE, kTable},
      {OBJECT_VIEW, kView},
      {OBJECT_INDEX, kIndex},
      {OBJECT_SEQUENCE, kSequence},
      {OBJECT_SCHEMA, kSchema},
      {OBJECT_COLUMN, kColumn},
      {OBJECT_TYPE, kType},
      {OBJECT_DOMAIN, kDomain},
      {OBJECT_TABCONSTRAINT, kConstraint},
      {OBJECT_MATVIEW, kMaterializedView}};
  for (const auto& [raw_type, kind] : kKinds) {
    if (raw_type == type) return kind;
  }
  const std::string name = GetStatementName(text_);
  Refuse(name.find(' ') == std::string::npos ? name + " on this kind of object" : name);
  return kTable;
}

std::string TreeConverter::ConvertRole(const RoleSpec& node) {
  if (node.roletype == ROLESPEC_SESSION_USER) return std::string(ast::kSessionUser);
  return node.roletype == ROLESPEC_PUBLIC ? "public" : ToText(node.rolename);
}

ast::NameList TreeConverter::ConvertRoles(const List* nodes) {
  ast::NameList names;
  for (const RoleSpec* node : GetElements<RoleSpec>(nodes)) names.push_back(ConvertRole(*node));
  return names;
}

std::string TreeConverter::MakeCommandTag(std::string_view verb, ast::ObjectKind kind) {
  return fmt::format("{} {}", verb, absl::AsciiStrToUpper(ast::GetKindName(kind)));
}

}  // namespace snapshard::sql
