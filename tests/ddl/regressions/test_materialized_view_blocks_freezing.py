"""VACUUM must advance `datfrozenxid`, or PostgreSQL stops assigning transaction ids after 2^31 of them."""

from harness import Cluster

CONSUME_IDS = "DO $$ BEGIN FOR i IN 1..5000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$"
DATABASE_AGE = "SELECT age(datfrozenxid) FROM pg_database WHERE datname = current_database()"
RELATIONS_WITH_IDS = "SELECT relname FROM pg_class WHERE oid >= 16384 AND NOT (relfrozenxid = '0' AND relminmxid = '0')"
STATEMENTS = [
    "CREATE TABLE orders AS SELECT generate_series(1, 10) AS id",
    "CREATE MATERIALIZED VIEW revenue AS SELECT count(*) FROM orders",
    "REFRESH MATERIALIZED VIEW revenue",
    "CREATE TABLE refunds AS TABLE orders",
    "ALTER TABLE refunds ALTER id TYPE bigint",
    "ALTER TABLE refunds ADD PRIMARY KEY (id)",
]


def test_vacuum_freeze_advances_datfrozenxid(cluster: Cluster) -> None:
    for statement in STATEMENTS:
        cluster.query(statement)
        assert [cluster.query(RELATIONS_WITH_IDS, compute_index=index) for index in range(2)] == [[], []], statement
    cluster.query(CONSUME_IDS)
    cluster.query("VACUUM FREEZE")
    assert cluster.query(DATABASE_AGE)[0][0] < 1000
