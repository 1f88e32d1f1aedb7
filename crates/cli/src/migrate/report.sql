SELECT true AS is_refusal, 'wal_level is ' || current_setting('wal_level') || '; set it to logical' AS message
WHERE current_setting('wal_level') <> 'logical'
UNION ALL SELECT true, 'the source is older than PostgreSQL 14' WHERE current_setting('server_version_num')::int < 140000
UNION ALL SELECT true, 'the source is a standby; connect to its primary' WHERE pg_is_in_recovery()
UNION ALL SELECT true, 'two free replication slots are needed; raise max_replication_slots'
WHERE (SELECT count(*) FROM pg_replication_slots) + 2 > current_setting('max_replication_slots')::int
UNION ALL SELECT true, 'three free WAL senders are needed; raise max_wal_senders'
WHERE (SELECT count(*) FROM pg_stat_replication) + 3 > current_setting('max_wal_senders')::int
UNION ALL SELECT true, format('the role %I lacks the CREATE privilege on the database', current_user)
WHERE NOT has_database_privilege(current_database(), 'CREATE')
UNION ALL SELECT true, 'the database has large objects; move them to a bytea column' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
UNION ALL SELECT true, format('%s is hash-partitioned by an enum or an OID type, so its rows belong to other partitions in the target; '
    'use pg_dump', partrelid::regclass)
FROM pg_partitioned_table WHERE partstrat = 'h' AND (SELECT count(*) > 1 FROM pg_inherits WHERE inhparent = partrelid) AND (
    EXISTS (SELECT FROM pg_attribute JOIN oid_types ON type_oid = atttypid WHERE attrelid = partrelid AND attnum = ANY (partattrs))
    OR EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (partclass) AND opcintype = 'anyenum'::regtype))
UNION ALL SELECT DISTINCT true, format('the cutover cannot refresh %s, because %s', reader.oid::regclass,
    format(CASE WHEN input.relispopulated THEN 'its owner may not read %s' ELSE '%s is not populated' END, input.oid::regclass))
FROM pg_class AS reader JOIN pg_rewrite ON ev_class = reader.oid
JOIN pg_depend ON (classid, objid, refclassid) = ('pg_rewrite'::regclass, pg_rewrite.oid, 'pg_class'::regclass)
JOIN pg_class AS input ON input.oid = refobjid AND input.oid <> reader.oid AND input.relkind IN ('r', 'p', 'v', 'm', 'f')
WHERE reader.relkind = 'm' AND reader.relispopulated AND refobjsubid <> 0
    AND NOT (input.relispopulated AND has_column_privilege(reader.relowner, input.oid, refobjsubid::int2, 'SELECT'))
UNION ALL SELECT true, format('the rows of %s are written as its owner, who may not execute %s; run GRANT EXECUTE ON FUNCTION %2$s TO %3$s',
    name, function_oid::regprocedure, relowner::regrole)
FROM tables JOIN table_calls ON table_oid = oid WHERE NOT has_function_privilege(relowner, function_oid, 'EXECUTE')
UNION ALL SELECT true, format('the role %I cannot publish %s; grant it the role %s', current_user, name, relowner::regrole)
FROM tables WHERE NOT pg_has_role(relowner, 'USAGE')
UNION ALL SELECT DISTINCT true, format('the role %I cannot read the tables of %s as their owner; run GRANT %2$s TO %1$I WITH SET TRUE',
    current_user, relowner::regrole)
FROM tables WHERE pg_has_role(relowner, 'USAGE') AND NOT pg_has_role(relowner, current_user, 'MEMBER')
    AND NOT pg_has_role(relowner, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END)
UNION ALL SELECT true, format('the role %I cannot read all of %s; it needs SELECT and BYPASSRLS', current_user, name)
FROM relations WHERE relkind IN ('r', 'S') AND NOT is_member AND (NOT has_table_privilege(oid, 'SELECT') OR row_security_active(oid))
UNION ALL SELECT true, format('%s is unlogged, so its changes cannot be followed; run ALTER TABLE %1$s SET LOGGED', name)
FROM tables WHERE relpersistence = 'u'
UNION ALL SELECT true, format('%s has no replica identity, so a publication would make its UPDATEs and DELETEs fail; '
    'add a primary key, or run ALTER TABLE %1$s REPLICA IDENTITY FULL', name)
FROM tables WHERE relreplident <> 'f' AND indkey IS NULL
UNION ALL SELECT true, format('the replica identity of %s has the generated column %I, which the source cannot publish; '
    'use an index without it', name, attname)
FROM tables JOIN pg_attribute ON attrelid = oid AND NOT attisdropped
WHERE attgenerated = 'v' AND relreplident = 'f'
    OR attgenerated = 's' AND attnum = ANY (indkey) AND current_setting('server_version_num')::int < 180000
UNION ALL SELECT true, format('%s is configuration of the extension %I, whose rows cannot be migrated; use pg_dump', name, extname)
FROM relations JOIN pg_extension ON relations.oid = ANY (extconfig)
UNION ALL SELECT false, format('the function %s mentions %s, which may be refused when it runs', oid::regprocedure, words[1])
FROM pg_proc, regexp_match(coalesce(pg_get_function_sqlbody(oid), prosrc),
    '\m(lo_\w+|(?:pg|txid)_current_snapshot|pg_current_wal_\w+|xmin|xmax|tablesample)\M', 'i') AS words
WHERE oid >= 16384 AND words IS NOT NULL AND probin IS NULL
UNION ALL SELECT false, 'the encoding is SQL_ASCII and the target''s is UTF8, so text must be valid UTF-8, and lengths will count characters'
WHERE current_setting('server_encoding') = 'SQL_ASCII'
UNION ALL SELECT true, 'synchronous_standby_names has *, so commits could wait for the migration; name the standbys'
WHERE current_setting('synchronous_standby_names') LIKE '%*%'
