#include "sql/dump/type_dump.h"

#include <fmt/ranges.h>

#include "sql/catalog/format.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql {

void DumpType(const Catalog& catalog, const UserTypeDefinition& type, TableStatements statements) {
  const AccessContext access{.search_path = {}};
  const std::string name = FormatUserTypeName(catalog, access, type);
  if (type.IsComposite()) {
    std::vector<std::string> fields;
    fields.reserve(type.fields.size());
    for (const NamedColumn& field : type.fields) {
      fields.push_back(QuoteIdentifier(field.name) + " " + field.type.ToSql());
      if (!field.collation.empty()) fields.back() += " COLLATE " + QuoteIdentifier(field.collation);
    }
    statements.creation.push_back(
        fmt::format("CREATE TYPE {} AS ({})", name, fmt::join(fields, ", ")));
    return;
  }
  if (!type.is_domain) {
    std::vector<std::string> labels;
    labels.reserve(type.type.enum_type->labels.size());
    for (const EnumLabel& label : type.type.enum_type->labels)
      labels.push_back(QuoteLiteral(label.text));
    statements.creation.push_back(
        fmt::format("CREATE TYPE {} AS ENUM ({})", name, fmt::join(labels, ", ")));
    return;
  }
  statements.creation.push_back(fmt::format("CREATE DOMAIN {} AS {}{}", name,
                                            QualifyType(catalog, access, type.type).ToSql(),
                                            type.is_not_null ? " NOT NULL" : ""));
  if (!type.collation.empty())
    statements.creation.back() += " COLLATE " + QuoteIdentifier(type.collation);
  const TableDefinition table = type.MakeValueTable();
  for (const CheckDefinition& check : type.checks) {
    const bool is_valid = check.state == BuildState::kValid;
    (is_valid ? statements.expressions : statements.after_data)
        .push_back(fmt::format("ALTER DOMAIN {} ADD CONSTRAINT {} CHECK ({}){}", name,
                               QuoteIdentifier(check.name),
                               FormatStoredExpression(catalog, access, table, check.condition),
                               is_valid ? "" : " NOT VALID"));
  }
  if (const ExpressionPtr value = table.columns[0].GetWrittenDefault()) {
    statements.expressions.push_back(
        fmt::format("ALTER DOMAIN {} SET DEFAULT ({})", name,
                    FormatStoredExpression(catalog, access, table, value)));
  }
}

}  // namespace snapshard::sql
