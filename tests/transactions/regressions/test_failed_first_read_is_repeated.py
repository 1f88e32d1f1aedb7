"""In an outage of the object store a cold read fails after one timeout, also if its table is written meanwhile."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster
from harness.bulk import sum_metric
from harness.oracle import run_statement
from harness.polling import wait_until

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, status text);
INSERT INTO orders SELECT id, 'paid' FROM generate_series(1, 1000) AS id;
"""


@pytest.mark.timeout(300, func_only=True)
def test_cold_read_beside_inserts(cluster: Cluster) -> None:
    cluster.query(SCHEMA)
    cluster.tier(evict=True)
    with ThreadPoolExecutor() as executor, cluster.connect_postgres() as reader, cluster.connect_postgres() as writer:

        def insert_until_read_ends() -> bool:
            writer.execute("INSERT INTO orders VALUES (1000 + nextval('order_ids'), 'new')")
            return read.done()

        writer.execute("CREATE SEQUENCE order_ids")
        cluster.pause_node("object-store")
        try:
            read = executor.submit(run_statement, reader, "SELECT status FROM orders WHERE id = 1")
            wait_until(insert_until_read_ends, "the end of the read", 120)
        finally:
            cluster.resume_node("object-store")
    assert read.result().sqlstate == "58030"
    # One timeout of 8 s is within the documented limit of 10 s.
    assert (read.result().message or "").endswith("within 8s")
    assert sum_metric(cluster, "pageserver", "waterline_pageserver_cold_read_timeouts_total") == 1
