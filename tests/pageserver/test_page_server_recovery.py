"""Hot rows stay local through restarts, new replicas and evictions, and no saved disk changes an answer."""

import shutil
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, CommandError, reserve_ports, wait_until
from harness.network import create_network

SETTINGS = {"settings.fold_interval_ms": 200, "settings.max_resident_table_rows": 0}
PAYLOAD = " || ".join(f"md5((id + {index * 10**9})::text)" for index in range(9))
ROW_COUNT = 20_000


def create_items(cluster: Cluster) -> None:
    """The insert is large enough to become a layer file at its commit."""
    cluster.query("CREATE TABLE items (id bigint PRIMARY KEY, quantity integer NOT NULL, payload text NOT NULL)")
    insert_items(cluster, range(ROW_COUNT))


def insert_items(cluster: Cluster, ids: range) -> None:
    cluster.query(f"INSERT INTO items SELECT id, 0, {PAYLOAD} FROM generate_series({ids.start}, {ids.stop - 1}) AS id")


def sum_metric(cluster: Cluster, name: str, node_names: list[str] | None = None) -> float:
    node_names = node_names or cluster.get_node_names("pageserver")
    return sum(cluster.get_metrics(node).get(f"waterline_pageserver_{name}", 0) for node in node_names)


def read_quantities(cluster: Cluster, ids: range) -> dict[int, int]:
    """Locks the rows, so that their owners answer instead of the compute node's cache."""
    with cluster.connect_postgres() as connection:
        connection.execute("SET enable_seqscan = off")
        query = "SELECT id, quantity FROM items WHERE id = ANY(%s::bigint[]) FOR SHARE"
        return dict(connection.execute(query, [list(ids)]).fetchall())


def count_cold_reads(cluster: Cluster, ids: range, expected_quantities: dict[int, int]) -> float:
    """Waits until every page server owns its share of the shards, so that each of them is read."""

    def are_owners_balanced() -> bool:
        owned_counts = [int(line.split()[2]) for line in cluster.run_command("log shards").splitlines()[1:]]
        return sum(owned_counts) == 256 and min(owned_counts) >= 0.85 * 256 / len(owned_counts)

    wait_until(are_owners_balanced, "balanced lock owners")
    old_count = sum_metric(cluster, "cold_keys_total")
    assert read_quantities(cluster, ids) == expected_quantities
    return sum_metric(cluster, "cold_keys_total") - old_count


def wait_for_checkpoints(cluster: Cluster) -> None:
    cluster.tier()
    commit_lsn = cluster.get_commit_lsn()
    for name in cluster.get_node_names("pageserver"):
        wait_until(lambda name=name: sum_metric(cluster, "checkpoint_lsn", [name]) >= commit_lsn, "a checkpoint")


def test_rolling_and_full_restarts_keep_written_and_cached_rows_local(start_cluster):
    cluster = start_cluster(SETTINGS, computes=1)
    create_items(cluster)
    cluster.tier(evict=True)
    ids = range(0, 2 * ROW_COUNT, 10)
    insert_items(cluster, range(ROW_COUNT, 2 * ROW_COUNT))
    expected = dict.fromkeys(ids, 0)
    assert count_cold_reads(cluster, ids, expected) >= len(ids) / 2
    cluster.query("UPDATE items SET quantity = 0 WHERE id = 0")
    wait_for_checkpoints(cluster)

    for index, name in enumerate(cluster.get_node_names("pageserver")):
        cluster.kill_node(name)
        cluster.query(f"UPDATE items SET quantity = 7 WHERE id = {ids[index]} OR id = {ids[-1 - index]}")
        cluster.query(f"DELETE FROM items WHERE id = {ids[100 + index]} OR id = {ids[-100 - index]}")
        expected |= {ids[index]: 7, ids[-1 - index]: 7}
        del expected[ids[100 + index]], expected[ids[-100 - index]]
        cluster.tier()
        cluster.restart_node(name)
    assert count_cold_reads(cluster, ids, expected) <= 0.05 * len(ids)
    assert sum_metric(cluster, "copied_bytes_total") == 0

    cluster.kill_node(*cluster.get_node_names())
    cluster.start()
    assert count_cold_reads(cluster, ids, expected) <= 0.05 * len(ids)


def test_empty_and_added_servers_copy_the_rows_of_their_peers(start_cluster):
    cluster = start_cluster(SETTINGS, computes=1, page_servers=2)
    create_items(cluster)
    cluster.query("UPDATE items SET quantity = 1 WHERE id % 3 = 0")
    cluster.query("DELETE FROM items WHERE id % 7 = 0")
    cluster.tier()
    ids = range(0, ROW_COUNT, 10)
    expected = {item_id: int(item_id % 3 == 0) for item_id in ids if item_id % 7}
    for name in cluster.get_node_names("pageserver"):
        cluster.kill_node(name)
        cluster.delete_node_data(name)
        cluster.restart_node(name)
    assert count_cold_reads(cluster, ids, expected) == 0

    with reserve_ports() as port:
        cluster.add_node("pageserver-2", "pageserver", port)
        wait_until(lambda: max(cluster.count_replicas().values()) < 200, "shards on the new server")
        # The shards of the removed server go to running ones, of which one was configured without the other.
        process = cluster.remove_node("pageserver-0")
        wait_until(lambda: cluster.count_replicas() == {"pageserver-1": 256, "pageserver-2": 256}, "the shards to move")
        process.kill()
        assert count_cold_reads(cluster, ids, expected) == 0
        cluster.kill_node("pageserver-2")
        assert read_quantities(cluster, ids) == expected
        assert sum_metric(cluster, "cold_keys_total", ["pageserver-1"]) == 0


def test_server_behind_the_truncated_log_copies_only_what_it_missed(start_cluster):
    cluster = start_cluster(SETTINGS | {"log.disk_budget": "32MiB"}, computes=1, page_servers=2)
    create_items(cluster)
    for start in range(ROW_COUNT, 10 * ROW_COUNT, ROW_COUNT):
        cluster.tier()
        insert_items(cluster, range(start, start + ROW_COUNT))
    wait_for_checkpoints(cluster)
    cluster.kill_node("pageserver-0")
    cluster.query(f"DELETE FROM items WHERE id < {ROW_COUNT} AND id % 7 = 0")
    for _ in range(6):
        cluster.query(f"UPDATE items SET quantity = quantity + 1 WHERE id < {ROW_COUNT}")
        cluster.tier()
    cluster.restart_node("pageserver-0")

    ids = range(0, 10 * ROW_COUNT, 100)
    expected = {id: 6 * (id < ROW_COUNT) for id in ids if id >= ROW_COUNT or id % 7}
    assert count_cold_reads(cluster, ids, expected) == 0
    assert 0 < sum_metric(cluster, "copied_bytes_total") < sum_metric(cluster, "disk_bytes", ["pageserver-0"]) / 2


def test_evictions_keep_the_hot_rows_local(start_cluster):
    cluster = start_cluster(SETTINGS | {"pageserver.disk_budget": "32MiB"}, computes=1, page_servers=2)
    cluster.query("CREATE TABLE items (id bigint PRIMARY KEY, quantity integer NOT NULL, payload text NOT NULL)")
    ids = range(0, 2000, 2)
    for start in range(0, 160_000, 2000):
        insert_items(cluster, range(start, start + 2000))
        assert count_cold_reads(cluster, ids, dict.fromkeys(ids, 0)) <= 0.05 * len(ids)
    assert sum_metric(cluster, "evicted_layers_total") >= 20
    unread_ids = range(2000, 4000)
    assert count_cold_reads(cluster, unread_ids, dict.fromkeys(unread_ids, 0)) >= len(unread_ids)


def replace_layers(cluster: Cluster, source_directory: Path) -> None:
    names = cluster.get_node_names("pageserver")
    cluster.kill_node(*names)
    for name in names:
        shutil.rmtree(cluster.directory / name / "layers")
        shutil.copytree(source_directory, cluster.directory / name / "layers")
    cluster.restart_node(*names)


@pytest.mark.parametrize("is_in_place", [True, False])
def test_layers_from_before_a_restore_bring_back_no_discarded_commit(start_cluster, tmp_path, is_in_place):
    cluster = start_cluster(SETTINGS, computes=1, page_servers=2)
    create_items(cluster)
    cluster.run_command("pin create", "before_update")
    if is_in_place:
        cluster.kill_node("transcoder-0")
    cluster.query("UPDATE items SET quantity = 1")
    if is_in_place:
        commit_lsn = cluster.get_commit_lsn()
        wait_until(lambda: sum_metric(cluster, "applied_lsn", ["pageserver-0"]) >= commit_lsn, "the update's replay")
        # The layers of the insert and of the update have over 5 MB each.
        wait_until(lambda: sum_metric(cluster, "disk_bytes", ["pageserver-0"]) > 10_000_000, "the layers of the update")
    else:
        wait_for_checkpoints(cluster)
    cluster.kill_node("pageserver-0")
    shutil.copytree(cluster.directory / "pageserver-0/layers", tmp_path / "layers")

    restored = cluster if is_in_place else start_cluster(SETTINGS, computes=1, page_servers=2)
    restored.stop()
    for name in restored.get_node_names():
        if name != "object-store" or not is_in_place:
            shutil.rmtree(restored.directory / name, ignore_errors=True)
    restored.run_command("restore", *([] if is_in_place else ["--from", cluster.config_path, "--pin=before_update"]))
    restored.start()
    # The new log passes the LSNs of the saved layers.
    for item_id in range(100):
        restored.query(f"UPDATE items SET quantity = 2 WHERE id = {item_id}")
    restored.tier()
    replace_layers(restored, tmp_path / "layers")

    assert read_quantities(restored, range(2000)) == {item_id: 2 * (item_id < 100) for item_id in range(2000)}
    assert restored.query("SELECT sum(quantity) FROM items") == [(200,)]


def test_no_layer_is_recovered_or_copied_after_the_log_may_have_lost_commits(start_cluster):
    cluster = start_cluster(SETTINGS, computes=1, page_servers=2)
    create_items(cluster)
    wait_for_checkpoints(cluster)
    cluster.kill_node("log-0", "log-1", "log-2")
    cluster.restart_node("log-1", "log-2", is_waiting=False)
    wait_until(lambda: cluster.run_command("log accept-data-loss-risk"), ignored_errors=(CommandError,))

    # Too few reads to make the table resident.
    ids = range(0, ROW_COUNT, ROW_COUNT // 20)
    assert count_cold_reads(cluster, ids, dict.fromkeys(ids, 0)) >= len(ids)
    for name in cluster.get_node_names("pageserver"):
        assert "they are of timeline 0, and the log is of timeline" in cluster.read_log(name)
    assert sum_metric(cluster, "recovered_shards_total") == 0
    assert read_quantities(cluster, range(ROW_COUNT)) == dict.fromkeys(range(ROW_COUNT), 0)


def test_no_layer_is_copied_from_a_replica_of_an_earlier_timeline(start_cluster, tmp_path):
    """The replica has applied lost commits. One below the requested LSN would refuse the copy on any timeline."""
    cluster = start_cluster(SETTINGS, computes=1, page_servers=2)
    with create_network(cluster) as network:
        create_items(cluster)
        wait_for_checkpoints(cluster)
        cluster.kill_node("transcoder-0", "log-1", "log-2")
        for name in ("log-1", "log-2"):
            shutil.copytree(cluster.directory / name, tmp_path / name, ignore=shutil.ignore_patterns("*.spare"))
        cluster.restart_node("log-1", "log-2")
        lost_lsn = cluster.get_commit_lsn() + 500

        def has_applied_lost_commits() -> bool:
            with cluster.connect_postgres() as connection:
                for item_id in range(100):
                    connection.execute("UPDATE items SET quantity = quantity + 1 WHERE id = %s", [item_id])
            return sum_metric(cluster, "applied_lsn", ["pageserver-1"]) >= lost_lsn

        wait_until(has_applied_lost_commits, ignored_errors=(psycopg.OperationalError,))
        # Without the log, this server does not learn of the override. The command skips a paused node.
        network.set_blocked_links(("pageserver-1", name) for name in cluster.get_node_names("log"))
        cluster.pause_node("pageserver-1")
        cluster.kill_node("pageserver-0", *cluster.get_node_names("log", "compute", "query"))
        for name in ("log-1", "log-2"):
            shutil.rmtree(cluster.directory / name)
            shutil.move(tmp_path / name, cluster.directory / name)
        cluster.restart_node("log-1", "log-2", is_waiting=False)
        wait_until(lambda: cluster.run_command("log accept-data-loss-risk"), ignored_errors=(CommandError,))
        cluster.resume_node("pageserver-1")
        cluster.restart_node("pageserver-0")
        assert "they are of timeline 0" in cluster.read_log("pageserver-0")
        assert "restarting, because" not in cluster.read_log("pageserver-1")
        for name in ("recovered_shards_total", "copied_bytes_total"):
            assert sum_metric(cluster, name, ["pageserver-0"]) == 0


def test_declared_table_is_never_cold_when_evictions_begin(start_cluster):
    settings = {"pageserver.disk_budget": "16MiB", "settings.resident_tables": ["prices"]}
    cluster = start_cluster(SETTINGS | settings, computes=1, page_servers=2)
    cluster.query("CREATE TABLE prices (id integer PRIMARY KEY); INSERT INTO prices SELECT generate_series(1, 1000)")
    cluster.tier()
    wait_until(lambda: sum_metric(cluster, "resident_tables") == 2, "the declaration to take effect")
    create_items(cluster)
    for start in range(ROW_COUNT, 3 * ROW_COUNT, 4000):
        insert_items(cluster, range(start, start + 4000))
    cluster.tier()

    assert sum_metric(cluster, "evicted_layers_total") >= 10
    assert len(cluster.query("SELECT id FROM prices FOR SHARE")) == 1000
    assert sum_metric(cluster, "resident_tables") == 2
    assert all("loaded a resident table" not in cluster.read_log(name) for name in cluster.get_node_names("pageserver"))
