#include "coordinator/session/state/audit_records.h"

#include "coordinator/session/host/audit_log.h"
#include "sql/catalog/audited_tables.h"
#include "sql/dump/schema_dump.h"
#include "sql/parser/sql_scanner.h"
#include "sql/types/text.h"

namespace snapshard {
namespace {

namespace ast = sql::ast;

constexpr size_t kMaxStatementSize = size_t{64} << 10;

bool IsEnabled(const SessionState& session, AuditEvent event) {
  const AuditLog* log = session.host.GetOptions().audit_log;
  return log != nullptr && log->IsEnabled(event);
}

SqlState GetSqlState(const Status& outcome) {
  return outcome.IsOk() ? sql_state::kSuccessfulCompletion : outcome.GetError().code;
}

void WriteSessionRecord(SessionState& session, AuditEvent event, std::vector<AuditField> fields) {
  const SessionIdentity& identity = session.identity;
  fields.insert(fields.begin(), {{"pid", identity.process_id},
                                 {"client", identity.client_address},
                                 {"user", identity.user},
                                 {"database", identity.database}});
  session.host.GetOptions().audit_log->WriteRecord(event, session.host.GetLoop().GetWallTime(),
                                                   fields);
}

void WriteStatementRecord(SessionState& session, AuditEvent event, std::string_view text,
                          std::vector<AuditField> fields) {
  fields.push_back({"role", session.GetAccessContext().role});
  std::string routine_name;
  if (session.block.HasSnapshot()) {
    fields.push_back(
        {"transaction_id", static_cast<int64_t>(session.block.GetTransaction().GetId())});
    const sql::Catalog& catalog = session.GetCatalog();
    if (const auto* routine =
            session.running_routine_ids.empty()
                ? nullptr
                : catalog.Find<sql::RoutineDefinition>(session.running_routine_ids.back()))
      routine_name = sql::FormatQualifiedName(catalog, *routine);
  }
  fields.push_back({"routine", routine_name});
  // White space and comments are removed first, so that they cannot displace the statement.
  const std::string statement = NormalizeStatementText(text);
  fields.push_back({"statement", sql::TruncateUtf8(statement, kMaxStatementSize)});
  if (statement.size() > kMaxStatementSize)
    fields.push_back({"statement_size", std::ssize(statement)});
  WriteSessionRecord(session, event, std::move(fields));
}

std::string_view GetOwnText(const ParsedStatement& statement) {
  return std::string_view(*statement.GetText())
      .substr(statement.GetNode().text_offset, statement.GetNode().text_size);
}

AuditEvent ClassifyDdl(const ast::Ddl* ddl) {
  if (ddl == nullptr) return AuditEvent::kDdl;
  if (const auto* block = std::get_if<ast::DoBlock>(&ddl->node))
    return ClassifyDdl(block->statement.get());
  const bool changes_access = ddl->command_tag.ends_with(" ROLE") ||
                              std::holds_alternative<ast::GrantPrivileges>(ddl->node) ||
                              std::holds_alternative<ast::GrantExecution>(ddl->node);
  return changes_access ? AuditEvent::kRole : AuditEvent::kDdl;
}

void WriteAccessRecords(SessionState& session, std::string_view text, const sql::Catalog& catalog,
                        const TableAccessSet& accesses) {
  std::shared_ptr<const sql::Catalog> committed;
  if (catalog.HasUncommittedChange() && !accesses.GetAccesses().empty()) {
    TransactionBlock& block = session.block;
    // The transaction has already decoded this image.
    auto result = block.GetCatalogCache().ComputeCatalog(*block.GetTransaction().GetCatalog());
    if (result.IsOk()) committed = *std::move(result);
  }
  for (const auto& [table, is_write] :
       sql::ListAuditedAccesses(catalog, accesses, committed.get())) {
    const AuditEvent event = is_write ? AuditEvent::kWrite : AuditEvent::kRead;
    if (!IsEnabled(session, event)) continue;
    WriteStatementRecord(session, event, text,
                         {{"table", sql::FormatQualifiedName(catalog, *table)}});
  }
}

std::string_view GetRequestText(const SessionState& session) {
  return session.GetStatementText() ? std::string_view(*session.GetStatementText()) : "";
}

}  // namespace

void AuditLogin(SessionState& session, const Status& outcome) {
  const AuditEvent event = outcome.IsOk() ? AuditEvent::kLogin : AuditEvent::kFailedLogin;
  if (!IsEnabled(session, event)) return;
  const SqlState code = GetSqlState(outcome);
  // Any other message can quote a start-up parameter.
  const bool has_reason = code.GetText().starts_with("28") ||
                          code == sql_state::kTooManyConnections ||
                          code == sql_state::kInsufficientPrivilege;
  WriteSessionRecord(session, event,
                     {{"sqlstate", code.GetText()},
                      {"reason", has_reason ? std::string_view(outcome.GetError().message) : ""}});
}

void AuditDdl(SessionState& session, const ParsedStatement& statement, std::string_view command,
              const Status& outcome) {
  const AuditEvent event = ClassifyDdl(statement.GetNode().GetIf<ast::Ddl>());
  if (!IsEnabled(session, event)) return;
  const SqlState code = GetSqlState(outcome);
  WriteStatementRecord(session, event, GetOwnText(statement),
                       {{"command", command}, {"sqlstate", code.GetText()}});
}

void AuditTableAccesses(SessionState& session, const ParsedStatement& statement,
                        const sql::Catalog& catalog, const TableAccessSet& accesses) {
  WriteAccessRecords(session, GetOwnText(statement), catalog, accesses);
}

bool AuditStreamedTable(SessionState& session, const sql::Catalog& catalog, ObjectId table_id) {
  TableAccessSet accesses;
  accesses.Add({table_id, TableAccess::kRead});
  if (!IsEnabled(session, AuditEvent::kRead) || sql::ListAuditedAccesses(catalog, accesses).empty())
    return false;
  WriteAccessRecords(session, "START_REPLICATION", catalog, accesses);
  return true;
}

void AuditDenial(SessionState& session, const Error& error) {
  if (error.code != sql_state::kInsufficientPrivilege || !IsEnabled(session, AuditEvent::kDenied))
    return;
  // The message is omitted, because RAISE can put any value into it.
  WriteStatementRecord(session, AuditEvent::kDenied, GetRequestText(session),
                       {{"sqlstate", error.code.GetText()}});
}

}  // namespace snapshard
