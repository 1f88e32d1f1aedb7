"""Statements that write many rows check and lock them in batches, with the outcomes that PostgreSQL gives."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.oracle import Oracle

ROW_COUNT = 40_000


def count_lock_waiters(cluster: Cluster) -> float:
    return sum(
        cluster.get_metrics(name)["waterline_pageserver_lock_waiters"] for name in cluster.get_node_names("pageserver")
    )


@pytest.mark.parametrize("duplicate_id", [1, 8192, 8193, 20_000, ROW_COUNT])
def test_first_duplicate_of_a_bulk_insert_is_reported(shared_cluster: Cluster, duplicate_id: int) -> None:
    insert = f"INSERT INTO items SELECT n, md5(n::text) FROM generate_series(1, {ROW_COUNT}) AS n"
    with Oracle.connect(shared_cluster) as oracle:
        oracle.stored.execute("SET waterline.transaction_memory = '1MB'")
        oracle.check_statements(
            "CREATE TABLE items (id int PRIMARY KEY, code text UNIQUE)",
            f"INSERT INTO items VALUES ({duplicate_id}, 'old'), (-1, md5('{duplicate_id + 9000}'))",
            *("BEGIN", "SAVEPOINT point", insert, "ROLLBACK TO point"),
            *("DELETE FROM items WHERE code = 'old'", "SAVEPOINT point", insert, "ROLLBACK TO point"),
            *("DELETE FROM items", insert, "COMMIT"),
            "SELECT count(*), sum(id), max(code) FROM items",
            insert,
        )


def test_copy_does_not_blame_a_later_line_for_a_duplicate(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.stored.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (5)")
        with (
            pytest.raises(psycopg.errors.UniqueViolation, match=r"\(id\)=\(5\)") as error,
            oracle.stored.cursor().copy("COPY items FROM STDIN") as copy,
        ):
            copy.write("".join(f"{number}\n" for number in range(ROW_COUNT)))
        assert error.value.diag.context is None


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


FOREIGN_KEY_TABLES = (
    "CREATE TABLE parents (id bigint, region text, label text, PRIMARY KEY (region, id))",
    "CREATE TABLE children (id int PRIMARY KEY, parent_id int, region text, "
    "FOREIGN KEY (parent_id, region) REFERENCES parents (id, region) DEFERRABLE)",
    "INSERT INTO parents SELECT n, 'north' FROM generate_series(1, 100) AS n",
)


def format_children(parent_id: str) -> str:
    return f"INSERT INTO children SELECT n, {parent_id}, 'north' FROM generate_series(1, {ROW_COUNT}) AS n"


def test_foreign_keys_of_a_bulk_insert_match_heap(shared_cluster: Cluster) -> None:
    insert = format_children("nullif(1 + n % 100, 7)")
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            *FOREIGN_KEY_TABLES,
            format_children("CASE WHEN n IN (30000, 35000) THEN n ELSE 1 + n % 100 END"),
            *("BEGIN", "DELETE FROM parents WHERE id = 50", insert, "ROLLBACK"),
            *("BEGIN", "SET CONSTRAINTS ALL DEFERRED", insert, "DELETE FROM parents WHERE id = 50", "COMMIT"),
            *("BEGIN", "SET CONSTRAINTS ALL DEFERRED", format_children("1 + n % 101")),
            *("INSERT INTO parents VALUES (101, 'north')", "COMMIT"),
            "SELECT count(*), sum(parent_id) FROM children",
            "DELETE FROM children",
            """CREATE FUNCTION delete_parent() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                   SET LOCAL session_replication_role = replica; DELETE FROM parents WHERE id = 60;
                   SET LOCAL session_replication_role = origin; RETURN NULL; END $$""",
            "CREATE TRIGGER late AFTER INSERT ON children FOR EACH ROW WHEN (NEW.id = 10) "
            "EXECUTE FUNCTION delete_parent()",
            insert,
        )


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_bulk_insert_waits_for_a_deleted_parent(shared_cluster: Cluster, ending: str) -> None:
    with Oracle.connect(shared_cluster) as oracle, ThreadPoolExecutor() as executor:
        loader, other = oracle.stored, oracle.nodes[1]
        loader.execute("; ".join(FOREIGN_KEY_TABLES).encode())
        other.execute("BEGIN; DELETE FROM parents WHERE id = 50")
        load = executor.submit(loader.execute, format_children("least(n, 100)").encode())
        wait_until(lambda: count_lock_waiters(shared_cluster) > 0)
        other.execute("SELECT FROM parents WHERE id > 50 FOR UPDATE NOWAIT")
        other.execute(ending)
        if ending == "COMMIT":
            with pytest.raises(psycopg.errors.ForeignKeyViolation, match=r"\(50, north\)"):
                load.result()
        else:
            assert load.result().rowcount == ROW_COUNT


def test_parents_are_locked_again_after_a_rollback_to_a_savepoint(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        loader, other = oracle.stored, oracle.nodes[1]
        loader.execute("; ".join(FOREIGN_KEY_TABLES).encode())
        loader.execute("BEGIN; SET CONSTRAINTS ALL DEFERRED")
        loader.execute(
            "INSERT INTO children SELECT n, nullif(n, 3) + (n = 2)::int * 99, 'north' FROM generate_series(1, 90) n"
        )
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            loader.execute("SAVEPOINT point; SET CONSTRAINTS ALL IMMEDIATE")
        loader.execute("ROLLBACK TO point; INSERT INTO parents VALUES (101, 'north'); SET CONSTRAINTS ALL IMMEDIATE")
        assert other.execute("SELECT FROM parents FOR UPDATE SKIP LOCKED").rowcount == 12


JOIN_TABLES = (
    "CREATE TABLE items (id int PRIMARY KEY, owner_id int, amount int, code text UNIQUE)",
    "CREATE TABLE owners (id int, bonus int)",
    "INSERT INTO items SELECT n, n % 100, 0, nullif(n, 5) FROM generate_series(1, 5000) AS n",
    "INSERT INTO owners SELECT n % 60, n % 60 FROM generate_series(1, 70) AS n",
    "ANALYZE items, owners",
)
JOIN_UPDATE = "UPDATE items SET amount = amount + bonus FROM owners WHERE owners.id = owner_id"


@pytest.mark.parametrize("disabled_joins", ["hashjoin mergejoin", "hashjoin nestloop", "mergejoin nestloop"])
def test_changes_with_joins_match_heap(shared_cluster: Cluster, disabled_joins: str) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            *JOIN_TABLES,
            *(f"SET enable_{kind} = off" for kind in disabled_joins.split()),
            f"{JOIN_UPDATE} RETURNING items.id, old.amount, new.amount, bonus",
            "DELETE FROM items USING owners WHERE owners.id = owner_id AND bonus > 20 RETURNING items.*",
            "CREATE FUNCTION count_marked() RETURNS bigint LANGUAGE plpgsql AS "
            "$$ BEGIN RETURN (SELECT count(*) FROM items WHERE amount < 0); END $$",
            "UPDATE items SET amount = -1 - count_marked() FROM owners WHERE owners.id = owner_id AND bonus = 15",
            "SELECT amount, count(*) FROM items GROUP BY 1",
            "DELETE FROM items WHERE id % 3 > 0 OR amount < 0",
            "INSERT INTO items SELECT n, 0, 0, n FROM generate_series(1, 5000) AS n ON CONFLICT (code) DO NOTHING",
            "SELECT * FROM items",
        )


def test_update_with_a_join_rechecks_a_concurrent_change(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle, ThreadPoolExecutor() as executor:
        updater, other = oracle.stored, oracle.nodes[1]
        updater.execute("; ".join(JOIN_TABLES).encode())
        other.execute(
            "BEGIN; UPDATE items SET amount = 1000 WHERE id = 30; UPDATE items SET owner_id = 99 WHERE id = 31"
        )
        update = executor.submit(updater.execute, JOIN_UPDATE.encode())
        wait_until(lambda: count_lock_waiters(shared_cluster) > 0)
        other.execute("COMMIT")
        assert update.result().rowcount == 2999
        assert other.execute("SELECT amount FROM items WHERE id IN (30, 31) ORDER BY id").fetchall() == [(1030,), (0,)]


UPSERT_TABLE = (
    "CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items SELECT generate_series(0, 9000, 3)"
)


def format_upsert(action: str) -> str:
    return f"INSERT INTO items SELECT n, n FROM generate_series(1, 5000) AS n ON CONFLICT (id) DO {action}"


def test_bulk_upserts_match_heap(shared_cluster: Cluster) -> None:
    update = "UPDATE SET amount = coalesce(items.amount, 0) + excluded.amount"
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            UPSERT_TABLE,
            *("BEGIN", format_upsert("NOTHING RETURNING *"), "SAVEPOINT point", format_upsert(update)),
            *("ROLLBACK TO point", "DELETE FROM items WHERE id % 5 = 0"),
            *(format_upsert(f"{update} WHERE items.id > 9 RETURNING old.*, new.*"), "COMMIT"),
            f"INSERT INTO items VALUES (-1, 1), (-2, 1), (-1, 2) ON CONFLICT (id) DO {update}",
            "INSERT INTO items VALUES (-1, 1), (-2, 1), (-1, 2), (3, 0) ON CONFLICT DO NOTHING",
            "INSERT INTO items VALUES (-3, 1), (NULL, 1) ON CONFLICT DO NOTHING",
            "SELECT * FROM items",
        )


def test_bulk_insert_leaves_skipped_rows_unlocked(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        loader, other = oracle.stored, oracle.nodes[1]
        loader.execute(UPSERT_TABLE.encode())
        loader.execute(f"BEGIN; {format_upsert('NOTHING')}".encode())
        assert other.execute("SELECT FROM items FOR UPDATE NOWAIT").rowcount == 3001


def test_rows_are_locked_again_after_a_rollback_of_a_bulk_update(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        updater, other = oracle.stored, oracle.nodes[1]
        updater.execute(UPSERT_TABLE.encode())
        updater.execute("BEGIN; SAVEPOINT point; UPDATE items SET amount = 1 WHERE id < 100; ROLLBACK TO point")
        updater.execute("UPDATE items SET amount = 2 WHERE id = 3 AND amount IS NULL")
        assert other.execute("SELECT FROM items FOR UPDATE SKIP LOCKED").rowcount == 3000


def format_family(action: str) -> tuple[str, ...]:
    """Parent 7 has more children than a batch prefetches, and the parents above 600 have none."""
    return (
        "CREATE TABLE parents (id int PRIMARY KEY)",
        f"CREATE TABLE children (id int PRIMARY KEY, parent_id bigint REFERENCES parents ON DELETE {action})",
        "CREATE INDEX ON children (parent_id)",
        "CREATE TABLE toys (child_id int REFERENCES children ON DELETE CASCADE, id int, PRIMARY KEY (child_id, id))",
        "INSERT INTO parents SELECT generate_series(1, 1000)",
        "INSERT INTO children SELECT n, CASE WHEN n > 1800 THEN 7 ELSE 1 + n % 600 END FROM generate_series(1, 1900) n",
        "INSERT INTO toys SELECT id, generate_series(1, id % 3) FROM children",
    )


@pytest.mark.parametrize("action", ["CASCADE", "NO ACTION", "RESTRICT", "SET NULL"])
def test_bulk_deletes_of_parents_match_heap(shared_cluster: Cluster, action: str) -> None:
    contents = ("TABLE parents", "TABLE children", "TABLE toys")
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            *format_family(action),
            *("BEGIN", "INSERT INTO children VALUES (0, 900)", "DELETE FROM parents WHERE id > 600", *contents),
            *("ROLLBACK", "BEGIN", "DELETE FROM children WHERE parent_id BETWEEN 300 AND 400"),
            *("UPDATE children SET parent_id = 1 WHERE parent_id > 400", "DELETE FROM parents WHERE id >= 300"),
            *(*contents, "COMMIT", "DELETE FROM parents WHERE id > 1 AND id % 10 > 0", *contents),
        )


def test_cascading_delete_waits_for_a_child_that_is_moved(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle, ThreadPoolExecutor() as executor:
        deleter, other = oracle.stored, oracle.nodes[1]
        deleter.execute("; ".join(format_family("CASCADE")).encode())
        other.execute("BEGIN; UPDATE children SET parent_id = 1000 WHERE id = 50")
        deletion = executor.submit(deleter.execute, "DELETE FROM parents WHERE id <= 600")
        wait_until(lambda: count_lock_waiters(shared_cluster) > 0)
        other.execute("UPDATE children SET parent_id = 1000 WHERE id = 60; COMMIT")
        assert deletion.result().rowcount == 600
        assert other.execute("SELECT id FROM children ORDER BY id").fetchall() == [(50,), (60,)]


BATCHED_ROW_COUNT = 10_000
# In the third batch, whose locks a scan takes in the background.
CONTENDED_ID = 5000
BATCHED_TABLE = (
    "CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, amount int);"
    f"INSERT INTO items SELECT n, n, 0 FROM generate_series(1, {BATCHED_ROW_COUNT}) AS n; ANALYZE items"
)
# Each locks the rows in the order of `id`.
BATCHED_STATEMENTS = {
    "update": "UPDATE items SET amount = amount + 1 WHERE amount < 5 RETURNING id, code",
    "delete": "DELETE FROM items WHERE amount < 5 RETURNING id, code",
    "update-join": "UPDATE items SET amount = 1 FROM generate_series(5, 5) AS high WHERE amount < high "
    "RETURNING id, code",
    "select": "SELECT id, code FROM items WHERE amount < 5 FOR UPDATE",
    "sorted-select": "SELECT id, code FROM items WHERE amount < 5 ORDER BY id + 0 FOR SHARE",
    "upsert": "INSERT INTO items SELECT n, -n FROM generate_series(1, 10000) AS n "
    "ON CONFLICT (id) DO UPDATE SET amount = 1 WHERE items.amount < 5 RETURNING id, code",
}


@pytest.mark.parametrize("name", BATCHED_STATEMENTS)
def test_one_locked_row_delays_only_itself(shared_cluster: Cluster, name: str) -> None:
    def count_requests() -> float:
        return shared_cluster.get_metrics("compute-0")["waterline_client_pooled_requests_total"]

    with Oracle.connect(shared_cluster) as oracle, ThreadPoolExecutor() as executor:
        connection, other = oracle.stored, oracle.nodes[1]
        connection.execute(BATCHED_TABLE)
        other.execute(f"BEGIN; UPDATE items SET code = 0 WHERE id = {CONTENDED_ID}")
        # The gauge may still count the waiter of the previous test.
        wait_until(lambda: count_lock_waiters(shared_cluster) == 0)
        old_request_count = count_requests()
        result = executor.submit(connection.execute, BATCHED_STATEMENTS[name].encode())
        wait_until(lambda: count_lock_waiters(shared_cluster) > 0)
        # The statement holds no row after the one that it waits for. Its later batches then find changed versions.
        other.execute(f"SELECT FROM items WHERE id > {CONTENDED_ID} FOR UPDATE NOWAIT".encode())
        other.execute("UPDATE items SET amount = 5 WHERE id = 7000; DELETE FROM items WHERE id = 7001")
        other.execute("UPDATE items SET code = -1 WHERE id = 9000; COMMIT")
        expected = {number: number for number in range(1, BATCHED_ROW_COUNT + 1) if number not in (7000, 7001)}
        expected |= {CONTENDED_ID: 0, 9000: -1} | ({7001: -7001} if name == "upsert" else {})
        assert sorted(result.result().fetchall()) == sorted(expected.items())
        # A batch whose version or lock check fails costs a request for each of its halves, not for each of its rows.
        assert 0 < count_requests() - old_request_count < 250
        other.execute("SET enable_seqscan = off")
        indexed_codes = other.execute("SELECT code FROM items WHERE code > -10000 ORDER BY code").fetchall()
        assert indexed_codes == other.execute("SELECT code FROM items ORDER BY code + 0").fetchall()


def test_other_locks_between_the_batches_of_a_change_match_heap(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            BATCHED_TABLE,
            "CREATE TABLE audit (id int PRIMARY KEY, amount int); INSERT INTO audit VALUES (1, 0)",
            """CREATE FUNCTION record_change(item_id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                   IF item_id % 3000 = 0 THEN
                       UPDATE audit SET amount = amount + 1;
                       BEGIN UPDATE audit SET amount = 0; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END;
                   END IF;
                   RETURN item_id;
               END $$""",
            "UPDATE items SET amount = record_change(id)",
            "UPDATE items SET code = CASE WHEN id % 700 = 0 THEN -code ELSE code END",
            *("BEGIN", "UPDATE items SET amount = 0 WHERE id = 4500", "SAVEPOINT point"),
            *("UPDATE items SET amount = 1 / (id - 7000)", "ROLLBACK TO point"),
            *("DELETE FROM items WHERE id % 7 > 0", "COMMIT"),
            "INSERT INTO items SELECT -n, n FROM generate_series(1, 10000) AS n WHERE n % 7 > 0",
            "SELECT count(*), sum(code), sum(amount), (SELECT amount FROM audit) FROM items",
        )


@pytest.mark.parametrize("order", ["", "ORDER BY id + 0"])
@pytest.mark.parametrize(
    ("statement", "max_locked_count"),
    [
        ("SELECT FROM items {order} LIMIT 3 FOR UPDATE", 3),
        ("DECLARE rows CURSOR FOR SELECT FROM items {order} FOR UPDATE; FETCH 3 FROM rows", 3),
        ("DO $$ DECLARE first_id int; BEGIN SELECT id INTO first_id FROM items {order} FOR UPDATE; END $$", 1),
    ],
)
def test_locking_select_leaves_unfetched_rows_unlocked(
    shared_cluster: Cluster, statement: str, max_locked_count: int, order: str
) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.stored.execute(BATCHED_TABLE)
        oracle.stored.execute(f"BEGIN; {statement.format(order=order)}".encode())
        oracle.nodes[1].execute(f"SELECT FROM items WHERE id > {max_locked_count} FOR UPDATE NOWAIT".encode())
