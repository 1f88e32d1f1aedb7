"""While a large CREATE TABLE AS commits, DDL on another table must end within its timeouts and free that table."""

import time
from concurrent.futures import wait

import pytest

from harness import wait_until
from harness.bulk import count_file_transfers
from harness.sessions import open_sessions

XFAIL_REASON = (
    "hang: While a large CREATE TABLE AS commits, DDL on other tables waits for it regardless of `lock_timeout` and "
    "`statement_timeout`, and blocks their readers meanwhile."
)
# The commit of `ROWS` takes about 40 s with these settings.
SETTINGS = {"log.disk_budget": 16 << 20, "object-store.injected_latency_ms": 600}
ROWS = "SELECT id, md5(id::text) || md5((-id)::text) AS digest FROM generate_series(1, 1000000) AS id"


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_ddl_beside_create_table_as_frees_its_table(start_cluster) -> None:
    cluster = start_cluster(SETTINGS, log_nodes=1)
    with open_sessions(cluster, 0, 1, 1) as (loader, migrator, reader):
        loader.run_checked("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        migrator.run_checked("SET lock_timeout = '2s'; SET statement_timeout = '5s'")
        reader.run_checked("SET statement_timeout = '10s'")
        load = loader.start(f"CREATE TABLE archive AS {ROWS}")
        wait_until(lambda: count_file_transfers(cluster), "the commit of the load")
        alteration = migrator.start("ALTER TABLE orders ADD note text")
        time.sleep(1)
        read_outcome = reader.run("SELECT id FROM orders WHERE id = 1")
        assert not load.done(), "the load ended too early"
        # This ends the load early. Both statements must return before their connections are closed.
        cluster.kill_node("compute-0")
        wait([load, alteration], 60)
        assert read_outcome == "1"
