#include <fmt/ranges.h>

#include <filesystem>

#include "migrate/commands.h"
#include "migrate/distribution_advice.h"
#include "migrate/schema.h"
#include "migrate/source_objects.h"
#include "sql/catalog/stored_settings.h"

namespace snapshard::migrate {
namespace {

constexpr std::string_view kNoteQuery = R"(
    SELECT format('the source sorts text by the locale %s, and Snapshard sorts it by code point', datcollate)
    FROM pg_database WHERE datname = current_database() AND datcollate !~ '^(C|POSIX)(\.|$)'
    UNION ALL SELECT format('role %I has an MD5 password, which is not copied: set a new one on the target', rolname)
    FROM pg_authid WHERE rolpassword LIKE 'md5%'
    UNION ALL SELECT format('the publication %I is not copied', pubname) FROM pg_publication
    WHERE pubname NOT LIKE 'snapshard_migration%'
    UNION ALL SELECT 'of the grants on the database, only CONNECT and TEMPORARY are copied'
    FROM pg_database WHERE datname = current_database() AND datacl IS NOT NULL
    UNION ALL SELECT format('materialized view %s is refreshed once, after the copy', {})
    FROM pg_class c, pg_namespace n WHERE relkind = 'm' AND {})";

// The channel binding authenticates the target, so the source's server needs no certificate file.
Result<std::string> MakeReverseConnectionString(Migration& migration) {
  ASSIGN_OR_RETURN(
      const std::string database_id,
      migration.target.ReadValue("SELECT oid FROM pg_database WHERE datname = current_database()"));
  if (ParseInteger(database_id) != sql::kDatabaseId) return "";
  std::vector<std::string> hosts;
  std::vector<std::string> ports;
  for (const std::string& url : migration.plan.target_urls) {
    ASSIGN_OR_RETURN(auto parameters, ParseConnectionString(url));
    hosts.push_back(parameters["host"]);
    ports.push_back(parameters.contains("port") ? parameters["port"] : "5432");
  }
  ASSIGN_OR_RETURN(const std::string database_name,
                   migration.target.ReadValue(
                       R"(SELECT replace(replace(current_database(), '\', '\\'), '''', '\'''))"));
  return fmt::format(
      "host='{}' port='{}' dbname='{}' sslmode=require channel_binding=require connect_timeout=10",
      fmt::join(hosts, ","), fmt::join(ports, ","), database_name);
}

Result<std::vector<std::string>> ListNotes(Connection& source) {
  std::vector<std::string> notes;
  ASSIGN_OR_RETURN(const Rows rows,
                   source.ReadRows(fmt::format(kNoteQuery, kRelationName, kIsUserRelation)));
  notes.reserve(rows.size());
  for (const auto& row : rows) notes.push_back(row[0]);
  ASSIGN_OR_RETURN(const std::vector<Table> tables, ListSourceTables(source));
  for (const Table& table : tables) {
    if (table.needs_full_identity)
      notes.push_back(
          fmt::format("`run` sets REPLICA IDENTITY FULL for table {} on the source", table.name));
    if (table.key_indexes.empty() && !table.is_partitioned)
      notes.push_back(fmt::format(
          "table {} has no key, so the streams scan it for updates and deletions", table.name));
  }
  return notes;
}

// Sets `has_new_targets` if the options replace those of the file.
Result<Plan> LoadPlan(const Options& options, bool& has_new_targets) {
  Plan plan;
  if (std::error_code error; std::filesystem::exists(options.plan_file, error)) {
    ASSIGN_OR_RETURN(plan, ReadPlan(options.plan_file));
  }
  if (!options.source_url.empty()) plan.source_url = options.source_url;
  has_new_targets = !options.target_urls.empty() && options.target_urls != plan.target_urls;
  if (has_new_targets) plan.target_urls = options.target_urls;
  RETURN_IF_ERROR(CheckConnectionStrings(plan));
  return plan;
}

}  // namespace

Status Assess(const Options& options) {
  bool has_new_targets = false;
  ASSIGN_OR_RETURN(Plan initial_plan, LoadPlan(options, has_new_targets));
  ASSIGN_OR_RETURN(Migration migration, Migration::Open(std::move(initial_plan), 1));
  Plan& plan = migration.plan;
  RETURN_IF_ERROR(migration.IsSourcePrepared().GetStatus());
  if (has_new_targets) {
    ASSIGN_OR_RETURN(plan.reverse_connection_string, MakeReverseConnectionString(migration));
  }
  ASSIGN_OR_RETURN(DistributionAdvice advice, ProposeDistributions(migration.source));
  plan.distributions.merge(advice.distributions);  // The user's choices stay.
  ASSIGN_OR_RETURN(std::vector<std::string> notes, ListNotes(migration.source));
  if (plan.reverse_connection_string.empty())
    notes.emplace_back(
        "there will be no stream back, which needs reverse_connection and the cluster's first "
        "database");
  notes.insert(notes.end(), advice.notes.begin(), advice.notes.end());
  ASSIGN_OR_RETURN(const std::vector<std::string> problems, ListSourceProblems(migration.source));
  ASSIGN_OR_RETURN(const std::vector<std::string> errors, TrySchema(migration));
  RETURN_IF_ERROR(WritePlan(plan, options.plan_file));
  for (const auto& [name, distribution] : plan.distributions)
    fmt::print("table {}: DISTRIBUTE BY {}\n", name, distribution.clause);
  for (const std::string& note : notes) fmt::print("note: {}\n", note);
  for (const std::string& problem : problems) fmt::print("change on the source: {}\n", problem);
  for (const std::string& error : errors) fmt::print("unsupported: {}\n", error);
  if (problems.empty() && errors.empty()) {
    fmt::print("{} is ready for `snapshard migrate run`\n", options.plan_file.string());
    return {};
  }
  std::fflush(stdout);
  return MakeError(sql_state::kFeatureNotSupported,
                   "problems: {}. Change the source, or give each unsupported statement a "
                   "replacement in {}, and run `assess` again",
                   problems.size() + errors.size(), options.plan_file.string());
}

}  // namespace snapshard::migrate
