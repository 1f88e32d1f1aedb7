"""Statements that write many rows check and lock them in batches, with the outcomes that PostgreSQL gives."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.oracle import Oracle

ROW_COUNT = 40_000


def check_statements(oracle: Oracle, *statements: str) -> None:
    for statement in statements:
        actual, expected = oracle.run_on_both(statement)
        assert actual == expected, statement
        assert not (expected.sqlstate or "").startswith("42"), expected.message


def count_lock_waiters(cluster: Cluster) -> float:
    return sum(
        cluster.get_metrics(name)["waterline_pageserver_lock_waiters"] for name in cluster.get_node_names("pageserver")
    )


@pytest.mark.parametrize("duplicate_id", [1, 8192, 8193, 20_000, ROW_COUNT])
def test_first_duplicate_of_a_bulk_insert_is_reported(shared_cluster: Cluster, duplicate_id: int) -> None:
    insert = f"INSERT INTO items SELECT n, md5(n::text) FROM generate_series(1, {ROW_COUNT}) AS n"
    with Oracle.connect(shared_cluster) as oracle:
        oracle.stored.execute("SET waterline.transaction_memory = '1MB'")
        check_statements(
            oracle,
            "CREATE TABLE items (id int PRIMARY KEY, code text UNIQUE)",
            f"INSERT INTO items VALUES ({duplicate_id}, 'old'), (-1, md5('{duplicate_id + 9000}'))",
            *("BEGIN", "SAVEPOINT point", insert, "ROLLBACK TO point"),
            *("DELETE FROM items WHERE code = 'old'", "SAVEPOINT point", insert, "ROLLBACK TO point"),
            *("DELETE FROM items", insert, "COMMIT"),
            "SELECT count(*), sum(id), max(code) FROM items",
            insert,
        )


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_bulk_insert_waits_for_a_concurrent_insert(shared_cluster: Cluster, ending: str) -> None:
    with Oracle.connect(shared_cluster) as oracle, ThreadPoolExecutor() as executor:
        loader, other = oracle.stored, oracle.nodes[1]
        loader.execute("CREATE TABLE items (id int PRIMARY KEY)")
        other.execute("BEGIN; INSERT INTO items VALUES (10000)")
        load = executor.submit(loader.execute, f"INSERT INTO items SELECT generate_series(1, {ROW_COUNT})")
        wait_until(lambda: count_lock_waiters(shared_cluster) > 0)
        # The loader holds no key after the one that it waits for.
        other.execute("INSERT INTO items SELECT generate_series(10001, 20000)")
        other.execute(ending)
        if ending == "COMMIT":
            with pytest.raises(psycopg.errors.UniqueViolation, match=r"\(id\)=\(10000\)"):
                load.result()
        else:
            assert load.result().rowcount == ROW_COUNT
