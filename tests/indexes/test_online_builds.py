"""CREATE INDEX CONCURRENTLY runs as a job: parallel, resumable, and exact beside writers."""

import random
import re
import threading
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.bulk import SMALL_LOG, count_file_transfers, sum_metric

FILE_COUNT, FILE_ROW_COUNT = 6, 5000
ROW_COUNT = FILE_COUNT * FILE_ROW_COUNT
FILE_COMPARISON_METRIC = "waterline_client_file_comparisons_total"
# A build that uses it waits at the last row for as long as another session holds the advisory lock.
PAUSE_FUNCTION = f"""CREATE FUNCTION pause_at_last_row(id bigint) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS
    'BEGIN IF id = {ROW_COUNT} THEN PERFORM pg_advisory_xact_lock_shared(1); END IF; RETURN true; END'"""
PAUSE = "WHERE pause_at_last_row(id)"


@pytest.fixture(scope="module")
def job_cluster(start_shared_cluster) -> Cluster:
    settings = SMALL_LOG | {"settings.max_resident_table_rows": 0}
    cluster = start_shared_cluster(settings, log_nodes=1, page_servers=2, computes=2, compactors=0)
    cluster.query(PAUSE_FUNCTION)
    cluster.query("ALTER DATABASE postgres SET waterline.bulk_load_threshold = '512kB'")
    return cluster


@pytest.fixture
def cluster(job_cluster: Cluster) -> Cluster:
    """Has a cold table `orders` with one file, and so one task, for each `FILE_ROW_COUNT` rows."""
    job_cluster.query("""DROP TABLE IF EXISTS orders;
        CREATE TABLE orders (id bigint PRIMARY KEY, reference bigint, customer_id int, refunded int, tags int[])""")
    for first_id in range(1, ROW_COUNT, FILE_ROW_COUNT):
        job_cluster.query(f"""INSERT INTO orders SELECT id, id * 7919 % 30011, id % 100, 0, ARRAY[id % 7, id % 11]
            FROM generate_series({first_id}, {first_id + FILE_ROW_COUNT - 1}) AS id""")
        job_cluster.wait_for_fold(30)
    job_cluster.tier(evict=True)
    return job_cluster


@contextmanager
def pause_build(cluster: Cluster, statement: str) -> Iterator[Future[object]]:
    with ThreadPoolExecutor(1) as executor, cluster.connect_postgres(1) as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        build: Future[object] = executor.submit(cluster.query, statement)
        progress_query = "SELECT blocks_total - blocks_done FROM pg_stat_progress_create_index"
        wait_until(lambda: build.done() or cluster.query(progress_query) == [(1,)], "the last task")
        assert not build.done(), build.exception()
        yield build


def check_indexes(cluster: Cluster) -> None:
    assert cluster.query("SELECT bool_and(indisvalid) FROM pg_index WHERE indrelid = 'orders'::regclass") == [(True,)]
    cluster.tier()
    cluster.run_command("verify")


def change_rows(cluster: Cluster, compute_index: int, stop_event: threading.Event) -> None:
    """Each node changes the rows of one parity, and `reference` stays unique."""
    generator = random.Random(compute_index)
    with cluster.connect_postgres(compute_index) as connection:
        for new_value in range(2 * ROW_COUNT + compute_index, 10**9, 2):
            row_id = generator.randrange(compute_index, ROW_COUNT, 2)
            statements = [
                f"INSERT INTO orders VALUES ({new_value}, {new_value}, 1, 0, '{{1}}')",
                f"UPDATE orders SET reference = {new_value}, customer_id = 5, tags = tags || 20 WHERE id = {row_id}",
                f"UPDATE orders SET refunded = refunded + 1 WHERE id = {row_id}",
                f"UPDATE orders SET id = {new_value} WHERE id = {row_id}",
                f"UPDATE orders SET reference = NULL, tags = NULL WHERE id = {row_id}",
                f"DELETE FROM orders WHERE id = {row_id}",
            ]
            connection.execute(generator.choice(statements))
            if stop_event.is_set():
                return


def test_parallel_builds_are_exact_beside_writers(cluster: Cluster) -> None:
    stop_event = threading.Event()
    with ThreadPoolExecutor(2) as executor:
        writers = [executor.submit(change_rows, cluster, compute_index, stop_event) for compute_index in range(2)]
        try:
            for statement in (
                "CREATE INDEX CONCURRENTLY ON orders (customer_id)",
                "CREATE UNIQUE INDEX CONCURRENTLY by_reference ON orders (reference)",
                "CREATE INDEX CONCURRENTLY ON orders (sign(refunded), customer_id) WHERE customer_id < 50",
                "CREATE INDEX CONCURRENTLY ON orders USING gin (tags)",
                "CREATE INDEX CONCURRENTLY ON orders USING gin (array_remove(tags, 1))",
                "REINDEX INDEX CONCURRENTLY by_reference",
            ):
                transfer_count = count_file_transfers(cluster)
                cluster.query(statement)
                assert count_file_transfers(cluster) - transfer_count > 1, statement
            cluster.query("CREATE INDEX CONCURRENTLY ON orders (id) WHERE customer_id < 0")
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()
    check_indexes(cluster)


@pytest.mark.parametrize("evicts_changes", [False, True])
def test_changes_during_the_build_are_indexed(cluster: Cluster, evicts_changes: bool) -> None:
    comparison_count = sum_metric(cluster, "compute", FILE_COMPARISON_METRIC)
    with pause_build(cluster, f"CREATE UNIQUE INDEX CONCURRENTLY ON orders (reference) {PAUSE}") as build:
        # The first 8,000 rows exchange their values.
        cluster.query("UPDATE orders SET reference = (8001 - id) * 7919 % 30011 WHERE id <= 8000")
        cluster.query("DELETE FROM orders WHERE id BETWEEN 16000 AND 16100")
        cluster.query("INSERT INTO orders (id, reference) VALUES (0, 16000 * 7919 % 30011)")
        if evicts_changes:
            cluster.tier(evict=True)
    build.result()
    assert (sum_metric(cluster, "compute", FILE_COMPARISON_METRIC) > comparison_count) == evicts_changes
    check_indexes(cluster)


def test_duplicates_are_found(cluster: Cluster) -> None:
    statement = "CREATE UNIQUE INDEX CONCURRENTLY by_reference ON orders (reference)"
    for row_id in (2, ROW_COUNT - 1):
        cluster.query(f"UPDATE orders SET reference = 7919 WHERE id = {row_id}")
        with pytest.raises(psycopg.errors.UniqueViolation, match=r"\(reference\)=\(7919\) is duplicated"):
            cluster.query(statement)
        cluster.query(f"DROP INDEX by_reference; DELETE FROM orders WHERE id = {row_id}")
    with pause_build(cluster, f"{statement} {PAUSE}") as build:
        cluster.query("INSERT INTO orders (id, reference) VALUES (0, 7919)")
    with pytest.raises(psycopg.errors.UniqueViolation, match=r"\(reference\)=\(7919\) is duplicated"):
        build.result()
    cluster.query("DELETE FROM orders WHERE id = 0")
    cluster.query("REINDEX INDEX CONCURRENTLY by_reference")
    check_indexes(cluster)


def test_build_resumes_after_its_compute_node_is_killed(cluster: Cluster) -> None:
    with pause_build(cluster, f"CREATE INDEX CONCURRENTLY by_customer ON orders (customer_id) {PAUSE}") as build:
        cluster.kill_node("compute-0")
        assert isinstance(build.exception(), psycopg.OperationalError)
    cluster.restart_node("compute-0")
    cluster.query("UPDATE orders SET customer_id = -1 WHERE id % 1000 = 1; DELETE FROM orders WHERE id % 1000 = 2")
    transfer_count = count_file_transfers(cluster)
    cluster.run_psql("--command=REINDEX INDEX CONCURRENTLY by_customer", compute_index=1)
    assert count_file_transfers(cluster) - transfer_count == 1
    cluster.query("INSERT INTO orders (id, customer_id) VALUES (0, -1)")
    check_indexes(cluster)


def test_superseded_build_does_not_invalidate_the_index(cluster: Cluster) -> None:
    with pause_build(cluster, f"CREATE INDEX CONCURRENTLY by_customer ON orders (customer_id) {PAUSE}") as build:
        cluster.pause_node("compute-0")
        try:
            # The function must not wait on the node that resumes the job.
            function = PAUSE_FUNCTION.replace("CREATE", "CREATE OR REPLACE")
            cluster.query(function.replace("shared(1)", "shared(2)"), compute_index=1)
            cluster.query("REINDEX INDEX CONCURRENTLY by_customer", compute_index=1)
            cluster.query(function, compute_index=1)
        finally:
            cluster.resume_node("compute-0")
    assert isinstance(build.exception(), psycopg.Error)
    # After DDL, a serializable commit fails if it has read an unmaintained index. `purge` drops such an index.
    with cluster.connect_postgres(1) as connection:
        connection.execute("SET enable_seqscan = off")
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        rows = connection.execute(f"SELECT id FROM orders {PAUSE} AND customer_id = 77").fetchall()
        assert len(rows) == ROW_COUNT // 100
        cluster.query("CREATE TABLE unrelated (id int)", compute_index=1)
        connection.execute("INSERT INTO orders (id) VALUES (0)")
        connection.execute("COMMIT")
    check_indexes(cluster)


def test_file_check_includes_concurrently_built_indexes(cluster: Cluster) -> None:
    def count_checked_indexes() -> int:
        cluster.tier()
        return int(re.findall(r"(\d+) indexes", cluster.run_command("verify", "--bucket-only"))[0])

    initial_count = count_checked_indexes()
    cluster.query("CREATE INDEX CONCURRENTLY by_customer ON orders (customer_id)")
    cluster.query("CREATE INDEX CONCURRENTLY ON orders (reference) WHERE customer_id = 1")
    with pytest.raises(psycopg.errors.UniqueViolation):
        cluster.query("CREATE UNIQUE INDEX CONCURRENTLY ON orders (refunded)")
    assert count_checked_indexes() == initial_count + 2
    cluster.query("REINDEX INDEX CONCURRENTLY by_customer")
    assert count_checked_indexes() == initial_count + 2


def test_build_indexes_rows_that_commit_as_files(cluster: Cluster) -> None:
    with pause_build(cluster, f"CREATE INDEX CONCURRENTLY ON orders (customer_id) {PAUSE}") as build:
        transfer_count = count_file_transfers(cluster)
        cluster.query(f"INSERT INTO orders SELECT -id, -id, 1 FROM generate_series(1, {2 * ROW_COUNT}) AS id")
        assert count_file_transfers(cluster) > transfer_count
    build.result()
    check_indexes(cluster)


def test_reindex_of_deferrable_constraint_is_exact(shared_cluster: Cluster) -> None:
    shared_cluster.query("""CREATE TABLE seats (id int PRIMARY KEY, number int CONSTRAINT by_number UNIQUE DEFERRABLE);
        INSERT INTO seats SELECT id, id FROM generate_series(1, 100) AS id""")
    with shared_cluster.connect_postgres() as connection:
        connection.execute("REINDEX INDEX CONCURRENTLY by_number")
        connection.execute("SET enable_seqscan = off; SET statement_timeout = '10s'")
        assert connection.execute("SELECT id FROM seats WHERE number = 7").fetchall() == [(7,)]
        connection.execute("UPDATE seats SET number = number + 1")
        assert connection.execute("SELECT id FROM seats WHERE number <= 2").fetchall() == [(1,)]
        connection.execute("DROP TABLE seats")


def test_build_survives_a_kill_of_each_storage_role(cluster: Cluster) -> None:
    with pause_build(cluster, f"CREATE UNIQUE INDEX CONCURRENTLY ON orders (reference) {PAUSE}") as build:
        transfer_count = count_file_transfers(cluster)
        node_names = cluster.get_node_names("log", "pageserver", "transcoder", "metadata")
        cluster.kill_node(*node_names)
        cluster.restart_node(*node_names)
    build.result()
    assert count_file_transfers(cluster) - transfer_count == 1
    check_indexes(cluster)


def test_build_reads_no_cold_row_through_page_servers(cluster: Cluster) -> None:
    """Those reads would fill the page servers, and so evict hot rows."""
    cold_key_count = sum_metric(cluster, "pageserver", "waterline_pageserver_cold_keys_total")
    cluster.query("CREATE UNIQUE INDEX CONCURRENTLY ON orders (reference)")
    assert sum_metric(cluster, "pageserver", "waterline_pageserver_cold_keys_total") == cold_key_count


def test_purge_is_refused_until_a_build_has_ended(shared_cluster: Cluster) -> None:
    shared_cluster.query(f"{PAUSE_FUNCTION}; CREATE TABLE purged_orders AS SELECT {ROW_COUNT}::bigint AS id")
    with pause_build(shared_cluster, f"CREATE INDEX CONCURRENTLY unfinished ON purged_orders (id) {PAUSE}") as build:
        with pytest.raises(Exception, match='"unfinished" is running or was interrupted'):
            shared_cluster.run_command("purge", "purged_orders")
        shared_cluster.query("SELECT pg_cancel_backend(pid) FROM pg_stat_progress_create_index")
        assert isinstance(build.exception(timeout=30), psycopg.errors.QueryCanceled)
    shared_cluster.run_command("purge", "purged_orders")
    shared_cluster.query("DROP TABLE purged_orders; DROP FUNCTION pause_at_last_row")
