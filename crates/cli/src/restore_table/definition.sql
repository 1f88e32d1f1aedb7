-- The statements that create the table $2 like the table $1, both qualified and quoted. Indexes and sequences get new names.
WITH source AS (
    SELECT *, oid::regclass::text AS name FROM pg_class WHERE oid = $1::text::regclass
), columns AS (
    SELECT attribute.*, typcollation, pg_get_expr(adbin, adrelid) AS expression, sequence.*,
        attidentity = '' AND seqrelid IS NOT NULL AS is_serial,
        format('START %s INCREMENT %s MINVALUE %s MAXVALUE %s CACHE %s %s',
            seqstart, seqincrement, seqmin, seqmax, seqcache, CASE WHEN seqcycle THEN 'CYCLE' END) AS sequence_options
    FROM source
    JOIN pg_attribute AS attribute ON attrelid = source.oid AND attnum > 0 AND NOT attisdropped
    JOIN pg_type ON pg_type.oid = atttypid
    LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    LEFT JOIN pg_sequence AS sequence ON seqrelid = pg_get_serial_sequence(source.name, attname)::regclass
        AND (attidentity <> '' OR atttypid IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype)
            AND pg_get_expr(adbin, adrelid) = format('nextval(%L::regclass)', seqrelid::regclass))
), constraints AS (
    SELECT conindid, contype = 'p' OR contype = 'n' AND convalidated AS is_inline,
        CASE contype WHEN 'c' THEN format('CONSTRAINT %I ', conname) ELSE '' END || pg_get_constraintdef(pg_constraint.oid) AS definition
    FROM source JOIN pg_constraint ON conrelid = source.oid WHERE contype IN ('p', 'n', 'c', 'u', 'x')
)
SELECT
    relowner AS owner_id,
    format('CREATE TABLE %s (%s)', $2::text, array_to_string(ARRAY(
        SELECT concat_ws(' ', quote_ident(attname),
            CASE WHEN is_serial THEN 'serial' || attlen ELSE format_type(atttypid, atttypmod) END,
            CASE WHEN attcollation <> typcollation THEN 'COLLATE ' || attcollation::regcollation END,
            CASE
                -- The identity column of a partition has no sequence of its own.
                WHEN attidentity <> '' AND seqrelid IS NOT NULL THEN format('GENERATED %s AS IDENTITY (%s)',
                    CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, sequence_options)
                WHEN attgenerated <> '' THEN format(
                    'GENERATED ALWAYS AS (%s) %s', expression, CASE attgenerated WHEN 's' THEN 'STORED' ELSE 'VIRTUAL' END)
                WHEN seqrelid IS NULL THEN 'DEFAULT (' || expression || ')'
            END)
        FROM columns ORDER BY attnum
    ) || ARRAY(SELECT definition FROM constraints WHERE is_inline), ', '))
    || array_to_string(ARRAY(
        SELECT format('; ALTER TABLE %s ALTER %I DROP NOT NULL', $2, attname) FROM columns WHERE is_serial AND NOT attnotnull
    ), '') AS creation,
    array_to_string(ARRAY(SELECT quote_ident(attname) FROM columns WHERE attgenerated = '' ORDER BY attnum), ', ') AS column_list,
    CASE relkind WHEN 'p' THEN '' ELSE 'ONLY ' END || name AS row_source,
    ARRAY(SELECT attname::text FROM columns WHERE seqrelid IS NOT NULL ORDER BY attnum) AS sequence_columns,
    ARRAY(SELECT relfilenode FROM columns JOIN pg_class ON oid = seqrelid ORDER BY attnum) AS sequence_ids,
    ARRAY(
        SELECT format('DO %L', format('BEGIN EXECUTE %L || pg_get_serial_sequence(%L, %L) || %L; END',
            'ALTER SEQUENCE ', $2, attname, format(' AS %s %s RESTART', seqtypid::regtype, sequence_options)))
        FROM columns WHERE is_serial
    )
    || ARRAY(SELECT format('ALTER TABLE %s ADD %s', $2, definition) FROM constraints WHERE NOT is_inline)
    || ARRAY(
        SELECT format('CREATE %sINDEX ON %s %s', uniqueness, $2, substr(pg_get_indexdef(indexrelid), 1 + length(format(
            'CREATE %sINDEX %I ON %s%s ', uniqueness, index.relname, CASE index.relkind WHEN 'I' THEN 'ONLY ' END, source.name))))
        FROM pg_index JOIN pg_class AS index ON index.oid = indexrelid,
            LATERAL (SELECT CASE WHEN indisunique THEN 'UNIQUE ' END) AS options (uniqueness)
        WHERE indrelid = source.oid AND indisvalid AND indexrelid NOT IN (SELECT conindid FROM constraints) ORDER BY indexrelid
    )
    -- Without policies, row security hides every row.
    || ARRAY(SELECT format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', $2) WHERE relrowsecurity)
    || ARRAY(SELECT format('ALTER TABLE %s FORCE ROW LEVEL SECURITY', $2) WHERE relforcerowsecurity) AS completions
FROM source
