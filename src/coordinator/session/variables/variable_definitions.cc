#include <absl/strings/match.h>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>
#include <set>

#include "coordinator/session/variables/variables.h"
#include "sql/types/identifier_list.h"
#include "sql/types/text.h"

namespace snapshard {
namespace {

using Definition = VariableDefinition;
using std::chrono::milliseconds;

struct Unit {
  std::string_view suffix;
  double factor = 1;
};

// From the largest to the smallest. A number without a suffix has the factor 1.
constexpr Unit kDurationUnits[] = {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000},
                                   {"s", 1000},       {"ms", 1},        {"us", 0.001}};
constexpr Unit kMemoryUnits[] = {
    {"TB", 1 << 30}, {"GB", 1 << 20}, {"MB", 1 << 10}, {"kB", 1}, {"B", 1.0 / 1024}};

Error MakeInvalidValueError(const Definition& definition, std::string_view text) {
  return MakeError(sql_state::kInvalidParameterValue, R"(invalid value for parameter "{}": "{}")",
                   definition.name, text);
}

Error MakeUnsupportedValueError(const Definition& definition, std::string_view text) {
  Error error = MakeError(sql_state::kFeatureNotSupported, R"({} = "{}" is not supported)",
                          definition.name, text);
  error.hint = fmt::format(R"(Use "{}".)", definition.default_text);
  return error;
}

Result<int64_t> ParseQuantity(const Definition& definition, std::string_view text,
                              std::span<const Unit> units, int64_t minimum,
                              int64_t maximum = std::numeric_limits<int32_t>::max()) {
  const std::string trimmed = boost::trim_copy(std::string(text));
  double number = 0;
  const auto [end, error] =
      std::from_chars(trimmed.data(), trimmed.data() + trimmed.size(), number);
  const std::string suffix = boost::trim_copy(std::string(end));
  const auto unit = std::ranges::find(units, suffix, &Unit::suffix);
  if (error != std::errc() || (!suffix.empty() && unit == units.end())) {
    return MakeInvalidValueError(definition, text);
  }
  number = std::rint(number * (suffix.empty() ? 1 : unit->factor));
  if (number >= minimum && number <= maximum) return static_cast<int64_t>(number);
  return MakeError(sql_state::kInvalidParameterValue,
                   R"({} is outside the valid range for parameter "{}" ({} .. {}))", text,
                   definition.name, minimum, maximum);
}

std::string FormatQuantity(int64_t quantity, std::span<const Unit> units) {
  if (quantity <= 0) return fmt::to_string(quantity);
  const auto unit = std::ranges::find_if(units, [&](const Unit& candidate) {
    return quantity % static_cast<int64_t>(candidate.factor) == 0;
  });
  return fmt::format("{}{}", quantity / static_cast<int64_t>(unit->factor), unit->suffix);
}

template <milliseconds VariableValues::* kMember, int64_t kMinimum = 0>
Result<std::string> ParseDuration(const Definition& definition, std::string_view text,
                                  VariableValues& values) {
  ASSIGN_OR_RETURN(const int64_t count, ParseQuantity(definition, text, kDurationUnits, kMinimum));
  values.*kMember = milliseconds(count);
  return FormatQuantity(count, kDurationUnits);
}

Result<std::string> ParseWorkMemory(const Definition& definition, std::string_view text,
                                    VariableValues& values) {
  ASSIGN_OR_RETURN(const int64_t kilobytes, ParseQuantity(definition, text, kMemoryUnits, 64));
  values.work_memory_bytes = kilobytes * 1024;
  return FormatQuantity(kilobytes, kMemoryUnits);
}

Result<std::string> ParseMinParallelRows(const Definition& definition, std::string_view text,
                                         VariableValues& values) {
  ASSIGN_OR_RETURN(values.min_parallel_row_count, ParseQuantity(definition, text, {}, 0));
  return fmt::to_string(values.min_parallel_row_count);
}

Result<std::string> AcceptAnyText(const Definition& /*definition*/, std::string_view text,
                                  VariableValues& /*values*/) {
  return std::string(text);
}

Result<std::string> AcceptOnlyDefault(const Definition& definition, std::string_view text,
                                      VariableValues& /*values*/) {
  if (boost::iequals(text, definition.default_text)) return std::string(definition.default_text);
  return MakeUnsupportedValueError(definition, text);
}

Result<std::string> ParseBoolean(const Definition& definition, std::string_view text,
                                 VariableValues& /*values*/) {
  ASSIGN_OR_RETURN(const bool value, ParseBooleanOption(definition.name, text));
  return value ? "on" : "off";
}

Result<std::string> ParseFixedBoolean(const Definition& definition, std::string_view text,
                                      VariableValues& values) {
  ASSIGN_OR_RETURN(const std::string canonical_text, ParseBoolean(definition, text, values));
  return AcceptOnlyDefault(definition, canonical_text, values);
}

Result<std::string> ParseDefaultReadOnly(const Definition& definition, std::string_view text,
                                         VariableValues& values) {
  ASSIGN_OR_RETURN(values.is_read_only_by_default, ParseBooleanOption(definition.name, text));
  return values.is_read_only_by_default ? "on" : "off";
}

Result<std::string> ParseDelegateCalls(const Definition& definition, std::string_view text,
                                       VariableValues& values) {
  ASSIGN_OR_RETURN(values.delegates_calls, ParseBooleanOption(definition.name, text));
  return values.delegates_calls ? "on" : "off";
}

Result<std::string> ParseDefaultIsolation(const Definition& /*definition*/, std::string_view text,
                                          VariableValues& values) {
  ASSIGN_OR_RETURN(values.default_isolation_level, ParseIsolationLevel(ToLowerCase(text)));
  return ToLowerCase(text);
}

// Printable ASCII only, because the name appears in logs and in other sessions' results.
Result<std::string> ParseApplicationName(const Definition& /*definition*/, std::string_view text,
                                         VariableValues& /*values*/) {
  std::string name(text.substr(0, 63));
  std::ranges::replace_if(name, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return name;
}

// SQL_ASCII means no conversion. Like PostgreSQL, this ignores punctuation: asyncpg sends 'utf-8'.
Result<std::string> ParseClientEncoding(const Definition& definition, std::string_view text,
                                        VariableValues& /*values*/) {
  std::string name = ToLowerCase(text);
  std::erase_if(name, [](uint8_t byte) { return std::isalnum(byte) == 0; });
  if (name == "utf8" || name == "unicode") return "UTF8";
  if (name == "sqlascii") return "SQL_ASCII";
  return MakeUnsupportedValueError(definition, text);
}

Result<std::vector<std::string>> SplitIdentifiers(const Definition& definition,
                                                  std::string_view text) {
  std::optional<std::vector<std::string>> names = sql::SplitIdentifiers(text, ',');
  if (!names) return MakeInvalidValueError(definition, text);
  std::erase(*names, "");
  return *std::move(names);
}

Result<std::string> ParseCheckAsserts(const Definition& definition, std::string_view text,
                                      VariableValues& values) {
  ASSIGN_OR_RETURN(values.checks_assertions, ParseBooleanOption(definition.name, text));
  return values.checks_assertions ? "on" : "off";
}

Result<sql::ExtraChecks> ParseExtraChecks(const Definition& definition, std::string_view text) {
  const bool has_all = boost::iequals(text, "all");
  sql::ExtraChecks checks{has_all, has_all, has_all};
  if (has_all || boost::iequals(text, "none")) return checks;
  ASSIGN_OR_RETURN(const auto names, SplitIdentifiers(definition, ToLowerCase(text)));
  for (const std::string& name : names) {
    if (name == "shadowed_variables") {
      checks.shadowed_variables = true;
    } else if (name == "strict_multi_assignment") {
      checks.strict_multi_assignment = true;
    } else if (name == "too_many_rows") {
      checks.too_many_rows = true;
    } else {
      return MakeInvalidValueError(definition, text);
    }
  }
  return checks;
}

Result<std::string> ParseExtraErrors(const Definition& definition, std::string_view text,
                                     VariableValues& values) {
  ASSIGN_OR_RETURN(values.extra_errors, ParseExtraChecks(definition, text));
  return std::string(text);
}

Result<std::string> ParseExtraWarnings(const Definition& definition, std::string_view text,
                                       VariableValues& /*values*/) {
  RETURN_IF_ERROR(ParseExtraChecks(definition, text).GetStatus());
  return std::string(text);
}

Result<std::string> ParseDefaultDeferrable(const Definition& definition, std::string_view text,
                                           VariableValues& values) {
  ASSIGN_OR_RETURN(values.is_deferrable_by_default, ParseBooleanOption(definition.name, text));
  return values.is_deferrable_by_default ? "on" : "off";
}

Result<std::string> ParseSearchPath(const Definition& definition, std::string_view text,
                                    VariableValues& values) {
  ASSIGN_OR_RETURN(values.search_path, SplitIdentifiers(definition, text));
  return std::string(text);
}

Result<std::string> ParseDateStyle(const Definition& definition, std::string_view text,
                                   VariableValues& values) {
  using enum sql::DateOrder;
  constexpr std::array kTexts = {"ISO, MDY", "ISO, DMY", "ISO, YMD"};
  ASSIGN_OR_RETURN(const auto items, SplitIdentifiers(definition, ToLowerCase(text)));
  std::set<sql::DateOrder> orders;
  for (const std::string& item : items) {
    if (item == "mdy" || item == "us" || item.starts_with("noneuro")) {
      orders.insert(kMonthFirst);
    } else if (item == "dmy" || item.starts_with("euro")) {
      orders.insert(kDayFirst);
    } else if (item == "ymd") {
      orders.insert(kYearFirst);
    } else if (item != "iso") {
      return MakeUnsupportedValueError(definition, text);
    }
  }
  if (orders.size() > 1) return MakeInvalidValueError(definition, text);
  if (!orders.empty()) values.date_order = *orders.begin();
  return kTexts[static_cast<size_t>(values.date_order)];
}

Result<std::string> ParseIntervalStyle(const Definition& definition, std::string_view text,
                                       VariableValues& values) {
  const bool is_iso = boost::iequals(text, "iso_8601");
  values.interval_style = is_iso ? sql::IntervalStyle::kIso8601 : sql::IntervalStyle::kPostgres;
  if (is_iso) return "iso_8601";
  return AcceptOnlyDefault(definition, text, values);
}

// Every positive value selects the shortest exact output.
Result<std::string> ParseExtraFloatDigits(const Definition& definition, std::string_view text,
                                          VariableValues& /*values*/) {
  ASSIGN_OR_RETURN(const int64_t digit_count, ParseQuantity(definition, text, {}, -15, 3));
  if (digit_count <= 0) return MakeUnsupportedValueError(definition, text);
  return fmt::to_string(digit_count);
}

Result<std::string> ParseTimeZone(const Definition& /*definition*/, std::string_view text,
                                  VariableValues& values) {
  ASSIGN_OR_RETURN(values.time_zone, sql::TimeZone::Load(text));
  return values.time_zone.GetName();
}

Result<std::string> ParseMessageLevel(const Definition& definition, std::string_view text,
                                      VariableValues& values) {
  std::string level = ToLowerCase(text);
  if (level == "error") {
    values.min_notice_severity = pgwire::Severity::kError;
  } else if (level == "warning") {
    values.min_notice_severity = pgwire::Severity::kWarning;
  } else if (level == "notice" || level == "info") {
    values.min_notice_severity = pgwire::Severity::kNotice;
  } else if (level == "log" || level.starts_with("debug")) {
    values.min_notice_severity = level == "log" ? pgwire::Severity::kLog : pgwire::Severity::kDebug;
  } else {
    return MakeInvalidValueError(definition, text);
  }
  return level;
}

Result<std::string> ParseReplicationRole(const Definition& definition, std::string_view text,
                                         VariableValues&) {
  std::string role = ToLowerCase(text);
  if (role == "origin" || role == "replica" || role == "local") return role;
  return MakeInvalidValueError(definition, text);
}

Result<std::string> ParseMaxQueryMemory(const Definition& definition, std::string_view text,
                                        VariableValues& values) {
  constexpr int64_t kMinKilobytes = 64 << 10;  // The merge of a spilled sort takes up to 16 MiB.
  values.max_query_memory_bytes = 0;
  if (text == "0") return std::string(text);
  ASSIGN_OR_RETURN(const int64_t kilobytes,
                   ParseQuantity(definition, text, kMemoryUnits, kMinKilobytes));
  values.max_query_memory_bytes = kilobytes * 1024;
  return FormatQuantity(kilobytes, kMemoryUnits);
}

Result<std::string> ParseMaxConcurrentTransactions(const Definition& definition,
                                                   std::string_view text, VariableValues& values) {
  ASSIGN_OR_RETURN(values.max_concurrent_transaction_count, ParseQuantity(definition, text, {}, 0));
  return fmt::to_string(values.max_concurrent_transaction_count);
}

constexpr bool kReported = true;

constexpr Definition kDefinitions[] = {
    {"application_name", "", ParseApplicationName, kReported},
    {"client_encoding", "UTF8", ParseClientEncoding, kReported},
    {"DateStyle", "ISO, MDY", ParseDateStyle, kReported},
    {"default_transaction_read_only", "off", ParseDefaultReadOnly, kReported},
    {kStandbyVariableName, "off"},
    {"integer_datetimes", "on", nullptr, kReported},
    {"IntervalStyle", "postgres", ParseIntervalStyle, kReported},
    {"is_superuser", "off", nullptr, kReported},
    {"server_encoding", "UTF8", nullptr, kReported},
    {"server_version", "15.0 (Snapshard)", nullptr, kReported},
    {"session_authorization", "", AcceptAnyText, kReported},
    {"standard_conforming_strings", "on", ParseFixedBoolean, kReported},
    {"TimeZone", "UTC", ParseTimeZone, kReported},

    {"check_function_bodies", "on", ParseBoolean},
    {"client_min_messages", "notice", ParseMessageLevel},
    {"default_transaction_deferrable", "off", ParseDefaultDeferrable},
    {"default_transaction_isolation", "repeatable read", ParseDefaultIsolation},
    {"idle_in_transaction_session_timeout", "2h",
     ParseDuration<&VariableValues::idle_in_transaction_timeout>},
    {"idle_session_timeout", "0", ParseDuration<&VariableValues::idle_session_timeout>},
    {"lock_timeout", "0", ParseDuration<&VariableValues::lock_timeout>},
    {"log_min_duration_statement", "-1",
     ParseDuration<&VariableValues::slow_statement_duration, -1>},
    {"min_parallel_table_rows", "200000", ParseMinParallelRows},
    {"plpgsql.check_asserts", "on", ParseCheckAsserts},
    {"plpgsql.extra_errors", "none", ParseExtraErrors},
    {"role", "none", AcceptAnyText},
    {"row_security", "on", ParseBoolean},
    {"search_path", R"("$user", public)", ParseSearchPath},
    {"session_replication_role", "origin", ParseReplicationRole},
    {"snapshard.delegate_calls", "on", ParseDelegateCalls},
    {"snapshard.legacy_letter_case", "off", ParseBoolean},
    {"snapshard.max_concurrent_transactions", "0", ParseMaxConcurrentTransactions},
    {"snapshard.max_query_memory", "0", ParseMaxQueryMemory},
    {"snapshard.max_statement_time", "0", ParseDuration<&VariableValues::max_statement_time>},
    {"statement_timeout", "0", ParseDuration<&VariableValues::statement_timeout>},
    {"wal_sender_timeout", "1min", ParseDuration<&VariableValues::wal_sender_timeout>},
    {"work_mem", "64MB", ParseWorkMemory},

    {"array_nulls", "on", ParseFixedBoolean},
    {"bytea_output", "hex", AcceptOnlyDefault},
    {"default_table_access_method", "heap", AcceptOnlyDefault},
    {"default_tablespace", "", AcceptOnlyDefault},
    {"default_with_oids", "off", ParseFixedBoolean},
    {"extra_float_digits", "1", ParseExtraFloatDigits},
    {"password_encryption", "scram-sha-256", AcceptOnlyDefault},
    {"lc_monetary", "C", AcceptOnlyDefault},
    {"lc_numeric", "C", AcceptOnlyDefault},
    {"lc_time", "C", AcceptOnlyDefault},
    {"plpgsql.variable_conflict", "error", AcceptOnlyDefault},
    {"quote_all_identifiers", "off", ParseFixedBoolean},
    {"transform_null_equals", "off", ParseFixedBoolean},

    {"cluster_id", ""},
    {"data_directory_mode", "0700"},
    {"lc_collate", "C"},
    {"lc_ctype", "C.UTF-8"},
    {"max_identifier_length", "63"},
    {"max_index_keys", "32"},
    {"max_prepared_transactions", "0"},
    {"server_version_num", "150000"},
    {"wal_level", "logical"},

    // Applications and dumps set these. They cannot change a result, and have no effect.
    {"deadlock_timeout", "1s", AcceptAnyText},
    {"effective_cache_size", "4GB", AcceptAnyText},
    {"enable_bitmapscan", "on", ParseBoolean},
    {"enable_hashagg", "on", ParseBoolean},
    {"enable_hashjoin", "on", ParseBoolean},
    {"enable_indexonlyscan", "on", ParseBoolean},
    {"enable_indexscan", "on", ParseBoolean},
    {"enable_material", "on", ParseBoolean},
    {"enable_memoize", "on", ParseBoolean},
    {"enable_mergejoin", "on", ParseBoolean},
    {"enable_nestloop", "on", ParseBoolean},
    {"enable_seqscan", "on", ParseBoolean},
    {"enable_sort", "on", ParseBoolean},
    {"escape_string_warning", "on", ParseBoolean},
    {"jit", "off", ParseBoolean},
    {"lc_messages", "C", AcceptAnyText},
    {"maintenance_work_mem", "64MB", AcceptAnyText},
    {"max_parallel_workers_per_gather", "0", AcceptAnyText},
    {"plan_cache_mode", "auto", AcceptAnyText},
    {"plpgsql.extra_warnings", "none", ParseExtraWarnings},
    {"plpgsql.print_strict_params", "off", ParseBoolean},
    {"random_page_cost", "4", AcceptAnyText},
    {"synchronize_seqscans", "on", ParseBoolean},
    {"synchronous_commit", "on", AcceptAnyText},
    {"temp_buffers", "8MB", AcceptAnyText},
    {"xmloption", "content", AcceptAnyText},
};

}  // namespace

std::span<const VariableDefinition> GetVariableDefinitions() { return kDefinitions; }

const VariableDefinition* FindVariableDefinition(std::string_view name) {
  const auto* definition = std::ranges::find_if(kDefinitions, [&](const Definition& candidate) {
    return absl::EqualsIgnoreCase({candidate.name.data(), candidate.name.size()},
                                  {name.data(), name.size()});
  });
  return definition == std::end(kDefinitions) ? nullptr : definition;
}

}  // namespace snapshard
