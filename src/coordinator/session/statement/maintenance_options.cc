#include "coordinator/session/statement/maintenance_options.h"

#include <algorithm>

#include "coordinator/session/variables/variables.h"

namespace snapshard {

Status CheckMaintenanceOptions(const sql::ast::Maintenance& statement) {
  constexpr std::string_view kVacuumOptions[] = {
      "analyze",  "disable_page_skipping", "freeze",  "full", "index_cleanup",
      "parallel", "process_toast",         "truncate"};
  const bool is_vacuum = statement.command_tag == "VACUUM";
  bool analyzes = !is_vacuum;
  for (const sql::ast::Option& option : statement.options) {
    const std::string& name = option.name;
    if (name != "verbose" && name != "skip_locked" &&
        (!is_vacuum || std::ranges::count(kVacuumOptions, name) == 0))
      return MakeError(sql_state::kSyntaxError, R"(unrecognized {} option "{}")",
                       statement.command_tag, name);
    if (name != "analyze") continue;
    ASSIGN_OR_RETURN(analyzes, ParseBooleanOption(name, option.value.value_or("true")));
  }
  if (analyzes || std::ranges::all_of(statement.column_lists, &sql::ast::NameList::empty))
    return {};
  return MakeError(sql_state::kFeatureNotSupported,
                   "ANALYZE option must be specified when a column list is provided");
}

Status CheckAnalyzedColumns(const sql::Relation& relation, const sql::ast::NameList& names) {
  if (!relation.IsTable()) return {};
  std::set<sql::ColumnPosition> positions;
  for (const std::string& name : names) {
    const std::optional<sql::ColumnPosition> position = relation.table->FindColumn(name);
    if (!position)
      return MakeError(sql_state::kUndefinedColumn,
                       R"(column "{}" of relation "{}" does not exist)", name, relation.GetName());
    if (!positions.insert(*position).second)
      return MakeError(sql_state::kDuplicateColumn,
                       R"(column "{}" of relation "{}" appears more than once)", name,
                       relation.GetName());
  }
  return {};
}

}  // namespace snapshard
