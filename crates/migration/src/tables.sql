WITH RECURSIVE domains (domain_oid, base_oid) AS (
    SELECT oid, typbasetype FROM pg_type WHERE typtype = 'd'
    UNION ALL SELECT domain_oid, typbasetype FROM domains JOIN pg_type ON oid = base_oid AND typtype = 'd'
), base_types AS MATERIALIZED (
    SELECT jsonb_object_agg(domain_oid, base_oid) AS by_domain FROM domains JOIN pg_type ON oid = base_oid AND typtype <> 'd'
), search_columns AS MATERIALIZED (
    -- Before PostgreSQL 18, the generated text search values that no foreign key uses.
    SELECT attrelid, attnum, pg_attrdef.oid AS expression_oid
    FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attgenerated = 's' AND current_setting('server_version_num')::int < 180000
        AND coalesce((SELECT by_domain ->> atttypid::text FROM base_types)::oid, atttypid)
            = ANY ('{tsvector, tsquery, tsvector[], tsquery[]}'::regtype[]::oid[])
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE contype = 'f'
            AND (conrelid = attrelid AND attnum = ANY (conkey) OR confrelid = attrelid AND attnum = ANY (confkey)))
), direct_calls AS MATERIALIZED (
    -- Built-in functions and operators get no dependency. PostgreSQL 14 records one for the column, and later versions for the expression.
    SELECT attrelid, attnum, coalesce(oprcode::oid, refobjid) AS function_oid
    FROM search_columns, LATERAL (VALUES ('pg_attrdef'::regclass, expression_oid, 0), ('pg_class', attrelid, attnum)) AS object (classid, objid, objsubid)
    JOIN pg_depend USING (classid, objid, objsubid)
    LEFT JOIN pg_operator ON (refclassid, refobjid) = ('pg_operator'::regclass, pg_operator.oid)
    WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
), functions AS NOT MATERIALIZED (
    SELECT pg_proc.oid, proname, provolatile, prokind, lanname, lower(substring(proname, '(\w+)\W*$')) COLLATE "C" AS last_word,
        -- `body` lacks comments and strings, unless an escaped quote or a dollar quote makes their ends uncertain.
        CASE WHEN lanname IN ('sql', 'plpgsql') AND pg_proc.oid >= 16384 THEN (
            SELECT CASE WHEN code ~ '\\''|\$\w*\$' THEN code
                ELSE regexp_replace(code, '("[^"]*")|--[^\n\r]*|/\*(?:[^*]|\*+[^*/])*\*+/|''[^'']*''', '\1 ', 'g') END
            FROM lower(concat_ws(' ', pg_get_function_arguments(pg_proc.oid), pg_get_function_sqlbody(pg_proc.oid), prosrc)) AS code
        ) END COLLATE "C" AS body
    FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
), reached_calls (root_oid, function_oid) AS (
    -- No catalog has the calls of a body. So a name before a parenthesis stands for all functions of that name, and likewise an operator or a cast.
    SELECT function_oid, function_oid FROM direct_calls
    UNION SELECT root_oid, callee_oid FROM reached_calls JOIN functions AS caller ON caller.oid = function_oid, LATERAL (
        SELECT oid FROM functions WHERE last_word IN (SELECT (regexp_matches(caller.body, '(\w+)(?:\W*")?\s*\(', 'g'))[1])
        UNION ALL SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384 AND strpos(caller.body, oprname) > 0
        UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384 AND caller.body ~ '::|\mcast\M') AS callees (callee_oid)
    WHERE caller.body IS NOT NULL
), stateful_functions (function_oid) AS MATERIALIZED (
    -- Those that reach a function which may read a relation or the session's state. The CASE lists the ones that do not.
    SELECT root_oid FROM reached_calls JOIN functions ON oid = function_oid WHERE NOT CASE
        WHEN body IS NOT NULL THEN body !~ '\m(execute|show|user|(session|system)_user|current_\w+|localtime(stamp)?)\M'
            -- Only ASCII names are recognized, and a text search call without a second argument reads the default configuration.
            AND body !~ '[^[:ascii:]]' AND body !~ 'to_ts(vector|query)"?\s*\((?![^][(),]*(\([^()]*\)[^][(),]*)?,)'
            AND NOT (body ~ '\m(from|table)\M' AND EXISTS (SELECT FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
                AND relnamespace::regnamespace::text <> 'information_schema'
                AND lower(substring(relname, '(\w+)\W*$')) IN (SELECT (regexp_matches(body, '\w+', 'g'))[1])))
        -- These are STABLE only because they call a dictionary or a type's output function.
        WHEN lanname IN ('c', 'internal') AND proname ~ '^(unaccent|array_to_string|concat(_ws)?|format|to_jsonb?|jsonb?_build_(array|object))$' THEN true
        -- Every overload is reached. The first branch excludes the STABLE ones of text search, and `length` has one for encodings.
        WHEN oid < 16384 THEN provolatile = 'i' OR proname ~ '^(to_tsvector|(plain|phrase|websearch_)?to_tsquery|length)$'
        ELSE lanname IN ('c', 'internal') AND prokind = 'f' AND provolatile = 'i' END
), computed_columns AS MATERIALIZED (
    SELECT attrelid, attnum FROM search_columns EXCEPT SELECT attrelid, attnum FROM direct_calls JOIN stateful_functions USING (function_oid)
), stored_columns AS NOT MATERIALIZED (
    -- Omits the columns that the target computes.
    SELECT attrelid, attnum, attgenerated, atttypid, '"' || replace(attname, '"', '""') || '"' AS quoted_name FROM pg_attribute
    WHERE attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
        AND NOT (attgenerated = 's' AND (attrelid, attnum) IN (TABLE computed_columns))
)
SELECT c.oid::bigint, c.oid::regclass::text AS name, pg_get_userbyid(relowner) AS owner_name,
    ARRAY(SELECT json_build_object('name', attname, 'quoted_name', '"' || replace(attname, '"', '""') || '"',
            'type_name', format_type(atttypid, atttypmod), 'type_oid', atttypid::bigint, 'type_modifier', atttypmod,
            'base_type_name', format_type(base.oid, -1),
            'has_text_cast', EXISTS (SELECT FROM pg_cast JOIN pg_proc ON pg_proc.oid = base.typinput
                WHERE (castsource, casttarget) = ('text'::regtype, base.oid) AND castmethod <> 'i'
                    AND (castmethod = 'f' OR prosrc NOT IN ('textin', 'varcharin', 'bpcharin'))),
            'key_operator', part.operator,
            'key_collation', nullif(nullif(part.collation_oid, attcollation), 0)::regcollation::text)
        FROM pg_attribute
        JOIN pg_type AS base ON base.oid = coalesce((by_domain ->> atttypid::text)::oid, atttypid)
        LEFT JOIN LATERAL (SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) AS operator, collation_oid
            FROM unnest(key.indkey::int2[], key.indclass::oid[], key.indcollation::oid[]) AS part (number, class, collation_oid)
            JOIN pg_opclass ON pg_opclass.oid = class
            JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
            JOIN pg_operator ON pg_operator.oid = amopopr WHERE number = attnum LIMIT 1) AS part ON true
        WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
            AND (attgenerated = '' OR attgenerated = 's' AND current_setting('server_version_num')::int >= 180000)
        ORDER BY attnum) AS columns,
    ARRAY(SELECT quoted_name FROM stored_columns WHERE attrelid = c.oid ORDER BY attnum) AS stored_column_names,
    ARRAY(SELECT quoted_name FROM stored_columns WHERE attrelid = c.oid AND attgenerated = 's' ORDER BY attnum) AS generated_column_names,
    current_setting('server_version_num')::int < 180000
        AND EXISTS (SELECT FROM stored_columns WHERE attrelid = c.oid AND atttypid = 'tsvector'::regtype) AS has_outdated_lexemes,
    NOT pg_has_role(relowner, current_user, 'MEMBER') AND current_setting('event_triggers', true) IS DISTINCT FROM 'off'
        AND EXISTS (SELECT FROM pg_event_trigger WHERE evtevent IN ('ddl_command_start', 'ddl_command_end')
            AND evtenabled IN ('A', CASE current_setting('session_replication_role') WHEN 'replica' THEN 'R' ELSE 'O' END::"char")
            AND coalesce(evttags && '{CREATE SCHEMA,CREATE VIEW,CREATE FUNCTION,ALTER FUNCTION,GRANT}', true)) AS fires_event_triggers,
    NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND (indisunique OR indisexclusion)
            AND indexrelid IS DISTINCT FROM key.indexrelid)
        AND coalesce((SELECT bool_and(atttypid = ANY ('{int2,int4,int8,uuid,text,varchar,bytea,date,timestamp,timestamptz}'::regtype[])
                AND NOT EXISTS (SELECT FROM pg_collation WHERE oid = ANY (key.indcollation) AND NOT collisdeterministic))
            FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (key.indkey)), false) AS has_independent_rows,
    EXISTS (SELECT FROM pg_constraint WHERE confrelid = c.oid) AS is_referenced,
    json_build_object('file_node', relfilenode::bigint, 'columns', ARRAY(
        SELECT json_build_object('xmin', xmin::text, 'has_missing_value', atthasmissing)
        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)) AS version
FROM base_types, pg_class AS c
LEFT JOIN pg_index AS key ON indrelid = c.oid AND indimmediate AND indisvalid AND NOT indisexclusion
    AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
WHERE relkind = 'r' AND relpersistence <> 't' AND c.oid >= 16384 AND relnamespace::regnamespace::text <> 'information_schema'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, c.oid, 'e'))
ORDER BY c.oid
