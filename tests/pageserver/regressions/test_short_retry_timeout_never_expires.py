"""A statement on a shard whose replicas are silent fails after `retry_timeout_ms`, also if that is short."""

import pytest

from harness.oracle import run_statement

XFAIL_REASON = (
    "hang: With a `retry_timeout_ms` of about 3 s or less, a statement whose page servers do not respond is retried "
    "without end instead of failing with 58000."
)
STATEMENT_TIMEOUT_SECONDS = 15


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_silent_page_servers(start_cluster) -> None:
    cluster = start_cluster({"settings.retry_timeout_ms": 2000}, computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 100)")
    names = cluster.get_node_names("pageserver")
    with cluster.connect_postgres() as connection:
        connection.execute(f"SET statement_timeout = '{STATEMENT_TIMEOUT_SECONDS}s'".encode())
        cluster.pause_node(*names)
        try:
            assert run_statement(connection, "SELECT count(*) FROM orders").sqlstate == "58000"
        finally:
            cluster.resume_node(*names)
