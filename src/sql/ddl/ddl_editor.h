#pragma once

// Internal to DDL.

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/query_memory.h"
#include "common/scoped_value.h"
#include "sql/binder/definition_binder.h"
#include "sql/ddl/row_work.h"
#include "txn/transaction.h"

namespace snapshard::sql {

// Computes the catalog that results from one statement, and the work on rows that it requires. It
// performs no I/O, so it can run again on another catalog. It is discarded after an error.
class DdlEditor {
 public:
  struct Options {
    const AccessContext& access;
    const EvaluationContext& evaluation;
    // New objects and storage get consecutive IDs from this one.
    ObjectId first_id = 0;
    // If it is set, new indexes and constraints are left in BuildState::kBuilding for that builder,
    // and cause no row work.
    TransactionId builder_id = kInvalidTransactionId;
    std::string_view session_user;
    std::string_view administrator_name;
    std::optional<SequencePosition> sequence_position;  // For ALTER SEQUENCE: the current one.
    std::span<const Type> parameter_types;
    const VariableNames* variables = nullptr;
    const Transaction* transaction = nullptr;  // That of the statement, if there is one.
    ObjectId first_temporary_id = kFirstProvisionalTemporaryId;  // As `first_id`.
  };

  DdlEditor(const Catalog& catalog, const Options& options)
      : catalog_(std::make_shared<Catalog>(catalog)),
        options_(options),
        next_id_(options.first_id),
        next_temporary_id_(options.first_temporary_id) {}

  Status Apply(const ast::Ddl& statement);
  // Makes the indexes and constraints of `builder_id` valid, or removes them.
  Status FinishBuild(TransactionId builder_id, bool is_successful);
  // Requires: the index is being built.
  Status SetBuildProgress(ObjectId index_id, TransactionId builder_id,
                          const BuildProgress& progress);
  // Gives a stale index new storage, or makes one that is being rebuilt valid.
  Status AdvanceRebuild(ObjectId index_id);
  // Drops the temporary tables `dropped_ids`, and gives new storage to `emptied_ids`.
  Status ApplyCommitActions(std::span<const ObjectId> dropped_ids,
                            std::span<const ObjectId> emptied_ids);
  // Updates what the temporary tables have derived from the type or routine `id` of `old_catalog`.
  // Fails if their rows or indexes are invalid under its current definition.
  Status UpdateTemporaryUses(ObjectId id, const Catalog& old_catalog);

  // The editor must not be used to make a change afterwards.
  std::shared_ptr<const Catalog> GetCatalog() const { return catalog_; }
  uint32_t GetUsedIdCount() const { return next_id_ - options_.first_id; }
  uint32_t GetUsedTemporaryIdCount() const {
    return next_temporary_id_ - options_.first_temporary_id;
  }
  // Whether the relation that the statement has last created or opened is temporary.
  bool HasTemporaryTarget() const { return IsTemporaryId(target_id_); }
  std::vector<RowWork>& GetRowWork() { return row_work_; }
  // The calls of the triggers that the statement fires before, or after, its change.
  const std::vector<ExpressionPtr>& GetTriggerCalls(bool is_before) const {
    return is_before ? before_trigger_calls_ : after_trigger_calls_;
  }
  // The committed tables and sequences that the statement changes, or whose rows it scans.
  const std::set<ObjectId>& GetAffectedTableIds() const { return affected_table_ids_; }
  // The committed tables that the statement names as its target, even if it leaves them unchanged.
  const std::set<ObjectId>& GetOpenedTableIds() const { return opened_table_ids_; }
  bool HasChange() const { return !replaced_definitions_.empty(); }
  // Whether the statement has skipped work because of a constraint whose build may yet fail.
  bool DependsOnBuild() const { return depends_on_build_; }
  std::vector<Error>& GetNotices() { return notices_; }

 private:
  // ddl_editor.cc
  Status Apply(const ast::DoBlock& block);
  // The result is temporary if `owner_id` is.
  ObjectId AllocateIdFor(ObjectId owner_id) {
    return IsTemporaryId(owner_id) ? next_temporary_id_++ : next_id_++;
  }
  ObjectId AllocateId() { return AllocateIdFor(target_id_); }
  BindContext GetBindContext() const;
  // Ends each public method that changes the catalog. Fails if a definition uses dropped storage.
  Status FinishChange();
  // Also updates the partitions of a table. UpdatePartitionCopies() updates its parent.
  void Store(ObjectId id, const CatalogObject& object);
  // Derives only the `published_actions` of a table.
  void StoreUnchanged(ObjectId id, const CatalogObject& object);
  // Also updates the copies of its foreign keys in the tables that they reference.
  void StoreTable(TableDefinition table);
  // The table being created is stored after each group of members instead, which keeps the time
  // linear in their number.
  void StoreUnlessNew(const TableDefinition& table) {
    if (table.id != new_table_id_) StoreTable(table);
  }
  void StoreObject(const Relation& relation, const OwnedObject& header);
  void ApplyChange(const CatalogChange& change);
  void AddAffectedTable(ObjectId id);
  TableDefinition CopyTable(ObjectId id) const { return *catalog_->Find<TableDefinition>(id); }
  std::shared_ptr<const Catalog> CopyCatalog() {
    UpdatePartitionCopies();
    return std::make_shared<Catalog>(*catalog_);
  }
  void AddNotice(SqlState code, std::string message);
  // Turns `error` into a notice if `is_skipped`, as IF [NOT] EXISTS does.
  Status SkipOrFail(bool is_skipped, Error error);
  // In a DROP, the owner of the object's schema passes too.
  Status CheckOwner(const OwnedObject& object, std::string_view kind) const;
  Result<const SchemaDefinition*> ResolveSchema(const std::string& name) const;
  // Returns the header of a new relation, or nothing if it exists and `has_if_not_exists`.
  Result<std::optional<OwnedObject>> PrepareRelation(const ast::QualifiedName& name,
                                                     bool has_if_not_exists,
                                                     bool has_row_type = true);
  Result<const SchemaDefinition*> ResolveCreationSchema(const ast::QualifiedName& name,
                                                        bool allows_temporary = false) const;
  Status CheckRelationNameIsFree(ObjectId schema_id, const std::string& name) const;
  // Requires a relation of that kind that the role owns. With `has_if_exists`, it may not exist.
  Result<Relation> OpenRelation(const ast::QualifiedName& name, std::optional<ast::ObjectKind> kind,
                                bool has_if_exists = false);
  // Returns "<table>_<detail>_<suffix>", numbered if `table` or its schema has that name.
  std::string ChooseName(const TableDefinition& table, std::string_view detail,
                         std::string_view suffix, bool is_unique_in_schema = false) const;
  static bool HasConstraint(const TableDefinition& table, std::string_view name);
  static Status CheckConstraintNameIsFree(const TableDefinition& table, std::string_view name);
  static Error MakeMissingConstraintError(const TableDefinition& table, std::string_view name);
  static Result<ColumnPosition> ResolveColumn(const TableDefinition& table,
                                              const std::string& name);

  // table_creation.cc
  Status Apply(const ast::CreateTable& statement);
  Status Apply(const ast::CreateTableAs& statement);
  Status Apply(const ast::Truncate& statement);
  static Status CheckColumnType(const std::string& name, Type type);
  static Status AppendColumn(TableDefinition& table, const std::string& name, Type type);
  Status DeclareColumn(TableDefinition& table, const ast::ColumnDefinition& column);
  // Sets the default, the generation or the identity of a column that DeclareColumn() added.
  Status DefineColumn(TableDefinition& table, const ast::ColumnDefinition& column);
  Result<ExpressionPtr> BindDefault(const TableDefinition& table, ColumnPosition position,
                                    const ast::Expression& expression) const;
  static Status SetDistribution(TableDefinition& table,
                                const std::optional<ast::Distribution>& distribution);
  // Derives the default distribution, and how each index is stored, from the keys.
  static void ChooseLayout(TableDefinition& table);
  static bool IsGlobal(const TableDefinition& table, const IndexDefinition& index);
  void ReplaceStorage(TableDefinition& table);
  void DropStorage(const TableDefinition& table);
  // Stores `table` in new storage, filled from its current definition. `values` has the expressions
  // of the columns that are not copied, over the current positions.
  void RewriteTable(TableDefinition table,
                    const std::map<ColumnPosition, ExpressionPtr>& values = {});

  // temporary_tables.cc
  bool IsInTemporarySchema(const ast::QualifiedName& name) const;
  // Stores that schema if it is missing.
  Status PrepareTemporarySchema();
  static Status SetCommitAction(TableDefinition& table, ast::CommitAction action);
  // Fails if a permanent object depends on a temporary one, or if a foreign key or a partition
  // joins both kinds.
  Status CheckTemporaryObjects(const Catalog& old_catalog) const;

  // table_like.cc
  // Returns the source table.
  Result<const TableDefinition*> CopyColumns(const ast::TableLike& like,
                                             TableDefinition& table) const;
  Status CopyMembers(const ast::TableLike& like, const TableDefinition& source, ObjectId table_id);
  Status CopyIdentity(const TableDefinition& source, ColumnPosition position,
                      TableDefinition& table);

  // partitions.cc
  Status SetPartitionKey(TableDefinition& table, const ast::CreateTable& statement) const;
  Result<const TableDefinition*> OpenPartitionedTable(const ast::QualifiedName& name);
  Result<PartitionBound> BindPartitionBound(const TableDefinition& parent,
                                            const ast::Partition& node) const;
  Status ApplyPartitionAction(const ast::AlterTable& statement, const Relation& relation);
  Status AttachPartition(ObjectId parent_id, ObjectId table_id, const ast::Partition& node);
  // Gives `table` the column positions and the layout of `parent`, and stores it.
  Status ConformToParent(const TableDefinition& parent, TableDefinition table);
  void DetachPartitions(ObjectId parent_id, const std::set<ObjectId>& ids);

  // partition_members.cc
  // Stores `parent`, and gives its partitions its columns and a copy of each of its members.
  void StorePartitionedTable(TableDefinition parent);
  // Stores each parent whose copies of its partitions are outdated. Doing that for each changed
  // partition would take quadratic time.
  void UpdatePartitionCopies();
  std::vector<ObjectId> ListPartitionIds(ObjectId table_id) const;
  static void InheritColumns(const TableDefinition& parent, TableDefinition& partition);
  static void InheritForeignKeys(const TableDefinition& parent, TableDefinition& partition);
  // Removes the partitions' own keys that a built one of `parent` replaces.
  void AdoptForeignKeys(const TableDefinition& parent);
  void InheritIndexes(const TableDefinition& old_parent, const TableDefinition& parent,
                      TableDefinition& partition);
  // Returns whether `table` has an unnamed index that equals `index`, which then takes its name.
  bool NameInheritedIndex(TableDefinition& table, const IndexDefinition& index);
  // In a restore, renames an unnamed index called `name`, because the dump can assign that name.
  void ReleaseUnnamedIndexName(TableDefinition& table, const std::string& name);
  static ColumnDefinition CopyForPartition(ColumnDefinition column);
  static bool IsSameIndex(const IndexDefinition& left, const IndexDefinition& right);
  // Fails if a partition has a PartitionDefect that it does not have in `old_catalog`.
  Status CheckPartitionedTables(const Catalog& old_catalog) const;

  // constraints.cc
  Status Apply(const ast::CreateIndex& statement);
  Status Apply(const ast::Reindex& statement);
  Status AddConstraints(ObjectId table_id, std::span<const ast::Constraint> constraints);
  // These and AddIndex() leave the new definition in `table`.
  Status AddKey(TableDefinition& table, const ast::Constraint& constraint);
  Status AddKeyUsingIndex(TableDefinition table, const ast::Constraint& constraint);
  Status RestoreGeneratedColumn(TableDefinition& table, const ast::Constraint& constraint);
  Status AddCheck(TableDefinition& table, const ast::Constraint& constraint);
  Status AddForeignKey(TableDefinition& table, const ast::Constraint& constraint);
  Status AlterConstraint(TableDefinition table, const ast::Constraint& constraint);
  std::string ChooseIndexName(const TableDefinition& table, const IndexDefinition& index) const;
  void AddIndex(TableDefinition& table, IndexDefinition index);
  Result<IndexKey> BindIndexKey(const TableDefinition& table,
                                const ast::IndexElement& element) const;
  // `was_stable`: `expression` replaces one for which IsStableInPostgresql() holds.
  Result<ExpressionPtr> BindRowExpression(const TableDefinition& table,
                                          const ast::Expression& expression,
                                          StoredExpressionKind kind, bool was_stable = false) const;
  Result<std::string> GetConstraintName(const TableDefinition& table,
                                        const ast::Constraint& constraint, std::string_view detail,
                                        std::string_view suffix) const;
  static Status CheckIndexKeys(const std::vector<IndexKey>& keys);
  Status CheckForeignKeyTypes(const ForeignKeyDefinition& key) const;
  bool IsOnline() const { return options_.builder_id != kInvalidTransactionId; }
  // Sets the state of a new index or constraint.
  template <typename Member>
  void InitializeState(Member& member, bool is_not_valid = false) const {
    member.builder_id = options_.builder_id;
    if (IsOnline()) member.state = BuildState::kBuilding;
    if (is_not_valid && new_table_id_ == 0) member.state = BuildState::kNotValid;
  }
  // Checks the table's rows against the stored index or constraint, or builds it.
  void AddValidation(ObjectId table_id, ObjectId member_id);
  void AddRowWork(RowWork work);

  // table_alteration.cc
  Status Apply(const ast::AlterTable& statement);
  Status ApplyAction(ObjectId table_id, const ast::AlterTableAction& action);
  Status AlterColumn(TableDefinition table, ColumnPosition position,
                     const ast::AlterTableAction& action);
  Status AddColumn(TableDefinition table, const ast::AlterTableAction& action);
  Status SetNotNull(TableDefinition table, ColumnPosition position);
  Status ApplyDropsAndTypeChanges(ObjectId table_id,
                                  std::span<const ast::AlterTableAction> actions);
  Status SetColumnType(TableDefinition& table, ColumnPosition position,
                       const ast::AlterTableAction& action);
  void ValidateWidenedTable(const TableDefinition& old_table);
  Result<ExpressionPtr> ConvertToNewType(ExpressionPtr value, const ColumnDefinition& column,
                                         std::string_view description) const;
  Status RecheckForeignKeys(const TableDefinition& table, ColumnPosition position,
                            bool changes_values, bool includes_inherited);
  Status RebindExpressions(const TableDefinition& old_table, TableDefinition& table) const;
  Status ValidateConstraint(TableDefinition table, const std::string& name);
  Status SetOwner(const Relation& relation, const std::string& owner);

  // removal.cc. The Remove methods also remove dependent objects, and list them in `dependents_`.
  Status Apply(const ast::Drop& statement);
  Result<ObjectId> ResolveDropTarget(const ast::Drop& statement, const ast::QualifiedName& name);
  Status DropColumn(ObjectId table_id, ColumnPosition position, bool is_cascade);
  Status DropConstraint(ObjectId table_id, const ast::AlterTableAction& action);
  // Reports `dependents_`: as a notice if `is_cascade`, and otherwise as the reason of 2BP01.
  Status CheckDependents(const std::string& description, bool is_cascade);
  // Whether the statement drops `table` by its name or with its schema.
  bool IsDropTarget(const TableDefinition& table) const {
    return drop_targets_.contains(table.id) || drop_targets_.contains(table.schema_id);
  }
  void RemoveObject(ObjectId id);
  void RemoveDependent(ObjectId id);
  void RemoveTable(ObjectId id);
  void RemoveSequence(ObjectId id);
  void RemoveDefaultsThatUse(ObjectId id,
                             std::vector<ObjectId> (*list_used_ids)(const ExpressionPtr&));
  void RemoveIndex(ObjectId id);
  void RemoveColumn(ObjectId table_id, ColumnPosition position);
  // Removes the policies, triggers, views and own foreign keys that use the column.
  void RemoveColumnDependents(ObjectId table_id, ColumnPosition position);
  void RemoveForeignKeysIf(ObjectId referenced_table_id,
                           absl::FunctionRef<bool(const ForeignKeyDefinition&)> predicate);
  void RemoveOwnedSequences(ObjectId table_id, std::optional<ColumnPosition> position);
  std::vector<ObjectId> ListOwnedSequences(ObjectId table_id,
                                           std::optional<ColumnPosition> position = {}) const;
  std::vector<ObjectId> ListDependentViews(ObjectId relation_id,
                                           std::optional<ColumnPosition> position = {}) const;

  // views.cc
  Status Apply(const ast::CreateView& statement);
  Status SetViewColumnComment(ViewDefinition view, const std::string& name,
                              const std::string& text);
  // Also applies the statement's column names.
  Result<BoundView> BindNewView(const ast::CreateView& statement) const;

  // materialized_views.cc
  Status Apply(const ast::CreateMaterializedView& statement);
  Status Apply(const ast::RefreshMaterializedView& statement);
  Status FillMaterializedView(const TableDefinition& table);

  // databases.cc
  Status Apply(const ast::CreateDatabase& statement);
  Status Apply(const ast::DropDatabase& statement);
  Status CheckDatabaseOwner(ObjectId database_id, std::string_view action) const;

  // objects.cc
  Status Apply(const ast::CreateSchema& statement);
  Status Apply(const ast::SetSchemaOwner& statement);
  Status Apply(const ast::Rename& statement);
  Status Apply(const ast::SetSchema& statement);
  Status Apply(const ast::Comment& statement);
  Status CheckNewSchemaName(const std::string& name) const;
  Status RenameColumn(const Relation& relation, const ast::Rename& statement);
  Status RenameConstraint(TableDefinition table, const ast::Rename& statement);

  // sequences.cc
  Status Apply(const ast::CreateSequence& statement);
  Status Apply(const ast::AlterSequence& statement);
  Status ApplySequenceOptions(SequenceDefinition& sequence, const ast::SequenceOptions& options,
                              bool is_new) const;
  Status SetSequenceOwner(SequenceDefinition& sequence, const ast::NameList& names) const;
  // `identity` is null for a serial column.
  Status AddColumnSequence(TableDefinition& table, ColumnPosition position,
                           const ast::Identity* identity);
  void RestartSequence(SequenceDefinition sequence, int64_t next_value);

  // user_types.cc
  Status Apply(const ast::CreateEnum& statement);
  Status Apply(const ast::AlterEnum& statement);
  Status Apply(const ast::SetTypeOwner& statement);
  Status CheckTypeNameIsFree(ObjectId schema_id, const std::string& name) const;
  Result<UserTypeDefinition> PrepareType(const ast::QualifiedName& name);
  // Requires a type of that kind that the role owns.
  Result<UserTypeDefinition> OpenType(const ast::QualifiedName& name, ast::ObjectKind kind) const;
  // `schema` and `name` are empty to keep the current ones.
  Status RenameType(const ast::ObjectName& object, const std::string& schema,
                    const std::string& name);
  // Also replaces the copies of the enum in the objects that use it.
  void StoreEnum(UserTypeDefinition definition, const EnumType& type, bool changes_label_text);
  void RemoveType(ObjectId id);
  void RemoveTypeUses(ObjectId table_id, ObjectId type_id);

  // composite_types.cc
  Status Apply(const ast::CreateCompositeType& statement);
  Status AlterCompositeType(const ast::AlterTable& statement);
  Status ChangeField(UserTypeDefinition& type, const ast::AlterTableAction& action,
                     const ast::ColumnDefinition& node) const;

  // event_triggers.cc
  Status Apply(const ast::EventTriggerCommand& statement);
  void AddEventTriggers(ObjectId new_table_id);

  // policies.cc
  Status Apply(const ast::PolicyCommand& statement);
  Status BindPolicyExpression(const TableDefinition& table, const ast::ExpressionPointer& node,
                              ExpressionPtr& expression) const;
  void RemovePoliciesIf(ObjectId table_id, absl::FunctionRef<bool(const ExpressionPtr&)> predicate);

  // publications.cc
  Status Apply(const ast::PublicationCommand& statement);
  Status DropPublications(const ast::PublicationCommand& statement);
  Status ChangeMembers(const ast::PublicationCommand& statement,
                       PublicationDefinition& publication);
  // Stores each table whose `published_actions` are outdated.
  void UpdatePublishedTables();
  Status SetReservable(TableDefinition table, ColumnPosition position, bool is_reservable);
  Status SetReplicaIdentity(TableDefinition table, const ast::AlterTableAction& action);
  // Fails if the feed could not decode the transaction's earlier writes under the new catalog.
  Status CheckPublishedWrites(const Catalog& old_catalog);
  // Keeps `old_catalog` for the feed if the new one no longer sends the transaction's earlier
  // changes.
  void RecordEndedRoutes(const Catalog& old_catalog);

  // extensions.cc
  Status Apply(const ast::ExtensionCommand& statement);

  // domains.cc
  Status Apply(const ast::CreateDomain& statement);
  Status Apply(const ast::AlterDomain& statement);
  Status AddDomainCheck(UserTypeDefinition& domain, const ast::Constraint& constraint);
  Status SetDomainDefault(UserTypeDefinition& domain, const ast::Expression* value) const;
  // Updates the stored casts to the domain.
  Status UpdateDomainUses(ObjectId domain_id);
  // Also updates the tables that have columns of it.
  void StoreDomain(const UserTypeDefinition& domain, bool validates_rows);
  // Sets the `type`, `domain_id` and `collation` of `column`.
  Status ResolveColumnType(const ast::ColumnDefinition& node, ColumnDefinition& column) const;
  // Derives the `domain_checks` of the table and its indexes, and the defaults that the columns
  // take from their domains.
  void ApplyDomains(TableDefinition& table) const;

  // stored_settings.cc
  Status Apply(const ast::AlterSetting& statement);

  // routines.cc
  Status Apply(const ast::CreateRoutine& statement);
  Status Apply(const ast::AlterRoutine& statement);
  Status Apply(const ast::GrantExecution& statement);
  // Only the owner of `schema` can change the grants. Another role gets a warning.
  Status GrantExtensionFunctions(const ast::GrantExecution& statement, SchemaDefinition schema,
                                 const std::vector<std::string>& function_names);
  Status Apply(const ast::DropRoutines& statement);
  Status AddParameter(const ast::RoutineParameter& node, RoutineDefinition& routine) const;
  Status SetResultType(const ast::CreateRoutine& statement, RoutineDefinition& routine) const;
  Status ApplyRoutineOptions(const ast::RoutineOptions& options, RoutineDefinition& routine) const;
  // Returns another routine with the schema, the name and the input types of `routine`, or null.
  const RoutineDefinition* FindSameSignature(const RoutineDefinition& routine) const;
  // Fails if `routine` can differ from `old` in a result that `table` has stored or checked.
  static Status CheckStoredResults(const RoutineDefinition& old, const RoutineDefinition& routine,
                                   const TableDefinition& table);
  Status StoreRoutine(RoutineDefinition routine);
  void RemoveRoutine(ObjectId id);
  void RemoveDependentRoutines(ObjectId id);

  // triggers.cc
  Status Apply(const ast::CreateTrigger& statement);
  Status Apply(const ast::AlterTrigger& statement);
  Status SetTriggerMode(TableDefinition table, const ast::AlterTableAction& action);
  // Updates what the triggers of `routine` derive from its body.
  void UpdateTriggers(const RoutineDefinition& routine);
  void AddTruncateTriggers(const TableDefinition& table);
  void RemoveTriggersIf(ObjectId table_id,
                        absl::FunctionRef<bool(const TriggerDefinition&)> predicate);

  // roles.cc
  Status Apply(const ast::DefineRole& statement);
  Status Apply(const ast::DropRole& statement);
  Status Apply(const ast::GrantRoles& statement);
  Status CheckSuperuser(std::string_view action) const;
  // An empty `name` is the current role, and ast::kSessionUser the login role.
  Result<std::string> ResolveRole(const std::string& name) const;
  // Also requires that the current role is a member of it.
  Result<std::string> ResolveOwner(const std::string& name) const;
  // Checks that the role `name` may become the owner of `object`, and makes it the owner.
  Status ChangeOwner(OwnedObject& object, const std::string& name) const;
  Result<RoleDefinition> CopyRole(const std::string& name) const;
  // Returns nothing for -1.
  static Result<std::optional<int32_t>> ConvertConnectionLimit(int64_t limit);

  // grants.cc
  Status Apply(const ast::GrantPrivileges& statement);
  Result<std::vector<ObjectId>> ResolveGrantObjects(const ast::GrantPrivileges& statement) const;
  // In these, `grantees` are the resolved ones of `statement`.
  Status GrantOnRelation(const ast::GrantPrivileges& statement, const ast::NameList& grantees,
                         const Relation& relation);
  Status GrantOnDatabase(const ast::GrantPrivileges& statement, const ast::NameList& grantees,
                         const std::string& name);
  Status GrantByDefault(const ast::GrantPrivileges& statement, const ast::NameList& grantees);

  std::shared_ptr<Catalog> catalog_;
  // Keeps the definitions that were replaced alive, so that no pointer dangles during a statement.
  std::vector<std::shared_ptr<const void>> replaced_definitions_;
  MemoryCharge replacement_charge_;  // For their replacements, during Apply().
  std::set<ObjectId> affected_table_ids_;
  std::set<ObjectId> opened_table_ids_;
  bool depends_on_build_ = false;
  Options options_;
  ObjectId next_id_;
  ObjectId next_temporary_id_;
  ObjectId target_id_ = 0;  // The last opened relation, or the schema of a new one.
  std::vector<RowWork> row_work_;
  std::vector<ExpressionPtr> before_trigger_calls_;
  std::vector<ExpressionPtr> after_trigger_calls_;
  std::vector<Error> notices_;
  ObjectId new_table_id_ = 0;  // The table being created, which has no rows.
  // A new column that has `value` in every row.
  struct UniformColumn {
    ColumnPosition position = 0;
    Value value;
  };
  // The ADD COLUMN actions that were not skipped.
  std::map<const ast::AlterTableAction*, std::optional<UniformColumn>> added_columns_;
  std::optional<UniformColumn> uniform_column_;  // While a constraint is added for it.
  std::vector<StorageId> dropped_storage_ids_;
  std::set<ObjectId> changed_parent_ids_;
  std::set<ObjectId> reservable_table_ids_;  // They were stored with a reservable column.
  std::set<ObjectId> outdated_parent_ids_;   // For UpdatePartitionCopies().
  Status inheritance_status_;                // An error of StorePartitionedTable().
  bool has_only_ = false;                    // The statement names its table with ONLY.
  bool is_drop_statement_ = false;
  std::set<ObjectId> drop_targets_;
  std::set<ObjectId>
      removed_ids_;  // Ends the recursion through types or views that name each other.
  std::vector<std::string> dependents_;
};

}  // namespace snapshard::sql
