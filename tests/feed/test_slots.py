"""Replication slots, their snapshots, and the changes whose rows the writer does not compute."""

import re
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.change_feed import Connection, read_changes
from harness.oracle import run_statement


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"log.disk_budget": "64MiB", "settings.fold_interval_ms": 200}, computes=2)


def create_feed(connection: Connection, name: str) -> None:
    """Creates a table, its publication and a slot, all called `name`."""
    connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, n int); CREATE PUBLICATION {name} FOR TABLE {name}")
    connection.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name])


def read_rows(connection: Connection, name: str) -> list[list[int]]:
    """Returns the values in each row change of the slot `name`."""
    messages = [message for message in read_changes(connection, name, name) if message[0] in b"IUD"]
    return [[int(text) for text in re.findall(rb"\d+", message.split(b" in ")[0])] for message in messages]


@pytest.mark.parametrize("identity", ["default", "full"])
def test_concurrent_increments_have_their_committed_values(cluster: Cluster, identity: str) -> None:
    name = f"counter_{identity}"

    def increment_counter(client_index: int) -> None:
        with cluster.connect_postgres(client_index % 2) as connection:
            for _ in range(100):
                connection.execute(f"UPDATE {name} SET n = n + 1 WHERE id = 1")

    def count_increments() -> float:
        return cluster.get_metrics("compute-0").get('waterline_client_fast_paths_total{path="increment_commit"}', 0)

    with cluster.connect_postgres() as connection, ThreadPoolExecutor(6) as executor:
        create_feed(connection, name)
        connection.execute(f"ALTER TABLE {name} REPLICA IDENTITY {identity}; INSERT INTO {name} VALUES (1, 0)")
        earlier_count = count_increments()
        list(executor.map(increment_counter, range(6)))
        assert (count_increments() > earlier_count) == (identity == "default")
        assert read_rows(connection, name)[1:] == [[1, n] * (identity == "full") + [1, n + 1] for n in range(600)]


def test_bulk_job_is_one_transaction_of_inserts(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "rows.csv").write_text("".join(f"{index},{2 * index}\n" for index in range(5000)))
    with cluster.connect_postgres() as connection:
        create_feed(connection, "loaded")
        cluster.run_command("load", "loaded", tmp_path / "rows.csv")
        connection.execute("ALTER TABLE loaded REPLICA IDENTITY FULL; DELETE FROM loaded WHERE id % 5000 = 7")
        connection.execute("DROP TABLE loaded")
        assert read_rows(connection, "loaded") == [[index, 2 * index] for index in [*range(5000), 7]]


@pytest.mark.parametrize("writer_index", [0, 1])
def test_snapshot_includes_a_write_that_precedes_the_publication(cluster: Cluster, writer_index: int) -> None:
    name = f"early_{writer_index}"
    with (
        ThreadPoolExecutor(1) as executor,
        cluster.connect_postgres(replication="database") as sender,
        cluster.connect_postgres(writer_index) as writer,
    ):
        writer.execute(f"CREATE TABLE {name} (id int PRIMARY KEY)")
        with writer.transaction():
            writer.execute(f"INSERT INTO {name} VALUES (1)")
            sender.execute(f"CREATE PUBLICATION {name} FOR TABLE {name}")
            creation = executor.submit(sender.execute, f"CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput")
            assert not wait([creation], 0.5).done
        snapshot_name = creation.result().fetchall()[0][2]
        writer.execute(f"INSERT INTO {name} VALUES (2)")
        writer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot_name}'")
        assert writer.execute(f"TABLE {name}").fetchall() == [(1,)]
        writer.execute("COMMIT")
        assert read_rows(writer, name) == [[2]]


def test_temporary_slot_is_exclusive_and_ends_with_its_session(cluster: Cluster) -> None:
    query = "SELECT temporary, active_pid FROM pg_replication_slots WHERE slot_name = 'transient'"
    with cluster.connect_postgres(replication="database") as sender, cluster.connect_postgres(1) as other:
        sender.execute("CREATE_REPLICATION_SLOT transient TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')")
        assert other.execute(query).fetchall() == [(True, sender.info.backend_pid)]
        assert run_statement(other, "SELECT pg_drop_replication_slot('transient')").sqlstate == "55006"
        assert run_statement(sender, "CREATE_REPLICATION_SLOT transient LOGICAL pgoutput").sqlstate == "42710"
    wait_until(lambda: not cluster.query(query), "the drop of the temporary slot")


def test_invalid_commands_get_errors(cluster: Cluster) -> None:
    expected_sqlstates = {
        "BASE_BACKUP": "0A000",
        "CREATE_REPLICATION_SLOT a PHYSICAL": "0A000",
        "CREATE_REPLICATION_SLOT a LOGICAL test_decoding": "0A000",
        "CREATE_REPLICATION_SLOT a LOGICAL pgoutput (TWO_PHASE)": "0A000",
        "CREATE_REPLICATION_SLOT a LOGICAL pgoutput (SNAPSHOT 'use')": "25001",
        'CREATE_REPLICATION_SLOT "a\\\'; b" LOGICAL pgoutput': "42602",
        "CREATE_REPLICATION_SLOT": "42601",
        "DROP_REPLICATION_SLOT a": "42704",
        "START_REPLICATION 0/0": "0A000",
        "START_REPLICATION SLOT valid LOGICAL 0/0 (proto_version '1')": "22023",
        "START_REPLICATION SLOT valid LOGICAL 0/0 (proto_version '9')": "0A000",
    }
    with cluster.connect_postgres(replication="database") as sender:
        create_feed(sender, "valid")
        assert {sql: run_statement(sender, sql).sqlstate for sql in expected_sqlstates} == expected_sqlstates
        sender.execute("CREATE ROLE reader; SET ROLE reader")
        for sql in ["IDENTIFY_SYSTEM", "SELECT pg_logical_slot_peek_binary_changes('valid', NULL, NULL)"]:
            assert run_statement(sender, sql).sqlstate == "42501"
    with pytest.raises(psycopg.OperationalError, match="physical replication is not supported"):
        cluster.connect_postgres(replication="true")


def test_abandoned_slot_is_invalidated_at_its_limit(cluster: Cluster) -> None:
    def write_megabytes(count: int) -> None:
        for _ in range(count):
            connection.execute("INSERT INTO padding SELECT gen_random_bytes(1000) FROM generate_series(1, 1000)")
        cluster.tier()

    with cluster.connect_postgres() as connection:
        connection.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
        connection.execute("CREATE EXTENSION pgcrypto; CREATE TABLE padding (value bytea)")
        create_feed(connection, "abandoned")
        connection.execute("INSERT INTO abandoned VALUES (1, 1)")
        # Without a slot the log keeps 8 MiB, and with one 16 MiB.
        write_megabytes(13)
        assert read_rows(connection, "abandoned") == [[1, 1]]
        write_megabytes(20)
        query = "SELECT FROM pg_replication_slots WHERE wal_status = 'lost'"
        wait_until(lambda: connection.execute(query).rowcount, "the invalidation")
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="can no longer access"):
            read_rows(connection, "abandoned")
        wait_until(lambda: "invalidated" in str(cluster.get_status()["problems"]), "the problem in the status")
        connection.execute("SELECT pg_drop_replication_slot('abandoned')")
        wait_until(cluster.is_healthy)


def test_login_requires_replication_attribute(cluster: Cluster) -> None:
    cluster.query("CREATE ROLE ordinary LOGIN PASSWORD 'secret'")
    with pytest.raises(psycopg.OperationalError, match="permission denied"):
        cluster.connect_postgres(replication="database", user="ordinary", password="secret").close()
