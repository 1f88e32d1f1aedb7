"""`waterline restore --at-time`, and copies that run inside the store and resume."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import Cluster, CommandError, reserve_ports, wait_until
from harness.engines import ENGINES
from harness.history import SMALL_TOPOLOGY, ColdOrders


@contextmanager
def create_target(directory: Path, *options: str) -> Iterator[Cluster]:
    target = Cluster(directory)
    with reserve_ports() as base_port:
        target.run_local("create", f"--base-port={base_port}", "--computes=1", *options)
        try:
            yield target
        finally:
            target.stop()


def test_restore_at_time_has_exactly_the_earlier_commits(start_cluster, tmp_path: Path) -> None:
    source: Cluster = start_cluster({"settings.fold_interval_ms": 3_600_000}, **SMALL_TOPOLOGY)
    source.query("CREATE TABLE events (id int PRIMARY KEY)")
    times, lsn_bounds = [], []
    with source.connect_postgres() as connection:
        for event_id in range(12):
            connection.execute("INSERT INTO events VALUES (%s)", [event_id])
            times.append(connection.execute("SELECT clock_timestamp()::text").fetchall()[0][0])
            lsn_bounds.append(source.get_current_lsn())
            if event_id % 4 == 3:
                source.tier()
        connection.execute("DROP TABLE events")
    source.tier()
    with create_target(tmp_path) as target:
        restore_options = ["--from", source.config_path, "--at-time"]
        for time, message in [
            ("2001-01-01 00:00:00+00", "precedes the retained"),
            ("1960-01-01T00:00:00Z", "precedes the retained"),
            ("2999-01-01T00:00:00Z", "not before the bucket's last commit"),
            ("2026-01-01 10:00:00", "offset"),
        ]:
            with pytest.raises(CommandError, match=message):
                target.run_command("restore", *restore_options, time)
        with pytest.raises(CommandError, match="need --from"):
            target.run_command("restore", "--at-time", times[5])
        assert "events" in source.run_command("files", "--at-time", times[11])
        lsn = int(target.run_command("restore", *restore_options, times[5]).split()[1])
        assert lsn_bounds[4] < lsn < lsn_bounds[6]
        target.start()
        for engine in ENGINES:
            assert target.query("SELECT count(*), max(id) FROM events", engine) == [(6, 5)], engine


def test_copy_inside_the_store_resumes_without_reading_its_files_again(start_cluster, tmp_path: Path) -> None:
    source: Cluster = start_cluster({"settings.target_file_size": "16MiB"}, **SMALL_TOPOLOGY)
    orders = ColdOrders(source, row_count=100_000, note_bytes=256)
    orders.refund_orders(100)
    source.run_command("pin create", "nightly")
    data_bytes, large_file_count = orders.get_data_bytes(), len(orders.list_data_files())
    # Idle nodes would still send requests.
    source.kill_node(*(name for name in source.get_node_names() if name != "object-store"))

    def count_bytes(method: str, direction: str) -> int:
        return source.get_object_store_statistics()[method][direction]

    options = ["--from", source.config_path, "--pin=nightly"]
    with create_target(tmp_path, *source.format_bucket_options(), "--set=object_store.prefix=copy") as target:
        old_put_bytes = count_bytes("PUT", "received_bytes")
        source.set_object_store_faults({"rules": [{"action": "hang", "methods": ["PUT"], "key_contains": "/deletes/"}]})
        with subprocess.Popen([target.binary, "restore", "--dir", tmp_path, *options]) as first_run:
            try:
                wait_until(lambda: len(source.list_objects("verified/*")) == large_file_count, "the markers")
            finally:
                first_run.kill()
        source.set_object_store_faults({})
        old_get_bytes = count_bytes("GET", "sent_bytes")
        target.run_command("restore", *options)
        assert count_bytes("GET", "sent_bytes") - old_get_bytes < data_bytes / 10
        assert count_bytes("PUT", "received_bytes") - old_put_bytes < data_bytes / 10
        assert source.list_objects("verified/*") == []
        target.start()
        orders.cluster = target
        orders.check_refunds()
        target.run_command("verify")


def test_run_for_the_last_watermark_does_not_complete_an_earlier_position(start_cluster, tmp_path: Path) -> None:
    source: Cluster = start_cluster(**SMALL_TOPOLOGY)
    source.query("CREATE TABLE events (id int PRIMARY KEY)")
    lsn = source.get_current_lsn()
    source.query("INSERT INTO events VALUES (1)")
    source.tier()
    options = ["--from", source.config_path, f"--at-lsn={lsn}"]
    with create_target(tmp_path, *source.format_bucket_options(), "--set=object_store.prefix=copy") as target:
        # Delta 2 publishes the copy, and delta 3 completes it.
        rule = {"action": "hang", "methods": ["PUT"], "key_contains": f"copy/manifest/deltas/{3:020}"}
        source.set_object_store_faults({"rules": [rule]})
        with subprocess.Popen([target.binary, "restore", "--dir", tmp_path, *options]) as first_run:
            try:
                wait_until(lambda: source.list_objects(f"copy/manifest/deltas/{2:020}"), "the copy's manifest")
            finally:
                first_run.kill()
        source.set_object_store_faults({})
        with pytest.raises(CommandError, match="already holds a database"):
            target.run_command("restore", "--from", source.config_path)
        assert target.run_command("restore", *options).startswith(f"restored_lsn {lsn}\n")
