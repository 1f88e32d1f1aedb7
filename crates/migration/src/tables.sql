SELECT c.oid::bigint, c.oid::regclass::text AS name,
    ARRAY(SELECT json_build_object('name', attname, 'quoted_name', '"' || replace(attname, '"', '""') || '"',
            'type_name', format_type(atttypid, atttypmod), 'type_oid', atttypid::bigint, 'type_modifier', atttypmod,
            'is_generated', attgenerated <> '',
            'key_operator', (SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
                FROM unnest(key.indkey::int2[], key.indclass::oid[]) AS part (number, class)
                JOIN pg_opclass ON pg_opclass.oid = class
                JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
                JOIN pg_operator ON pg_operator.oid = amopopr WHERE number = attnum LIMIT 1))
        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
            AND (attgenerated = '' OR attgenerated = 's' AND current_setting('server_version_num')::int >= 180000)
        ORDER BY attnum) AS columns,
    NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND (indisunique OR indisexclusion)
            AND indexrelid IS DISTINCT FROM key.indexrelid)
        AND coalesce((SELECT bool_and(atttypid = ANY ('{int2,int4,int8,uuid,text,varchar,bytea,date,timestamp,timestamptz}'::regtype[])
                AND NOT EXISTS (SELECT FROM pg_collation WHERE oid = ANY (key.indcollation) AND NOT collisdeterministic))
            FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (key.indkey)), false) AS has_independent_rows,
    EXISTS (SELECT FROM pg_constraint WHERE confrelid = c.oid) AS is_referenced,
    (SELECT string_agg(xmin::text, ' ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0) AS column_versions
FROM pg_class AS c
LEFT JOIN pg_index AS key ON indrelid = c.oid AND indimmediate AND indisvalid AND NOT indisexclusion
    AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
WHERE relkind = 'r' AND relpersistence <> 't' AND c.oid >= 16384 AND relnamespace::regnamespace::text <> 'information_schema'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, c.oid, 'e'))
ORDER BY c.oid
