#include "sql/dump/table_dump.h"

#include "sql/catalog/format.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/reservable_columns.h"
#include "sql/catalog/triggers.h"
#include "sql/catalog/user_types.h"
#include "sql/dump/saved_calls.h"
#include "sql/dump/schema_dump.h"
#include "sql/dump/violation_queries.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"
#include "sql/system_catalog/definition_text.h"

namespace snapshard::sql {
namespace {

class TableDumper {
 public:
  TableDumper(const Catalog& catalog, const TableDefinition& table, TableStatements statements)
      : catalog_(catalog),
        table_(table),
        name_(FormatQualifiedName(catalog, table)),
        statements_(statements) {}

  ViolationQueries Run() {
    for (ColumnPosition position = 0; position < table_.columns.size(); ++position) {
      if (!table_.columns[position].is_dropped) AddColumn(position);
    }
    // Indexes exist while the rows load, which spreads their cost over all connections.
    std::vector<std::string> index_statements;
    for (IndexDefinition index : table_.indexes) {
      // Earlier releases could drop NOT NULL from a partition's own primary key.
      if (index.constraint == IndexConstraint::kPrimaryKey && HasNullableKey(index))
        index.constraint = IndexConstraint::kUnique;
      if (index.state != BuildState::kBuilding) AddIndex(index, index_statements);
    }
    for (const CheckDefinition& check : table_.checks) {
      if (check.parent_id == 0 || check.state == BuildState::kValid)
        AddConstraint(check, statements_.expressions);
    }
    AddInheritedCheckComments();
    for (const TriggerDefinition& trigger : table_.triggers) AddTrigger(trigger);
    for (const PolicyDefinition& policy : table_.policies) AddPolicy(policy);
    statements_.creation.push_back(
        fmt::format("CREATE TABLE {} ({}){}{}", name_, fmt::join(elements_, ", "),
                    table_.IsPartitioned() ? " PARTITION BY " + FormatPartitionKey(table_) : "",
                    FormatDistribution()));
    for (const auto& [is_set, verb] : {std::pair(table_.has_row_security, "ENABLE"),
                                       std::pair(table_.forces_row_security, "FORCE")}) {
      if (is_set)
        statements_.after_data.push_back(
            fmt::format("ALTER TABLE {} {} ROW LEVEL SECURITY", name_, verb));
    }
    if (const IndexDefinition* key = table_.FindPrimaryKey())
      AddViolationQuery(statements_.creation.back(), *key);
    std::ranges::move(index_statements, std::back_inserter(statements_.creation));
    return std::move(violation_queries_);
  }

  void AddForeignKey(const ForeignKeyDefinition& key, ViolationQueries& queries) {
    AddConstraint(key, statements_.after_data);
    AddInheritedKeyComments(key);
    if (key.state != BuildState::kValid) return;
    queries[FormatAddConstraint(key)] =
        FormatViolationQuery(catalog_, table_, key, KeySelection::kPartition);
  }

 private:
  std::string Format(const ExpressionPtr& expression) const {
    return FormatStoredExpression(catalog_, access_, table_, expression);
  }

  void AddColumn(ColumnPosition position) {
    const ColumnDefinition& column = table_.columns[position];
    const std::string name = QuoteIdentifier(column.name);
    const std::string type = FormatUserTypeOid(catalog_, access_, column.domain_id)
                                 .value_or(QualifyType(catalog_, access_, column.type).ToSql());
    std::string text = fmt::format("{} {}{}", name, type, column.is_not_null ? " NOT NULL" : "");
    if (!column.collation.empty()) text += " COLLATE " + QuoteIdentifier(column.collation);
    if (column.identity != IdentityKind::kNone) {
      text += FormatIdentity(position);
    } else if (column.is_generated) {
      text += fmt::format(" GENERATED ALWAYS AS ({}) STORED", Format(column.GetWrittenDefault()));
    } else if (column.default_value != nullptr && !column.has_domain_default) {
      statements_.expressions.push_back(fmt::format("ALTER TABLE {} ALTER {} SET DEFAULT {}", name_,
                                                    name, Format(column.GetWrittenDefault())));
    }
    if (column.is_reservable && table_.parent_id == 0) {
      statements_.after_data.push_back(
          fmt::format("ALTER TABLE {} ALTER {} SET ({})", name_, name, kReservableOption));
    }
    elements_.push_back(std::move(text));
    AddComment("COLUMN", name_ + "." + name, column.comment, statements_.after_data);
  }

  std::string FormatIdentity(ColumnPosition position) const {
    for (const SequenceDefinition* sequence :
         catalog_.ListDependents<SequenceDefinition>(table_.id)) {
      if (sequence->owning_column != position || !IsIdentitySequence(catalog_, *sequence)) continue;
      const bool is_always = table_.columns[position].identity == IdentityKind::kAlways;
      return fmt::format(" GENERATED {} AS IDENTITY (SEQUENCE NAME {} AS {} {})",
                         is_always ? "ALWAYS" : "BY DEFAULT",
                         FormatQualifiedName(catalog_, *sequence), sequence->type.ToString(),
                         FormatSequenceOptions(*sequence));
    }
    Panic(fmt::format("identity column {} of table {} has no sequence", position, table_.id));
  }

  bool HasNullableKey(const IndexDefinition& index) const {
    return std::ranges::any_of(index.keys, [&](const IndexKey& key) {
      return !table_.columns[*key.GetColumn()].is_not_null;
    });
  }

  void AddIndex(const IndexDefinition& index, std::vector<std::string>& index_statements) {
    if (index.constraint == IndexConstraint::kNone) {
      index_statements.push_back(formatter_.FormatIndex(index));
      AddViolationQuery(index_statements.back(), index);
    } else if (index.constraint == IndexConstraint::kPrimaryKey) {
      elements_.push_back(FormatConstraint(index));
    } else {
      // CREATE TABLE would merge unique constraints on the same columns.
      index_statements.push_back(FormatAddConstraint(index));
      AddViolationQuery(index_statements.back(), index);
    }
    AddComment("INDEX",
               FormatQualifiedName(catalog_, {.schema_id = table_.schema_id, .name = index.name}),
               index.comment, statements_.after_data);
    AddConstraintComment(index);
  }

  void AddConstraintComment(const auto& constraint) {
    AddComment("CONSTRAINT", QuoteIdentifier(constraint.name) + " ON " + name_,
               GetConstraintComment(constraint), statements_.after_data);
  }

  std::string FormatConstraint(const auto& constraint) const {
    return fmt::format("CONSTRAINT {} {}", QuoteIdentifier(constraint.name),
                       formatter_.FormatConstraint(constraint));
  }

  std::string FormatAddConstraint(const auto& constraint) const {
    return fmt::format("ALTER TABLE {} ADD {}", name_, FormatConstraint(constraint));
  }

  void AddConstraint(const auto& constraint, std::vector<std::string>& statements_if_valid) {
    if (constraint.builder_id != kInvalidTransactionId) return;
    (constraint.state == BuildState::kValid ? statements_if_valid : statements_.after_data)
        .push_back(FormatAddConstraint(constraint));
    AddConstraintComment(constraint);
  }

  // A partition gets a check that is not valid from its parent's statement.
  void AddInheritedCheckComments() {
    for (const TableDefinition& partition : table_.partitions) {
      for (const CheckDefinition& check : catalog_.Find<TableDefinition>(partition.id)->checks) {
        if (check.parent_id == 0 || check.state == BuildState::kValid) continue;
        AddComment("CONSTRAINT",
                   QuoteIdentifier(check.name) + " ON " + FormatQualifiedName(catalog_, partition),
                   GetConstraintComment(check), statements_.after_data);
      }
    }
  }

  void AddInheritedKeyComments(const ForeignKeyDefinition& key) {
    if (key.builder_id != kInvalidTransactionId) return;
    for (const TableDefinition& partition : table_.partitions) {
      for (const auto& copy : catalog_.Find<TableDefinition>(partition.id)->foreign_keys) {
        if (copy.id != key.id) continue;
        AddComment("CONSTRAINT",
                   QuoteIdentifier(key.name) + " ON " + FormatQualifiedName(catalog_, partition),
                   copy.comment, statements_.after_data);
      }
    }
  }

  void AddTrigger(const TriggerDefinition& trigger) {
    if (trigger.parent_id != 0) return;
    std::vector<std::string>& statements = statements_.after_data;
    const std::string name = QuoteIdentifier(trigger.name);
    statements.push_back(FormatTrigger(catalog_, access_, table_, trigger));
    AddComment("TRIGGER", name + " ON " + name_, trigger.comment, statements);
    for (const auto& [mode, clause] : {std::pair('D', "DISABLE"), std::pair('A', "ENABLE ALWAYS"),
                                       std::pair('R', "ENABLE REPLICA")}) {
      if (trigger.firing_mode == static_cast<uint8_t>(mode))
        statements.push_back(fmt::format("ALTER TABLE {} {} TRIGGER {}", name_, clause, name));
    }
  }

  void AddPolicy(const PolicyDefinition& policy) {
    std::vector<std::string> roles = policy.roles;
    for (std::string& role : roles)
      role =
          role == kPublicRole || catalog_.FindRole(role) ? QuoteIdentifier(role) : "CURRENT_USER";
    std::string& text = statements_.after_data.emplace_back(
        fmt::format("CREATE POLICY {} ON {} AS {} FOR {} TO {}", QuoteIdentifier(policy.name),
                    name_, policy.is_permissive ? "PERMISSIVE" : "RESTRICTIVE", policy.command,
                    fmt::join(roles, ", ")));
    if (policy.condition) text += fmt::format(" USING ({})", Format(policy.condition));
    if (policy.check) text += fmt::format(" WITH CHECK ({})", Format(policy.check));
  }

  void AddViolationQuery(const std::string& statement, const IndexDefinition& index) {
    const bool can_reject_rows =
        index.is_unique || index.is_deferrable || index.predicate ||
        std::ranges::count(index.keys, std::optional<ColumnPosition>(), &IndexKey::GetColumn) > 0;
    if (!can_reject_rows || index.is_clustered || index.state != BuildState::kValid) return;
    violation_queries_[statement] = FormatViolationQuery(
        catalog_, table_, *catalog_.FindRelation(index.id).index, KeySelection::kPartition);
  }

  std::string FormatDistribution() const {
    if (!NeedsDistributionClause(table_)) return "";
    if (table_.IsReplicated()) return " DISTRIBUTE BY REPLICATION";
    return fmt::format(" DISTRIBUTE BY HASH ({})",
                       QuoteIdentifier(table_.columns[*table_.distribution_column].name));
  }

  const Catalog& catalog_;
  const TableDefinition& table_;
  const AccessContext access_ = {.search_path = {}};  // So that every name has its schema.
  const DefinitionFormatter formatter_{catalog_, access_, table_, /*is_pretty=*/false};
  std::string name_;
  TableStatements statements_;
  std::vector<std::string> elements_;  // Of CREATE TABLE.
  ViolationQueries violation_queries_;
};

}  // namespace

ViolationQueries DumpTable(const Catalog& catalog, const TableDefinition& table,
                           TableStatements statements) {
  return TableDumper(catalog, SaveInlinedBodies(catalog, table), statements).Run();
}

ViolationQueries DumpForeignKeys(const Catalog& catalog, std::vector<std::string>& statements) {
  std::map<ObjectId, const ForeignKeyDefinition*> keys;
  for (const TableDefinition* table : catalog.List<TableDefinition>()) {
    for (const ForeignKeyDefinition& key : table->foreign_keys) {
      if (table->OwnsKey(key)) keys[key.id] = &key;
    }
  }
  ViolationQueries queries;
  for (const auto& [id, key] : keys) {
    TableDumper(catalog, *catalog.Find<TableDefinition>(key->table_id),
                {statements, statements, statements})
        .AddForeignKey(*key, queries);
  }
  return queries;
}

std::string FormatSequenceOptions(const SequenceDefinition& sequence) {
  return fmt::format("INCREMENT {} MINVALUE {} MAXVALUE {} START {} CACHE {} {}",
                     sequence.increment, sequence.minimum, sequence.maximum, sequence.start,
                     sequence.cache_size, sequence.is_cyclic ? "CYCLE" : "NO CYCLE");
}

std::string FormatColumnList(const std::vector<std::string>& quoted_names) {
  return quoted_names.empty() ? "" : fmt::format(" ({})", fmt::join(quoted_names, ", "));
}

void AddComment(std::string_view kind, std::string_view name, std::string_view comment,
                std::vector<std::string>& statements) {
  if (comment.empty()) return;
  statements.push_back(fmt::format("COMMENT ON {} {} IS {}", kind, name, QuoteLiteral(comment)));
}

}  // namespace snapshard::sql
