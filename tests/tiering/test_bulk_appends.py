"""A large insert commits column files also if its table has rows, and other transactions go on beside it."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster
from harness.bulk import check_all_engines, count_file_transfers
from harness.offload import disable_offload

# The incompressible notes of these rows take 1.5 times the budget of a page server.
ROW_COUNT = 100_000
FORCE_FILES = "SET waterline.bulk_load_threshold = '64kB'"
NOTE = " || ".join(f"sha512(int8send(id * 4 + {index}))" for index in range(4))


def format_insert(first_id: int, last_id: int, step: int = 1) -> str:
    return f"INSERT INTO orders SELECT id, id, 0, {NOTE} FROM generate_series({first_id}::bigint, {last_id}, {step}) id"


@pytest.fixture(scope="module")
def append_cluster(start_shared_cluster) -> Cluster:
    settings = {"pageserver.disk_budget": "16MiB", "settings.fold_interval_ms": 200, "settings.retry_timeout_ms": 8000}
    cluster = start_shared_cluster(settings, log_nodes=1, page_servers=2, computes=2)
    disable_offload(cluster)
    return cluster


@pytest.fixture
def cluster(append_cluster: Cluster) -> Cluster:
    append_cluster.query("""DROP TABLE IF EXISTS orders;
        CREATE TABLE orders (id bigserial PRIMARY KEY, reference bigint, refunded int DEFAULT 0, note bytea);
        CREATE UNIQUE INDEX ON orders (reference)""")
    return append_cluster


def append_files(cluster: Cluster, statement: str) -> None:
    transfer_count = count_file_transfers(cluster)
    with cluster.connect_postgres() as connection:
        connection.execute(FORCE_FILES)
        connection.execute(statement)
    assert count_file_transfers(cluster) > transfer_count


@pytest.mark.parametrize("initial_row_count", [0, 10])
def test_load_beyond_the_page_server_budget_does_not_pause_replay(cluster: Cluster, initial_row_count: int) -> None:
    cluster.query(format_insert(1, initial_row_count))
    cluster.query(format_insert(initial_row_count + 1, ROW_COUNT))
    check_all_engines(cluster, "SELECT count(*), max(id) FROM orders", [(ROW_COUNT, ROW_COUNT)])
    for name in cluster.get_node_names("pageserver"):
        assert "cannot store a large transaction" not in cluster.read_log(name)


def test_orders_and_refunds_of_the_same_table_do_not_fail(cluster: Cluster) -> None:
    stop_event = threading.Event()

    def place_orders(compute_index: int) -> int:
        """Its inserts use key reservations, and a block is never repeated after a failure."""
        with cluster.connect_postgres(compute_index) as connection:
            for order_count in itertools.count():
                if stop_event.is_set():
                    return order_count
                with connection.transaction():
                    [(order_id,)] = connection.execute("INSERT INTO orders DEFAULT VALUES RETURNING id")
                connection.execute("UPDATE orders SET refunded = refunded + 1 WHERE id = %s", [order_id])
        raise AssertionError("unreachable")

    with ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(place_orders, compute_index) for compute_index in range(2)]
        try:
            for offset in range(5):
                append_files(cluster, format_insert(offset - 5000, -1, step=5))
        finally:
            stop_event.set()
        order_count = sum(future.result() for future in futures)
    check_all_engines(cluster, "SELECT count(*), sum(refunded) FROM orders", [(order_count + 5000, order_count)])
    cluster.run_command("verify")


@pytest.mark.parametrize("is_cold", [False, True])
def test_appended_keys_interleave_with_updated_and_deleted_rows(cluster: Cluster, is_cold: bool) -> None:
    cluster.query(format_insert(1, 2000, step=2))
    cluster.tier(evict=is_cold)
    with cluster.connect_postgres(1) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.query("UPDATE orders SET refunded = 1 WHERE id < 100; DELETE FROM orders WHERE id > 1000")
        for first_id in (999, 2):
            with pytest.raises(psycopg.errors.UniqueViolation):
                append_files(cluster, f"{format_insert(first_id, 2000, 2)}; INSERT INTO orders VALUES (0, 7)")
        append_files(cluster, f"{format_insert(2, 2000, step=2)}; {format_insert(1001, 2000, step=2)}")
        assert reader.execute("SELECT count(*), sum(refunded) FROM orders").fetchall() == [(1000, 0)]
    lookup = "SELECT id, refunded FROM orders WHERE reference IN (1, 2, 1001) ORDER BY id"
    assert cluster.query(lookup, compute_index=1) == [(1, 1), (2, 0), (1001, 0)]
    cluster.query("DELETE FROM orders WHERE id IN (1, 2, 1001)", compute_index=1)
    check_all_engines(cluster, "SELECT count(*), sum(refunded) FROM orders", [(1997, 49)])
    cluster.run_command("verify")


def test_table_with_an_updated_row_takes_the_general_path(cluster: Cluster) -> None:
    cluster.query(format_insert(1, 1))
    transfer_count = count_file_transfers(cluster)
    with cluster.connect_postgres() as connection:
        connection.execute(FORCE_FILES)
        connection.execute(f"{format_insert(2, 1000)}; UPDATE orders SET reference = 0 WHERE id = 1")
    assert count_file_transfers(cluster) == transfer_count
    assert cluster.query("SELECT count(*), min(reference) FROM orders") == [(1000, 0)]


def test_append_fails_and_its_table_stays_writable_without_a_transcoder(cluster: Cluster) -> None:
    cluster.query(format_insert(1, 1))
    cluster.pause_node("transcoder-0")
    try:
        with pytest.raises(psycopg.errors.DiskFull, match="were not tiered"):
            append_files(cluster, format_insert(2, 1000))
        cluster.query(format_insert(2, 2))
        assert cluster.query("SELECT count(*) FROM orders") == [(2,)]
    finally:
        cluster.resume_node("transcoder-0")
