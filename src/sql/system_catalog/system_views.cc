#include "sql/system_catalog/system_views.h"

#include "sql/catalog/catalog.h"

namespace snapshard::sql {
namespace {

// The views of information_schema show only what the current role owns or has a privilege on.
#define ANY_PRIVILEGE "'select, insert, update, delete, truncate, references, trigger'"
#define ACCESSIBLE_RELATIONS                                                              \
  "(SELECT c.*, n.nspname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace " \
  "WHERE pg_has_role(c.relowner, 'usage') OR has_table_privilege(c.oid, " ANY_PRIVILEGE   \
  ") "                                                                                    \
  "OR has_any_column_privilege(c.oid, 'select, insert, update, references'))"

constexpr SystemViewDefinition kViews[] = {
    {kSystemSchemaId, "pg_tables", R"(
       SELECT n.nspname AS schemaname, c.relname AS tablename,
              pg_get_userbyid(c.relowner) AS tableowner, NULL::name AS tablespace,
              c.relhasindex AS hasindexes, c.relhasrules AS hasrules,
              c.relhastriggers AS hastriggers, c.relrowsecurity AS rowsecurity
       FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind IN ('r', 'p'))"},
    {kSystemSchemaId, "pg_views", R"(
       SELECT n.nspname AS schemaname, c.relname AS viewname,
              pg_get_userbyid(c.relowner) AS viewowner, pg_get_viewdef(c.oid) AS definition
       FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind = 'v')"},
    {kSystemSchemaId, "pg_indexes", R"(
       SELECT n.nspname AS schemaname, t.relname AS tablename, c.relname AS indexname,
              NULL::name AS tablespace, pg_get_indexdef(c.oid) AS indexdef
       FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
       JOIN pg_class t ON t.oid = i.indrelid JOIN pg_namespace n ON n.oid = t.relnamespace)"},
    {kSystemSchemaId, "pg_sequences", R"(
       SELECT n.nspname AS schemaname, c.relname AS sequencename,
              pg_get_userbyid(c.relowner) AS sequenceowner, s.seqtypid::regtype AS data_type,
              s.seqstart AS start_value, s.seqmin AS min_value, s.seqmax AS max_value,
              s.seqincrement AS increment_by, s.seqcycle AS cycle, s.seqcache AS cache_size,
              CASE WHEN has_sequence_privilege(c.oid, 'select, usage')
                   THEN pg_sequence_last_value(c.oid) END AS last_value
       FROM pg_sequence s JOIN pg_class c ON c.oid = s.seqrelid
       JOIN pg_namespace n ON n.oid = c.relnamespace)"},
    // Sequelize finds a table's OID here. Block accesses are not counted.
    {kSystemSchemaId, "pg_statio_all_tables", R"(
       SELECT c.oid AS relid, n.nspname AS schemaname, c.relname,
              NULL::int8 AS heap_blks_read, NULL::int8 AS heap_blks_hit,
              NULL::int8 AS idx_blks_read, NULL::int8 AS idx_blks_hit,
              NULL::int8 AS toast_blks_read, NULL::int8 AS toast_blks_hit,
              NULL::int8 AS tidx_blks_read, NULL::int8 AS tidx_blks_hit
       FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind IN ('r', 'p'))"},
    {kSystemSchemaId, "pg_user", R"(
       SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
              rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd,
              rolvaliduntil AS valuntil, rolconfig AS useconfig
       FROM pg_roles WHERE rolcanlogin)"},
    {kInformationSchemaId, "schemata", R"(
       SELECT current_database() AS catalog_name, nspname AS schema_name,
              pg_get_userbyid(nspowner) AS schema_owner,
              NULL::name AS default_character_set_catalog, NULL::name AS default_character_set_schema,
              NULL::name AS default_character_set_name, NULL::varchar AS sql_path
       FROM pg_namespace WHERE has_schema_privilege(oid, 'usage, create'))"},
    {kInformationSchemaId, "tables", R"(
       SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
              (CASE WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' WHEN relkind = 'v' THEN 'VIEW'
                    ELSE 'BASE TABLE' END)::varchar AS table_type,
              NULL::name AS self_referencing_column_name, NULL::varchar AS reference_generation,
              NULL::name AS user_defined_type_catalog, NULL::name AS user_defined_type_schema,
              NULL::name AS user_defined_type_name,
              (CASE relkind WHEN 'v' THEN 'NO' ELSE 'YES' END)::varchar(3) AS is_insertable_into,
              'NO'::varchar(3) AS is_typed, NULL::varchar AS commit_action
       FROM )" ACCESSIBLE_RELATIONS R"( r WHERE relkind IN ('r', 'p', 'v'))"},
    {kInformationSchemaId, "views", R"(
       SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
              (CASE WHEN pg_has_role(relowner, 'usage') THEN pg_get_viewdef(oid) END)::varchar
                AS view_definition,
              'NONE'::varchar AS check_option, 'NO'::varchar(3) AS is_updatable,
              'NO'::varchar(3) AS is_insertable_into, 'NO'::varchar(3) AS is_trigger_updatable,
              'NO'::varchar(3) AS is_trigger_deletable,
              'NO'::varchar(3) AS is_trigger_insertable_into
       FROM )" ACCESSIBLE_RELATIONS R"( r WHERE relkind = 'v')"},
    {kInformationSchemaId, "columns", R"(
       SELECT current_database() AS table_catalog, r.nspname AS table_schema,
              r.relname AS table_name, a.attname AS column_name, a.attnum::int AS ordinal_position,
              (CASE WHEN a.attgenerated = '' THEN d.adbin::text END)::varchar AS column_default,
              (CASE WHEN a.attnotnull OR dt.typnotnull THEN 'NO' ELSE 'YES' END)::varchar(3)
                AS is_nullable,
              (CASE WHEN t.typelem <> 0 THEN 'ARRAY' WHEN t.typtype = 'e' THEN 'USER-DEFINED'
                    ELSE format_type(t.oid, NULL) END)::varchar AS data_type,
              CASE WHEN t.typname IN ('bpchar', 'varchar') THEN nullif(m.typmod, -1) - 4 END
                AS character_maximum_length,
              CASE t.typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64
                   WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
                   WHEN 'numeric' THEN (nullif(m.typmod, -1) - 4) >> 16 END AS numeric_precision,
              CASE WHEN t.typname IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2
                   WHEN t.typname = 'numeric' THEN 10 END AS numeric_precision_radix,
              CASE WHEN t.typname IN ('int2', 'int4', 'int8') THEN 0
                   WHEN t.typname = 'numeric' THEN (nullif(m.typmod, -1) - 4) & 65535 END
                AS numeric_scale,
              CASE WHEN t.typname = 'date' THEN 0
                   WHEN t.typcategory IN ('D', 'T') THEN least(m.typmod & 65535, 6) END
                AS datetime_precision,
              co.collname AS collation_name, CASE WHEN dt.typtype = 'd' THEN dt.typname END
                AS domain_name,
              current_database() AS udt_catalog, tn.nspname AS udt_schema,
              t.typname AS udt_name,
              (CASE a.attidentity WHEN '' THEN 'NO' ELSE 'YES' END)::varchar(3) AS is_identity,
              (CASE a.attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END)::varchar
                AS identity_generation,
              (CASE a.attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END)::varchar AS is_generated,
              (CASE WHEN a.attgenerated <> '' THEN d.adbin::text END)::varchar
                AS generation_expression,
              (CASE WHEN t.typname IN ('bpchar', 'varchar', 'text')
                    THEN coalesce((nullif(m.typmod, -1) - 4) * 4, 1 << 30) END)
                AS character_octet_length,
              (CASE WHEN t.typname = 'interval'
                    THEN upper(substring(format_type(t.oid, m.typmod) FROM 'interval[()0-9]* (.*)'))
               END)::varchar AS interval_type,
              NULL::int AS interval_precision, NULL::name AS character_set_catalog,
              NULL::name AS character_set_schema, NULL::name AS character_set_name,
              CASE WHEN co.oid IS NOT NULL THEN current_database() END AS collation_catalog,
              CASE WHEN co.oid IS NOT NULL THEN 'pg_catalog'::name END AS collation_schema,
              CASE WHEN dt.typtype = 'd' THEN current_database() END AS domain_catalog,
              dn.nspname AS domain_schema, NULL::name AS scope_catalog, NULL::name AS scope_schema,
              NULL::name AS scope_name, NULL::int AS maximum_cardinality,
              a.attnum::text::name AS dtd_identifier, 'NO'::varchar(3) AS is_self_referencing,
              s.seqstart::varchar AS identity_start, s.seqincrement::varchar AS identity_increment,
              s.seqmax::varchar AS identity_maximum, s.seqmin::varchar AS identity_minimum,
              (CASE WHEN s.seqcycle THEN 'YES' ELSE 'NO' END)::varchar(3) AS identity_cycle,
              (CASE r.relkind WHEN 'v' THEN 'NO' ELSE 'YES' END)::varchar(3) AS is_updatable
       FROM )" ACCESSIBLE_RELATIONS R"( r JOIN pg_attribute a ON a.attrelid = r.oid
       JOIN pg_type dt ON dt.oid = a.atttypid
       JOIN pg_type t ON t.oid = coalesce(nullif(dt.typbasetype, 0), dt.oid)
       JOIN pg_namespace tn ON tn.oid = t.typnamespace
       CROSS JOIN LATERAL (SELECT greatest(a.atttypmod, dt.typtypmod) AS typmod) m
       LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
       LEFT JOIN pg_collation co ON co.oid = a.attcollation AND co.collname <> 'default'
       LEFT JOIN pg_namespace dn ON dn.oid = dt.typnamespace AND dt.typtype = 'd'
       LEFT JOIN (pg_depend p JOIN pg_sequence s ON s.seqrelid = p.objid AND p.deptype = 'i')
         ON p.refobjid = r.oid AND p.refobjsubid = a.attnum
       WHERE r.relkind IN ('r', 'p', 'v') AND (pg_has_role(r.relowner, 'usage')
         OR has_column_privilege(r.oid, a.attnum, 'select, insert, update, references')
         OR has_table_privilege(r.oid, 'delete, truncate, trigger')))"},
    {kInformationSchemaId, "table_constraints", R"(
       SELECT current_database() AS constraint_catalog, r.nspname AS constraint_schema,
              k.conname AS constraint_name, current_database() AS table_catalog,
              r.nspname AS table_schema, r.relname AS table_name,
              (CASE k.contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE'
                    WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END)::varchar AS constraint_type,
              (CASE WHEN k.condeferrable THEN 'YES' ELSE 'NO' END)::varchar(3) AS is_deferrable,
              (CASE WHEN k.condeferred THEN 'YES' ELSE 'NO' END)::varchar(3) AS initially_deferred,
              'YES'::varchar(3) AS enforced,
              (CASE WHEN k.contype <> 'u' THEN NULL WHEN i.indnullsnotdistinct THEN 'NO'
                    ELSE 'YES' END)::varchar(3) AS nulls_distinct
       FROM )" ACCESSIBLE_RELATIONS R"( r JOIN pg_constraint k ON k.conrelid = r.oid
       LEFT JOIN pg_index i ON i.indexrelid = k.conindid)"},
    {kInformationSchemaId, "check_constraints", R"(
       SELECT current_database() AS constraint_catalog, r.nspname AS constraint_schema,
              k.conname AS constraint_name, ('(' || k.conbin::text || ')')::varchar AS check_clause
       FROM )" ACCESSIBLE_RELATIONS R"( r JOIN pg_constraint k ON k.conrelid = r.oid
       WHERE k.contype = 'c')"},
    {kInformationSchemaId, "key_column_usage", R"(
       SELECT current_database() AS constraint_catalog, r.nspname AS constraint_schema,
              k.conname AS constraint_name, current_database() AS table_catalog,
              r.nspname AS table_schema, r.relname AS table_name, a.attname AS column_name,
              array_position(k.conkey, a.attnum) AS ordinal_position,
              array_position(i.indkey::int2[], k.confkey[array_position(k.conkey, a.attnum)]) + 1
                AS position_in_unique_constraint
       FROM )" ACCESSIBLE_RELATIONS R"( r JOIN pg_constraint k ON k.conrelid = r.oid
       JOIN pg_index i ON i.indexrelid = k.conindid
       JOIN pg_attribute a ON a.attrelid = r.oid AND a.attnum = ANY (k.conkey))"},
    {kInformationSchemaId, "constraint_column_usage", R"(
       SELECT current_database() AS table_catalog, r.nspname AS table_schema,
              r.relname AS table_name, a.attname AS column_name,
              current_database() AS constraint_catalog, n.nspname AS constraint_schema,
              k.conname AS constraint_name
       FROM pg_constraint k JOIN pg_namespace n ON n.oid = k.connamespace
       JOIN )" ACCESSIBLE_RELATIONS R"( r ON r.oid = coalesce(nullif(k.confrelid, 0), k.conrelid)
       JOIN pg_attribute a ON a.attrelid = r.oid AND a.attnum = ANY (coalesce(k.confkey, k.conkey)))"},
    {kInformationSchemaId, "referential_constraints", R"(
       WITH action (letter, rule) AS (VALUES ('a', 'NO ACTION'), ('r', 'RESTRICT'),
         ('c', 'CASCADE'), ('n', 'SET NULL'), ('d', 'SET DEFAULT'))
       SELECT current_database() AS constraint_catalog, r.nspname AS constraint_schema,
              k.conname AS constraint_name, current_database() AS unique_constraint_catalog,
              n.nspname AS unique_constraint_schema, i.relname AS unique_constraint_name,
              (CASE k.confmatchtype WHEN 'f' THEN 'FULL' ELSE 'NONE' END)::varchar AS match_option,
              u.rule::varchar AS update_rule, d.rule::varchar AS delete_rule
       FROM )" ACCESSIBLE_RELATIONS R"( r JOIN pg_constraint k ON k.conrelid = r.oid
       JOIN pg_class i ON i.oid = k.conindid JOIN pg_namespace n ON n.oid = i.relnamespace
       JOIN action u ON u.letter = k.confupdtype::text
       JOIN action d ON d.letter = k.confdeltype::text)"},
    {kInformationSchemaId, "sequences", R"(
       SELECT current_database() AS sequence_catalog, n.nspname AS sequence_schema,
              c.relname AS sequence_name, format_type(s.seqtypid, NULL)::varchar AS data_type,
              s.seqstart::varchar AS start_value, s.seqmin::varchar AS minimum_value,
              s.seqmax::varchar AS maximum_value, s.seqincrement::varchar AS increment,
              (CASE WHEN s.seqcycle THEN 'YES' ELSE 'NO' END)::varchar(3) AS cycle_option,
              CASE s.seqtypid WHEN 21 THEN 16 WHEN 23 THEN 32 ELSE 64 END AS numeric_precision,
              2 AS numeric_precision_radix, 0 AS numeric_scale
       FROM pg_sequence s JOIN pg_class c ON c.oid = s.seqrelid
       JOIN pg_namespace n ON n.oid = c.relnamespace
       WHERE (pg_has_role(c.relowner, 'usage')
              OR has_sequence_privilege(c.oid, 'select, update, usage'))
         AND c.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'i'))"},
    {kSystemSchemaId, "pg_publication_tables", R"(
       SELECT p.pubname, n.nspname AS schemaname, c.relname AS tablename,
              (SELECT array_agg(a.attname ORDER BY a.attnum) FROM pg_attribute a
               WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped) AS attnames,
              NULL::text AS rowfilter
       FROM pg_publication p, LATERAL pg_get_publication_tables(p.pubname) t,
            pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
       WHERE c.oid = t.relid)"},
    {kSystemSchemaId, "pg_policies", R"(
       SELECT n.nspname AS schemaname, c.relname AS tablename, p.polname AS policyname,
              CASE WHEN p.polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END AS permissive,
              CASE WHEN 0 = ANY (p.polroles) THEN '{public}'::name[]
                   ELSE ARRAY(SELECT rolname FROM pg_roles r WHERE r.oid = ANY (p.polroles) ORDER BY 1)
              END AS roles,
              CASE p.polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE'
                            WHEN 'd' THEN 'DELETE' ELSE 'ALL' END AS cmd,
              pg_get_expr(p.polqual, p.polrelid) AS qual,
              pg_get_expr(p.polwithcheck, p.polrelid) AS with_check
       FROM pg_policy p JOIN pg_class c ON c.oid = p.polrelid
       JOIN pg_namespace n ON n.oid = c.relnamespace)"},
    // For monitoring agents. NULL is not counted, and 0 counts an event that a cluster never has.
    {kSystemSchemaId, "pg_stat_database", R"(
       SELECT d.oid AS datid, d.datname, count(a.pid)::int AS numbackends,
              NULL::int8 AS xact_commit, NULL::int8 AS xact_rollback, NULL::int8 AS blks_read,
              NULL::int8 AS blks_hit, NULL::int8 AS tup_returned, NULL::int8 AS tup_fetched,
              NULL::int8 AS tup_inserted, NULL::int8 AS tup_updated, NULL::int8 AS tup_deleted,
              0::int8 AS conflicts, NULL::int8 AS temp_files, NULL::int8 AS temp_bytes,
              NULL::int8 AS deadlocks, NULL::float8 AS blk_read_time, NULL::float8 AS blk_write_time,
              NULL::timestamptz AS stats_reset
       FROM pg_database d LEFT JOIN pg_stat_activity a ON a.datid = d.oid GROUP BY 1, 2)"},
    {kSystemSchemaId, "pg_stat_database_conflicts", R"(
       SELECT oid AS datid, datname, 0::int8 AS confl_tablespace, 0::int8 AS confl_lock,
              NULL::int8 AS confl_snapshot, 0::int8 AS confl_bufferpin, 0::int8 AS confl_deadlock
       FROM pg_database)"},
    {kSystemSchemaId, "pg_stat_bgwriter", R"(
       SELECT 0::int8 AS checkpoints_timed, 0::int8 AS checkpoints_req,
              0::float8 AS checkpoint_write_time, 0::float8 AS checkpoint_sync_time,
              0::int8 AS buffers_checkpoint, 0::int8 AS buffers_clean, 0::int8 AS maxwritten_clean,
              0::int8 AS buffers_backend, 0::int8 AS buffers_backend_fsync, 0::int8 AS buffers_alloc,
              'epoch'::timestamptz AS stats_reset)"},
    {kSystemSchemaId, "pg_stat_archiver", R"(
       SELECT NULL::int8 AS archived_count, NULL::text AS last_archived_wal,
              NULL::timestamptz AS last_archived_time, NULL::int8 AS failed_count,
              NULL::text AS last_failed_wal, NULL::timestamptz AS last_failed_time,
              NULL::timestamptz AS stats_reset)"},
    {kSystemSchemaId, "pg_stat_replication", R"(
       SELECT a.pid, a.usename, a.application_name, a.client_addr, a.client_port, a.backend_start,
              'streaming'::text AS state, s.confirmed_flush_lsn AS flush_lsn,
              s.confirmed_flush_lsn AS replay_lsn, 'async'::text AS sync_state
       FROM pg_replication_slots s JOIN pg_stat_activity a ON a.pid = s.active_pid)"},
};

}  // namespace

std::span<const SystemViewDefinition> GetSystemViewDefinitions() { return kViews; }

}  // namespace snapshard::sql
