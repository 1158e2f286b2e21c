#pragma once

// The statements that change the catalog, as written.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/parser/ast_routine.h"

namespace snapshard::sql::ast {

enum class ObjectKind : uint8_t {
  kTable,
  kView,
  kIndex,
  kSequence,
  kSchema,
  kColumn,
  kConstraint,
  kType,
  kDomain,
  kMaterializedView
};

inline const char* GetKindName(ObjectKind kind) {
  static constexpr const char* kNames[] = {
      "table",  "view",       "index", "sequence", "schema",
      "column", "constraint", "type",  "domain",   "materialized view"};
  return kNames[static_cast<size_t>(kind)];
}

inline bool IsTypeKind(ObjectKind kind) {
  return kind == ObjectKind::kType || kind == ObjectKind::kDomain;
}

enum class ReferentialAction : uint8_t { kNoAction, kRestrict, kCascade, kSetNull, kSetDefault };

struct SequenceOptions {
  std::optional<TypeName> type;
  std::optional<int64_t> increment;
  // The inner optional is empty for NO MINVALUE, NO MAXVALUE and RESTART without a value.
  std::optional<std::optional<int64_t>> minimum;
  std::optional<std::optional<int64_t>> maximum;
  std::optional<std::optional<int64_t>> restart;
  std::optional<int64_t> start;
  std::optional<int64_t> cache;
  std::optional<bool> is_cyclic;
  std::optional<NameList> owned_by;   // [schema,] table, column; or {"none"}.
  std::optional<QualifiedName> name;  // SEQUENCE NAME, for an identity column.
};

// A column constraint is converted to the equivalent table constraint.
struct Constraint {
  enum class Kind : uint8_t { kPrimaryKey, kUnique, kCheck, kForeignKey };
  Kind kind = Kind::kCheck;
  std::string name;
  NameList columns;
  std::string index_name;  // UNIQUE USING INDEX.
  ExpressionPointer check;
  bool is_nulls_not_distinct = false;
  QualifiedName referenced_table;
  NameList referenced_columns;
  bool is_match_full = false;
  ReferentialAction on_update = ReferentialAction::kNoAction;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_not_valid = false;
  bool is_no_inherit = false;
  Position position = 0;
};

struct Identity {
  bool is_always = false;
  SequenceOptions options;
};

struct ColumnDefinition {
  Identifier name;
  TypeName type;
  bool is_not_null = false;
  ExpressionPointer default_value;
  ExpressionPointer generation;  // GENERATED ALWAYS AS (generation) STORED.
  std::optional<Identity> identity;
  std::string collation;  // Empty without COLLATE.
};

struct Distribution {
  bool is_replicated = false;
  Identifier column;
};

// LIKE source INCLUDING ...
struct TableLike {
  QualifiedName source;
  size_t column_index = 0;  // How many column definitions precede it.
  bool includes_comments = false;
  bool includes_checks = false;
  bool includes_defaults = false;
  bool includes_generation = false;
  bool includes_identity = false;
  bool includes_indexes = false;
};

// A partition of `table`, or the partition `table`. Without values, it is the default one.
struct Partition {
  QualifiedName table;
  bool is_list = false;
  ExpressionList values;  // Of a range: its lower and its upper bound.
};

// In the order of PostgreSQL's OnCommitAction.
enum class CommitAction : uint8_t { kNone, kPreserveRows, kDeleteRows, kDrop };

struct CreateTable {
  QualifiedName name;
  bool has_if_not_exists = false;
  std::vector<ColumnDefinition> columns;
  std::optional<TableLike> like;
  std::vector<Constraint> constraints;
  std::optional<Distribution> distribution;
  std::optional<std::string> partition_column;
  bool is_list_partitioned = false;
  std::optional<Partition> partition_of;
  CommitAction commit_action = CommitAction::kNone;
};

// Also SELECT INTO.
struct CreateTableAs {
  QualifiedName name;
  bool has_if_not_exists = false;
  NameList column_names;
  QueryPointer query;
  bool is_without_data = false;
  std::optional<Distribution> distribution;
  bool has_parameters = false;
  CommitAction commit_action = CommitAction::kNone;
};

struct CreateIndex {
  std::string name;  // Empty to generate one.
  QualifiedName table;
  bool has_if_not_exists = false;
  bool is_unique = false;
  bool is_nulls_not_distinct = false;
  bool is_concurrent = false;
  bool is_global = false;
  std::string method;
  std::vector<IndexElement> elements;
  NameList included_columns;
  ExpressionPointer predicate;
};

struct CreateView {
  QualifiedName name;
  bool has_or_replace = false;
  NameList column_names;
  QueryPointer query;
  // WITH (legacy_syntax): an earlier release may have accepted the query. See binder/text_views.h.
  bool has_legacy_syntax = false;
  bool is_security_barrier = false;
  bool has_legacy_nullif = false;  // WITH (legacy_nullif), which implies the former.
};

struct CreateMaterializedView {
  CreateView view;
  bool has_if_not_exists = false;
  bool is_without_data = false;
  bool is_restored = false;  // WITH (restored): it counts as populated, and COPY supplies its rows.
};

struct RefreshMaterializedView {
  QualifiedName name;
  bool is_without_data = false;
  bool is_concurrent = false;
};

struct CreateDatabase {
  std::string name;
  std::string owner;  // Empty for the current role.
  int64_t connection_limit = -1;
};

struct DropDatabase {
  std::string name;
  bool has_if_exists = false;
  bool terminates_sessions = false;  // WITH (FORCE).
};

struct CreateSchema {
  std::string name;
  std::string owner;  // Empty for the current role.
  bool has_if_not_exists = false;
};

struct CreateSequence {
  QualifiedName name;
  bool has_if_not_exists = false;
  SequenceOptions options;
};

struct AlterSequence {
  QualifiedName name;
  bool has_if_exists = false;
  SequenceOptions options;
};

struct Drop {
  ObjectKind kind = ObjectKind::kTable;
  std::vector<QualifiedName> names;
  bool has_if_exists = false;
  bool is_cascade = false;
  bool is_concurrent = false;
};

struct Truncate {
  std::vector<QualifiedName> tables;
  bool is_restart_identity = false;
  bool is_cascade = false;
};

struct AlterTableAction {
  enum class Kind : uint8_t {
    kAddColumn,
    kDropColumn,
    kSetDefault,  // DROP DEFAULT if `column.default_value` is null.
    kSetNotNull,
    kDropNotNull,
    kSetType,
    kAddIdentity,
    kSetIdentity,  // SET GENERATED.
    kDropIdentity,
    kAddConstraint,
    kAlterConstraint,  // `constraints` has the name and the new timing.
    kValidateConstraint,
    kDropConstraint,
    kDistributeByHash,
    kDistributeByReplication,
    kSetTriggerMode,
    kEnableRowSecurity,
    kDisableRowSecurity,
    kForceRowSecurity,
    kExemptOwnerFromRowSecurity,
    kAttachPartition,
    kDetachPartition,
    kEraseDroppedColumns,  // For VACUUM FULL.
    kSetReplicaIdentity,
    kSetOwner,
    kSetReservable,
    kResetReservable
  };
  Kind kind = Kind::kAddColumn;
  std::string name;  // Of the column, the constraint, the trigger or the new owner.
  ColumnDefinition column;
  std::vector<Constraint> constraints;
  ExpressionPointer conversion;  // The USING expression of kSetType.
  bool is_conditional = false;   // IF EXISTS or IF NOT EXISTS.
  bool is_cascade = false;
  char trigger_mode = 'O';  // As pg_trigger.tgenabled. An empty `name` denotes all triggers.
  Partition partition;
  bool is_concurrent = false;          // DETACH PARTITION ... CONCURRENTLY.
  bool includes_foreign_keys = false;  // TRIGGER ALL.
  char replica_identity = 'd';         // As pg_class.relreplident. `name` is that of the index.
};

struct AlterTable {
  ObjectKind kind = ObjectKind::kTable;
  QualifiedName name;
  bool has_if_exists = false;
  std::vector<AlterTableAction> actions;
};

// For a column or a constraint, `relation` is its table and `member` its name.
struct ObjectName {
  ObjectKind kind = ObjectKind::kTable;
  QualifiedName relation;
  std::string member;
};

struct Rename {
  ObjectName object;
  std::string new_name;
  bool has_if_exists = false;
};

struct SetSchema {
  ObjectName object;
  std::string schema;
  bool has_if_exists = false;
};

struct Comment {
  ObjectName object;
  std::string text;  // Empty removes the comment.
};

// The role name for SESSION_USER, which no identifier equals. That for CURRENT_USER is empty.
inline constexpr std::string_view kSessionUser{"\0", 1};

// CREATE ROLE, CREATE USER and ALTER ROLE.
struct DefineRole {
  std::string name;  // Empty for CURRENT_USER.
  bool is_new = false;
  std::optional<bool> is_superuser;
  std::optional<bool> can_login;
  std::optional<bool> can_replicate;
  std::optional<bool> can_create_databases;
  std::optional<std::string> password;      // Empty removes the password.
  NameList parent_roles;                    // IN ROLE.
  std::optional<int64_t> connection_limit;  // -1 removes the limit.
  std::optional<std::string> valid_until;
};

// ALTER ROLE and ALTER DATABASE with SET or RESET.
struct AlterSetting {
  std::optional<std::string> role;  // Nothing for all roles, and empty for CURRENT_USER.
  std::string database;             // Empty if the statement names none.
  SetVariable change;
  std::optional<int64_t> connection_limit;  // ALTER DATABASE with it has no `change`.
};

struct DropRole {
  NameList names;
  bool has_if_exists = false;
};

// GRANT and REVOKE of privileges.
struct GrantPrivileges {
  struct ColumnPrivilege {
    std::string name;  // In lower case. Empty for ALL.
    NameList columns;
  };
  // ALTER DEFAULT PRIVILEGES.
  struct DefaultScope {
    NameList owners;         // Empty for the current role.
    NameList schemas;        // Empty for all.
    char object_type = 'r';  // As pg_default_acl.defaclobjtype.
  };

  bool is_grant = true;
  ObjectKind kind = ObjectKind::kTable;
  bool is_all_in_schemas = false;  // `objects` names schemas: ALL TABLES IN SCHEMA.
  std::vector<QualifiedName> objects;
  NameList privileges;  // In lower case. Empty for ALL, unless there are `column_privileges`.
  NameList grantees;    // "public" for PUBLIC, empty for CURRENT_USER.
  NameList databases;   // ON DATABASE, which has no `objects`.
  std::vector<ColumnPrivilege> column_privileges;
  std::optional<DefaultScope> default_scope;  // It has no `objects` either.
};

// GRANT and REVOKE of role membership.
struct GrantRoles {
  bool is_grant = true;
  NameList roles;
  NameList grantees;
};

struct CreateEnum {
  QualifiedName name;
  std::vector<std::string> labels;
};

// ALTER TYPE ADD VALUE or RENAME VALUE.
struct AlterEnum {
  QualifiedName name;
  std::string label;
  std::optional<std::string> old_label;  // For RENAME VALUE.
  std::optional<std::string> neighbor;
  bool is_after_neighbor = false;
  bool has_if_not_exists = false;
};

struct CreateDomain {
  QualifiedName name;
  ColumnDefinition value;
  std::vector<Constraint> constraints;
};

struct AlterDomain {
  QualifiedName name;
  AlterTableAction action;  // On its default, its NOT NULL or a check.
};

struct SetTypeOwner {
  ObjectName object;
  std::string owner;
};

struct SetSchemaOwner {
  std::string name;
  std::string owner;
};

struct CreateCompositeType {
  QualifiedName name;
  std::vector<ColumnDefinition> fields;
};

struct ExtensionCommand {
  enum class Kind : uint8_t { kCreate, kDrop, kComment };
  Kind kind = Kind::kCreate;
  NameList names;
  bool is_conditional = false;  // IF EXISTS or IF NOT EXISTS.
  std::string schema;
};

struct EventTriggerCommand {
  std::string name;
  std::optional<QualifiedName> function;  // Nothing for DROP.
  bool has_if_exists = false;
  std::optional<std::string> new_owner;  // Makes it an ALTER.
};

struct PolicyCommand {
  enum class Kind : uint8_t { kCreate, kAlter, kDrop };
  Kind kind = Kind::kCreate;
  std::string name;
  QualifiedName table;
  bool has_if_exists = false;
  NameList roles;
  ExpressionPointer condition;
  ExpressionPointer check;
  std::string command;
  bool is_permissive = true;
};

struct PublicationCommand {
  enum class Kind : uint8_t {
    kCreate,
    kAddMembers,
    kDropMembers,
    kSetMembers,
    kRename,
    kSetOwner,
    kComment,
    kDrop
  };
  Kind kind = Kind::kCreate;
  NameList names;        // Only a DROP has several.
  std::string argument;  // The new name, owner or comment.
  bool has_if_exists = false;
  bool is_for_all_tables = false;
  std::vector<QualifiedName> tables;
  NameList schemas;  // An empty name is CURRENT_SCHEMA.
  // SET (options) is a kAddMembers without members.
  std::vector<std::pair<std::string, std::string>> options;
};

struct Reindex {
  ObjectName object;
};

struct Ddl;

// DO 'BEGIN statement; EXCEPTION WHEN duplicate_object THEN NULL; END'.
struct DoBlock {
  std::shared_ptr<const Ddl> statement;
};

struct Ddl {
  std::variant<CreateMaterializedView, RefreshMaterializedView, CreateDatabase, DropDatabase,
               CreateTable, CreateTableAs, CreateIndex, CreateView, CreateSchema, CreateSequence,
               AlterSequence, Drop, Truncate, AlterTable, Rename, SetSchema, Comment, DefineRole,
               DropRole, GrantPrivileges, GrantRoles, CreateEnum, AlterEnum, CreateDomain,
               AlterDomain, SetTypeOwner, SetSchemaOwner, CreateRoutine, AlterRoutine, DropRoutines,
               GrantExecution, CreateTrigger, AlterTrigger, DoBlock, CreateCompositeType,
               ExtensionCommand, Reindex, EventTriggerCommand, PolicyCommand, PublicationCommand,
               AlterSetting>
      node;
  std::string command_tag;  // "CREATE TABLE".
};

}  // namespace snapshard::sql::ast
