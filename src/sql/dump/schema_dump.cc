#include "sql/dump/schema_dump.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <set>

#include "common/cluster_version.h"
#include "runtime/concurrent_tasks.h"
#include "sql/binder/stored_views.h"
#include "sql/catalog/format.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/restorable_definition.h"
#include "sql/dump/table_dump.h"
#include "sql/dump/type_dump.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

std::string FormatBitNames(uint32_t mask, std::span<const std::string_view> bit_names) {
  std::vector<std::string_view> names;
  for (size_t bit = 0; bit < bit_names.size(); ++bit) {
    if ((mask >> bit & 1) != 0) names.push_back(bit_names[bit]);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

class SchemaDumper {
 public:
  explicit SchemaDumper(const Catalog& catalog) : catalog_(catalog) {}

  void AddRoles() {
    for (const RoleDefinition* role : catalog_.List<RoleDefinition>()) {
      if (IsPredefinedRole(*role)) continue;
      const std::string name = QuoteIdentifier(role->name);
      before_.push_back(fmt::format(
          "CREATE ROLE {}{}{} PASSWORD {}", name, role->is_superuser ? " SUPERUSER" : "",
          role->can_replicate ? " REPLICATION" : "",
          role->password_verifier.empty() ? "NULL" : QuoteLiteral(role->password_verifier)));
      if (role->can_create_databases)
        before_.push_back(fmt::format("ALTER ROLE {} CREATEDB", name));
      if (role->connection_limit)
        before_.push_back(
            fmt::format("ALTER ROLE {} CONNECTION LIMIT {}", name, *role->connection_limit));
      if (role->valid_until) {
        before_.push_back(
            fmt::format("ALTER ROLE {} VALID UNTIL '{}'", name,
                        FormatValue(TypeId::kTimestampTz, Value::FromInteger(*role->valid_until))));
      }
      for (const std::string& parent : role->parent_roles) {
        after_.push_back(fmt::format("GRANT {} TO {}", QuoteIdentifier(parent), name));
      }
    }
  }

  void AddSchemas() {
    const auto* public_schema =
        catalog_.Find<SchemaDefinition>(GetPublicSchemaId(catalog_.GetDatabaseId()));
    const bool has_public_schema = public_schema != nullptr && public_schema->name == "public";
    if (!has_public_schema) before_.emplace_back("DROP SCHEMA public");
    for (const SchemaDefinition* schema : catalog_.List<SchemaDefinition>()) {
      if (schema->id == kSystemSchemaId || schema->id == kInformationSchemaId) continue;
      OwnedObject object = *schema;
      const bool is_predefined = schema == public_schema && has_public_schema;
      if (is_predefined) {
        SubtractInitialGrant(object);
      } else {
        const bool has_role = catalog_.FindRole(schema->owner) != nullptr;
        before_.push_back("CREATE SCHEMA " + QuoteIdentifier(schema->name) +
                          (has_role ? " AUTHORIZATION " + QuoteIdentifier(schema->owner) : ""));
      }
      for (const auto& [name, id] : schema->extension_ids)
        before_.push_back(fmt::format("CREATE EXTENSION {} SCHEMA {}", QuoteIdentifier(name),
                                      QuoteIdentifier(schema->name)));
      AddAttributes("SCHEMA", QuoteIdentifier(schema->name), object, /*sets_owner=*/is_predefined);
      for (const auto& [function_name, grants] : schema->function_grants) {
        const std::string name = QuoteIdentifier(schema->name) + "." + function_name;
        if (!grants.contains(std::string(kPublicRole)))
          after_.push_back(fmt::format("REVOKE EXECUTE ON FUNCTION {} FROM PUBLIC", name));
        AddAttributes("FUNCTION", name, {.grants = grants});
      }
    }
  }

  void AddTypes() {
    std::vector<const UserTypeDefinition*> types = catalog_.List<UserTypeDefinition>();
    // A domain may use an enum that was created after it.
    std::ranges::sort(types, {},
                      [](const auto* type) { return std::pair(type->is_domain, type->id); });
    std::vector<std::string> expressions;  // They can name any type.
    for (const UserTypeDefinition* type : types) {
      DumpType(catalog_, *type,
               {.creation = before_, .expressions = expressions, .after_data = after_});
      AddAttributes("TYPE", FormatName(*type), *type);
    }
    std::ranges::move(expressions, std::back_inserter(before_));
  }

  void AddRelations() {
    for (const SequenceDefinition* sequence : catalog_.List<SequenceDefinition>()) {
      if (IsIdentitySequence(catalog_, *sequence)) continue;
      before_.push_back(fmt::format("CREATE SEQUENCE {} AS {} {}", FormatName(*sequence),
                                    sequence->type.ToString(), FormatSequenceOptions(*sequence)));
    }
    std::vector<std::string> expressions;
    for (const TableDefinition* table : catalog_.List<TableDefinition>()) {
      if (table->IsMaterializedView()) continue;
      for (const ObjectId id : ListUsedTypeIds(*table)) AddDependency(id);
      violation_queries_.merge(
          DumpTable(catalog_, *table,
                    {.creation = before_, .expressions = expressions, .after_data = after_}));
      AddAttributes("TABLE", FormatName(*table), *table);
    }
    violation_queries_.merge(DumpForeignKeys(catalog_, after_));
    for (const ViewDefinition* view : catalog_.List<ViewDefinition>()) AddView(*view);
    for (const TableDefinition* table : catalog_.List<TableDefinition>()) AddDependency(table->id);
    for (const RoutineDefinition* routine : catalog_.List<RoutineDefinition>())
      AddRoutine(*routine);
    std::ranges::move(expressions, std::back_inserter(before_));
    for (const TableDefinition* table : catalog_.List<TableDefinition>()) {
      for (const TableDefinition& partition : table->partitions) {
        before_.push_back(fmt::format("ALTER TABLE {} ATTACH PARTITION {} {}", FormatName(*table),
                                      FormatName(partition),
                                      FormatPartitionBound(catalog_, partition)));
      }
    }
  }

  void AddPublications() {
    for (const TableDefinition* table : catalog_.List<TableDefinition>()) {
      if (table->replica_identity == ReplicaIdentity::kDefault) continue;
      std::string identity = HasReplicaIdentity(*table) ? "FULL" : "NOTHING";
      if (const IndexDefinition* index = FindIdentityIndex(*table))
        identity = "USING INDEX " + QuoteIdentifier(index->name);
      after_.push_back(
          fmt::format("ALTER TABLE {} REPLICA IDENTITY {}", FormatName(*table), identity));
    }
    for (const PublicationDefinition* publication : catalog_.ListPublications()) {
      const std::string name = QuoteIdentifier(publication->name);
      after_.push_back(fmt::format(
          "CREATE PUBLICATION {}{} WITH (publish = '{}', publish_via_partition_root = {})", name,
          publication->is_for_all_tables ? " FOR ALL TABLES" : "",
          FormatBitNames(publication->actions, kPublishedActionNames),
          publication->is_via_partition_root));
      std::vector<std::string> members;
      for (const ObjectId id : publication->member_ids) {
        if (const auto* table = catalog_.Find<TableDefinition>(id))
          members.push_back("TABLE " + FormatName(*table));
        if (const auto* schema = catalog_.Find<SchemaDefinition>(id))
          members.push_back("TABLES IN SCHEMA " + QuoteIdentifier(schema->name));
      }
      AddAttributes("PUBLICATION", name, *publication);
      if (!members.empty())
        after_.push_back(
            fmt::format("ALTER PUBLICATION {} ADD {}", name, fmt::join(members, ", ")));
    }
  }

  void AddSequenceState(const SequenceDefinition& sequence, SequencePosition position) {
    const std::string name = FormatName(sequence);
    const auto* table = catalog_.Find<TableDefinition>(sequence.owning_table_id);
    if (table != nullptr && !IsIdentitySequence(catalog_, sequence)) {
      before_.push_back(fmt::format("ALTER SEQUENCE {} OWNED BY {}.{}", name, FormatName(*table),
                                    QuoteIdentifier(table->columns[sequence.owning_column].name)));
    }
    after_.push_back(fmt::format("SELECT setval({}, '{}', {})", QuoteLiteral(name),
                                 position.last_value, position.is_called));
    // The owner of an owned sequence follows its table's.
    AddAttributes("SEQUENCE", name, sequence, /*sets_owner=*/table == nullptr);
  }

  // Follows the creation of all objects, which the default privileges must not affect.
  void AddDatabaseAccess() {
    const DatabaseDefinition& database = GetDatabase(catalog_, catalog_.GetDatabaseId());
    const std::string name = "DATABASE " + QuoteIdentifier(kCurrentDatabaseAlias);
    if (database.connection_limit)
      after_.push_back(
          fmt::format("ALTER {} CONNECTION LIMIT {}", name, *database.connection_limit));
    if (database.grants) {
      after_.push_back(fmt::format("REVOKE ALL ON {} FROM PUBLIC", name));
      OwnedObject object = DescribeDatabase(database, "");
      // The target can have another owner.
      if (catalog_.FindRole(object.owner) != nullptr)
        UpdateGrants(object, object.owner, kDatabasePrivileges & ~GetRevokedOwnerPrivileges(object),
                     /*is_grant=*/true);
      object.grants.erase(kRevokedFromOwner);
      AddGrants("", name, object);
    }
    for (const DefaultPrivileges& entry : ListDefaultPrivileges(catalog_)) {
      std::string prefix =
          fmt::format("ALTER DEFAULT PRIVILEGES FOR ROLE {} ", FormatGrantee(entry.owner));
      if (const auto* schema = catalog_.Find<SchemaDefinition>(entry.schema_id))
        prefix += fmt::format("IN SCHEMA {} ", QuoteIdentifier(schema->name));
      const std::string objects =
          fmt::format("{}s", GetDefaultObjectType(static_cast<char>(entry.object_type)).name);
      after_.push_back(fmt::format("{}REVOKE ALL ON {} FROM PUBLIC", prefix, objects));
      AddGrants(prefix, objects, {.owner = entry.owner, .grants = entry.grants});
    }
  }

  SchemaDump Finish(const std::string& administrator) && {
    if (MayUseAsciiVariants()) after_.emplace_back("SET snapshard.legacy_letter_case = off");
    std::ranges::copy(DumpStoredSettings(catalog_), std::back_inserter(after_));
    for (const RoleDefinition* role : catalog_.List<RoleDefinition>()) {
      if (role->can_login)
        after_.push_back(fmt::format("ALTER ROLE {} LOGIN", QuoteIdentifier(role->name)));
    }
    RestoreSimulator simulator(administrator);
    const auto describe_statements = [&](std::vector<std::string>& texts) {
      std::vector<DumpedStatement> statements;
      for (std::string& text : texts) {
        DumpedStatement& statement = statements.emplace_back(DumpedStatement{std::move(text)});
        if (statement.sql.starts_with("SELECT setval(") || statement.sql.starts_with("SET "))
          continue;
        if (const Status status = simulator.ApplyStatement(statement.sql); !status.IsOk()) {
          statement.error = status.GetError().message;
        } else if (auto entry = violation_queries_.extract(statement.sql)) {
          statement.violation_query = std::move(entry.mapped());
        }
      }
      return statements;
    };
    return {describe_statements(before_), describe_statements(after_)};
  }

 private:
  // The text of an ASCII variant has a COLLATE clause, unless it is in an inlined routine's body.
  bool MayUseAsciiVariants() const {
    const auto has_clause = [](const std::string& text) {
      return absl::StrContains(text, " COLLATE ");
    };
    return GetActiveClusterVersion() >= 6 &&
           (std::ranges::any_of(before_, has_clause) || std::ranges::any_of(after_, has_clause) ||
            std::ranges::count(catalog_.List<RoutineDefinition>(), Volatility::kImmutable,
                               &RoutineDefinition::volatility) > 0);
  }

  std::string FormatName(const OwnedObject& object) const {
    return FormatQualifiedName(catalog_, object);
  }

  // In a new cluster, every role may use the schema "public".
  void SubtractInitialGrant(OwnedObject& schema) {
    PrivilegeMask& privileges = schema.grants[std::string(kPublicRole)];
    if ((privileges & kUsagePrivilege) == 0) {
      after_.emplace_back("REVOKE USAGE ON SCHEMA public FROM PUBLIC");
    }
    privileges &= ~kUsagePrivilege;
  }

  // Views and routines can depend on later ones of either kind.
  void AddDependency(ObjectId id) {
    if (catalog_.FindRelation(id).IsMaterializedView()) AddView(catalog_.GetTable(id)->MakeView());
    if (const auto* view = catalog_.Find<ViewDefinition>(id)) AddView(*view);
    if (const auto* routine = catalog_.Find<RoutineDefinition>(id)) AddRoutine(*routine);
  }

  void AddRoutine(const RoutineDefinition& routine) {
    if (!dumped_ids_.insert(routine.id).second) return;
    for (const ObjectId id : routine.dependency_ids) AddDependency(id);
    const AccessContext access{.search_path = {}};
    before_.push_back(FormatRoutineDefinition(catalog_, access, routine));
    const std::string name = FormatRoutineSignature(catalog_, access, routine);
    after_.push_back(fmt::format("REVOKE EXECUTE ON ROUTINE {} FROM PUBLIC", name));
    AddAttributes("ROUTINE", name, routine);
    for (const EventTrigger& trigger : routine.event_triggers)
      after_.push_back(
          fmt::format("CREATE EVENT TRIGGER {} ON ddl_command_end WHEN TAG IN ('CREATE TABLE') "
                      "EXECUTE FUNCTION {}",
                      QuoteIdentifier(trigger.name), name));
  }

  void AddView(const ViewDefinition& view) {
    if (!dumped_ids_.insert(view.id).second) return;
    for (const QueryDependency& dependency : view.query.dependencies) {
      AddDependency(dependency.object_id);
    }
    std::vector<std::string> names;
    names.reserve(view.columns.size());
    for (const NamedColumn& column : view.columns) names.push_back(QuoteIdentifier(column.name));
    const std::string target = FormatName(view) + FormatColumnList(names);
    const std::string query = FormatViewQuery(catalog_, {.search_path = {}}, view);
    if (const auto table = catalog_.GetTable(view.id)) {
      for (const ObjectId id : ListUsedTypeIds(*table)) AddDependency(id);
      const size_t creation_index = before_.size();  // Of CREATE TABLE, which the indexes follow.
      ViolationQueries queries = DumpTable(
          catalog_, *table, {.creation = before_, .expressions = after_, .after_data = after_});
      if (table->is_populated) violation_queries_.merge(queries);
      before_[creation_index] =
          fmt::format("CREATE MATERIALIZED VIEW {}{} AS {} WITH NO DATA", target,
                      table->is_populated ? " WITH (restored)" : "", query);
      return AddAttributes("MATERIALIZED VIEW", FormatName(view), view);
    }
    before_.push_back(fmt::format("CREATE VIEW {}{} AS {}", target,
                                  view.is_security_barrier ? " WITH (security_barrier)" : "",
                                  query));
    AddAttributes("VIEW", FormatName(view), view);
    for (const auto& [position, comment] : view.column_comments)
      AddComment("COLUMN", FormatName(view) + "." + names[position], comment, after_);
  }

  // A role that is not in the catalog is the administrator, who runs the statements.
  std::string FormatGrantee(const std::string& role) const {
    return role == kPublicRole || catalog_.FindRole(role) ? QuoteIdentifier(role) : "CURRENT_USER";
  }

  void AddAttributes(std::string_view kind, const std::string& name, const OwnedObject& object,
                     bool sets_owner = true) {
    AddComment(kind, name, object.comment, after_);
    if (sets_owner && catalog_.FindRole(object.owner) != nullptr) {
      after_.push_back(
          fmt::format("ALTER {} {} OWNER TO {}", kind, name, QuoteIdentifier(object.owner)));
    }
    AddGrants("", fmt::format("{} {}", kind.ends_with("VIEW") ? "TABLE" : kind, name), object);
    const Relation relation = catalog_.FindRelation(object.id);
    for (const auto& [position, grants] : ListColumnGrants(relation)) {
      const std::string column = QuoteIdentifier(*relation.FindColumnName(position));
      for (const auto& [role, privileges] : grants) {
        const std::string suffix = fmt::format(" ({})", column);
        after_.push_back(fmt::format(
            "GRANT {}{} ON TABLE {} TO {}",
            absl::StrReplaceAll(FormatBitNames(privileges, kPrivilegeNames), {{",", suffix + ","}}),
            suffix, name, FormatGrantee(role)));
      }
    }
  }

  void AddGrants(std::string_view prefix, std::string_view target, const OwnedObject& object) {
    for (const auto& [role, privileges] : object.grants) {
      if (privileges == 0) continue;
      const std::string clause =
          fmt::format("{} ON {}", FormatBitNames(privileges, kPrivilegeNames), target);
      after_.push_back(
          role == kRevokedFromOwner
              ? fmt::format("{}REVOKE {} FROM {}", prefix, clause, FormatGrantee(object.owner))
              : fmt::format("{}GRANT {} TO {}", prefix, clause, FormatGrantee(role)));
    }
  }

  const Catalog& catalog_;
  std::vector<std::string> before_;
  std::vector<std::string> after_;
  ViolationQueries violation_queries_;
  std::set<ObjectId> dumped_ids_;
};

// Without a sequence ID in the operation, only the removal of the counter affects the read.
Task<Status> ReadCounter(const Catalog& catalog, TransactionService& service,
                         const SequenceDefinition& sequence, SnapshotVersion snapshot_version,
                         SequencePosition& position) {
  const ObjectId counter_id = sequence.counter_id;
  const SequenceParameters parameters = sequence.MakeOperation().parameters;
  CO_ASSIGN_OR_RETURN(position, co_await service.UpdateSequence(
                                    {.counter_id = counter_id, .parameters = parameters}));
  if (position.rewind && position.rewind->version > snapshot_version)
    position = parameters.GetPeakPosition(position);
  position = parameters.ClampPosition(position);
  if (!catalog.IsCommitted(counter_id) ||
      service.GetCachedCatalog()->GetDefinitionVersion(counter_id) != 0)
    co_return Status();
  co_return MakeError(sql_state::kSerializationFailure,
                      "a sequence was restarted or dropped after the snapshot was taken");
}

}  // namespace

Task<Result<SequenceCounters>> ReadSequenceCounters(const Catalog& catalog,
                                                    SnapshotVersion snapshot_version,
                                                    TransactionService& service, EventLoop& loop) {
  const auto sequences = catalog.List<SequenceDefinition>();
  SequenceCounters counters;
  CO_RETURN_IF_ERROR(co_await RunConcurrently(loop, sequences.size(), [&](size_t index) {
    return ReadCounter(catalog, service, *sequences[index], snapshot_version,
                       counters[sequences[index]->id]);
  }));
  co_return counters;
}

SchemaDump DumpSchema(const Catalog& catalog, const SequenceCounters& counters,
                      const std::string& administrator) {
  SchemaDumper dumper(catalog);
  dumper.AddRoles();
  dumper.AddSchemas();
  dumper.AddTypes();
  dumper.AddRelations();
  dumper.AddPublications();
  for (const SequenceDefinition* sequence : catalog.List<SequenceDefinition>())
    dumper.AddSequenceState(*sequence, counters.at(sequence->id));
  dumper.AddDatabaseAccess();
  return std::move(dumper).Finish(administrator);
}

std::string DescribeUnverifiedIndex(const TableDefinition& table) {
  const auto index = std::ranges::find_if(table.indexes, &IndexDefinition::NeedsRebuild);
  if (index == table.indexes.end()) return "";
  return fmt::format(R"(index "{}" may reject rows: it has not been rebuilt since the upgrade)",
                     index->name);
}

std::string FormatQualifiedName(const Catalog& catalog, const OwnedObject& object) {
  return fmt::format("{}.{}",
                     QuoteIdentifier(catalog.Find<SchemaDefinition>(object.schema_id)->name),
                     QuoteIdentifier(object.name));
}

std::string FormatCopyTarget(const Catalog& catalog, const TableDefinition& table,
                             bool includes_generated) {
  std::vector<std::string> names;
  for (const ColumnDefinition& column : table.columns) {
    if (!column.is_dropped && (includes_generated || !column.is_generated))
      names.push_back(QuoteIdentifier(column.name));
  }
  return FormatQualifiedName(catalog, table) + FormatColumnList(names);
}

}  // namespace snapshard::sql
