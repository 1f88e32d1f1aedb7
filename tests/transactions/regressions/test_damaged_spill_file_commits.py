"""Damage to the temporary file of a large transaction must fail that transaction, not change what it commits."""

import os
from contextlib import suppress
from pathlib import Path

import psutil
import psycopg
import pytest

from harness import Cluster

ROW_COUNT = 30_000
NOTE = "refund 100"


def list_deleted_files(pid: int) -> list[Path]:
    """The process may exit or close a descriptor during the listing."""
    paths = []
    with suppress(FileNotFoundError, ProcessLookupError, PermissionError):
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                target = os.readlink(path)
                if "/base/" in target and target.endswith("(deleted)"):
                    paths.append(path)
    return paths


def find_spill_files(cluster: Cluster) -> list[Path]:
    """The files have no name, so they are opened through the descriptors of the node's backends."""
    paths = []
    for process in psutil.Process(cluster.get_node_status("compute-0")["pid"]).children(recursive=True):
        paths += list_deleted_files(process.pid)
    return [path for path in paths if NOTE.encode() in path.read_bytes()]


def flip_bit(cluster: Cluster) -> None:
    [path] = find_spill_files(cluster)
    with path.open("r+b") as file:
        file.seek(file.read().index(NOTE.encode()) + NOTE.index("1"))
        file.write(b"9")


def run_large_transaction(cluster: Cluster, flips_bit: bool) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE refunds (id int PRIMARY KEY, note text)")
        connection.execute("SET waterline.transaction_memory = '1MB'; BEGIN")
        connection.execute(f"INSERT INTO refunds SELECT generate_series(1, {ROW_COUNT}), '{NOTE}'")
        assert len(find_spill_files(cluster)) == 1
        if flips_bit:
            flip_bit(cluster)
        try:
            connection.execute("COMMIT")
        except psycopg.errors.DataCorrupted:
            expected_rows = []
        else:
            expected_rows = [(NOTE, ROW_COUNT)]
    assert cluster.query("SELECT note, count(*) FROM refunds GROUP BY note ORDER BY note") == expected_rows


def test_flipped_bit_is_not_committed(cluster: Cluster) -> None:
    run_large_transaction(cluster, flips_bit=True)


def test_intact_file_is_committed_control(cluster: Cluster) -> None:
    run_large_transaction(cluster, flips_bit=False)


def test_damaged_row_does_not_reach_a_deferred_trigger(cluster: Cluster) -> None:
    """The trigger's rows are in another temporary file. The writes stay in memory."""
    with cluster.connect_postgres() as connection:
        connection.execute(
            """CREATE TABLE refunds (id int PRIMARY KEY, note text); CREATE TABLE audit (note text);
               CREATE FUNCTION audit_refund() RETURNS trigger LANGUAGE plpgsql AS
                   'BEGIN INSERT INTO audit VALUES (NEW.note); RETURN NULL; END';
               CREATE CONSTRAINT TRIGGER audit_refund AFTER INSERT ON refunds INITIALLY DEFERRED
                   FOR EACH ROW EXECUTE FUNCTION audit_refund()"""
        )
        connection.execute(f"BEGIN; INSERT INTO refunds SELECT generate_series(1, 1000), rpad('{NOTE}', 10000)")
        flip_bit(cluster)
        with pytest.raises(psycopg.errors.DataCorrupted):
            connection.execute("COMMIT")
    assert cluster.query("TABLE audit") == []
