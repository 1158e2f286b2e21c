#include "migrate/distribution_advice.h"

#include <re2/re2.h>

#include <algorithm>
#include <cstdlib>

#include "migrate/tables.h"
#include "sql/parser/parser.h"

namespace snapshard::migrate {
namespace {

// A referenced table is replicated if it is this small, this much smaller than a table that
// references it, and has had fewer updates and deletions than it has rows.
constexpr int64_t kMaxReplicatedRowCount = 1000;
constexpr int64_t kMinSizeRatio = 100;
// A column is not proposed if one of its values is in this share of the rows.
constexpr double kMaxValueFrequency = 0.05;

// The statistics of a partitioned table are the sums over its partitions.
constexpr std::string_view kTableQuery = R"(
    SELECT {0}, c.relname, sum(greatest(p.reltuples, s.n_live_tup))::bigint, sum(s.n_tup_upd + s.n_tup_del)
    FROM pg_namespace n, pg_class c
    LEFT JOIN pg_class p ON p.relkind = 'r' AND coalesce(pg_partition_root(p.oid), p.oid::regclass) = c.oid
    LEFT JOIN pg_stat_all_tables s ON s.relid = p.oid
    WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND {1} GROUP BY 1, 2)";

// The columns without NULL that lead an index, belong to the primary key, or are a foreign key.
constexpr std::string_view kColumnQuery = R"(
    SELECT * FROM (
        SELECT {0}, attname,
            EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indkey[0] = attnum) AS leads_key,
            (SELECT min(indnkeyatts) FROM pg_index
             WHERE indrelid = c.oid AND indisprimary AND attnum = ANY (indkey)) AS key_size,
            EXISTS (SELECT FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_am m ON m.oid = i.relam
                    WHERE indrelid = c.oid AND indkey[0] = attnum AND amname = 'btree') AS leads_index,
            (SELECT min(confrelid::regclass::text) FROM pg_constraint
             WHERE conrelid = c.oid AND contype = 'f' AND conparentid = 0 AND conkey = ARRAY[attnum]) AS parent,
            (SELECT max(most_common_freqs[1]) FROM pg_stats s
             WHERE (schemaname, tablename, s.attname) = (n.nspname, c.relname, a.attname)),
            attnotnull, attnum
        FROM pg_namespace n, pg_class c JOIN pg_attribute a ON attrelid = c.oid AND attnum > 0
        WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND NOT attisdropped AND {1}) AS columns
    WHERE key_size IS NOT NULL OR leads_index OR parent IS NOT NULL ORDER BY attnum)";

struct Candidate {
  std::string name;
  bool leads_primary_key = false;
  int64_t primary_key_size = 0;  // 0 unless the column belongs to it.
  bool leads_index = false;
  std::string referenced_table_name;
  double max_value_frequency = 0;
  bool is_not_null = false;
  int64_t call_count = 0;  // Of the statements that compare it with one value.
};

struct TableProfile {
  std::string unqualified_name;
  int64_t row_count = 0;
  int64_t change_count = 0;                // Updates and deletions.
  int64_t max_referencing_row_count = -1;  // Negative if no table references it.
  std::vector<Candidate> candidates;

  bool IsReplicated() const {
    return row_count <= kMaxReplicatedRowCount && change_count <= row_count &&
           max_referencing_row_count >= kMinSizeRatio * std::max<int64_t>(row_count, 1);
  }
};

using Profiles = std::map<std::string, TableProfile>;

Result<Profiles> ReadProfiles(Connection& source) {
  Profiles profiles;
  ASSIGN_OR_RETURN(const Rows tables,
                   source.ReadRows(fmt::format(kTableQuery, kRelationName, kIsUserRelation)));
  for (const auto& row : tables)
    profiles[row[0]] = {row[1], ParseInteger(row[2]), ParseInteger(row[3])};
  ASSIGN_OR_RETURN(const Rows columns,
                   source.ReadRows(fmt::format(kColumnQuery, kRelationName, kIsUserRelation)));
  for (const auto& row : columns) {
    TableProfile& table = profiles[row[0]];
    table.candidates.push_back({row[1], row[2] == "t", ParseInteger(row[3]), row[4] == "t", row[5],
                                std::strtod(row[6].c_str(), nullptr), row[7] == "t"});
    if (const auto parent = profiles.find(row[5]); parent != profiles.end()) {
      int64_t& count = parent->second.max_referencing_row_count;
      count = std::max(count, table.row_count);
    }
  }
  return profiles;
}

// Each row has a statement's text and its number of calls.
Result<Rows> ReadStatements(Connection& source) {
  ASSIGN_OR_RETURN(const std::string schema_name,
                   source.ReadValue("SELECT extnamespace::regnamespace FROM pg_extension WHERE "
                                    "extname = 'pg_stat_statements'"));
  if (schema_name.empty()) return Rows();
  Result<Rows> rows = source.ReadRows(fmt::format(
      "SELECT query, sum(calls) FROM {}.pg_stat_statements JOIN pg_database d ON d.oid = dbid "
      "WHERE datname = current_database() GROUP BY 1 ORDER BY 2 DESC LIMIT 1000",
      schema_name));
  // The server has not loaded the extension's library.
  if (rows.GetStatus().HasCode(sql_state::kObjectNotInPrerequisiteState)) return Rows();
  return rows;
}

// The texts are only searched, since a wrong count can do no more than change a proposal.
void CountCalls(const Rows& statements, const std::string& name, TableProfile& table,
                std::vector<std::string>& notes) {
  const RE2 table_pattern(fmt::format(R"((?i)\b(from|join|update)\s+(\S+\.)?"?{}\b)",
                                      RE2::QuoteMeta(table.unqualified_name)));
  const RE2 increment_pattern(fmt::format(
      R"re((?is)\bupdate\s+(?:\S+\.)?"?{}\b.*?\s"?(\w+)"?\s*=\s*(?:\S+\.)?"?(\w+)"?\s*[-+]\s*\$)re",
      RE2::QuoteMeta(table.unqualified_name)));
  std::map<std::string, int64_t> increment_counts;
  for (const auto& row : statements) {
    if (!RE2::PartialMatch(row[0], table_pattern)) continue;
    for (Candidate& candidate : table.candidates) {
      const RE2 pattern(
          fmt::format(R"((?is)\bwhere\b.*\b{}"?\s*=\s*\$)", RE2::QuoteMeta(candidate.name)));
      if (RE2::PartialMatch(row[0], pattern)) candidate.call_count += ParseInteger(row[1]);
    }
    std::string assigned_name;
    std::string read_name;
    if (RE2::PartialMatch(row[0], increment_pattern, &assigned_name, &read_name) &&
        assigned_name == read_name)
      increment_counts[assigned_name] += ParseInteger(row[1]);
  }
  for (const auto& [column_name, call_count] : increment_counts) {
    notes.push_back(
        fmt::format("hot column: {} calls have added to {}.{}, in {} rows. If a few rows get most "
                    "of them, see hot-accounts.md",
                    call_count, name, column_name, table.row_count));
  }
}

std::optional<Plan::Distribution> ChooseDistribution(const Profiles& profiles,
                                                     const TableProfile& table) {
  if (table.IsReplicated())
    return Plan::Distribution{
        "REPLICATION",
        fmt::format("it has {} rows that rarely change, and a larger table references it",
                    table.row_count)};
  const auto get_parent_row_count = [&](const Candidate& candidate) -> int64_t {
    const auto parent = profiles.find(candidate.referenced_table_name);
    return parent == profiles.end() || &parent->second == &table || parent->second.IsReplicated()
               ? -1
               : parent->second.row_count;
  };
  // A foreign key replaces the primary key only if no table is joined on that.
  const auto follows_parent = [&](const Candidate& candidate) {
    return get_parent_row_count(candidate) >= 0 && candidate.leads_index &&
           table.max_referencing_row_count < 0;
  };
  const auto get_rank = [&](const Candidate& candidate) {
    const bool is_even =
        candidate.is_not_null &&
        (candidate.max_value_frequency < kMaxValueFrequency || candidate.primary_key_size == 1);
    return std::tuple(is_even, candidate.call_count,
                      follows_parent(candidate) ? get_parent_row_count(candidate) : -1,
                      candidate.leads_primary_key, candidate.primary_key_size > 0);
  };
  const auto best = std::ranges::max_element(table.candidates, {}, get_rank);
  if (best == table.candidates.end() || !best->is_not_null) return std::nullopt;
  std::string reason = best->primary_key_size > 0 ? "it belongs to the primary key"
                                                  : "it leads an index or is a foreign key";
  if (follows_parent(*best)) reason = "it references " + best->referenced_table_name;
  if (best->call_count > 0)
    reason = fmt::format("{} calls have selected rows by it", best->call_count);
  return Plan::Distribution{fmt::format("HASH ({})", sql::QuoteIdentifier(best->name)), reason};
}

}  // namespace

Result<DistributionAdvice> ProposeDistributions(Connection& source) {
  ASSIGN_OR_RETURN(Profiles profiles, ReadProfiles(source));
  ASSIGN_OR_RETURN(const Rows statements, ReadStatements(source));
  DistributionAdvice advice;
  if (statements.empty())
    advice.notes.emplace_back(
        "the source has no pg_stat_statements, so the distributions follow only from keys and "
        "sizes");
  for (auto& [name, table] : profiles) {
    CountCalls(statements, name, table, advice.notes);
    if (auto distribution = ChooseDistribution(profiles, table))
      advice.distributions[name] = *std::move(distribution);
    for (const Candidate& candidate : table.candidates) {
      const auto parent = profiles.find(candidate.referenced_table_name);
      if (parent == profiles.end() || parent->second.IsReplicated() ||
          candidate.max_value_frequency < kMaxValueFrequency ||
          table.row_count <= kMaxReplicatedRowCount)
        continue;
      advice.notes.push_back(fmt::format("hot column: one value of {}.{} is in {:.0f}% of the rows",
                                         name, candidate.name,
                                         100 * candidate.max_value_frequency));
    }
  }
  return advice;
}

}  // namespace snapshard::migrate
