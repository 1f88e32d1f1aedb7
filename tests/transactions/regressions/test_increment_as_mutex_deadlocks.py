"""Functions that first increment one parent row must not deadlock on its children, whatever their order."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness.sessions import get_summary, open_sessions
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
DROP TABLE IF EXISTS carts, items, probes;
CREATE TABLE probes ();
CREATE TABLE carts (id int PRIMARY KEY, version int);
CREATE TABLE items (id int PRIMARY KEY, state text);
INSERT INTO carts VALUES (1, 0);
INSERT INTO items VALUES (1, 'new'), (2, 'new');
CREATE OR REPLACE FUNCTION select_item(item_id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE carts SET version = version + 1 WHERE id = 1;
    UPDATE items SET state = 'selected' WHERE id = item_id;
    UPDATE items SET state = 'new' WHERE id = 3 - item_id;
END $$
"""
CLIENT_COUNT = 6
DURATION_SECONDS = 10
DEADLOCK_TIMEOUT_SECONDS = 1
# A call that is slow only because the disk or the machine is slow overlaps fewer commits of an unrelated client.
MIN_PROBE_COUNT = 100


def count_errors(url: str, options: str = "") -> Counter[str | None]:
    """Returns the number of calls that failed with each SQLSTATE, or that a deadlock "blocked"."""
    with psycopg.connect(url) as connection:
        connection.execute(SCHEMA)
    deadline = time.monotonic() + DURATION_SECONDS
    probe_count = 0

    def run_client(index: int) -> Counter[str | None]:
        errors: Counter[str | None] = Counter()
        with psycopg.connect(url, autocommit=True, options=f"-c statement_timeout=60s {options}") as connection:
            while (start_time := time.monotonic()) < deadline:
                first_probe_count = probe_count
                try:
                    connection.execute("SELECT select_item(%s)", [1 + index % 2])
                except psycopg.Error as error:
                    errors[error.sqlstate] += 1
                is_slow = time.monotonic() - start_time >= DEADLOCK_TIMEOUT_SECONDS
                if is_slow and probe_count - first_probe_count >= MIN_PROBE_COUNT:
                    errors["blocked"] += 1
        return errors

    with ThreadPoolExecutor(CLIENT_COUNT) as executor, psycopg.connect(url, autocommit=True) as probe:
        futures = [executor.submit(run_client, index) for index in range(CLIENT_COUNT)]
        while not all(future.done() for future in futures):
            probe.execute("INSERT INTO probes DEFAULT VALUES")
            probe_count += 1
        return sum((future.result() for future in futures), Counter())


def test_calls_do_not_deadlock(shared_cluster):
    assert count_errors(shared_cluster.get_postgres_url()) == {}


def test_without_increments_control(shared_cluster):
    assert count_errors(shared_cluster.get_postgres_url(), "-c waterline.enable_increments=off") == {}


def test_stock_postgres_control():
    with run_stock_postgres() as url:
        assert count_errors(url) == {}


def test_waiter_for_a_child_excludes_increments_of_its_parent(cluster):
    with open_sessions(cluster, 0, 0, 0) as (holder, first, second):
        holder.run_checked(SCHEMA)
        holder.run_checked("UPDATE items SET state = repeat('too wide for the row cache', 1000)")
        holder.run_checked("BEGIN; SELECT FROM items FOR UPDATE")
        futures = [
            first.start_blocked("SELECT 1 FROM select_item(1)"),
            second.start_blocked("UPDATE carts SET version = version + 1 WHERE id = 1"),
        ]
        holder.run_checked("COMMIT")
        assert list(map(get_summary, futures)) == ["1", "UPDATE 1"]
