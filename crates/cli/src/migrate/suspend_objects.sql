CREATE TABLE waterline_migration.suspended_objects (suspend_statement, restore_statement, depth) AS
-- A replica session still fires these triggers and rules, and the stream already has their effects.
SELECT format('ALTER TABLE ONLY %s DISABLE %s %I', relation::regclass, kind, name),
    format('ALTER TABLE ONLY %s ENABLE %s %s %I', relation::regclass, CASE mode WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END, kind, name), 0
FROM (SELECT tgrelid, 'TRIGGER', tgname, tgenabled FROM pg_trigger
    UNION ALL SELECT ev_class, 'RULE', rulename, ev_enabled FROM pg_rewrite) AS objects (relation, kind, name, mode)
WHERE mode IN ('A', 'R')
UNION ALL
-- The source's older rows may violate a NOT VALID constraint.
SELECT format('ALTER %s DROP CONSTRAINT %I', object, conname),
    format('ALTER %s ADD CONSTRAINT %I %s; COMMENT ON CONSTRAINT %2$I ON %4$s IS %5$L', object, conname, pg_get_constraintdef(oid),
        regexp_replace(object, '^TABLE ', ''), obj_description(oid, 'pg_constraint')),
    (WITH RECURSIVE ancestors (id) AS (SELECT conrelid UNION SELECT inhparent FROM pg_inherits JOIN ancestors ON inhrelid = id)
        SELECT count(*) FROM ancestors)
FROM pg_constraint, coalesce('TABLE ' || nullif(conrelid, 0)::regclass, 'DOMAIN ' || contypid::regtype) AS object
WHERE contype IN ('c', 'n') AND NOT convalidated AND conenforced AND conislocal;

DO $$ DECLARE statement text; BEGIN
    FOR statement IN SELECT suspend_statement FROM waterline_migration.suspended_objects ORDER BY depth LOOP
        EXECUTE statement;
    END LOOP;
END $$
