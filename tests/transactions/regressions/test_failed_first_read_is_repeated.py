"""In an outage of the object store a cold read fails within 10 s, also if its table is written meanwhile."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.polling import wait_until

XFAIL_REASON = (
    "other: While the object store does not respond, a read of a cold row fails after 16 or 24 s instead of within 10 "
    "s if its table is written meanwhile."
)
SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, status text);
INSERT INTO orders SELECT id, 'paid' FROM generate_series(1, 1000) AS id;
"""
# The documented 10 s and a margin. One wait for a silent store takes 8 s, and two take 16 s.
MAX_SECONDS = 14


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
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
            start_time = time.monotonic()
            read = executor.submit(run_statement, reader, "SELECT status FROM orders WHERE id = 1")
            wait_until(insert_until_read_ends, "the end of the read")
            duration_seconds = time.monotonic() - start_time
        finally:
            cluster.resume_node("object-store")
    assert read.result().sqlstate == "58030"
    assert duration_seconds < MAX_SECONDS
