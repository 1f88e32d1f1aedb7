"""DDL on a relation that initdb created reaches every compute node, or is refused. No node becomes unable to start."""

import psycopg
import pytest

from harness import Cluster

STATEMENTS = [
    # A DBA hides the names of other roles by replacing a view with a narrower one.
    """DROP VIEW information_schema.applicable_roles CASCADE;
    CREATE VIEW information_schema.applicable_roles AS SELECT current_user AS grantee""",
    "DROP VIEW information_schema.role_table_grants CASCADE",
    "ALTER VIEW pg_roles SET (security_invoker)",
    "ALTER VIEW information_schema.enabled_roles RENAME TO hidden_roles",
    "CREATE ROLE app; ALTER VIEW information_schema.tables OWNER TO app",
    "VACUUM FULL information_schema.sql_features",
    "DROP TABLE information_schema.sql_parts",
]
CLASS_QUERY = """SELECT oid, relname, relowner, relnatts, reloptions,
        (SELECT count(*) FROM pg_attribute WHERE attrelid = pg_class.oid),
        (SELECT count(*) FROM pg_index WHERE indrelid = pg_class.oid)
    FROM pg_class ORDER BY 1"""


def check_nodes_agree(cluster: Cluster) -> None:
    assert cluster.query(CLASS_QUERY, compute_index=1) == cluster.query(CLASS_QUERY, compute_index=0)


def test_nodes_agree(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    for statement in STATEMENTS:
        cluster.query(statement)
        check_nodes_agree(cluster)
    for statement in ["ALTER TABLE {} ALTER comments TYPE bytea USING NULL", "CREATE INDEX ON {} (feature_id)"]:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            cluster.query(statement.format("information_schema.sql_features"))
    cluster.restart_node("compute-0")
    check_nodes_agree(cluster)
    assert cluster.query("TABLE information_schema.applicable_roles") == [("postgres",)]
    cluster.query("DROP SCHEMA information_schema CASCADE")
    cluster.restart_node("compute-1")
    check_nodes_agree(cluster)
    assert cluster.query("TABLE orders", compute_index=1) == [(1,)]


def test_drop_waits_for_reader_of_other_node(cluster: Cluster) -> None:
    with cluster.connect_postgres(1) as reader, reader.transaction():
        reader.execute("TABLE information_schema.sequences")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            cluster.query("SET lock_timeout = '200ms'; DROP VIEW information_schema.sequences")
