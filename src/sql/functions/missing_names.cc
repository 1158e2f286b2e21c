#include "sql/functions/missing_names.h"

#include <re2/re2.h>

#include <algorithm>

#include "sql/functions/registry.h"
#include "sql/types/string_codecs.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

constexpr std::string_view kFunctionNames =
    "aclcontains aclexplode aclinsert aclremove acosd acosh amvalidate array_fill "
    "asind asinh atan2d atand atanh bit_count convert corr cosd cot cotd currtid2 "
    "dexp dlog1 dlog10 dround dtrunc factorial get_bit get_current_ts_config getdatabaseencoding "
    "gin_clean_pending_list int4inc int8dec int8inc is_normalized "
    "isempty json_object json_strip_nulls jsonb_object jsonb_set_lax like loread lower_inc "
    "lower_inf lowrite makeaclitem mxid_age nameconcatoid normalize notlike oidvectortypes "
    "parse_ident point regexp_instr row_security_active satisfies_hash_partition set_bit setseed "
    "similar_escape sind tand textlen timeofday timestamp timestamptz to_ascii trim_array unistr "
    "upper_inc upper_inf ";

constexpr std::string_view kFunctionFamilies =
    "(brin|covar|enum|has|inet|jsonb_path|jsonb?_populate|lo|numeric|pg|range|regr|ts|txid)_.*|"
    "to_reg.*|.*(larger|smaller|range|_subdiff)|.*(to_ts|to_record|xml|xpath).*";

// The functions that implement PostgreSQL's types, operators, aggregates and access methods.
constexpr std::string_view kImplementationFamilies =
    "(aclitem|any\\w*|array|bit|bool|box|bpchar|bytea|cash|char|cidr?|circle|cstring|date|"
    "float[48]+|int[248]+|int2vector|interval|json(b|path)?|line|lseg|macaddr8?|multirange|name|"
    "numeric|oid(vector)?|path|point|poly|record(_image)?|reg[a-z]+|text|tid|time(stamp)?(tz)?|"
    "tsquery|tsvector|unknown|uuid|varbit|varchar|void|xid8?)_?(pattern_)?"
    "(n?eq|ne|[lg][et]|cmp|pli?|mii?|mul|div|mod|u[mp]|abs|and|x?or|not|sh[lr]|(any)?cat|hash|"
    "(ic)?(n?like|regex(eq|ne))|in|out|recv|send|typmodout|accum|avg|sum|combine|"
    "contain(s|ed)|overlap)(text|name|int4|_.*)?|"
    "(RI_FKey|binary_upgrade|float8|gin|gist|gtsquery|gtsvector|hash|prsd|spg)_.*|"
    "(bt|hash)(array|bool|bpchar|char|enum|float|int|name|oid|record|text|var).*|ginarray.*|"
    ".*(_final|finalfn|transfn|statefunc|_(sort)?support|handler(_in|_out)?|_validator|_lexize|"
    "_typanalyze|(eq|like|cont|area|scalar..|range|join)sel)|(mic|utf8)_to_.*|.*_to_(mic|utf8)|"
    "jsonb?_(array_element|object_field)(_text)?|jsonb_(concat|delete|delete_path)|"
    "bool_a(ll|ny)true|btequalimage|d(cbrt|pow|sqrt)|(datetime|timedate)_pl|getpgusername|"
    "int2int4_sum|int8(dec|inc)_.*|integer_pl_date|mul_d_interval|multirange_.*|.*_trigger";

// Nearly all functions and operators of such a type are missing.
bool IsPartlySupported(const Type& type) { return FindStringCodec(type.id) != nullptr; }

// A missing overload of a function that has others.
struct Overload {
  std::string_view name;
  size_t min_argument_count;
  TypeId first_type = kAny;
};

constexpr Overload kOverloads[] = {
    {"age", 1, kXid},       {"array_to_json", 2},        {"isfinite", 1, kInterval},
    {"length", 2, kBytea},  {"like_escape", 2, kBytea},  {"pg_get_viewdef", 2},
    {"pg_promote", 1},      {"pg_terminate_backend", 2}, {"regexp_count", 3},
    {"regexp_replace", 4},  {"regexp_substr", 3},        {"row_to_json", 2},
    {"pg_lsn", 1, kNumeric}};

constexpr std::string_view kCatalogRelationNames =
    "pg_aggregate pg_authid pg_available_extension_versions pg_available_extensions "
    "pg_backend_memory_contexts pg_config pg_file_settings pg_group pg_hba_file_rules "
    "pg_ident_file_mappings pg_largeobject pg_parameter_acl "
    "pg_prepared_statements pg_prepared_xacts pg_replication_origin "
    "pg_replication_origin_status pg_rules pg_seclabel pg_shadow pg_shdepend "
    "pg_shdescription pg_shmem_allocations pg_stat_all_indexes pg_stat_all_tables "
    "pg_stat_gssapi "
    "pg_stat_progress_analyze pg_stat_progress_basebackup pg_stat_progress_cluster "
    "pg_stat_progress_copy pg_stat_progress_create_index pg_stat_progress_vacuum "
    "pg_stat_recovery_prefetch pg_stat_replication_slots pg_stat_slru "
    "pg_stat_ssl pg_stat_subscription pg_stat_subscription_stats pg_stat_sys_indexes "
    "pg_stat_sys_tables pg_stat_user_functions "
    "pg_stat_wal pg_stat_wal_receiver pg_stat_xact_all_tables pg_stat_xact_sys_tables "
    "pg_stat_xact_user_functions pg_stat_xact_user_tables pg_statio_all_indexes "
    "pg_statio_all_sequences pg_statio_sys_indexes pg_statio_sys_sequences "
    "pg_statio_sys_tables pg_statio_user_indexes pg_statio_user_sequences pg_statio_user_tables "
    "pg_statistic pg_statistic_ext_data pg_stats pg_stats_ext pg_stats_ext_exprs "
    "pg_subscription_rel pg_timezone_abbrevs pg_timezone_names pg_ts_config_map pg_user_mapping "
    "pg_user_mappings ";

constexpr std::string_view kInformationSchemaNames =
    "administrable_role_authorizations applicable_roles attributes character_sets "
    "check_constraint_routine_usage collation_character_set_applicability collations "
    "column_column_usage column_domain_usage column_options column_privileges column_udt_usage "
    "constraint_table_usage data_type_privileges domain_constraints domain_udt_usage domains "
    "element_types enabled_roles foreign_data_wrapper_options foreign_data_wrappers "
    "foreign_server_options foreign_servers foreign_table_options foreign_tables "
    "information_schema_catalog_name parameters role_column_grants role_routine_grants "
    "role_table_grants role_udt_grants role_usage_grants routine_column_usage routine_privileges "
    "routine_routine_usage routine_sequence_usage routine_table_usage routines sql_features "
    "sql_implementation_info sql_parts sql_sizing table_privileges transforms "
    "triggered_update_columns triggers udt_privileges usage_privileges user_defined_types "
    "user_mapping_options user_mappings view_column_usage view_routine_usage view_table_usage ";

constexpr const char* kVariableFamilies =
    "(archive|autovacuum|bgwriter|checkpoint|cpu|debug|enable|geqo|hot_standby|jit|log|"
    "max|min|parallel|recovery|ssl|syslog|tcp|trace|track|unix_socket|vacuum|wal)_.*";

constexpr std::string_view kVariableNames =
    "allow_in_place_tablespaces allow_system_table_mods authentication_timeout autovacuum "
    "backend_flush_after backslash_quote backtrace_functions block_size bonjour bonjour_name "
    "client_connection_check_interval cluster_name commit_delay commit_siblings "
    "composite_type_mismatch compute_query_id config_file constraint_exclusion "
    "cursor_tuple_fraction data_checksums data_directory data_sync_retry "
    "db_user_namespace default_statistics_target default_text_search_config "
    "default_toast_compression dynamic_library_path dynamic_shared_memory_type "
    "effective_io_concurrency event_source exit_on_error extension_destdir external_pid_file "
    "force_parallel_mode from_collapse_limit fsync full_page_writes geqo gin_fuzzy_search_limit "
    "gin_pending_list_limit hash_mem_multiplier hba_file hot_standby huge_page_size huge_pages "
    "ident_file ignore_checksum_failure ignore_invalid_pages ignore_system_indexes "
    "join_collapse_limit krb_caseins_users krb_server_keyfile listen_addresses "
    "lo_compat_privileges local_preload_libraries logging_collector logical_decoding_work_mem "
    "maintenance_io_concurrency old_snapshot_threshold output_plugin_libraries "
    "port post_auth_delay pre_auth_delay primary_conninfo primary_slot_name "
    "promote_trigger_file recursive_worktable_factor remove_temp_files_after_crash "
    "restart_after_crash restore_command restrict_nonsystem_relation_kind seed segment_size "
    "seq_page_cost session_preload_libraries shared_buffers shared_memory_size "
    "shared_memory_size_in_huge_pages shared_memory_type shared_preload_libraries ssl "
    "stats_fetch_consistency superuser_reserved_connections synchronous_standby_names "
    "temp_file_limit temp_tablespaces timezone_abbreviations update_process_title xmlbinary "
    "zero_damaged_pages ";

// Each word of `words` ends with a space.
bool ContainsWord(std::string_view words, std::string_view word) {
  for (size_t end = 0; (end = words.find(' ')) != std::string_view::npos;
       words.remove_prefix(end + 1)) {
    if (words.substr(0, end) == word) return true;
  }
  return false;
}

}  // namespace

bool IsMissingFunction(std::string_view name, std::span<const Type> argument_types) {
  if (name == "get_bit" || std::ranges::any_of(argument_types, IsPartlySupported)) return true;
  if (FindOverloads(name).empty()) {
    static const auto* const families =
        new RE2(fmt::format("{}|{}", kFunctionFamilies, kImplementationFamilies));
    return ContainsWord(kFunctionNames, name) || RE2::FullMatch(std::string(name), *families);
  }
  return std::ranges::any_of(kOverloads, [&](const Overload& overload) {
    return overload.name == name && argument_types.size() >= overload.min_argument_count &&
           (overload.first_type == kAny || argument_types[0].Is(overload.first_type));
  });
}

bool IsMissingOperator(std::string_view name, std::span<const Type> operand_types) {
  if (std::ranges::any_of(operand_types, IsPartlySupported)) return true;
  if (operand_types.back().Is(kAclItem)) return ContainsWord("+ - = @> ", name);
  if (operand_types.front().Is(kXid) && operand_types.back().Is(kInt4))
    return ContainsWord("= <> ", name);
  return ContainsWord("@? @@ ", name);
}

bool IsMissingSystemRelation(std::string_view schema, std::string_view name) {
  if (schema == "information_schema") return ContainsWord(kInformationSchemaNames, name);
  return (schema.empty() || schema == "pg_catalog") && ContainsWord(kCatalogRelationNames, name);
}

bool IsMissingVariable(std::string_view name) {
  static const auto* const families = new RE2(kVariableFamilies);
  return ContainsWord(kVariableNames, name) || RE2::FullMatch(std::string(name), *families);
}

Status CheckNotPredefinedRole(std::string_view name) {
  constexpr std::string_view kRoleNames =
      "pg_checkpoint pg_database_owner pg_execute_server_program pg_read_all_data "
      "pg_read_server_files pg_write_all_data pg_write_server_files ";
  if (!ContainsWord(kRoleNames, name)) return {};
  return MakeError(sql_state::kFeatureNotSupported, R"(the predefined role "{}" is not supported)",
                   name);
}

bool IsMissingTriggerFunction(std::string_view name) {
  return ContainsWord(
      "suppress_redundant_updates_trigger tsvector_update_trigger tsvector_update_trigger_column ",
      name);
}

bool IsSystemColumn(std::string_view name) {
  return ContainsWord("cmax cmin ctid tableoid xmax xmin ", name);
}

Status CheckNotSystemColumn(std::string_view name) {
  if (!IsSystemColumn(name)) return {};
  return MakeError(sql_state::kDuplicateColumn,
                   "column name \"{}\" conflicts with a system column name", name);
}

}  // namespace snapshard::sql
