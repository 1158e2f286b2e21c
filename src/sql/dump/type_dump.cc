#include "sql/dump/type_dump.h"

#include <fmt/ranges.h>

#include "sql/catalog/format.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql {

std::string FormatTypeCreation(const Catalog& catalog, const UserTypeDefinition& type) {
  const AccessContext access{.search_path = {}};
  const std::string name = FormatUserTypeName(catalog, access, type);
  if (!type.is_domain) {
    std::vector<std::string> labels;
    labels.reserve(type.type.enum_type->labels.size());
    for (const EnumLabel& label : type.type.enum_type->labels)
      labels.push_back(QuoteLiteral(label.text));
    return fmt::format("CREATE TYPE {} AS ENUM ({})", name, fmt::join(labels, ", "));
  }
  std::string text =
      fmt::format("CREATE DOMAIN {} AS {}{}", name, QualifyType(catalog, access, type.type).ToSql(),
                  type.is_not_null ? " NOT NULL" : "");
  const TableDefinition table = type.MakeValueTable();
  for (const CheckDefinition& check : type.checks) {
    text += fmt::format(" CONSTRAINT {} CHECK ({})", QuoteIdentifier(check.name),
                        FormatStoredExpression(catalog, access, table, check.condition));
  }
  if (const ExpressionPtr value = table.columns[0].GetWrittenDefault()) {
    text += fmt::format(" DEFAULT ({})", FormatStoredExpression(catalog, access, table, value));
  }
  return text;
}

}  // namespace snapshard::sql
