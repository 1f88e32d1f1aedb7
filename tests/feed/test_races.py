"""Publication DDL and slot creation beside writers: each row must be in the slot's snapshot or in its feed."""

import itertools
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.change_feed import Connection, read_changes
from harness.history import repeat_in_background


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.session_timeout_ms": 3000}, computes=2)


def read_rows(connection: Connection, name: str) -> list[list[int]]:
    messages = [message for message in read_changes(connection, name, name) if message[0] in b"IUD"]
    return [[int(text) for text in re.findall(rb"\d+", message.split(b" in ")[0])] for message in messages]


def create_slot(cluster: Cluster, name: str) -> list[list[int]]:
    """Returns the rows of the table `name` in the snapshot of the new slot `name`."""
    with cluster.connect_postgres(replication="database") as sender:
        sender.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        sender.execute(f"CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput (SNAPSHOT 'use')")
        return [list(row) for row in sender.execute(f"TABLE {name}")]


def check_feed(connection: Connection, name: str, snapshot_rows: list[list[int]]) -> None:
    expected_rows = [list(row) for row in connection.execute(f"TABLE {name} ORDER BY 1")]
    assert sorted(snapshot_rows + read_rows(connection, name)) == expected_rows
    connection.execute("SELECT pg_drop_replication_slot(%s)", [name])
    connection.execute(f"DROP PUBLICATION {name}")


def test_slot_created_under_load_misses_no_insert(cluster: Cluster) -> None:
    keys = itertools.count()

    def insert_rows(writer: Connection, uses_block: bool) -> None:
        for _ in range(5):
            with writer.transaction() if uses_block else ExitStack():
                for _ in range(2):
                    writer.execute("INSERT INTO racing VALUES (%s::int)", [next(keys)], prepare=True)
                    time.sleep(uses_block * random.choice([0, 0.002, 0.05]))

    with ExitStack() as connections:
        admin, *writers = (connections.enter_context(cluster.connect_postgres(index % 2)) for index in range(7))
        admin.execute("CREATE TABLE racing (id int PRIMARY KEY)")
        for target in ["TABLE racing", "ALL TABLES", "TABLES IN SCHEMA public"]:
            with ExitStack() as threads:
                for index, writer in enumerate(writers):
                    threads.enter_context(repeat_in_background(partial(insert_rows, writer, index > 1)))
                time.sleep(0.1)
                admin.execute(f"CREATE PUBLICATION racing FOR {target}")
                snapshot_rows = create_slot(cluster, "racing")
            check_feed(admin, "racing", snapshot_rows)


@pytest.mark.parametrize(("writer_index", "is_paused"), [(0, False), (1, False), (1, True)])
def test_open_block_records_inserts_after_the_publication(cluster: Cluster, writer_index: int, is_paused: bool) -> None:
    name = f"added_{writer_index}_{is_paused:d}"
    with cluster.connect_postgres() as admin, cluster.connect_postgres(writer_index) as writer:
        admin.execute(f"CREATE TABLE {name} (id int PRIMARY KEY); CREATE PUBLICATION {name}")
        create_slot(cluster, name)
        for key in range(0, 2 if is_paused else 60, 2):
            with suppress(*[psycopg.OperationalError] * is_paused), writer.transaction():
                writer.execute(f"INSERT INTO {name} VALUES (%s)", [key], prepare=True)
                with ExitStack() as stack:
                    if is_paused:
                        cluster.pause_node("compute-1")
                        stack.callback(cluster.resume_node, "compute-1")
                    admin.execute(f"ALTER PUBLICATION {name} ADD TABLE {name}")
                writer.execute(f"INSERT INTO {name} VALUES (%s)", [key + 1], prepare=True)
            expected_rows = [list(row) for row in admin.execute(f"SELECT id FROM {name} WHERE id > {key}")]
            assert read_rows(admin, name) == expected_rows
            admin.execute(f"ALTER PUBLICATION {name} DROP TABLE {name}")
    wait_until(cluster.is_healthy)


def test_slot_created_while_a_writer_is_paused_misses_no_insert(cluster: Cluster) -> None:
    with cluster.connect_postgres() as admin, cluster.connect_postgres(1) as writer:
        writer.execute("CREATE TABLE paused (id int PRIMARY KEY); INSERT INTO paused VALUES (0)")
        with suppress(psycopg.OperationalError), writer.transaction():
            writer.execute("INSERT INTO paused VALUES (1)")
            admin.execute("CREATE PUBLICATION paused FOR TABLE paused")
            writer.execute("INSERT INTO paused VALUES (2)")
            cluster.pause_node("compute-1")
            try:
                snapshot_rows = create_slot(cluster, "paused")
            finally:
                cluster.resume_node("compute-1")
            wait_until(cluster.is_healthy)
            writer.execute("INSERT INTO paused VALUES (3)")
        check_feed(admin, "paused", snapshot_rows)


def test_hot_row_has_each_intermediate_value(cluster: Cluster) -> None:
    update = "UPDATE hot SET n = n + 1 WHERE id = 1"
    transactions = [
        [update],
        [f"{update} RETURNING n"],
        ["SELECT increment_twice()"],
        ["SELECT increment_and_undo()"],
        ["INSERT INTO hot VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = hot.n + 1"],
        ["BEGIN", update, update, "COMMIT"],
        ["BEGIN", update, "SAVEPOINT s", update, "ROLLBACK TO s", "COMMIT"],
    ]

    def run_transactions(client_index: int) -> None:
        with cluster.connect_postgres(client_index // 4) as writer:
            mixed = random.Random(client_index).choices(transactions, k=30)
            for statement in itertools.chain(*(each * 20 for each in transactions), *mixed):
                writer.execute(statement)

    with cluster.connect_postgres() as admin, ThreadPoolExecutor(6) as executor:
        admin.execute(f"""CREATE TABLE hot (id int PRIMARY KEY, n int); INSERT INTO hot VALUES (1, 0);
            CREATE PUBLICATION hot FOR TABLE hot;
            CREATE FUNCTION increment_twice() RETURNS void LANGUAGE plpgsql AS 'BEGIN {update}; {update}; END';
            CREATE FUNCTION increment_and_undo() RETURNS void LANGUAGE plpgsql AS
                'BEGIN {update}; BEGIN {update}; RAISE no_data_found; EXCEPTION WHEN no_data_found THEN END; END'""")
        create_slot(cluster, "hot")
        list(executor.map(run_transactions, range(6)))
        [(final_value,)] = admin.execute("SELECT n FROM hot")
        assert read_rows(admin, "hot") == [[1, value + 1] for value in range(final_value)]
