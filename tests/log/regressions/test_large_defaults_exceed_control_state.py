"""Column defaults that were accepted never keep a cluster from starting."""

import psycopg

from harness import Cluster

TABLE_COUNT = 8
PARTITION_COUNT = 100


def check_restart_after_adding_defaults(cluster: Cluster, default_byte_count: int) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    for table in (f"events_{index}" for index in range(TABLE_COUNT)):
        days = range(PARTITION_COUNT)
        partitions = (f"CREATE TABLE {table}_{day} PARTITION OF {table} FOR VALUES IN ({day})" for day in days)
        cluster.query(";".join([f"CREATE TABLE {table} (day int) PARTITION BY LIST (day)", *partitions]))
        try:
            cluster.query(f"ALTER TABLE {table} ADD document text DEFAULT repeat('x', {default_byte_count})")
        except psycopg.errors.ProgramLimitExceeded:
            break
        cluster.tier()
    cluster.stop()
    cluster.start(timeout=30)
    for engine in ("postgres", "query-server"):
        assert cluster.query("SELECT count(*) FROM orders", engine) == [(1,)]


def test_cluster_starts_after_large_defaults(start_cluster):
    check_restart_after_adding_defaults(start_cluster(computes=1, log_nodes=1, page_servers=1), 550_000)


def test_cluster_starts_after_small_defaults_control(start_cluster):
    check_restart_after_adding_defaults(start_cluster(computes=1, log_nodes=1, page_servers=1), 550)
