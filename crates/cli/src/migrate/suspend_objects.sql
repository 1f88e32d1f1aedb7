CREATE UNLOGGED TABLE waterline_migration.suspended_objects (suspend_statement, restore_statement, depth) AS
-- A replica session still fires these triggers and rules, and the stream already has their effects.
SELECT format('ALTER TABLE ONLY %s DISABLE %s %I', relation::regclass, kind, name),
    format('ALTER TABLE ONLY %s ENABLE %s %s %I', relation::regclass, CASE mode WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END, kind, name), 0
FROM (SELECT tgrelid, 'TRIGGER', tgname, tgenabled FROM pg_trigger
    UNION ALL SELECT ev_class, 'RULE', rulename, ev_enabled FROM pg_rewrite) AS objects (relation, kind, name, mode)
WHERE mode IN ('A', 'R')
UNION ALL
-- The source's older rows may violate a NOT VALID constraint.
SELECT format('ALTER %s DROP CONSTRAINT %I', object, conname),
    format('SET waterline.expression_role = %6$L; ALTER %1$s ADD CONSTRAINT %I %s; RESET ALL; RESET waterline.expression_role; '
        'COMMENT ON CONSTRAINT %2$I ON %4$s IS %5$L',
        object, conname, pg_get_constraintdef(oid), regexp_replace(object, '^TABLE ', ''), obj_description(oid, 'pg_constraint'),
        pg_get_userbyid(coalesce((SELECT relowner FROM pg_class WHERE oid = conrelid), (SELECT typowner FROM pg_type WHERE oid = contypid)))),
    (WITH RECURSIVE ancestors (id) AS (SELECT conrelid UNION SELECT inhparent FROM pg_inherits JOIN ancestors ON inhrelid = id)
        SELECT count(*) FROM ancestors)
FROM pg_constraint, coalesce('TABLE ' || nullif(conrelid, 0)::regclass, 'DOMAIN ' || contypid::regtype) AS object
WHERE contype IN ('c', 'n') AND NOT convalidated AND conenforced AND conislocal
UNION ALL
-- A partition's valid copy of such a constraint is dropped with it. It is added again at once, and the parent's merges with it.
SELECT format('SET waterline.expression_role = %L; ALTER TABLE %s ADD CONSTRAINT %I %s; RESET ALL; RESET waterline.expression_role',
    pg_get_userbyid(relowner), child.conrelid::regclass, child.conname, pg_get_constraintdef(child.oid)), 'SELECT', 1 << 30
FROM pg_constraint AS child JOIN pg_class ON pg_class.oid = child.conrelid AND relispartition JOIN pg_inherits ON inhrelid = child.conrelid
JOIN pg_constraint AS parent ON (parent.conrelid, parent.contype) = (inhparent, child.contype) AND NOT parent.convalidated AND parent.conenforced
WHERE child.convalidated AND CASE child.contype WHEN 'c' THEN parent.conname = child.conname WHEN 'n' THEN
    (SELECT count(DISTINCT attname) = 1 FROM pg_attribute WHERE (attrelid, attnum) IN ((inhrelid, child.conkey[1]), (inhparent, parent.conkey[1]))) END
UNION ALL
-- Each table is read and written as its owner, who may have given up privileges, as on an append-only table.
SELECT DISTINCT format('GRANT %s TO %s', privilege, relowner::regrole), format('REVOKE %s FROM %s; %s', privilege, relowner::regrole, column_grants), 0
FROM pg_class, LATERAL (
    -- REVOKE on a table also revokes that privilege on its columns.
    SELECT format('%s ON TABLE %s', name, pg_class.oid::regclass), (
        SELECT string_agg(format('GRANT %s (%I) ON %s TO %s %s;', name, attname, attrelid::regclass, relowner::regrole,
            CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END), ' ')
        FROM pg_attribute, aclexplode(attacl)
        WHERE attrelid = pg_class.oid AND NOT attisdropped AND (grantor, grantee, privilege_type) = (relowner, relowner, name))
    FROM unnest('{SELECT,INSERT,DELETE,TRUNCATE}'::text[]) AS name
    WHERE NOT has_table_privilege(relowner, pg_class.oid, name)
    UNION ALL SELECT format('USAGE ON SCHEMA %s', relnamespace::regnamespace), NULL WHERE NOT has_schema_privilege(relowner, relnamespace, 'USAGE')
) AS missing (privilege, column_grants)
WHERE relkind = 'r' AND relpersistence <> 't' AND pg_class.oid >= 16384;

DO $$ DECLARE statement text; BEGIN
    FOR statement IN SELECT suspend_statement FROM waterline_migration.suspended_objects ORDER BY depth LOOP
        EXECUTE statement;
    END LOOP;
END $$
