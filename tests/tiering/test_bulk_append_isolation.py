"""An append that commits as column files is ordered with other transactions as one that commits rows is."""

import psycopg
import pytest

from harness import Cluster
from harness.bulk import check_all_engines, count_file_transfers
from harness.offload import disable_offload

FORCE_FILES = "SET waterline.bulk_load_threshold = '16kB'"


def format_insert(first_id: int, last_id: int, amount: int = 0) -> str:
    values = f"id, id, {amount}, ARRAY[id % 10, {amount} + 100], repeat('x', 100)"
    return f"INSERT INTO orders SELECT {values} FROM generate_series({first_id}, {last_id}) id"


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster({"settings.fold_interval_ms": 200}, log_nodes=1, page_servers=2, computes=2)
    disable_offload(cluster)
    return cluster


@pytest.fixture
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""DROP TABLE IF EXISTS orders, totals;
        CREATE TABLE orders (id int PRIMARY KEY, reference int UNIQUE, amount int, tags int[], note text);
        CREATE INDEX ON orders USING gin (tags); CREATE INDEX ON orders (amount) INCLUDE (note) WHERE amount > 0;
        CREATE TABLE totals (id int PRIMARY KEY, total int); INSERT INTO totals VALUES (1, 0)""")
    shared_cluster.query(format_insert(1, 1000))
    return shared_cluster


def append_files(cluster: Cluster, statement: str) -> None:
    transfer_count = count_file_transfers(cluster)
    with cluster.connect_postgres() as connection:
        connection.execute(FORCE_FILES)
        connection.execute(statement)
    assert count_file_transfers(cluster) > transfer_count


def test_cached_absence_of_a_key_ends_with_the_append(cluster: Cluster) -> None:
    statements = [
        "SELECT amount FROM orders WHERE id = %s",
        "SELECT amount FROM orders WHERE reference = %s",
        "UPDATE orders SET amount = amount + 1 WHERE id = %s RETURNING amount - 1",
    ]
    with cluster.connect_postgres(1) as connection:
        for amount in (1, 2):
            cluster.query("DELETE FROM orders WHERE id > 500", compute_index=1)
            for statement in statements * 8:
                assert connection.execute(statement, [600]).fetchall() == []
            append_files(cluster, format_insert(501, 1500, amount))
            for statement in statements:
                assert connection.execute(statement, [600]).fetchall() == [(amount,)]
        connection.execute("SET enable_seqscan = off")
        for tag, row_count in [(100, 500), (101, 0), (102, 1000)]:
            assert connection.execute(f"SELECT count(*) FROM orders WHERE tags @> '{{{tag}}}'").fetchone() == (
                row_count,
            )
    check_all_engines(cluster, "SELECT count(*), sum(amount) FROM orders", [(1500, 2001)])


@pytest.mark.parametrize("predicate", ["id = 1200", "note = 'x'", "tags @> '{101}'"])
@pytest.mark.parametrize("reads_first", [True, False])
def test_write_skew_with_an_append_is_rejected(cluster: Cluster, predicate: str, reads_first: bool) -> None:
    with cluster.connect_postgres(1) as reader, cluster.connect_postgres(0) as loader:
        reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SET enable_seqscan = off; SELECT total FROM totals")
        query = f"SELECT count(*) FROM orders WHERE {predicate}"
        if reads_first:
            assert reader.execute(query).fetchone() == (0,)
        loader.execute(FORCE_FILES)
        loader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT total FROM totals")
        loader.execute(format_insert(1001, 1500, 1) + "; INSERT INTO orders (id, note) VALUES (0, 'x'); COMMIT")
        with pytest.raises(psycopg.errors.SerializationFailure):
            assert reader.execute(query).fetchone() == (0,)
            reader.execute("UPDATE totals SET total = 1")
            reader.execute("COMMIT")


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_open_transaction_cannot_insert_an_appended_key(cluster: Cluster, isolation_level: str) -> None:
    with cluster.connect_postgres(1) as connection:
        connection.execute(f"BEGIN ISOLATION LEVEL {isolation_level}; SELECT * FROM orders WHERE id IN (1200, 1300)")
        append_files(cluster, format_insert(1001, 1500))
        for values in ("1200, 0", "0, 1200"):
            connection.execute("SAVEPOINT before_insert")
            with pytest.raises((psycopg.errors.UniqueViolation, psycopg.errors.SerializationFailure)):
                connection.execute(f"INSERT INTO orders VALUES ({values})")
            connection.execute("ROLLBACK TO before_insert")
        connection.execute("ROLLBACK")


@pytest.mark.parametrize("is_cold", [False, True])
@pytest.mark.parametrize("is_reinserted", [False, True])
def test_repeatable_read_detects_a_change_before_the_append(
    cluster: Cluster, is_reinserted: bool, is_cold: bool
) -> None:
    cluster.tier(evict=is_cold)
    with cluster.connect_postgres(1) as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM totals")
        cluster.query("DELETE FROM orders WHERE id > 500; UPDATE orders SET amount = 5 WHERE id = 1")
        append_files(cluster, format_insert(501 if is_reinserted else 1001, 1500, 1))
        assert connection.execute("SELECT count(*), sum(amount) FROM orders").fetchone() == (1000, 0)
        assert connection.execute("UPDATE orders SET amount = 9 WHERE id = 2").rowcount == 1
        for order_id in (1, 600):
            connection.execute("SAVEPOINT before_update")
            with pytest.raises(psycopg.errors.SerializationFailure):
                connection.execute("UPDATE orders SET amount = 9 WHERE id = %s", [order_id])
            connection.execute("ROLLBACK TO before_update")
        connection.execute("COMMIT")


def test_savepoints_and_changes_of_own_rows_are_exact(cluster: Cluster) -> None:
    append_files(
        cluster,
        f"""BEGIN; {format_insert(1001, 2000)}; SAVEPOINT before_delete; SELECT FROM orders WHERE id = 5 FOR UPDATE;
        ROLLBACK TO before_delete; DELETE FROM orders WHERE id > 1900; UPDATE orders SET amount = 1 WHERE id > 1800;
        {format_insert(901, 1100)} ON CONFLICT DO NOTHING; UPDATE totals SET total = total + 1; COMMIT""",
    )
    check_all_engines(cluster, "SELECT count(*), sum(amount) FROM orders", [(1900, 100)])
    with cluster.connect_postgres() as connection:
        connection.execute(FORCE_FILES)
        connection.execute(f"{format_insert(2001, 3000)}; UPDATE orders SET amount = amount + 1 WHERE id = 1")
        connection.execute(f"DELETE FROM orders WHERE id <= 500 AND id > 1; {format_insert(2, 500, 1)}")
    check_all_engines(cluster, "SELECT count(*), sum(amount) FROM orders", [(2900, 600)])
    cluster.run_command("verify")
