"""In an outage of the object store, cold scans may hold an eighth of `max_backends`. The others must fail at once."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness import Cluster
from harness.oracle import run_statement

MAX_BACKENDS = 320
SCAN_COUNT = 100
SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, body text);
    INSERT INTO orders SELECT id, repeat(md5(id::text), 10) FROM generate_series(1, 30000) AS id"""
SCAN = "SELECT sum(length(body)) FROM orders"
DATA_OUTAGE = {"rules": [{"action": "fail", "methods": ["GET"], "key_contains": "/data/"}]}


def test_excess_scans_fail_early(start_cluster) -> None:
    settings = {
        "compute.memory_budget": "512MiB",
        "settings.max_backends": MAX_BACKENDS,
        "settings.max_resident_table_rows": 0,
    }
    cluster: Cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    cluster.query(SCHEMA)
    cluster.tier(evict=True)
    with ExitStack() as stack, ThreadPoolExecutor(SCAN_COUNT) as executor:
        connections = [stack.enter_context(cluster.connect_postgres()) for _ in range(SCAN_COUNT)]
        cluster.set_object_store_faults(DATA_OUTAGE)
        # The node knows of the outage from this failure.
        assert run_statement(connections[0], SCAN).sqlstate == "58030"
        outcomes = list(executor.map(lambda connection: run_statement(connection, SCAN), connections))
    assert {outcome.sqlstate for outcome in outcomes} == {"58030"}
    messages = Counter(outcome.message[:60] for outcome in outcomes)
    assert any("other reads wait for it" in outcome.message for outcome in outcomes), messages
