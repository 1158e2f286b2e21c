#include "sql/dump/schema_dump.h"

#include <algorithm>
#include <set>

#include "common/codec.h"
#include "sql/catalog/format.h"
#include "sql/catalog/sequence_state.h"
#include "sql/ddl/restorable_definition.h"
#include "sql/dump/table_dump.h"
#include "sql/dump/type_dump.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

std::string FormatPrivileges(PrivilegeMask privileges) {
  std::vector<std::string_view> names;
  for (size_t bit = 0; bit < kPrivilegeNames.size(); ++bit) {
    if ((privileges >> bit & 1) != 0) names.push_back(kPrivilegeNames[bit]);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

Error MakeRestoreError(std::string_view description, const Status& status) {
  return MakeError(status.GetError().code, "a restore would fail at {}: {}", description,
                   status.GetError().message);
}

// DDL checks each expression, but a CREATE TABLE that combines them can exceed kMaxSqlTextSize.
Status CheckStatements(const std::vector<std::string>& statements) {
  constexpr size_t kPrefixSize = 200;  // Includes the qualified name of the object.
  for (const std::string& statement : statements) {
    const Status status = ParsePrintedStatement(statement).GetStatus();
    if (!status.IsOk()) return MakeRestoreError(TruncateUtf8(statement, kPrefixSize), status);
  }
  return {};
}

class SchemaDumper {
 public:
  explicit SchemaDumper(const Catalog& catalog) : catalog_(catalog) {}

  void AddRoles() {
    for (const RoleDefinition* role : catalog_.List<RoleDefinition>()) {
      const std::string name = QuoteIdentifier(role->name);
      before_.push_back(fmt::format(
          "CREATE ROLE {}{} PASSWORD {}", name, role->is_superuser ? " SUPERUSER" : "",
          role->password_verifier.empty() ? "NULL" : QuoteLiteral(role->password_verifier)));
      for (const std::string& parent : role->parent_roles) {
        after_.push_back(fmt::format("GRANT {} TO {}", QuoteIdentifier(parent), name));
      }
    }
  }

  void AddSchemas() {
    const auto* public_schema = catalog_.Find<SchemaDefinition>(kPublicSchemaId);
    const bool has_public_schema = public_schema != nullptr && public_schema->name == "public";
    if (!has_public_schema) before_.emplace_back("DROP SCHEMA public");
    for (const SchemaDefinition* schema : catalog_.List<SchemaDefinition>()) {
      if (schema->id == kSystemSchemaId || schema->id == kInformationSchemaId) continue;
      OwnedObject object = *schema;
      if (schema == public_schema && has_public_schema) {
        SubtractInitialGrant(object);
      } else {
        const bool has_role = catalog_.FindRole(schema->owner) != nullptr;
        before_.push_back("CREATE SCHEMA " + QuoteIdentifier(schema->name) +
                          (has_role ? " AUTHORIZATION " + QuoteIdentifier(schema->owner) : ""));
        object.owner.clear();
      }
      AddAttributes("SCHEMA", QuoteIdentifier(schema->name), object);
    }
  }

  void AddTypes() {
    std::vector<const UserTypeDefinition*> types = catalog_.List<UserTypeDefinition>();
    // A domain may use an enum that was created after it.
    std::ranges::sort(types, {},
                      [](const auto* type) { return std::pair(type->is_domain, type->id); });
    for (const UserTypeDefinition* type : types) {
      before_.push_back(FormatTypeCreation(catalog_, *type));
      AddAttributes("TYPE", FormatName(*type), *type);
    }
  }

  void AddRelations() {
    for (const SequenceDefinition* sequence : catalog_.List<SequenceDefinition>()) {
      if (IsIdentitySequence(catalog_, *sequence)) continue;
      before_.push_back(fmt::format("CREATE SEQUENCE {} AS {} {}", FormatName(*sequence),
                                    sequence->type.ToString(), FormatSequenceOptions(*sequence)));
    }
    std::vector<std::string> expressions;
    for (const TableDefinition* table : catalog_.List<TableDefinition>()) {
      DumpTable(catalog_, *table,
                {.creation = before_, .expressions = expressions, .after_data = after_});
      AddAttributes("TABLE", FormatName(*table), *table);
    }
    for (const ViewDefinition* view : catalog_.List<ViewDefinition>()) AddView(*view);
    std::ranges::move(expressions, std::back_inserter(before_));
  }

  void AddSequenceState(const SequenceDefinition& sequence, uint64_t counter) {
    const std::string name = FormatName(sequence);
    const auto* table = catalog_.Find<TableDefinition>(sequence.owning_table_id);
    if (table != nullptr && !IsIdentitySequence(catalog_, sequence)) {
      before_.push_back(fmt::format("ALTER SEQUENCE {} OWNED BY {}.{}", name, FormatName(*table),
                                    QuoteIdentifier(table->columns[sequence.owning_column].name)));
    }
    const std::optional<int64_t> last_value = GetLastSequenceValue(sequence, counter);
    const auto next_value = static_cast<int64_t>(static_cast<uint64_t>(sequence.origin) +
                                                 (sequence.increment > 0 ? counter : -counter));
    after_.push_back(fmt::format("SELECT setval({}, '{}', {})", QuoteLiteral(name),
                                 last_value.value_or(next_value), last_value.has_value()));
    OwnedObject object = sequence;
    if (table != nullptr) object.owner.clear();  // It follows its table's.
    AddAttributes("SEQUENCE", name, object);
  }

  // A change of the relations that a view reads can make it cyclic, ambiguous or too deep.
  Status CheckViews() const {
    Catalog restored_catalog = catalog_;
    const AccessContext access{.is_administrator = true};
    const SessionSettings settings;
    for (const ViewDefinition* view : ordered_views_) {
      Result<ViewDefinition> restored_view =
          RebindView(*view, {.catalog = restored_catalog, .access = access, .settings = &settings});
      if (!restored_view.IsOk()) {
        return MakeRestoreError("view " + FormatName(*view), restored_view.GetStatus());
      }
      restored_view->owner.clear();  // The administrator owns it until the rows are loaded.
      RETURN_IF_ERROR(restored_catalog.Apply(
          {.definitions = {{view->id, Encode(CatalogObject(*restored_view))}}}));
    }
    return {};
  }

  SchemaDump Finish() && {
    for (const RoleDefinition* role : catalog_.List<RoleDefinition>()) {
      if (role->can_login)
        after_.push_back(fmt::format("ALTER ROLE {} LOGIN", QuoteIdentifier(role->name)));
    }
    return {std::move(before_), std::move(after_)};
  }

 private:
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

  // CREATE OR REPLACE can make a view depend on a later one.
  void AddView(const ViewDefinition& view) {
    if (!dumped_view_ids_.insert(view.id).second) return;
    for (const ViewReference& reference : view.references) {
      if (const auto* other = catalog_.Find<ViewDefinition>(reference.relation_id)) AddView(*other);
    }
    std::vector<std::string> names;
    names.reserve(view.columns.size());
    for (const NamedColumn& column : view.columns) names.push_back(QuoteIdentifier(column.name));
    before_.push_back(fmt::format("CREATE VIEW {}{} AS {}", FormatName(view),
                                  FormatColumnList(names),
                                  FormatViewQuery(catalog_, {.search_path = {}}, view)));
    AddAttributes("VIEW", FormatName(view), view);
    ordered_views_.push_back(&view);
  }

  void AddAttributes(std::string_view kind, const std::string& name, const OwnedObject& object) {
    AddComment(kind, name, object.comment, after_);
    // Any other owner is the administrator, who runs the statements.
    if (catalog_.FindRole(object.owner) != nullptr) {
      after_.push_back(
          fmt::format("ALTER {} {} OWNER TO {}", kind, name, QuoteIdentifier(object.owner)));
    }
    for (const auto& [role, privileges] : object.grants) {
      if (privileges == 0) continue;
      after_.push_back(fmt::format("GRANT {} ON {} {} TO {}", FormatPrivileges(privileges),
                                   kind == "VIEW" ? "TABLE" : kind, name, QuoteIdentifier(role)));
    }
  }

  const Catalog& catalog_;
  std::vector<std::string> before_;
  std::vector<std::string> after_;
  std::set<ObjectId> dumped_view_ids_;
  std::vector<const ViewDefinition*> ordered_views_;  // In order of creation by a restore.
};

}  // namespace

Task<Result<SchemaDump>> DumpSchema(const Catalog& catalog, TransactionService& service) {
  SchemaDumper dumper(catalog);
  dumper.AddRoles();
  dumper.AddSchemas();
  dumper.AddTypes();
  dumper.AddRelations();
  CO_RETURN_IF_ERROR(dumper.CheckViews());
  for (const SequenceDefinition* sequence : catalog.List<SequenceDefinition>()) {
    CO_ASSIGN_OR_RETURN(const uint64_t counter,
                        co_await service.AdvanceCounter(sequence->GetCounter(), 0));
    dumper.AddSequenceState(*sequence, counter);
  }
  SchemaDump dump = std::move(dumper).Finish();
  CO_RETURN_IF_ERROR(CheckStatements(dump.statements_before_data));
  CO_RETURN_IF_ERROR(CheckStatements(dump.statements_after_data));
  co_return dump;
}

std::string FormatQualifiedName(const Catalog& catalog, const OwnedObject& object) {
  return fmt::format("{}.{}",
                     QuoteIdentifier(catalog.Find<SchemaDefinition>(object.schema_id)->name),
                     QuoteIdentifier(object.name));
}

std::string FormatCopyTarget(const Catalog& catalog, const TableDefinition& table) {
  std::vector<std::string> names;
  for (const ColumnDefinition& column : table.columns) {
    if (!column.is_dropped && !column.is_generated) names.push_back(QuoteIdentifier(column.name));
  }
  return FormatQualifiedName(catalog, table) + FormatColumnList(names);
}

}  // namespace snapshard::sql
