#pragma once

// The objects of the catalog. Their encoding is part of the stored format.
//
// A "position" is an index into TableDefinition::columns. It never changes, and it is one less than
// PostgreSQL's attnum. In a stored expression, a column reference holds a position.

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"
#include "sql/expression/expression.h"
#include "sql/types/comparison.h"
#include "txn/catalog_image.h"
#include "txn/sequence_operation.h"

namespace snapshard::sql {

using ColumnPosition = uint32_t;

inline constexpr size_t kMaxColumnCount = 1600;  // As in PostgreSQL, including dropped columns.

enum Privilege : uint16_t {
  kSelectPrivilege = 1 << 0,
  kInsertPrivilege = 1 << 1,
  kUpdatePrivilege = 1 << 2,
  kDeletePrivilege = 1 << 3,
  kTruncatePrivilege = 1 << 4,
  kReferencesPrivilege = 1 << 5,
  kTriggerPrivilege = 1 << 6,
  kUsagePrivilege = 1 << 7,
  kCreatePrivilege = 1 << 8,
  kExecutePrivilege = 1 << 9,
  kConnectPrivilege = 1 << 10,
  kTemporaryPrivilege = 1 << 11,
};
using PrivilegeMask = uint16_t;
// In the order of the bits of Privilege.
inline constexpr std::array<std::string_view, 12> kPrivilegeNames = {
    "select",  "insert", "update", "delete",  "truncate", "references",
    "trigger", "usage",  "create", "execute", "connect",  "temporary"};

// The grantee that stands for every role.
inline constexpr std::string_view kPublicRole = "public";
// The key of OwnedObject::grants for the privileges that the owner lacks. No role has this name.
inline constexpr const char* kRevokedFromOwner = "";

using Grants = std::map<std::string, PrivilegeMask>;  // By role name. No value is 0.
// No value is empty. The entry of a dropped column has no effect.
using ColumnGrants = std::map<ColumnPosition, Grants>;

// What schemas, tables, views and sequences have in common. An ObjectId is also the object's OID.
struct OwnedObject {
  ObjectId id = 0;
  ObjectId schema_id = 0;  // 0 for a schema.
  std::string name;
  std::string owner;
  std::map<std::string, PrivilegeMask> grants;  // By role name, and kRevokedFromOwner.
  std::string comment;

  SNAPSHARD_FIELDS(id, schema_id, name, owner, grants, comment)
};

// Lists the fields of a type that derives from OwnedObject.
#define SNAPSHARD_OBJECT_FIELDS(...) \
  SNAPSHARD_FIELDS(id, schema_id, name, owner, grants, comment, __VA_ARGS__)

struct SchemaDefinition : OwnedObject {
  std::map<std::string, ObjectId> extension_ids;  // By name.
  // The grants on those extensions' functions, by function name. Without an entry, PUBLIC has
  // EXECUTE.
  std::map<std::string, std::map<std::string, PrivilegeMask>> function_grants;
  SNAPSHARD_ADDED_FIELDS(extension_ids, AddedIn<5>(function_grants))
};

enum class IdentityKind : uint8_t { kNone, kByDefault, kAlways };

struct ColumnDefinition {
  std::string name;
  Type type;
  bool is_not_null = false;
  bool is_dropped = false;  // It is written as NULL.
  IdentityKind identity = IdentityKind::kNone;
  // Of `type`, or null. It references columns only if `is_generated`.
  ExpressionPtr default_value;
  bool is_generated = false;
  Value missing_value;  // In rows that were stored before the column was added.
  std::string comment;
  ObjectId domain_id = 0;           // If it is set, `type` is the domain's base type.
  bool has_domain_default = false;  // `default_value` is a copy of the domain's.
  std::string collation;            // As declared, or empty. Every collation sorts bytewise.
  bool is_reservable = false;

  // `default_value` without its conversion to `type`, or null.
  ExpressionPtr GetWrittenDefault() const;

  SNAPSHARD_FIELDS(name, type, is_not_null, is_dropped, identity, default_value, is_generated,
                   missing_value, comment)
  SNAPSHARD_ADDED_FIELDS(domain_id, has_domain_default, collation, AddedIn<6>(is_reservable))
};

// Writers maintain and enforce an index or a constraint in every state. Queries rely on it only in
// kValid: in the other states, rows from before its creation may be missing or violate it.
enum class BuildState : uint8_t {
  kValid,
  // An online build is under way. It is abandoned once the transaction `builder_id` has ended.
  kBuilding,
  kNotValid,    // A constraint that was added as NOT VALID.
  kStale,       // An index whose entries an earlier release computed with other function results.
  kRebuilding,  // A formerly stale index, whose new storage is being filled.
};

struct IndexKey {
  ExpressionPtr expression;  // Usually a column reference.
  SortOrder order;

  std::optional<ColumnPosition> GetColumn() const {
    if (expression->kind != ExpressionKind::kColumn) return std::nullopt;
    return expression->index;
  }

  SNAPSHARD_FIELDS(expression, order)
};

enum class IndexConstraint : uint8_t { kNone, kUnique, kPrimaryKey };

// The row keys in [begin, end) of a table and its partitions, without their StorageId.
struct RowKeyRange {
  std::string begin;
  std::string end;

  bool operator==(const RowKeyRange&) const = default;
  SNAPSHARD_FIELDS(begin, end)
};

// What another coordinator needs to resume the online build of an index.
struct BuildProgress {
  uint32_t range_count = 0;
  std::vector<RowKeyRange> pending_ranges;  // Each row outside them has its entry.
  bool is_resumed = false;                  // No session awaits the build.

  SNAPSHARD_FIELDS(range_count, pending_ranges, is_resumed)
};

// Entries are stored in one of three ways:
//   clustered  The table's rows are the entries. `storage_id` is the table's. Only a primary key
//              that includes the distribution column can be; its keys are ascending columns.
//   global     On the group to which the first key hashes. Used for a unique index of a hashed
//              table whose keys do not include the distribution column, and on request.
//   local      Beside the row.
struct IndexDefinition {
  ObjectId id = 0;
  std::string name;
  StorageId storage_id = 0;
  std::vector<IndexKey> keys;
  std::vector<ColumnPosition> included_columns;  // INCLUDE. Storing them is optional.
  ExpressionPtr predicate;                       // Null unless the index is partial.
  bool is_unique = false;
  bool is_nulls_not_distinct = false;  // Otherwise a key with a NULL conflicts with no other.
  bool is_clustered = false;
  bool is_global = false;
  IndexConstraint constraint = IndexConstraint::kNone;  // The constraint has the index's name.
  ObjectId constraint_id = 0;
  BuildState state = BuildState::kValid;
  TransactionId builder_id = kInvalidTransactionId;
  std::string comment;
  std::string constraint_comment;
  uint32_t function_version = 0;  // The kFunctionVersion in which the storage was created.

  bool NeedsRebuild() const {
    return state == BuildState::kStale || state == BuildState::kRebuilding;
  }
  // Fails if the index is unique and its entries cannot prove that a key is new.
  Status CheckAcceptsKeys() const {
    if (!is_unique || !NeedsRebuild()) return {};
    Error error =
        MakeError(sql_state::kObjectNotInPrerequisiteState,
                  "unique index \"{}\" accepts no new key until it has been rebuilt", name);
    error.hint = "The coordinators rebuild it after an upgrade, and log the reason of a failure.";
    return error;
  }
  // The index of a DEFERRABLE unique constraint is not `is_unique`: it must hold duplicates until
  // they are checked.
  bool is_deferrable = false;
  bool is_initially_deferred = false;

  // In `keys` and `predicate`, a cast to a domain has no constraints, so that the entry of a stored
  // row can always be computed. These members are derived, and empty without such a cast.
  std::vector<ExpressionPtr> query_keys;
  ExpressionPtr query_predicate;
  std::vector<ExpressionPtr> domain_checks;  // They fail if a cast violates its domain.

  ObjectId parent_id = 0;  // In a partition: the member of the partitioned table that it copies.
  // It was created by ONLY on the partitioned table. An equal new index only gives it its name.
  bool is_unnamed = false;
  // As declared. Every method but "gin" is stored as a B-tree.
  std::string method = "btree";
  std::vector<std::string> operator_classes;  // Of the keys of a GIN index, as SQL text or empty.

  // By the index of a key: its declared collation, unless that is its column's or the default.
  std::map<uint32_t, std::string> collations;

  std::optional<BuildProgress> build_progress;  // Only with a `builder_id`.

  // Derived, in a partition's copy of a unique key without the partition column: the storage of
  // that key in each other partition.
  std::vector<StorageId> peer_storage_ids;

  // The storage of a GIN index was created from cluster version 6 on. Otherwise it stays empty.
  bool stores_terms = false;
  bool is_declared_global = false;  // WITH (global), for an index that is not unique.

  // Whether it is a GIN index, which has any number of entries for a row. See index_terms.h.
  bool IsInverted() const { return !operator_classes.empty(); }
  // Whether the entries for that key of a GIN index include the keys of jsonb objects.
  bool StoresObjectKeys(size_t key_index) const {
    return operator_classes[key_index] != "jsonb_path_ops";
  }

  // A key and the predicate as a query has them: with the current constraints of each domain.
  const ExpressionPtr& GetQueryKey(size_t key_index) const {
    return query_keys.empty() ? keys[key_index].expression : query_keys[key_index];
  }
  const ExpressionPtr& GetQueryPredicate() const {
    return query_keys.empty() ? predicate : query_predicate;
  }

  SNAPSHARD_FIELDS(id, name, storage_id, keys, included_columns, predicate, is_unique,
                   is_nulls_not_distinct, is_clustered, is_global, constraint, constraint_id, state,
                   builder_id, comment)
  SNAPSHARD_ADDED_FIELDS(constraint_comment, function_version, is_deferrable, is_initially_deferred,
                         query_keys, query_predicate, domain_checks, parent_id, is_unnamed, method,
                         operator_classes, AddedIn<6>(collations), AddedIn<6>(build_progress),
                         AddedIn<6>(peer_storage_ids), AddedIn<6>(stores_terms),
                         AddedIn<6>(is_declared_global))
};

struct CheckDefinition {
  ObjectId id = 0;
  std::string name;
  ExpressionPtr condition;  // Violated if it is FALSE.
  // It stands in for SET NOT NULL on this column until the rows are validated.
  std::optional<ColumnPosition> not_null_column;
  BuildState state = BuildState::kValid;
  TransactionId builder_id = kInvalidTransactionId;
  std::string comment;
  ObjectId parent_id = 0;      // As in IndexDefinition.
  bool is_no_inherit = false;  // Only printed. It is false in a partitioned table.

  SNAPSHARD_FIELDS(id, name, condition, not_null_column, state, builder_id, comment)
  SNAPSHARD_ADDED_FIELDS(parent_id, AddedIn<6>(is_no_inherit))
};

enum class ReferentialAction : uint8_t { kNoAction, kRestrict, kCascade, kSetNull, kSetDefault };

struct ForeignKeyDefinition {
  ObjectId id = 0;
  std::string name;
  ObjectId table_id = 0;
  // columns[i] references referenced_columns[i]. Their values compare without conversion.
  std::vector<ColumnPosition> columns;
  ObjectId referenced_table_id = 0;
  std::vector<ColumnPosition> referenced_columns;
  // A unique index on exactly `referenced_columns`, possibly in another order.
  ObjectId referenced_index_id = 0;
  bool is_match_full = false;
  ReferentialAction on_update = ReferentialAction::kNoAction;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  BuildState state = BuildState::kValid;
  TransactionId builder_id = kInvalidTransactionId;
  std::string comment;
  bool is_deferrable = false;
  bool is_initially_deferred = false;

  SNAPSHARD_FIELDS(id, name, table_id, columns, referenced_table_id, referenced_columns,
                   referenced_index_id, is_match_full, on_update, on_delete, state, builder_id,
                   comment)
  SNAPSHARD_ADDED_FIELDS(is_deferrable, is_initially_deferred)
};

// A primary key or a unique constraint has a comment apart from that of its index.
auto& GetConstraintComment(auto& constraint) {
  if constexpr (requires { constraint.constraint_comment; }) {
    return constraint.constraint_comment;
  } else {
    return constraint.comment;
  }
}

struct TriggerDefinition {
  // The bits of pg_trigger.tgtype.
  enum Flag : uint8_t {
    kRow = 1,
    kBefore = 2,
    kInsert = 4,
    kDelete = 8,
    kUpdate = 16,
    kTruncate = 32
  };
  static constexpr ColumnPosition kWholeRow = kMaxColumnCount;

  ObjectId id = 0;
  std::string name;
  ObjectId routine_id = 0;
  std::vector<std::string> arguments;
  uint8_t flags = 0;
  std::vector<ColumnPosition> columns;  // UPDATE OF.
  // WHEN, or null. A column reference holds twice the position or kWholeRow, plus 1 for NEW.
  ExpressionPtr condition;
  bool is_constraint = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  std::string old_table_name;  // REFERENCING, or empty.
  std::string new_table_name;
  uint8_t firing_mode = 'O';  // As pg_trigger.tgenabled.
  std::string comment;
  // Derived from the function: its result differs from NEW and OLD only in these columns. Nothing
  // if it can differ in any.
  std::optional<std::set<std::string>> assigned_columns;
  ObjectId parent_id = 0;  // As in IndexDefinition.

  bool IsEnabled() const { return firing_mode == 'O' || firing_mode == 'A'; }
  bool HasTransitionTable() const { return !old_table_name.empty() || !new_table_name.empty(); }
  bool CanAssign(const ColumnDefinition& column) const {
    return !assigned_columns || assigned_columns->contains(column.name);
  }
  bool Has(Flag flag) const { return (flags & flag) != 0; }

  SNAPSHARD_FIELDS(id, name, routine_id, arguments, flags, columns, condition, is_constraint,
                   is_deferrable, is_initially_deferred, old_table_name, new_table_name,
                   firing_mode, comment, assigned_columns, parent_id)
};

struct PolicyDefinition {
  ObjectId id = 0;
  std::string name;
  std::string command;  // "all", or the name of a privilege.
  bool is_permissive = true;
  std::vector<std::string> roles;  // Or kPublicRole.
  ExpressionPtr condition;         // USING, or null.
  ExpressionPtr check;             // WITH CHECK, or null.

  SNAPSHARD_FIELDS(id, name, command, is_permissive, roles, condition, check)
};

struct PartitionBound {
  bool is_default = false;
  Row values;   // Of a list, which may include NULL. Empty for a range.
  Value lower;  // Inclusive. NULL is MINVALUE.
  Value upper;  // Exclusive. NULL is MAXVALUE.

  SNAPSHARD_FIELDS(is_default, values, lower, upper)
};

enum PublishedAction : uint8_t {
  kPublishInsert = 1 << 0,
  kPublishUpdate = 1 << 1,
  kPublishDelete = 1 << 2,
  kPublishTruncate = 1 << 3,
};
// In the order of the bits of PublishedAction.
inline constexpr std::array<std::string_view, 4> kPublishedActionNames = {"insert", "update",
                                                                          "delete", "truncate"};

struct PublicationDefinition : OwnedObject {
  bool is_for_all_tables = false;
  std::set<ObjectId> member_ids;  // Tables and schemas, some of which may have been dropped.
  uint8_t actions = kPublishInsert | kPublishUpdate | kPublishDelete | kPublishTruncate;
  bool is_via_partition_root = false;

  SNAPSHARD_OBJECT_FIELDS(is_for_all_tables, member_ids, actions, is_via_partition_root)
};

// The values of pg_class.relreplident.
enum class ReplicaIdentity : uint8_t { kDefault = 'd', kFull = 'f', kIndex = 'i', kNothing = 'n' };

// A relation or a user type that a StoredQuery names.
struct QueryDependency {
  ObjectId object_id = 0;
  std::set<ColumnPosition> used_columns;  // A whole-row reference uses none.

  SNAPSHARD_FIELDS(object_id, used_columns)
};

// A query whose meaning depends on no name and on no session. See binder/query_resolution.h.
struct StoredQuery {
  // An encoded ast::Query. Each use decodes it, since the tree takes many times more memory.
  std::string tree;
  std::vector<QueryDependency> dependencies;
  std::set<ObjectId> grouped_table_ids;  // Its GROUP BY may rely on their primary keys.
  // A literal of regclass or a similar type denotes no object yet, so each use looks it up.
  bool has_unresolved_literal = false;

  SNAPSHARD_FIELDS(tree, dependencies, grouped_table_ids, has_unresolved_literal)
};

struct ViewDefinition;

struct TableDefinition : OwnedObject {
  StorageId storage_id = 0;
  std::vector<ColumnDefinition> columns;
  // A row is on the group to which this column hashes. Nothing if every group has every row.
  std::optional<ColumnPosition> distribution_column;
  bool is_distribution_explicit = false;
  std::vector<IndexDefinition> indexes;  // Including the primary key.
  std::vector<CheckDefinition> checks;   // In order of name, in which they are evaluated.
  std::vector<ForeignKeyDefinition> foreign_keys;
  // Copies of the foreign keys that reference this table, so that a change to one of them also
  // changes this definition, and aborts this table's concurrent writers.
  std::vector<ForeignKeyDefinition> incoming_foreign_keys;
  // For each column whose domain has constraints: an expression that fails on a violation.
  std::vector<ExpressionPtr> domain_checks;
  std::vector<TriggerDefinition> triggers;  // In order of name, in which they fire.
  // A partitioned table stores no row itself. The README of sql/ddl has the invariants.
  std::optional<ColumnPosition> partition_column;
  bool is_list_partitioned = false;
  std::vector<TableDefinition> partitions;  // Copies, by lower bound. The default one is last.
  ObjectId parent_id = 0;                   // Of a partition.
  PartitionBound bound;
  ExpressionPtr partition_condition;  // Derived from the bounds. It is never NULL.
  bool has_row_security = false;
  bool forces_row_security = false;
  std::vector<PolicyDefinition> policies;
  // The number of dropped columns when the storage was created. Its rows have no value of those.
  uint32_t erased_column_count = 0;
  StoredQuery query;  // Empty unless the table is a materialized view.
  bool is_populated = true;
  ReplicaIdentity replica_identity = ReplicaIdentity::kDefault;
  ObjectId identity_index_id = 0;  // For ReplicaIdentity::kIndex.
  uint8_t published_actions = 0;   // Derived from all publications.
  StorageId truncation_id = 0;     // The storage that the last TRUNCATE created, or 0.
  // DISABLE TRIGGER ALL: a write of this table runs no check or action of these foreign keys.
  std::vector<ObjectId> disabled_key_ids;
  ColumnGrants column_grants;
  // ON COMMIT of a temporary table.
  bool is_emptied_on_commit = false;
  bool is_dropped_on_commit = false;
  // Not encoded: in the target of a statement, these fail for a new row that its policies reject.
  ExpressionPtr insertion_check;
  ExpressionPtr update_check;
  // Not encoded: this copy is the target of a COPY with BACKUP, which accepts larger rows.
  bool is_restore_target = false;

  bool IsReplicated() const { return !distribution_column.has_value(); }
  bool IsPartitioned() const { return partition_column.has_value(); }
  bool IsMaterializedView() const { return !query.tree.empty(); }
  // Returns a view with the ID, the columns and the query of this materialized view.
  ViewDefinition MakeView() const;
  uint32_t CountDroppedColumns() const {
    return std::ranges::count_if(columns, &ColumnDefinition::is_dropped);
  }
  // A partition has copies of the foreign keys of its parent, with the parent's `table_id`.
  bool OwnsKey(const ForeignKeyDefinition& key) const { return key.table_id == id; }
  // Skips dropped columns.
  std::optional<ColumnPosition> FindColumn(std::string_view column_name) const;
  // These return null if there is none. Without a clustered index, rows have a hidden row ID.
  // In a partition, the ID of the parent's index finds its copy.
  const IndexDefinition* FindIndex(ObjectId index_id) const;
  const IndexDefinition* FindPrimaryKey() const;
  const IndexDefinition* FindClusteredIndex() const;

  SNAPSHARD_OBJECT_FIELDS(storage_id, columns, distribution_column, is_distribution_explicit,
                          indexes, checks, foreign_keys, incoming_foreign_keys)
  SNAPSHARD_ADDED_FIELDS(domain_checks, triggers, partition_column, is_list_partitioned, partitions,
                         parent_id, bound, partition_condition, has_row_security,
                         forces_row_security, policies, replica_identity, identity_index_id,
                         published_actions, truncation_id, erased_column_count, query, is_populated,
                         AddedIn<6>(disabled_key_ids), AddedIn<6>(column_grants),
                         AddedIn<6>(is_emptied_on_commit), AddedIn<6>(is_dropped_on_commit))
};

struct NamedColumn {
  std::string name;
  Type type;
  // As in ColumnDefinition.
  ObjectId domain_id = 0;
  std::string collation;

  SNAPSHARD_FIELDS(name, type)
  SNAPSHARD_ADDED_FIELDS(domain_id, collation)
};

// What a name in ViewDefinition::query_text meant when the view was created.
struct ViewReference {
  uint32_t text_offset = 0;               // Of the name in ViewDefinition::query_text.
  ObjectId relation_id = 0;               // Or the ID of a type in a cast.
  std::string implicit_alias;             // The name as written, unless the query gives an alias.
  std::vector<std::string> column_names;  // By position. Empty for a dropped column.
  std::vector<ColumnPosition> used_columns;

  SNAPSHARD_FIELDS(text_offset, relation_id, implicit_alias, column_names, used_columns)
};

struct ViewDefinition : OwnedObject {
  std::vector<NamedColumn> columns;
  StoredQuery query;
  // Data formats 1 to 3 stored these instead of `query`. See binder/text_views.h.
  std::string query_text;
  std::vector<ViewReference> references;
  bool has_legacy_nullif = true;  // Format 1 or 2 stored the text.
  bool is_security_barrier = false;
  std::map<ColumnPosition, std::string> column_comments;
  ColumnGrants column_grants;

  // If it is true, `query` has only its dependencies.
  bool IsText() const { return query.tree.empty(); }

  SNAPSHARD_OBJECT_FIELDS(columns, query_text, references)
  SNAPSHARD_ADDED_FIELDS(has_legacy_nullif, query, is_security_barrier, AddedIn<5>(column_comments),
                         AddedIn<6>(column_grants))
};

struct SequenceDefinition : OwnedObject {
  Type type = TypeId::kInt8;
  int64_t start = 1;
  int64_t increment = 1;
  int64_t minimum = 1;
  int64_t maximum = 1;
  int64_t cache_size = 1;
  bool is_cyclic = false;
  // The manager keeps the position under this ID, starting at `origin`. A restart takes a new
  // ID, which makes it transactional.
  ObjectId counter_id = 0;
  int64_t origin = 1;
  ObjectId owning_table_id = 0;  // OWNED BY, or 0.
  ColumnPosition owning_column = 0;
  SnapshotVersion committed_version = 0;  // Not encoded: the Catalog sets it.

  // Not encoded either: it would wrap around otherwise than its committed definition.
  bool has_uncommitted_cycle = false;

  // An operation that only reads the position.
  SequenceOperation MakeOperation() const {
    return {counter_id,
            id,
            committed_version,
            {origin, increment, minimum, maximum, is_cyclic && !has_uncommitted_cycle}};
  }

  SNAPSHARD_OBJECT_FIELDS(type, start, increment, minimum, maximum, cache_size, is_cyclic,
                          counter_id, origin, owning_table_id, owning_column)
};

// An enum, a domain or a composite type.
struct UserTypeDefinition : OwnedObject {
  Type type;  // The enum itself, the domain's base type, or `record`.
  bool is_domain = false;
  // The rest is for a domain.
  bool is_not_null = false;
  ExpressionPtr default_value;          // Of `type`, or null.
  std::vector<CheckDefinition> checks;  // In order of name. VALUE is position 0.
  std::string collation;                // As declared, or empty. Its columns store a copy.

  std::vector<NamedColumn> fields;  // Of a composite type.

  bool IsComposite() const { return type.Is(TypeId::kRecord); }
  // The table against which its expressions are bound and printed.
  TableDefinition MakeValueTable() const;

  SNAPSHARD_OBJECT_FIELDS(type, is_domain, is_not_null, default_value, checks)
  SNAPSHARD_ADDED_FIELDS(collation, fields)
};

struct RoleDefinition {
  ObjectId id = 0;
  std::string name;
  bool is_superuser = false;
  bool can_login = false;
  // "SCRAM-SHA-256$<iterations>:<salt>$<StoredKey>:<ServerKey>", in base64, or empty.
  std::string password_verifier;
  std::vector<std::string> parent_roles;  // It inherits their privileges.
  bool can_replicate = false;
  bool can_create_databases = false;
  std::optional<int32_t> connection_limit;  // Over all coordinators.
  std::optional<int64_t> valid_until;       // The timestamptz after which its password is refused.

  SNAPSHARD_FIELDS(id, name, is_superuser, can_login, password_verifier, parent_roles)
  SNAPSHARD_ADDED_FIELDS(can_replicate, can_create_databases, AddedIn<6>(connection_limit),
                         AddedIn<6>(valid_until))
};

}  // namespace snapshard::sql
