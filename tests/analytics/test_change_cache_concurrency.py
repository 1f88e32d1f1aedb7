"""Concurrent statements at different positions stay exact beside writes, loads, schema changes, tiering and kills."""

import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import cycle
from pathlib import Path

import adbc_driver_manager
import pytest

from analytics.test_change_cache import get_fetched_bytes
from harness import Cluster, wait_until
from harness.engines import Row

SELECT_DIGEST = """SELECT count(*), sum(id::bigint * amount)::bigint, sum(length(note))::bigint,
                          (SELECT count(*) FROM payments WHERE amount < 0 AND id < 3000) FROM payments"""
INSERT_ROWS = "INSERT INTO payments (id, amount, note) SELECT id, {}, repeat('x', {}) FROM generate_series({}, {}) id"
READER_COUNT = 3


@dataclass
class History:
    """`states` has the position and digest after each commit of the only writer."""

    states: list[tuple[int, list[Row]]] = field(default_factory=list)
    is_finished: threading.Event = field(default_factory=threading.Event)


def generate_refund(generator: random.Random) -> str:
    first_id, amount = generator.randrange(5000), generator.randrange(1, 1000)
    condition = f"id BETWEEN {first_id} AND {first_id + generator.choice((1, 30, 500))}"
    statements = (
        f"UPDATE payments SET amount = {amount} - amount WHERE {condition}",
        f"DELETE FROM payments WHERE {condition}",
        INSERT_ROWS.format(amount, amount % 50, first_id, first_id + 300) + " ON CONFLICT DO NOTHING",
    )
    return generator.choice(statements)


def generate_statements(generator: random.Random) -> Iterator[str]:
    """`load` stands for the command. It and the bulk insert attach files to a table that has cached deletions."""
    sequences = (
        ("DELETE FROM payments", "load"),
        ("ALTER TABLE payments DROP note, ADD note text DEFAULT 'default'",),
        ("DELETE FROM payments", "SET LOCAL waterline.bulk_load_threshold = 1; " + INSERT_ROWS.format(3, 90, 1, 5000)),
        ("TRUNCATE payments", INSERT_ROWS.format(5, 20, 1, 5000)),
        # These rows exceed the cache, which has 16 MiB.
        ("UPDATE payments SET note = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 200) n)",),
        ("ALTER TABLE payments ALTER amount TYPE bigint USING amount + 1, ALTER note TYPE text USING left(note, 9)",),
    )
    for sequence in cycle(sequences):
        yield from (generate_refund(generator) for _ in range(15))
        yield from sequence


def check_positions(cluster: Cluster, history: History, seed: int) -> int:
    generator, check_count = random.Random(seed), 0
    while not history.is_finished.is_set():
        if generator.random() < 0.5:
            lsn, expected_rows = generator.choice(history.states[-generator.choice((2, 10, 40)) :])
            assert cluster.query(SELECT_DIGEST, "query-server", at_lsn=lsn) == expected_rows, f"at LSN {lsn}"
        else:
            first_index = len(history.states) - 1
            rows = cluster.query(SELECT_DIGEST, "query-server")
            # The writer may have committed a state that it has not recorded yet.
            if rows not in [digest for _, digest in history.states[first_index:]]:
                state_count = len(history.states)
                wait_until(lambda count=state_count: len(history.states) > count or history.is_finished.is_set())
                assert rows in [digest for _, digest in history.states[first_index : state_count + 1]]
        check_count += 1
    return check_count


def run_maintenance(cluster: Cluster, history: History) -> None:
    def restart_page_server() -> None:
        cluster.kill_node("pageserver-0")
        cluster.restart_node("pageserver-0")

    actions = cycle((cluster.tier, restart_page_server, lambda: cluster.tier(evict=True)))
    while not history.is_finished.wait(1):
        next(actions)()


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.fold_interval_ms": 600_000, "query.memory_budget": "256MiB"}
    cluster: Cluster = start_shared_cluster(settings, computes=1)
    return cluster


def test_changes_that_exceed_the_cache_are_not_fetched_for_it_again(cluster: Cluster) -> None:
    sql = "SELECT count(id) FROM notes"
    # The cache tries again at each new watermark, so the query server must already have that of the first fold.
    cluster.tier()
    cluster.restart_node("query-0")
    cluster.query("CREATE TABLE notes AS SELECT id, repeat(md5(id::text), 12) FROM generate_series(1, 60000) AS id")
    assert cluster.query(sql, "query-server") == [(60000,)]
    fetched_bytes = get_fetched_bytes(cluster)
    cluster.query("DELETE FROM notes WHERE id = 1")
    assert cluster.query(sql, "query-server") == [(59999,)]
    assert get_fetched_bytes(cluster) == fetched_bytes
    cluster.tier(evict=True)
    cluster.query("DELETE FROM notes WHERE id = 2")
    assert cluster.query(sql, "query-server") == [(59998,)]
    assert get_fetched_bytes(cluster) > fetched_bytes


def test_concurrent_statements_are_exact(cluster: Cluster, tmp_path: Path, is_full_size: bool) -> None:
    input_path, history = tmp_path / "payments.csv", History()
    input_path.write_text("id,amount,note\n" + "".join(f"{key},7,loaded\n" for key in range(4000)))
    statements = generate_statements(random.Random(1))
    with cluster.connect_postgres() as connection, ThreadPoolExecutor(READER_COUNT + 1) as executor:

        def commit_statement(sql: str) -> None:
            if sql == "load":
                cluster.run_command("load", "payments", input_path)
            else:
                connection.execute(sql)
            history.states.append((cluster.get_current_lsn(), connection.execute(SELECT_DIGEST).fetchall()))

        connection.execute("SET waterline.enable_offload = off")
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, amount int, note text)")
        commit_statement(INSERT_ROWS.format(1, 10, 1, 5000))
        readers = [executor.submit(check_positions, cluster, history, seed) for seed in range(READER_COUNT)]
        maintenance = executor.submit(run_maintenance, cluster, history)
        try:
            for _ in range(500 if is_full_size else 110):
                commit_statement(next(statements))
        finally:
            history.is_finished.set()
        maintenance.result()
        assert all(reader.result() > 0 for reader in readers)
    assert cluster.get_metrics("query-0")["waterline_query_change_cache_hits_total"] > 0


def wait_for_running_statements(cluster: Cluster, count: int) -> None:
    wait_until(lambda: cluster.get_metrics("query-0")["waterline_query_running_statements"] == count)


def test_cancelled_fetch_leaves_the_cache_usable(cluster: Cluster) -> None:
    sql, page_servers = "SELECT sum(amount) FROM fees", cluster.get_node_names("pageserver")
    cluster.query("CREATE TABLE fees AS SELECT id, 1 AS amount FROM generate_series(1, 1000) AS id")
    assert cluster.query(sql, "query-server") == [(1000,)]
    cluster.query("DELETE FROM fees WHERE id <= 100")
    with cluster.connect_query_server() as connection, connection.cursor() as cursor, ThreadPoolExecutor(2) as executor:
        cluster.pause_node(*page_servers)
        try:
            cancelled_fetch = executor.submit(lambda: cursor.execute(sql).fetchall())
            wait_for_running_statements(cluster, 1)
            waiting_fetch = executor.submit(cluster.query, sql, "query-server")
            wait_for_running_statements(cluster, 2)
            cursor.adbc_cancel()
            with pytest.raises((adbc_driver_manager.Error, OSError), match=r"(?i)cancel"):
                cancelled_fetch.result()
        finally:
            cluster.resume_node(*page_servers)
        assert waiting_fetch.result() == [(900,)]
