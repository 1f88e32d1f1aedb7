WITH RECURSIVE type_parts (whole, part) AS (
    SELECT oid, greatest(typelem, typbasetype) FROM pg_type WHERE typelem <> 0 OR typbasetype <> 0
    UNION ALL SELECT reltype, atttypid FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE attnum > 0 AND oid >= 16384
    UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range
), oid_types (type_oid) AS (
    -- The target has other OIDs, so it hashes the values of these types differently.
    SELECT oid FROM pg_type WHERE typtype = 'e' OR typnamespace = 'pg_catalog'::regnamespace AND typname ~ '^reg'
    UNION SELECT whole FROM type_parts JOIN oid_types ON part = type_oid
), relations AS (
    SELECT oid, oid::regclass AS name, relpersistence, relreplident, relowner, relkind,
        EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, pg_class.oid, 'e')) AS is_member
    FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't' AND relnamespace::regnamespace::text <> 'information_schema'
), tables AS (
    SELECT relations.*, indkey FROM relations LEFT JOIN pg_index ON indrelid = oid AND indimmediate AND indisvalid
        AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
    WHERE relkind = 'r' AND NOT is_member
), calls (classid, objid, function_oid) AS (
    SELECT classid, objid, pg_proc.oid FROM pg_depend
    LEFT JOIN pg_operator ON (refclassid, refobjid) = ('pg_operator'::regclass, pg_operator.oid)
    JOIN pg_proc ON pg_proc.oid = CASE refclassid WHEN 'pg_proc'::regclass THEN refobjid ELSE oprcode::oid END
    WHERE proacl IS NOT NULL OR pg_proc.oid >= 16384
), check_calls AS (
    SELECT conrelid, contypid, function_oid FROM calls
    JOIN pg_constraint ON (classid, objid) = ('pg_constraint'::regclass, oid) WHERE contype = 'c' AND convalidated
), type_calls (type_oid, function_oid) AS (
    SELECT contypid, function_oid FROM check_calls WHERE contypid <> 0
    UNION SELECT whole, function_oid FROM type_parts JOIN type_calls ON part = type_oid
), table_calls (table_oid, function_oid) AS (
    -- The functions of users, and those without default privileges, that the insertion of a row, or the planning of a read, calls.
    SELECT conrelid, function_oid FROM check_calls
    UNION SELECT typrelid, function_oid FROM type_calls JOIN pg_type ON oid = type_oid
    UNION SELECT coalesce(indrelid, objid), function_oid FROM calls LEFT JOIN pg_index ON indexrelid = objid
    WHERE classid = 'pg_class'::regclass
    UNION SELECT relid::oid, function_oid FROM calls
    JOIN pg_partitioned_table ON (classid, objid) = ('pg_class'::regclass, partrelid), pg_partition_tree(partrelid)
    UNION SELECT stxrelid, function_oid FROM calls JOIN pg_statistic_ext ON (classid, objid) = ('pg_statistic_ext'::regclass, oid)
    UNION SELECT adrelid, function_oid FROM calls JOIN pg_attrdef ON (classid, objid) = ('pg_attrdef'::regclass, oid)
    JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated = 's' AND current_setting('server_version_num')::int < 180000
)
