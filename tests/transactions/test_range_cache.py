"""Compute nodes answer repeated range reads from their caches, and never with a stale or missing row."""

import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from itertools import chain, count

import psycopg
import pytest

from harness.cluster import Cluster
from harness.engines import Row
from harness.polling import wait_until

SETTINGS = {"settings.range_cache_min_reads": 1}
ROW_COUNT = 200
# The whole table exceeds the size of a cached range, so its scan always reads the page servers.
SCHEMA = f"""
    CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, code text UNIQUE, total int NOT NULL, note text);
    CREATE INDEX ON items (owner_id);
    INSERT INTO items SELECT 2 * n, n % 20, 'code-' || 2 * n, n, repeat(md5(n::text), 10)
    FROM generate_series(0, {ROW_COUNT - 1}) AS n"""
SELECT = "SELECT id, owner_id, code, total FROM items"
# Each query with the same computation on all rows, ascending by id. `id + 0` rules out a scan of the primary key.
QUERIES: dict[str, Callable[[list[Row]], list[Row]]] = {
    f"{SELECT} WHERE owner_id = 3 ORDER BY id + 0": lambda rows: [row for row in rows if row[1] == 3],
    f"{SELECT} WHERE owner_id = 99 ORDER BY id + 0": lambda rows: [row for row in rows if row[1] == 99],
    f"{SELECT} WHERE id BETWEEN 20 AND 70 ORDER BY id": lambda rows: [row for row in rows if 20 <= row[0] <= 70],
    f"{SELECT} WHERE id > 40 ORDER BY id LIMIT 5": lambda rows: [row for row in rows if row[0] > 40][:5],
    f"{SELECT} WHERE id < 64 ORDER BY id DESC LIMIT 5": lambda rows: [row for row in rows if row[0] < 64][::-1][:5],
    f"{SELECT} ORDER BY id DESC LIMIT 3": lambda rows: rows[::-1][:3],
    f"{SELECT} WHERE id = 45": lambda rows: [row for row in rows if row[0] == 45],
    f"{SELECT} WHERE code = 'code-45'": lambda rows: [row for row in rows if row[2] == "code-45"],
    f"{SELECT} WHERE code BETWEEN 'code-40' AND 'code-49' ORDER BY id + 0": lambda rows: [
        row for row in rows if "code-40" <= row[2] <= "code-49"
    ],
    "SELECT count(*), sum(b.total) FROM items a JOIN items b ON b.owner_id = a.owner_id WHERE a.id = 6": lambda rows: [
        (len(totals), sum(totals) if totals else None)
        for totals in [[b[3] for a in rows if a[0] == 6 for b in rows if b[1] == a[1]]]
    ],
}
INDEX_QUERY, _, RANGE_QUERY, *_ = QUERIES
PHANTOM = "INSERT INTO items VALUES (45, 3, 'code-45', 1000)"
WRITES = [
    PHANTOM,
    "INSERT INTO items VALUES (63, 99, 'code-41', 1), (1000, 3, 'code-1000', 2)",
    "UPDATE items SET total = total + 1 WHERE id = 46",
    "UPDATE items SET owner_id = 3, code = 'code-43' WHERE id = 44",
    "UPDATE items SET id = 61 WHERE id = 1000",
    "DELETE FROM items WHERE id IN (45, 46, 63)",
]
LARGE_INSERT = """
    INSERT INTO items SELECT n, 3 + n / 50, 'code-' || n, n, repeat(md5(n::text), 100)
    FROM generate_series(1, 999, 2) AS n"""
BULK_CHANGES = {
    "large_commit": [LARGE_INSERT],
    "truncate": ["TRUNCATE items", PHANTOM],
    "load": [f"TRUNCATE items; {LARGE_INSERT}"],
    "rewrite": ["ALTER TABLE items ALTER total TYPE bigint USING total + 1"],
    "default": ["ALTER TABLE items DROP total, ADD total int DEFAULT 7"],
    "index_build": ["DROP INDEX items_owner_id_idx", PHANTOM, "CREATE INDEX CONCURRENTLY ON items (owner_id)"],
    "new_table": [f"DROP TABLE items; {SCHEMA}; {PHANTOM}"],
}
schema_numbers = count()


class Table:
    """A table `items` in a schema of its own. `reader` is on compute-1, and `writer` on compute-0."""

    def __init__(self, cluster: Cluster, schema: str) -> None:
        self.cluster, self.schema = cluster, schema
        self.writer, self.reader = self.connect_node(0), self.connect_node(1)

    def connect_node(self, compute_index: int) -> psycopg.Connection[Row]:
        options = f"-c search_path={self.schema} -c enable_seqscan=off"
        return self.cluster.connect_postgres(compute_index, options=options)

    def count_remote_reads(self) -> float:
        """Counts the scans at page servers, and the reader's reads by key beside a position."""
        counters = [(name, "waterline_pageserver_scans_total") for name in self.cluster.get_node_names("pageserver")]
        counters.append(("compute-1", 'waterline_client_fast_paths_total{path="read_with_position"}'))
        return sum(self.cluster.get_metrics(node_name).get(name, 0) for node_name, name in counters)

    def is_cached(self, *queries: str) -> bool:
        read_count = self.count_remote_reads()
        for query in queries:
            self.reader.execute(query)
        return self.count_remote_reads() == read_count

    def fill_cache(self) -> None:
        wait_until(lambda: self.is_cached(*QUERIES), "reads without a page server")

    def wait_for_subscription(self, query: str) -> None:
        """Returns once a write to other keys leaves the rows of `query` cached."""

        def survives_write() -> bool:
            self.reader.execute(query)
            self.writer.execute("INSERT INTO items VALUES (-100, -1, NULL, 0)")
            self.writer.execute("DELETE FROM items WHERE id = -100")
            return self.is_cached(query)

        wait_until(survives_write, "a subscription")


def check_queries(connection: psycopg.Connection[Row], rows: list[Row] | None = None) -> None:
    """By default `rows` come from a scan of the whole table."""
    results = {query: connection.execute(query).fetchall() for query in QUERIES}
    rows = list_rows(connection) if rows is None else rows
    assert results == {query: compute_result(rows) for query, compute_result in QUERIES.items()}


def list_rows(connection: psycopg.Connection[Row]) -> list[Row]:
    return sorted(connection.execute(SELECT).fetchall())


@contextmanager
def create_table(cluster: Cluster) -> Iterator[Table]:
    table = Table(cluster, f"range_cache_{next(schema_numbers)}")
    with table.writer, table.reader:
        table.writer.execute(f"CREATE SCHEMA {table.schema}; {SCHEMA}")
        yield table


@pytest.fixture(scope="module")
def cache_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(SETTINGS)


@pytest.fixture
def table(cache_cluster: Cluster) -> Iterator[Table]:
    with create_table(cache_cluster) as table:
        yield table


@pytest.mark.parametrize("is_in_block", [False, True])
@pytest.mark.parametrize("compute_index", [0, 1])
def test_cached_ranges_show_each_acknowledged_write(table: Table, compute_index: int, is_in_block: bool) -> None:
    table.wait_for_subscription(INDEX_QUERY)
    with table.connect_node(compute_index) as writer, table.reader.transaction() if is_in_block else nullcontext():
        for write in WRITES:
            table.fill_cache()
            writer.execute(write)
            check_queries(table.reader, list_rows(table.writer))


def test_own_commit_keeps_ranges_cached(table: Table) -> None:
    ids = count(21, 2)

    def survives_own_insert() -> bool:
        table.fill_cache()
        table.reader.execute(f"INSERT INTO items VALUES ({next(ids)}, 3, NULL, 0)")
        return table.is_cached(INDEX_QUERY, RANGE_QUERY)

    wait_until(survives_own_insert, "a commit that is applied from memory")
    assert table.reader.execute(INDEX_QUERY).fetchall() == QUERIES[INDEX_QUERY](list_rows(table.writer))


@pytest.mark.parametrize("is_subscribed", [False, True])
def test_older_snapshot_neither_uses_nor_leaves_wrong_rows(table: Table, is_subscribed: bool) -> None:
    """The snapshot's reads are fills that arrive after a write to their ranges."""
    if is_subscribed:
        table.wait_for_subscription(INDEX_QUERY.replace("= 3", "= 4"))
        table.wait_for_subscription(RANGE_QUERY.replace("20 AND 70", "200 AND 250"))
    with table.connect_node(1) as old_reader:
        old_reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        old_rows = list_rows(old_reader)
        table.writer.execute(PHANTOM)
        new_rows = list_rows(table.reader)
        for _ in range(2):
            check_queries(old_reader, old_rows)
            check_queries(table.reader, new_rows)


def test_uncommitted_writes_overlay_cached_ranges_and_stay_private(table: Table) -> None:
    table.fill_cache()
    committed_rows = list_rows(table.writer)
    with table.connect_node(1) as connection, connection.transaction(force_rollback=True):
        for write in WRITES:
            connection.execute(write)
            check_queries(connection)
            check_queries(table.reader, committed_rows)
    check_queries(table.reader, committed_rows)


def test_serializable_validates_cached_ranges(table: Table) -> None:
    table.fill_cache()
    table.reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    table.reader.execute(INDEX_QUERY)
    table.writer.execute(PHANTOM)
    table.reader.execute("INSERT INTO items VALUES (5000, 50, NULL, 0)")
    with pytest.raises(psycopg.errors.SerializationFailure):
        table.reader.execute("COMMIT")


@pytest.mark.parametrize("change", BULK_CHANGES)
def test_bulk_changes_and_ddl_invalidate_ranges(table: Table, change: str) -> None:
    table.reader.prepare_threshold = None
    table.wait_for_subscription(INDEX_QUERY)
    table.fill_cache()
    for statement in BULK_CHANGES[change]:
        table.writer.execute(statement)
        for _ in range(2):
            check_queries(table.reader, list_rows(table.writer))


def test_projected_cold_range_does_not_answer_other_columns(table: Table) -> None:
    table.writer.execute("ANALYZE items")
    rows = [row for row in list_rows(table.writer) if 10 <= row[0] <= 150]
    table.cluster.tier(evict=True)
    for position, column in (3, "total"), (1, "owner_id"):
        query = f"SELECT sum({column}) FROM items WHERE id BETWEEN 10 AND 150"
        for _ in range(2):
            assert table.reader.execute(query).fetchall() == [(sum(row[position] for row in rows),)]
    filtered_query = "SELECT count(*) FROM items WHERE total < %s"
    assert [table.reader.execute(filtered_query, [limit]).fetchone() for limit in (3, 5)] == [(3,), (5,)]
    table.fill_cache()
    check_queries(table.reader, list_rows(table.writer))


def test_cached_reads_equal_uncached_reads_beside_writers(table: Table) -> None:
    is_done = threading.Event()

    def write_rows(compute_index: int) -> None:
        generator = random.Random(compute_index)
        with table.connect_node(compute_index) as connection:
            for _ in range(80):
                key, owner_id = generator.randrange(20, 80), generator.choice([3, 4, 99])
                statements = [
                    f"INSERT INTO items VALUES ({key}, {owner_id}, 'code-{key}', 0)",
                    f"UPDATE items SET owner_id = {owner_id} WHERE id = {key}",
                    "UPDATE items SET total = total + 1 WHERE id = 46",
                    f"DELETE FROM items WHERE id = {key | 1}",
                ]
                with suppress(psycopg.errors.UniqueViolation):
                    connection.execute(generator.choice(statements))
                with connection.transaction():
                    connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
                    check_queries(connection)
                if is_done.is_set():
                    return

    table.fill_cache()
    table.wait_for_subscription(INDEX_QUERY)
    table.wait_for_subscription(RANGE_QUERY)
    with ThreadPoolExecutor() as executor:
        try:
            [*executor.map(write_rows, [0, 1, 1])]
        finally:
            is_done.set()


@pytest.mark.parametrize("is_in_block", [False, True])
def test_speculation_reads_cached_ranges_and_sees_each_write(table: Table, is_in_block: bool) -> None:
    """The cache of an idle node is behind the log, so only the validation can find the phantom."""
    table.writer.execute("CREATE TABLE counts (id int PRIMARY KEY, total bigint)")
    statement = """
        UPDATE counts SET total = (SELECT count(*) FROM items WHERE owner_id = %(key)s)
                                  + (SELECT count(*) FROM items WHERE id = %(key)s)
        WHERE id = %(key)s RETURNING total"""
    table.wait_for_subscription(INDEX_QUERY)

    def count_rows(key: int) -> list[Row]:
        with table.reader.transaction() if is_in_block else nullcontext():
            return table.reader.execute(statement, {"key": key}).fetchall()

    def find_speculating_key() -> int | None:
        """A failed speculation marks its rows and ranges as contended, so each call uses a new key."""
        key, name = next(keys), "waterline_client_pooled_requests_total"
        table.reader.execute("INSERT INTO counts VALUES (%s, 0)", [key])
        assert count_rows(key) == [(0,)]
        request_count = table.cluster.get_metrics("compute-1")[name]
        assert count_rows(key) == [(0,)]
        return key if table.cluster.get_metrics("compute-1")[name] == request_count else None

    keys = count(1001)
    for is_absent_key in [False, True] * 3:
        key = wait_until(find_speculating_key, "a speculation on cached ranges")
        table.writer.execute("INSERT INTO items VALUES (%s, %s, NULL, 0)", [key, -1] if is_absent_key else [-key, key])
        assert count_rows(key) == [(1,)]


def test_counting_children_under_the_parents_lock_keeps_a_limit(table: Table) -> None:
    """No row that a call has read changes, so only the validation of its range orders it after the others."""
    parent_count, child_limit = 40, 3
    table.writer.execute(f"""
        CREATE TABLE children (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), parent_id int);
        CREATE INDEX ON children (parent_id);
        CREATE FUNCTION add_child(parent int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            PERFORM FROM items WHERE id = parent FOR UPDATE;
            IF (SELECT count(*) FROM children WHERE parent_id = parent) < {child_limit} THEN
                INSERT INTO children (parent_id) VALUES (parent);
            END IF;
        END $$""")
    table.wait_for_subscription(INDEX_QUERY)
    compute_indexes = [0, 1] * child_limit
    barrier = threading.Barrier(len(compute_indexes), timeout=120)

    def add_children(compute_index: int) -> None:
        with table.connect_node(compute_index) as connection:
            for parent_id in range(0, 2 * parent_count, 2):
                connection.execute("SELECT * FROM items WHERE id = %s", [parent_id])
                connection.execute("SELECT count(*) FROM children WHERE parent_id = %s", [parent_id])
                barrier.wait()
                connection.execute("SELECT add_child(%s)", [parent_id])

    with ThreadPoolExecutor(len(compute_indexes)) as executor:
        [*executor.map(add_children, compute_indexes)]
    counts = table.writer.execute("SELECT count(*) FROM children GROUP BY parent_id").fetchall()
    assert counts == [(child_limit,)] * parent_count


def test_scan_of_an_own_increment_uses_the_version_that_it_commits(table: Table) -> None:
    table.writer.execute("""
        CREATE FUNCTION take_number() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            UPDATE items SET total = total + 1 WHERE id = 46;
            RETURN (SELECT max(total) FILTER (WHERE id = 46) FROM items WHERE id BETWEEN 44 AND 48);
        END $$""")
    table.wait_for_subscription(RANGE_QUERY)

    def take_numbers(compute_index: int) -> list[int]:
        with table.connect_node(compute_index) as connection:
            return [number for _ in range(30) for (number,) in connection.execute("SELECT take_number()")]

    with ThreadPoolExecutor() as executor:
        assert sorted(chain(*executor.map(take_numbers, [0, 1, 1]))) == list(range(24, 24 + 90))


def test_ranges_stay_exact_across_gaps_in_the_change_stream(start_cluster) -> None:
    """A new leader has no scopes of the commits that the reader's node missed while it was paused."""
    cluster = start_cluster(SETTINGS)
    with create_table(cluster) as table:

        def check_new_connection() -> bool:
            with table.connect_node(1) as reader:
                check_queries(reader, list_rows(table.writer))
            return True

        for is_reader_paused, write in zip([False, True], WRITES, strict=False):
            table.wait_for_subscription(INDEX_QUERY)
            table.fill_cache()
            leader = wait_until(cluster.get_leader, "a log leader")
            if is_reader_paused:
                cluster.pause_node("compute-1")
                table.writer.execute("INSERT INTO items VALUES (47, 3, 'code-47', 0)")
            cluster.kill_node(leader)
            table.writer.execute(write)
            if is_reader_paused:
                cluster.resume_node("compute-1")
            # The log may have fenced the paused node, which then ends its connections.
            wait_until(check_new_connection, "compute-1 to serve reads", ignored_errors=(psycopg.OperationalError,))
            cluster.restart_node(leader)


@pytest.mark.parametrize(
    "condition",
    ["id BETWEEN 0 AND 300", "id = ANY(ARRAY(SELECT generate_series(0, 198)))", "owner_id < 20"],
    ids=["cached_range", "key_list", "index"],
)
def test_open_scan_continues_at_the_validated_position(table: Table, condition: str) -> None:
    """The speculation's position precedes the update, because an idle node's cache is behind the log. The filter
    lowers the estimated row count, so the scan needs several batches."""
    table.writer.execute(f"""
        CREATE FUNCTION read_past_total() RETURNS int LANGUAGE plpgsql
        SET waterline.read_lsn = {table.cluster.get_current_lsn()}
        AS $$ BEGIN RETURN (SELECT total FROM items WHERE id = 198); END $$;
        CREATE FUNCTION read_totals() RETURNS int[] LANGUAGE plpgsql AS $$
        DECLARE
            item_cursor CURSOR FOR SELECT id, total FROM items WHERE {condition} AND id + 0 = id;
            item record;
            past_total int;
        BEGIN
            OPEN item_cursor;
            FETCH item_cursor INTO item;
            past_total := read_past_total();
            WHILE item.id <> 198 LOOP FETCH item_cursor INTO item; END LOOP;
            RETURN ARRAY[past_total, item.total];
        END $$""")
    table.wait_for_subscription(RANGE_QUERY)
    for total in range(8):
        table.reader.execute("SELECT read_totals()")
        table.reader.execute("SELECT * FROM items WHERE id BETWEEN 0 AND 100")
        table.writer.execute("UPDATE items SET total = %s WHERE id = 198", [total])
        assert table.reader.execute("SELECT read_totals()").fetchall() == [([99, total],)]


def test_open_gin_search_continues_at_the_validated_position(table: Table) -> None:
    """The search reads its first 64 entries from the cache, and that of row 398 after the read of the past."""
    table.writer.execute("""
        CREATE TABLE posts (id int PRIMARY KEY, tags int[]);
        CREATE INDEX ON posts USING gin (tags);
        INSERT INTO posts SELECT id, '{1}' FROM items""")
    table.writer.execute(f"""
        CREATE FUNCTION read_past_total() RETURNS int LANGUAGE plpgsql
        SET waterline.read_lsn = {table.cluster.get_current_lsn()}
        AS $$ BEGIN RETURN (SELECT total FROM items WHERE id = 198); END $$;
        CREATE FUNCTION count_posts() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE
            post_cursor CURSOR FOR SELECT id FROM posts WHERE tags @> '{{1}}';
            post record;
            post_count int := 0;
        BEGIN
            OPEN post_cursor;
            FETCH post_cursor INTO post;
            PERFORM read_past_total();
            WHILE post.id IS NOT NULL LOOP post_count := post_count + 1; FETCH post_cursor INTO post; END LOOP;
            RETURN post_count;
        END $$""")
    table.wait_for_subscription(RANGE_QUERY)
    for post_count in range(ROW_COUNT + 1, ROW_COUNT + 13):
        table.reader.execute("SELECT count_posts()")
        table.reader.execute("SELECT * FROM posts WHERE tags @> '{1}' LIMIT 1")
        table.writer.execute("INSERT INTO posts VALUES (%s, '{1}')", [10_000 * post_count])
        assert table.reader.execute("SELECT count_posts()").fetchall() == [(post_count,)]


def test_delete_of_a_parent_cascades_to_a_child_outside_the_cached_range(table: Table) -> None:
    """The child's insert leaves the parent's row unchanged, so only the validation of the empty range finds it."""
    table.writer.execute("""
        CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES items ON DELETE CASCADE);
        CREATE INDEX ON children (parent_id)""")
    table.wait_for_subscription(INDEX_QUERY)
    for parent_id in range(0, 40, 2):
        table.reader.execute("SELECT * FROM items WHERE id = %s", [parent_id])
        table.reader.execute("SELECT * FROM children WHERE parent_id = %s", [parent_id])
        table.writer.execute("INSERT INTO children VALUES (%s, %s)", [parent_id, parent_id])
        table.reader.execute("DELETE FROM items WHERE id = %s", [parent_id])
    assert table.writer.execute("SELECT * FROM children").fetchall() == []
