"""A page server that crashes after it has copied a shard must not claim rows that its checkpoint omits."""

import os
import shutil
import subprocess
import time
from unittest.mock import patch

import pytest

from harness import Cluster, wait_until

pytestmark = pytest.mark.skipif(not shutil.which("cc"), reason="the slow disk needs a C compiler")

ORDER_COUNT = 3000

# Each write to a file takes 1 s per MB.
SLOW_DISK_SOURCE = """#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void delay_write(int descriptor, size_t size) {
  struct stat status;
  if (fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) usleep(size);
}
ssize_t write(int descriptor, const void *data, size_t size) {
  delay_write(descriptor, size);
  return syscall(SYS_write, descriptor, data, size);
}
ssize_t pwrite64(int descriptor, const void *data, size_t size, off_t offset) {
  delay_write(descriptor, size);
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}"""


def run_crash(cluster: Cluster, waits_for_flush: bool) -> None:
    library = cluster.directory / "slow_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_DISK_SOURCE, text=True, check=True)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE documents (id int PRIMARY KEY, body bytea)")

    def get_gauge(node_name: str, name: str) -> float:
        return cluster.get_metrics(node_name)[f"waterline_pageserver_{name}"]

    # Each page server flushes its memory table every 10 s. The restart shifts that period on pageserver-0.
    wait_until(lambda: get_gauge("pageserver-1", "memory_table_bytes") == 0, "a flush", 20)
    cluster.query(f"INSERT INTO orders SELECT generate_series(1, {ORDER_COUNT})")
    cluster.tier()
    with patch.dict(os.environ, LD_PRELOAD=str(library)):
        cluster.restart_node("pageserver-0")
    with cluster.connect_postgres() as connection:
        for first_id in range(0, 1000, 50):
            sql = f"INSERT INTO documents SELECT {first_id} + n, body FROM unnest(%b) WITH ORDINALITY t(body, n)"
            connection.execute(sql, [[os.urandom(15_000) for _ in range(50)]])
    cluster.tier()

    # The other two take over the shards of the removed server, and copy their rows.
    removed_process = cluster.remove_node("pageserver-2")
    try:
        wait_until(lambda: "copied the rows of another replica" in cluster.read_log("pageserver-0"), "the copy", 60)
        time.sleep(0.5)
        if waits_for_flush:
            wait_until(lambda: get_gauge("pageserver-0", "unflushed_bytes") == 0, "the flush", 60)
            time.sleep(0.5)
        cluster.kill_node("pageserver-0")
        cluster.restart_node("pageserver-0")
        wait_until(lambda: "pageserver-2" not in cluster.count_replicas(), "the end of the move", 60)
    finally:
        removed_process.kill()
    time.sleep(2)
    [(row_count,)] = cluster.query("SELECT count(*) FROM orders")
    cluster.query(f"INSERT INTO orders SELECT generate_series(1, {ORDER_COUNT}) ON CONFLICT DO NOTHING")
    cluster.tier()
    [(tiered_row_count,)] = cluster.query("SELECT count(*) FROM orders", "duckdb")
    assert (row_count, tiered_row_count) == (ORDER_COUNT, ORDER_COUNT)


@pytest.mark.xfail(reason="known issue", strict=True)
def test_crash_before_a_flush_loses_no_row(cluster: Cluster) -> None:
    run_crash(cluster, waits_for_flush=False)


def test_crash_after_a_flush_loses_no_row_control(cluster: Cluster) -> None:
    run_crash(cluster, waits_for_flush=True)
