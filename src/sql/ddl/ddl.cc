#include "sql/ddl/ddl.h"

#include "sql/ddl/ddl_steps.h"
#include "sql/ddl/online_build.h"

namespace snapshard::sql {

Task<Result<DdlResult>> ExecuteDdl(const ast::Ddl& statement, DdlContext context) {
  const auto* index = std::get_if<ast::CreateIndex>(&statement.node);
  if (index != nullptr && index->is_concurrent && !context.is_only_statement) {
    co_return MakeError(sql_state::kActiveSqlTransaction,
                        "CREATE INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  DdlResult result{.command_tag = statement.command_tag};
  if (context.is_only_statement && CanRunOnline(statement)) {
    CO_RETURN_IF_ERROR(co_await RunOnline(statement, context, result));
  } else {
    CO_RETURN_IF_ERROR(co_await context.run_interruptibly(
        ApplyStatement(statement, context, context.transaction, context.catalog, result)));
  }
  co_return result;
}

}  // namespace snapshard::sql
