"""A page server that is slow only because of its load must keep its locks, since the load would follow them."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster

XFAIL_REASON = (
    "other: A sudden load that slows only one page server can move its shards once, in the 2 to 4 s before it counts"
    " as busy."
)
# All rows share the first column of their key, and therefore their shard.
SCHEMA = """
CREATE TABLE events (tenant_id int, id int, PRIMARY KEY (tenant_id, id));
INSERT INTO events SELECT 1, generate_series(1, 1000);
ANALYZE events"""
LOCK_SQL = "SELECT FROM events WHERE tenant_id = 1 FOR SHARE"
COMPUTE_COUNT = 2
CLIENTS_PER_NODE = 24
LOAD_SECONDS = 4


def list_slow_verdicts(cluster: Cluster) -> list[str]:
    """Returns the log leader's verdicts that a page server is slow, each of which moves its shards."""
    return [line for line in cluster.read_log("log-0").splitlines() if "node=pageserver" in line and "=Slow" in line]


@pytest.mark.xfail(reason=XFAIL_REASON, raises=AssertionError, strict=False)
def test_sudden_load_moves_no_shard(start_cluster, tmp_path: Path) -> None:
    settings = ["settings.page_server_request_threads=1"]
    cluster = start_cluster(settings, log_nodes=1, page_servers=2, computes=COMPUTE_COUNT)
    cluster.query(SCHEMA)
    script_path = tmp_path / "lock.sql"
    script_path.write_text(LOCK_SQL)

    def run_load(compute_index: int) -> str:
        arguments = ["-n", "-f", script_path, "-c", CLIENTS_PER_NODE, "-T", LOAD_SECONDS]
        return cluster.run_postgres_client("pgbench", *arguments, compute_index=compute_index)

    with ThreadPoolExecutor(COMPUTE_COUNT) as executor:
        list(executor.map(run_load, range(COMPUTE_COUNT)))
    assert list_slow_verdicts(cluster) == []
