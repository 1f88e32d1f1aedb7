"""pg_dump has all or nothing of a transaction that creates a partition and writes rows."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import POSTGRES_BIN_DIRECTORY
from harness.cluster import run_process
from harness.stock_postgres import run_stock_postgres

ROUND_COUNT = 8
PARTITION_COUNT = 60
DUMP_THREAD_COUNT = 2


def import_days(url: str) -> None:
    """Each transaction adds a partition of `orders` with one row, and one row to `imports`."""
    with psycopg.connect(url, autocommit=True) as connection:
        for day in range(PARTITION_COUNT):
            with connection.transaction():
                connection.execute(f"CREATE TABLE orders_{day} (day int); INSERT INTO orders_{day} VALUES ({day})")
                connection.execute(f"ALTER TABLE orders ATTACH PARTITION orders_{day} FOR VALUES IN ({day})")
                connection.execute(f"INSERT INTO imports VALUES ({day})")
            connection.execute("SELECT pg_sleep(0.01)")


def count_dumped_rows(url: str, is_finished: Callable[[], bool]) -> list[tuple[int, int]]:
    """Returns the numbers of orders and of imports in each dump."""
    counts = []
    while not is_finished():
        dump = run_process(POSTGRES_BIN_DIRECTORY / "pg_dump", "--inserts", url)
        counts.append((dump.count("INSERT INTO public.orders"), dump.count("INSERT INTO public.imports")))
    return counts


def check_dumps(writer_url: str, dump_url: str) -> None:
    counts = []
    with psycopg.connect(writer_url, autocommit=True) as connection, ThreadPoolExecutor() as executor:
        for _ in range(ROUND_COUNT):
            connection.execute("CREATE TABLE orders (day int) PARTITION BY LIST (day); CREATE TABLE imports (day int)")
            writer = executor.submit(import_days, writer_url)
            dumpers = [executor.submit(count_dumped_rows, dump_url, writer.done) for _ in range(DUMP_THREAD_COUNT)]
            writer.result()
            counts += [count for dumper in dumpers for count in dumper.result()]
            connection.execute("DROP TABLE orders, imports")
    unequal_counts = [pair for pair in counts if pair[0] != pair[1]]
    print(f"{len(unequal_counts)} of {len(counts)} dumps are inconsistent")
    assert unequal_counts == []


def test_dump_is_consistent_while_partitions_are_added(cluster):
    check_dumps(cluster.get_postgres_url(0), cluster.get_postgres_url(1))


def test_dump_of_stock_postgres_control():
    with run_stock_postgres() as url:
        check_dumps(url, url)


@pytest.mark.parametrize("reader_index", [0, 1])
def test_catalog_tables_and_rows_are_of_one_position(cluster, reader_index: int):
    cluster.query("CREATE TABLE imports (day int)")
    with cluster.connect_postgres(reader_index) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.pgconn.prepare(b"first", b"SELECT 1")
        cluster.query("CREATE TABLE orders_1 (day int); INSERT INTO imports VALUES (1)")
        query = "SELECT count(*), (SELECT count(*) FROM pg_class WHERE relname LIKE 'orders_%') FROM imports"
        [(import_count, table_count)] = reader.execute(query).fetchall()
        assert import_count == table_count
        cluster.query("CREATE TABLE orders_2 (day int); INSERT INTO imports VALUES (2)")
        assert reader.execute(query).fetchall() == [(import_count, table_count)]


@pytest.mark.parametrize("is_prepared", [False, True])
def test_first_plan_has_the_partitions_of_its_snapshot(cluster, is_prepared: bool):
    cluster.query("CREATE TABLE orders (day int) PARTITION BY LIST (day); CREATE TABLE imports (day int)")
    query = "SELECT (SELECT count(*) FROM orders) - (SELECT count(*) FROM imports)"
    differences = set()
    with cluster.connect_postgres(1) as reader, ThreadPoolExecutor() as executor:
        reader.execute("SET default_transaction_isolation = 'repeatable read'")
        writer = executor.submit(import_days, cluster.get_postgres_url(0))
        while not writer.done():
            differences.update(reader.execute(query, prepare=is_prepared))
        writer.result()
    assert differences == {(0,)}
