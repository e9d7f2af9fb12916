#include "sql/system/system_views.h"

#include <array>
#include <span>

namespace interlock::sql {
namespace {

// clang-format off
constexpr auto views = std::to_array<SystemView>({
  {"pg_catalog", "pg_tables", R"sql(
    SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner,
      NULL::name AS tablespace, relhasindex AS hasindexes, relhasrules AS hasrules,
      relhastriggers AS hastriggers, relrowsecurity AS rowsecurity
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE relkind = 'r')sql"},

  {"pg_catalog", "pg_views", R"sql(
    SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner,
      pg_get_viewdef(c.oid) AS definition
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE relkind = 'v')sql"},

  {"pg_catalog", "pg_indexes", R"sql(
    SELECT nspname AS schemaname, c.relname AS tablename, i.relname AS indexname,
      NULL::name AS tablespace, pg_get_indexdef(i.oid) AS indexdef
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    JOIN pg_index ON indrelid = c.oid JOIN pg_class i ON i.oid = indexrelid)sql"},

  {"pg_catalog", "pg_stat_user_indexes", R"sql(
    SELECT indrelid AS relid, indexrelid, nspname AS schemaname, c.relname,
      i.relname AS indexrelname
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    JOIN pg_index ON indrelid = c.oid JOIN pg_class i ON i.oid = indexrelid)sql"},

  // Sites do not count by database, so the cluster's first one has the counts of all.
  {"pg_catalog", "pg_stat_database", R"sql(
    SELECT d.oid AS datid, datname,
      (SELECT count(*)::integer FROM pg_stat_activity a WHERE a.datid = d.oid) AS numbackends,
      xact_commit, xact_rollback, deadlocks
    FROM pg_database d LEFT JOIN (
      SELECT sum(commits + read_only_commits)::bigint AS xact_commit,
        sum(lock_timeouts + other_aborts)::bigint AS xact_rollback,
        sum(lock_timeouts)::bigint AS deadlocks
      FROM interlock_sites) totals ON d.oid = 5)sql"},

  // PostgreSQL's standbys, archiver and background writer have no counterparts here.
  {"pg_catalog", "pg_stat_database_conflicts", R"sql(
    SELECT oid AS datid, datname, 0::bigint AS confl_tablespace, 0::bigint AS confl_lock,
      0::bigint AS confl_snapshot, 0::bigint AS confl_bufferpin, 0::bigint AS confl_deadlock
    FROM pg_database)sql"},

  {"pg_catalog", "pg_stat_replication", R"sql(
    SELECT NULL::integer AS pid, NULL::name AS usename, NULL::text AS application_name,
      NULL::text AS client_addr, NULL::text AS state, NULL::text AS sent_lsn,
      NULL::text AS write_lsn, NULL::text AS flush_lsn, NULL::text AS replay_lsn,
      NULL::interval AS write_lag, NULL::interval AS flush_lag, NULL::interval AS replay_lag,
      NULL::text AS sync_state
    WHERE false)sql"},

  {"pg_catalog", "pg_replication_slots", R"sql(
    SELECT NULL::name AS slot_name, NULL::name AS plugin, NULL::text AS slot_type,
      NULL::name AS database, NULL::boolean AS active, NULL::text AS restart_lsn,
      NULL::text AS confirmed_flush_lsn
    WHERE false)sql"},

  {"pg_catalog", "pg_stat_archiver", R"sql(
    SELECT 0::bigint AS archived_count, NULL::text AS last_archived_wal,
      NULL::timestamptz AS last_archived_time, 0::bigint AS failed_count,
      NULL::text AS last_failed_wal, NULL::timestamptz AS last_failed_time,
      'epoch'::timestamptz AS stats_reset)sql"},

  {"pg_catalog", "pg_stat_bgwriter", R"sql(
    SELECT 0::bigint AS checkpoints_timed, 0::bigint AS checkpoints_req,
      0::float8 AS checkpoint_write_time, 0::float8 AS checkpoint_sync_time,
      0::bigint AS buffers_checkpoint, 0::bigint AS buffers_clean, 0::bigint AS maxwritten_clean,
      0::bigint AS buffers_backend, 0::bigint AS buffers_backend_fsync, 0::bigint AS buffers_alloc,
      'epoch'::timestamptz AS stats_reset)sql"},

  {"pg_catalog", "pg_statio_all_tables", R"sql(
    SELECT c.oid AS relid, nspname AS schemaname, relname
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE relkind = 'r')sql"},

  {"pg_catalog", "pg_sequences", R"sql(
    SELECT nspname AS schemaname, relname AS sequencename,
      pg_get_userbyid(relowner) AS sequenceowner, seqtypid::regtype AS data_type,
      seqstart AS start_value, seqmin AS min_value, seqmax AS max_value,
      seqincrement AS increment_by, seqcycle AS cycle, seqcache AS cache_size,
      CASE WHEN has_sequence_privilege(c.oid, 'SELECT, USAGE')
        THEN pg_sequence_last_value(c.oid::regclass) END AS last_value
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_sequence ON seqrelid =
        c.oid)sql"},

  {"information_schema", "schemata", R"sql(
    SELECT current_database() AS catalog_name, nspname AS schema_name,
      pg_get_userbyid(nspowner) AS schema_owner
    FROM pg_namespace)sql"},

  {"information_schema", "tables", R"sql(
    SELECT current_database() AS table_catalog, n.nspname AS table_schema,
      c.relname AS table_name,
      CASE WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' WHEN relkind = 'r' THEN 'BASE TABLE'
        ELSE 'VIEW' END::varchar AS table_type,
      CASE WHEN relkind = 'r' THEN 'YES' ELSE 'NO' END::varchar AS is_insertable_into,
      'NO'::varchar AS is_typed
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE relkind IN ('r', 'v'))sql"},

  {"information_schema", "views", R"sql(
    SELECT current_database() AS table_catalog, n.nspname AS table_schema,
      c.relname AS table_name, pg_get_viewdef(c.oid)::varchar AS view_definition,
      'NONE'::varchar AS check_option, 'NO'::varchar AS is_updatable,
      'NO'::varchar AS is_insertable_into
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE relkind = 'v')sql"},

  {"information_schema", "columns", R"sql(
    SELECT current_database() AS table_catalog, n.nspname AS table_schema,
      c.relname AS table_name, attname AS column_name, attnum::integer AS ordinal_position,
      CASE WHEN attgenerated = '' THEN pg_get_expr(adbin, adrelid) END::varchar AS
        column_default,
      CASE WHEN NOT attnotnull AND d.typnotnull IS NOT TRUE
        THEN 'YES' ELSE 'NO' END::varchar AS is_nullable,
      CASE WHEN t.typelem <> 0 THEN 'ARRAY' WHEN t.typnamespace = 11 AND t.typname <> 'citext'
        THEN format_type(t.oid, NULL) ELSE 'USER-DEFINED' END::varchar AS data_type,
      CASE WHEN t.typname IN ('bpchar', 'varchar') THEN nullif(greatest(a.atttypmod,
        d.typtypmod), -1) - 4 WHEN t.typname IN ('bit', 'varbit') THEN nullif(greatest(a.atttypmod,
        d.typtypmod), -1) END AS character_maximum_length,
      CASE WHEN t.typname IN ('bpchar', 'varchar', 'text') THEN coalesce(4 *
        (nullif(greatest(a.atttypmod, d.typtypmod), -1) - 4), 1073741824) END AS
        character_octet_length,
      CASE t.typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4'
        THEN 24 WHEN 'float8' THEN 53 WHEN 'numeric' THEN (nullif(greatest(a.atttypmod,
        d.typtypmod), -1) - 4) >> 16 END AS numeric_precision,
      CASE WHEN t.typname = 'numeric' THEN 10 WHEN t.typname IN ('int2', 'int4', 'int8',
        'float4', 'float8') THEN 2 END AS numeric_precision_radix,
      CASE WHEN t.typname = 'numeric' THEN (nullif(greatest(a.atttypmod, d.typtypmod), -1) - 4)
        & 65535 WHEN t.typname IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
      CASE WHEN t.typname = 'date' THEN 0 WHEN t.typname = 'interval' THEN 6 WHEN t.typcategory
        = 'D' THEN coalesce(nullif(greatest(a.atttypmod, d.typtypmod), -1), 6) END AS
        datetime_precision,
      NULL::varchar AS interval_type, NULL::integer AS interval_precision,
      NULL::name AS character_set_catalog, NULL::name AS character_set_schema,
      NULL::name AS character_set_name, NULL::name AS collation_catalog,
      NULL::name AS collation_schema, NULL::name AS collation_name,
      CASE WHEN d.oid IS NOT NULL THEN current_database() END AS domain_catalog,
      dn.nspname AS domain_schema, d.typname AS domain_name,
      current_database() AS udt_catalog, tn.nspname AS udt_schema, t.typname AS udt_name,
      NULL::name AS scope_catalog, NULL::name AS scope_schema, NULL::name AS scope_name,
      NULL::integer AS maximum_cardinality, attnum::name AS dtd_identifier,
      'NO'::varchar AS is_self_referencing,
      CASE WHEN attidentity <> '' THEN 'YES' ELSE 'NO' END::varchar AS is_identity,
      CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END::varchar AS
        identity_generation,
      seqstart::varchar AS identity_start, seqincrement::varchar AS identity_increment,
      seqmax::varchar AS identity_maximum, seqmin::varchar AS identity_minimum,
      CASE WHEN seqcycle THEN 'YES' ELSE 'NO' END::varchar AS identity_cycle,
      CASE attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END::varchar AS is_generated,
      CASE WHEN attgenerated <> '' THEN pg_get_expr(adbin, adrelid) END::varchar AS
        generation_expression,
      CASE WHEN relkind = 'r' THEN 'YES' ELSE 'NO' END::varchar AS is_updatable
    FROM pg_attribute a JOIN (pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace) ON c.oid
        = attrelid
    LEFT JOIN (pg_type d JOIN pg_namespace dn ON dn.oid = d.typnamespace) ON d.oid = atttypid
        AND d.typtype = 'd'
    LEFT JOIN (pg_type t JOIN pg_namespace tn ON tn.oid = t.typnamespace) ON t.oid =
        coalesce(d.typbasetype, atttypid)
    LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
    LEFT JOIN (pg_depend JOIN pg_sequence ON seqrelid = objid AND deptype = 'i') ON refobjid =
        attrelid AND refobjsubid = attnum
    WHERE relkind IN ('r', 'v') AND NOT attisdropped)sql"},

  {"information_schema", "sequences", R"sql(
    SELECT current_database() AS sequence_catalog, nspname AS sequence_schema,
      relname AS sequence_name, format_type(seqtypid, NULL)::varchar AS data_type,
      8 * typlen AS numeric_precision, 2 AS numeric_precision_radix, 0 AS numeric_scale,
      seqstart::varchar AS start_value, seqmin::varchar AS minimum_value,
      seqmax::varchar AS maximum_value, seqincrement::varchar AS increment,
      CASE WHEN seqcycle THEN 'YES' ELSE 'NO' END::varchar AS cycle_option
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_sequence ON seqrelid =
        c.oid JOIN pg_type t ON t.oid = seqtypid
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE objid = c.oid AND deptype = 'i'))sql"},

  {"information_schema", "table_constraints", R"sql(
    SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
      k.conname AS constraint_name, current_database() AS table_catalog,
      n.nspname AS table_schema, c.relname AS table_name,
      CASE contype WHEN 'c' THEN 'CHECK' WHEN 'f' THEN 'FOREIGN KEY' WHEN 'p' THEN 'PRIMARY KEY'
        ELSE 'UNIQUE' END::varchar AS constraint_type,
      CASE WHEN condeferrable THEN 'YES' ELSE 'NO' END::varchar AS is_deferrable,
      CASE WHEN condeferred THEN 'YES' ELSE 'NO' END::varchar AS initially_deferred,
      'YES'::varchar AS enforced,
      CASE WHEN contype = 'u' THEN 'YES' END::varchar AS nulls_distinct
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_constraint k ON
        conrelid = c.oid AND contype <> 'x')sql"},

  {"information_schema", "check_constraints", R"sql(
    SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
      k.conname AS constraint_name,
      substring(pg_get_constraintdef(k.oid) FROM 7)::varchar AS check_clause
    FROM pg_constraint k JOIN pg_namespace n ON n.oid = connamespace WHERE contype = 'c')sql"},

  {"information_schema", "key_column_usage", R"sql(
    SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
      k.conname AS constraint_name, current_database() AS table_catalog,
      n.nspname AS table_schema, c.relname AS table_name, attname AS column_name,
      array_position(k.conkey, attnum) AS ordinal_position,
      array_position(p.conkey, k.confkey[array_position(k.conkey, attnum)]) AS
        position_in_unique_constraint
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_constraint k ON
        k.conrelid = c.oid
    JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (k.conkey)
    LEFT JOIN pg_constraint p ON p.conindid = k.conindid AND p.contype IN ('p', 'u') AND
        k.contype = 'f'
    WHERE k.contype NOT IN ('c', 'x'))sql"},

  {"information_schema", "constraint_column_usage", R"sql(
    SELECT current_database() AS table_catalog, n.nspname AS table_schema,
      c.relname AS table_name, attname AS column_name,
      current_database() AS constraint_catalog, kn.nspname AS constraint_schema,
      k.conname AS constraint_name
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    JOIN pg_constraint k ON c.oid = CASE contype WHEN 'f' THEN confrelid ELSE conrelid END
    JOIN pg_namespace kn ON kn.oid = connamespace
    JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (coalesce(confkey, conkey))
    WHERE contype <> 'x')sql"},

  {"information_schema", "referential_constraints", R"sql(
    SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
      k.conname AS constraint_name, current_database() AS unique_constraint_catalog,
      pn.nspname AS unique_constraint_schema, p.conname AS unique_constraint_name,
      CASE k.confmatchtype WHEN 'f' THEN 'FULL' ELSE 'NONE' END::varchar AS match_option,
      CASE k.confupdtype WHEN 'c' THEN 'CASCADE' WHEN 'n' THEN 'SET NULL'
        WHEN 'd' THEN 'SET DEFAULT' WHEN 'r' THEN 'RESTRICT'
        ELSE 'NO ACTION' END::varchar AS update_rule,
      CASE k.confdeltype WHEN 'c' THEN 'CASCADE' WHEN 'n' THEN 'SET NULL'
        WHEN 'd' THEN 'SET DEFAULT' WHEN 'r' THEN 'RESTRICT'
        ELSE 'NO ACTION' END::varchar AS delete_rule
    FROM pg_constraint k JOIN pg_namespace n ON n.oid = k.connamespace
    LEFT JOIN (pg_constraint p JOIN pg_namespace pn ON pn.oid = p.connamespace) ON p.conindid =
        k.conindid AND p.contype IN ('p', 'u')
    WHERE k.contype = 'f')sql"},

  {"information_schema", "routines", R"sql(
    SELECT current_database() AS specific_catalog, nspname AS specific_schema,
      concat(proname, '_', p.oid)::name AS specific_name,
      current_database() AS routine_catalog, nspname AS routine_schema,
      proname AS routine_name,
      CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END::varchar AS routine_type,
      CASE WHEN prokind = 'f' THEN CASE WHEN t.typelem <> 0 THEN 'ARRAY' WHEN t.typnamespace =
        11 THEN format_type(t.oid, NULL) ELSE 'USER-DEFINED' END::varchar END AS data_type,
      prosrc::varchar AS routine_definition, upper(lanname)::varchar AS external_language
    FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid =
        prolang JOIN pg_type t ON t.oid = prorettype)sql"},

  {"information_schema", "triggers", R"sql(
    SELECT current_database() AS trigger_catalog, nspname AS trigger_schema,
      tgname AS trigger_name, event::varchar AS event_manipulation,
      current_database() AS event_object_catalog, nspname AS event_object_schema,
      relname AS event_object_table,
      substring(pg_get_triggerdef(t.oid) FROM 'EXECUTE FUNCTION .*')::varchar AS
        action_statement,
      CASE tgtype & 1 WHEN 1 THEN 'ROW' ELSE 'STATEMENT' END::varchar AS action_orientation,
      CASE tgtype & 2 WHEN 2 THEN 'BEFORE' ELSE 'AFTER' END::varchar AS action_timing
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_trigger t ON tgrelid =
        c.oid
    JOIN (VALUES (4, 'INSERT'), (8, 'DELETE'), (16, 'UPDATE')) events (mask, event) ON tgtype &
        mask <> 0)sql"},
});
// clang-format on

}  // namespace

std::span<const SystemView> get_system_views() { return views; }

}  // namespace interlock::sql
