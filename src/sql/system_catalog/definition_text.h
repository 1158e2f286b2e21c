#pragma once

// Prints indexes and constraints in the form of PostgreSQL's pg_get_*def(), which clients parse.

#include <string>

#include "sql/catalog/access.h"

namespace snapshard::sql {

class DefinitionFormatter {
 public:
  // Pretty text omits the outer parentheses of a condition, and the schema of an index's table if
  // the search path finds it.
  DefinitionFormatter(const Catalog& catalog, const AccessContext& access,
                      const TableDefinition& table, bool is_pretty,
                      const SessionSettings& settings = {})
      : catalog_(catalog),
        access_(access),
        table_(table),
        is_pretty_(is_pretty),
        settings_(settings) {}

  // A CREATE INDEX statement.
  std::string FormatIndex(const IndexDefinition& index) const;
  // A key or an included column, without its order. Empty if `column_index` is out of range.
  std::string FormatIndexColumn(const IndexDefinition& index, size_t column_index) const;

  // These return what follows "CONSTRAINT name".
  std::string FormatConstraint(const IndexDefinition& index) const;
  std::string FormatConstraint(const CheckDefinition& check) const;
  std::string FormatConstraint(const ForeignKeyDefinition& key) const;

 private:
  std::string FormatCondition(const ExpressionPtr& condition) const;
  std::string FormatIndexColumns(const IndexDefinition& index) const;

  const Catalog& catalog_;
  const AccessContext& access_;
  const TableDefinition& table_;
  bool is_pretty_;
  SessionSettings settings_;
};

}  // namespace snapshard::sql
