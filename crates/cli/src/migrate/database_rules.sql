WITH RECURSIVE own_database AS (
    SELECT * FROM pg_database WHERE datname = current_database()
), grants AS (
    SELECT item.*, datdba FROM own_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) AS item
-- A grant follows the one that gave its grantor the grant option.
), grantors (grantor, privilege_type, path) AS (
    SELECT DISTINCT grantor, privilege_type, ARRAY[grantor] FROM grants WHERE grantor = datdba
    UNION SELECT grantee, privilege_type, path || grantee FROM grants JOIN grantors USING (grantor, privilege_type)
    WHERE is_grantable AND grantee <> ALL (path)
-- No dump has the settings of ALTER ROLE ALL. In this database they have the effect of its own.
), settings AS (
    SELECT DISTINCT ON (setrole, lower(name)) setrole, name, substr(setting, length(name) + 2) AS value
    FROM pg_db_role_setting, unnest(setconfig) AS setting, split_part(setting, '=', 1) AS name
    WHERE setdatabase = (SELECT oid FROM own_database) OR (setdatabase, setrole) = (0, 0)
    ORDER BY setrole, lower(name), setdatabase DESC
)
SELECT pg_get_userbyid(datdba) AS owner, datconnlimit AS connection_limit, shobj_description(oid, 'pg_database') AS comment,
    current_user AS reader, datacl IS NULL AS has_default_privileges,
    ARRAY(SELECT json_build_object('grantor', pg_get_userbyid(grantor), 'grantee', pg_get_userbyid(nullif(grantee, 0)),
            'privilege', privilege_type, 'is_grantable', is_grantable)
        FROM grants ORDER BY (SELECT min(cardinality(path)) FROM grantors
            WHERE (grantors.grantor, grantors.privilege_type) = (grants.grantor, grants.privilege_type)), grantor, grantee) AS grants,
    ARRAY(SELECT json_build_object('role', pg_get_userbyid(nullif(setrole, 0)), 'name', name, 'elements', CASE
            -- SET quotes each element of these lists, so it needs them apart.
            WHEN name IN ('search_path', 'local_preload_libraries', 'session_preload_libraries') AND value ~ '\S' THEN
                ARRAY(SELECT coalesce(replace(parts[1], '""', '"'), CASE name WHEN 'search_path' THEN lower(parts[2] COLLATE "C") ELSE parts[2] END)
                    FROM regexp_matches(value, '"((?:[^"]|"")*)"|([^\s,"][^\s,]*)', 'g') AS parts)
            ELSE ARRAY[value] END)
        -- The target has neither the source's tablespaces nor its access methods, and finds its own libraries by its own paths.
        FROM settings WHERE name NOT IN ('default_tablespace', 'temp_tablespaces', 'default_table_access_method',
            'dynamic_library_path', 'extension_control_path')) AS settings
FROM own_database
