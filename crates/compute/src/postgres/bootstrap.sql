-- Runs in single-user mode after initdb. An empty line ends a command.
-- Every object gets an OID below 16384 that is the same on every node, and pg_dump omits it.
-- The result may be cached for other clusters, so it must not depend on the configuration.
-- Append only: stored catalogs refer to these OIDs.

CREATE EXTENSION waterline;

-- Tables name the access method "heap", so dumps restore unchanged in both directions.
UPDATE pg_am SET amname = 'local_heap' WHERE amname = 'heap';

-- An OID below 12000 is pinned: it cannot be dropped, and tables record no dependency on it.
INSERT INTO pg_am VALUES (9990, 'heap', 'waterline.table_handler', 't');

-- Compute nodes connect to each other as this role. Its prefix hides it from pg_dumpall and forbids ALTER ROLE.
CREATE ROLE waterline_peer LOGIN SUPERUSER;

UPDATE pg_authid SET rolname = 'pg_waterline_peer' WHERE rolname = 'waterline_peer';

CREATE FUNCTION waterline.verify_index(index regclass, is_unprivileged boolean DEFAULT false) RETURNS boolean
LANGUAGE c STRICT AS 'libwaterline', 'waterline_verify_index';

ALTER EXTENSION waterline ADD FUNCTION waterline.verify_index;

CREATE FUNCTION waterline.get_cluster_id() RETURNS text LANGUAGE c AS 'libwaterline', 'waterline_get_cluster_id';

ALTER EXTENSION waterline ADD FUNCTION waterline.get_cluster_id;

CREATE FUNCTION waterline.describe_published_table(relation regclass) RETURNS bigint
LANGUAGE c STRICT AS 'libwaterline', 'waterline_describe_published_table';

REVOKE ALL ON FUNCTION waterline.describe_published_table FROM PUBLIC;

ALTER EXTENSION waterline ADD FUNCTION waterline.describe_published_table;

CREATE FUNCTION waterline.describe_waits() RETURNS TABLE (participant text, pid integer, holder text)
LANGUAGE c AS 'libwaterline', 'waterline_describe_waits';

-- ADD records the privileges as the initial ones. pg_dump would write out a later GRANT or REVOKE.
REVOKE ALL ON FUNCTION waterline.describe_waits FROM PUBLIC;

ALTER EXTENSION waterline ADD FUNCTION waterline.describe_waits;

CREATE FUNCTION waterline.list_cluster_activity() RETURNS TABLE (node text, entry pg_stat_activity)
LANGUAGE c AS 'libwaterline', 'waterline_list_cluster_activity';

ALTER EXTENSION waterline ADD FUNCTION waterline.list_cluster_activity;

CREATE VIEW waterline.cluster_activity AS SELECT node, (entry).* FROM waterline.list_cluster_activity();

GRANT SELECT ON waterline.cluster_activity TO PUBLIC;

ALTER EXTENSION waterline ADD VIEW waterline.cluster_activity;

CREATE FUNCTION waterline.list_cluster_locks() RETURNS TABLE (node text, entry pg_locks)
LANGUAGE c AS 'libwaterline', 'waterline_list_cluster_locks';

ALTER EXTENSION waterline ADD FUNCTION waterline.list_cluster_locks;

CREATE VIEW waterline.cluster_locks AS SELECT node, (entry).* FROM waterline.list_cluster_locks();

GRANT SELECT ON waterline.cluster_locks TO PUBLIC;

ALTER EXTENSION waterline ADD VIEW waterline.cluster_locks;

-- The other two databases are copied again, so that all three have the same catalog.
ALTER DATABASE template0 IS_TEMPLATE false;

DROP DATABASE template0;

DROP DATABASE postgres;

CREATE DATABASE template0 IS_TEMPLATE true ALLOW_CONNECTIONS false OID 4 STRATEGY file_copy;

UPDATE pg_database SET datcollversion = NULL WHERE datname = 'template0';

REVOKE CREATE, TEMPORARY ON DATABASE template0 FROM PUBLIC;

CREATE DATABASE postgres OID 5 STRATEGY file_copy;

