"""Reads that wait for the fold of a loaded table or for the object store must not block reads of another table."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pytest

from harness import Cluster, wait_until
from harness.oracle import run_statement

SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, body text);
    INSERT INTO orders SELECT id, repeat(md5(id::text), 100) FROM generate_series(1, 1000) AS id"""
LOAD = """
    SET waterline.bulk_load_threshold = 0;
    CREATE TABLE loaded (id int PRIMARY KEY); INSERT INTO loaded SELECT generate_series(1, 10000)"""
KEYS = ", ".join(map(str, range(1, 51)))
PREDICATES = {"range": "id <= 50", "keys": f"id IN ({KEYS})"}
WAITER_COUNT = 90
WAITER_COUNT_SQL = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'WaterlineStorage' AND query ~ 'loaded'"


@pytest.mark.parametrize("name", PREDICATES)
def test_other_table_is_readable(start_cluster, name: str) -> None:
    predicate = PREDICATES[name]
    # The waiters outlast the `statement_timeout` of the other read.
    settings = {"compute.memory_budget": "512MiB", "settings.retry_timeout_ms": 300_000}
    cluster: Cluster = start_cluster(settings, log_nodes=1, computes=1)
    cluster.query(SCHEMA)
    transcoders = cluster.get_node_names("transcoder")
    with ExitStack() as stack, ThreadPoolExecutor(WAITER_COUNT) as executor:
        reader, *waiters = [
            stack.enter_context(cluster.connect_postgres(options="-c enable_seqscan=off"))
            for _ in range(WAITER_COUNT + 1)
        ]
        cluster.pause_node(*transcoders)
        try:
            cluster.query(LOAD)
            statement = f"SELECT count(*) FROM loaded WHERE {predicate}"
            results = [executor.submit(run_statement, waiter, statement) for waiter in waiters]
            wait_until(lambda: cluster.query(WAITER_COUNT_SQL)[0][0] >= WAITER_COUNT, "the waiting reads")
            reader.execute("SET statement_timeout = '60s'")
            outcome = run_statement(reader, f"SELECT count(body) FROM orders WHERE {predicate}")
        finally:
            cluster.resume_node(*transcoders)
        assert [result.result().rows for result in results] == [[(b"50",)]] * WAITER_COUNT
    assert (outcome.sqlstate, outcome.rows) == (None, [(b"50",)])


def test_hot_keys_are_readable_in_store_outage(start_cluster) -> None:
    settings = {"compute.memory_budget": "512MiB", "settings.max_resident_table_rows": 0}
    cluster: Cluster = start_cluster(settings, log_nodes=1, computes=1)
    cluster.query(SCHEMA)
    cluster.query("CREATE TABLE loaded (LIKE orders INCLUDING ALL); INSERT INTO loaded SELECT * FROM orders")
    with ExitStack() as stack, ThreadPoolExecutor(WAITER_COUNT) as executor:
        reader, *waiters = [
            stack.enter_context(cluster.connect_postgres(options="-c enable_seqscan=off"))
            for _ in range(WAITER_COUNT + 1)
        ]
        statement = f"SELECT count(body) FROM {{}} WHERE {PREDICATES['keys']}"
        for waiter in waiters:
            waiter.execute("EXPLAIN " + statement.format("loaded"))

        def is_hot_read_first() -> bool:
            """A cold read fails after 8 s, so an attempt on a stalled machine returns False."""
            cluster.query("UPDATE loaded SET body = body WHERE id <= 50")
            cluster.tier(evict=True)
            cluster.query("UPDATE orders SET body = body WHERE id <= 50")
            cluster.set_object_store_faults({"rules": [{"action": "hang"}]})
            results = [executor.submit(run_statement, waiter, statement.format("loaded")) for waiter in waiters]

            def has_result() -> bool:
                return any(result.done() for result in results)

            try:
                wait_until(lambda: has_result() or cluster.query(WAITER_COUNT_SQL)[0][0] >= WAITER_COUNT, "cold reads")
                assert reader.execute(statement.format("orders")).fetchall() == [(50,)]
                return not has_result()
            finally:
                cluster.set_object_store_faults({})
                wait(results)

        assert any(is_hot_read_first() for _ in range(3))
