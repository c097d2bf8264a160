package amalgam;

import static amalgam.PostgresChecks.SERVICE_TABLE;
import static amalgam.PostgresChecks.USED;

import java.sql.SQLException;
import java.util.StringJoiner;

/** Finds the tables of a branch that an adapter or proxy may write, even indirectly. */
final class ServiceWrites {
  /** The functions that may run with more than their session's rights. Mostly there are few. */
  private static final String PRIVILEGED =
      """
      privileged (id) AS (SELECT oid FROM pg_proc WHERE oid >= 16384
          AND (prosecdef OR prorettype = 'trigger'::regtype)
        UNION SELECT refobjid FROM pg_depend JOIN pg_proc p ON p.oid = refobjid
          WHERE refclassid = 'pg_proc'::regclass AND provolatile = 'v' AND classid IN (
            'pg_attrdef'::regclass, 'pg_constraint'::regclass, 'pg_policy'::regclass,
            'pg_rewrite'::regclass, 'pg_trigger'::regclass)
        UNION SELECT callee.oid FROM privileged,
          unnest((SELECT regexp_split_to_array(lower(CASE WHEN prosrc <> '' THEN prosrc ELSE
            (SELECT string_agg(refobjid::regproc::text, ' ') FROM pg_depend
              WHERE classid = 'pg_proc'::regclass AND objid = id) END), '[^[:alnum:]_]+')
            FROM pg_proc WHERE oid = id)) word,
          (SELECT oid, substring(lower(proname), '[[:alnum:]_]+') AS first_word
            FROM pg_proc WHERE oid >= 16384 OFFSET 0) callee WHERE word = first_word),
      privileged_ids AS MATERIALIZED (SELECT array_agg(id) FROM privileged)
      """;
  /** PostgreSQL's own libraries whose volatile functions write no table in their transaction. */
  private static final String HARMLESS_LIBRARIES =
      "amcheck|autoinc|dblink|insert_username|isn|lo|moddatetime|pageinspect|pg_buffercache"
          + "|pg_freespacemap|pg_prewarm|pg_stat_statements|pg_trgm|pg_visibility|pgcrypto"
          + "|pgrowlocks|pgstattuple|postgres_fdw|sslinfo|tablefunc|tcn|tsm_system_rows"
          + "|tsm_system_time|uuid-ossp";
  /** Those of them that may be opaque, each with its source if that is in SQL or PL/pgSQL. */
  private static final String SUSPECTS =
      ("WITH RECURSIVE " + PRIVILEGED)
          + """
          SELECT oid, (SELECT nullif(prosrc, '') FROM pg_language l
              WHERE l.oid = prolang AND lanname IN ('sql', 'plpgsql'))
            FROM pg_proc p WHERE oid = ANY ((TABLE privileged_ids)::oid[]) AND probin IS NULL
            AND CASE WHEN prosrc = '' THEN to_jsonb(p) ->> 'prosqlbody' ELSE prosrc END ~* ?
          """;
  /** Code in C and dynamic SQL may write all that the role which they run as may write. */
  private static final String OPAQUE =
      """
      SELECT NULL, CASE WHEN prosecdef THEN proowner END, oid, true, prosecdef,
        'INSERT, UPDATE', 0 FROM pg_proc WHERE oid = ANY ((TABLE privileged_ids)::oid[]) AND CASE
          WHEN probin IS NOT NULL THEN provolatile = 'v' AND probin !~ '(^|/)(%s)$'
          ELSE oid = ANY (?::text::oid[]) END
      """
          .formatted(HARMLESS_LIBRARIES);
  /**
   * The relations and functions that may write, or call, the one named `way`: by a view or rule, a
   * cascading key, a parent table, a trigger, a default, check or policy, or a function's body. A
   * definer lends its owner's rights, and a cascade lends those of its table's owner. The rights
   * include SELECT if even to read the relation calls the function.
   *
   * <p>The events say which cascades lead on, with the bits of a trigger's type: 8 for a delete, 16
   * for an update, and 2 if the code runs during the cascade. 128 is for SET DEFAULT. Before
   * PostgreSQL 18, an AFTER trigger runs later, as the role of the statement that began it all. An
   * update of a parent table may move a row, by a delete and an insert (4).
   */
  private static final String WAYS_TO_IT =
      """
      SELECT NULL::oid AS lender, ev_class AS id, false AS is_function,
        rights !~ 'SELECT' AS suffices,
        CASE WHEN rights ~ 'SELECT' THEN rights ELSE 'INSERT, UPDATE' END AS rights, 26 AS events
        FROM pg_depend JOIN pg_rewrite w
        ON w.oid = objid AND classid = 'pg_rewrite'::regclass
        WHERE refclassid = 'pg_class'::regclass AND refobjid = way.id AND NOT is_function
        AND CASE WHEN ev_class <> refobjid THEN ev_type <> '1' OR rights ~ 'SELECT'
          OR pg_relation_is_updatable(ev_class, false) > 0 END
      UNION ALL SELECT (SELECT relowner FROM pg_class WHERE oid = conrelid AND events & 2 > 0),
        confrelid, false, true, 'UPDATE', causes | (events & 2) FROM pg_constraint, LATERAL (
          SELECT 8 * (events & CASE confdeltype WHEN 'c' THEN 8 WHEN 'n' THEN 16
              WHEN 'd' THEN 144 ELSE 0 END > 0)::int
            + 16 * (events & CASE confupdtype WHEN 'c' THEN 16 WHEN 'n' THEN 16
              WHEN 'd' THEN 144 ELSE 0 END > 0)::int AS causes) parent
        WHERE conrelid = way.id AND NOT is_function AND causes > 0
      UNION ALL SELECT NULL, inhparent, false, rights !~ 'SELECT', rights,
        events | CASE WHEN events & 12 > 0 THEN 16 ELSE 0 END FROM pg_inherits
        WHERE inhrelid = way.id AND NOT is_function
      UNION ALL SELECT NULL, tgrelid, false, suffices, 'INSERT, UPDATE', (tgtype & 30)
          | CASE WHEN current_setting('server_version_num')::int >= 180000 THEN 2 ELSE 0 END
        FROM pg_trigger WHERE tgfoid = way.id AND is_function AND NOT tgisinternal
      UNION ALL SELECT NULL, caller, false, false, needs, causes FROM pg_depend, LATERAL (
          SELECT adrelid, 'INSERT, UPDATE', 134 FROM pg_attrdef
            WHERE (tableoid, oid) = (classid, objid)
          UNION ALL SELECT conrelid, 'INSERT, UPDATE', 22 FROM pg_constraint
            WHERE (tableoid, oid) = (classid, objid) AND conrelid <> 0
          UNION ALL SELECT attrelid, 'INSERT, UPDATE', 22 FROM pg_constraint c JOIN pg_attribute
            ON atttypid = contypid WHERE (c.tableoid, c.oid) = (classid, objid) AND contypid <> 0
          UNION ALL SELECT tgrelid, 'INSERT, UPDATE', (tgtype & 30) | 2 FROM pg_trigger
            WHERE (tableoid, oid) = (classid, objid) AND tgfoid <> refobjid
          UNION ALL SELECT polrelid, 'SELECT, INSERT, UPDATE', 0 FROM pg_policy
            WHERE (tableoid, oid) = (classid, objid)
          UNION ALL SELECT ev_class, 'SELECT, INSERT, UPDATE', 26 FROM pg_rewrite
            WHERE (tableoid, oid) = (classid, objid)) callers (caller, needs, causes)
        WHERE refclassid = 'pg_proc'::regclass AND refobjid = way.id AND is_function
      UNION ALL SELECT CASE WHEN prosecdef THEN proowner END,
        p.oid, true, prosecdef AND (is_function
          OR has_any_column_privilege(proowner, way.id, rights)
          OR has_table_privilege(proowner, way.id, 'DELETE, TRUNCATE')), 'INSERT, UPDATE', 0
        FROM pg_proc p, lower(CASE WHEN is_function
          THEN (SELECT proname FROM pg_proc WHERE oid = way.id)
          ELSE (SELECT relname FROM pg_class WHERE oid = way.id) END) name
        WHERE p.oid = ANY ((TABLE privileged_ids)::oid[]) AND CASE
          WHEN prosrc = '' THEN (provolatile = 'v' OR rights ~ 'SELECT')
            AND way.id IN (SELECT refobjid FROM pg_depend
              WHERE classid = 'pg_proc'::regclass AND objid = p.oid)
          WHEN probin IS NOT NULL THEN false
          WHEN strpos(lower(prosrc), split_part(name, '"', 1)) = 0 THEN false
          WHEN is_function OR rights ~ 'SELECT'
            OR prosrc ~* '[[:<:]](insert|update|delete|merge|truncate|copy)[[:>:]]'
          THEN regexp_split_to_array(lower(prosrc), '[^[:alnum:]_]+') || ''::text
            @> regexp_split_to_array(name, '[^[:alnum:]_]+') END
      """;
  /** A superuser counts only if it owns the service's table, or has a service's session. */
  private static final String SERVICE_ROLES =
      ("SELECT r.oid FROM pg_roles r, (SELECT " + SERVICE_TABLE + " AS id) theirs")
          + " WHERE rolcanlogin AND has_table_privilege(r.oid, id, 'INSERT')"
          + " AND (NOT rolsuper OR r.oid = ALL (SELECT relowner FROM pg_class WHERE oid = id)"
          + " OR r.oid IN (SELECT usesysid FROM pg_stat_activity"
          + " WHERE application_name LIKE 'amalgam:%'))";
  /** A way suffices if its user needs no right on what lies behind it. */
  private static final String WRITER_MAY_TAKE_WAY =
      """
      suffices AND CASE WHEN is_function THEN has_function_privilege(writer.role, way.id, 'EXECUTE')
        AND pg_get_function_result(way.id) NOT IN ('trigger', 'event_trigger') IS NOT FALSE
        ELSE has_any_column_privilege(writer.role, way.id, rights)
          OR has_table_privilege(writer.role, way.id, 'DELETE, TRUNCATE') END
      """;
  /**
   * A way leads either to a table that the branch uses, or to opaque code, which then runs as the
   * way's lender. The writers are the service's roles, and the lenders that they can reach.
   */
  private static final String SHARED =
      ("WITH RECURSIVE " + PRIVILEGED)
          + ", way (target, lender, id, is_function, suffices, rights, events) AS ("
          + " SELECT used.oid, NULL, used.oid::oid, false, true, 'INSERT, UPDATE', 26"
          + (" FROM (" + USED)
          + (" AND relkind <> 'S' AND relname <> 'amalgam_branches') used UNION " + OPAQUE)
          + " UNION SELECT target, CASE WHEN target IS NULL THEN coalesce(way.lender, next.lender)"
          + " END, next.id, next.is_function, next.suffices, next.rights, next.events"
          + (" FROM way, LATERAL (" + WAYS_TO_IT + ") next), writer (role) AS (" + SERVICE_ROLES)
          + " UNION SELECT lender FROM writer, way WHERE lender IS NOT NULL AND "
          + (WRITER_MAY_TAKE_WAY + ") SELECT target FROM writer, way WHERE target IS NOT NULL AND ")
          + WRITER_MAY_TAKE_WAY;

  private ServiceWrites() {}

  /** One such table, or null. */
  static String sharedTable(Session branch) throws SQLException {
    // The planner takes these queries for long ones, and would compile them for seconds.
    String jit = branch.value("SELECT current_setting('jit'), set_config('jit', 'off', true)");
    StringJoiner opaque = new StringJoiner(",", "{", "}");
    for (String[] code : branch.rows(SUSPECTS, PostgresText.dynamicPattern() + "|\\mspi_")) {
      if (code[1] == null || PostgresText.isOpaque(code[1])) {
        opaque.add(code[0]);
      }
    }
    return branch.value(SHARED + "; SET LOCAL jit = " + jit, opaque.toString());
  }
}
