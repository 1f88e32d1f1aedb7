-- Runs in single-user mode after initdb. An empty line ends a command.
-- Every object gets an OID below 16384 that is the same on every node, and pg_dump omits it.
-- Append only: stored catalogs refer to these OIDs.

CREATE EXTENSION waterline;

-- Tables name the access method "heap", so dumps restore unchanged in both directions.
UPDATE pg_am SET amname = 'local_heap' WHERE amname = 'heap';

-- An OID below 12000 is pinned: it cannot be dropped, and tables record no dependency on it.
INSERT INTO pg_am VALUES (9990, 'heap', 'waterline.table_handler', 't');

-- Compute nodes connect to each other as this role. Its prefix hides it from pg_dumpall and forbids ALTER ROLE.
CREATE ROLE waterline_peer LOGIN SUPERUSER;

UPDATE pg_authid SET rolname = 'pg_waterline_peer' WHERE rolname = 'waterline_peer';

ALTER ROLE postgres PASSWORD :postgres_password;

-- Tells the configured password from one that ALTER ROLE sets. The working directory is the data directory.
COPY (SELECT rolpassword FROM pg_authid WHERE rolname = 'postgres') TO '/proc/self/cwd/configured_verifier';

CREATE FUNCTION waterline.verify_index(index regclass, is_unprivileged boolean DEFAULT false) RETURNS boolean
LANGUAGE c STRICT AS 'libwaterline', 'waterline_verify_index';

ALTER EXTENSION waterline ADD FUNCTION waterline.verify_index;

CREATE FUNCTION waterline.get_cluster_id() RETURNS text LANGUAGE c AS 'libwaterline', 'waterline_get_cluster_id';

ALTER EXTENSION waterline ADD FUNCTION waterline.get_cluster_id;

CREATE FUNCTION waterline.describe_published_table(relation regclass) RETURNS bigint
LANGUAGE c STRICT AS 'libwaterline', 'waterline_describe_published_table';

REVOKE ALL ON FUNCTION waterline.describe_published_table FROM PUBLIC;

ALTER EXTENSION waterline ADD FUNCTION waterline.describe_published_table;

CREATE FUNCTION waterline.list_sessions() RETURNS TABLE (
    node text, pid integer, datname name, usename name, application_name text, client_addr inet, backend_start timestamptz,
    xact_start timestamptz, query_start timestamptz, state_change timestamptz, wait_event_type text, wait_event text,
    state text, query text, backend_type text)
LANGUAGE c AS 'libwaterline', 'waterline_list_sessions';

ALTER EXTENSION waterline ADD FUNCTION waterline.list_sessions;

CREATE FUNCTION waterline.list_lock_waits() RETURNS TABLE (node text, pid integer, blocking_node text, blocking_pid integer)
LANGUAGE c AS 'libwaterline', 'waterline_list_lock_waits';

ALTER EXTENSION waterline ADD FUNCTION waterline.list_lock_waits;

CREATE FUNCTION waterline.describe_waits() RETURNS TABLE (participant text, pid integer, holder text)
LANGUAGE c AS 'libwaterline', 'waterline_describe_waits';

-- ADD records the privileges as the initial ones. pg_dump would write out a later REVOKE.
REVOKE ALL ON FUNCTION waterline.describe_waits FROM PUBLIC;

ALTER EXTENSION waterline ADD FUNCTION waterline.describe_waits;

CREATE FUNCTION waterline.cancel_backend(node text, pid integer) RETURNS boolean
LANGUAGE c STRICT AS 'libwaterline', 'waterline_cancel_backend';

ALTER EXTENSION waterline ADD FUNCTION waterline.cancel_backend;

CREATE FUNCTION waterline.terminate_backend(node text, pid integer) RETURNS boolean
LANGUAGE c STRICT AS 'libwaterline', 'waterline_terminate_backend';

ALTER EXTENSION waterline ADD FUNCTION waterline.terminate_backend;

-- The other two databases are copied again, so that all three have the same catalog.
ALTER DATABASE template0 IS_TEMPLATE false;

DROP DATABASE template0;

DROP DATABASE postgres;

CREATE DATABASE template0 IS_TEMPLATE true ALLOW_CONNECTIONS false OID 4 STRATEGY file_copy;

UPDATE pg_database SET datcollversion = NULL WHERE datname = 'template0';

REVOKE CREATE, TEMPORARY ON DATABASE template0 FROM PUBLIC;

CREATE DATABASE postgres OID 5 STRATEGY file_copy;

