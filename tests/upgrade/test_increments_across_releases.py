"""Increments and blocks share hot rows: on gateways of b3081022 under our log nodes, and across the finalization."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from harness import Cluster, wait_until
from harness.paths import WATERLINE_BINARY
from upgrade.releases import OLD_BINARY, REQUIRES_OLD_BINARY

pytestmark = REQUIRES_OLD_BINARY
CLIENT_COUNT = 8
ROW_COUNT = 3


def run_client(cluster: Cluster, index: int, stop_event: Event) -> int:
    """Returns how often it has added 1. Two clients read and write in a block, which loses any overtaking increment."""
    count = 0
    with cluster.connect_postgres(index % 2) as connection:
        while not stop_event.is_set():
            id = count % ROW_COUNT
            if index < 2:
                with connection.transaction():
                    [(value,)] = connection.execute("SELECT value FROM counters WHERE id = %s FOR UPDATE", [id])
                    connection.execute("UPDATE counters SET value = %s WHERE id = %s", [value + 1, id])
            else:
                connection.execute("UPDATE counters SET value = value + 1 WHERE id = %s", [id], prepare=True)
            count += 1
    return count


def check_counters(cluster: Cluster, path: str, action: Callable[[], object] = lambda: None) -> None:
    """Runs `action` under load, which continues until each compute node has taken the fast path `path` 300 times."""

    def count_uses() -> float:
        name = f'waterline_client_fast_paths_total{{path="{path}"}}'
        return min(cluster.get_metrics(node_name).get(name, 0) for node_name in cluster.get_node_names("compute"))

    cluster.query("UPDATE counters SET value = 0")
    stop_event = Event()
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(run_client, cluster, index, stop_event) for index in range(CLIENT_COUNT)]
        try:
            wait_until(lambda: cluster.query("SELECT sum(value) > 100 FROM counters") == [(True,)], "the load", 120)
            action()
            wait_until(lambda: count_uses() >= 300 or any(client.done() for client in clients), path, 120)
        finally:
            stop_event.set()
    assert cluster.query("SELECT sum(value) FROM counters") == [(sum(client.result() for client in clients),)]


def test_no_increment_is_lost_beside_an_earlier_release(start_cluster, monkeypatch):
    monkeypatch.setattr(Cluster, "binary", OLD_BINARY)
    cluster = start_cluster()
    cluster.query("CREATE TABLE counters (id int PRIMARY KEY, value bigint NOT NULL)")
    cluster.query(f"INSERT INTO counters SELECT generate_series(0, {ROW_COUNT - 1}), 0")
    cluster.binary = WATERLINE_BINARY
    cluster.restart_node(*cluster.get_node_names("log"))
    check_counters(cluster, "increment_commit")
    cluster.stop()
    cluster.start()
    check_counters(cluster, "lock_free_commit", lambda: cluster.run_command("upgrade finalize"))
