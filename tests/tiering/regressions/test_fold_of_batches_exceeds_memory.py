"""The transcoder must fold a backlog of 1.5 MB transactions with random keys within its memory_budget."""

import re
from pathlib import Path

TRANSACTION_COUNT = 800


def check_backlog_memory(cluster, key_function):
    cluster.query("CREATE TABLE events (id uuid PRIMARY KEY, payload text)")
    cluster.tier()
    cluster.kill_node("transcoder-0")
    with cluster.connect_postgres() as connection:
        for _ in range(TRANSACTION_COUNT):
            connection.execute(
                f"INSERT INTO events SELECT {key_function}, repeat('x', 1000) FROM generate_series(1, 1500)"
            )
    cluster.restart_node("transcoder-0")
    cluster.wait_for_fold(timeout_seconds=300)

    pid = cluster.get_node_status("transcoder-0")["pid"]
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024
    print(f"peak_mib = {peak_mib}")
    assert cluster.query("SELECT count(*) FROM events", "query-server") == [(TRANSACTION_COUNT * 1500,)]
    assert peak_mib <= 2048, "the default memory_budget is 2048 MiB"


def test_backlog_with_random_keys_fits_the_memory_budget(cluster):
    check_backlog_memory(cluster, "uuidv4()")


def test_backlog_with_random_keys_fits_the_memory_budget_control(cluster):
    check_backlog_memory(cluster, "uuidv7()")
