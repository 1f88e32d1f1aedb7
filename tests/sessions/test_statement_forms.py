"""Partitions, subplans, CTEs and OR give PostgreSQL's outcomes, at about the cost of a statement's plain form."""

import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.engines import Row
from harness.oracle import Oracle, Outcome, run_statement

Connection = psycopg.Connection[Row]
ROW_COUNT = 6000
COLUMNS = "id int PRIMARY KEY, owner_id int, code int, amount int"


def format_schema(row_count: int) -> str:
    """`parts` has every kind of partitioning, and a partition with another column order."""
    return f"""
        CREATE TABLE items ({COLUMNS}); CREATE TABLE parts ({COLUMNS}) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parts FOR VALUES FROM (MINVALUE) TO (10) PARTITION BY LIST (id);
        CREATE TABLE listed PARTITION OF low FOR VALUES IN (1, 3); CREATE TABLE unlisted PARTITION OF low DEFAULT;
        CREATE TABLE middle (amount int, code int, owner_id int, id int NOT NULL);
        ALTER TABLE parts ATTACH PARTITION middle FOR VALUES FROM (10) TO (2000);
        CREATE TABLE high PARTITION OF parts FOR VALUES FROM (2000) TO (9000000) PARTITION BY HASH (id);
        CREATE TABLE even PARTITION OF high FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE odd PARTITION OF high FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        INSERT INTO items SELECT n, n / 4, {row_count} - n, n % 10 FROM generate_series(1, {row_count}) AS n;
        INSERT INTO parts SELECT * FROM items; CREATE TABLE bonuses (id int PRIMARY KEY, bonus int);
        INSERT INTO bonuses SELECT id, id % 7 FROM items;
        CREATE INDEX ON items (owner_id); CREATE UNIQUE INDEX ON items (code);
        CREATE INDEX ON parts (owner_id); CREATE INDEX ON parts (code);
        CREATE TABLE item_notes (id int REFERENCES items); CREATE TABLE part_notes (id int REFERENCES parts);
        CREATE INDEX ON item_notes (id); CREATE INDEX ON part_notes (id); ANALYZE items, parts, bonuses"""


PLAIN_UPDATE = "UPDATE items SET amount = amount + 1 WHERE amount < 9"
PLAIN_DELETE = "DELETE FROM bonuses WHERE bonus < 6"
# By name: a statement that locks most rows of `items`, `parts` or `bonuses`, and its plain form.
CHANGES = {
    "partitioned-update": ("UPDATE parts SET amount = amount + 1 WHERE amount < 9", PLAIN_UPDATE),
    "partitioned-join": (
        "UPDATE parts SET amount = amount + bonus FROM bonuses WHERE bonuses.id = code AND amount < 9",
        "UPDATE items SET amount = amount + bonus FROM bonuses WHERE bonuses.id = code AND amount < 9",
    ),
    "partitioned-delete": ("DELETE FROM parts WHERE amount < 9", "DELETE FROM items WHERE amount < 9"),
    "uncorrelated-subplan": ("UPDATE items SET amount = (SELECT max(id) FROM bonuses) WHERE amount < 9", PLAIN_UPDATE),
    "hashed-subplan": ("DELETE FROM bonuses WHERE bonus NOT IN (SELECT id FROM items WHERE id = 6)", PLAIN_DELETE),
    "correlated-subplan": (
        "UPDATE items SET amount = amount + (SELECT bonus FROM bonuses WHERE id = code) WHERE amount < 9",
        PLAIN_UPDATE,
    ),
    "cte": (
        "WITH chosen AS MATERIALIZED (SELECT id FROM items WHERE amount < 9) "
        "UPDATE items SET amount = amount + 1 FROM chosen WHERE items.id = chosen.id",
        PLAIN_UPDATE,
    ),
    "modifying-cte": (f"WITH gone AS ({PLAIN_DELETE} RETURNING *) SELECT count(*), sum(bonus) FROM gone", PLAIN_DELETE),
    "partitioned-foreign-key": (
        "INSERT INTO part_notes SELECT id FROM bonuses",
        "INSERT INTO item_notes SELECT id FROM bonuses",
    ),
}
OR_STATEMENTS = [
    "SELECT * FROM {table} WHERE owner_id = 25 OR code = 7",
    "SELECT amount FROM {table} WHERE owner_id = 25 OR id BETWEEN 98 AND 101 OR code IN (5899, 3, NULL) OR id = 100",
    "SELECT id FROM {table} WHERE amount > 0 AND (owner_id = 25 AND code < 5900 OR code = 7 OR code IS NULL)",
    "SELECT a.id, b.id FROM bonuses AS a JOIN {table} AS b ON b.owner_id = a.id OR b.code = a.id WHERE a.id < 9",
    "SELECT (SELECT sum(id) FROM {table} WHERE id = bonus OR code = (SELECT bonus + 1)) FROM bonuses WHERE id < 9",
    "SELECT id FROM {table} WHERE owner_id = 25 OR code = 7 FOR UPDATE",
    "UPDATE {table} SET amount = amount + 1, owner_id = 26 WHERE owner_id IN (25, 26) OR code = 7 RETURNING *",
    "DELETE FROM {table} WHERE owner_id = 25 OR code = 7 OR id = 102 RETURNING *",
]
# Row 100 still matches `owner_id = 25 OR code = 7` afterwards, but through the other condition.
CONCURRENT_CHANGES = "".join(
    f"""UPDATE {table} SET code = -7 WHERE code = 7; UPDATE {table} SET owner_id = 0, code = 7 WHERE id = 100;
        UPDATE {table} SET amount = 9 WHERE id IN (2, 3000); UPDATE {table} SET amount = 4 WHERE id IN (101, 5001);"""
    for table in ("items", "parts")
)
CONCURRENT_CHANGES += "UPDATE bonuses SET bonus = 6 WHERE id = 8; UPDATE bonuses SET bonus = 1 WHERE id = 4000;"
CONCURRENT_DELETIONS = "".join(f"DELETE FROM {table} WHERE id IN (103, 4001);" for table in ("items", "parts"))
TABLE_QUERIES = [f"TABLE {table}" for table in ("items", "parts", "bonuses", "part_notes")]


@pytest.fixture
def oracle(shared_cluster: Cluster) -> Iterator[Oracle]:
    with Oracle.connect(shared_cluster) as oracle:
        for connection in (oracle.stored, oracle.heap):
            connection.execute(format_schema(ROW_COUNT).encode())
        yield oracle


def count_requests(cluster: Cluster) -> float:
    return cluster.get_metrics("compute-0")["waterline_client_pooled_requests_total"]


def test_changes_match_heap_with_few_requests(shared_cluster: Cluster, oracle: Oracle) -> None:
    for name, (statement, _) in CHANGES.items():
        old_count = count_requests(shared_cluster)
        oracle.check_statements("BEGIN", statement)
        assert count_requests(shared_cluster) - old_count < ROW_COUNT / 10, name
        oracle.check_statements(*TABLE_QUERIES, "ROLLBACK")


def test_switches_turn_the_lookahead_and_the_union_off(shared_cluster: Cluster, oracle: Oracle) -> None:
    oracle.stored.execute("SET waterline.enable_input_lookahead = off; SET enable_bitmapscan = off")
    query = OR_STATEMENTS[0].format(table="items")
    assert "Bitmap" not in str(oracle.stored.execute(f"EXPLAIN {query}".encode()).fetchall())
    old_count = count_requests(shared_cluster)
    oracle.check_statements(query, "UPDATE parts SET amount = 1 WHERE owner_id < 50 RETURNING *")
    assert count_requests(shared_cluster) - old_count >= 199


def test_changes_that_depend_on_their_own_progress_match_heap(oracle: Oracle) -> None:
    oracle.check_statements(
        "CREATE FUNCTION count_marked() RETURNS bigint LANGUAGE plpgsql AS "
        "$$ BEGIN RETURN (SELECT count(*) FROM items WHERE id <= 50 AND amount < 0); END $$",
        "UPDATE items SET amount = (SELECT -1 - count_marked() + 0 * id) WHERE id <= 50",
        "SELECT amount, count(*) FROM items GROUP BY 1",
        "UPDATE items SET amount = 0 WHERE id <= 50",
        "WITH gone AS (DELETE FROM bonuses WHERE id % 2 = 0 RETURNING id) "
        "UPDATE bonuses SET bonus = -1 FROM gone WHERE bonuses.id IN (gone.id, gone.id + 1)",
        "WITH marked AS (UPDATE items SET amount = -1 WHERE id % 3 = 0) UPDATE items SET amount = -2 WHERE id % 2 = 0",
        "UPDATE parts SET id = id + 100000, (code, amount) = (SELECT bonus, id FROM bonuses WHERE id = code)",
        "UPDATE parts SET amount = 1 / (SELECT id - 105000)",
        "INSERT INTO part_notes SELECT id FROM parts UNION ALL VALUES (NULL::int), (5)",
        "INSERT INTO part_notes SELECT id FROM parts UNION ALL VALUES (9000000)",
        *TABLE_QUERIES,
    )


@pytest.mark.parametrize("table", ["items", "parts"])
def test_or_reads_its_indexes_and_matches_heap(shared_cluster: Cluster, oracle: Oracle, table: str) -> None:
    for statement in (template.format(table=table) for template in OR_STATEMENTS):
        assert "BitmapOr" in str(oracle.stored.execute(f"EXPLAIN {statement}".encode()).fetchall()), statement
        oracle.check_statements(statement, "BEGIN", f"UPDATE {table} SET owner_id = 25 WHERE id < 5", statement)
        oracle.check_statements(f"TABLE {table}", "ROLLBACK")
    shared_cluster.tier(evict=True)
    # The keys of the first branch exceed `work_mem`.
    wide_query = f"SELECT id FROM {table} WHERE owner_id < 1400 OR code < 900 OR id = 5"
    oracle.check_statements("SET enable_seqscan = off", "SET work_mem = 64", wide_query)
    oracle.check_statements(
        "BEGIN",
        f"DECLARE rows CURSOR FOR SELECT id FROM {table} WHERE id = 500 OR code = 5500 FOR UPDATE",
        *("FETCH rows", f"UPDATE {table} SET amount = -1 WHERE CURRENT OF rows", "FETCH rows", "COMMIT"),
        f"TABLE {table}",
    )


def test_serializable_or_conflicts_with_a_row_in_either_branch(oracle: Oracle) -> None:
    for row_id, values in ((-1, "25, -1"), (-2, "-2, -7")):
        for connection in oracle.nodes:
            connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            connection.execute("SELECT count(*) FROM items WHERE owner_id = 25 OR code BETWEEN -8 AND -7")
        oracle.nodes[0].execute(f"INSERT INTO items VALUES ({row_id}, {values}); COMMIT".encode())
        with pytest.raises(psycopg.errors.SerializationFailure):
            oracle.nodes[1].execute("INSERT INTO items VALUES (-9, 25, -9); COMMIT")
        oracle.nodes[1].execute("ROLLBACK")


def run_behind_writer(
    connection: Connection, writer: Connection, statement: str, ending: str, has_waiter: Callable[[], bool]
) -> list[Outcome]:
    wait_until(lambda: not has_waiter())
    writer.execute(f"BEGIN; {CONCURRENT_CHANGES} {CONCURRENT_DELETIONS}".encode())
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(run_statement, connection, statement)
        try:
            wait_until(has_waiter)
        finally:
            writer.execute(ending.encode())
    return [outcome.result(), *(run_statement(writer, query) for query in TABLE_QUERIES)]


CONTENDED_STATEMENTS = {name: statement for name, (statement, _) in CHANGES.items()} | {
    f"or-{template.split()[0].lower()}-{table}": template.format(table=table)
    for template in OR_STATEMENTS[-3:]
    for table in ("items", "parts")
}


@pytest.mark.parametrize(
    ("ending", "level"), [("COMMIT", "read committed"), ("ROLLBACK", "read committed"), ("COMMIT", "repeatable read")]
)
@pytest.mark.parametrize("name", CONTENDED_STATEMENTS)
def test_statement_behind_a_concurrent_writer_matches_heap(
    shared_cluster: Cluster, oracle: Oracle, name: str, ending: str, level: str
) -> None:
    def has_stored_waiter() -> bool:
        metrics = map(shared_cluster.get_metrics, shared_cluster.get_node_names("pageserver"))
        return any(values["waterline_pageserver_lock_waiters"] for values in metrics)

    statement = CONTENDED_STATEMENTS[name]
    oracle.check_statements(f"SET default_transaction_isolation = '{level}'")
    options = f"-c search_path={oracle.schema}"
    with psycopg.connect(oracle.heap.info.dsn, autocommit=True, options=options) as writer:

        def has_heap_waiter() -> bool:
            return bool(writer.execute("SELECT pg_blocking_pids(%s)", [oracle.heap.info.backend_pid]).fetchall()[0][0])

        expected = run_behind_writer(oracle.heap, writer, statement, ending, has_heap_waiter)
    actual = run_behind_writer(oracle.stored, oracle.nodes[1], statement, ending, has_stored_waiter)
    # The message names an update or a deletion, whichever the plan reaches first.
    if expected[0].sqlstate == actual[0].sqlstate == "40001":
        actual[0].message = expected[0].message
    assert actual == expected


def test_forms_take_at_most_three_times_as_long_as_plain_ones(cluster: Cluster, is_full_size: bool) -> None:
    if not is_full_size:
        pytest.skip("compares times, which needs an idle machine")
    forms = CHANGES | {
        "or": (OR_STATEMENTS[0].format(table="items"), "SELECT * FROM items WHERE owner_id = 25"),
    }
    with cluster.connect_postgres() as connection:

        def time_statement(statement: str) -> float:
            with connection.transaction(force_rollback=True):
                start_time = time.monotonic()
                connection.execute(statement.encode())
                return time.monotonic() - start_time

        connection.execute(format_schema(100_000).encode())
        ratios = {}
        for name, statements in forms.items():
            runs = [[time_statement(statement) for statement in statements] for _ in range(101 if name == "or" else 3)]
            seconds, plain_seconds = map(statistics.median, zip(*runs, strict=True))
            ratios[name] = seconds / plain_seconds
            print(f"| {name} | {1000 * seconds:,.1f} | {1000 * plain_seconds:,.1f} | {ratios[name]:.1f} |")
    assert max(ratios.values()) <= 3
