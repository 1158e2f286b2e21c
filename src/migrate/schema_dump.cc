#include "migrate/schema_dump.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

extern "C" {
#include <pg_query.h>
}

#include <array>
#include <cstring>

#include "files/file_descriptor.h"
#include "sql/parser/parser.h"

namespace snapshard::migrate {
namespace {

// `roles` has the new roles, and {1} is the target's database. The stored text of search_path is
// already a quoted list. The server's own defaults precede the stored settings, which override
// them.
constexpr std::string_view kRoleQuery = R"(
    WITH roles AS ({0}),
    source AS (SELECT oid, datacl FROM pg_database WHERE datname = current_database())
    SELECT text FROM (
        SELECT 1, format('CREATE ROLE %I', rolname) FROM roles
        UNION ALL SELECT 2, format('ALTER ROLE %I %s', rolname, attribute)
        FROM roles, LATERAL (VALUES
            (rolcanlogin, 'LOGIN'), (rolsuper, 'SUPERUSER'), (NOT rolinherit, 'NOINHERIT'),
            (rolcreatedb AND NOT rolsuper, 'CREATEDB'), (rolcreaterole AND NOT rolsuper, 'CREATEROLE'),
            (rolreplication AND NOT rolsuper, 'REPLICATION'), (rolbypassrls AND NOT rolsuper, 'BYPASSRLS'),
            (rolconnlimit >= 0, 'CONNECTION LIMIT ' || rolconnlimit),
            (rolvaliduntil < 'infinity', format('VALID UNTIL %L', rolvaliduntil))) AS a (is_set, attribute)
        WHERE is_set
        UNION ALL SELECT 3, format('GRANT %s TO %I%s', roleid::regrole, rolname,
                                   CASE WHEN admin_option THEN ' WITH ADMIN OPTION' END)
        FROM pg_auth_members JOIN roles ON roles.oid = member
        UNION ALL SELECT 4, format('ALTER DATABASE %I SET %s = %L', {1}, name, coalesce(
            (SELECT setting FROM pg_file_settings f WHERE lower(f.name) = lower(s.name) AND applied),
            CASE WHEN s.source = 'command line' THEN reset_val ELSE boot_val END))
        FROM pg_settings s WHERE name IN ('default_transaction_isolation', 'TimeZone')
        UNION ALL SELECT 5 + (setdatabase <> 0)::int, format('%s SET %s = %s',
            CASE WHEN setrole = 0 THEN format('ALTER DATABASE %I', {1})
                 WHEN setdatabase = 0 THEN format('ALTER ROLE %s', setrole::regrole)
                 ELSE format('ALTER ROLE %s IN DATABASE %I', setrole::regrole, {1}) END,
            name, CASE WHEN name = 'search_path' AND value <> '""' THEN value ELSE quote_literal(value) END)
        FROM source, pg_db_role_setting, unnest(setconfig) AS item,
             split_part(item, '=', 1) AS name, substr(item, strpos(item, '=') + 1) AS value
        WHERE setdatabase = source.oid
           OR (setdatabase = 0 AND (setrole = 0 OR setrole IN (SELECT oid FROM roles)))
        UNION ALL SELECT 7, format('REVOKE CONNECT, TEMPORARY ON DATABASE %I FROM PUBLIC', {1})
        FROM source WHERE datacl IS NOT NULL
        UNION ALL SELECT 8, format('GRANT %s ON DATABASE %I TO %s', privilege_type, {1},
                                   CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM source, aclexplode(datacl) WHERE privilege_type <> 'CREATE'
    ) AS statements (pass, text) ORDER BY pass, text)";

// Returns a query for the rows of pg_authid that the target lacks.
Result<std::string> MakeNewRoleQuery(Connection& target) {
  ASSIGN_OR_RETURN(const Rows rows, target.ReadRows("SELECT rolname FROM pg_roles"));
  std::vector<std::string> names;
  names.reserve(rows.size());
  for (const auto& row : rows) names.push_back(QuoteLiteral(row[0]));
  return fmt::format("SELECT * FROM pg_authid WHERE rolname !~ '^pg_' AND rolname NOT IN ({})",
                     fmt::join(names, ", "));
}

// Returns the standard output of a program in PATH, which shares the standard error.
Result<std::string> RunProgram(std::vector<std::string> arguments) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0)
    return MakeError(sql_state::kSystemError, "cannot create a pipe: {}", std::strerror(errno));
  const FileDescriptor input(descriptors[0]);
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, descriptors[1], STDOUT_FILENO);
  pid_t pid = 0;
  const int error_number =
      posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(descriptors[1]);
  if (error_number != 0)
    return MakeError(sql_state::kSystemError, "cannot run {}: {}", arguments[0],
                     std::strerror(error_number));
  std::string output;
  std::array<char, 65536> buffer{};
  ssize_t size = 0;
  while ((size = read(descriptors[0], buffer.data(), buffer.size())) > 0)
    output.append(buffer.data(), size);
  int wait_status = 0;
  if (size < 0 || waitpid(pid, &wait_status, 0) != pid || wait_status != 0)
    return MakeError(sql_state::kSystemError, "{} has failed", arguments[0]);
  return output;
}

// Turns the two psql commands that enclose the output of pg_dump into comments.
void RemoveRestrictCommands(std::string& script) {
  for (const size_t offset : {script.find("\n\\restrict "), script.rfind("\n\\unrestrict ")}) {
    if (offset != std::string::npos) script.replace(offset + 1, 2, "--");
  }
}

std::string_view RemoveLeadingComments(std::string_view statement) {
  while (statement.starts_with("--") || statement.starts_with('\n'))
    statement.remove_prefix(std::min(statement.find('\n'), statement.size() - 1) + 1);
  return statement;
}

Result<std::vector<std::string>> SplitScript(const std::string& script) {
  const PgQuerySplitResult result = pg_query_split_with_parser(script.c_str());
  std::vector<std::string> statements;
  for (const PgQuerySplitStmt* statement : std::span(result.stmts, result.n_stmts)) {
    statements.emplace_back(RemoveLeadingComments(
        std::string_view(script).substr(statement->stmt_location, statement->stmt_len)));
  }
  const std::string message = result.error != nullptr ? result.error->message : "";
  pg_query_free_split_result(result);
  if (message.empty()) return statements;
  return MakeError(sql_state::kFeatureNotSupported,
                   "the source's schema is not in the grammar of PostgreSQL 15: {}", message);
}

}  // namespace

Result<std::vector<std::string>> DumpRoles(Migration& migration) {
  ASSIGN_OR_RETURN(const std::string role_query, MakeNewRoleQuery(migration.target));
  ASSIGN_OR_RETURN(const std::string database_name,
                   migration.target.ReadValue("SELECT current_database()"));
  ASSIGN_OR_RETURN(const Rows rows, migration.source.ReadRows(fmt::format(
                                        kRoleQuery, role_query, QuoteLiteral(database_name))));
  std::vector<std::string> statements;
  statements.reserve(rows.size());
  for (const auto& row : rows) statements.push_back(row[0]);
  return statements;
}

Result<std::string> DumpPasswords(Migration& migration) {
  ASSIGN_OR_RETURN(const std::string role_query, MakeNewRoleQuery(migration.target));
  ASSIGN_OR_RETURN(
      const Rows rows,
      migration.source.ReadRows(fmt::format(
          "SELECT rolname, rolpassword FROM ({}) AS roles WHERE rolpassword LIKE 'SCRAM-SHA-256$%'",
          role_query)));
  std::string script;
  for (const auto& row : rows) {
    const auto entry =
        migration.plan.unsupported_statements.find("CREATE ROLE " + sql::QuoteIdentifier(row[0]));
    if (entry == migration.plan.unsupported_statements.end())
      script += fmt::format("ALTER ROLE {} PASSWORD {};", QuoteName(row[0]), QuoteLiteral(row[1]));
  }
  return script;
}

Result<std::vector<std::string>> DumpDefinitions(Migration& migration) {
  Result<std::string> script =
      RunProgram({"pg_dump", "--schema-only", "--no-password", "--encoding=UTF8",
                  "--exclude-schema=snapshard_migration", "--no-publications", "--no-subscriptions",
                  "--no-tablespaces", "--dbname=" + migration.plan.source_url});
  // The source's error is transient if it has stopped.
  if (!script.IsOk()) RETURN_IF_ERROR(migration.source.Execute("SELECT"));
  RETURN_IF_ERROR(script.GetStatus());
  RemoveRestrictCommands(*script);
  ASSIGN_OR_RETURN(std::vector<std::string> statements, SplitScript(*script));
  std::erase_if(statements, [](const std::string& statement) {
    return statement.starts_with("SET ") ||
           statement.starts_with("SELECT pg_catalog.set_config(") ||
           statement.starts_with("CREATE EVENT TRIGGER snapshard_migration_") ||
           statement.starts_with("ALTER EVENT TRIGGER snapshard_migration_");
  });
  // The dump has each view after those that it reads.
  ASSIGN_OR_RETURN(
      const Rows views,
      migration.source.ReadRows(fmt::format(
          "SELECT {} FROM pg_class c, pg_namespace n WHERE relkind = 'm' AND relispopulated AND {}",
          kRelationName, kIsUserRelation)));
  for (size_t index = 0, count = statements.size(); index < count; ++index) {
    for (const auto& row : views) {
      const std::string prefix = "CREATE MATERIALIZED VIEW " + row[0];
      if (statements[index].starts_with(prefix + " ") ||
          statements[index].starts_with(prefix + "\n"))
        statements.push_back("REFRESH MATERIALIZED VIEW " + row[0]);
    }
  }
  return statements;
}

}  // namespace snapshard::migrate
