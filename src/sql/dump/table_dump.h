#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

// The lists to which DumpTable() appends, in the order in which they must run.
struct TableStatements {
  std::vector<std::string>& creation;
  std::vector<std::string>& expressions;  // Defaults and checks, which can name any relation.
  std::vector<std::string>& after_data;
};

using ViolationQueries = std::map<std::string, std::string>;  // By statement.

// Dumps the table with its identity sequences, indexes and constraints, but not its foreign keys,
// or its own comment, owner or grants.
ViolationQueries DumpTable(const Catalog& catalog, const TableDefinition& table,
                           TableStatements statements);

// Dumps those of all tables in the order of their creation, in which their actions run.
ViolationQueries DumpForeignKeys(const Catalog& catalog, std::vector<std::string>& statements);

// Without the type and the owning column.
std::string FormatSequenceOptions(const SequenceDefinition& sequence);
// Returns " (a, b)", or nothing for no names.
std::string FormatColumnList(const std::vector<std::string>& quoted_names);
// Adds nothing for an empty comment.
void AddComment(std::string_view kind, std::string_view name, std::string_view comment,
                std::vector<std::string>& statements);

}  // namespace snapshard::sql
