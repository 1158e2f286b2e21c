#include "coordinator/session/views/system_views.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "coordinator/session/state/variable_access.h"
#include "coordinator/session/views/access_views.h"
#include "coordinator/session/views/operator_views.h"
#include "coordinator/session/views/session_waits.h"
#include "coordinator/session/views/slot_views.h"
#include "coordinator/session/views/statement_views.h"
#include "net/address.h"
#include "sql/catalog/virtual_table.h"

namespace snapshard {
namespace {

using sql::TypeId;
using sql::Value;
using Rows = std::vector<sql::Row>;

// A session with the catalog that it had at the start of an execution.
class PinnedCatalogHost final : public sql::SystemCatalogHost {
 public:
  PinnedCatalogHost(SessionState& session, const sql::Catalog& catalog)
      : session_(session), catalog_(catalog) {}

  const sql::Catalog& GetCatalog() override { return catalog_; }
  const sql::AccessContext& GetAccessContext() override { return session_.GetAccessContext(); }
  sql::SequenceState& GetSequenceState() override { return session_.GetSequenceState(); }
  bool IsReadOnly() override { return session_.IsReadOnly(); }
  std::string_view GetAdministratorName() override { return session_.GetAdministratorName(); }

 private:
  SessionState& session_;
  const sql::Catalog& catalog_;
};

template <typename Integer>
Value MakeNullableInteger(std::optional<Integer> value) {
  return value ? Value::FromInteger(static_cast<int64_t>(*value)) : Value();
}

Task<Result<SessionReply>> ListSessions(SessionState& session) {
  CO_ASSIGN_OR_RETURN(SessionReply reply,
                      co_await QueryAllCoordinators(session, SessionRequest::Kind::kList,
                                                    "its sessions are missing"));
  std::ranges::sort(reply.sessions, {}, &SessionActivity::process_id);
  co_return reply;
}

// Returns NULL if the session's catalog lacks that database.
Value FindDatabaseId(SessionState& session, std::string_view name) {
  if (name == session.host.GetOptions().database_name) return Value::FromInteger(sql::kDatabaseId);
  for (const sql::DatabaseDefinition* database : sql::ListDatabases(session.GetCatalog())) {
    if (database->name == name) return Value::FromInteger(database->id);
  }
  return {};
}

Task<Result<Rows>> ReadActivity(SessionState& session) {
  CO_ASSIGN_OR_RETURN(const SessionReply reply, co_await ListSessions(session));
  CO_ASSIGN_OR_RETURN(auto waits, co_await CollectWaits(session, reply.sessions));
  Rows rows;
  for (const SessionActivity& activity : reply.sessions) {
    const bool is_idle = activity.state.starts_with("idle");
    const std::string_view lock_event =
        activity.state == "active" ? waits[activity.process_id].event : "";
    const NodeId coordinator{
        .role = NodeRole::kCoordinator,
        .index = SessionAddress::FromProcessId(activity.process_id).coordinator_index};
    const Result<Address> client = Address::Parse(activity.client_address);
    rows.push_back({Value::FromString(activity.database), Value::FromInteger(activity.process_id),
                    Value::FromString(activity.user), Value::FromString(activity.application_name),
                    client.IsOk() ? Value::FromString(client->host) : Value(),
                    client.IsOk() ? Value::FromInteger(client->port) : Value(),
                    MakeNullableInteger(activity.session_start),
                    MakeNullableInteger(activity.transaction_start),
                    MakeNullableInteger(activity.query_start),
                    MakeNullableInteger(activity.state_change), MakeNullableText(activity.state),
                    MakeNullableInteger(activity.transaction_id),
                    MakeNullableInteger(activity.xmin), Value::FromString(activity.query),
                    MakeNullableText(activity.state.empty() ? "" : "client backend"),
                    Value::FromString(coordinator.GetName()),
                    MakeNullableText(is_idle              ? "Client"
                                     : lock_event.empty() ? ""
                                                          : "Lock"),
                    MakeNullableText(is_idle ? "ClientRead" : lock_event),
                    FindDatabaseId(session, activity.database)});
  }
  co_return rows;
}

Task<Result<Rows>> ReadLocks(SessionState& session) {
  constexpr std::string_view kModeNames[] = {
      "AccessShareLock", "RowShareLock",          "RowExclusiveLock", "ShareUpdateExclusiveLock",
      "ShareLock",       "ShareRowExclusiveLock", "ExclusiveLock",    "AccessExclusiveLock"};
  CO_ASSIGN_OR_RETURN(const SessionReply reply, co_await ListSessions(session));
  Rows rows;
  for (const SessionActivity& activity : reply.sessions) {
    for (const auto& [key, mode, is_granted] : activity.locks) {
      const bool is_table = key.kind == GlobalLockKey::Kind::kTable;
      const auto make_key_part = [&](uint32_t part) {
        return is_table ? Value() : Value::FromInteger(part);
      };
      std::string_view mode_name = kModeNames[static_cast<size_t>(mode) % std::size(kModeNames)];
      if (!is_table)
        mode_name = mode == GlobalLockMode::kAccessShare ? "ShareLock" : "ExclusiveLock";
      rows.push_back({Value::FromString(is_table ? "relation" : "advisory"),
                      is_table ? Value::FromInteger(static_cast<int64_t>(key.value)) : Value(),
                      make_key_part(key.value >> 32), make_key_part(key.value),
                      make_key_part(key.kind == GlobalLockKey::Kind::kAdvisoryPair ? 2 : 1),
                      Value::FromInteger(activity.process_id), Value::FromString(mode_name),
                      Value::FromBool(is_granted), FindDatabaseId(session, activity.database)});
    }
  }
  co_return rows;
}

// A setting is shown with its unit, so its type is that of its text.
std::string_view GetSettingType(std::string_view name, std::string_view text) {
  const auto get_type = [](std::string_view value) -> std::string_view {
    int64_t number = 0;
    if (value == "on" || value == "off") return "bool";
    return absl::SimpleAtoi({value.data(), value.size()}, &number) ? "integer" : "string";
  };
  const VariableDefinition* definition = FindVariableDefinition(name);
  return definition == nullptr || get_type(definition->default_text) == get_type(text)
             ? get_type(text)
             : "string";
}

Task<Result<Rows>> ReadSettings(SessionState& session) {
  Rows rows;
  for (const auto& [name, text] : ListVariables(session)) {
    rows.push_back({Value::FromString(name), Value::FromString(text), Value(),
                    Value::FromString(""), Value::FromString(GetSettingType(name, text))});
  }
  co_return rows;
}

Task<Result<Rows>> ReadCursors(SessionState& session) {
  Rows rows;
  for (const auto& [name, portal] : session.portals.GetNamedPortals())
    rows.push_back({Value::FromString(name), Value::FromBool(portal->is_with_hold)});
  co_return rows;
}

std::vector<SystemView> DefineSystemViews() {
  std::vector<SystemView> views = {
      {12200,
       "pg_stat_activity",
       {{"datname", TypeId::kName},
        {"pid", TypeId::kInt4},
        {"usename", TypeId::kName},
        {"application_name", TypeId::kText},
        {"client_addr", TypeId::kText},
        {"client_port", TypeId::kInt4},
        {"backend_start", TypeId::kTimestampTz},
        {"xact_start", TypeId::kTimestampTz},
        {"query_start", TypeId::kTimestampTz},
        {"state_change", TypeId::kTimestampTz},
        {"state", TypeId::kText},
        {"backend_xid", TypeId::kXid8},
        {"backend_xmin", TypeId::kXid8},
        {"query", TypeId::kText},
        {"backend_type", TypeId::kText},
        {"coordinator", TypeId::kText},
        {"wait_event_type", TypeId::kText},
        {"wait_event", TypeId::kText},
        {"datid", TypeId::kOid}},
       ReadActivity},
      {12290,
       "pg_locks",
       {{"locktype", TypeId::kText},
        {"relation", TypeId::kOid},
        {"classid", TypeId::kOid},
        {"objid", TypeId::kOid},
        {"objsubid", TypeId::kInt2},
        {"pid", TypeId::kInt4},
        {"mode", TypeId::kText},
        {"granted", TypeId::kBool},
        {"database", TypeId::kOid}},
       ReadLocks},
      {12201,
       "pg_settings",
       {{"name", TypeId::kText},
        {"setting", TypeId::kText},
        {"unit", TypeId::kText},
        {"short_desc", TypeId::kText},
        {"vartype", TypeId::kText}},
       ReadSettings},
      {12291, "pg_cursors", {{"name", TypeId::kText}, {"is_holdable", TypeId::kBool}}, ReadCursors},
  };
  views.push_back(DefineStatementView());
  views.push_back(DefineSlotView());
  views.push_back(DefineTableAccessView());
  views.push_back(DefineIndexAccessView());
  std::ranges::move(DefineOperatorViews(), std::back_inserter(views));
  return views;
}

const std::vector<SystemView>& GetSystemViews() {
  static const std::vector<SystemView> kViews = DefineSystemViews();
  return kViews;
}

}  // namespace

void RegisterSystemViews() {
  std::vector<sql::VirtualTable> tables;
  for (const SystemView& view : GetSystemViews()) {
    tables.push_back({{.id = view.id,
                       .schema_id = sql::kSystemSchemaId,
                       .name = view.name,
                       .grants = {{std::string(sql::kPublicRole), sql::kSelectPrivilege}}},
                      view.columns});
  }
  sql::RegisterVirtualTables(std::move(tables));
  sql::RegisterSystemCatalog();
}

Task<Result<Rows>> ReadSystemView(SessionState& session,
                                  std::shared_ptr<const sql::Catalog> catalog,
                                  std::string_view name) {
  const auto view = std::ranges::find(GetSystemViews(), name, &SystemView::name);
  if (view != GetSystemViews().end()) co_return co_await view->read_rows(session);
  PinnedCatalogHost host(session, *catalog);
  co_return sql::ReadSystemTable(host, session.GetSettings(), name);
}

}  // namespace snapshard
